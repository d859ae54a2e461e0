#include "coordinator/execution/cluster_snapshot.h"

#include <absl/algorithm/container.h>

#include <algorithm>
#include <iterator>
#include <optional>

#include "common/memory_account.h"
#include "common/probe.h"
#include "coordinator/execution/call_group.h"
#include "coordinator/execution/metadata_barrier.h"
#include "coordinator/execution/reference_visibility.h"
#include "coordinator/execution/shard_client.h"
#include "coordinator/schema/schema_service.h"

namespace kintsugi::coordinator {
namespace {

constexpr int64_t kRenewalIntervalUs = kMicrosecondsPerSecond;
// How long after the leaders' answers a snapshot waits for workers that are only followers.
constexpr int64_t kFollowerTimeoutUs = 20 * kMicrosecondsPerMillisecond;
constexpr int64_t kLockHolderTimeoutMs = 2000;
// A cutover takes milliseconds. After this, a read of its shard may lose the snapshot instead.
constexpr int64_t kCutoverTimeoutUs = 500 * kMicrosecondsPerMillisecond;
constexpr uint64_t kMinCheckedReferenceBytes = 1 << 20;

struct LeaderTarget {
  ShardId shard_id = 0;  // Any that the worker leads, or zero.
  std::vector<NodeId> follower_node_ids;
};

// The result is indexed by node id. Clears `is_complete` if it leaves a leader out.
std::vector<LeaderTarget> ListLeaders(const metadata::Snapshot& metadata,
                                      std::span<const ShardId> shard_ids, bool& is_complete) {
  std::vector<LeaderTarget> leaders;
  for (const ShardId shard_id : shard_ids) {
    const metadata::Shard* shard = metadata.FindShard(shard_id);
    const metadata::Node* node = shard ? metadata.FindNode(shard->leader().node_id) : nullptr;
    // Only a failover is worth waiting for, since the statement may never read this shard.
    if (node == nullptr || (!node->is_up && !shard->members.HasFollower())) {
      is_complete = false;
      continue;
    }
    if (node->id >= leaders.size()) leaders.resize(node->id + 1);
    LeaderTarget& leader = leaders[node->id];
    if (leader.shard_id == 0 || shard->members.HasFollower()) leader.shard_id = shard_id;
    for (const Member& follower : shard->members.followers()) {
      if (absl::c_linear_search(leader.follower_node_ids, follower.node_id)) continue;
      leader.follower_node_ids.push_back(follower.node_id);
    }
  }
  return leaders;
}

struct PreparedWrite {
  ShardId shard_id = 0;
  ShardId deciding_shard_id = 0;
};

void AddPreparedWrites(const rpc::Response& response, std::vector<PreparedWrite>& writes) {
  const int count =
      std::min(response.prepared_shard_ids_size(), response.deciding_shard_ids_size());
  for (int i = 0; i < count; ++i) {
    writes.push_back({response.prepared_shard_ids(i), response.deciding_shard_ids(i)});
  }
}

// Leaves out the shards that `called_ids` lead, and those whose workers are all down.
std::vector<ShardId> ListDecidingShards(const metadata::Snapshot& metadata,
                                        std::span<const PreparedWrite> writes,
                                        std::span<const ShardId> read_shard_ids,
                                        const std::set<NodeId>& called_ids) {
  const auto is_up = [&](const Member& placement) {
    const metadata::Node* node = metadata.FindNode(placement.node_id);
    return node != nullptr && node->is_up;
  };
  std::vector<ShardId> shard_ids;
  for (const PreparedWrite& write : writes) {
    const metadata::Shard* shard = metadata.FindShard(write.deciding_shard_id);
    if (shard != nullptr && !called_ids.contains(shard->leader().node_id) &&
        absl::c_any_of(shard->members.placements(), is_up) &&
        absl::c_linear_search(read_shard_ids, write.shard_id)) {
      shard_ids.push_back(shard->id);
    }
  }
  return shard_ids;
}

bool UsesAnyTable(const catalog::SchemaJob& job, std::span<const sql::TableAccess> tables) {
  return std::ranges::any_of(tables, [&](const sql::TableAccess& access) {
    return absl::c_linear_search(job.table_ids(), access.table_id);
  });
}

// Whether the job's resolver needs a shard that is unavailable.
bool IsUnresolvable(const metadata::Snapshot& snapshot, const catalog::SchemaJob& job) {
  return std::ranges::any_of(ListJobParticipants(snapshot, job), [&](ShardId id) {
    const metadata::Shard* shard = snapshot.FindShard(id);
    return shard != nullptr && !snapshot.DescribeUnavailability(*shard).empty();
  });
}

// A statement's table locks exclude a pending commit, but a transaction takes its locks later.
// It does not wait for an unavailable shard, and cannot read that job's tables instead.
bool IsAnyHalfCommitted(const metadata::Snapshot& metadata,
                        const ClusterSnapshot::OpenOptions& options) {
  return std::ranges::any_of(metadata.catalog->data().schema_jobs(), [&](const auto& job) {
    return IsHalfCommitted(job) &&
           (options.tables.empty() ? !IsUnresolvable(metadata, job)
                                   : !job.has_commit() && UsesAnyTable(job, options.tables));
  });
}

}  // namespace

bool IsHalfCommitted(const catalog::SchemaJob& job) {
  if (job.has_commit()) return KINTSUGI_SAFETY_RULE("snapshot_awaits_pending_commit");
  return catalog::GetPhase(job) == catalog::JOB_DECIDING &&
         KINTSUGI_SAFETY_RULE("snapshot_awaits_cascade");
}

bool HasUnpublishedCommit(const catalog::Catalog& catalog,
                          std::span<const sql::TableAccess> tables) {
  return std::ranges::any_of(catalog.data().schema_jobs(), [&](const auto& job) {
    return IsHalfCommitted(job) && UsesAnyTable(job, tables);
  });
}

bool HasCascade(const catalog::Catalog& catalog, std::span<const sql::TableAccess> tables) {
  return std::ranges::any_of(catalog.data().schema_jobs(), [&](const auto& job) {
    return !job.cascading_constraint_ids().empty() && (tables.empty() || UsesAnyTable(job, tables));
  });
}

ClusterSnapshot::ClusterSnapshot(LoopContext& context)
    : context_(context), renewal_timer_(context.loop()) {
  message_.set_id(context.shard_client().MakeSnapshotId());
}

Task<Status> ClusterSnapshot::Open(const OpenOptions& options) {
  KINTSUGI_CHECK(metadata_ == nullptr);
  tracks_writes_ = options.tracks_writes;
  // It will retain this version of the metadata, whichever coordinator writes the next one.
  if (options.tables.empty() ||
      context_.snapshot()->references->GetSizeBytes() >= kMinCheckedReferenceBytes) {
    CO_RETURN_IF_ERROR(CheckProcessMemory(0));
  }
  LogicalTime timestamp;
  if (options.is_export) {
    CO_RETURN_IF_ERROR(co_await PassBarrier(context_.metadata(), options.cancellation));
    message_.set_is_export(true);
  }
  // A statement that reads only the coordinator's reference tables needs no timestamp.
  if (!options.shard_ids.empty() || options.holds_shard_locks) {
    ScheduleRenewal();
    CO_ASSIGN_OR_RETURN(timestamp, co_await OpenOnAllPlacements(options));
    timestamp = std::max(timestamp, context_.shard_client().clock());
    CO_RETURN_IF_ERROR(co_await WaitForMetadata(context_, timestamp.metadata_index, options));
    if (!stopped_shard_ids_.empty()) {
      CO_RETURN_IF_ERROR(co_await WaitForCutovers(options));
      CO_RETURN_IF_ERROR(co_await WaitForMetadata(context_, timestamp.metadata_index, options));
    }
  }
  co_return co_await ChooseTimestamp(timestamp, options);
}

// A write whose sender has a later announcement is stamped above the timestamp. One whose sender
// has an announcement that is open in `metadata_` may be stamped below it, and still follow the
// announced write. So this excludes later writes, and then confirms that none had committed yet.
Task<Status> ClusterSnapshot::ChooseTimestamp(LogicalTime min_timestamp,
                                              const OpenOptions& options) {
  std::optional<metadata::AnnouncementDelay> delay;
  while (true) {
    metadata_ = context_.snapshot();
    exclusion_metadata_ = nullptr;
    std::max(min_timestamp, LogicalTime{metadata_->index, 0}).CopyTo(message_.mutable_timestamp());
    message_.set_reference_version(metadata_->reference_version);
    const ReferenceVisibility::LockIds ids =
        ListAnnouncements(*metadata_, options.tables, options.reference_column_mask);
    has_open_announcements_ = !ids.empty();
    // A restart would meet the same announcements.
    message_.set_prefers_restart(options.prefers_restart && ids.empty());
    if (ids.empty()) co_return Status();
    if (KINTSUGI_SAFETY_RULE("exclusion_precedes_barrier")) {
      CO_RETURN_IF_ERROR(co_await ExcludeLaterWrites(options));
    }
    Task<Status> barrier =
        context_.reference_visibility().WaitForAnnouncedWrites(ids, options.cancellation);
    CO_RETURN_IF_ERROR(co_await barrier);
    const metadata::Snapshot& latest = *context_.snapshot();
    if (latest.reference_version == metadata_->reference_version ||
        absl::c_all_of(ids, [&](metadata::LockId id) { return latest.FindLock(id) != nullptr; }) ||
        !KINTSUGI_SAFETY_RULE("snapshot_follows_barrier")) {
      co_return Status();
    }
    KINTSUGI_PROBE("coordinator.snapshot_overtaken_by_reference_write");
    if (IsAnyHalfCommitted(latest, options)) {
      delay.reset();  // The publication needs an announcement too.
      CO_RETURN_IF_ERROR(co_await WaitForMetadata(context_, 0, options));
    }
    // Each further attempt now ends one of the announcements that are open.
    if (!delay) delay.emplace(context_.metadata());
  }
}

Task<Status> ClusterSnapshot::ExcludeLaterWrites(const OpenOptions& options) {
  if (exclusion_metadata_ != nullptr) co_return Status();
  const LogicalTime timestamp = LogicalTime::FromMessage(message_.timestamp());
  context_.shard_client().AdvanceClock(timestamp.GetSuccessor());
  CO_ASSIGN_OR_RETURN(const LeaderAnswers answers, co_await CollectTimestamps(options));
  exclusion_metadata_ = context_.snapshot();
  excluding_node_ids_.clear();
  for (const auto& [node_id, open_timestamp] : answers.timestamps) {
    // A higher one answers a first OPEN_SNAPSHOT, which excludes nothing.
    if (open_timestamp <= timestamp) excluding_node_ids_.insert(node_id);
  }
  co_return Status();
}

void ClusterSnapshot::AttachRequest(rpc::Request& request) const {
  rpc::Snapshot& snapshot = *request.mutable_snapshot() = message_;
  if (has_open_announcements_ && exclusion_metadata_ != nullptr) {
    // The leader of a later shard, or in a later epoch, stamps all its writes above the snapshot.
    const metadata::Shard* shard = exclusion_metadata_->FindShard(request.shard_id());
    snapshot.set_may_have_unordered_writes(shard != nullptr &&
                                           !excluding_node_ids_.contains(shard->leader().node_id) &&
                                           KINTSUGI_SAFETY_RULE("skipped_leaders_refuse_snapshot"));
  }
  if (leaders_metadata_ == nullptr) return;
  if (const metadata::Shard* shard = leaders_metadata_->FindShard(request.shard_id())) {
    snapshot.set_leaders_metadata_index(leaders_metadata_->index);
    snapshot.set_opened_leader_epoch(shard->leader_epoch);
  }
}

void ClusterSnapshot::ReleaseWorkers() {
  renewal_timer_.Cancel();
  for (const NodeId id : worker_ids_) context_.shard_client().ReleaseSnapshot(id, message_.id());
  worker_ids_.clear();
}

Task<Result<LogicalTime>> ClusterSnapshot::OpenOnAllPlacements(const OpenOptions& options) {
  bool is_complete = true;
  const std::vector<LeaderTarget> leaders =
      ListLeaders(*context_.snapshot(), options.shard_ids, is_complete);
  Cancellation timeout;
  CallGroup group(context_.shard_client());
  for (const LeaderTarget& leader : leaders) {
    for (const NodeId id : leader.follower_node_ids) {
      if ((id < leaders.size() && leaders[id].shard_id != 0) || worker_ids_.contains(id)) continue;
      StartOpenCall(group, id, leader.shard_id, {.cancellation = &timeout, .node_id = id});
    }
  }
  CO_ASSIGN_OR_RETURN(const LeaderAnswers answers, co_await CollectTimestamps(options));
  leaders_metadata_ = answers.metadata;
  LogicalTime timestamp = answers.timestamp;
  if (!answers.deciding_shard_ids.empty()) {
    // A client may have seen such a transaction there, so its timestamp must be included.
    const OpenOptions decider_options{.shard_ids = answers.deciding_shard_ids,
                                      .cancellation = options.cancellation};
    CO_ASSIGN_OR_RETURN(const LeaderAnswers decider_answers,
                        co_await CollectTimestamps(decider_options));
    timestamp = std::max(timestamp, decider_answers.timestamp);
  }
  Timer timer(context_.loop());
  timer.Start(kFollowerTimeoutUs, [&timeout] {
    timeout.Cancel(MakeError(sqlstate::kQueryCanceled, "a follower did not open the snapshot"));
  });
  while (group.active_count() > 0) {
    ShardCall* call = co_await group.WaitForReadyCall();
    if (call->status().ok()) {
      timestamp = std::max(timestamp, LogicalTime::FromMessage(call->response().timestamp()));
    }
    group.Release(*call);
  }
  co_return timestamp;
}

void ClusterSnapshot::StartOpenCall(CallGroup& group, NodeId node_id, ShardId shard_id,
                                    const CallOptions& options) {
  worker_ids_.insert(node_id);
  ShardCall& call = group.Acquire();
  call.request().mutable_open_snapshot()->set_tracks_writes(tracks_writes_);
  call.request().set_shard_id(shard_id);
  call.request().mutable_snapshot()->set_id(message_.id());
  call.request().mutable_snapshot()->set_is_export(message_.is_export());
  call.Start(options);
}

Task<Result<ClusterSnapshot::LeaderAnswers>> ClusterSnapshot::CollectTimestamps(
    const OpenOptions& options) {
  LogicalTime timestamp;
  bool is_complete = true;
  std::set<NodeId> called_ids;
  std::map<NodeId, LogicalTime> timestamps;
  std::vector<PreparedWrite> prepared_writes;
  // A failover during one pass gives the next pass new leaders.
  for (metadata::LogIndex index = 0; index != context_.snapshot()->index;) {
    index = context_.snapshot()->index;
    const std::vector<LeaderTarget> leaders =
        ListLeaders(*context_.snapshot(), options.shard_ids, is_complete);
    CallGroup group(context_.shard_client());
    for (NodeId node_id = 0; node_id < leaders.size(); ++node_id) {
      if (leaders[node_id].shard_id == 0 || called_ids.contains(node_id)) continue;
      StartOpenCall(group, node_id, leaders[node_id].shard_id,
                    {.cancellation = options.cancellation,
                     .follower_node_ids = leaders[node_id].follower_node_ids});
    }
    while (group.active_count() > 0) {
      ShardCall* call = co_await group.WaitForReadyCall();
      CO_RETURN_IF_ERROR(GetCancellationStatus(options.cancellation));
      if (call->status().ok()) {
        const LogicalTime answer = LogicalTime::FromMessage(call->response().timestamp());
        timestamp = std::max(timestamp, answer);
        timestamps[call->node_id()] = answer;
        called_ids.insert(call->node_id());
        worker_ids_.insert(call->node_id());
        AddPreparedWrites(call->response(), prepared_writes);
        for (const ShardId id : call->response().stopped_shard_ids()) {
          if (absl::c_linear_search(options.shard_ids, id)) stopped_shard_ids_.push_back(id);
        }
      } else {
        KINTSUGI_PROBE("coordinator.snapshot_skips_worker");
        is_complete = false;
        called_ids.insert(std::ranges::find(leaders, ShardId(call->request().shard_id()),
                                            &LeaderTarget::shard_id) -
                          leaders.begin());
      }
      group.Release(*call);
    }
  }
  KINTSUGI_PROBE("coordinator.snapshot_opened");
  co_return LeaderAnswers{
      timestamp, is_complete ? context_.snapshot() : nullptr,
      ListDecidingShards(*context_.snapshot(), prepared_writes, options.shard_ids, called_ids),
      std::move(timestamps)};
}

Task<Status> ClusterSnapshot::WaitForMetadata(LoopContext& context, metadata::LogIndex index,
                                              const OpenOptions& options) {
  const int64_t start_time_us = context.loop().GetMonotonicTimeUs();
  while (true) {
    const metadata::Snapshot& metadata = *context.snapshot();
    const bool is_behind =
        metadata.index < index && KINTSUGI_SAFETY_RULE("snapshot_awaits_metadata");
    const bool is_half_committed = IsAnyHalfCommitted(metadata, options);
    if (!is_behind && !is_half_committed) co_return Status();
    const int64_t timeout_ms = is_half_committed && options.holds_shard_locks
                                   ? kLockHolderTimeoutMs
                                   : context.config().request_timeout_ms;
    if (context.loop().GetMonotonicTimeUs() - start_time_us >=
        timeout_ms * kMicrosecondsPerMillisecond) {
      co_return MakeError(
          sqlstate::kSerializationFailure, "could not take a snapshot within {} ms: {}", timeout_ms,
          is_half_committed ? "a reference write or schema change has not been published"
                            : "this coordinator's metadata is behind the workers'");
    }
    CO_RETURN_IF_ERROR(co_await context.WaitForMetadataChange(options.cancellation));
  }
}

Task<Status> ClusterSnapshot::WaitForCutovers(const OpenOptions& options) {
  const int64_t deadline_us = context_.loop().GetMonotonicTimeUs() + kCutoverTimeoutUs;
  const auto is_parent = [this](ShardId id) {
    const metadata::Shard* shard = context_.snapshot()->FindShard(id);
    return shard != nullptr && shard->split_role == metadata::SplitRole::kParent;
  };
  while (absl::c_any_of(stopped_shard_ids_, is_parent) &&
         context_.loop().GetMonotonicTimeUs() < deadline_us) {
    KINTSUGI_PROBE("coordinator.snapshot_awaits_cutover");
    CO_RETURN_IF_ERROR(co_await context_.WaitForMetadataChange(options.cancellation));
  }
  co_return Status();
}

void ClusterSnapshot::ScheduleRenewal() {
  renewal_timer_.Start(kRenewalIntervalUs, [this] {
    if (message_.is_export()) {
      // A repair may pass it on to any worker.
      context_.snapshot()->nodes.Visit([this](const metadata::Node& node) {
        if (node.role == NodeRole::kWorker && node.is_up) worker_ids_.insert(node.id);
      });
    }
    for (const NodeId id : worker_ids_) context_.shard_client().RenewSnapshot(id, message_.id());
    ScheduleRenewal();
  });
}

}  // namespace kintsugi::coordinator
