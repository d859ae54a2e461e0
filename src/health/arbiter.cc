#include "health/arbiter.h"

#include <algorithm>
#include <string_view>
#include <utility>

#include "common/probe.h"

namespace kintsugi::health {
namespace {

// Budgets in failure timeouts of traffic: 0.05 s, 0.1 s, 0.3 s and 2.4 s by default.
constexpr double kBaseBudget = 1.0 / 6;
constexpr double kIdleBudget = 1.0 / 3;
constexpr double kMaxBudgetFromOneRack = 1;
constexpr double kMaxBudget = 8;
// Light traffic has a budget of this many requests, up to kIdleBudget.
constexpr double kMinBudgetRequestCount = 100;
constexpr double kBudgetPerTransientCost = 4;
// The share of all requests that may miss their latency target while a slow rack is drained.
constexpr double kMaxDrainCostRate = 0.02;
// From this cost rate above kMaxDrainCostRate, all time counts as intolerable.
constexpr double kFullyIntolerableCostRate = 0.3;

// Durations in failure timeouts.
constexpr int64_t kMaxSilence = 4;
constexpr double kMaxRackSilence = 0.5;
constexpr int64_t kMaxPeerTimeout = kMaxSilence + 1;
constexpr double kVerdictDelay = 1.0 / 3;
constexpr double kSlownessDetectionTime = 1.0 / 5;  // Observers need at least this long.
constexpr int64_t kMaxTransientEpisode = 10;
// A worker is chronically slow after this long as a deactivated suspect, or as an active one.
constexpr int64_t kMaxPostponement = 100;
constexpr int64_t kMaxSuspicion = 1000;
// Or once its recent episodes as an active worker add up to this. In a noisy cluster, the slowest
// machine is often another one a minute later.
constexpr int64_t kMinFlappingTime = 20;
constexpr int64_t kMinFlappingTimeIfNoisy = 50;
// A worker whose recent silences add up to this is likely to be silent together with another.
constexpr int64_t kMinUnstableTime = 2;
// A worker that answers, and is inactive for this long, is about to have its placements rebuilt.
constexpr int64_t kMinLastingSlowness = 6;
constexpr int64_t kMaxPauseOfSlowWorker = 2;
// The cluster is noisy while that many racks have had a symptom within this time. A larger one has
// more machines that an overload can slow down first, and loses less by waiting for one.
constexpr int64_t kNoiseWindowPerWorker = 5;
constexpr int64_t kMinNoiseWindow = 100;
constexpr size_t kMinNoisyRackCount = 2;
// Peers may act on a verdict after it has ended.
constexpr int64_t kMaxRemovalDelay = 1;

constexpr double kPlacementsPerRequest = 2;
// So that repairs and drains find other targets.
constexpr size_t kWorkersPerQuarantine = 10;

// A tenth of a small cluster, and nearly a quarter of a large one.
size_t ComputeMaxQuarantinedCount(size_t worker_count) {
  return worker_count < kWorkersPerQuarantine ? 0 : 1 + (worker_count - kWorkersPerQuarantine) / 4;
}

}  // namespace

void Arbiter::SetRing(ObserverRing ring) {
  std::erase_if(histories_, [&](const auto& entry) {
    const ObserverRing::Worker* worker = ring.FindWorker(entry.first);
    return worker == nullptr || worker->incarnation != ring_.FindWorker(entry.first)->incarnation;
  });
  std::erase_if(suspects_, [this](const auto& entry) { return !histories_.contains(entry.first); });
  std::erase_if(silent_ids_, [&](NodeId id) { return ring.FindWorker(id) == nullptr; });
  ring_ = std::move(ring);
}

void Arbiter::Update(const Reports& reports, int64_t now_us) {
  const int64_t elapsed_us =
      std::min(now_us - std::exchange(now_us_, now_us), kMaxUpdateIntervalUs);
  Conditions conditions = FindConditions(reports);
  std::map<NodeId, RackSilence> rack_silences = FindRackSilences(conditions);
  silent_ids_.clear();
  for (const auto& [id, condition] : conditions) {
    if (condition.IsSilent()) silent_ids_.insert(id);
  }
  RecordSymptomTimes(conditions);
  if (KINTSUGI_SAFETY_RULE("limit_suspects")) IgnoreGeneralFaults(conditions);
  EndEpisodes(conditions, elapsed_us);
  for (const auto& [id, condition] : conditions) {
    History& history = histories_[id];
    const bool is_rack_lost =
        rack_silences[id] ==
        (ring_.has_one_machine() ? RackSilence::kOneMachine : RackSilence::kSeveralMachines);
    history.episode.is_tentative =
        condition.symptom == SHORT_SILENCE && !is_rack_lost && MayBeTentative(history);
  }
  ExtendEpisodes(conditions, elapsed_us);
  UpdateBudget();
  UpdateDrains();
  for (const auto& [id, condition] : conditions) {
    Episode& episode = histories_[id].episode;
    if (episode.is_tentative) {
      episode.started_at_us = now_us;
      continue;
    }
    episode.is_deactivated =
        episode.is_deactivated || ShouldDeactivate(id, condition, rack_silences[id]);
    episode.is_confirmed |= episode.is_deactivated && ShouldConfirm(episode, rack_silences[id]);
  }
  UpdateVerdicts(elapsed_us);
}

void Arbiter::RecordLostPlacement(NodeId node_id, int64_t now_us) {
  if (ring_.FindWorker(node_id) == nullptr) return;
  ActivationBackoff& backoff = histories_[node_id].backoff;
  if (!backoff.WasActivatedAfter(now_us - kMaxRemovalDelay * failure_timeout_us_)) {
    backoff.RecordDeactivation(now_us);
  }
}

int64_t Arbiter::ComputePeerTimeoutUs() const {
  int64_t count = 1;
  for (; count < kMaxPeerTimeout; ++count) {
    const auto silence_us = static_cast<int64_t>((count - kVerdictDelay) * failure_timeout_us_);
    if (EstimateWaitingCostUs({SILENCE, silence_us}, silence_us, ComputeRequestShare(1),
                              client_load_) >= budget_us_) {
      break;
    }
  }
  return count * failure_timeout_us_;
}

int64_t Arbiter::ComputePrimaryTimeoutUs() const {
  return std::min(static_cast<int64_t>(budget_us_ / kBaseBudget),
                  kMaxTransientEpisode * failure_timeout_us_);
}

// An observer whose symptom ends in this update counts in it already. Otherwise two workers that
// each have a majority only without the other would be suspected alternately.
Conditions Arbiter::FindConditions(const Reports& reports) const {
  Conditions conditions =
      ring_.FindAgreedConditions(reports, [this](NodeId id) { return HasSymptom(id); });
  const auto has_recovered = [&](const auto& entry) {
    return entry.second.episode.IsSuspicious() && !conditions.contains(entry.first);
  };
  if (std::ranges::none_of(histories_, has_recovered)) return conditions;
  return ring_.FindAgreedConditions(
      reports, [&](NodeId id) { return HasSymptom(id) && conditions.contains(id); });
}

bool Arbiter::HasSymptom(NodeId node_id) const {
  const auto found = histories_.find(node_id);
  return found != histories_.end() && found->second.episode.IsSuspicious();
}

bool Arbiter::MayBeTentative(const History& history) const {
  return history.episode.symptom == HEALTHY
             ? history.recent_cost_us.GetValue(now_us_) < ComputeMinBudgetUs()
             : history.episode.is_tentative;
}

bool Arbiter::IsRecent(const Episode& episode) const {
  return now_us_ - episode.started_at_us < kMaxTransientEpisode * failure_timeout_us_;
}

bool Arbiter::IsAnyRackPartlySilent() const {
  std::map<std::string_view, std::string_view> hosts_by_rack;
  return std::ranges::any_of(silent_ids_, [&](NodeId id) {
    const ObserverRing::Worker& worker = *ring_.FindWorker(id);
    return worker.is_up &&
           hosts_by_rack.try_emplace(worker.rack, worker.host).first->second != worker.host;
  });
}

bool Arbiter::IsClusterNoisy(std::string_view excluded_rack) const {
  return symptom_times_us_.size() - symptom_times_us_.count(excluded_rack) >= kMinNoisyRackCount;
}

// A rack with a machine that keeps pausing needs more than a short silence.
std::map<NodeId, RackSilence> Arbiter::FindRackSilences(Conditions conditions) const {
  std::set<std::string_view> unstable_racks;
  for (const auto& [id, condition] : conditions) {
    const auto found = histories_.find(id);
    if (condition.IsSilent() && found != histories_.end() &&
        found->second.active_silent_time_us.GetValue(now_us_) >=
            kMinUnstableTime * failure_timeout_us_) {
      unstable_racks.insert(ring_.FindWorker(id)->rack);
    }
  }
  std::erase_if(conditions, [&](const auto& entry) {
    return entry.second.symptom == SHORT_SILENCE &&
           unstable_racks.contains(ring_.FindWorker(entry.first)->rack);
  });
  return ring_.FindSilentRackWorkers(conditions);
}

void Arbiter::RecordSymptomTimes(const Conditions& conditions) {
  for (const auto& [id, condition] : conditions) {
    const ObserverRing::Worker& worker = *ring_.FindWorker(id);
    if (worker.is_up) symptom_times_us_[worker.rack] = now_us_;
  }
  const int64_t window_us =
      std::max(kMinNoiseWindow, kNoiseWindowPerWorker * static_cast<int64_t>(ring_.size())) *
      failure_timeout_us_;
  std::erase_if(symptom_times_us_,
                [&](const auto& entry) { return now_us_ - entry.second > window_us; });
}

// Silence is judged by itself, so that slow machines elsewhere do not hide the loss of a rack.
void Arbiter::IgnoreGeneralFaults(Conditions& conditions) const {
  std::set<NodeId> reported_ids;
  for (const auto& [id, condition] : conditions) {
    if (condition.symptom != SHORT_SILENCE) reported_ids.insert(id);
  }
  const bool is_slowness_general = ring_.IsGeneralFault(reported_ids);
  const bool is_silence_general = ring_.IsGeneralSilence(silent_ids_);
  std::erase_if(conditions, [&](const auto& entry) {
    return (entry.second.IsSilent() ? is_silence_general : is_slowness_general) &&
           !HasSymptom(entry.first);
  });
}

void Arbiter::EndEpisodes(const Conditions& conditions, int64_t elapsed_us) {
  for (auto& [id, history] : histories_) {
    if (conditions.contains(id)) continue;
    history.intolerable_time_us = std::fdim(history.intolerable_time_us, elapsed_us);
    if (history.episode.symptom == HEALTHY) continue;
    const Episode episode = std::exchange(history.episode, {});
    if (!IsRecent(episode)) {
      history.peak_transient_cost_us = {};  // Its earlier episodes were signs of this failure.
    } else if (!episode.is_tentative) {
      history.peak_transient_cost_us.RecordPeak(
          std::min(episode.cost_us, kMaxBudget * failure_timeout_us_), now_us_);
    }
  }
}

// A worker's own episodes do not count, or one that keeps pausing would raise its own budget.
void Arbiter::UpdateBudget() {
  std::map<std::string_view, double> peaks_by_rack;
  for (const auto& [id, history] : histories_) {
    if (history.episode.symptom != HEALTHY) continue;
    double& peak_us = peaks_by_rack[ring_.FindWorker(id)->rack];
    peak_us = std::max(peak_us, history.peak_transient_cost_us.GetValue(now_us_));
  }
  double highest_us = 0;
  double second_highest_us = 0;
  for (const auto& [rack, peak_us] : peaks_by_rack) {
    second_highest_us = std::max(second_highest_us, std::min(highest_us, peak_us));
    highest_us = std::max(highest_us, peak_us);
  }
  budget_us_ = std::max(
      {ComputeMinBudgetUs(),
       std::min(kBudgetPerTransientCost * highest_us, kMaxBudgetFromOneRack * failure_timeout_us_),
       std::min(kBudgetPerTransientCost * second_highest_us, kMaxBudget * failure_timeout_us_)});
}

// The workers of a machine or a rack have one cause, and their requests wait together. Heartbeats
// do not show the queue of a worker that is short of CPU time, so exhausted sessions count against
// the most delayed rack. After another rack's failover they are its backlog, and each further
// deactivation would add to that. In a noisy cluster some rack is always the most delayed one,
// whatever has filled the sessions, so only its own requests count as late.
void Arbiter::ExtendEpisodes(const Conditions& conditions, int64_t elapsed_us) {
  struct Group {
    size_t worker_count = 0;
    int64_t delay_sum_us = 0;
  };
  std::map<std::string_view, Group> groups;
  int64_t max_delay_sum_us = 0;
  for (const auto& [id, condition] : conditions) {
    const Episode& episode = histories_[id].episode;
    if (episode.is_deactivated && !IsRecent(episode)) continue;
    Group& group = groups[ring_.FindWorker(id)->rack];
    ++group.worker_count;
    max_delay_sum_us = std::max(max_delay_sum_us, group.delay_sum_us += condition.delay_us);
  }
  for (const auto& [id, condition] : conditions) {
    const std::string& rack = ring_.FindWorker(id)->rack;
    const Group& group = groups[rack];
    ExhaustionBlame blame = ExhaustionBlame::kNone;
    if (client_load_.AreSessionsExhausted() && group.delay_sum_us == max_delay_sum_us &&
        !FindOtherRacksLoss(rack)) {
      blame = IsClusterNoisy(rack) ? ExhaustionBlame::kPossible : ExhaustionBlame::kProbable;
    }
    ExtendEpisode(histories_[id], condition, elapsed_us, ComputeRequestShare(group.worker_count),
                  blame);
  }
}

void Arbiter::ExtendEpisode(History& history, Condition condition, int64_t elapsed_us,
                            double request_share, ExhaustionBlame blame) const {
  Episode& episode = history.episode;
  if (std::exchange(episode.symptom, condition.symptom) == HEALTHY) {
    episode.started_at_us = now_us_;
    elapsed_us = condition.IsSilent()
                     ? 0
                     : static_cast<int64_t>(kSlownessDetectionTime * failure_timeout_us_);
  }
  episode.has_stalled |= condition.symptom == STALL;
  double cost_us = 0;
  if (condition.IsSilent()) {
    // A silence costs from its start, which precedes its first report.
    condition.delay_us = episode.silence_us =
        std::max(episode.silence_us + elapsed_us, condition.delay_us);
    cost_us =
        std::fdim(EstimateWaitingCostUs(condition, episode.silence_us, request_share, client_load_),
                  episode.silence_cost_us);
    episode.silence_cost_us += cost_us;
  } else {
    episode.silence_us = 0;
    episode.silence_cost_us = 0;
    cost_us = blame == ExhaustionBlame::kProbable
                  ? ComputeExhaustionCostUs(elapsed_us)
                  : EstimateWaitingCostUs(condition, elapsed_us, request_share, client_load_);
  }
  episode.cost_us += cost_us;
  if (blame == ExhaustionBlame::kProbable || !IsTolerableDuringDrain(condition, request_share)) {
    history.recent_cost_us.AddAmount(cost_us, now_us_);
  }

  const double severity = blame == ExhaustionBlame::kPossible ? 1 : condition.EstimateSeverity();
  episode.slow_time_us += elapsed_us * severity;
  if (!history.backoff.is_postponed()) {
    history.active_slow_time_us.AddAmount(elapsed_us * severity, now_us_);
    if (condition.IsSilent()) history.active_silent_time_us.AddAmount(elapsed_us, now_us_);
  }
  const double cost_rate = std::max(
      EstimateWaitingCostUs(condition, 1, request_share, client_load_), request_share * severity);
  const double weight =
      condition.delay_us >= failure_timeout_us_
          ? 1
          : std::min((cost_rate - kMaxDrainCostRate) / kFullyIntolerableCostRate, 1.0);
  history.intolerable_time_us =
      std::clamp<double>(history.intolerable_time_us + elapsed_us * weight, 0,
                         kMaxTransientEpisode * failure_timeout_us_);
}

bool Arbiter::ShouldDeactivate(NodeId node_id, const Condition& condition,
                               RackSilence rack_silence) const {
  if (!KINTSUGI_SAFETY_RULE("deactivate_by_cost")) return true;
  if (rack_silence == RackSilence::kSeveralMachines) return true;
  const bool is_rack_silent = rack_silence == RackSilence::kOneMachine;
  const History& history = histories_.at(node_id);
  const double cost_us = IsClusterNoisy(ring_.FindWorker(node_id)->rack)
                             ? history.episode.silence_cost_us
                             : history.recent_cost_us.GetValue(now_us_);
  const bool is_over_budget =
      cost_us >= (is_rack_silent ? ComputeMinBudgetUs() : budget_us_) ||
      history.episode.silence_us >=
          (is_rack_silent ? kMaxRackSilence : kMaxSilence) * failure_timeout_us_ ||
      history.intolerable_time_us >= kMaxTransientEpisode * failure_timeout_us_;
  if (!is_over_budget || condition.IsSilent()) return is_over_budget;
  // A worker that answers is waited for if new writes would otherwise be in only one rack.
  return !AreSurvivorsOverloaded(node_id) && ring_.HasWitnessCandidates(node_id, [this](NodeId id) {
    return HasSymptom(id) || suspects_.contains(id);
  });
}

// A confirmation aborts open transactions. A bulk load itself causes mild stalls for long.
bool Arbiter::ShouldConfirm(const Episode& episode, RackSilence rack_silence) const {
  const int64_t duration_us = now_us_ - episode.started_at_us;
  return rack_silence == RackSilence::kSeveralMachines ||
         std::min(episode.silence_us, duration_us) >= failure_timeout_us_ ||
         (!IsRecent(episode) &&
          (episode.symptom != STALL ||
           2 * episode.slow_time_us >= kMaxTransientEpisode * failure_timeout_us_));
}

std::optional<size_t> Arbiter::FindOtherRacksLoss(const std::string& rack) const {
  if (!has_degraded_shards_) return std::nullopt;
  const size_t postponed_count = std::ranges::count_if(suspects_, [&](const auto& entry) {
    if (!entry.second.is_activation_postponed) return false;
    const ObserverRing::Worker& worker = *ring_.FindWorker(entry.first);
    return worker.is_up && worker.rack != rack;
  });
  if (postponed_count == 0 && !ring_.HasDownWorkerOutside(rack)) return std::nullopt;
  return postponed_count;
}

bool Arbiter::AreSurvivorsOverloaded(NodeId node_id) const {
  const std::string& rack = ring_.FindWorker(node_id)->rack;
  const std::optional<size_t> postponed_count = FindOtherRacksLoss(rack);
  return postponed_count && ring_.IsLossLarge(rack, *postponed_count);
}

// The severity overestimates a delay far below the latency target, so it counts twice. See
// journal/draining-slow-workers.md.
bool Arbiter::IsTolerableDuringDrain(const Condition& condition, double request_share) const {
  const double cost_rate = EstimateWaitingCostUs(condition, 1, request_share, client_load_);
  const bool fills_sessions = cost_rate > request_share;
  return GetMaxDrainedCount() != 0 && !condition.IsSilent() && !fills_sessions &&
         condition.delay_us < failure_timeout_us_ &&
         cost_rate * condition.EstimateSeverity() <= kMaxDrainCostRate;
}

size_t Arbiter::GetMaxDrainedCount() const { return ring_.size() / kWorkersPerQuarantine; }

void Arbiter::UpdateDrains() {
  const auto threshold_us = static_cast<double>(kMinFlappingTime * failure_timeout_us_);
  size_t drained_count = 0;
  for (auto& [id, history] : histories_) {
    history.needs_drain =
        history.needs_drain && history.active_slow_time_us.GetValue(now_us_) >= threshold_us / 2;
    drained_count += history.needs_drain;
  }
  for (auto& [id, history] : histories_) {
    const Episode& episode = history.episode;
    if (drained_count >= GetMaxDrainedCount()) return;
    if (history.needs_drain || !episode.IsSuspicious()) continue;
    const double slow_time_us = history.active_slow_time_us.GetValue(now_us_);
    const bool is_lasting = episode.slow_time_us >= kMaxTransientEpisode * failure_timeout_us_ &&
                            !episode.is_deactivated;
    history.needs_drain = IsClusterNoisy(ring_.FindWorker(id)->rack)
                              ? slow_time_us >= kMinFlappingTimeIfNoisy * failure_timeout_us_
                              : slow_time_us >= threshold_us || is_lasting;
    drained_count += history.needs_drain;
  }
}

void Arbiter::UpdateVerdicts(int64_t elapsed_us) {
  suspects_.clear();
  size_t quarantined_count = 0;
  for (auto& [id, history] : histories_) {
    const Episode& episode = history.episode;
    const bool is_healthy = !episode.IsSuspicious();
    if (episode.is_deactivated) history.backoff.RecordDeactivation(now_us_);
    history.backoff.Update(is_healthy, now_us_);
    if (history.backoff.is_postponed() &&
        episode.silence_us < kMaxPauseOfSlowWorker * failure_timeout_us_)
      history.inactive_slow_time_us += elapsed_us;
    if (is_healthy && !history.backoff.is_postponed() && !history.needs_drain) {
      const bool was_drained = std::exchange(history.is_chronic, false) &&
                               !history.backoff.WasActivatedAfter(now_us_ - 1);
      if (std::exchange(history.inactive_slow_time_us, 0) >=
              kMinLastingSlowness * failure_timeout_us_ ||
          was_drained) {
        history.quarantine.Start(now_us_);
      }
      if (history.quarantine.IsActive(now_us_) &&
          ++quarantined_count <= ComputeMaxQuarantinedCount(ring_.size())) {
        suspects_[id] = {};
      }
      continue;
    }
    history.is_chronic |= history.needs_drain;
    history.is_chronic |=
        !is_healthy &&
        (history.backoff.GetPostponedTimeUs(now_us_) >= kMaxPostponement * failure_timeout_us_ ||
         now_us_ - episode.started_at_us >= kMaxSuspicion * failure_timeout_us_);
    suspects_[id] = {.is_recent = !is_healthy && IsRecent(episode),
                     .has_stalled = episode.has_stalled,
                     .is_deactivated = episode.is_deactivated,
                     .is_confirmed = episode.is_confirmed,
                     .is_silent = episode.is_deactivated && episode.silence_us != 0,
                     .is_activation_postponed = history.backoff.is_postponed(),
                     .is_chronic = history.is_chronic};
  }
}

double Arbiter::ComputeRequestShare(size_t worker_count) const {
  return std::min(1.0, kPlacementsPerRequest * worker_count / std::max<size_t>(ring_.size(), 1));
}

double Arbiter::ComputeMinBudgetUs() const {
  return std::clamp(
      kMinBudgetRequestCount * 1e6 / std::max<int64_t>(client_load_.statements_per_second, 1),
      kBaseBudget * failure_timeout_us_, kIdleBudget * failure_timeout_us_);
}

}  // namespace kintsugi::health
