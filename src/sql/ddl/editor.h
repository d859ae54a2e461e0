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
};

// A table, an index, a sequence or a view. For an index, `table` is its table.
struct Relation {
  bool exists() const { return table != nullptr || sequence != nullptr || view != nullptr; }
  catalog::Table* table_or_view() const { return is_table() ? table : view; }
  bool is_table() const { return table != nullptr && index == nullptr; }

  catalog::Table* table = nullptr;
  catalog::Index* index = nullptr;
  catalog::Sequence* sequence = nullptr;
  catalog::Table* view = nullptr;
};

// Name resolution, privilege checks and notices for one statement's edit of a draft. Pointers into
// the draft stay valid until their object is removed.
class Editor {
 public:
  Editor(Draft* draft, const EditContext& context) : draft_(*draft), context_(context) {}

  Draft& draft() { return draft_; }
  catalog::Definitions& data() { return draft_.catalog; }
  const EditContext& context() const { return context_; }

  void AddNotice(std::string message, std::string_view code = "00000");
  std::vector<Error> TakeNotices() { return std::move(notices_); }

  catalog::ObjectId AllocateId();
  // Makes the commit validate the constraint with this statement's timestamps and settings.
  void SetCheckContext(const catalog::Constraint& constraint) {
    if (constraint.has_check()) draft_.check_contexts[constraint.id()] = context_.statement;
  }

  Relation FindRelation(const QualifiedName& name);
  Relation FindRelation(const std::string& name) {
    return FindRelation(QualifiedName{std::string(catalog::kSchemaName), name});
  }
  catalog::Table* FindTable(TableId id);
  catalog::Sequence* FindSequence(catalog::ObjectId id);
  catalog::Role* FindRole(std::string_view name);

  // These fail if there is no such object.
  Result<Relation> ResolveRelation(const QualifiedName& name);
  // Also checks ownership. With `is_missing_ok`, a missing relation gives a notice and an empty
  // result.
  Result<Relation> ResolveAlteredRelation(const QualifiedName& name, bool is_missing_ok);
  Result<catalog::Table*> ResolveTable(const QualifiedName& name);
  Result<catalog::Table*> ResolveTable(const pg_query::RangeVar& relation);
  Result<catalog::Table*> ResolveOwnedTable(const pg_query::RangeVar& relation);
  // Returns null for PUBLIC if `allows_public`.
  Result<catalog::Role*> ResolveRole(const pg_query::RoleSpec& role, bool allows_public = false);

  // Checks that the role may create `relation`. Returns false, after a notice, if the name is taken
  // and `if_not_exists` is set.
  Result<bool> CheckCreation(const pg_query::RangeVar& relation, bool if_not_exists);
  Status CheckRelationNameIsFree(const std::string& name);

  bool IsSuperuser() const { return catalog::IsSuperuser(draft_.catalog.header, context_.role_id); }
  bool HasPrivileges(const catalog::AccessControl& access, uint32_t privileges) const;
  Status CheckOwnership(const Relation& relation) const;

  // PostgreSQL's generated names, "<table>_<columns>_<label>", numbered if they are taken.
  enum class NameUse { kRelation, kConstraint, kRelationAndConstraint };
  std::string ChooseName(std::string_view table_name, const std::vector<std::string>& column_names,
                         std::string_view label, NameUse use);

  TableExpressionOptions MakeExpressionOptions(const catalog::Table& table,
                                               TableExpressionKind kind) const;
  // For every kind but kDefault. See TableExpressionOptions for `is_stored`.
  Result<catalog::Expression> CompileExpression(const pg_query::Node& expression,
                                                const catalog::Table& table,
                                                TableExpressionKind kind,
                                                bool is_stored = false) const;

 private:
  bool IsConstraintNameUsed(const std::string& name) const;

  Draft& draft_;
  const EditContext& context_;
  std::vector<Error> notices_;
};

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
