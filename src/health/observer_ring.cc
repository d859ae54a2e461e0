#include "health/observer_ring.h"

#include <algorithm>

#include "common/probe.h"

namespace kintsugi::health {
namespace {

constexpr size_t kObserversPerSide = 2;
constexpr int kMinReportCount = 2;
constexpr size_t kWorkersPerExtraSuspect = 10;

// The observers that report one kind of symptom.
struct Tally {
  void AddReport(const Condition& condition, bool is_observer_healthy) {
    ++total_count;
    if (!is_observer_healthy) return;
    ++healthy_count;
    delay_sum_us += condition.delay_us;
  }
  bool IsAgreed(int healthy_observer_count) const {
    return KINTSUGI_SAFETY_RULE("observers_agree")
               ? total_count >= kMinReportCount && 2 * healthy_count > healthy_observer_count
               : healthy_count > 0;
  }
  Condition MakeCondition(Symptom symptom) const { return {symptom, delay_sum_us / healthy_count}; }

  int total_count = 0;
  int healthy_count = 0;
  int64_t delay_sum_us = 0;
};

}  // namespace

Condition FindReportedCondition(const Reports& reports, NodeId observer_id,
                                Incarnation observer_incarnation, NodeId subject_id,
                                Incarnation subject_incarnation) {
  const auto report = reports.find(observer_id);
  if (report == reports.end() || report->second.sender_incarnation() != observer_incarnation) {
    return {};
  }
  for (const Finding& finding : report->second.report().findings()) {
    if (finding.node_id() == subject_id && finding.incarnation() == subject_incarnation) {
      return {finding.symptom(), finding.delay_us()};
    }
  }
  return {};
}

ObserverRing::ObserverRing(const std::vector<Worker>& workers) {
  const size_t count = workers.size();
  for (size_t index = 0; index < count; ++index) {
    const Worker& worker = workers[index];
    up_counts_by_rack_[worker.rack] += worker.is_up;
    if (!worker.is_up) racks_with_down_workers_.insert(worker.rack);
    has_one_machine_ &= worker.host == workers[0].host;
    std::set<NodeId> observer_ids;
    for (size_t distance = 1; distance <= std::min(kObserversPerSide, count - 1); ++distance) {
      observer_ids.insert(workers[(index + distance) % count].node_id);
      observer_ids.insert(workers[(index + count - distance) % count].node_id);
    }
    members_[worker.node_id] = {worker, {observer_ids.begin(), observer_ids.end()}};
  }
}

const ObserverRing::Worker* ObserverRing::FindWorker(NodeId node_id) const {
  const auto found = members_.find(node_id);
  return found == members_.end() ? nullptr : &found->second.worker;
}

std::vector<NodeId> ObserverRing::GetObserverIds(NodeId node_id) const {
  const auto found = members_.find(node_id);
  return found == members_.end() ? std::vector<NodeId>() : found->second.observer_ids;
}

Conditions ObserverRing::FindAgreedConditions(const Reports& reports,
                                              WorkerPredicate has_symptom) const {
  Conditions conditions;
  for (const auto& [observer_id, datagram] : reports) {
    for (const Finding& finding : datagram.report().findings()) {
      const auto subject = members_.find(finding.node_id());
      if (subject == members_.end() || conditions.contains(subject->first)) continue;
      conditions[subject->first] = FindAgreedCondition(subject->second, reports, has_symptom);
    }
  }
  std::erase_if(conditions, [](const auto& entry) { return entry.second.symptom == HEALTHY; });
  return conditions;
}

Condition ObserverRing::FindAgreedCondition(const Member& subject, const Reports& reports,
                                            WorkerPredicate has_symptom) const {
  const auto is_in_other_rack = [&](NodeId node_id) {
    return members_.at(node_id).worker.rack != subject.worker.rack;
  };
  const bool ignores_own_rack =
      std::ranges::count_if(subject.observer_ids, is_in_other_rack) >= kMinReportCount;
  int healthy_observer_count = 0;
  Tally faults;
  Tally silences;
  Symptom fault_symptom = HEALTHY;
  for (const NodeId observer_id : subject.observer_ids) {
    const Worker& observer = members_.at(observer_id).worker;
    if (!observer.is_up || (ignores_own_rack && !is_in_other_rack(observer_id))) continue;
    const bool is_healthy = !has_symptom(observer_id);
    healthy_observer_count += is_healthy;
    const Condition condition =
        FindReportedCondition(reports, observer_id, observer.incarnation, subject.worker.node_id,
                              subject.worker.incarnation);
    if (condition.IsSilent()) silences.AddReport(condition, is_healthy);
    if (condition.symptom == HEALTHY || condition.symptom == SHORT_SILENCE) continue;
    faults.AddReport(condition, is_healthy);
    if (is_healthy) fault_symptom = condition.symptom;
  }
  if (faults.IsAgreed(healthy_observer_count)) return faults.MakeCondition(fault_symptom);
  return silences.IsAgreed(healthy_observer_count) ? silences.MakeCondition(SHORT_SILENCE)
                                                   : Condition();
}

std::map<NodeId, RackSilence> ObserverRing::FindSilentRackWorkers(
    const Conditions& conditions) const {
  std::map<std::string, std::vector<NodeId>> silent_ids_by_rack;
  for (const auto& [node_id, condition] : conditions) {
    const Worker& worker = members_.at(node_id).worker;
    if (worker.is_up && condition.IsSilent()) silent_ids_by_rack[worker.rack].push_back(node_id);
  }
  std::map<NodeId, RackSilence> result;
  for (const auto& [rack, node_ids] : silent_ids_by_rack) {
    std::set<std::string_view> hosts;
    for (const NodeId node_id : node_ids) hosts.insert(members_.at(node_id).worker.host);
    if (node_ids.size() < 2 || 2 * node_ids.size() <= up_counts_by_rack_.at(rack)) continue;
    for (const NodeId node_id : node_ids) {
      result[node_id] = hosts.size() > 1 ? RackSilence::kSeveralMachines : RackSilence::kOneMachine;
    }
  }
  return result;
}

bool ObserverRing::IsGeneralFault(const std::set<NodeId>& node_ids) const {
  std::map<std::string_view, size_t> counts_by_rack;
  size_t total_count = 0;
  size_t max_rack_count = 0;
  for (const NodeId node_id : node_ids) {
    const Worker& worker = members_.at(node_id).worker;
    if (!worker.is_up) continue;
    ++total_count;
    max_rack_count = std::max(max_rack_count, ++counts_by_rack[worker.rack]);
  }
  return total_count > size() / 2 ||
         total_count - max_rack_count > size() / kWorkersPerExtraSuspect;
}

}  // namespace kintsugi::health
