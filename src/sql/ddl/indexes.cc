#include <algorithm>
#include <utility>

#include "catalog/functions.h"
#include "catalog/global_indexes.h"
#include "sql/ddl/edits.h"
#include "sql/ddl/expiry.h"
#include "sql/ddl/null_guards.h"
#include "sql/inverted_indexes.h"
#include "sql/plpgsql/token_cursor.h"
#include "sql/stored_names.h"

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
std::string GetExpressionName(Editor& editor, const pg_query::Node& node) {
  if (node.has_column_ref()) return GetNames(node.column_ref().fields()).back();
  if (node.has_func_call()) {
    const std::string name = GetNames(node.func_call().funcname()).back();
    const StoredName stored = ParseStoredName(name);
    if (const auto* function = catalog::FindFunction(editor.data().header, stored.GetFunctionId()))
      return function->name();
    return stored.kind == StoredName::Kind::kMember ? name.substr(name.find('.') + 1) : name;
  }
  if (node.has_coalesce_expr()) return "coalesce";
  if (node.has_case_expr()) return "case";
  if (!node.has_type_cast()) return "expr";
  const std::string name = GetExpressionName(editor, node.type_cast().arg());
  return name != "expr" ? name : GetNames(node.type_cast().type_name().names()).back();
}

void AddDistinctName(const std::string& name, std::vector<std::string>* names) {
  std::string candidate = name;
  for (int number = 1; Contains(*names, candidate); ++number) {
    candidate = name + std::to_string(number);
  }
  names->push_back(candidate);
}

Status SetInvertedOperatorClass(const Editor& editor, const pg_query::IndexElem& element,
                                catalog::IndexKey* key) {
  if (element.ordering() != pg_query::SORTBY_DEFAULT)
    return MakeError(sqlstate::kFeatureNotSupported,
                     "access method \"gin\" does not support ASC/DESC options");
  if (element.nulls_ordering() != pg_query::SORTBY_NULLS_DEFAULT)
    return MakeError(sqlstate::kFeatureNotSupported,
                     "access method \"gin\" does not support NULLS FIRST/LAST options");
  if (element.opclass().empty()) return {};
  ASSIGN_OR_RETURN(const QualifiedName name, GetQualifiedName(GetNames(element.opclass())));
  if (name.name == "gin_trgm_ops" && !editor.GetNames().HasExtension(name.schema, "pg_trgm")) {
    return MakeError(sqlstate::kUndefinedObject,
                     "operator class \"{}\" does not exist for access method \"gin\"", name.name);
  }
  if (!types::TokenKey::IsOperatorClass(name.name) || !element.opclassopts().empty())
    return MakeUnsupportedError(fmt::format("operator class \"{}\"", name.name));
  key->set_operator_class(name.name);
  return {};
}

