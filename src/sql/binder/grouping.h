#pragma once

#include <set>
#include <utility>
#include <vector>

#include "common/status.h"
#include "sql/binder/equal_calls.h"
#include "sql/binder/scope.h"
#include "sql/tree/statement_context.h"

namespace kintsugi::sql {

using GroupingSet = std::set<size_t>;  // Indexes of keys.

// GROUPING(arguments), which a scope lists among its aggregates.
ExpressionPtr MakeGroupingCall(ExpressionList arguments);

// Rewrites the expressions of a grouped query so that they read only its keys and aggregates.
//
// With several grouping sets, each row is joined with the index of each set, which is one more key.
// A key that the set lacks is NULL. So the rows are read once, and shards aggregate their own.
class Grouping {
 public:
  // `equal_calls` is the result of MoveKeyCalls.
  Grouping(const Scope& scope, const ExpressionList& keys, std::vector<GroupingSet> sets,
           VariableMap equal_calls, StatementContext* context);

  // Fails with 42803 if `expression` reads an ungrouped column. Equal nodes give equal nodes.
  Result<ExpressionPtr> Rewrite(const ExpressionPtr& expression);
  // Call it after every Rewrite.
  Result<RelationPtr> MakeAggregation(RelationPtr child);
  // The tables whose primary keys have determined ungrouped columns.
  const std::vector<const catalog::Table*>& determining_tables() const {
    return determining_tables_;
  }
  ExpressionList ListDependentColumns() const;

 private:
  Result<ExpressionPtr> RewriteNode(const ExpressionPtr& expression);
  Status RewriteMovedOperands(Relation* subquery);
  Status RewriteSubquery(const RelationPtr& subquery);
  Status CheckVariable(VariableId variable);
  bool IsKey(VariableId variable) const;
  bool HasGroupedPrimaryKey(const Relation& scan) const;

  bool IsInAllSets(size_t key_index) const;
  Result<ExpressionPtr> EvaluateGroupingCall(const Expression& call);
  // Requires that the keys are variables.
  void AggregateFinestGroups(Relation* aggregation);
  // Returns `aggregation` over the rows of its child for each set.
  RelationPtr AggregateSets(Relation aggregation);
  RelationPtr AddEmptyGroups(RelationPtr aggregation, const std::vector<size_t>& set_indexes);
  RelationPtr MakeSetList(const std::vector<size_t>& set_indexes, VariableId variable) const;

  const Scope& scope_;
  StatementContext* const context_;
  const std::vector<GroupingSet> sets_;
  const VariableMap equal_calls_;
  const size_t listed_key_count_;
  VariableId set_index_ = 0;  // Of a group. 0 unless there are several sets.
  // With several sets, they start with the keys of the constructor, in order.
  std::vector<Definition> keys_;
  std::vector<const catalog::Table*> determining_tables_;  // One for each dependent key.
  std::vector<std::pair<ExpressionPtr, ExpressionPtr>> rewritten_;
};

}  // namespace kintsugi::sql
