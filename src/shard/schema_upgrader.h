#pragma once

#include <optional>

#include "shard/leader_context.h"

namespace kintsugi::shard {

// Brings a shard to the schema version that a statement was compiled for.
class SchemaUpgrader {
 public:
  explicit SchemaUpgrader(LeaderContext& context);

  // Returns a Step if the request cannot run at the current schema and reference versions.
  std::optional<Step> CheckVersions(PendingRequest& request);

 private:
  bool CanRunOnOldSchema(const PendingRequest& request) const;
  Step UpgradeSchema(PendingRequest& request);
  Step WaitForOutcome(PendingRequest& request, const rpc::PreparedTransaction& prepared);

  LeaderContext& context_;
  Host& host_;
  ShardStore& store_;
  ConnectionScheduler& scheduler_;
  EntryWriter& writer_;
  Responder& responder_;
  Lifetime lifetime_;
};

}  // namespace kintsugi::shard
