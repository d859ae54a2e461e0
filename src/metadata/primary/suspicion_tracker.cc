#include "metadata/primary/suspicion_tracker.h"

#include "common/log.h"
#include "common/probe.h"

namespace kintsugi::metadata {
namespace {

// A worker's heartbeats take about 1% of a core. More workers on one machine get no observers.
constexpr int kMaxObservedWorkersPerMachine = 128;

std::string GetMachineName(const health::Arbiter::Worker& worker) {
  return worker.host.starts_with("127.") ? "localhost" : worker.host;
}

}  // namespace

SuspicionTracker::SuspicionTracker(PrimaryContext& context, const health::Reports& reports)
    : context_(context),
      reports_(reports),
      arbiter_(context.config.failure_timeout_ms * kMicrosecondsPerMillisecond) {
  UpdateWorkers();
  Update(/*has_degraded_shards=*/true);
}

void SuspicionTracker::UpdateWorkers() {
  std::vector<health::Arbiter::Worker> ring;
  for (const NodeId id : context_.GetPolicy().worker_ids()) {
    const Node& node = *context_.state().FindNode(id);
    ring.push_back(
        {id, node.incarnation, node.rack, node.is_up, std::string(health::GetHost(node.address))});
  }
  std::map<std::string, int> worker_counts;
  for (const health::Arbiter::Worker& worker : ring) ++worker_counts[GetMachineName(worker)];
  std::erase_if(ring, [&](const health::Arbiter::Worker& worker) {
    return worker_counts[GetMachineName(worker)] > kMaxObservedWorkersPerMachine;
  });
  arbiter_.SetWorkers(ring);
}

SuspicionTracker::Outcome SuspicionTracker::Update(bool has_degraded_shards) {
  const std::set<NodeId> previously_confirmed_ids = arbiter_.confirmed_ids();
  arbiter_.set_has_degraded_shards(has_degraded_shards);
  arbiter_.Update(reports_, context_.GetTimeUs());
  Outcome outcome;
  std::erase_if(context_.suspected_ids, [&](NodeId id) {
    if (arbiter_.suspects().contains(id)) return false;
    LOG_INFO("worker is no longer suspected", "worker", context_.state().GetNodeName(id));
    outcome.recovered_ids.push_back(id);
    outcome.is_changed = true;
    return true;
  });
  for (const auto& [id, symptom] : arbiter_.suspects()) {
    if (!context_.suspected_ids.insert(id).second) continue;
    KINTSUGI_PROBE("health.worker_suspected");
    LOG_INFO("worker is suspected", "worker", context_.state().GetNodeName(id), "symptom",
             health::Symptom_Name(symptom));
    context_.metrics.suspicions.Add();
    outcome.is_changed = true;
  }
  for (const NodeId id : arbiter_.confirmed_ids()) {
    if (previously_confirmed_ids.contains(id)) continue;
    LOG_INFO("suspicion is confirmed", "worker", context_.state().GetNodeName(id));
    outcome.is_changed = true;
  }
  if (outcome.is_changed) context_.policy.reset();
  context_.metrics.workers_suspected.Set(std::ssize(context_.suspected_ids));
  return outcome;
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
  config.mutable_confirmed_node_ids()->Add(arbiter_.confirmed_ids().begin(),
                                           arbiter_.confirmed_ids().end());
  config.mutable_stalled_node_ids()->Add(context_.stalled_ids.begin(), context_.stalled_ids.end());
  config.mutable_unreachable_node_ids()->Add(context_.unreachable_ids.begin(),
                                             context_.unreachable_ids.end());
  return config;
}

}  // namespace kintsugi::metadata
