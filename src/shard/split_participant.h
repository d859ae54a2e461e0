#pragma once

#include <memory>
#include <optional>

#include "common/function.h"
#include "rpc/control.pb.h"
#include "shard/leader_context.h"
#include "shard/row_router.h"
#include "shard/schema_upgrader.h"

namespace kintsugi::shard {

// A leader's part in a split, as the parent, a child or the retired parent. The ShardSplitter of
// the same worker drives the first two.
class SplitParticipant {
 public:
  SplitParticipant(LeaderContext& context, SchemaUpgrader& schema_upgrader)
      : context_(context), schema_upgrader_(schema_upgrader) {}

  void Configure(const rpc::ShardConfig& config, bool is_new_epoch);
  void Poll(bool may_write);
  bool has_work() const { return required_version_ != 0 || import_ != nullptr; }
  // Why a migration or an import has failed in this epoch.
  const Status& failure() const { return failure_; }
  // Of this leadership, which a fault may end before an import is logged.
  uint64_t logged_import_count() const { return logged_import_count_; }

  // Makes the next polls migrate the shard.
  void RequireSchemaVersion(uint64_t version);
  // Makes the next polls apply and log the changes. Requires !has_work().
  void StartImport(uint64_t schema_version, RowImport import);

  // While set, the parent starts no long write that can wait without holding a lock.
  void HoldLongWrites(bool should_hold);
  bool holds_long_writes() const { return holds_long_writes_; }
  // Returns a Step if the WRITE `request` is one of those.
  std::optional<Step> InterceptLongWrite(PendingRequest& request);
  // The parent's last entry that may take long to import, or zero.
  Lsn GetLastLargeLsn() const { return context_.writer.last_large_lsn(); }

  // The parent then logs nothing until its epoch ends, but still serves reads.
  void NoteFinalLog();
  bool has_final_log() const { return has_final_log_; }
  // The parent then runs no request until its epoch ends, because its children may be serving.
  void Stop();
  bool is_stopped() const { return is_stopped_; }

  bool is_retired() const { return retirement_index_ != 0; }
  // Returns a Step for a request that a retired shard does not run as usual. It keeps answering
  // repeated writes, questions about its decisions, and the reads of earlier snapshots.
  // `has_running_reads` keeps it from being erased.
  std::optional<Step> InterceptRequest(const PendingRequest& request, bool has_running_reads);

 private:
  bool IsEarlierSnapshotRead(const PendingRequest& request) const;
  void RunImport();
  void LogImport(RowImport import);

  LeaderContext& context_;
  SchemaUpgrader& schema_upgrader_;
  Host& host_ = context_.host;
  ShardStore& store_ = context_.store;
  uint64_t required_version_ = 0;
  std::shared_ptr<RowImport> import_;
  Status failure_;
  uint64_t logged_import_count_ = 0;
  bool holds_long_writes_ = false;
  bool has_final_log_ = false;
  bool is_stopped_ = false;
  // Of the SnapshotRegistry at the last Stop(). No child had a write when those snapshots began.
  uint64_t last_snapshot_number_ = 0;
  uint64_t retirement_index_ = 0;
  Lifetime lifetime_;
};

}  // namespace kintsugi::shard
