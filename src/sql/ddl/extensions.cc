#include "types/extensions.h"

#include "sql/ddl/namespaces.h"

namespace kintsugi::sql::ddl {

// Every PostgreSQL database has plpgsql, so schema dumps name it whether they use it or not.
bool IsBuiltInExtension(const std::string& name) { return name == "kintsugi" || name == "plpgsql"; }

Result<catalog::Extension*> ResolveOwnedExtension(Editor& editor, const std::string& name) {
  if (IsBuiltInExtension(name))
    return MakeUnsupportedError(fmt::format("changing extension \"{}\"", name));
  for (catalog::Extension& extension : *editor.data().header.mutable_extensions()) {
    if (&extension != editor.GetNames().FindExtension(name)) continue;
    RETURN_IF_ERROR(editor.CheckOwnership(extension.access(), "extension " + name));
    return &extension;
  }
  return MakeError(sqlstate::kUndefinedObject, "extension \"{}\" does not exist", name);
}

Status CreateExtension(Editor& editor, const pg_query::CreateExtensionStmt& statement) {
  const std::string& name = statement.extname();
  if (IsBuiltInExtension(name) || editor.GetNames().FindExtension(name) != nullptr) {
    Status error = MakeError(sqlstate::kDuplicateObject, "extension \"{}\" already exists", name);
    if (!statement.if_not_exists()) return error;
    editor.AddNotice(error.error().message + ", skipping", sqlstate::kDuplicateObject);
    return {};
  }
  const types::ExtensionInfo* info = types::FindExtensionInfo(name);
  if (info == nullptr) return MakeUnsupportedError(fmt::format("extension \"{}\"", name));
  std::string schema_name;
  for (const pg_query::Node& node : statement.options()) {
    const std::string& value = node.def_elem().arg().string().sval();
    if (node.def_elem().defname() == "schema") schema_name = value;
    if (node.def_elem().defname() == "new_version" && value != info->version) {
      return MakeUnsupportedError(fmt::format("version \"{}\" of extension \"{}\"", value, name));
    }
  }
  RETURN_IF_ERROR(CheckCreationInDatabase(editor));
  catalog::SchemaId schema_id = catalog::kCatalogSchema.oid;
  if (schema_name != catalog::kCatalogSchema.name) {
    ASSIGN_OR_RETURN(schema_id, editor.ChooseCreationSchema(schema_name, catalog::PRIVILEGE_NONE));
  }
  catalog::Extension& extension = *editor.data().header.add_extensions();
  extension.set_id(editor.AllocateId());
  extension.set_name(name);
  extension.set_database_id(editor.GetNames().path().database_id);
  extension.set_schema_id(schema_id);
  extension.set_comment(std::string(info->comment));
  extension.mutable_access()->set_owner_role_id(editor.context().role_id);
  SortById(editor.data().header.mutable_extensions());
  return {};
}

}  // namespace kintsugi::sql::ddl
