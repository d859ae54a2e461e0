#include <array>
#include <set>
#include <utility>
#include <vector>

#include "sql/ddl/edits.h"
#include "sql/ddl/expiry.h"
#include "sql/ddl/generated_columns.h"
#include "sql/ddl/table_like.h"

namespace kintsugi::sql::ddl {
namespace {

bool ReferencesAny(const catalog::Table& table, const std::set<TableId>& table_ids,
                   TableId* referenced_table_id) {
  for (const catalog::Constraint& constraint : table.constraints()) {
    *referenced_table_id = constraint.referenced_table_id();
    if (table_ids.contains(*referenced_table_id)) return true;
  }
  return false;
}

Status CheckTruncatePrivilege(Editor& editor, const catalog::Table& table) {
  if (editor.HasPrivileges(table.access(), catalog::PRIVILEGE_TRUNCATE)) return {};
  return MakeError(sqlstate::kInsufficientPrivilege, "permission denied for table {}",
                   table.name());
}

Status AddReferencingTables(Editor& editor, bool cascades, std::set<TableId>* table_ids) {
  for (size_t previous_count = 0; previous_count != table_ids->size();) {
    previous_count = table_ids->size();
    for (const catalog::Table& table : editor.data().tables) {
      TableId referenced_id = 0;
      if (table_ids->contains(table.id()) || !ReferencesAny(table, *table_ids, &referenced_id)) {
        continue;
      }
      if (!cascades) {
        return AddErrorDetail(
            MakeError(sqlstate::kFeatureNotSupported,
                      "cannot truncate a table referenced in a foreign key constraint"),
            fmt::format("Table \"{}\" references \"{}\".", table.name(),
                        editor.FindTable(referenced_id)->name()),
            fmt::format("Truncate table \"{}\" at the same time, or use TRUNCATE ... CASCADE.",
                        table.name()));
      }
      RETURN_IF_ERROR(CheckTruncatePrivilege(editor, table));
      editor.AddNotice(fmt::format("truncate cascades to table \"{}\"", table.name()));
      table_ids->insert(table.id());
    }
  }
  return {};
}

// Dumps of old PostgreSQL versions and their tools write WITH (oids = false).
Result<NodeList> RemoveOidsOption(const NodeList& options) {
  NodeList other_options;
  for (const pg_query::Node& node : options) {
    if (node.def_elem().defname() != "oids" || !node.def_elem().defnamespace().empty()) {
      *other_options.Add() = node;
      continue;
    }
    ASSIGN_OR_RETURN(const bool has_oids, ReadBooleanOption(node.def_elem()));
    if (has_oids) return MakeUnsupportedError("a table WITH OIDS");
  }
  return other_options;
}

Status CheckVacuumTarget(Editor& editor, const pg_query::VacuumRelation& target) {
  const pg_query::RangeVar& name = target.relation();
  const std::vector<std::string> column_names = GetNames(target.va_cols());
  if (const SystemRelation* relation = editor.context().system_catalog->FindRelation(
          name.schemaname().empty() ? "pg_catalog" : name.schemaname(), name.relname())) {
    for (const std::string& column_name : column_names) {
      if (std::ranges::any_of(relation->columns,
                              [&](const auto& column) { return column.name == column_name; }))
        continue;
      return MakeError(sqlstate::kUndefinedColumn,
                       "column \"{}\" of relation \"{}\" does not exist", column_name,
                       name.relname());
    }
    return {};
  }
  ASSIGN_OR_RETURN(catalog::Table * table, editor.ResolveStoredRelation(name));
  for (const std::string& column_name : column_names) {
    RETURN_IF_ERROR(ResolveColumn(table, column_name).status());
  }
  return {};
}

}  // namespace

catalog::Table* AddTable(Editor& editor, catalog::SchemaId schema_id,
                         const pg_query::RangeVar& name) {
  catalog::Table* table = editor.data().tables.Add();
  table->set_id(editor.AllocateId());
  table->set_name(name.relname());
  table->set_schema_id(schema_id);
  table->set_colocation_id(
      catalog::FindDatabase(editor.data().header, editor.GetNames().path().database_id)
          ->plain_colocation_id());
  table->set_is_unwritten(true);
  table->set_is_unlogged(name.relpersistence() == "u");
  table->mutable_access()->set_owner_role_id(editor.context().role_id);
  return table;
}

Status CreateTable(Editor& editor, const pg_query::CreateStmt& statement) {
  RETURN_IF_ERROR(
      CheckHandledFields(statement, {"relation", "table_elts", "options", "if_not_exists"}));
  ASSIGN_OR_RETURN(const std::optional<catalog::SchemaId> schema_id,
                   editor.CheckCreation(statement.relation(), statement.if_not_exists()));
  if (!schema_id.has_value()) return {};
  RETURN_IF_ERROR(editor.CheckTypeNameIsFree(*schema_id, statement.relation().relname()));

  std::vector<TableLike> likes;
  for (const pg_query::Node& element : statement.table_elts()) {
    if (!element.has_table_like_clause()) continue;
    ASSIGN_OR_RETURN(TableLike like, TableLike::Resolve(editor, element.table_like_clause()));
    likes.push_back(std::move(like));
  }
  catalog::Table* table = AddTable(editor, *schema_id, statement.relation());

  std::vector<pg_query::Constraint> constraints;
  size_t like_index = 0;
  for (const pg_query::Node& element : statement.table_elts()) {
    if (element.has_constraint()) {
      constraints.push_back(element.constraint());
      constraints.back().set_skip_validation(false);
    } else if (!element.has_column_def()) {
      RETURN_IF_ERROR(likes[like_index++].CopyColumns(editor, table));
    } else {
      RETURN_IF_ERROR(AddColumn(editor, table, element.column_def(), &constraints).status());
    }
  }
  if (table->columns().empty()) return MakeUnsupportedError("a table with no columns");
  for (const pg_query::Node& element : statement.table_elts())
    RETURN_IF_ERROR(SetGeneration(editor, table, element.column_def()));
  RETURN_IF_ERROR(AddConstraints(editor, table, std::move(constraints)));
  for (const TableLike& like : likes) RETURN_IF_ERROR(like.CopyRules(editor, table));
  ASSIGN_OR_RETURN(const NodeList options, RemoveOidsOption(statement.options()));
  return SetTableOptions(editor, table, options);
}

Status TruncateTables(Editor& editor, const pg_query::TruncateStmt& statement) {
  std::set<TableId> table_ids;
  for (const pg_query::Node& relation : statement.relations()) {
    ASSIGN_OR_RETURN(const catalog::Table* table, editor.ResolveTable(relation.range_var()));
    RETURN_IF_ERROR(CheckTruncatePrivilege(editor, *table));
    table_ids.insert(table->id());
  }
  RETURN_IF_ERROR(
      AddReferencingTables(editor, statement.behavior() == pg_query::DROP_CASCADE, &table_ids));
  editor.draft().truncated_table_ids.insert(table_ids.begin(), table_ids.end());
  if (!statement.restart_seqs()) return {};
  const auto is_owned = [&](const catalog::Sequence& sequence) {
    return table_ids.contains(sequence.owner_table_id());
  };
  for (catalog::Sequence* sequence : editor.data().sequences.EditIf(is_owned)) {
    RETURN_IF_ERROR(editor.CheckOwnership({.sequence = sequence}));
    editor.draft().sequence_restarts[sequence->id()] = sequence->start();
  }
  return {};
}

Status CheckVacuum(Editor& editor, const pg_query::VacuumStmt& statement) {
  static constexpr std::array<std::string_view, 10> kOptions = {
      "analyze",  "disable_page_skipping", "freeze",      "full",     "index_cleanup",
      "parallel", "process_toast",         "skip_locked", "truncate", "verbose"};
  for (const pg_query::Node& option : statement.options()) {
    if (Contains(kOptions, option.def_elem().defname())) continue;
    return MakeError(sqlstate::kSyntaxError, "unrecognized {} option \"{}\"",
                     statement.is_vacuumcmd() ? "VACUUM" : "ANALYZE", option.def_elem().defname());
  }
  if (statement.is_vacuumcmd() && editor.context().is_in_transaction_block) {
    return MakeError(sqlstate::kActiveSqlTransaction,
                     "VACUUM cannot run inside a transaction block");
  }
  for (const pg_query::Node& node : statement.rels()) {
    RETURN_IF_ERROR(CheckVacuumTarget(editor, node.vacuum_relation()));
  }
  return {};
}

}  // namespace kintsugi::sql::ddl
