#pragma once

#include <vector>

#include "common/status.h"
#include "sql/planner/distributor.h"

namespace kintsugi::sql {

// Distributes the queries with a locking clause, so that each locks only its own result.
//
// A step locks the rows that it returns. If a later step of the query applies a condition, a join
// or the LIMIT, the query therefore reads its result from the statement's snapshot, without locks.
// One more step for each table then locks those rows by their identity. Like any locking step, it
// restarts the statement if they have changed, and so does the loss of a row to SKIP LOCKED. See
// journal/bugs/skip-locked-locks-whole-queue.md.
class LockingQueryPlanner {
 public:
  LockingQueryPlanner(StatementContext* context, Distributor* distributor)
      : context_(context), distributor_(distributor) {}

  // Call it before anything else is distributed. See Distributor::GatherEarlyReads() for `reads`.
  Status DistributeQueries(const std::vector<Relation*>& roots, std::vector<RelationPtr>* reads);
  // Call it once the statement's `writes` are distributed. All of them get their rows from
  // `source`. If a later step than its scan evaluates its conditions, it then locks only the rows
  // that pass.
  Status NarrowWriteLocks(const std::vector<Relation*>& writes, Relation* source);
  // Call it once the roots are distributed. Fails if another query would make SKIP LOCKED lock rows
  // that it does not return.
  Status CheckRemainingQueries() const;
  // Call it once the used variables of the roots are marked.
  void MarkComparedColumns() const;

 private:
  struct Query {
    const Relation* relation = nullptr;
    VariableSet scan_ids;  // The first variable of each locked scan.
  };

  struct LockStep {
    RelationPtr rows;
    RelationPtr read_rows;
    VariableId read_scan_id = 0;               // The first variable of its table in `read_rows`.
    std::vector<VariableId> locked_variables;  // Those of its own scan.
    bool is_for_write = false;
  };

  // Replaces `result`, which is distributed, by the steps that read and then lock its rows.
  Status LockAfterReading(Relation* result, const VariableSet& scan_ids, bool is_for_write);
  // Locks the rows of `scan` that the step `result` has. Returns whether some of them are missing.
  Result<ExpressionPtr> AddLockStep(const RelationPtr& result, Relation* scan, bool is_for_write);

  StatementContext* const context_;
  Distributor* const distributor_;
  std::vector<Query> remaining_queries_;  // With SKIP LOCKED.
  std::vector<LockStep> lock_steps_;
};

}  // namespace kintsugi::sql
