#include "metadata/primary/suspicion_tracker.h"

#include "common/log.h"
#include "common/probe.h"

namespace kintsugi::metadata {

SuspicionTracker::SuspicionTracker(PrimaryContext& context, const health::Reports& reports)
    : context_(context), reports_(reports) {
  UpdateWorkers();
  Update(/*has_degraded_shards=*/true);
}

void SuspicionTracker::UpdateWorkers() {
  std::vector<health::Arbiter::Worker> ring;
  for (const NodeId id : context_.GetPolicy().worker_ids()) {
    const Node& node = *context_.state().FindNode(id);
    ring.push_back({id, node.incarnation, node.rack, node.is_up});
  }
  arbiter_.SetWorkers(ring);
}

std::vector<NodeId> SuspicionTracker::Update(bool has_degraded_shards) {
  arbiter_.set_has_degraded_shards(has_degraded_shards);
  arbiter_.Update(reports_, context_.GetTimeUs());
  std::vector<NodeId> changed_ids;
  std::erase_if(context_.suspected_ids, [&](NodeId id) {
    if (arbiter_.suspects().contains(id)) return false;
    LOG_INFO("worker is no longer suspected", "worker", context_.state().GetNodeName(id));
    changed_ids.push_back(id);
    return true;
  });
  for (const auto& [id, symptom] : arbiter_.suspects()) {
    if (!context_.suspected_ids.insert(id).second) continue;
    KINTSUGI_PROBE("health.worker_suspected");
    LOG_INFO("worker is suspected", "worker", context_.state().GetNodeName(id), "symptom",
             health::Symptom_Name(symptom));
    context_.metrics.suspicions.Add();
    changed_ids.push_back(id);
  }
  if (!changed_ids.empty()) context_.policy.reset();
  context_.metrics.workers_suspected.Set(std::ssize(context_.suspected_ids));
  return changed_ids;
}

rpc::HealthConfig SuspicionTracker::MakeHealthConfig(NodeId worker_id) const {
  rpc::HealthConfig config;
  for (const NodeId id : arbiter_.GetObserverIds(worker_id)) {
    const Node& node = *context_.state().FindNode(id);
    rpc::NodeState& observer = *config.add_observers();
    observer.set_node_id(id);
    observer.set_incarnation(node.incarnation);
    observer.set_address(node.address);
  }
  config.mutable_suspected_node_ids()->Add(context_.suspected_ids.begin(),
                                           context_.suspected_ids.end());
  return config;
}

}  // namespace kintsugi::metadata