Result<catalog::IndexKey> MakeIndexKey(Editor& editor, const catalog::Table& table,
                                       const pg_query::IndexElem& element, bool is_inverted) {
  RETURN_IF_ERROR(CheckCollation(element.collation()));
  // Text is ordered by its bytes, so these operator classes equal the default ones.
  const std::string operator_class =
      element.opclass().empty() ? "" : GetNames(element.opclass()).back();
  catalog::IndexKey key;
  if (is_inverted) {
    RETURN_IF_ERROR(SetInvertedOperatorClass(editor, element, &key));
  } else if (!element.opclassopts().empty() ||
             (!operator_class.empty() && operator_class != "text_pattern_ops" &&
              operator_class != "varchar_pattern_ops")) {
    return MakeUnsupportedError(fmt::format("operator class \"{}\"", operator_class));
  } else {
    key.set_operator_class(operator_class);
  }
  key.set_is_descending(element.ordering() == pg_query::SORTBY_DESC);
  key.set_is_nulls_first(
      element.nulls_ordering() == pg_query::SORTBY_NULLS_FIRST ||
      (key.is_descending() && element.nulls_ordering() != pg_query::SORTBY_NULLS_LAST));
  if (element.has_expr()) {
    ASSIGN_OR_RETURN(
        catalog::Expression expression,
        editor.CompileExpression(element.expr(), table, TableExpressionKind::kIndexExpression));
    if (!is_inverted) RETURN_IF_ERROR(CheckIndexable(expression.type_oid()));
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
  if (!is_inverted) RETURN_IF_ERROR(CheckIndexable(column->type_oid()));
  key.set_column_id(column->id());
  return key;
}

bool FitsOperatorClass(const Editor& editor, const catalog::Table& table,
                       const catalog::Index& index, int key_index) {
  if (index.is_inverted()) {
    const std::optional<types::TokenKey> key = FindTokenKey(table, index, key_index);
    return key && (key->GetExtensionName().empty() ||
                   editor.GetNames().FindExtension(key->GetExtensionName()) != nullptr);
  }
  if (index.keys(key_index).operator_class().empty()) return true;
  const types::Oid type = GetIndexKeyType(table, index.keys(key_index));
  return type == types::oid::kText || type == types::oid::kVarchar || type == types::oid::kCitext;
}

Status CheckIndexStatement(Editor& editor, const pg_query::IndexStmt& statement) {
  RETURN_IF_ERROR(CheckHandledFields(
      statement,
      {"idxname", "relation", "access_method", "index_params", "index_including_params", "options",
       "where_clause", "unique", "concurrent", "if_not_exists", "nulls_not_distinct"}));
  const bool is_inverted = statement.access_method() == "gin";
  if (is_inverted && (statement.unique() || !statement.index_including_params().empty())) {
    return MakeError(sqlstate::kFeatureNotSupported, "access method \"gin\" does not support {}",
                     statement.unique() ? "unique indexes" : "included columns");
  }
  if (statement.access_method() != "btree" && !is_inverted) {
    return MakeUnsupportedError(fmt::format("access method \"{}\"", statement.access_method()));
  }
  if (statement.concurrent() && editor.context().is_in_transaction_block) {
    return MakeError(sqlstate::kActiveSqlTransaction,
                     "CREATE INDEX CONCURRENTLY cannot run inside a transaction block");
  }
  return CheckKeyCount(statement.index_params_size() + statement.index_including_params_size());
}

// Checks all options, and returns the value of "global".
Result<bool> ReadGlobalOption(const NodeList& options) {
  bool is_global = false;
  NodeList storage_options;
  for (const pg_query::Node& option : options) {
    if (option.def_elem().defname() == "global") {
      ASSIGN_OR_RETURN(is_global, ReadBooleanOption(option.def_elem()));
    } else {
      *storage_options.Add() = option;
    }
  }
  RETURN_IF_ERROR(CheckStorageOptions(storage_options));
  return is_global;
}

bool HasGlobalComment(std::string_view text) {
  plpgsql::TokenCursor cursor(text);
  cursor.ReadUntil({"using"});
  return !cursor.is_at_end() &&
         text.substr(0, cursor.Peek().offset).ends_with(catalog::kGlobalIndexComment);
}

Status CheckPrimaryKeyIsFirst(const catalog::Table& table, const pg_query::Constraint& definition) {
  if (definition.contype() == pg_query::CONSTR_PRIMARY &&
      catalog::FindDeclaredPrimaryKey(table) != nullptr) {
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
                     ? editor.ChooseName(*table, column_names, is_primary ? "pkey" : "key",
                                         Editor::NameUse::kRelationAndConstraint)
                     : definition.conname());
  RETURN_IF_ERROR(editor.CheckRelationNameIsFree(table->schema_id(), index.name()));
  index.set_id(editor.AllocateId());
  index.set_is_unique(true);
  *table->add_indexes() = std::move(index);
  return &*table->mutable_indexes()->rbegin();
}

// For ADD CONSTRAINT ... USING INDEX.
Result<catalog::Index*> AdoptIndex(Editor& editor, catalog::Table* table,
                                   const pg_query::Constraint& definition) {
  const std::string& name = definition.indexname();
  const Relation relation = editor.FindRelation(table->schema_id(), name);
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
    RETURN_IF_ERROR(editor.CheckRelationNameIsFree(table->schema_id(), definition.conname()));
    RenameIndex(table, *index, definition.conname());
  }
  return index;
}

}  // namespace

