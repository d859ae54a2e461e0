#include <absl/strings/ascii.h>
#include <absl/strings/str_replace.h>

#include "sql/ddl/edits.h"
#include "sql/ddl/namespaces.h"

namespace kintsugi::sql::ddl {
namespace {

Status CheckOutsideTransactionBlock(const Editor& editor, std::string_view command) {
  if (!editor.context().is_in_transaction_block) return {};
  return MakeError(sqlstate::kActiveSqlTransaction, "{} cannot run inside a transaction block",
                   command);
}

// Whether the option asks for what every database has.
bool IsDefaultOption(const pg_query::DefElem& option) {
  if (!option.has_arg()) return true;
  const std::string& name = option.defname();
  const std::string value =
      absl::StrReplaceAll(absl::AsciiStrToLower(option.arg().string().sval()), {{"-", ""}});
  if (name == "template") return value == "template0" || value == "template1";
  if (name == "encoding") return value == "utf8" || value == "unicode";
  if (name == "locale" || name == "lc_ctype") return value == "c.utf8";
  if (name == "lc_collate") return value == "c.utf8" || value == "c";
  if (name == "locale_provider") return value == "libc";
  if (name == "tablespace") return value == "pg_default";
  return name == "connection_limit" && option.arg().integer().ival() == -1;
}

}  // namespace

Result<catalog::Database*> ResolveDatabase(Editor& editor, const std::string& name) {
  const catalog::Database* match =
      catalog::FindDatabase(editor.data().header, name, editor.context().initial_database_name);
  for (catalog::Database& database : *editor.data().header.mutable_databases()) {
    if (&database == match) return &database;
  }
  return MakeError(sqlstate::kInvalidCatalogName, "database \"{}\" does not exist", name);
}

Result<catalog::Database*> ResolveOwnedDatabase(Editor& editor, const std::string& name) {
  ASSIGN_OR_RETURN(catalog::Database * database, ResolveDatabase(editor, name));
  RETURN_IF_ERROR(editor.CheckOwnership(database->access(), "database " + name));
  return database;
}

Status CreateDatabase(Editor& editor, const pg_query::CreatedbStmt& statement) {
  RETURN_IF_ERROR(CheckOutsideTransactionBlock(editor, "CREATE DATABASE"));
  catalog::RoleId owner_id = editor.context().role_id;
  const auto is_authorized = [&](const catalog::Role& role) {
    return role.id() == owner_id && (role.is_superuser() || role.can_create_databases());
  };
  if (std::ranges::none_of(editor.data().header.roles(), is_authorized)) {
    return MakeError(sqlstate::kInsufficientPrivilege, "permission denied to create database");
  }
  for (const pg_query::Node& node : statement.options()) {
    const pg_query::DefElem& option = node.def_elem();
    if (IsDefaultOption(option)) continue;
    if (option.defname() != "owner") {
      return MakeUnsupportedError(
          fmt::format("this value of the database option \"{}\"", option.defname()));
    }
    pg_query::RoleSpec owner;
    owner.set_roletype(pg_query::ROLESPEC_CSTRING);
    owner.set_rolename(option.arg().string().sval());
    ASSIGN_OR_RETURN(owner_id, editor.ResolveNewOwner(owner));
  }
  const std::string& name = statement.dbname();
  // No other database is ever copied, so these names cannot be those of real templates.
  if (ResolveDatabase(editor, name).ok() || name == "template0" || name == "template1") {
    return MakeError(sqlstate::kDuplicateDatabase, "database \"{}\" already exists", name);
  }
  catalog::Database& database = *editor.data().header.add_databases();
  database = catalog::MakeDatabase(editor.AllocateId(), owner_id, AddPlainGroup(editor));
  database.set_name(name);
  *editor.data().header.add_schemas() =
      catalog::MakePublicSchema(editor.AllocateId(), database.id());
  return {};
}

Status DropDatabase(Editor& editor, const pg_query::DropdbStmt& statement) {
  RETURN_IF_ERROR(CheckOutsideTransactionBlock(editor, "DROP DATABASE"));
  const Result<catalog::Database*> database = ResolveOwnedDatabase(editor, statement.dbname());
  if (!database.ok()) return editor.SkipIfMissing(database.status(), statement.missing_ok());
  const catalog::DatabaseId id = (*database)->id();
  if (id == editor.GetNames().path().database_id) {
    return MakeError(sqlstate::kObjectInUse, "cannot drop the currently open database");
  }
  if (id == catalog::kInitialDatabaseId)
    return MakeUnsupportedError("dropping the initial database");
  for (const catalog::Subscription& subscription : editor.data().header.subscriptions()) {
    if (subscription.database_id() != id) continue;
    return MakeError(sqlstate::kObjectInUse, "database \"{}\" is being used by subscription \"{}\"",
                     statement.dbname(), subscription.name());
  }
  RETURN_IF_ERROR(DropDatabaseContents(editor, id));
  RemoveIf(editor.data().header.mutable_databases(),
           [id](const auto& other) { return other.id() == id; });
  RemoveIf(editor.data().header.mutable_setting_defaults(),
           [id](const auto& entry) { return entry.database_id() == id; });
  return {};
}

Status CheckCreationInDatabase(Editor& editor) {
  const catalog::SearchPath& path = editor.GetNames().path();
  ASSIGN_OR_RETURN(const catalog::Database* database, ResolveDatabase(editor, path.database_name));
  if (database->id() == path.database_id &&
      editor.HasPrivileges(database->access(), catalog::PRIVILEGE_CREATE)) {
    return editor.CheckRoleExists();
  }
  return MakeError(sqlstate::kInsufficientPrivilege, "permission denied for database {}",
                   path.database_name);
}

}  // namespace kintsugi::sql::ddl
