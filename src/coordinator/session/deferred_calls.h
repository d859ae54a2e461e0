#pragma once

#include <cstdint>
#include <memory>
#include <vector>

#include "coordinator/session/result_writer.h"
#include "coordinator/session/session_context.h"
#include "sql/plan_split.h"

namespace kintsugi::coordinator {

// The calls of nextval and of routines that a cursor or portal has yet to make.
struct DeferredCalls {
  // Whether each input row gives at most one result row, so that a fetch can stop early.
  bool IsPerRow() const {
    return input != nullptr && plan.calls.call_order == sql::CallOrder::kPerRow;
  }

  // Makes the calls for up to `max_input_count` input rows if IsPerRow(), and else for all, and
  // appends the query's rows to `output`. Returns whether input rows may remain.
  Task<Result<bool>> Run(SessionContext& session, uint64_t max_input_count, RowSink& output);

  sql::SplitPlan plan;
  std::vector<types::Value> parameters;
  std::shared_ptr<PendingRows> input;  // The result of `plan.reads`, if that exists.
  SessionMemory::Charge charge;
};

// Fails with 0A000 if `plan` has made calls for rows that PostgreSQL would not have read yet, given
// that a fetch leaves some of its rows.
Status CheckPartialFetch(const sql::Plan& plan);

}  // namespace kintsugi::coordinator
