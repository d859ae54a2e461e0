#pragma once

#include <map>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "rpc/schema_steps.h"
#include "shard/leader_context.h"
#include "shard/schema_upgrader.h"

namespace kintsugi::shard {

// Builds a shard's hidden indexes, one at a time, in logged slices between its other requests. A
// build ends with the leadership. The next leader sorts the table again, and adds what is missing.
class IndexBuilder {
 public:
  IndexBuilder(LeaderContext& context, SchemaUpgrader& schema_upgrader)
      : context_(context), schema_upgrader_(schema_upgrader) {}

  // BUILD_INDEX.
  Step RunRequest(PendingRequest& request);
  // Starts the next job. With `may_write` that may be a slice, which takes the connection.
  void Poll(bool may_write);
  // Ends the running build, if any, without an outcome.
  void StopBuild();
  bool is_building() const { return build_ != nullptr; }

 private:
  struct Build;
  using StepMaker = Status (*)(Build&, storage::Database&, rpc::SchemaSteps&);

  bool WasDropped(Build& build) const;
  bool MayRunSlice();
  Status CheckDiskSpace() const;
  void TakeSnapshot();
  void FetchEntries();
  // Makes and applies steps on the connection, in the background, and then logs them.
  void RunSlice(StepMaker make_steps);
  void LogSlice(rpc::LogEntry entry);
  void FinishBuild(Status status);

  LeaderContext& context_;
  Host& host_ = context_.host;
  ShardStore& store_ = context_.store;
  SchemaUpgrader& schema_upgrader_;
  std::shared_ptr<Build> build_;  // Shared with its job.
  // The entry counts or errors of finished builds, until a request takes them.
  std::map<std::string, Result<uint64_t>> outcomes_;
  std::vector<Lsn> unapplied_slice_lsns_;
  // When the next slice first found a long transaction resident.
  std::optional<int64_t> wait_start_time_us_;
  Lifetime lifetime_;
};

}  // namespace kintsugi::shard
