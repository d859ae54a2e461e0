#include "sql/ddl/editor.h"

#include <fmt/format.h>

#include <array>
#include <utility>

#include "catalog/functions.h"
#include "common/memory_account.h"
#include "sql/qualified_names.h"
#include "types/values/text.h"

namespace kintsugi::sql::ddl {
namespace {

constexpr size_t kMaxNameBytes = 63;

}  // namespace

std::string MakeObjectName(std::string_view first, std::string_view second,
                           std::string_view label) {
  const size_t available = kMaxNameBytes - label.size() - 1 - (second.empty() ? 0 : 1);
  size_t first_size = first.size();
  size_t second_size = second.size();
  while (first_size + second_size > available) {
    --(first_size > second_size ? first_size : second_size);
  }
  if (second.empty()) return fmt::format("{}_{}", types::TruncateUtf8(first, first_size), label);
  return fmt::format("{}_{}_{}", types::TruncateUtf8(first, first_size),
                     types::TruncateUtf8(second, second_size), label);
}

Editor::Editor(Draft* draft, const EditContext& context)
    : draft_(*draft),
      context_(context),
      search_path_(catalog::ResolveSearchPath(draft->catalog.header,
                                              context.search_path.database_id, context.role_id,
                                              context.search_path.schema_names)) {
  search_path_.database_name = context.search_path.database_name;
}

Status Editor::SkipIfMissing(const Status& error, bool is_missing_ok) {
  const bool is_missing =
      error.HasCode(sqlstate::kUndefinedObject) || error.HasCode(sqlstate::kUndefinedTable) ||
      error.HasCode(sqlstate::kInvalidSchemaName) || error.HasCode(sqlstate::kInvalidCatalogName);
  if (!is_missing || !is_missing_ok) return error;
  AddNotice(error.error().message + ", skipping");
  return {};
}

void Editor::AddNotice(std::string message, std::string_view code) {
  notices_.push_back({.sqlstate = std::string(code), .message = std::move(message)});
}

catalog::ObjectId Editor::AllocateId() {
  data().header.set_last_object_id(data().header.last_object_id() + 1);
  return data().header.last_object_id();
}

Relation Editor::FindRelation(const QualifiedName& name) {
  for (const catalog::SchemaId schema_id : GetNames().ListSchemaIds(name.schema)) {
    if (const Relation relation = FindRelation(schema_id, name.name); relation.exists())
      return relation;
  }
  return {};
}

Relation Editor::FindRelation(catalog::SchemaId schema_id, const std::string& name) {
  const auto has_name = [&](const auto& object) {
    return object.schema_id() == schema_id && object.name() == name;
  };
  for (const catalog::Table& table : data().tables) {
    if (has_name(table)) return {.table = FindTable(table.id())};
    for (int index = 0; index < table.indexes_size(); ++index) {
      if (table.schema_id() != schema_id || table.indexes(index).name() != name) continue;
      catalog::Table* owner = FindTable(table.id());
      return {.table = owner, .index = owner->mutable_indexes(index)};
    }
  }
  if (const auto found = data().sequences.EditIf(has_name); !found.empty())
    return {.sequence = found[0]};
  if (const auto found = data().views.EditIf(has_name); !found.empty()) return {.view = found[0]};
  return {};
}

catalog::Table* Editor::FindTable(TableId id) { return data().tables.Edit(id); }

catalog::Sequence* Editor::FindSequence(catalog::ObjectId id) { return data().sequences.Edit(id); }

catalog::Role* Editor::FindRole(std::string_view name) {
  for (catalog::Role& role : *data().header.mutable_roles()) {
    if (role.name() == name) return &role;
  }
  return nullptr;
}

Result<catalog::Schema*> Editor::ResolveSchema(const std::string& name, uint32_t privileges) {
  if (name == "pg_temp") return MakeUnsupportedError("a temporary relation");
  const catalog::Schema* match = GetNames().FindSchema(name);
  if (match == nullptr && catalog::FindSystemSchema(name) == nullptr)
    return MakeError(sqlstate::kInvalidSchemaName, "schema \"{}\" does not exist", name);
  for (catalog::Schema& schema : *data().header.mutable_schemas()) {
    if (&schema == match &&
        HasPrivileges(catalog::GetSchemaAccess(data().header, schema), privileges))
      return &schema;
  }
  return MakeError(sqlstate::kInsufficientPrivilege, "permission denied for schema {}", name);
}

Result<types::Type> Editor::ResolveType(const pg_query::TypeName& type_name) {
  const std::string qualifier =
      type_name.names_size() == 2 ? type_name.names(0).string().sval() : "";
  if (!qualifier.empty() && catalog::FindSystemSchema(qualifier) == nullptr) {
    RETURN_IF_ERROR(ResolveSchema(qualifier, catalog::PRIVILEGE_USAGE).status());
  }
  return ResolveTypeName(type_name, GetNames());
}

Status Editor::CheckDatabaseName(const QualifiedName& name) const {
  if (name.database.empty() || name.database == search_path_.database_name) return {};
  return MakeError(sqlstate::kFeatureNotSupported,
                   "cross-database references are not implemented: \"{}.{}.{}\"", name.database,
                   name.schema, name.name);
}

Result<Relation> Editor::ResolveRelation(const QualifiedName& name) {
  RETURN_IF_ERROR(CheckDatabaseName(name));
  if (!name.schema.empty())
    RETURN_IF_ERROR(ResolveSchema(name.schema, catalog::PRIVILEGE_USAGE).status());
  Relation relation = FindRelation(name);
  if (relation.exists()) return relation;
  return MakeError(sqlstate::kUndefinedTable, "relation \"{}{}{}\" does not exist", name.schema,
                   name.schema.empty() ? "" : ".", name.name);
}

Result<Relation> Editor::ResolveAlteredRelation(const QualifiedName& name, bool is_missing_ok) {
  if (is_missing_ok && !FindRelation(name).exists()) {
    AddNotice(fmt::format("relation \"{}\" does not exist, skipping", name.name));
    return Relation();
  }
  ASSIGN_OR_RETURN(Relation relation, ResolveRelation(name));
  RETURN_IF_ERROR(CheckOwnership(relation));
  return relation;
}

Result<catalog::Table*> Editor::ResolveTable(const QualifiedName& name) {
  ASSIGN_OR_RETURN(Relation relation, ResolveRelation(name));
  if (relation.is_table() && !relation.is_materialized_view()) return relation.table;
  return MakeError(sqlstate::kWrongObjectType, "\"{}\" is not a table", name.name);
}

Result<catalog::Table*> Editor::ResolveTable(const pg_query::RangeVar& relation) {
  ASSIGN_OR_RETURN(QualifiedName name, GetQualifiedName(relation));
  return ResolveTable(name);
}

Result<catalog::Table*> Editor::ResolveStoredRelation(const pg_query::RangeVar& relation) {
  ASSIGN_OR_RETURN(const QualifiedName name, GetQualifiedName(relation));
  ASSIGN_OR_RETURN(const Relation match, ResolveRelation(name));
  if (match.is_materialized_view()) return match.table;
  return ResolveTable(name);
}

Result<catalog::Table*> Editor::ResolveOwnedTable(const pg_query::RangeVar& relation) {
  ASSIGN_OR_RETURN(catalog::Table * table, ResolveTable(relation));
  RETURN_IF_ERROR(CheckOwnership({.table = table}));
  return table;
}

Result<catalog::Role*> Editor::ResolveRole(const pg_query::RoleSpec& role, bool allows_public) {
  if (role.roletype() == pg_query::ROLESPEC_PUBLIC) {
    if (allows_public) return static_cast<catalog::Role*>(nullptr);
    return MakeError(sqlstate::kUndefinedObject, "role \"public\" does not exist");
  }
  if (role.roletype() == pg_query::ROLESPEC_CSTRING) {
    if (catalog::Role* match = FindRole(role.rolename())) return match;
    return MakeError(sqlstate::kUndefinedObject, "role \"{}\" does not exist", role.rolename());
  }
  const catalog::RoleId id = role.roletype() == pg_query::ROLESPEC_SESSION_USER
                                 ? context_.session_role_id
                                 : context_.role_id;
  for (catalog::Role& candidate : *data().header.mutable_roles()) {
    if (candidate.id() == id) return &candidate;
  }
  return MakeError(sqlstate::kUndefinedObject, "invalid role OID: {}", id);
}

Result<catalog::RoleId> Editor::ResolveNewOwner(const pg_query::RoleSpec& role) {
  ASSIGN_OR_RETURN(const catalog::Role* owner, ResolveRole(role));
  if (catalog::HasPrivilegesOfRole(data().header, context_.role_id, owner->id()))
    return owner->id();
  return MakeError(sqlstate::kInsufficientPrivilege, "must be member of role \"{}\"",
                   owner->name());
}

Result<catalog::SchemaId> Editor::ChooseCreationSchema(const std::string& schema_name,
                                                       uint32_t privileges) {
  if (schema_name.empty() && search_path_.schema_names.empty())
    return MakeError(sqlstate::kInvalidSchemaName, "no schema has been selected to create in");
  ASSIGN_OR_RETURN(
      const catalog::Schema* schema,
      ResolveSchema(schema_name.empty() ? search_path_.schema_names[0] : schema_name, privileges));
  RETURN_IF_ERROR(CheckRoleExists());
  return schema->id();
}

Result<std::optional<catalog::SchemaId>> Editor::CheckCreation(const pg_query::RangeVar& relation,
                                                               bool if_not_exists) {
  // An unlogged relation gets more durability than it asks for.
  if (relation.relpersistence() == "t") return MakeUnsupportedError("a temporary relation");
  ASSIGN_OR_RETURN(QualifiedName name, GetQualifiedName(relation));
  RETURN_IF_ERROR(CheckDatabaseName(name));
  ASSIGN_OR_RETURN(const catalog::SchemaId schema_id, ChooseCreationSchema(name.schema));
  if (if_not_exists && FindRelation(schema_id, name.name).exists()) {
    AddNotice(fmt::format("relation \"{}\" already exists, skipping", name.name),
              sqlstate::kDuplicateTable);
    return std::optional<catalog::SchemaId>();
  }
  RETURN_IF_ERROR(CheckRelationNameIsFree(schema_id, name.name));
  return std::optional(schema_id);
}

Status Editor::CheckRoleExists() const {
  if (std::ranges::count(draft_.catalog.header.roles(), context_.role_id, &catalog::Role::id) != 0)
    return {};
  return MakeError(sqlstate::kUndefinedObject, "role {} was concurrently dropped",
                   context_.role_id);
}

Status Editor::CheckTypeNameIsFree(catalog::SchemaId schema_id, const std::string& name) {
  const catalog::NameResolver names = GetNames();
  if (names.FindType(names.GetSchemaName(schema_id), name) == nullptr &&
      FindRelation(schema_id, name).table_or_view() == nullptr)
    return {};
  return MakeError(sqlstate::kDuplicateObject, "type \"{}\" already exists", name);
}

Status Editor::CheckRelationNameIsFree(catalog::SchemaId schema_id, const std::string& name) {
  if (!FindRelation(schema_id, name).exists()) return {};
  return MakeError(sqlstate::kDuplicateTable, "relation \"{}\" already exists", name);
}

bool Editor::HasPrivileges(const catalog::AccessControl& access, uint32_t privileges) const {
  return catalog::HasPrivileges(draft_.catalog.header, context_.role_id, access, privileges);
}

void Editor::RequireIndexExecution(const catalog::Table& table, const catalog::Index& index) {
  const catalog::RoleId owner_id = table.access().owner_role_id();
  for (const catalog::ObjectId id : index.predicate().function_ids())
    executions_.push_back({id, owner_id});
  for (const catalog::IndexKey& key : index.keys()) {
    for (const catalog::ObjectId id : key.expression().function_ids())
      executions_.push_back({id, owner_id, table.id()});
  }
}

Status Editor::CheckExecutions() {
  for (const auto& [function_id, role_id, table_id] : executions_) {
    const catalog::Function* function = catalog::FindFunction(draft_.catalog.header, function_id);
    if (function == nullptr ||
        catalog::HasPrivileges(draft_.catalog.header, role_id, function->access(),
                               catalog::PRIVILEGE_EXECUTE)) {
      continue;
    }
    Status error = MakeError(sqlstate::kInsufficientPrivilege, "permission denied for function {}",
                             function->name());
    if (table_id == 0) return error;
    draft_.errors_for_rows.emplace(table_id, std::move(error));
  }
  return {};
}

Status Editor::CheckOwnership(const Relation& relation) const {
  const catalog::AccessControl& access = relation.sequence != nullptr ? relation.sequence->access()
                                         : relation.view != nullptr   ? relation.view->access()
                                                                      : relation.table->access();

  const std::string object = relation.sequence != nullptr ? "sequence " + relation.sequence->name()
                             : relation.index != nullptr  ? "index " + relation.index->name()
                             : relation.view != nullptr   ? "view " + relation.view->name()
                                                          : "table " + relation.table->name();
  return CheckOwnership(access, object);
}

Status Editor::CheckOwnership(const catalog::AccessControl& access,
                              const std::string& object) const {
  if (catalog::HasPrivilegesOfRole(draft_.catalog.header, context_.role_id, access.owner_role_id()))
    return {};
  return MakeError(sqlstate::kInsufficientPrivilege, "must be owner of {}", object);
}

bool Editor::IsConstraintNameUsed(catalog::SchemaId schema_id, const std::string& name) const {
  const auto& tables = draft_.catalog.tables;
  return std::any_of(tables.begin(), tables.end(), [&](const catalog::Table& table) {
    return table.schema_id() == schema_id && catalog::FindConstraint(table, name) != nullptr;
  });
}

std::string Editor::ChooseName(const catalog::Table& table,
                               const std::vector<std::string>& column_names, std::string_view label,
                               NameUse use) {
  const std::string columns = fmt::format("{}", fmt::join(column_names, "_"));
  for (int number = 0;; ++number) {
    std::string name =
        MakeObjectName(table.name(), columns,
                       number == 0 ? std::string(label) : fmt::format("{}{}", label, number));
    if (use != NameUse::kConstraint && FindRelation(table.schema_id(), name).exists()) continue;
    if (use != NameUse::kRelation && IsConstraintNameUsed(table.schema_id(), name)) continue;
    return name;
  }
}

TableExpressionOptions Editor::MakeExpressionOptions(const catalog::Table& table,
                                                     TableExpressionKind kind) const {
  TableExpressionOptions options = MakeTableExpressionOptions(table, kind, GetNames());
  options.context = context_.evaluation;
  return options;
}

Result<catalog::Expression> Editor::CompileExpression(const pg_query::Node& expression,
                                                      const catalog::Table& table,
                                                      TableExpressionKind kind,
                                                      bool is_stored) const {
  TableExpressionOptions options = MakeExpressionOptions(table, kind);
  options.is_stored = is_stored;
  return CompileCatalogExpression(expression, std::move(options));
}

Result<QualifiedName> GetQualifiedName(const pg_query::RangeVar& relation) {
  if (relation.catalogname().empty()) {
    return QualifiedName{relation.schemaname(), relation.relname()};
  }
  return GetQualifiedName({relation.catalogname(), relation.schemaname(), relation.relname()});
}

Result<QualifiedName> GetQualifiedName(const std::vector<std::string>& parts) {
  if (parts.size() == 1) return QualifiedName{.name = parts[0]};
  if (parts.size() == 2) return QualifiedName{parts[0], parts[1]};
  if (parts.size() == 3) return QualifiedName{parts[1], parts[2], parts[0]};
  return MakeError(sqlstate::kSyntaxError, "improper relation name (too many dotted names): {}",
                   fmt::join(parts, "."));
}

Result<QualifiedName> ParseQualifiedName(std::string_view text) {
  ASSIGN_OR_RETURN(const std::vector<std::string> parts, SplitQualifiedName(text));
  return GetQualifiedName(parts);
}

Status AddErrorDetail(const Status& status, std::string detail, std::string hint) {
  Error error = status.error();
  error.detail = std::move(detail);
  error.hint = std::move(hint);
  return error;
}

Status CheckRelationKind(const Relation& relation, const std::string& name,
                         pg_query::ObjectType type) {
  if ((type ==
           (relation.is_materialized_view() ? pg_query::OBJECT_MATVIEW : pg_query::OBJECT_TABLE) &&
       relation.is_table()) ||
      (type == pg_query::OBJECT_VIEW && relation.view != nullptr) ||
      (type == pg_query::OBJECT_INDEX && relation.index != nullptr) ||
      (type == pg_query::OBJECT_SEQUENCE && relation.sequence != nullptr)) {
    return {};
  }
  return MakeError(sqlstate::kWrongObjectType, "\"{}\" is not {} {}", name,
                   type == pg_query::OBJECT_INDEX ? "an" : "a", DescribeObjectType(type));
}

Result<catalog::Column*> ResolveColumn(catalog::Table* table, const std::string& name) {
  for (catalog::Column& column : *table->mutable_columns()) {
    if (column.name() == name) return &column;
  }
  return MakeError(sqlstate::kUndefinedColumn, "column \"{}\" of relation \"{}\" does not exist",
                   name, table->name());
}

Status CheckStorageOptions(const NodeList& options) {
  static constexpr std::array<std::string_view, 9> kIgnoredOptions = {"deduplicate_items",
                                                                      "fastupdate",
                                                                      "gin_pending_list_limit",
                                                                      "fillfactor",
                                                                      "log_autovacuum_min_duration",
                                                                      "parallel_workers",
                                                                      "toast_tuple_target",
                                                                      "vacuum_index_cleanup",
                                                                      "vacuum_truncate"};
  for (const pg_query::Node& node : options) {
    const pg_query::DefElem& option = node.def_elem();
    if (!Contains(kIgnoredOptions, option.defname()) &&
        !option.defname().starts_with("autovacuum_")) {
      return MakeError(sqlstate::kInvalidParameterValue, "unrecognized parameter \"{}\"",
                       option.defname());
    }
    if (option.defname() == "fillfactor" && option.arg().has_integer()) {
      const int percent = option.arg().integer().ival();
      if (percent < 10 || percent > 100) {
        return MakeError(sqlstate::kInvalidParameterValue,
                         "value {} out of bounds for option \"fillfactor\"", percent);
      }
    }
  }
  return {};
}

Status CheckCollation(const NodeList& name) {
  static constexpr std::array<std::string_view, 3> kCollations = {"default", "C.utf8", "C.UTF-8"};
  if (name.empty()) return {};
  const std::string collation = GetNames(name).back();
  if (Contains(kCollations, collation)) return {};
  return MakeUnsupportedError(fmt::format("collation \"{}\"", collation));
}

}  // namespace kintsugi::sql::ddl
