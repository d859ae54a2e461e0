#include "sql/ddl/edits.h"
#include "sql/ddl/namespaces.h"
#include "sql/ddl/user_types.h"

namespace kintsugi::sql::ddl {
namespace {

Status CheckSchemaNameIsFree(Editor& editor, const std::string& name) {
  if (name.starts_with("pg_")) {
    return AddErrorDetail(
        MakeError(sqlstate::kReservedName, "unacceptable schema name \"{}\"", name),
        "The prefix \"pg_\" is reserved for system schemas.");
  }
  if (editor.GetNames().ListSchemaIds(name).empty()) return {};
  return MakeError(sqlstate::kDuplicateSchema, "schema \"{}\" already exists", name);
}

Status MoveRelation(Editor& editor, const Relation& relation, const catalog::Schema& schema) {
  if (relation.index != nullptr) {
    return MakeError(sqlstate::kWrongObjectType, "cannot change schema of index \"{}\"",
                     relation.index->name());
  }
  if (relation.sequence != nullptr && relation.sequence->owner_table_id() != 0) {
    return MakeError(sqlstate::kFeatureNotSupported,
                     "cannot move an owned sequence into another schema");
  }
  if (relation.schema_id() == schema.id()) return {};
  const auto check_name = [&](const std::string& name) -> Status {
    if (!editor.FindRelation(schema.id(), name).exists()) return {};
    return MakeError(sqlstate::kDuplicateTable, "relation \"{}\" already exists in schema \"{}\"",
                     name, schema.name());
  };
  std::vector<catalog::Sequence*> sequences = {relation.sequence};
  if (catalog::Table* table = relation.table_or_view()) {
    RETURN_IF_ERROR(check_name(table->name()));
    RETURN_IF_ERROR(editor.CheckTypeNameIsFree(schema.id(), table->name()));
    for (const catalog::Index& index : table->indexes()) RETURN_IF_ERROR(check_name(index.name()));
    table->set_schema_id(schema.id());
    sequences = editor.data().sequences.EditIf(
        [&](const auto& sequence) { return sequence.owner_table_id() == table->id(); });
  }
  for (catalog::Sequence* sequence : sequences) {
    RETURN_IF_ERROR(check_name(sequence->name()));
    sequence->set_schema_id(schema.id());
  }
  return {};
}

}  // namespace

Result<catalog::Schema*> ResolveOwnedSchema(Editor& editor, const std::string& name) {
  ASSIGN_OR_RETURN(catalog::Schema * schema, editor.ResolveSchema(name, catalog::PRIVILEGE_NONE));
  RETURN_IF_ERROR(editor.CheckOwnership(catalog::GetSchemaAccess(editor.data().header, *schema),
                                        "schema " + name));
  return schema;
}

Status CreateSchema(Editor& editor, const pg_query::CreateSchemaStmt& statement) {
  if (!statement.schema_elts().empty())
    return MakeUnsupportedError("CREATE SCHEMA with schema elements");
  RETURN_IF_ERROR(CheckCreationInDatabase(editor));
  catalog::RoleId owner_id = editor.context().role_id;
  std::string name = statement.schemaname();
  if (statement.has_authrole()) {
    ASSIGN_OR_RETURN(owner_id, editor.ResolveNewOwner(statement.authrole()));
    if (name.empty()) name = (*editor.ResolveRole(statement.authrole()))->name();
  }
  if (Status status = CheckSchemaNameIsFree(editor, name); !status.ok()) {
    if (!statement.if_not_exists() || !status.HasCode(sqlstate::kDuplicateSchema)) return status;
    editor.AddNotice(status.error().message + ", skipping", sqlstate::kDuplicateSchema);
    return {};
  }
  catalog::Schema& schema = *editor.data().header.add_schemas();
  schema.set_id(editor.AllocateId());
  schema.set_name(name);
  schema.set_database_id(editor.GetNames().path().database_id);
  schema.mutable_access()->set_owner_role_id(owner_id);
  SortById(editor.data().header.mutable_schemas());
  return {};
}

Status RenameSchema(Editor& editor, const std::string& old_name, const std::string& new_name) {
  ASSIGN_OR_RETURN(catalog::Schema * schema, ResolveOwnedSchema(editor, old_name));
  RETURN_IF_ERROR(CheckCreationInDatabase(editor));
  RETURN_IF_ERROR(CheckSchemaNameIsFree(editor, new_name));
  schema->set_name(new_name);
  return {};
}

Status MoveToSchema(Editor& editor, const pg_query::AlterObjectSchemaStmt& statement) {
  const pg_query::ObjectType kind = statement.object_type();
  const auto resolve_schema = [&] {
    return editor.ResolveSchema(statement.newschema(), catalog::PRIVILEGE_CREATE);
  };
  if (IsTypeKind(kind)) {
    ASSIGN_OR_RETURN(catalog::UserType * type,
                     ResolveOwnedType(editor, statement.object().list().items(), kind));
    ASSIGN_OR_RETURN(const catalog::Schema* schema, resolve_schema());
    if (schema->id() != type->schema_id())
      RETURN_IF_ERROR(editor.CheckTypeNameIsFree(schema->id(), type->name()));
    type->set_schema_id(schema->id());
    return {};
  }
  if (!statement.has_relation())
    return MakeUnsupportedError("SET SCHEMA of a " + DescribeObjectType(kind));
  ASSIGN_OR_RETURN(const QualifiedName name, GetQualifiedName(statement.relation()));
  ASSIGN_OR_RETURN(const Relation relation,
                   editor.ResolveAlteredRelation(name, statement.missing_ok()));
  if (!relation.exists()) return {};
  if (kind != pg_query::OBJECT_TABLE) RETURN_IF_ERROR(CheckRelationKind(relation, name.name, kind));
  ASSIGN_OR_RETURN(const catalog::Schema* schema, resolve_schema());
  return MoveRelation(editor, relation, *schema);
}

}  // namespace kintsugi::sql::ddl
