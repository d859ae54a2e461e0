#include "health/arbiter.h"

#include <algorithm>
#include <set>
#include <utility>

#include "common/probe.h"
#include "io/event_loop.h"

namespace kintsugi::health {
namespace {

constexpr size_t kObserversPerSide = 2;
constexpr int kMinReportCount = 2;
constexpr size_t kWorkersPerExtraSuspect = 10;
constexpr int64_t kFailureTimeoutsToConfirmSlowness = 10;

// A worker that is slow only under load recovers as soon as it has lost its placements. So repeated
// suspicions outlast their reports, by a time that doubles.
constexpr int64_t kStablePeriodUs = 5 * kMicrosecondsPerSecond;
constexpr int kFirstExtendedSuspicion = 3;
constexpr int64_t kFirstExtensionUs = 250 * kMicrosecondsPerMillisecond;
constexpr int kMaxExtensionDoublings = 7;
// After this time its shards are being rebuilt elsewhere, so an early return would gain little.
constexpr int64_t kChronicSlowTimeUs = 2 * kMicrosecondsPerSecond;

bool IsSilence(Symptom symptom) { return symptom == SILENCE || symptom == SHORT_SILENCE; }

}  // namespace

int64_t Arbiter::Member::ComputeExtensionUs() const {
  const int doublings = slow_time_us >= kChronicSlowTimeUs && suspicion_count > 1
                            ? kMaxExtensionDoublings
                            : suspicion_count - kFirstExtendedSuspicion;
  return doublings < 0 ? 0 : kFirstExtensionUs << std::min(doublings, kMaxExtensionDoublings);
}

Symptom FindSymptom(const Datagram& datagram, NodeId node_id, Incarnation incarnation) {
  for (const Finding& finding : datagram.report().findings()) {
    if (finding.node_id() == node_id && finding.incarnation() == incarnation) {
      return finding.symptom();
    }
  }
  return HEALTHY;
}

void Arbiter::SetWorkers(const std::vector<Worker>& ring) {
  std::map<NodeId, Member> previous_members = std::exchange(members_, {});
  racks_with_down_workers_.clear();
  up_counts_by_rack_.clear();
  for (size_t index = 0; index < ring.size(); ++index) {
    const Worker& worker = ring[index];
    Member& member = members_[worker.node_id] = std::move(previous_members[worker.node_id]);
    if (member.worker.incarnation != worker.incarnation) member = {};
    member.worker = worker;
    up_counts_by_rack_[worker.rack] += worker.is_up;
    if (!worker.is_up) racks_with_down_workers_.insert(worker.rack);
    std::set<NodeId> observer_ids;
    for (size_t distance = 1; distance <= std::min(kObserversPerSide, ring.size() - 1);
         ++distance) {
      observer_ids.insert(ring[(index + distance) % ring.size()].node_id);
      observer_ids.insert(ring[(index + ring.size() - distance) % ring.size()].node_id);
    }
    member.observer_ids.assign(observer_ids.begin(), observer_ids.end());
  }
  std::erase_if(suspects_, [this](const auto& entry) { return !members_.contains(entry.first); });
}

std::vector<NodeId> Arbiter::GetObserverIds(NodeId node_id) const {
  const auto found = members_.find(node_id);
  return found == members_.end() ? std::vector<NodeId>() : found->second.observer_ids;
}

void Arbiter::Update(const Reports& reports, int64_t now_us) {
  const int64_t elapsed_us = now_us - std::exchange(updated_at_us_, now_us);
  std::map<NodeId, Symptom> agreed;
  for (const auto& [observer_id, datagram] : reports) {
    for (const Finding& finding : datagram.report().findings()) {
      const auto subject = members_.find(finding.node_id());
      if (subject == members_.end() || agreed.contains(subject->first)) continue;
      const Symptom symptom = FindAgreedSymptom(subject->second, reports);
      if (symptom == HEALTHY || (!IsSilence(symptom) && CountsOnlySilence(subject->second)))
        continue;
      agreed[subject->first] = symptom;
    }
  }
  const std::set<NodeId> silent_rack_ids = FindSilentRackWorkers(agreed);
  std::erase_if(agreed, [&](const auto& entry) {
    return entry.second == SHORT_SILENCE && !silent_rack_ids.contains(entry.first);
  });
  std::erase_if(suspects_, [&](const auto& entry) {
    return !agreed.contains(entry.first) && now_us >= members_.at(entry.first).suspected_until_us;
  });
  std::map<NodeId, Symptom> candidates = agreed;
  candidates.insert(suspects_.begin(), suspects_.end());
  const bool admits_suspects = IsWithinLimit(candidates) || !KINTSUGI_SAFETY_RULE("limit_suspects");
  for (const auto& [node_id, symptom] : agreed) {
    Member& member = members_.at(node_id);
    if (!suspects_.contains(node_id)) {
      if (!admits_suspects) continue;
      member.is_secondary_suspect = CountsOnlySilence(member);
      suspects_[node_id] = symptom;
      member.healthy_at_us = member.responsive_at_us = now_us;
      if (member.is_secondary_suspect) continue;
      if (now_us - member.suspected_until_us > kStablePeriodUs) {
        member.suspicion_count = 0;
        member.slow_time_us = 0;
      }
      ++member.suspicion_count;
    } else if (!IsSilence(symptom)) {
      member.slow_time_us += elapsed_us;
    }
    if (!member.is_secondary_suspect)
      member.suspected_until_us = now_us + member.ComputeExtensionUs();
  }
  ConfirmSuspects(agreed, now_us);
  for (const NodeId node_id : silent_rack_ids) {
    if (suspects_.contains(node_id)) confirmed_ids_.insert(node_id);
  }
}

std::set<NodeId> Arbiter::FindSilentRackWorkers(const std::map<NodeId, Symptom>& agreed) const {
  std::map<std::string, std::vector<NodeId>> silent_ids_by_rack;
  for (const auto& [node_id, symptom] : agreed) {
    const Worker& worker = members_.at(node_id).worker;
    if (worker.is_up && IsSilence(symptom)) silent_ids_by_rack[worker.rack].push_back(node_id);
  }
  std::set<NodeId> result;
  for (const auto& [rack, node_ids] : silent_ids_by_rack) {
    std::set<std::string_view> hosts;
    for (const NodeId node_id : node_ids) hosts.insert(members_.at(node_id).worker.host);
    if (hosts.size() > 1 && 2 * node_ids.size() > up_counts_by_rack_.at(rack)) {
      result.insert(node_ids.begin(), node_ids.end());
    }
  }
  return result;
}

void Arbiter::ConfirmSuspects(const std::map<NodeId, Symptom>& agreed, int64_t now_us) {
  std::erase_if(confirmed_ids_, [this](NodeId node_id) { return !suspects_.contains(node_id); });
  for (const auto& [node_id, first_symptom] : suspects_) {
    Member& member = members_.at(node_id);
    const auto symptom = agreed.find(node_id);
    if (symptom == agreed.end()) member.healthy_at_us = now_us;
    if (symptom == agreed.end() || !IsSilence(symptom->second)) member.responsive_at_us = now_us;
    if (now_us - member.responsive_at_us >= failure_timeout_us_ ||
        now_us - member.healthy_at_us >= kFailureTimeoutsToConfirmSlowness * failure_timeout_us_) {
      confirmed_ids_.insert(node_id);
    }
  }
}

Symptom Arbiter::FindAgreedSymptom(const Member& subject, const Reports& reports) const {
  const auto is_in_other_rack = [&](NodeId node_id) {
    return members_.at(node_id).worker.rack != subject.worker.rack;
  };
  const bool ignores_own_rack =
      std::ranges::count_if(subject.observer_ids, is_in_other_rack) >= kMinReportCount;
  int observer_count = 0;
  int report_count = 0;
  int silence_count = 0;
  Symptom agreed_symptom = HEALTHY;
  for (const NodeId observer_id : subject.observer_ids) {
    const Worker& observer = members_.at(observer_id).worker;
    if (!observer.is_up || suspects_.contains(observer_id)) continue;
    if (ignores_own_rack && !is_in_other_rack(observer_id)) continue;
    ++observer_count;
    const auto report = reports.find(observer_id);
    if (report == reports.end() || report->second.sender_incarnation() != observer.incarnation) {
      continue;
    }
    const Symptom symptom =
        FindSymptom(report->second, subject.worker.node_id, subject.worker.incarnation);
    silence_count += IsSilence(symptom);
    if (symptom == HEALTHY || symptom == SHORT_SILENCE) continue;
    ++report_count;
    agreed_symptom = symptom;
  }
  const auto is_agreed = [&](int count) {
    return KINTSUGI_SAFETY_RULE("observers_agree")
               ? count >= kMinReportCount && 2 * count > observer_count
               : count > 0;
  };
  if (is_agreed(report_count)) return agreed_symptom;
  return is_agreed(silence_count) ? SHORT_SILENCE : HEALTHY;
}

bool Arbiter::CountsOnlySilence(const Member& subject) const {
  if (suspects_.contains(subject.worker.node_id)) return subject.is_secondary_suspect;
  if (!has_degraded_shards_) return false;
  const std::string& rack = subject.worker.rack;
  return racks_with_down_workers_.size() > racks_with_down_workers_.count(rack) ||
         std::ranges::any_of(suspects_, [&](const auto& entry) {
           return members_.at(entry.first).worker.rack != rack;
         });
}

bool Arbiter::IsWithinLimit(const std::map<NodeId, Symptom>& suspects) const {
  std::map<std::string_view, size_t> counts_by_rack;
  size_t total_count = 0;
  size_t max_rack_count = 0;
  for (const auto& [node_id, symptom] : suspects) {
    const Worker& worker = members_.at(node_id).worker;
    if (!worker.is_up) continue;
    ++total_count;
    max_rack_count = std::max(max_rack_count, ++counts_by_rack[worker.rack]);
  }
  return total_count <= members_.size() / 2 &&
         total_count - max_rack_count <= members_.size() / kWorkersPerExtraSuspect;
}

}  // namespace kintsugi::health
