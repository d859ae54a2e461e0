#include "metadata/primary/suspicion_tracker.h"

#include "common/log.h"
#include "common/probe.h"

namespace kintsugi::metadata {

SuspicionTracker::Outcome SuspicionTracker::Update() {
  const health::Arbiter& arbiter = context_.arbiter;
  const int64_t timeout_us = arbiter.ComputePeerTimeoutUs();
  Outcome outcome{.is_changed = verdicts_.peer_timeout_us() != timeout_us};
  verdicts_.set_peer_timeout_us(timeout_us);
  if (context_.suspects == arbiter.suspects()) return outcome;
  const health::Suspects previous = std::exchange(context_.suspects, arbiter.suspects());
  for (const auto& [id, verdict] : previous) {
    if (!context_.suspects.contains(id)) {
      LOG_INFO("worker is no longer suspected", "worker", context_.state().GetNodeName(id));
    } else if (!verdict.is_activation_postponed ||
               context_.GetVerdict(id).is_activation_postponed) {
      continue;
    }
    outcome.recovered_ids.push_back(id);
  }
  LogChanges(previous);
  outcome.is_changed |= UpdateVerdicts();
  context_.policy.reset();
  context_.metrics.workers_suspected.Set(std::ssize(context_.suspects));
  return outcome;
}

bool SuspicionTracker::UpdateVerdicts() {
  rpc::HealthConfig verdicts;
  verdicts.set_peer_timeout_us(verdicts_.peer_timeout_us());
  std::vector<NodeId> stalled_ids;
  for (const auto& [id, verdict] : context_.suspects) {
    if (verdict.has_stalled) stalled_ids.push_back(id);
    if (verdict.is_activation_postponed) verdicts.add_postponed_node_ids(id);
    if (verdict.is_deactivated) verdicts.add_deactivated_node_ids(id);
    if (verdict.is_confirmed) verdicts.add_confirmed_node_ids(id);
    if (verdict.is_silent) verdicts.add_silent_node_ids(id);
  }
  const bool is_changed = verdicts.SerializeAsString() != verdicts_.SerializeAsString() ||
                          stalled_ids != stalled_suspect_ids_;
  verdicts_ = std::move(verdicts);
  stalled_suspect_ids_ = std::move(stalled_ids);
  return is_changed;
}

void SuspicionTracker::LogChanges(const health::Suspects& previous) const {
  for (const auto& [id, verdict] : context_.suspects) {
    const std::string_view name = context_.state().GetNodeName(id);
    const std::string& symptom = health::Symptom_Name(context_.arbiter.GetSymptom(id));
    if (!previous.contains(id)) {
      KINTSUGI_PROBE("health.worker_suspected");
      LOG_INFO("worker is suspected", "worker", name, "symptom", symptom);
      context_.metrics.suspicions.Add();
    }
    const health::Verdict known = health::GetVerdict(previous, id);
    if (verdict.is_deactivated && !known.is_deactivated) {
      KINTSUGI_PROBE("health.worker_deactivated");
      LOG_WARNING("deactivating a worker's placements", "worker", name, "symptom", symptom);
    }
    if (verdict.is_activation_postponed && !verdict.is_deactivated &&
        (known.is_deactivated || !known.is_activation_postponed)) {
      LOG_INFO("postponing the activation of a worker's placements", "worker", name);
    }
    if (verdict.is_confirmed && !known.is_confirmed) {
      LOG_INFO("suspicion is confirmed", "worker", name);
    }
    if (verdict.is_chronic && !known.is_chronic) {
      LOG_WARNING("replacing the placements of a worker that stays slow", "worker", name, "symptom",
                  symptom);
    }
  }
}

rpc::HealthConfig SuspicionTracker::MakeHealthConfig(NodeId worker_id) const {
  rpc::HealthConfig config = verdicts_;
  for (const NodeId id : context_.arbiter.ring().GetObserverIds(worker_id)) {
    const Node& node = *context_.state().FindNode(id);
    rpc::NodeState& observer = *config.add_observers();
    observer.set_node_id(id);
    observer.set_incarnation(node.incarnation);
    observer.set_address(node.address);
  }
  config.set_is_suspected(std::ranges::binary_search(stalled_suspect_ids_, worker_id));
  config.mutable_stalled_node_ids()->Add(context_.stalled_ids.begin(), context_.stalled_ids.end());
  config.mutable_unreachable_node_ids()->Add(context_.unreachable_ids.begin(),
                                             context_.unreachable_ids.end());
  return config;
}

}  // namespace kintsugi::metadata
