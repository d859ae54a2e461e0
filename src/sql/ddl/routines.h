#pragma once

#include <string>

#include "sql/ddl/editor.h"

// The edits of users' functions and triggers.
namespace kintsugi::sql::ddl {

inline bool IsFunctionType(pg_query::ObjectType type) {
  return type == pg_query::OBJECT_FUNCTION || type == pg_query::OBJECT_ROUTINE;
}

// functions.cc
Status CreateFunction(Editor& editor, const ParsedStatement& parsed);
Status AlterFunction(Editor& editor, const pg_query::AlterFunctionStmt& statement);
Status RenameFunction(Editor& editor, const pg_query::RenameStmt& statement);
Result<catalog::Function*> ResolveFunction(Editor& editor, const pg_query::ObjectWithArgs& name);
Result<catalog::Function*> ResolveOwnedFunction(Editor& editor,
                                                const pg_query::ObjectWithArgs& name);

// user_triggers.cc
Status CreateTrigger(Editor& editor, const ParsedStatement& parsed);
// `names` are those of the table and then the trigger's. Checks the table's ownership.
Result<catalog::Trigger*> ResolveTrigger(Editor& editor, std::vector<std::string> names);
Status RenameTrigger(Editor& editor, const pg_query::RenameStmt& statement);
// An empty `name` stands for all of the table's triggers.
Status EnableTriggers(catalog::Table* table, const std::string& name, bool is_enabled);
// Expiry has no session, so none of its deletes may fire a trigger.
Status CheckExpiryTriggers(const catalog::Definitions& catalog);
bool UsesColumn(const catalog::Trigger& trigger, catalog::ColumnId column_id);
void RenameTriggerColumn(catalog::Table* table, const std::string& old_name,
                         const std::string& new_name);

}  // namespace kintsugi::sql::ddl
