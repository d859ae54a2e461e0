#pragma once

#include <map>

#include "common/status.h"
#include "sql/planner/location.h"
#include "sql/tree/statement_context.h"

namespace kintsugi::sql {

// Cuts a tree of operators into parts that one SQLite statement can evaluate, by inserting gathers.
// As much as possible stays on the shards; whatever cannot is finished on the coordinator.
class Distributor {
 public:
  Distributor(StatementContext* context, bool has_writes)
      : context_(context), locator_(context), has_writes_(has_writes) {}

  // Afterwards every operator at or below `relation` has a location other than kNowhere.
  Status Distribute(Relation* relation);

  // Gathers the scans that are marked `is_read_first`, with their own conditions, and appends the
  // gathered relations to `*reads`. Call it before Distribute.
  Status GatherEarlyReads(Relation* root, std::vector<RelationPtr>* reads);

 private:
  // distributor.cc
  // Makes the body a step if its references could otherwise get different rows.
  Status ShareCommonTable(const CommonTable& table);
  Status ResolveLocation(Relation* relation);
  // Makes the uncorrelated `relation` a step, unless it is one.
  void Gather(Relation* relation);
  // Gathers the largest uncorrelated parts of `relation` that are on shards.
  Status MoveOffShards(Relation* relation);
  Status MoveOperandsOffShards(Relation* relation);
  Status GatherSubqueries(Relation* relation);
  // Gathers the uncorrelated ones, which must be evaluated once.
  Status GatherVolatileSubqueries(const Relation& relation);
  Status GatherSubquery(const Expression& subquery);
  Status ResolveInnerJoin(Relation* join);
  Status ResolveLeftJoin(Relation* join);
  Status SplitFilter(Relation* filter);
  // Limits `*rows` to those that `conditions` can match with the rows of a small gather.
  Status AddSemiJoins(const ExpressionList& conditions, RelationPtr* rows);
  void RouteByRows(Relation* relation);
  // Evaluates the host calls that read no variable in an earlier step. This may add subqueries.
  void HoistHostCalls(Relation* relation);

  // split_operators.cc
  // These do nothing if the operator cannot be split.
  void SplitAggregation(Relation* aggregation);
  Status SplitOrder(Relation* order);

  // distribute_write.cc
  Status DistributeWrite(Relation* write);
  Status DistributeReferenceSource(Relation* relation, const WriteAction& action);
  void RouteInsert(Relation* write);
  Status RestoreInputOrder(Relation* write);

  StatementContext* const context_;
  const Locator locator_;
  const bool has_writes_;
  // For each variable of a small gather, a node that stands for the gather.
  std::map<VariableId, RelationPtr> small_gathers_;
};

}  // namespace kintsugi::sql
