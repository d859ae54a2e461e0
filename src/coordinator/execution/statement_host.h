#pragma once

#include <cstdint>
#include <memory>
#include <span>

#include "common/status.h"
#include "coordinator/execution/row_sink.h"
#include "io/task.h"
#include "sql/plan.h"
#include "sql/system_catalog.h"
#include "types/context.h"
#include "types/value.h"

namespace kintsugi::coordinator {

// What a plan needs from the session that runs it. Arguments stay valid until the task ends.
class StatementHost {
 public:
  virtual ~StatementHost() = default;

  // RowSource::Kind::kSystemRelation.
  virtual Task<Result<RowBatch>> ReadSystemRelation(uint32_t relation_id) = 0;
  // Route::kRoutine, for one input row. Returns the routine's rows.
  virtual Task<Result<RowBatch>> CallRoutine(uint32_t routine_id,
                                             std::span<const types::ValueView> arguments) = 0;
  // Only plans that run users' code call the next three. `captured_rows` are as for
  // rpc::CapturedTable.
  virtual Task<Status> FireStatementTriggers(const sql::Plan& /*plan*/, bool /*is_before*/) {
    co_return MakeNoSessionError();
  }
  virtual Task<Status> FireRowTriggers(const sql::Plan& /*plan*/,
                                       std::string_view /*captured_rows*/) {
    co_return MakeNoSessionError();
  }
  // Rises with each effect of a routine that a rollback may not undo, such as a notice.
  virtual uint64_t GetIrreversibleEffectCount() const { return 0; }
  // The same without those that a statement may repeat within its transaction.
  virtual uint64_t GetUnrepeatableEffectCount() const { return 0; }
  // Whether a system relation or a host function has shown the schema since ClearCatalogRead().
  virtual bool HasReadCatalog() const { return false; }
  virtual void ClearCatalogRead() {}
  // Whether the plan runs even without a session lease.
  virtual bool RunsWithoutLease(const sql::Plan& /*plan*/) const { return false; }
  // The session's advisory locks outlive the result, which is null if there are none.
  virtual std::shared_ptr<void> ShareAdvisoryLocks() { return nullptr; }
  // The session's vertex in the wait-for graph. Zero keeps it out of the graph.
  virtual int32_t GetProcessId() const { return 0; }
  // Runs after each step but the last, and again if the statement restarts.
  virtual void NoteStepEnd(size_t /*step_index*/, uint64_t /*row_count*/) {}
  // A long step calls these on a background thread, while the session awaits the statement, and
  // never after the statement's task has ended or been destroyed.
  virtual types::HostFunctions* GetHostFunctions() = 0;
  virtual const sql::SystemCatalog& GetSystemCatalog() const = 0;

 private:
  static Status MakeNoSessionError() {
    return MakeError(sqlstate::kFeatureNotSupported, "a trigger cannot run outside a session");
  }
};

}  // namespace kintsugi::coordinator
