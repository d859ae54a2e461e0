#include "sql/ddl/editor.h"

#include <fmt/format.h>

#include <array>
#include <utility>

#include "common/memory_account.h"
#include "sql/lexer.h"
#include "types/values/text.h"

namespace kintsugi::sql::ddl {
namespace {

constexpr size_t kMaxNameBytes = 63;

// PostgreSQL's makeObjectName: shortens the longer part until the name fits.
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

bool IsPublicSchema(std::string_view schema) {
  return schema.empty() || schema == catalog::kSchemaName;
}

bool IsSystemSchema(std::string_view schema) {
  return schema == "pg_catalog" || schema == "information_schema" || schema == "kintsugi";
}

Status CheckSchema(const std::string& schema) {
  if (IsPublicSchema(schema)) return {};
  if (schema == "pg_temp") return MakeUnsupportedError("a temporary relation");
  if (IsSystemSchema(schema)) {
    return MakeError(sqlstate::kInsufficientPrivilege, "permission denied for schema {}", schema);
  }
  return MakeError(sqlstate::kInvalidSchemaName, "schema \"{}\" does not exist", schema);
}

}  // namespace

void Editor::AddNotice(std::string message, std::string_view code) {
  notices_.push_back({.sqlstate = std::string(code), .message = std::move(message)});
}

catalog::ObjectId Editor::AllocateId() {
  data().header.set_last_object_id(data().header.last_object_id() + 1);
  return data().header.last_object_id();
}

Relation Editor::FindRelation(const QualifiedName& name) {
  if (!IsPublicSchema(name.schema)) return {};
  if (name.schema.empty() && !context_.evaluation.is_public_in_search_path) return {};
  const auto has_name = [&](const auto& object) { return object.name() == name.name; };
  for (const catalog::Table& table : data().tables) {
    if (has_name(table)) return {.table = FindTable(table.id())};
    for (int index = 0; index < table.indexes_size(); ++index) {
      if (!has_name(table.indexes(index))) continue;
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

Result<Relation> Editor::ResolveRelation(const QualifiedName& name) {
  RETURN_IF_ERROR(CheckSchema(name.schema));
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
  if (relation.is_table()) return relation.table;
  return MakeError(sqlstate::kWrongObjectType, "\"{}\" is not a table", name.name);
}

Result<catalog::Table*> Editor::ResolveTable(const pg_query::RangeVar& relation) {
  ASSIGN_OR_RETURN(QualifiedName name, GetQualifiedName(relation));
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

Result<bool> Editor::CheckCreation(const pg_query::RangeVar& relation, bool if_not_exists) {
  // An unlogged relation gets more durability than it asks for.
  if (relation.relpersistence() == "t") return MakeUnsupportedError("a temporary relation");
  ASSIGN_OR_RETURN(QualifiedName name, GetQualifiedName(relation));
  RETURN_IF_ERROR(CheckSchema(name.schema));
  if (name.schema.empty() && !context_.evaluation.is_public_in_search_path) {
    return MakeError(sqlstate::kInvalidSchemaName, "no schema has been selected to create in");
  }
  if (!HasPrivileges(data().header.schema_access(), catalog::PRIVILEGE_CREATE)) {
    return MakeError(sqlstate::kInsufficientPrivilege, "permission denied for schema public");
  }
  if (if_not_exists && FindRelation(name).exists()) {
    AddNotice(fmt::format("relation \"{}\" already exists, skipping", name.name),
              sqlstate::kDuplicateTable);
    return false;
  }
  RETURN_IF_ERROR(CheckRelationNameIsFree(name.name));
  if (std::ranges::find(data().header.roles(), context_.role_id, &catalog::Role::id) ==
      data().header.roles().end()) {
    return MakeError(sqlstate::kUndefinedObject, "role {} was concurrently dropped",
                     context_.role_id);
  }
  return true;
}

Status Editor::CheckRelationNameIsFree(const std::string& name) {
  if (!FindRelation(name).exists()) return {};
  return MakeError(sqlstate::kDuplicateTable, "relation \"{}\" already exists", name);
}

bool Editor::HasPrivileges(const catalog::AccessControl& access, uint32_t privileges) const {
  return catalog::HasPrivileges(draft_.catalog.header, context_.role_id, access, privileges);
}

Status Editor::CheckOwnership(const Relation& relation) const {
  const catalog::AccessControl& access = relation.sequence != nullptr ? relation.sequence->access()
                                         : relation.view != nullptr   ? relation.view->access()
                                                                      : relation.table->access();
  if (catalog::HasPrivilegesOfRole(draft_.catalog.header, context_.role_id,
                                   access.owner_role_id())) {
    return {};
  }
  const std::string object = relation.sequence != nullptr ? "sequence " + relation.sequence->name()
                             : relation.index != nullptr  ? "index " + relation.index->name()
                             : relation.view != nullptr   ? "view " + relation.view->name()
                                                          : "table " + relation.table->name();
  return MakeError(sqlstate::kInsufficientPrivilege, "must be owner of {}", object);
}

bool Editor::IsConstraintNameUsed(const std::string& name) const {
  const auto& tables = draft_.catalog.tables;
  return std::any_of(tables.begin(), tables.end(), [&](const catalog::Table& table) {
    return catalog::FindConstraint(table, name) != nullptr;
  });
}

std::string Editor::ChooseName(std::string_view table_name,
                               const std::vector<std::string>& column_names, std::string_view label,
                               NameUse use) {
  const std::string columns = fmt::format("{}", fmt::join(column_names, "_"));
  for (int number = 0;; ++number) {
    std::string name = MakeObjectName(
        table_name, columns, number == 0 ? std::string(label) : fmt::format("{}{}", label, number));
    if (use != NameUse::kConstraint && FindRelation(name).exists()) continue;
    if (use != NameUse::kRelation && IsConstraintNameUsed(name)) continue;
    return name;
  }
}

TableExpressionOptions Editor::MakeExpressionOptions(const catalog::Table& table,
                                                     TableExpressionKind kind) const {
  TableExpressionOptions options;
  options.kind = kind;
  options.table_name = table.name();
  options.context = context_.evaluation;
  for (const catalog::Column& column : table.columns()) {
    options.columns.push_back(
        {.id = column.id(), .name = column.name(), .type = GetColumnType(column)});
  }
  return options;
}

Result<catalog::Expression> Editor::CompileExpression(const pg_query::Node& expression,
                                                      const catalog::Table& table,
                                                      TableExpressionKind kind,
                                                      bool is_stored) const {
  TableExpressionOptions options = MakeExpressionOptions(table, kind);
  options.is_stored = is_stored;
  ASSIGN_OR_RETURN(TableExpression compiled, CompileTableExpression(expression, options));
  RETURN_IF_ERROR(AdmitMemory(compiled.sql.size()));
  catalog::Expression result;
  result.set_sql(compiled.sql);
  result.set_source(compiled.text);
  result.set_type_oid(compiled.type.oid);
  result.mutable_column_ids()->Add(compiled.column_ids.begin(), compiled.column_ids.end());
  if (kind == TableExpressionKind::kCheck) {
    options.column_qualifier = "NEW";
    ASSIGN_OR_RETURN(compiled, CompileTableExpression(expression, options));
    result.set_trigger_sql(compiled.sql);
  }
  return result;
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
  if (parts.size() == 3) {
    if (parts[0] == "kintsugi") return QualifiedName{parts[1], parts[2]};
    return MakeError(sqlstate::kFeatureNotSupported,
                     "cross-database references are not implemented: \"{}\"",
                     fmt::join(parts, "."));
  }
  return MakeError(sqlstate::kSyntaxError, "improper relation name (too many dotted names): {}",
                   fmt::join(parts, "."));
}

Result<QualifiedName> ParseQualifiedName(std::string_view text) {
  Lexer lexer(text);
  std::vector<std::string> parts;
  while (true) {
    const Token token = lexer.ReadToken();
    if (!token.IsIdentifier()) break;
    parts.emplace_back(types::TruncateUtf8(token.GetIdentifier(), kMaxNameBytes));
    const Token separator = lexer.ReadToken();
    if (separator.kind == Token::Kind::kEnd) return GetQualifiedName(parts);
    if (!separator.IsSymbol('.')) break;
  }
  return MakeError(sqlstate::kInvalidName, "invalid name syntax");
}

Status AddErrorDetail(const Status& status, std::string detail, std::string hint) {
  Error error = status.error();
  error.detail = std::move(detail);
  error.hint = std::move(hint);
  return error;
}

Status CheckRelationKind(const Relation& relation, const std::string& name,
                         pg_query::ObjectType type) {
  if ((type == pg_query::OBJECT_TABLE && relation.is_table()) ||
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
  static constexpr std::array<std::string_view, 7> kIgnoredOptions = {
      "deduplicate_items", "fillfactor",         "log_autovacuum_min_duration",
      "parallel_workers",  "toast_tuple_target", "vacuum_index_cleanup",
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
