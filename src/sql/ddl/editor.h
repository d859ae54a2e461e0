#pragma once

#include <algorithm>
#include <string>
#include <string_view>
#include <vector>

#include "catalog/catalog.h"
#include "common/status.h"
#include "sql/ddl/draft.h"
#include "sql/parser.h"
#include "sql/syntax_names.h"
#include "sql/table_expression.h"
#include "sql/tree/expression.h"
#include "sql/tree/table_layout.h"
#include "types/type.h"

namespace kintsugi::sql::ddl {

inline constexpr int kMaxKeyColumnCount = 32;

struct QualifiedName {
  std::string schema;  // Empty if it was omitted.
  std::string name;
  std::string database;  // Likewise.
};

// A table, an index, a sequence or a view. For an index, `table` is its table.
struct Relation {
  bool exists() const { return table != nullptr || sequence != nullptr || view != nullptr; }
  catalog::Table* table_or_view() const { return is_table() ? table : view; }
  catalog::SchemaId schema_id() const {
    return table != nullptr  ? table->schema_id()
           : view != nullptr ? view->schema_id()
                             : sequence->schema_id();
  }
  // Includes materialized views.
  bool is_table() const { return table != nullptr && index == nullptr; }
  bool is_materialized_view() const { return is_table() && table->has_materialized_query(); }

  catalog::Table* table = nullptr;
  catalog::Index* index = nullptr;
  catalog::Sequence* sequence = nullptr;
  catalog::Table* view = nullptr;
};

// Name resolution, privilege checks and notices for one statement's edit of a draft. Pointers into
// the draft stay valid until their object is removed.
class Editor {
 public:
  Editor(Draft* draft, const EditContext& context);

  Draft& draft() { return draft_; }
  catalog::Definitions& data() { return draft_.catalog; }
  const EditContext& context() const { return context_; }
  catalog::NameResolver GetNames() const { return {draft_.catalog, search_path_}; }

  void AddNotice(std::string message, std::string_view code = "00000");
  // With `is_missing_ok`, turns the `error` for a missing object into a notice.
  Status SkipIfMissing(const Status& error, bool is_missing_ok);
  std::vector<Error> TakeNotices() { return std::move(notices_); }

  catalog::ObjectId AllocateId();
  // Makes the commit validate the constraint with this statement's timestamps and settings.
  void SetCheckContext(const catalog::Constraint& constraint) {
    if (constraint.has_check()) draft_.check_contexts[constraint.id()] = context_.statement;
  }

  // Records that PostgreSQL prepares these functions for a table's existing rows.
  // CheckExecutions() fails unless the current role may execute them.
  void RequireExecution(const auto& function_ids) {
    for (const catalog::ObjectId id : function_ids) executions_.push_back({id, context_.role_id});
  }
  // The same for building an index, which runs as the table's owner.
  void RequireIndexExecution(const catalog::Table& table, const catalog::Index& index);
  // Also sets Draft::errors_for_rows.
  Status CheckExecutions();

  Relation FindRelation(const QualifiedName& name);
  Relation FindRelation(catalog::SchemaId schema_id, const std::string& name);
  catalog::Table* FindTable(TableId id);
  catalog::Sequence* FindSequence(catalog::ObjectId id);
  catalog::Role* FindRole(std::string_view name);

  // These fail if there is no such object.
  // `privileges` are those that the role needs on the schema.
  Result<catalog::Schema*> ResolveSchema(const std::string& name, uint32_t privileges);
  Result<types::Type> ResolveType(const pg_query::TypeName& type_name);
  Result<Relation> ResolveRelation(const QualifiedName& name);
  // Also checks ownership. With `is_missing_ok`, a missing relation gives a notice and an empty
  // result.
  Result<Relation> ResolveAlteredRelation(const QualifiedName& name, bool is_missing_ok);
  Result<catalog::Table*> ResolveTable(const QualifiedName& name);
  Result<catalog::Table*> ResolveTable(const pg_query::RangeVar& relation);
  // Also accepts a materialized view.
  Result<catalog::Table*> ResolveStoredRelation(const pg_query::RangeVar& relation);
  Result<catalog::Table*> ResolveOwnedTable(const pg_query::RangeVar& relation);
  // Returns null for PUBLIC if `allows_public`.
  Result<catalog::Role*> ResolveRole(const pg_query::RoleSpec& role, bool allows_public = false);

