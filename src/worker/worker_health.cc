#include "worker/worker_health.h"

namespace kintsugi::worker {
namespace {

constexpr int64_t kDiskTestIntervalUs = 5 * kMicrosecondsPerMillisecond;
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
      disk_test_timer_(host.loop()) {}

void WorkerHealth::ApplyUpdate(const rpc::PrimaryMessage& update) {
  if (update.has_health() || !update.coordinators().empty()) UpdateTopology(update);
  if (update.has_health()) {
    // Of two suspected workers, neither removes the other.
    const std::set<NodeId> handled_ids = IsSuspected() ? std::set<NodeId>() : suspected_ids_;
    const auto& node_ids = update.health().suspected_node_ids();
    suspected_ids_ = {node_ids.begin(), node_ids.end()};
    TestDiskWhileSuspected();
    for (const NodeId node_id : suspected_ids_) {
      if (IsSuspected() || handled_ids.contains(node_id)) continue;
      peers_.FailPeer(node_id, kSuspicionReason);
    }
  }
  if (suspected_ids_.empty() || IsSuspected()) return;
  for (const rpc::ShardConfig& config : update.shards()) {
    shard::Placement* placement = placements_.FindAndPoll(config.shard_id());
    if (placement == nullptr || !suspected_ids_.contains(placement->GetPeerNodeId())) continue;
    placement->HandlePeerFailure(placement->GetPeerNodeId(), kSuspicionReason);
  }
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
