#include "coordinator/system/catalog_functions.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_split.h>

#include <algorithm>

#include "catalog/functions.h"
#include "catalog/global_indexes.h"
#include "coordinator/system/access_lists.h"
#include "coordinator/system/object_definitions.h"
#include "coordinator/system/object_names.h"
#include "coordinator/system/relation.h"
#include "coordinator/system/routine_definitions.h"
#include "coordinator/system/version.h"
#include "sql/generator/deparse.h"
#include "sql/lexer.h"
#include "sql/parser.h"
#include "sql/qualified_names.h"
#include "types/array.h"
#include "types/io.h"

namespace kintsugi::coordinator {
namespace {

using types::Value;
using types::ValueView;
using Arguments = std::span<const ValueView>;
using Context = const SystemContext&;

Value MakeText(std::string_view text) { return Value::Text(std::string(text)); }
Value MakeTextOrNull(std::string_view text) { return text.empty() ? Value() : MakeText(text); }
types::Oid GetOid(ValueView value) { return static_cast<types::Oid>(value.integer()); }

bool GetFlag(Arguments arguments, size_t index) {
  return index < arguments.size() && arguments[index].integer() != 0;
}

Result<Value> MakeOid(const Result<types::Oid>& oid) {
  if (!oid.ok()) return oid.status();
  return Value::Integer(*oid);
}

Result<types::Oid> ResolveNameOrOid(ValueView relation, Context context) {
  if (relation.storage_class() != types::StorageClass::kText) return GetOid(relation);
  return ResolveRelationName(context, relation.bytes());
}

// A reg* value that names no object prints as its number.
Value FormatOid(ValueView oid, const std::optional<std::string>& name) {
  if (name) return Value::Text(*name);
  return Value::Text(oid.integer() == 0 ? "-" : std::to_string(oid.integer()));
}

Result<Value> GetNull(Arguments, Context) { return Value::Null(); }
Result<Value> GetFalse(Arguments, Context) { return Value::Boolean(false); }

// Session information.

Result<Value> ResolveRoleId(Context context, catalog::RoleId id) {
  if (const catalog::Role* role = context.catalog.FindRole(id)) return MakeText(role->name());
  return MakeError(sqlstate::kUndefinedObject, "invalid role OID: {}", id);
}

Result<Value> GetCurrentUser(Arguments, Context context) {
  return ResolveRoleId(context, context.role_id);
}

Result<Value> GetSessionUser(Arguments, Context context) {
  return ResolveRoleId(context, context.session_role_id);
}

Result<Value> GetCurrentDatabase(Arguments, Context context) {
  return MakeText(context.search_path.database_name);
}

Result<Value> GetCurrentSchema(Arguments, Context context) {
  const std::vector<std::string>& path = context.search_path.schema_names;
  return path.empty() ? Value::Null() : MakeText(path[0]);
}

Result<Value> GetCurrentSchemas(Arguments arguments, Context context) {
  const std::vector<std::string>& path = context.search_path.schema_names;
  std::vector<ValueView> names;
  if (GetFlag(arguments, 0) && std::ranges::count(path, kCatalogSchema.name) == 0) {
    names.push_back(ValueView::Text(kCatalogSchema.name));
  }
  for (const std::string_view name : path) names.push_back(ValueView::Text(name));
  return types::MakeArray(types::oid::kName, names);
}

Result<Value> GetCurrentSetting(Arguments arguments, Context context) {
  const Result<std::string> value = context.settings.GetSetting(arguments[0].bytes());
  if (value.ok()) return Value::Text(*value);
  if (GetFlag(arguments, 1) && value.status().HasCode(sqlstate::kUndefinedObject)) {
    return Value::Null();
  }
  return value.status();
}

Result<Value> GetClientEncoding(Arguments, Context context) {
  return Value::Text(*context.settings.GetSetting("client_encoding"));
}

Result<Value> GetEncodingName(Arguments arguments, Context) {
  constexpr int64_t kUtf8Id = 6;
  if (arguments[0].integer() == kUtf8Id) return MakeText("UTF8");
  return MakeError(sqlstate::kFeatureNotSupported, "encoding {} is not supported",
                   arguments[0].integer());
}

Result<Value> GetBackendPid(Arguments, Context context) {
  return Value::Integer(context.process_id);
}

Result<Value> GetVersion(Arguments, Context) {
  return Value::Text(fmt::format("PostgreSQL {} on Linux, 64-bit", kServerVersion));
}

// Definitions.

Result<Value> FormatTypeName(Arguments arguments, Context) {
  if (arguments[0].is_null()) return Value::Null();
  const types::Oid type = GetOid(arguments[0]);
  if (type == 0) return MakeText("-");
  if (arguments[1].is_null()) return Value::Text(types::FormatType(type));
  const auto modifier = static_cast<int32_t>(std::max<int64_t>(arguments[1].integer(), -1));
  return Value::Text(sql::FormatExactType({type, modifier}));
}

// A pg_node_tree holds the expression's text.
Result<Value> GetExpression(Arguments arguments, Context context) {
  return Value::Text(FormatExpression(context, arguments[0].bytes(), GetFlag(arguments, 2)));
}

Result<Value> GetIndexDefinition(Arguments arguments, Context context) {
  const catalog::TableIndex entry = context.catalog.FindIndex(GetOid(arguments[0]));
  if (entry.index == nullptr) return Value::Null();
  const int64_t number = arguments.size() > 1 ? arguments[1].integer() : 0;
  if (number == 0)
    return Value::Text(FormatIndex(context, *entry.table, *entry.index, GetFlag(arguments, 2)));
  const int64_t included_number = number - std::ssize(catalog::GetDeclaredKeys(*entry.index));
  if (number < 0 || included_number > entry.index->included_column_ids_size()) return MakeText("");
  if (included_number <= 0) {
    return Value::Text(FormatIndexKey(context, *entry.table, entry.index->keys(number - 1),
                                      GetFlag(arguments, 2)));
  }
  const catalog::ColumnId id = entry.index->included_column_ids(included_number - 1);
  return Value::Text(types::QuoteIdentifier(catalog::FindColumn(*entry.table, id)->name()));
}

Result<Value> GetConstraintDefinition(Arguments arguments, Context context) {
  const catalog::TableConstraint entry = context.catalog.FindConstraint(GetOid(arguments[0]));
  if (entry.constraint == nullptr)
    return MakeTextOrNull(FormatDomainCheck(context, GetOid(arguments[0]), GetFlag(arguments, 1)));
  return Value::Text(
      FormatConstraint(context, *entry.table, *entry.constraint, GetFlag(arguments, 1)));
}

Result<Value> GetViewDefinition(Arguments arguments, Context context) {
  ASSIGN_OR_RETURN(const types::Oid id, ResolveNameOrOid(arguments[0], context));
  const catalog::Table* view = context.catalog.FindTableOrView(id);
  if (view == nullptr || (!view->has_query() && !view->has_materialized_query()))
    return Value::Null();
  ASSIGN_OR_RETURN(std::string query, FormatView(context, *view));
  return Value::Text(std::move(query));
}

Result<Value> GetRuleDefinition(Arguments arguments, Context context) {
  const catalog::Table* view = context.catalog.FindView(GetOid(arguments[0]));
  if (view == nullptr) return Value::Null();
  ASSIGN_OR_RETURN(const std::string query, FormatView(context, *view));
  return Value::Text(fmt::format("CREATE RULE \"_RETURN\" AS\n    ON SELECT TO {} DO INSTEAD {}",
                                 FormatQualifiedName(context, *view), query));
}

Result<Value> GetUserById(Arguments arguments, Context context) {
  const std::string_view name = GetRoleName(context.catalog, GetOid(arguments[0]));
  if (!name.empty()) return MakeText(name);
  return Value::Text(fmt::format("unknown (OID={})", arguments[0].integer()));
}

Result<Value> GetSerialSequence(Arguments arguments, Context context) {
  ASSIGN_OR_RETURN(const types::Oid id, ResolveRelationName(context, arguments[0].bytes()));
  const catalog::Table* table = context.catalog.FindTable(id);
  if (table == nullptr) return Value::Null();
  const catalog::Column* column = catalog::FindColumn(*table, arguments[1].bytes());
  if (column == nullptr) {
    return MakeError(sqlstate::kUndefinedColumn, "column \"{}\" of relation \"{}\" does not exist",
                     arguments[1].bytes(), table->name());
  }
  for (const catalog::Sequence& sequence : context.catalog.data().sequences()) {
    if (sequence.owner_table_id() == id && sequence.owner_column_id() == column->id()) {
      return Value::Text(FormatQualifiedName(context, sequence));
    }
  }
  return Value::Null();
}

// Object ids are unique across all kinds, so the catalog's name adds nothing.
Result<Value> GetObjectDescription(Arguments arguments, Context context) {
  const types::Oid id = GetOid(arguments[0]);
  const catalog::Catalog& catalog = context.catalog;
  if (const auto* schema = catalog::FindSchema(catalog.data(), catalog::GetSchemaId(id)))
    return MakeTextOrNull(schema->comment());
  if (const auto* type = sql::FindUserType(catalog.definitions(), id);
      type != nullptr && !types::IsUserArray(id))
    return MakeTextOrNull(type->comment());
  for (const catalog::Extension& extension : catalog.data().extensions()) {
    if (extension.id() == id) return MakeTextOrNull(extension.comment());
  }
  if (const auto* table = catalog.FindTableOrView(id)) return MakeTextOrNull(table->comment());
  if (const auto* function = catalog::FindFunction(catalog.data(), id))
    return MakeTextOrNull(function->comment());
  if (const auto* sequence = catalog.FindSequence(id)) return MakeTextOrNull(sequence->comment());
  if (const auto* index = catalog.FindIndex(id).index) return MakeTextOrNull(index->comment());
  const catalog::Constraint* constraint = catalog.FindConstraint(id).constraint;
  return constraint == nullptr ? Value::Null() : MakeTextOrNull(constraint->comment());
}

// `database` is a name or an OID.
const catalog::Database* FindDatabase(ValueView database, Context context) {
  const catalog::CatalogData& data = context.catalog.data();
  if (database.storage_class() == types::StorageClass::kText)
    return catalog::FindDatabase(data, database.bytes(), context.config.database_name);
  const auto match = std::ranges::find_if(data.databases(), [&](const auto& other) {
    return catalog::GetDatabaseOid(other.id()) == GetOid(database);
  });
  return match != data.databases().end() ? &*match : nullptr;
}

Result<Value> GetSharedObjectDescription(Arguments arguments, Context context) {
  const catalog::Database* database = FindDatabase(arguments[0], context);
  return database == nullptr ? Value::Null() : MakeTextOrNull(database->comment());
}

Result<Value> GetColumnDescription(Arguments arguments, Context context) {
  if (arguments[1].integer() == 0 && FormatRelationName(context, GetOid(arguments[0]))) {
    return GetObjectDescription(arguments, context);
  }
  const catalog::Table* table = context.catalog.FindTableOrView(GetOid(arguments[0]));
  if (table == nullptr) return Value::Null();
  const catalog::Column* column = catalog::FindColumn(*table, GetOid(arguments[1]));
  return column == nullptr ? Value::Null() : MakeTextOrNull(column->comment());
}

Result<Value> IsTableVisible(Arguments arguments, Context context) {
  const types::Oid id = GetOid(arguments[0]);
  if (const Relation* relation = FindSystemRelation(id)) {
    return Value::Boolean(relation->schema.oid == kCatalogSchema.oid);
  }
  const std::optional<std::string> name = FormatRelationName(context, id);
  return name ? Value::Boolean(sql::SplitQualifiedName(*name)->size() == 1) : Value::Null();
}

Result<Value> IsTypeVisible(Arguments arguments, Context) {
  const std::string name = types::FormatType(GetOid(arguments[0]));
  if (name == "???") return Value::Null();
  return Value::Boolean(std::ranges::none_of(
      sql::ReadTokens(name), [](const sql::Token& token) { return token.IsSymbol('.'); }));
}

// Privileges.

Result<Value> GetDefaultAccessList(Arguments arguments, Context context) {
  return FormatDefaultAccessList(context.catalog, arguments[0].bytes(), GetOid(arguments[1]));
}

Result<uint32_t> ParsePrivilege(const std::string& name, uint32_t valid_privileges) {
  const std::string keyword = absl::AsciiStrToUpper(name);
  catalog::Privilege privilege = catalog::PRIVILEGE_NONE;
  if (catalog::Privilege_Parse("PRIVILEGE_" + (keyword == "TEMP" ? "TEMPORARY" : keyword),
                               &privilege) &&
      (privilege & valid_privileges) != 0) {
    return static_cast<uint32_t>(privilege);
  }
  return MakeError(sqlstate::kInvalidParameterValue, "unrecognized privilege type: \"{}\"", name);
}

// The arguments of a has_*_privilege function are [role name,] the object's name or OID, and a list
// of privileges of which any suffices.
Result<catalog::RoleId> TakeRoleArgument(Arguments* arguments, Context context) {
  if (arguments->size() == 2) return context.role_id;
  const std::string_view name = arguments->front().bytes();
  *arguments = arguments->subspan(1);
  if (name == "public") return catalog::kPublicRoleId;
  return ResolveRoleName(context.catalog, types::QuoteIdentifier(name));
}

// `access` is null for a system object, on which the role has `system_privileges`.
Result<Value> HasAnyPrivilege(Context context, catalog::RoleId role_id,
                              const catalog::AccessControl* access, std::string_view list,
                              uint32_t valid_privileges, uint32_t system_privileges) {
  bool has_any = false;
  const std::vector<std::string> names = absl::StrSplit(std::string(list), ',');
  for (std::string name : names) {
    constexpr std::string_view kGrantOption = " WITH GRANT OPTION";
    absl::StripAsciiWhitespace(&name);
    const bool needs_grant_option = absl::AsciiStrToUpper(name).ends_with(kGrantOption);
    if (needs_grant_option) name.resize(name.size() - kGrantOption.size());
    ASSIGN_OR_RETURN(const uint32_t privilege, ParsePrivilege(name, valid_privileges));
    if (needs_grant_option) {
      // GRANT refuses the option, so only an owner has it.
      has_any |= access == nullptr
                     ? context.catalog.IsSuperuser(role_id)
                     : context.catalog.HasPrivilegesOfRole(role_id, access->owner_role_id());
    } else {
      has_any |= access == nullptr ? (privilege & system_privileges) != 0
                                   : context.catalog.HasPrivileges(role_id, *access, privilege);
    }
  }
  return Value::Boolean(has_any);
}

constexpr uint32_t kSchemaPrivileges = catalog::PRIVILEGE_USAGE | catalog::PRIVILEGE_CREATE;

Result<Value> HasTablePrivilege(Arguments arguments, Context context) {
  ASSIGN_OR_RETURN(const catalog::RoleId role_id, TakeRoleArgument(&arguments, context));
  ASSIGN_OR_RETURN(const types::Oid id, ResolveNameOrOid(arguments[0], context));
  const catalog::AccessControl* access = nullptr;
  if (const auto* table = context.catalog.FindTableOrView(id)) access = &table->access();
  if (const auto* sequence = context.catalog.FindSequence(id)) access = &sequence->access();
  if (access == nullptr && FindSystemRelation(id) == nullptr) return Value::Null();
  return HasAnyPrivilege(context, role_id, access, arguments[1].bytes(),
                         catalog::PRIVILEGE_USAGE - 1, catalog::PRIVILEGE_SELECT);
}

Result<Value> HasDatabasePrivilege(Arguments arguments, Context context) {
  ASSIGN_OR_RETURN(const catalog::RoleId role_id, TakeRoleArgument(&arguments, context));
  if (const catalog::Database* database = FindDatabase(arguments[0], context)) {
    return HasAnyPrivilege(
        context, role_id, &database->access(), arguments[1].bytes(),
        catalog::PRIVILEGE_CREATE | catalog::PRIVILEGE_TEMPORARY | catalog::PRIVILEGE_CONNECT, 0);
  }
  if (arguments[0].storage_class() != types::StorageClass::kText) return Value::Null();
  return MakeError(sqlstate::kInvalidCatalogName, "database \"{}\" does not exist",
                   arguments[0].bytes());
}

Result<Value> HasSchemaPrivilege(Arguments arguments, Context context) {
  ASSIGN_OR_RETURN(const catalog::RoleId role_id, TakeRoleArgument(&arguments, context));
  const bool is_name = arguments[0].storage_class() == types::StorageClass::kText;
  ASSIGN_OR_RETURN(const types::Oid id,
                   is_name
                       ? ResolveSchemaName(context, types::QuoteIdentifier(arguments[0].bytes()))
                       : Result<types::Oid>(GetOid(arguments[0])));
  const catalog::Schema* schema =
      catalog::FindSchema(context.catalog.data(), catalog::GetSchemaId(id));
  if (schema == nullptr && catalog::FindSystemSchema(id) == nullptr) return Value::Null();
  catalog::AccessControl access;
  if (schema != nullptr) access = catalog::GetSchemaAccess(context.catalog.data(), *schema);
  return HasAnyPrivilege(context, role_id, schema != nullptr ? &access : nullptr,
                         arguments[1].bytes(), kSchemaPrivileges,
                         context.catalog.IsSuperuser(role_id) ? kSchemaPrivileges
                                                              : uint32_t{catalog::PRIVILEGE_USAGE});
}

// Conversions of the reg* types.

Result<Value> ReadRegclass(Arguments arguments, Context context) {
  return MakeOid(ResolveRelationName(context, arguments[0].bytes()));
}

Result<Value> ConvertToRegclass(Arguments arguments, Context context) {
  Result<Value> oid = ReadRegclass(arguments, context);
  if (oid.status().HasCode(sqlstate::kUndefinedTable)) return Value::Null();
  return oid;
}

Result<Value> WriteRegclass(Arguments arguments, Context context) {
  return FormatOid(arguments[0], FormatRelationName(context, GetOid(arguments[0])));
}

Result<Value> ReadRegnamespace(Arguments arguments, Context context) {
  return MakeOid(ResolveSchemaName(context, arguments[0].bytes()));
}

Result<Value> WriteRegnamespace(Arguments arguments, Context context) {
  const std::string_view name =
      context.GetNames().GetSchemaName(catalog::GetSchemaId(GetOid(arguments[0])));
  if (!name.empty()) return Value::Text(types::QuoteIdentifier(name));
  return FormatOid(arguments[0], std::nullopt);
}

Result<Value> ConvertToRegnamespace(Arguments arguments, Context context) {
  Result<Value> oid = ReadRegnamespace(arguments, context);
  if (oid.status().HasCode(sqlstate::kInvalidSchemaName)) return Value::Null();
  return oid;
}

Result<Value> ReadRegrole(Arguments arguments, Context context) {
  return MakeOid(ResolveRoleName(context.catalog, arguments[0].bytes()));
}

Result<Value> WriteRegrole(Arguments arguments, Context context) {
  const std::string_view name = GetRoleName(context.catalog, GetOid(arguments[0]));
  if (!name.empty()) return Value::Text(types::QuoteIdentifier(name));
  return FormatOid(arguments[0], std::nullopt);
}

Result<Value> ReadRegproc(Arguments arguments, Context) {
  return MakeOid(ResolveFunctionName(arguments[0].bytes()));
}

template <std::string (*Format)(Context, const catalog::Function&)>
Result<Value> GetFunctionText(Arguments arguments, Context context) {
  const auto* function = catalog::FindFunction(context.catalog.data(), GetOid(arguments[0]));
  if (function != nullptr) return Value::Text(Format(context, *function));
  if (GetOid(arguments[0]) >= catalog::kFirstObjectId) return Value::Null();
  return sql::MakeUnsupportedError("the definition of a built-in function");
}

Result<Value> IsFunctionVisible(Arguments arguments, Context context) {
  const auto* function = catalog::FindFunction(context.catalog.data(), GetOid(arguments[0]));
  if (function == nullptr)
    return GetOid(arguments[0]) < catalog::kFirstObjectId ? Value::Boolean(true) : Value::Null();
  for (const catalog::Function* other : context.GetNames().FindFunctions("", function->name())) {
    if (catalog::ListInputTypes(*other) == catalog::ListInputTypes(*function))
      return Value::Boolean(other->id() == function->id());
  }
  return Value::Boolean(false);
}

Result<Value> GetTriggerDefinition(Arguments arguments, Context context) {
  for (const catalog::Table& table : catalog::ListVisibleTables(context.catalog.data())) {
    for (const catalog::Trigger& trigger : table.triggers()) {
      if (trigger.id() != GetOid(arguments[0])) continue;
      ASSIGN_OR_RETURN(std::string definition, FormatTrigger(context, table, trigger));
      return Value::Text(std::move(definition));
    }
  }
  return Value::Null();
}

Result<Value> WriteRegproc(Arguments arguments, Context context) {
  if (const auto* function = catalog::FindFunction(context.catalog.data(), GetOid(arguments[0]))) {
    return Value::Text(FormatFunctionName(context, *function));
  }
  if (GetOid(arguments[0]) == kArrayInputFunctionOid) return MakeText("array_in");
  return FormatOid(arguments[0], std::nullopt);
}

constexpr std::string_view kArrayInputSignature = "array_in(cstring,oid,integer)";

Result<Value> ReadRegprocedure(Arguments arguments, Context) {
  if (arguments[0].bytes() == kArrayInputSignature) return MakeOid(kArrayInputFunctionOid);
  return MakeError(sqlstate::kFeatureNotSupported, "the OID of function \"{}\" is not supported",
                   arguments[0].bytes());
}

Result<Value> WriteRegprocedure(Arguments arguments, Context) {
  if (GetOid(arguments[0]) == kArrayInputFunctionOid)
    return MakeText(std::string(kArrayInputSignature));
  return FormatOid(arguments[0], std::nullopt);
}

Result<Value> ConvertToRegtype(Arguments arguments, Context context) {
  const std::string_view text = arguments[0].bytes();
  Result<Value> oid = types::ParseText(types::oid::kRegtype, text, {});
  if (!oid.status().HasCode(sqlstate::kUndefinedObject)) return oid;
  const Result<types::Oid> id = ResolveRelationName(context, text.substr(0, text.find('[')));
  const catalog::Table* table = id.ok() ? context.catalog.FindTable(*id) : nullptr;
  if (id.ok() && table == nullptr) table = context.catalog.FindView(*id);
  if (table != nullptr) return sql::MakeRowTypeError(table->name());
  return Value::Null();
}

// GetNull and GetFalse answer for the kinds of object that cannot exist.
constexpr CatalogFunction kFunctions[] = {
    {"acldefault", "_aclitem char oid", GetDefaultAccessList},
    {"col_description", "text oid int4", GetColumnDescription},
    {"current_database", "name", GetCurrentDatabase},
    {"current_schema", "name", GetCurrentSchema},
    {"current_schemas", "_name bool", GetCurrentSchemas},
    {"current_setting", "text text;text text bool", GetCurrentSetting},
    {"current_user", "name", GetCurrentUser},
    {"format_type", "text oid int4", FormatTypeName, /*is_strict=*/false},
    {"has_database_privilege",
     "bool text text;bool oid text;bool name text text;bool name oid text", HasDatabasePrivilege},
    {"has_schema_privilege", "bool text text;bool oid text;bool name text text;bool name oid text",
     HasSchemaPrivilege},
    {"has_table_privilege", "bool text text;bool oid text;bool name text text;bool name oid text",
     HasTablePrivilege},
    {"obj_description", "text oid;text oid name", GetObjectDescription},
    {"pg_backend_pid", "int4", GetBackendPid},
    {"pg_client_encoding", "name", GetClientEncoding},
    {"pg_encoding_to_char", "name int4", GetEncodingName},
    {"pg_function_is_visible", "bool oid", IsFunctionVisible},
    {"pg_get_constraintdef", "text oid;text oid bool", GetConstraintDefinition},
    {"pg_get_expr", "text pg_node_tree oid;text pg_node_tree oid bool", GetExpression},
    {"pg_get_function_arguments", "text oid", GetFunctionText<FormatArguments>},
    {"pg_get_function_identity_arguments", "text oid", GetFunctionText<FormatIdentityArguments>},
    {"pg_get_function_result", "text oid", GetFunctionText<FormatResult>},
    {"pg_get_function_sqlbody", "text oid", GetNull},
    {"pg_get_indexdef", "text oid;text oid int4 bool", GetIndexDefinition},
    {"pg_get_partkeydef", "text oid", GetNull},
    {"pg_get_ruledef", "text oid;text oid bool", GetRuleDefinition},
    {"pg_get_serial_sequence", "text text text", GetSerialSequence},
    {"pg_get_statisticsobjdef_columns", "text oid", GetNull},
    {"pg_get_triggerdef", "text oid;text oid bool", GetTriggerDefinition},
    {"pg_get_userbyid", "name oid", GetUserById},
    {"pg_get_viewdef", "text oid;text oid bool;text oid int4;text text;text text bool",
     GetViewDefinition},
    {"pg_is_in_recovery", "bool", GetFalse},
    {"pg_relation_is_publishable", "bool regclass", GetFalse},
    {"pg_table_is_visible", "bool oid", IsTableVisible},
    {"pg_type_is_visible", "bool oid", IsTypeVisible},
    {"regclassin", "", ReadRegclass},
    {"regclassout", "", WriteRegclass},
    {"regnamespacein", "", ReadRegnamespace},
    {"regnamespaceout", "", WriteRegnamespace},
    {"regprocedurein", "", ReadRegprocedure},
    {"regprocedureout", "", WriteRegprocedure},
    {"regprocin", "", ReadRegproc},
    {"regprocout", "", WriteRegproc},
    {"regrolein", "", ReadRegrole},
    {"regroleout", "", WriteRegrole},
    {"session_user", "name", GetSessionUser},
    {"shobj_description", "text oid name", GetSharedObjectDescription},
    {"to_regclass", "regclass text", ConvertToRegclass},
    {"to_regnamespace", "regnamespace text", ConvertToRegnamespace},
    {"to_regtype", "regtype text", ConvertToRegtype},
    {"version", "text", GetVersion},
};
static_assert(std::is_sorted(std::begin(kFunctions), std::end(kFunctions),
                             [](const auto& left, const auto& right) {
                               return left.name < right.name;
                             }));

}  // namespace

std::span<const CatalogFunction> GetCatalogFunctions() { return kFunctions; }

}  // namespace kintsugi::coordinator