  // Requires membership of the role.
  Result<catalog::RoleId> ResolveNewOwner(const pg_query::RoleSpec& role);

  // The schema of a new object. An empty `schema_name` means the first one of the search path.
  Result<catalog::SchemaId> ChooseCreationSchema(const std::string& schema_name,
                                                 uint32_t privileges = catalog::PRIVILEGE_CREATE);
  // Checks that the role may create `relation`, and returns its schema. Returns nullopt, after a
  // notice, if the name is taken and `if_not_exists` is set.
  Result<std::optional<catalog::SchemaId>> CheckCreation(const pg_query::RangeVar& relation,
                                                         bool if_not_exists);
  Status CheckRelationNameIsFree(catalog::SchemaId schema_id, const std::string& name);
  // Tables and views have row types.
  Status CheckTypeNameIsFree(catalog::SchemaId schema_id, const std::string& name);
  Status CheckDatabaseName(const QualifiedName& name) const;
  Status CheckRoleExists() const;

  bool IsSuperuser() const { return catalog::IsSuperuser(draft_.catalog.header, context_.role_id); }
  bool HasPrivileges(const catalog::AccessControl& access, uint32_t privileges) const;
  Status CheckOwnership(const Relation& relation) const;
  // `object` is its kind and its name.
  Status CheckOwnership(const catalog::AccessControl& access, const std::string& object) const;

  // PostgreSQL's generated names, "<table>_<columns>_<label>", numbered if they are taken.
  enum class NameUse { kRelation, kConstraint, kRelationAndConstraint };
  std::string ChooseName(const catalog::Table& table, const std::vector<std::string>& column_names,
                         std::string_view label, NameUse use);

  TableExpressionOptions MakeExpressionOptions(const catalog::Table& table,
                                               TableExpressionKind kind) const;
  // For every kind but kDefault. See TableExpressionOptions for `is_stored`.
  Result<catalog::Expression> CompileExpression(const pg_query::Node& expression,
                                                const catalog::Table& table,
                                                TableExpressionKind kind,
                                                bool is_stored = false) const;

 private:
  bool IsConstraintNameUsed(catalog::SchemaId schema_id, const std::string& name) const;

  Draft& draft_;
  const EditContext& context_;
  catalog::SearchPath search_path_;
  const CatalogTypeScope type_scope_{GetNames()};
  std::vector<Error> notices_;
  struct Execution {
    catalog::ObjectId function_id = 0;
    catalog::RoleId role_id = 0;
    TableId table_id = 0;  // If not 0, only a row of this table prepares the function.
  };
  std::vector<Execution> executions_;
};

// PostgreSQL's makeObjectName: shortens the longer part until the name fits.
std::string MakeObjectName(std::string_view first, std::string_view second, std::string_view label);

Result<QualifiedName> GetQualifiedName(const pg_query::RangeVar& relation);
Result<QualifiedName> GetQualifiedName(const std::vector<std::string>& parts);
// Parses the text form of a regclass.
Result<QualifiedName> ParseQualifiedName(std::string_view text);

// Returns `status`, which must have failed, with the detail and the hint set.
Status AddErrorDetail(const Status& status, std::string detail, std::string hint = {});

// Fails with 42809 unless the relation is of kind `type`.
Status CheckRelationKind(const Relation& relation, const std::string& name,
                         pg_query::ObjectType type);

// Fails with 42703.
Result<catalog::Column*> ResolveColumn(catalog::Table* table, const std::string& name);

// Refuses all but the options of WITH (...) that affect only PostgreSQL's own storage.
Status CheckStorageOptions(const NodeList& options);
// Refuses all but the collations that order text by its bytes.
Status CheckCollation(const NodeList& name);

template <typename List, typename Value>
bool Contains(const List& list, const Value& value) {
  return std::find(list.begin(), list.end(), value) != list.end();
}

// Removes the matching messages of a repeated field without moving the others in memory.
template <typename Message, typename Predicate>
void RemoveIf(google::protobuf::RepeatedPtrField<Message>* list, Predicate predicate) {
  for (int i = list->size() - 1; i >= 0; --i) {
    if (predicate(list->Get(i))) list->DeleteSubrange(i, 1);
  }
}

}  // namespace kintsugi::sql::ddl
