#include "worker/worker_health.h"

namespace kintsugi::worker {
namespace {

constexpr int64_t kDiskTestIntervalUs = 5 * kMicrosecondsPerMillisecond;
constexpr int64_t kTransactionHoldTimeoutUs = kMicrosecondsPerSecond;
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

WorkerHealth::WorkerHealth(replication::Host& host, EventLoop& probe_loop, ControlClient& control,
                           PeerNetwork& peers, PlacementTable& placements)
    : host_(host),
      peers_(peers),
      placements_(placements),
      monitor_(host.config(), host.loop(), probe_loop,
               {.on_announcement =
                    [&control](const health::Announcement& announcement) {
                      control.FollowPrimary(announcement.term(),
                                            {announcement.node_name(), announcement.address()});
                    }}),
      hold_timer_(host.loop()),
      disk_test_timer_(host.loop()) {}

void WorkerHealth::ApplyUpdate(const rpc::PrimaryMessage& update) {
  if (update.has_health() || !update.coordinators().empty()) UpdateTopology(update);
  if (update.has_health()) UpdateSuspects(update.health());
  if (suspects_.empty() || IsSuspected()) return;
  for (const rpc::ShardConfig& config : update.shards()) {
    shard::Placement* placement = placements_.FindAndPoll(config.shard_id());
    if (placement == nullptr) continue;
    const auto suspect = suspects_.find(placement->GetPeerNodeId());
    if (suspect == suspects_.end()) continue;
    placement->HandlePeerFailure(suspect->first, kSuspicionReason, suspect->second);
  }
}

void WorkerHealth::UpdateSuspects(const rpc::HealthConfig& config) {
  // Of two suspected workers, neither removes the other.
  const bool was_suspected = IsSuspected();
  const Suspects previous = was_suspected ? Suspects() : suspects_;
  suspects_.clear();
  for (const NodeId id : config.suspected_node_ids()) suspects_[id] = shard::Evidence::kSuspicion;
  for (const NodeId id : config.confirmed_node_ids()) suspects_[id] = shard::Evidence::kConfirmed;
  const Suspects current = IsSuspected() ? Suspects() : suspects_;

  TestDiskWhileSuspected();
  if (IsSuspected() != was_suspected) HoldNewTransactions(IsSuspected());
  placements_.VisitAll([&](shard::Placement& placement) {
    if (!current.contains(placement.GetPeerNodeId())) placement.HandlePeerRecovery();
    return false;
  });
  for (const auto& [node_id, evidence] : current) {
    if (previous.contains(node_id) && previous.at(node_id) == evidence) continue;
    peers_.FailPeer(node_id, kSuspicionReason, evidence);
  }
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
  monitor_.SetTopology(topology_);
}

void WorkerHealth::TestDiskWhileSuspected() {
  if (!IsSuspected()) return;
  host_.log().RequestSync();
  monitor_.NoteActivity();
  disk_test_timer_.Start(kDiskTestIntervalUs, [this] { TestDiskWhileSuspected(); });
}

}  // namespace kintsugi::worker
