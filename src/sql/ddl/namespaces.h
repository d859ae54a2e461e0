#pragma once

#include <string>

#include "sql/ddl/editor.h"

// The edits of databases, schemas and extensions, by the file that implements them.
namespace kintsugi::sql::ddl {

// databases.cc
Result<catalog::Database*> ResolveDatabase(Editor& editor, const std::string& name);
Result<catalog::Database*> ResolveOwnedDatabase(Editor& editor, const std::string& name);
Status CreateDatabase(Editor& editor, const pg_query::CreatedbStmt& statement);
// The caller has checked that no other session uses the database.
Status DropDatabase(Editor& editor, const pg_query::DropdbStmt& statement);
// Requires the privilege CREATE on the current database.
Status CheckCreationInDatabase(Editor& editor);

// schemas.cc
Result<catalog::Schema*> ResolveOwnedSchema(Editor& editor, const std::string& name);
Status CreateSchema(Editor& editor, const pg_query::CreateSchemaStmt& statement);
Status RenameSchema(Editor& editor, const std::string& old_name, const std::string& new_name);
// ALTER ... SET SCHEMA.
Status MoveToSchema(Editor& editor, const pg_query::AlterObjectSchemaStmt& statement);

// extensions.cc
// Whether every database has the extension, which the catalog therefore does not store.
bool IsBuiltInExtension(const std::string& name);
Result<catalog::Extension*> ResolveOwnedExtension(Editor& editor, const std::string& name);
Status CreateExtension(Editor& editor, const pg_query::CreateExtensionStmt& statement);

}  // namespace kintsugi::sql::ddl
