#pragma once

#include <memory>
#include <vector>

#include "common/status.h"
#include "coordinator/execution/cancellation.h"
#include "coordinator/execution/row_sink.h"
#include "io/event_loop.h"
#include "io/task.h"
#include "rpc/data.pb.h"
#include "storage/execution/database.h"
#include "storage/reference/reference_snapshot.h"
#include "types/context.h"

namespace kintsugi::coordinator {

// A read-only statement for the coordinator's own SQLite.
struct LocalStatement {
  rpc::Statement statement;
  // Empty, or by input: if not null, the rows of an input that is too large for `statement`.
  std::vector<std::shared_ptr<const storage::InputBatches>> batched_inputs;
  std::shared_ptr<const storage::ReferenceSnapshot> references;
  types::HostFunctions* host_functions = nullptr;
};

// Runs one event loop's local statements. A statement runs on the loop until it exceeds a small
// budget, and then starts again on a background thread, with a connection of its own.
class LocalEngine {
 public:
  // Sorts and temporary tables overflow into `page_pool`.
  LocalEngine(EventLoop& loop, std::shared_ptr<storage::PagePool> page_pool);
  ~LocalEngine();

  // `sink` and `cancellation` may be null.
  Task<Status> Run(LocalStatement statement, RowSink* sink, Cancellation* cancellation);

 private:
  Task<Status> RunInBackground(LocalStatement statement, RowSink* sink, Cancellation* cancellation);
  Result<std::unique_ptr<storage::Database>> AcquireDatabase();
  void ReleaseDatabase(std::unique_ptr<storage::Database> database);

  EventLoop& loop_;
  std::shared_ptr<storage::PagePool> page_pool_;
  std::vector<std::unique_ptr<storage::Database>> idle_databases_;
};

}  // namespace kintsugi::coordinator
