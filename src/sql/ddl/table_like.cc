#include "sql/ddl/table_like.h"

#include "catalog/global_indexes.h"
#include "sql/ddl/edits.h"
#include "sql/ddl/generated_columns.h"
#include "sql/ddl/user_types.h"

namespace kintsugi::sql::ddl {
namespace {

// The bits of TableLikeClause.options. The others concern only PostgreSQL's own storage.
constexpr uint32_t kComments = 1 << 0;
constexpr uint32_t kConstraints = 1 << 2;
constexpr uint32_t kDefaults = 1 << 3;
constexpr uint32_t kGenerated = 1 << 4;
constexpr uint32_t kIdentity = 1 << 5;
constexpr uint32_t kIndexes = 1 << 6;

Status ParseSource(const catalog::Expression& expression, pg_query::Node* node) {
  ASSIGN_OR_RETURN(const auto tree, ParseExpression(expression.source()));
  *node = *tree;
  return {};
}

Status CopyIdentity(Editor& editor, const catalog::Column& source, const catalog::Table& table,
                    catalog::Column* column) {
  const catalog::Sequence options = *editor.FindSequence(source.sequence_id());
  ASSIGN_OR_RETURN(catalog::Sequence * sequence, CreateOwnedSequence(editor, table, *column, {}));
  sequence->set_start(options.start());
  sequence->set_increment(options.increment());
  sequence->set_minimum(options.minimum());
  sequence->set_maximum(options.maximum());
  sequence->set_cache_size(options.cache_size());
  sequence->set_is_cyclic(options.is_cyclic());
  editor.draft().sequence_restarts[sequence->id()] = options.start();
  column->set_sequence_id(sequence->id());
  column->set_identity(source.identity());
  return {};
}

}  // namespace

Result<TableLike> TableLike::Resolve(Editor& editor, const pg_query::TableLikeClause& clause) {
  ASSIGN_OR_RETURN(const QualifiedName name, GetQualifiedName(clause.relation()));
  if (editor.context().system_catalog->FindRelation(
          name.schema.empty() ? "pg_catalog" : name.schema, name.name) != nullptr) {
    return MakeUnsupportedError("LIKE a system relation");
  }
  ASSIGN_OR_RETURN(const Relation relation, editor.ResolveRelation(name));
  const catalog::Table* source = relation.table_or_view();
  if (source == nullptr)
    return MakeError(sqlstate::kWrongObjectType, "relation \"{}\" is invalid in LIKE clause",
                     name.name);
  if (editor.HasPrivileges(source->access(), catalog::PRIVILEGE_SELECT))
    return TableLike(*source, clause.options());
  return MakeError(sqlstate::kInsufficientPrivilege, "permission denied for {} {}",
                   source->has_query() ? "view" : "table", name.name);
}

Status TableLike::CopyColumns(Editor& editor, catalog::Table* table) const {
  for (const catalog::Column& source : source_.columns()) {
    ASSIGN_OR_RETURN(catalog::Column * column,
                     AppendColumn(editor, table, source.name(), GetColumnType(source)));
    column->set_is_not_null(source.is_not_null());
    if (Includes(kComments)) column->set_comment(source.comment());
    if (Includes(kGenerated) && source.has_generation()) column->mutable_generation();
    if (Includes(kIdentity) && source.identity() != catalog::IDENTITY_NONE)
      RETURN_IF_ERROR(CopyIdentity(editor, source, *table, column));
    if (Includes(kDefaults) && source.has_default_value() && !source.has_domain_default()) {
      *column->mutable_default_value() = source.default_value();
      column->set_sequence_id(source.sequence_id());
    }
    RETURN_IF_ERROR(ApplyDomain(editor, table, column));
  }
  return {};
}

Status TableLike::CopyIndex(Editor& editor, const catalog::Index& index,
                            catalog::Table* table) const {
  const auto get_name = [&](catalog::ColumnId id) {
    return catalog::FindColumn(source_, id)->name();
  };
  if (const catalog::Constraint* constraint =
          catalog::FindConstraint(source_, index.constraint_id())) {
    pg_query::Constraint definition;
    definition.set_contype(constraint->kind() == catalog::CONSTRAINT_PRIMARY_KEY
                               ? pg_query::CONSTR_PRIMARY
                               : pg_query::CONSTR_UNIQUE);
    definition.set_nulls_not_distinct(index.are_nulls_equal());
    for (const auto id : constraint->column_ids())
      definition.add_keys()->mutable_string()->set_sval(get_name(id));
    for (const auto id : index.included_column_ids())
      definition.add_including()->mutable_string()->set_sval(get_name(id));
    RETURN_IF_ERROR(AddKeyConstraint(editor, table, definition));
    return {};
  }
  const auto node = std::make_shared<pg_query::Node>();
  pg_query::IndexStmt& statement = *node->mutable_index_stmt();
  statement.mutable_relation()->set_schemaname(
      std::string(editor.GetNames().GetSchemaName(table->schema_id())));
  statement.mutable_relation()->set_relname(table->name());
  statement.set_access_method(index.is_inverted() ? "gin" : "btree");
  statement.set_unique(index.is_unique());
  statement.set_nulls_not_distinct(index.are_nulls_equal());
  if (index.has_predicate())
    RETURN_IF_ERROR(ParseSource(index.predicate(), statement.mutable_where_clause()));
  for (const catalog::IndexKey* declared_key : catalog::GetDeclaredKeys(index)) {
    const catalog::IndexKey& key = *declared_key;
    pg_query::IndexElem& element = *statement.add_index_params()->mutable_index_elem();
    element.set_ordering(key.is_descending() ? pg_query::SORTBY_DESC : pg_query::SORTBY_DEFAULT);
    element.set_nulls_ordering(index.is_inverted()    ? pg_query::SORTBY_NULLS_DEFAULT
                               : key.is_nulls_first() ? pg_query::SORTBY_NULLS_FIRST
                                                      : pg_query::SORTBY_NULLS_LAST);
    if (key.operator_class() == "gin_trgm_ops")
      element.add_opclass()->mutable_string()->set_sval(std::string(editor.GetNames().GetSchemaName(
          editor.GetNames().FindExtension("pg_trgm")->schema_id())));
    if (!key.operator_class().empty())
      element.add_opclass()->mutable_string()->set_sval(key.operator_class());
    if (key.column_id() != 0) {
      element.set_name(get_name(key.column_id()));
    } else {
      RETURN_IF_ERROR(ParseSource(key.expression(), element.mutable_expr()));
    }
  }
  for (const auto id : index.included_column_ids())
    statement.add_index_including_params()->mutable_index_elem()->set_name(get_name(id));
  if (index.has_global_option()) statement.add_options()->mutable_def_elem()->set_defname("global");
  return CreateIndex(editor, {.node = node});
}

Status TableLike::CopyRules(Editor& editor, catalog::Table* table) const {
  for (const catalog::Column& source : source_.columns()) {
    if (!Includes(kGenerated) || !source.has_generation()) continue;
    ASSIGN_OR_RETURN(const auto tree, ParseExpression(source.generation().source()));
    RETURN_IF_ERROR(SetGeneration(editor, *table, *ResolveColumn(table, source.name()), *tree));
  }
  for (const catalog::Constraint& check : source_.constraints()) {
    if (!Includes(kConstraints) || !check.has_check() || check.has_domain_rule()) continue;
    pg_query::Constraint definition;
    definition.set_contype(pg_query::CONSTR_CHECK);
    definition.set_conname(check.name());
    RETURN_IF_ERROR(ParseSource(check.check(), definition.mutable_raw_expr()));
    RETURN_IF_ERROR(AddConstraints(editor, table, {definition}));
    if (Includes(kComments)) table->mutable_constraints()->rbegin()->set_comment(check.comment());
  }
  for (const catalog::Index& index : source_.indexes()) {
    if (!Includes(kIndexes) || index.is_null_guard()) continue;
    const int old_count = table->indexes_size();
    RETURN_IF_ERROR(CopyIndex(editor, index, table));
    if (Includes(kComments)) table->mutable_indexes(old_count)->set_comment(index.comment());
  }
  return CheckActionsAvoidGeneration(*table);
}

}  // namespace kintsugi::sql::ddl
