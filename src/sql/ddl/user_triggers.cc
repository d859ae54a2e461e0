#include "catalog/functions.h"
#include "sql/ddl/routines.h"
#include "sql/plpgsql/token_cursor.h"
#include "sql/trigger_condition.h"
#include "types/io.h"

namespace kintsugi::sql::ddl {
namespace {

using catalog::Trigger;

constexpr uint32_t kRowEvents =
    catalog::TRIGGER_INSERT | catalog::TRIGGER_UPDATE | catalog::TRIGGER_DELETE;

// An occurrence of NEW or OLD in a condition.
struct RowReference {
  bool is_new = false;
  Token column;  // Of kind kEnd for the whole row.
};

std::vector<RowReference> ListRowReferences(std::string_view condition) {
  std::vector<RowReference> references;
  for (plpgsql::TokenCursor cursor(condition); !cursor.is_at_end();) {
    const Token& token = cursor.Take();
    const std::string name = token.IsIdentifier() ? token.GetIdentifier() : "";
    if (name != "new" && name != "old") continue;
    const bool has_column = cursor.Accept(".") && cursor.Peek().IsIdentifier();
    references.push_back({name == "new", has_column ? cursor.Take() : Token()});
  }
  return references;
}

Status SetCondition(Editor& editor, const ParsedStatement& parsed, catalog::Table* table,
                    Trigger* trigger) {
  plpgsql::TokenCursor cursor(parsed.text);
  cursor.ReadUntil({"when"});
  RETURN_IF_ERROR(cursor.Expect("when"));
  RETURN_IF_ERROR(cursor.Expect("("));
  const catalog::Catalog catalog(editor.data());
  ASSIGN_OR_RETURN(
      const TriggerCondition condition,
      CompileTriggerCondition(plpgsql::GetText(cursor.ReadUntil({")"})), *table,
                              {catalog, *editor.context().system_catalog, editor.GetNames().path()},
                              editor.context().evaluation));
  trigger->set_condition(condition.text);
  for (const uint32_t id : condition.function_ids) {
    trigger->add_condition_function_ids(id);
    // PostgreSQL evaluates the condition after each row, and Kintsugi after the statement.
    const catalog::Function& function = *catalog::FindFunction(catalog.data(), id);
    if ((trigger->flags() & (catalog::TRIGGER_ROW | catalog::TRIGGER_BEFORE)) ==
            catalog::TRIGGER_ROW &&
        function.volatility() != catalog::VOLATILITY_IMMUTABLE) {
      return MakeUnsupportedError(fmt::format(
          "calling {}, which is not IMMUTABLE, in the WHEN condition of an AFTER row trigger",
          function.name()));
    }
  }
  for (const RowReference& reference : ListRowReferences(trigger->condition())) {
    const uint32_t invalid_event =
        reference.is_new ? catalog::TRIGGER_DELETE : catalog::TRIGGER_INSERT;
    if ((trigger->flags() & (catalog::TRIGGER_ROW | invalid_event)) != catalog::TRIGGER_ROW) {
      return MakeError(sqlstate::kInvalidObjectDefinition,
                       "this trigger's WHEN condition cannot reference {} values",
                       reference.is_new ? "NEW" : "OLD");
    }
    if (!reference.column.IsIdentifier()) continue;
    ASSIGN_OR_RETURN(const auto* column, ResolveColumn(table, reference.column.GetIdentifier()));
    trigger->add_condition_column_ids(column->id());
  }
  return {};
}

Status SetFunction(Editor& editor, const NodeList& names, Trigger* trigger) {
  pg_query::ObjectWithArgs name;
  *name.mutable_objname() = names;
  ASSIGN_OR_RETURN(const catalog::Function* function, ResolveFunction(editor, name));
  if (!editor.HasPrivileges(function->access(), catalog::PRIVILEGE_EXECUTE)) {
    return MakeError(sqlstate::kInsufficientPrivilege, "permission denied for function {}",
                     function->name());
  }
  trigger->set_function_id(function->id());
  if (function->result_type_oid() == catalog::kTriggerTypeOid) return {};
  return MakeError(sqlstate::kInvalidObjectDefinition, "function {} must return type trigger",
                   function->name());
}

Result<Trigger*> FindTrigger(catalog::Table* table, const std::string& name) {
  for (Trigger& trigger : *table->mutable_triggers()) {
    if (trigger.name() == name) return &trigger;
  }
  return MakeError(sqlstate::kUndefinedObject, "trigger \"{}\" for table \"{}\" does not exist",
                   name, table->name());
}

Status CheckNameIsFree(catalog::Table* table, const std::string& name) {
  if (!FindTrigger(table, name).ok()) return {};
  return MakeError(sqlstate::kDuplicateObject, "trigger \"{}\" for relation \"{}\" already exists",
                   name, table->name());
}

}  // namespace

Status CreateTrigger(Editor& editor, const ParsedStatement& parsed) {
  const pg_query::CreateTrigStmt& statement = parsed.node->create_trig_stmt();
  if (statement.isconstraint()) return MakeUnsupportedError("CREATE CONSTRAINT TRIGGER");
  if (!statement.transition_rels().empty()) return MakeUnsupportedError("a transition table");
  if ((statement.events() & ~kRowEvents) != 0) return MakeUnsupportedError("a TRUNCATE trigger");
  if ((statement.timing() & ~catalog::TRIGGER_BEFORE) != 0) {
    return MakeUnsupportedError("an INSTEAD OF trigger");
  }
  ASSIGN_OR_RETURN(catalog::Table * table, editor.ResolveTable(statement.relation()));
  if (!editor.HasPrivileges(table->access(), catalog::PRIVILEGE_TRIGGER)) {
    return MakeError(sqlstate::kInsufficientPrivilege, "permission denied for table {}",
                     table->name());
  }
  Trigger trigger;
  trigger.set_name(statement.trigname());
  trigger.set_flags(statement.events() | statement.timing() |
                    (statement.row() ? catalog::TRIGGER_ROW : 0));
  for (const std::string& name : GetNames(statement.columns())) {
    ASSIGN_OR_RETURN(const catalog::Column* column, ResolveColumn(table, name));
    trigger.add_update_column_ids(column->id());
  }
  for (std::string& argument : GetNames(statement.args()))
    trigger.add_arguments(std::move(argument));
  if (statement.has_when_clause()) {
    RETURN_IF_ERROR(SetCondition(editor, parsed, table, &trigger));
    // The catalog of the condition's check has shared the definition.
    table = editor.FindTable(table->id());
  }
  RETURN_IF_ERROR(SetFunction(editor, statement.funcname(), &trigger));
  if (!statement.replace()) RETURN_IF_ERROR(CheckNameIsFree(table, trigger.name()));
  const Result<Trigger*> existing = FindTrigger(table, trigger.name());
  trigger.set_id(existing.ok() ? (*existing)->id() : editor.AllocateId());
  *(existing.ok() ? *existing : table->add_triggers()) = std::move(trigger);
  return {};
}

Result<Trigger*> ResolveTrigger(Editor& editor, std::vector<std::string> names) {
  const std::string trigger_name = names.back();
  names.pop_back();
  ASSIGN_OR_RETURN(const QualifiedName name, GetQualifiedName(names));
  ASSIGN_OR_RETURN(catalog::Table * table, editor.ResolveTable(name));
  ASSIGN_OR_RETURN(Trigger * trigger, FindTrigger(table, trigger_name));
  RETURN_IF_ERROR(editor.CheckOwnership({.table = table}));
  return trigger;
}

Status RenameTrigger(Editor& editor, const pg_query::RenameStmt& statement) {
  ASSIGN_OR_RETURN(catalog::Table * table, editor.ResolveOwnedTable(statement.relation()));
  ASSIGN_OR_RETURN(Trigger * trigger, FindTrigger(table, statement.subname()));
  RETURN_IF_ERROR(CheckNameIsFree(table, statement.newname()));
  trigger->set_name(statement.newname());
  return {};
}

Status EnableTriggers(catalog::Table* table, const std::string& name, bool is_enabled) {
  if (!name.empty()) RETURN_IF_ERROR(FindTrigger(table, name).status());
  for (Trigger& trigger : *table->mutable_triggers()) {
    if (name.empty() || trigger.name() == name) trigger.set_is_disabled(!is_enabled);
  }
  return {};
}

Status CheckExpiryTriggers(const catalog::Definitions& catalog) {
  std::map<TableId, uint32_t> events;
  for (const catalog::Table& table : catalog.tables) {
    if (table.has_expiry() || table.has_pending_expiry())
      events[table.id()] = catalog::TRIGGER_DELETE;
  }
  for (std::map<TableId, uint32_t> previous; previous != events;) {
    previous = events;
    for (const catalog::Table& table : catalog.tables) {
      for (const catalog::Constraint& key : table.constraints()) {
        const auto parent = events.find(key.referenced_table_id());
        if (parent != events.end())
          events[table.id()] |= catalog::GetActionEvents(key, parent->second);
      }
      for (const Trigger& trigger : table.triggers()) {
        if (!events.contains(table.id()) || (trigger.flags() & events[table.id()]) == 0) continue;
        return MakeUnsupportedError(
            fmt::format("an expiry that would fire the trigger \"{}\"", trigger.name()));
      }
    }
  }
  return {};
}

bool UsesColumn(const Trigger& trigger, catalog::ColumnId column_id) {
  return Contains(trigger.update_column_ids(), column_id) ||
         Contains(trigger.condition_column_ids(), column_id);
}

void RenameTriggerColumn(catalog::Table* table, const std::string& old_name,
                         const std::string& new_name) {
  for (Trigger& trigger : *table->mutable_triggers()) {
    const std::string condition = trigger.condition();
    const std::vector<RowReference> references = ListRowReferences(condition);
    for (auto reference = references.rbegin(); reference != references.rend(); ++reference) {
      const Token& column = reference->column;
      if (!column.IsIdentifier() || column.GetIdentifier() != old_name) continue;
      trigger.mutable_condition()->replace(column.offset, column.text.size(),
                                           types::QuoteIdentifier(new_name));
    }
  }
}

}  // namespace kintsugi::sql::ddl
