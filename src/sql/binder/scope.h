#pragma once

#include <map>
#include <memory>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "common/status.h"
#include "sql/parser.h"
#include "sql/routine_scope.h"
#include "sql/system_catalog.h"
#include "sql/tree/relation.h"

// Name resolution.
namespace kintsugi::sql {

struct NamedValue {
  std::string name;
  ExpressionPtr value;
};

// A table, subquery, function or join of a FROM clause.
struct ScopeItem {
  std::string name;  // Empty for a join without an alias.
  std::vector<NamedValue> columns;
  // False inside a join, whose own item lists the columns.
  bool has_visible_columns = true;
  bool is_nullable = false;  // On the nullable side of an outer join.
  bool is_scalar = false;    // A function of one unnamed column, which the item's name stands for.
  RelationPtr relation;      // Null for a join.
  // A table's own column names, which its whole row keeps under an alias. Otherwise empty.
  std::vector<std::string> field_names;
  bool is_partial = false;  // A system relation that lacks some of its columns in PostgreSQL.
  const catalog::Table* definition = nullptr;  // Of a table or view in FROM.
  ExpressionPtr table_oid;                     // The hidden column tableoid of a system relation.
  bool is_work_table = false;  // The reference of a recursive term to its own query.
  bool is_variable = false;    // Of a function's body.
  ExpressionPtr presence;      // Of a record variable: whether it is not NULL.
  // Of a table or view without an alias. Such items of different schemas may share their name.
  std::optional<uint32_t> schema_id;
  bool has_shared_name = false;
};

struct CommonTableEntry {
  std::string name;
  std::vector<std::string> column_names;
  std::shared_ptr<CommonTable> table;
  // Set while the recursive term is bound. `table` then has only `outputs`.
  VariableId recursion_id = 0;
  Status error;  // The result of any reference, if it is not OK.
};

// A call of nextval or of a routine, which a step evaluates for each row.
struct StepCall {
  VariableId variable = 0;
  uint32_t sequence_id = 0;
  const SystemFunction* routine = nullptr;
  ExpressionList arguments;  // For nextval: nothing, or the condition under which it is called.
  std::optional<size_t> column_index;  // In a write: the column whose value makes the call.
};

// One level of names, and the calls that its query's expressions have deferred to operators.
struct Scope {
  Scope* parent = nullptr;
  std::vector<ScopeItem> items;
  std::vector<CommonTableEntry> common_tables;
  const ExpressionList* macro_arguments = nullptr;
  const NodeList* window_clause = nullptr;
  NameConflictRule conflict_rule = NameConflictRule::kError;  // For its variables.
  // Takes the calls of users' functions that must precede the filter or the grouping.
  std::vector<StepCall>* input_calls = nullptr;

  VariableSet input_variables;  // Those of the FROM clause.
  std::vector<Definition> aggregates;
  std::vector<Definition> windows;
  std::vector<Definition> set_calls;
  std::vector<StepCall> step_calls;
  std::map<std::string, ExpressionPtr> subqueries;  // The first of each syntax.
  std::set<ExpressionPtr> moved_operands;  // Left operands that their subqueries now evaluate.
  // Set while a clause is bound that no row may reach, such as ON CONFLICT DO UPDATE.
  std::string_view skippable_clause_name;
  // The expression that is being bound is evaluated only where all of these are true.
  ExpressionList branch_conditions;
  // The same for the operands of OR in a filter, whose order matters only to volatile functions.
  ExpressionList filter_conditions;
};

// Adds to a scope's branch conditions until it is destroyed.
class BranchConditions {
 public:
  explicit BranchConditions(Scope* scope) : BranchConditions(&scope->branch_conditions) {}
  explicit BranchConditions(ExpressionList* conditions)
      : conditions_(*conditions), outer_count_(conditions_.size()) {}
  BranchConditions(const BranchConditions&) = delete;
  BranchConditions& operator=(const BranchConditions&) = delete;
  ~BranchConditions() { conditions_.resize(outer_count_); }

  void Add(ExpressionPtr condition) { conditions_.push_back(std::move(condition)); }

 private:
  ExpressionList& conditions_;
  const size_t outer_count_;
};

// Sets a scope's skippable_clause_name until it is destroyed, unless `name` is empty.
class SkippableClause {
 public:
  SkippableClause(Scope* scope, std::string_view name)
      : scope_(scope), outer_name_(scope->skippable_clause_name) {
    if (!name.empty()) scope->skippable_clause_name = name;
  }
  SkippableClause(const SkippableClause&) = delete;
  SkippableClause& operator=(const SkippableClause&) = delete;
  ~SkippableClause() { scope_->skippable_clause_name = outer_name_; }

 private:
  Scope* const scope_;
  const std::string_view outer_name_;
};

// A subquery's steps run whether or not the branch or clause that holds it is reached. So this
// fails for a call of `function_name` in `scope` that may have to be skipped.
Status RefuseConditionalSubquery(const Scope& scope, std::string_view function_name,
                                 bool has_side_effects);

// Such a clause has no subquery. Inlined trigger functions also use it.
inline constexpr std::string_view kTriggerClauseName = "trigger WHEN condition";

// Where an expression occurs.
struct Clause {
  enum Feature : unsigned {
    kAggregates = 1,
    kWindows = 2,
    kSetCalls = 4,
    kStepCalls = 8,
    kSingleNextValue = 16,  // The expression is evaluated once, so nextval needs no operator.
    kRoutines = 32,         // With kStepCalls: the expression is evaluated for every row.
  };

  Scope* scope = nullptr;
  std::string_view name;  // For error messages: "WHERE".
  unsigned features = 0;

  bool Allows(Feature feature) const { return (features & feature) != 0; }
  Clause Without(unsigned removed, std::string_view new_name) const {
    return {scope, new_name, features & ~removed};
  }
  Clause GetWindowArgumentClause() const {
    return {scope, "window function calls", features & kAggregates};
  }
};

// These return null if nothing matches, and fail if several things do.
Result<ExpressionPtr> FindLocalColumn(const Scope& scope, std::string_view name);
Result<ExpressionPtr> FindItemColumn(const ScopeItem& item, std::string_view name);
Result<ExpressionPtr> FindVisibleColumn(const Scope& scope, std::string_view name);

// These search `scope` and its ancestors, and return null if nothing matches.
const ScopeItem* FindScopeItem(const Scope& scope, std::string_view name);
const ScopeItem* FindScopeItem(const Scope& scope, uint32_t schema_id, std::string_view name);
const CommonTableEntry* FindCommonTable(const Scope& scope, std::string_view name);

// Fails with 42P09 if `item`, which may be null, cannot be named without its schema.
Status CheckUnambiguous(const ScopeItem* item);

// bind_variables.cc
ScopeItem MakeScalarVariable(std::string label, std::string name, ExpressionPtr value);
ScopeItem MakeRecordVariable(std::string name, std::vector<NamedValue> fields,
                             ExpressionPtr presence);
// Returns null unless `node` names a whole record variable.
const ScopeItem* FindRecordVariable(const pg_query::Node& node, const Scope& scope);

// Appends `items` to `*destination`. Fails if a name is in both, other than in different schemas.
Status AppendScopeItems(std::vector<ScopeItem> items, std::vector<ScopeItem>* destination);

// Gives `item` the name and column names of `alias`.
Status ApplyAlias(const pg_query::Alias& alias, ScopeItem* item);

}  // namespace kintsugi::sql
