#include "sql/ddl/user_types.h"

#include "sql/ddl/edits.h"
#include "sql/stored_names.h"

namespace kintsugi::sql::ddl {
namespace {

bool HasType(const catalog::Column& column, const catalog::UserType& type) {
  return column.domain_id() == type.id() || types::GetUserTypeId(column.type_oid()) == type.id();
}

// Whether the compiled expression may hold the labels or the checks of `type`.
bool UsesType(const catalog::Table& table, const catalog::Expression& expression,
              const catalog::UserType& type) {
  const auto is_type = [&](const StoredName& name) {
    return types::GetUserTypeId(name.GetType()) == type.id();
  };
  const auto has_type = [&](catalog::ColumnId id) {
    return HasType(*catalog::FindColumn(table, id), type);
  };
  return std::ranges::any_of(ListStoredNames(expression.source()), is_type) ||
         std::ranges::any_of(expression.column_ids(), has_type);
}

// An index or a generated column is immutable, and so needs no label.
bool UsesType(const catalog::Table& table, const catalog::UserType& type) {
  const auto column_uses_type = [&](const catalog::Column& column) {
    return HasType(column, type) || UsesType(table, column.default_value(), type);
  };
  const auto check_uses_type = [&](const catalog::Constraint& check) {
    return UsesType(table, check.check(), type);
  };
  return std::ranges::any_of(table.columns(), column_uses_type) ||
         std::ranges::any_of(table.constraints(), check_uses_type);
}

}  // namespace

Result<catalog::UserType*> AddType(Editor& editor, const NodeList& name) {
  ASSIGN_OR_RETURN(const QualifiedName qualified, GetQualifiedName(GetNames(name)));
  RETURN_IF_ERROR(editor.CheckDatabaseName(qualified));
  ASSIGN_OR_RETURN(const catalog::SchemaId schema_id,
                   editor.ChooseCreationSchema(qualified.schema));
  RETURN_IF_ERROR(editor.CheckTypeNameIsFree(schema_id, qualified.name));
  catalog::UserType* type = editor.data().types.Add();
  type->set_id(editor.AllocateId());
  if (type->id() > types::GetUserTypeId(types::kUserTypeOidLimit - 1)) {
    return MakeError(sqlstate::kProgramLimitExceeded, "the cluster has no OID left for a type");
  }
  type->set_name(qualified.name);
  type->set_schema_id(schema_id);
  type->mutable_access()->set_owner_role_id(editor.context().role_id);
  editor.data().types.SortById();
  return type;
}

Result<catalog::UserType*> ResolveOwnedType(Editor& editor, const NodeList& name,
                                            pg_query::ObjectType kind) {
  pg_query::TypeName type_name;
  *type_name.mutable_names() = name;
  ASSIGN_OR_RETURN(const types::Type resolved, editor.ResolveType(type_name));
  const types::Oid oid = resolved.domain != types::oid::kInvalid ? resolved.domain : resolved.oid;
  if (kind == pg_query::OBJECT_DOMAIN && oid != resolved.domain) {
    return MakeError(sqlstate::kWrongObjectType, "{} is not a domain", types::FormatType(oid));
  }
  catalog::UserType* type = editor.data().types.Edit(types::GetUserTypeId(oid));
  if (type == nullptr || types::IsUserArray(oid))
    return MakeUnsupportedError("changing type " + types::FormatType(oid));
  RETURN_IF_ERROR(editor.CheckOwnership(type->access(), "type " + types::FormatType(oid)));
  return type;
}

Status RenameType(Editor& editor, const pg_query::RenameStmt& statement) {
  ASSIGN_OR_RETURN(
      catalog::UserType * type,
      ResolveOwnedType(editor, statement.object().list().items(), statement.rename_type()));
  RETURN_IF_ERROR(editor.CheckTypeNameIsFree(type->schema_id(), statement.newname()));
  type->set_name(statement.newname());
  return PropagateType(editor, *type);
}

void SetColumnType(Editor& editor, types::Type type, catalog::Column* column) {
  column->set_type_oid(type.oid);
  column->set_type_modifier(type.typmod);
  column->set_domain_id(types::GetUserTypeId(type.domain));
  column->set_enum_labels(
      std::string(CatalogTypes(editor.GetNames()).FindEnumLabels(type.oid).value_or("")));
}

Status PropagateType(Editor& editor, const catalog::UserType& type) {
  for (catalog::Table* table :
       editor.data().tables.EditIf([&](const auto& other) { return UsesType(other, type); })) {
    for (catalog::Column& column : *table->mutable_columns()) {
      SetColumnType(editor, GetColumnType(column), &column);
      if (column.domain_id() == type.id()) RETURN_IF_ERROR(ApplyDomain(editor, table, &column));
      if (!UsesType(*table, column.default_value(), type)) continue;
      ASSIGN_OR_RETURN(const auto tree, ParseExpression(column.default_value().source()));
      RETURN_IF_ERROR(SetDefault(editor, *table, &column, *tree));
    }
    for (catalog::Constraint& check : *table->mutable_constraints()) {
      if (!UsesType(*table, check.check(), type)) continue;
      ASSIGN_OR_RETURN(const auto tree, ParseExpression(check.check().source()));
      ASSIGN_OR_RETURN(*check.mutable_check(),
                       editor.CompileExpression(*tree, *table, TableExpressionKind::kCheck));
    }
  }
  return {};
}

}  // namespace kintsugi::sql::ddl
