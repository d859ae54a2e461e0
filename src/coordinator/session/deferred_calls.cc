#include "coordinator/session/deferred_calls.h"

#include <algorithm>

#include "coordinator/session/session.h"
#include "types/row.h"

namespace kintsugi::coordinator {
namespace {

// The input rows become constants of the plan. These bound those of one run.
constexpr uint64_t kMaxValueCount = 200'000;
constexpr uint64_t kMaxInputBytes = 16 << 20;

Status AppendConstants(RowBatchView rows, sql::RowSource& destination) {
  types::RowReader reader(rows.rows);
  for (uint64_t i = 0; i < rows.row_count * destination.column_count; ++i) {
    types::ValueView value;
    if (!reader.ReadValue(&value)) return MakeMalformedRowError();
    destination.values.push_back({.constant = types::Value(value)});
  }
  return {};
}

// The transaction may have changed since the cursor was opened.
Status CheckSequences(const SessionContext& session, const sql::Plan& plan) {
  for (const sql::Step& step : plan.steps) {
    if (step.route != sql::Route::kNextSequenceValue) continue;
    if (session.executor.GetCatalog()->FindSequence(step.sequence_id) == nullptr) {
      return MakeError(sqlstate::kUndefinedTable, "sequence with OID {} does not exist",
                       step.sequence_id);
    }
    RETURN_IF_ERROR(session.CheckWritable("nextval()"));
  }
  return {};
}

}  // namespace

Task<Result<bool>> DeferredCalls::Run(SessionContext& session, uint64_t max_input_count,
                                      RowSink& output) {
  sql::Plan calls = plan.calls;
  if (input != nullptr) {
    sql::RowSource& values = calls.steps[plan.first_call_index].inputs[0];
    const uint64_t max_row_count = kMaxValueCount / values.column_count;
    if (!IsPerRow() &&
        (input->spool.row_count() > max_row_count || input->spool.size_bytes() > kMaxInputBytes)) {
      co_return sql::MakeUnsupportedError(fmt::format(
          "a cursor that sorts, groups or joins the results of a function with side effects for "
          "over {} rows or {} bytes",
          max_row_count, kMaxInputBytes));
    }
    RowBatchView rows;
    do {
      CO_ASSIGN_OR_RETURN(rows, co_await input->Take(std::min(
                                    IsPerRow() ? max_input_count : kNoRowLimit, max_row_count)));
      CO_RETURN_IF_ERROR(AppendConstants(rows, values));
    } while (!IsPerRow() && rows.row_count > 0);
    if (IsPerRow() && rows.row_count == 0) co_return false;
  }
  // The steps depend on no other part of the catalog than their sequences.
  for (int attempt = 1; attempt <= kMaxCompilationAttemptCount; ++attempt) {
    CO_RETURN_IF_ERROR(CheckSequences(session, calls));
    const Result<uint64_t> row_count = co_await session.executor.Execute(
        calls, session.executor.GetCatalogVersion(), parameters, output);
    if (row_count.status().HasCode(kCatalogChanged)) continue;
    CO_RETURN_IF_ERROR(row_count.status());
    co_return IsPerRow();
  }
  co_return MakeCatalogContentionError();
}

Status CheckPartialFetch(const sql::Plan& plan) {
  if (plan.call_order != sql::CallOrder::kIrregular) return {};
  return Error{.sqlstate = std::string(sqlstate::kFeatureNotSupported),
               .message =
                   "fetching a part of the rows of this query with side effects is not "
                   "supported",
               .detail = "Its functions have been called for all rows.",
               .hint = "Fetch all rows at once, or call them in the outermost select list."};
}

}  // namespace kintsugi::coordinator