Status CreateIndex(Editor& editor, const ParsedStatement& parsed) {
  const pg_query::IndexStmt& statement = parsed.node->index_stmt();
  RETURN_IF_ERROR(CheckIndexStatement(editor, statement));
  ASSIGN_OR_RETURN(const bool is_global, ReadGlobalOption(statement.options()));
  ASSIGN_OR_RETURN(catalog::Table * table, editor.ResolveStoredRelation(statement.relation()));
  RETURN_IF_ERROR(editor.CheckOwnership({.table = table}));
  catalog::Index index;
  index.set_is_unique(statement.unique());
  index.set_is_inverted(statement.access_method() == "gin");
  index.set_has_global_option(is_global || HasGlobalComment(parsed.text));
  if (index.is_inverted() && index.has_global_option())
    return MakeUnsupportedError("a global GIN index");
  if (statement.has_where_clause()) {
    ASSIGN_OR_RETURN(*index.mutable_predicate(),
                     editor.CompileExpression(statement.where_clause(), *table,
                                              TableExpressionKind::kIndexPredicate));
  }
  std::vector<std::string> column_names;
  for (const pg_query::Node& node : statement.index_params()) {
    const pg_query::IndexElem& element = node.index_elem();
    ASSIGN_OR_RETURN(*index.add_keys(), MakeIndexKey(editor, *table, element, index.is_inverted()));
    AddDistinctName(element.has_expr() ? GetExpressionName(editor, element.expr()) : element.name(),
                    &column_names);
  }
  for (const pg_query::Node& node : statement.index_including_params()) {
    RETURN_IF_ERROR(CheckHandledFields(node.index_elem(), {"name"}));
    ASSIGN_OR_RETURN(const catalog::Column* column,
                     ResolveIndexColumn(*table, node.index_elem().name()));
    index.add_included_column_ids(column->id());
    AddDistinctName(column->name(), &column_names);
  }

  RETURN_IF_ERROR(CheckOperatorClasses(editor, *table, index));
  pg_query::RangeVar relation;
  relation.set_schemaname(std::string(editor.GetNames().GetSchemaName(table->schema_id())));
  relation.set_relname(statement.idxname().empty() ? editor.ChooseName(*table, column_names, "idx",
                                                                       Editor::NameUse::kRelation)
                                                   : statement.idxname());
  // A later dump of a partly restored table has that index too.
  if (!statement.if_not_exists()) RemoveProvisionalIndex(table, relation.relname());
  ASSIGN_OR_RETURN(const std::optional<catalog::SchemaId> schema_id,
                   editor.CheckCreation(relation, statement.if_not_exists()));
  if (!schema_id.has_value()) return {};
  index.set_id(editor.AllocateId());
  index.set_name(relation.relname());
  editor.RequireIndexExecution(*table, index);
  catalog::Index& added = *table->add_indexes() = std::move(index);
  if (statement.nulls_not_distinct() && statement.unique())
    RETURN_IF_ERROR(AddNullGuard(editor, table, &added));
  return {};
}

Status CheckOperatorClasses(const Editor& editor, const catalog::Table& table,
                            const catalog::Index& index) {
  for (int i = 0; i < index.keys_size(); ++i) {
    if (FitsOperatorClass(editor, table, index, i)) continue;
    const std::string type_name = types::FormatType(GetIndexKeyType(table, index.keys(i)));
    if (const std::string& name = index.keys(i).operator_class(); !name.empty()) {
      return MakeError(sqlstate::kDatatypeMismatch,
                       "operator class \"{}\" does not accept data type {}", name, type_name);
    }
    return MakeError(sqlstate::kUndefinedObject,
                     "data type {} has no default operator class for access method \"gin\"",
                     type_name);
  }
  return {};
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
  if (definition.nulls_not_distinct()) RETURN_IF_ERROR(AddNullGuard(editor, table, index));
  for (const auto* key : catalog::GetDeclaredKeys(*index))
    constraint->add_column_ids(key->column_id());
  for (catalog::Column& column : *table->mutable_columns()) {
    if (is_primary && Contains(constraint->column_ids(), column.id())) column.set_is_not_null(true);
  }
  return {};
}

Status Reindex(Editor& editor, const pg_query::ReindexStmt& statement) {
  RETURN_IF_ERROR(CheckHandledFields(statement, {"kind", "relation"}));
  const bool names_index = statement.kind() == pg_query::REINDEX_OBJECT_INDEX;
  if (!names_index && statement.kind() != pg_query::REINDEX_OBJECT_TABLE) {
    return MakeUnsupportedError("REINDEX of a schema or a database");
  }
  Relation relation;
  if (names_index) {
    ASSIGN_OR_RETURN(const QualifiedName name, GetQualifiedName(statement.relation()));
    ASSIGN_OR_RETURN(relation, editor.ResolveAlteredRelation(name, /*is_missing_ok=*/false));
    RETURN_IF_ERROR(CheckRelationKind(relation, name.name, pg_query::OBJECT_INDEX));
  } else {
    ASSIGN_OR_RETURN(relation.table, editor.ResolveOwnedTable(statement.relation()));
  }
  if (names_index ? !relation.index->has_global() : !catalog::HasGlobalIndex(*relation.table)) {
    return MakeUnsupportedError("REINDEX of an index that is not global");
  }
  for (catalog::Index& index : *relation.table->mutable_indexes()) {
    if (index.has_global() && (!names_index || &index == relation.index)) {
      index.mutable_global()->clear_fingerprint();
    }
  }
  return {};
}

}  // namespace kintsugi::sql::ddl
