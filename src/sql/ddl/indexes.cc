#include <algorithm>
#include <utility>

#include "sql/ddl/edits.h"
#include "sql/ddl/expiry.h"

namespace kintsugi::sql::ddl {
namespace {

Status CheckIndexable(types::Oid type) {
  if (types::IsComparable(type)) return {};
  return MakeError(sqlstate::kUndefinedObject,
                   "data type {} has no default operator class for access method \"btree\"",
                   types::FormatType(type));
}

Status CheckKeyCount(int key_count) {
  if (key_count <= kMaxKeyColumnCount) return {};
  return MakeError(sqlstate::kTooManyColumns, "cannot use more than {} columns in an index",
                   kMaxKeyColumnCount);
}

Result<const catalog::Column*> ResolveIndexColumn(const catalog::Table& table,
                                                  const std::string& name,
                                                  std::string_view role = "") {
  if (const catalog::Column* column = catalog::FindColumn(table, name)) return column;
  return MakeError(sqlstate::kUndefinedColumn, "column \"{}\"{} does not exist", name, role);
}

// The name that PostgreSQL gives an expression within a generated index name.
std::string GetExpressionName(const pg_query::Node& node) {
  if (node.has_column_ref()) return GetNames(node.column_ref().fields()).back();
  if (node.has_func_call()) return GetNames(node.func_call().funcname()).back();
  if (node.has_coalesce_expr()) return "coalesce";
  if (node.has_case_expr()) return "case";
  if (!node.has_type_cast()) return "expr";
  const std::string name = GetExpressionName(node.type_cast().arg());
  return name != "expr" ? name : GetNames(node.type_cast().type_name().names()).back();
}

void AddDistinctName(const std::string& name, std::vector<std::string>* names) {
  std::string candidate = name;
  for (int number = 1; Contains(*names, candidate); ++number) {
    candidate = name + std::to_string(number);
  }
  names->push_back(candidate);
}

Result<catalog::IndexKey> MakeIndexKey(Editor& editor, const catalog::Table& table,
                                       const pg_query::IndexElem& element) {
  RETURN_IF_ERROR(CheckCollation(element.collation()));
  // Text is ordered by its bytes, so these operator classes equal the default ones.
  const std::string operator_class =
      element.opclass().empty() ? "" : GetNames(element.opclass()).back();
  if (!element.opclassopts().empty() ||
      (!operator_class.empty() && operator_class != "text_pattern_ops" &&
       operator_class != "varchar_pattern_ops")) {
    return MakeUnsupportedError(fmt::format("operator class \"{}\"", operator_class));
  }
  catalog::IndexKey key;
  key.set_is_descending(element.ordering() == pg_query::SORTBY_DESC);
  key.set_is_nulls_first(
      element.nulls_ordering() == pg_query::SORTBY_NULLS_FIRST ||
      (key.is_descending() && element.nulls_ordering() != pg_query::SORTBY_NULLS_LAST));
  if (element.has_expr()) {
    ASSIGN_OR_RETURN(
        catalog::Expression expression,
        editor.CompileExpression(element.expr(), table, TableExpressionKind::kIndexExpression));
    RETURN_IF_ERROR(CheckIndexable(expression.type_oid()));
    // SQLite would take a constant string for a column name.
    if (expression.column_ids().empty()) return MakeUnsupportedError("a constant index expression");
    if (element.expr().has_column_ref()) {
      key.set_column_id(expression.column_ids(0));
    } else {
      *key.mutable_expression() = std::move(expression);
    }
    return key;
  }
  ASSIGN_OR_RETURN(const catalog::Column* column, ResolveIndexColumn(table, element.name()));
  RETURN_IF_ERROR(CheckIndexable(column->type_oid()));
  key.set_column_id(column->id());
  return key;
}

Status CheckIndexStatement(Editor& editor, const pg_query::IndexStmt& statement) {
  RETURN_IF_ERROR(CheckHandledFields(
      statement, {"idxname", "relation", "access_method", "index_params", "index_including_params",
                  "options", "where_clause", "unique", "concurrent", "if_not_exists"}));
  if (statement.access_method() != "btree") {
    return MakeUnsupportedError(fmt::format("access method \"{}\"", statement.access_method()));
  }
  if (statement.concurrent() && editor.context().is_in_transaction_block) {
    return MakeError(sqlstate::kActiveSqlTransaction,
                     "CREATE INDEX CONCURRENTLY cannot run inside a transaction block");
  }
  RETURN_IF_ERROR(CheckStorageOptions(statement.options()));
  return CheckKeyCount(statement.index_params_size() + statement.index_including_params_size());
}

Status CheckPrimaryKeyIsFirst(const catalog::Table& table, const pg_query::Constraint& definition) {
  if (definition.contype() == pg_query::CONSTR_PRIMARY &&
      catalog::FindPrimaryKey(table) != nullptr) {
    return MakeError(sqlstate::kInvalidTableDefinition,
                     "multiple primary keys for table \"{}\" are not allowed", table.name());
  }
  return {};
}

Result<catalog::Index*> AddConstraintIndex(Editor& editor, catalog::Table* table,
                                           const pg_query::Constraint& definition) {
  const bool is_primary = definition.contype() == pg_query::CONSTR_PRIMARY;
  RETURN_IF_ERROR(CheckKeyCount(definition.keys_size() + definition.including_size()));
  catalog::Index index;
  std::vector<std::string> column_names;
  for (const std::string& name : GetNames(definition.keys())) {
    ASSIGN_OR_RETURN(const catalog::Column* column,
                     ResolveIndexColumn(*table, name, " named in key"));
    if (Contains(column_names, name)) {
      return MakeError(sqlstate::kDuplicateColumn, "column \"{}\" appears twice in {} constraint",
                       name, is_primary ? "primary key" : "unique");
    }
    RETURN_IF_ERROR(CheckIndexable(column->type_oid()));
    column_names.push_back(name);
    index.add_keys()->set_column_id(column->id());
  }
  for (const std::string& name : GetNames(definition.including())) {
    ASSIGN_OR_RETURN(const catalog::Column* column,
                     ResolveIndexColumn(*table, name, " named in key"));
    AddDistinctName(name, &column_names);
    index.add_included_column_ids(column->id());
  }
  RETURN_IF_ERROR(CheckPrimaryKeyIsFirst(*table, definition));
  if (is_primary) column_names.clear();
  index.set_name(definition.conname().empty()
                     ? editor.ChooseName(table->name(), column_names, is_primary ? "pkey" : "key",
                                         Editor::NameUse::kRelationAndConstraint)
                     : definition.conname());
  RETURN_IF_ERROR(editor.CheckRelationNameIsFree(index.name()));
  index.set_id(editor.AllocateId());
  index.set_is_unique(true);
  *table->add_indexes() = std::move(index);
  return &*table->mutable_indexes()->rbegin();
}

// For ADD CONSTRAINT ... USING INDEX.
Result<catalog::Index*> AdoptIndex(Editor& editor, catalog::Table* table,
                                   const pg_query::Constraint& definition) {
  const std::string& name = definition.indexname();
  const Relation relation = editor.FindRelation(name);
  if (!relation.exists()) {
    return MakeError(sqlstate::kUndefinedObject, "index \"{}\" does not exist", name);
  }
  RETURN_IF_ERROR(CheckRelationKind(relation, name, pg_query::OBJECT_INDEX));
  catalog::Index* index = relation.index;
  if (relation.table != table || index->constraint_id() != 0) {
    return MakeError(sqlstate::kObjectNotInPrerequisiteState,
                     "index \"{}\" belongs to another table or to a constraint", name);
  }
  const bool has_only_plain_keys =
      std::all_of(index->keys().begin(), index->keys().end(), [](const catalog::IndexKey& key) {
        return key.column_id() != 0 && !key.is_descending() && !key.is_nulls_first();
      });
  if (!index->is_unique() || index->has_predicate() || !has_only_plain_keys) {
    return MakeError(sqlstate::kWrongObjectType,
                     "\"{}\" is not a complete unique index on columns in their default order",
                     name);
  }
  RETURN_IF_ERROR(CheckPrimaryKeyIsFirst(*table, definition));
  if (!definition.conname().empty() && definition.conname() != name) {
    RETURN_IF_ERROR(editor.CheckRelationNameIsFree(definition.conname()));
    index->set_name(definition.conname());
  }
  return index;
}

}  // namespace

Status CreateIndex(Editor& editor, const pg_query::IndexStmt& statement) {
  RETURN_IF_ERROR(CheckIndexStatement(editor, statement));
  ASSIGN_OR_RETURN(catalog::Table * table, editor.ResolveOwnedTable(statement.relation()));
  catalog::Index index;
  index.set_is_unique(statement.unique());
  if (statement.has_where_clause()) {
    ASSIGN_OR_RETURN(*index.mutable_predicate(),
                     editor.CompileExpression(statement.where_clause(), *table,
                                              TableExpressionKind::kIndexPredicate));
  }
  std::vector<std::string> column_names;
  for (const pg_query::Node& node : statement.index_params()) {
    const pg_query::IndexElem& element = node.index_elem();
    ASSIGN_OR_RETURN(*index.add_keys(), MakeIndexKey(editor, *table, element));
    AddDistinctName(element.has_expr() ? GetExpressionName(element.expr()) : element.name(),
                    &column_names);
  }
  for (const pg_query::Node& node : statement.index_including_params()) {
    RETURN_IF_ERROR(CheckHandledFields(node.index_elem(), {"name"}));
    ASSIGN_OR_RETURN(const catalog::Column* column,
                     ResolveIndexColumn(*table, node.index_elem().name()));
    index.add_included_column_ids(column->id());
    AddDistinctName(column->name(), &column_names);
  }

  pg_query::RangeVar relation;
  relation.set_schemaname(std::string(catalog::kSchemaName));
  relation.set_relname(
      statement.idxname().empty()
          ? editor.ChooseName(table->name(), column_names, "idx", Editor::NameUse::kRelation)
          : statement.idxname());
  // A later dump of a partly restored table has that index too.
  if (!statement.if_not_exists()) RemoveProvisionalIndex(table, relation.relname());
  ASSIGN_OR_RETURN(const bool is_created,
                   editor.CheckCreation(relation, statement.if_not_exists()));
  if (!is_created) return {};
  index.set_id(editor.AllocateId());
  index.set_name(relation.relname());
  *table->add_indexes() = std::move(index);
  return CheckUniqueIndexDistribution(*table);
}

Status AddKeyConstraint(Editor& editor, catalog::Table* table,
                        const pg_query::Constraint& definition) {
  if (!definition.indexspace().empty()) return MakeUnsupportedError("a tablespace");
  RETURN_IF_ERROR(CheckStorageOptions(definition.options()));
  const bool is_primary = definition.contype() == pg_query::CONSTR_PRIMARY;
  ASSIGN_OR_RETURN(catalog::Index * index, definition.indexname().empty()
                                               ? AddConstraintIndex(editor, table, definition)
                                               : AdoptIndex(editor, table, definition));
  RETURN_IF_ERROR(CheckConstraintNameIsFree(*table, index->name()));
  catalog::Constraint* constraint = table->add_constraints();
  constraint->set_id(editor.AllocateId());
  constraint->set_name(index->name());
  constraint->set_kind(is_primary ? catalog::CONSTRAINT_PRIMARY_KEY : catalog::CONSTRAINT_UNIQUE);
  constraint->set_index_id(index->id());
  index->set_constraint_id(constraint->id());
  index->set_is_primary(is_primary);
  for (const catalog::IndexKey& key : index->keys()) constraint->add_column_ids(key.column_id());
  for (catalog::Column& column : *table->mutable_columns()) {
    if (is_primary && Contains(constraint->column_ids(), column.id())) column.set_is_not_null(true);
  }
  return CheckUniqueIndexDistribution(*table);
}

Status CheckUniqueIndexDistribution(const catalog::Table& table) {
  if (table.kind() != catalog::TABLE_DISTRIBUTED) return {};
  for (const catalog::Index& index : table.indexes()) {
    const bool has_distribution_column =
        std::any_of(index.keys().begin(), index.keys().end(), [&](const catalog::IndexKey& key) {
          return key.column_id() == table.distribution_column_id();
        });
    if (!index.is_unique() || has_distribution_column) continue;
    return AddErrorDetail(
        MakeError(sqlstate::kFeatureNotSupported,
                  "unique key \"{}\" of distributed table \"{}\" must include the distribution "
                  "column \"{}\"",
                  index.name(), table.name(),
                  catalog::FindColumn(table, table.distribution_column_id())->name()),
        "Each shard enforces uniqueness among its own rows only.");
  }
  return {};
}

}  // namespace kintsugi::sql::ddl
