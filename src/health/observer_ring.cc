#include "health/observer_ring.h"

#include <absl/container/btree_map.h>

#include <algorithm>
#include <utility>

#include "common/probe.h"

namespace kintsugi::health {
namespace {

constexpr size_t kObserversPerSide = 2;
constexpr int kMinReportCount = 2;
constexpr size_t kWorkersPerExtraSuspect = 10;
constexpr size_t kWorkersPerTolerableLoss = 5;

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

// What the counted observers report about one worker.
struct Tallies {
  void AddFinding(NodeId observer_id, const Finding& finding, bool is_observer_healthy) {
    if (std::exchange(last_observer_id, observer_id) == observer_id) return;
    const Condition condition{finding.symptom(), finding.delay_us()};
    if (condition.IsSilent()) silences.AddReport(condition, is_observer_healthy);
    if (condition.symptom == HEALTHY || condition.symptom == SHORT_SILENCE) return;
    faults.AddReport(condition, is_observer_healthy);
    if (!is_observer_healthy) return;
    fault_symptom = condition.symptom;
    if (!condition.IsSilent()) slowness_symptom = condition.symptom;
  }

  Tally faults;
  Tally silences;
  Symptom fault_symptom = HEALTHY;
  Symptom slowness_symptom = NETWORK_DELAY;
  NodeId last_observer_id;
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
    up_counts_by_zone_[worker.zone] += worker.is_up;
    up_counts_by_host_[worker.host] += worker.is_up;
    down_count_ += !worker.is_up;
    if (!worker.is_up) racks_with_down_workers_.insert(worker.rack);
    has_one_machine_ &= worker.host == workers[0].host;
    std::set<NodeId> observer_ids;
    for (size_t distance = 1; distance <= std::min(kObserversPerSide, count - 1); ++distance) {
      observer_ids.insert(workers[(index + distance) % count].node_id);
      observer_ids.insert(workers[(index + count - distance) % count].node_id);
    }
    members_[worker.node_id] = {worker, {observer_ids.begin(), observer_ids.end()}};
  }
  for (auto& [node_id, member] : members_) SelectCountedObservers(member);
}

void ObserverRing::SelectCountedObservers(Member& member) const {
  std::vector<NodeId>& ids = member.counted_observer_ids = member.observer_ids;
  for (const Domain domain : {&Worker::rack, &Worker::zone}) {
    const auto is_in_own_domain = [&](NodeId id) {
      return members_.at(id).worker.*domain == member.worker.*domain;
    };
    if (std::ssize(ids) - std::ranges::count_if(ids, is_in_own_domain) >= kMinReportCount) {
      std::erase_if(ids, is_in_own_domain);
    }
  }
  std::erase_if(ids, [this](NodeId id) { return !members_.at(id).worker.is_up; });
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
  absl::btree_map<NodeId, Tallies> tallies_by_subject;
  for (const auto& [observer_id, datagram] : reports) {
    const Worker* observer = FindWorker(observer_id);
    if (observer == nullptr || observer->incarnation != datagram.sender_incarnation()) continue;
    const bool is_healthy = !has_symptom(observer_id);
    for (const Finding& finding : datagram.report().findings()) {
      const auto subject = members_.find(finding.node_id());
      if (subject != members_.end() &&
          subject->second.worker.incarnation == finding.incarnation() &&
          std::ranges::count(subject->second.counted_observer_ids, observer_id) != 0) {
        tallies_by_subject[finding.node_id()].AddFinding(observer_id, finding, is_healthy);
      }
    }
  }
  Conditions conditions;
  for (const auto& [id, tallies] : tallies_by_subject) {
    if (tallies.faults.healthy_count + tallies.silences.healthy_count == 0) continue;
    const auto healthy_count = static_cast<int>(std::ranges::count_if(
        members_.at(id).counted_observer_ids, [&](NodeId other) { return !has_symptom(other); }));
    const bool is_silent = tallies.silences.IsAgreed(healthy_count);
    if (tallies.faults.IsAgreed(healthy_count)) {
      conditions[id] = tallies.faults.MakeCondition(is_silent ? tallies.fault_symptom
                                                              : tallies.slowness_symptom);
    } else if (is_silent) {
      conditions[id] = tallies.silences.MakeCondition(SHORT_SILENCE);
    }
  }
  return conditions;
}

std::map<NodeId, RackSilence> ObserverRing::FindSilentRackWorkers(
    const Conditions& conditions) const {
  std::map<NodeId, RackSilence> silences;
  AddSilentDomainWorkers(conditions, &Worker::rack, up_counts_by_rack_, silences);
  if (up_counts_by_zone_.size() > 1) {
    AddSilentDomainWorkers(conditions, &Worker::zone, up_counts_by_zone_, silences);
  }
  return silences;
}

void ObserverRing::AddSilentDomainWorkers(const Conditions& conditions, Domain domain,
                                          const std::map<std::string, size_t>& up_counts,
                                          std::map<NodeId, RackSilence>& silences) const {
  std::map<std::string, std::vector<NodeId>> silent_ids_by_domain;
  for (const auto& [node_id, condition] : conditions) {
    const Worker& worker = members_.at(node_id).worker;
    if (worker.is_up && condition.IsSilent())
      silent_ids_by_domain[worker.*domain].push_back(node_id);
  }
  for (auto& [name, node_ids] : silent_ids_by_domain) {
    std::map<std::string, size_t> counts_by_host;
    for (const NodeId node_id : node_ids) ++counts_by_host[members_.at(node_id).worker.host];
    if (counts_by_host.size() > 1) {
      std::erase_if(counts_by_host, [this](const auto& entry) {
        return 2 * entry.second <= up_counts_by_host_.at(entry.first);
      });
      std::erase_if(node_ids, [&](NodeId node_id) {
        return !counts_by_host.contains(members_.at(node_id).worker.host);
      });
    }
    if (node_ids.size() < 2 || 2 * node_ids.size() <= up_counts.at(name)) continue;
    for (const NodeId node_id : node_ids) {
      silences[node_id] =
          counts_by_host.size() > 1 ? RackSilence::kSeveralMachines : RackSilence::kOneMachine;
    }
  }
}

bool ObserverRing::ExceedsOneDomain(const std::set<NodeId>& node_ids, Domain domain) const {
  std::map<std::string_view, size_t> counts_by_domain;
  size_t total_count = 0;
  size_t max_domain_count = 0;
  for (const NodeId node_id : node_ids) {
    const Worker& worker = members_.at(node_id).worker;
    if (!worker.is_up) continue;
    ++total_count;
    max_domain_count = std::max(max_domain_count, ++counts_by_domain[worker.*domain]);
  }
  return total_count > size() / 2 ||
         total_count - max_domain_count > size() / kWorkersPerExtraSuspect;
}

bool ObserverRing::IsGeneralFault(const std::set<NodeId>& node_ids) const {
  return ExceedsOneDomain(node_ids, &Worker::rack);
}

bool ObserverRing::IsGeneralSilence(const std::set<NodeId>& node_ids) const {
  return ExceedsOneDomain(node_ids, up_counts_by_zone_.size() > 1 ? &Worker::zone : &Worker::rack);
}

// As in metadata::ChooseWitness(), the worker's own rack counts if most of its others are usable.
bool ObserverRing::HasWitnessCandidates(NodeId node_id, WorkerPredicate is_suspected) const {
  const std::string& own_rack = FindWorker(node_id)->rack;
  std::set<std::string_view> other_racks;
  int own_rack_balance = 0;
  for (const auto& [id, member] : members_) {
    if (id == node_id) continue;
    const bool is_usable = member.worker.is_up && !is_suspected(id);
    if (member.worker.rack == own_rack) {
      own_rack_balance += is_usable ? 1 : -1;
    } else if (is_usable && other_racks.insert(member.worker.rack).second &&
               other_racks.size() > 1) {
      return true;
    }
  }
  return own_rack_balance > 0;
}

bool ObserverRing::IsLossLarge(const std::string& rack, size_t other_count) const {
  return down_count_ + up_counts_by_rack_.at(rack) + other_count >
         size() / kWorkersPerTolerableLoss;
}

}  // namespace kintsugi::health
