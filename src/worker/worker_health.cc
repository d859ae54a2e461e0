#include "worker/worker_health.h"

#include "worker/peer_removal.h"

namespace kintsugi::worker {
namespace {

constexpr int64_t kDiskTestIntervalUs = 5 * kMicrosecondsPerMillisecond;
constexpr int64_t kTransactionHoldTimeoutUs = kMicrosecondsPerSecond;
constexpr int64_t kBulkSyncWaitUs = kMicrosecondsPerSecond;
constexpr const char* kSuspicionReason = "its worker is suspected";

std::vector<health::Endpoint> MakeEndpoints(
    const google::protobuf::RepeatedPtrField<rpc::NodeState>& nodes) {
  std::vector<health::Endpoint> endpoints;
  for (const rpc::NodeState& node : nodes) {
    endpoints.push_back({node.node_id(), node.incarnation(), node.address()});
  }
  return endpoints;
}

}  // namespace

WorkerHealth::WorkerHealth(replication::Host& host, EventLoop& probe_loop, PeerNetwork& peers,
                           PlacementTable& placements)
    : host_(host),
      peers_(peers),
      placements_(placements),
      monitor_(host.config(), host.loop(), probe_loop, {.on_peer_stall = [this] { TestDisk(); }}),
      hold_timer_(host.loop()),
      disk_test_timer_(host.loop()) {}

void WorkerHealth::NoteActivity() {
  monitor_.NoteActivity();
  const storage::StatementLog& log = host_.log();
  if (bulk_writes_.Step({.now_us = host_.loop().GetMonotonicTimeUs(),
                         .unsynced_bytes = log.GetUnsyncedBytes(),
                         .last_sequence = log.GetLastSequence(),
                         .durable_sequence = log.GetDurableSequence(),
                         .is_suspected = is_suspected_})) {
    monitor_.SuppressStallsUntil(bulk_writes_.end_time_us());
  }
}

int64_t WorkerHealth::GetBulkSyncWaitUs() const {
  return host_.loop().GetMonotonicTimeUs() < bulk_writes_.end_time_us() ? kBulkSyncWaitUs : 0;
}

void WorkerHealth::ApplyUpdate(const rpc::PrimaryMessage& update) {
  if (update.has_health() || !update.coordinators().empty() ||
      topology_.worker_count != host_.cluster().worker_count) {
    UpdateTopology(update);
  }
  if (update.has_health()) {
    is_suspected_ = update.health().is_suspected();
    peer_timeout_us_ = update.health().peer_timeout_us();
    TestDiskWhileSuspected();
    UpdateDeactivations(update.health());
  }
  if (deactivations_.empty()) return;
  for (const rpc::ShardConfig& config : update.shards()) {
    shard::Placement* placement = placements_.FindAndPoll(config.shard_id());
    if (placement == nullptr) continue;
    for (const Member& peer : placement->peers().placements()) {
      const auto suspect = deactivations_.find(peer.node_id);
      if (suspect == deactivations_.end()) continue;
      placement->HandlePeerFailure(suspect->first, kSuspicionReason, suspect->second);
    }
  }
}

void WorkerHealth::UpdateDeactivations(const rpc::HealthConfig& config) {
  const NodeId own_id = host_.cluster().own_node_id;
  const Deactivations previous = std::exchange(deactivations_, {});
  for (const NodeId id : config.deactivated_node_ids()) {
    if (!MayRemovePeer(config, own_id, id)) continue;
    deactivations_[id] = absl::c_linear_search(config.confirmed_node_ids(), id)
                             ? shard::Evidence::kConfirmed
                             : shard::Evidence::kSuspicion;
  }

  const bool is_deactivated = absl::c_linear_search(config.deactivated_node_ids(), own_id);
  if (std::exchange(is_deactivated_, is_deactivated) != is_deactivated) {
    HoldNewTransactions(is_deactivated);
  }
  placements_.VisitAll([&](shard::Placement& placement) {
    const NodeId leader_id = placement.members().leader().node_id;
    if (!deactivations_.contains(leader_id)) placement.HandleLeaderRecovery();
    // A former placement may replace the leader through the witness.
    return !placement.is_active() && host_.cluster().HasNodeFailed(leader_id);
  });
  for (const auto& [node_id, evidence] : deactivations_) {
    if (previous.contains(node_id) && previous.at(node_id) == evidence) continue;
    if (!IsOnlyCatchingUp(node_id)) peers_.FailPeer(node_id, kSuspicionReason, evidence);
  }
}

bool WorkerHealth::IsOnlyCatchingUp(NodeId node_id) {
  bool is_target = false;
  bool is_awaited = false;
  placements_.VisitAll([&](shard::Placement& placement) {
    const replication::Replica* replica =
        placement.leader() == nullptr ? nullptr
                                      : placement.leader()->replicator().FindReplica(node_id);
    is_target |= replica != nullptr;
    is_awaited |=
        placement.peers().IsActiveOn(node_id) || (replica != nullptr && replica->is_required);
    return false;
  });
  return is_target && !is_awaited;
}

// Without heartbeats, no verdict would precede the timeout.
int64_t WorkerHealth::GetPeerTimeoutUs() const {
  return std::max(host_.config().failure_timeout_ms * kMicrosecondsPerMillisecond,
                  monitor_.IsObserved() ? peer_timeout_us_ : 0);
}

void WorkerHealth::HoldNewTransactions(bool should_hold) {
  placements_.VisitAll([&](shard::Placement& placement) {
    return placement.leader() != nullptr && placement.leader()->HoldNewTransactions(should_hold);
  });
  if (!should_hold) return hold_timer_.Cancel();
  hold_timer_.Start(kTransactionHoldTimeoutUs, [this] { HoldNewTransactions(false); });
}

void WorkerHealth::UpdateTopology(const rpc::PrimaryMessage& update) {
  if (update.is_complete()) {
    topology_.cluster_id = update.cluster_id();
    topology_.self = {update.node_id(), update.incarnation(), host_.config().advertise_address};
  }
  if (update.has_health()) topology_.peers = MakeEndpoints(update.health().observers());
  if (!update.coordinators().empty()) {
    topology_.report_recipients = MakeEndpoints(update.coordinators());
  }
  topology_.worker_count = host_.cluster().worker_count;
  monitor_.SetTopology(topology_);
}

void WorkerHealth::TestDisk() {
  host_.log().RequestSync();
  monitor_.NoteActivity();
}

void WorkerHealth::TestDiskWhileSuspected() {
  if (!is_suspected_) return;
  TestDisk();
  disk_test_timer_.Start(kDiskTestIntervalUs, [this] { TestDiskWhileSuspected(); });
}

}  // namespace kintsugi::worker
