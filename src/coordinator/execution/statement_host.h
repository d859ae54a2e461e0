#pragma once

#include <cstdint>
#include <memory>
#include <span>
#include <string>

#include "common/status.h"
#include "coordinator/execution/row_sink.h"
#include "io/task.h"
#include "rpc/data.pb.h"
#include "sql/plan.h"
#include "storage/reference_snapshot.h"
#include "types/context.h"
#include "types/value.h"

namespace kintsugi::coordinator {

struct ReferenceWriteResult {
  RowBatch rows;  // RETURNING.
  uint64_t changed_row_count = 0;
};

// What a plan needs from the session that runs it. Arguments stay valid until the task ends.
class StatementHost {
 public:
  virtual ~StatementHost() = default;

  // RowSource::Kind::kSystemRelation.
  virtual Task<Result<RowBatch>> ReadSystemRelation(uint32_t relation_id) = 0;
  // Route::kRoutine, for one input row. Returns the routine's rows.
  virtual Task<Result<RowBatch>> CallRoutine(uint32_t routine_id,
                                             std::span<const types::ValueView> arguments) = 0;
  // Route::kReferenceWrite. Outside a transaction, it commits the write.
  virtual Task<Result<ReferenceWriteResult>> WriteReferenceTable(const sql::Step& step,
                                                                 rpc::Statement statement) = 0;
  // The reference tables with the open transaction's uncommitted reference writes, or null if it
  // has none. While it is not null, a step on shards that writes or reads a reference table is
  // refused with 0A000.
  virtual std::shared_ptr<const storage::ReferenceSnapshot> GetUncommittedReferenceTables() = 0;
  // A long step calls these on a background thread, while the session awaits the statement, and
  // never after the statement's task has ended or been destroyed.
  virtual types::HostFunctions* GetHostFunctions() = 0;
};

}  // namespace kintsugi::coordinator
