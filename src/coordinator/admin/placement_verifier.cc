#include "coordinator/admin/placement_verifier.h"

#include <algorithm>

#include "common/log.h"
#include "coordinator/execution/dropped_groups.h"
#include "coordinator/execution/shard_requests.h"
#include "io/future.h"

namespace kintsugi::coordinator {
namespace {

constexpr int64_t kPollIntervalUs = kMicrosecondsPerSecond;
constexpr int64_t kMinRetryDelayUs = 5 * kMicrosecondsPerSecond;
constexpr int64_t kMaxRetryDelayUs = 86'400 * kMicrosecondsPerSecond;

}  // namespace

PlacementVerifier::PlacementVerifier(LoopContext& context) : context_(context) {
  tasks_.Spawn(WatchReports());
}

Task<> PlacementVerifier::WatchReports() {
  while (true) {
    const ShardId shard_id = FindNextShard();
    if (shard_id == 0) {
      co_await Sleep(context_.loop(), kPollIntervalUs);
      continue;
    }
    const Status status = co_await VerifyShard(shard_id);
    if (!status.ok()) {
      LOG_WARNING("cannot verify placements", "shard_id", shard_id, "reason", status.ToString());
    }
    Backoff& backoff = backoffs_[shard_id];
    backoff.delay_us = std::clamp(2 * backoff.delay_us, kMinRetryDelayUs, kMaxRetryDelayUs);
    backoff.end_time_us = context_.loop().GetMonotonicTimeUs() + backoff.delay_us;
  }
}

// It prefers a shard with fewer attempts, so that slow failures cannot starve the others.
ShardId PlacementVerifier::FindNextShard() const {
  const metadata::Snapshot& snapshot = *context_.snapshot();
  if (!context_.is_serving() || snapshot.primary_node_id != context_.metadata().node_id()) return 0;
  const int64_t now_us = context_.loop().GetMonotonicTimeUs();
  ShardId next_id = 0;
  int64_t min_delay_us = INT64_MAX;
  snapshot.observations.faults.Visit([&](const rpc::WorkerFaults& faults) {
    for (const ShardId shard_id : faults.unverified_shard_ids()) {
      if (min_delay_us == 0) return;
      const auto found = backoffs_.find(shard_id);
      const Backoff backoff = found != backoffs_.end() ? found->second : Backoff();
      if (now_us < backoff.end_time_us || backoff.delay_us >= min_delay_us) continue;
      const metadata::Shard* shard = snapshot.FindShard(shard_id);
      if (shard != nullptr && shard->IsActiveOn(faults.node_id()) && shard->members.HasFollower() &&
          shard->disputed_until_epoch != UINT64_MAX && !IsShardDropped(snapshot, *shard) &&
          snapshot.DescribeUnavailability(*shard).empty()) {
        next_id = shard_id;
        min_delay_us = backoff.delay_us;
      }
    }
  });
  return next_id;
}

Task<Status> PlacementVerifier::VerifyShard(ShardId shard_id) {
  rpc::Request request;
  request.set_shard_id(shard_id);
  request.mutable_verify();
  CO_ASSIGN_OR_RETURN(const rpc::Response response,
                      co_await CallShard(context_, std::move(request)));
  // A request to an erased shard counts as answered.
  if (response.is_consistent() || context_.snapshot()->FindShard(shard_id) == nullptr) {
    co_return Status();
  }
  metadata::Command command;
  command.mutable_placement_verdict()->set_shard_id(shard_id);
  const Result<metadata::CommandResult> result =
      co_await context_.metadata().Propose(std::move(command));
  LOG_ERROR("placements of an earlier version differ, so an operator must choose one", "shard_id",
            shard_id);
  co_return result.status();
}

}  // namespace kintsugi::coordinator
