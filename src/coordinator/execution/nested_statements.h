#pragma once

#include <map>
#include <span>
#include <vector>

#include "catalog/catalog.h"
#include "common/status.h"
#include "rpc/data.pb.h"
#include "sql/plan.h"

namespace kintsugi::coordinator {

// What the calls of one statement have done so far.
struct CallHistory {
  struct TableUse {
    bool operator==(const TableUse&) const = default;

    const sql::Step* step = nullptr;
    TableId table_id = 0;
    bool is_change = false;
  };

  std::vector<TableUse> table_uses;
  std::map<const sql::Step*, uint64_t> call_counts;
  bool has_stable_read = false;
};

// A running call of users' code by a step, or by the triggers that precede all steps.
struct EnclosingCall {
  const sql::Plan* plan = nullptr;
  const sql::Step* step = nullptr;  // Null for such a trigger, like `history`.
  CallHistory* history = nullptr;
};

// In PostgreSQL, a statement and its STABLE functions see none of the changes that it or its other
// calls make, and it finishes one row at a time. Here each step sees the changes of all earlier
// steps, for all rows. Records the tables of `nested_plan`, and fails with 0A000 if that difference
// could change what it or an enclosing plan reads.
Status CheckCallOrder(std::span<const EnclosingCall> calls, const sql::Plan& nested_plan,
                      const catalog::Catalog& catalog);

// A nested statement has its own snapshot, but a STABLE function must read the caller's. Records
// a read of tables, and fails with 0A000 unless it is the only one of that snapshot.
Status RecordStableRead(std::span<const EnclosingCall> calls);

// Asks for the changed rows that the triggers and global indexes of `plan` need from `step`.
void RequestCapturedRows(const sql::Plan& plan, const sql::Step& step,
                         const catalog::Catalog& catalog, rpc::Statement& statement);

}  // namespace kintsugi::coordinator
