#pragma once

#include <optional>

#include "rpc/schema_steps.h"
#include "shard/leader_context.h"

namespace kintsugi::shard {

// Brings a shard to the schema version that a statement was compiled for.
class SchemaUpgrader {
 public:
  explicit SchemaUpgrader(LeaderContext& context);

  // Returns a Step if the request cannot run at the current schema and reference versions.
  std::optional<Step> CheckVersions(PendingRequest& request);
  // Applies a pending migration that drops a table, so that an idle shard returns its space too, or
  // that adds pages, while the disk still has room for them, or whose turn has come.
  // Returns whether it must be called again.
  bool ApplyPendingDrops();
  // Starts a migration to `version`, if one can start now. Fails if an earlier one has failed.
  Status MigrateWithoutRequest(uint64_t version);
  // Why the last migration was reverted, unless one has succeeded since.
  const Status& failure() const { return failure_.status; }

 private:
  // Requests that need the migration fail until `retry_time_us`, or until a version after `version`
  // arrives, which may cancel the step.
  struct Failure {
    Status status;
    uint64_t version = 0;
    int64_t retry_time_us = 0;
  };

  void InspectNewVersions();
  // Fails with 53100 if the first schema of a shard does not fit. Its reads need no schema.
  Status ReserveInitialSchema(const rpc::SchemaSteps& steps);
  void RevertMigration(const Status& status, uint64_t version, int64_t start_time_us);
  Step FailRequest(const PendingRequest& request);
  bool CanRunOnOldSchema(const PendingRequest& request) const;
  // `request` is null if no request needs `version`.
  Step UpgradeSchema(uint64_t version, PendingRequest* request);
  Step WaitForOutcome(PendingRequest& request, const rpc::PreparedTransaction& prepared);

  LeaderContext& context_;
  Host& host_;
  ShardStore& store_;
  ConnectionScheduler& scheduler_;
  EntryWriter& writer_;
  Responder& responder_;
  uint64_t inspected_version_ = 0;
  // Of those up to inspected_version_.
  uint64_t last_dropping_version_ = 0;
  uint64_t last_growing_version_ = 0;
  int64_t first_inspection_time_us_ = 0;  // Of the oldest pending one of those two.
  uint64_t due_version_ = 0;              // A migration to this version is no longer deferred.
  Failure failure_;
  storage::DiskReservation reservation_{store_.pool()->disk_budget()};  // While a job runs.
  Lifetime lifetime_;
};

}  // namespace kintsugi::shard
