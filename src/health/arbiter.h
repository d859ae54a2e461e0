#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <set>
#include <string>
#include <string_view>
#include <vector>

#include "health/activation_backoff.h"
#include "health/decaying_value.h"
#include "health/observer_ring.h"
#include "health/quarantine.h"
#include "health/verdict.h"

namespace kintsugi::health {

// A longer time between two looks at the reports is a pause of this node, and counts against no
// other.
inline constexpr int64_t kMaxUpdateIntervalUs = 50'000;

// Decides from the observers' reports which workers are suspected, and which of those lose their
// placements. It does no I/O. See docs/failure-detection.md.
//
// A suspicion changes no epoch, so a false one costs nothing. A deactivation leaves shards on one
// placement, so it follows only once the cost of waiting exceeds a budget. The budget rises with
// the cost of other workers' recent symptoms that ended by themselves. Machines pause
// independently, so a silent rack is not waited for. A worker that stays slow at a low cost is
// drained instead, and so its shards keep all their placements.
//
// In a noisy cluster some worker is always the slowest, and removing it only adds load. So the
// budget then applies only to one uninterrupted silence, and any other symptom must last.
class Arbiter {
 public:
  // All timeouts and budgets are proportional to `failure_timeout_us`.
  explicit Arbiter(int64_t failure_timeout_us) : failure_timeout_us_(failure_timeout_us) {}

  // A worker that has restarted loses its history.
  void SetRing(ObserverRing ring);
  // Call it when the reports or the ring have changed, and periodically.
  void Update(const Reports& reports, int64_t now_us);
  // A peer has removed one of the worker's placements, perhaps without a verdict.
  void RecordLostPlacement(NodeId node_id, int64_t now_us);

  // The silence after which a worker removes a peer without a verdict. A verdict comes earlier.
  int64_t ComputePeerTimeoutUs() const;
  // For how long to wait for a silent or slow primary while no failover or write depends on it.
  int64_t ComputePrimaryTimeoutUs() const;
  // Requires a suspect. It is HEALTHY during the backoff.
  Symptom GetSymptom(NodeId node_id) const { return histories_.at(node_id).episode.symptom; }
  // Whether its observers agree on a silence, also one that is too short or too general for a
  // suspicion.
  bool IsSilent(NodeId node_id) const { return silent_ids_.contains(node_id); }
  // Whether workers on several machines of one rack are silent, which usually precedes its loss.
  bool IsAnyRackPartlySilent() const;
  // Whether several racks other than `excluded_rack` have had symptoms recently.
  bool IsClusterNoisy(std::string_view excluded_rack = {}) const;

  void set_has_degraded_shards(bool value) { has_degraded_shards_ = value; }
  void set_client_load(const ClientLoad& load) { client_load_ = load; }
  const ClientLoad& client_load() const { return client_load_; }
  const ObserverRing& ring() const { return ring_; }
  const Suspects& suspects() const { return suspects_; }

 private:
  // The time for which a worker has had any symptom without a break.
  struct Episode {
    bool IsSuspicious() const { return symptom != HEALTHY && !is_tentative; }

    Symptom symptom = HEALTHY;  // The latest.
    int64_t started_at_us = 0;
    double cost_us = 0;
    double slow_time_us = 0;  // Weighted by the severity.
    // Of the current silence, or zero.
    int64_t silence_us = 0;
    double silence_cost_us = 0;
    // One machine's short silence only adds to its cost, unless it has just had costly ones.
    bool is_tentative = false;
    bool has_stalled = false;
    bool is_deactivated = false;
    bool is_confirmed = false;
  };
  struct History {
    Episode episode;
    DecayingValue<2'000'000> recent_cost_us;  // Episodes in close succession add up.
    // Rises while waiting costs more than a drain may, and falls otherwise.
    double intolerable_time_us = 0;
    DecayingValue<120'000'000> peak_transient_cost_us;
    DecayingValue<30'000'000> active_slow_time_us;  // Weighted by the severity.
    DecayingValue<30'000'000> active_silent_time_us;
    bool needs_drain = false;  // It stays slow, at a cost that is too low for a deactivation.
    ActivationBackoff backoff;
    int64_t inactive_slow_time_us = 0;  // Of the current postponement, without long silences.
    Quarantine quarantine;
    bool is_chronic = false;
  };

  // Whether a worker is the cause of exhausted client sessions.
  enum class ExhaustionBlame { kNone, kPossible, kProbable };

  Conditions FindConditions(const Reports& reports) const;
  bool HasSymptom(NodeId node_id) const;
  bool MayBeTentative(const History& history) const;
  bool IsRecent(const Episode& episode) const;
  std::map<NodeId, RackSilence> FindRackSilences(Conditions conditions) const;
  void RecordSymptomTimes(const Conditions& conditions);
  // Drops the workers that are not suspected yet, if too many have the same kind of symptom.
  void IgnoreGeneralFaults(Conditions& conditions) const;
  void EndEpisodes(const Conditions& conditions, int64_t elapsed_us);
  void UpdateBudget();
  void ExtendEpisodes(const Conditions& conditions, int64_t elapsed_us);
  void ExtendEpisode(History& history, Condition condition, int64_t elapsed_us,
                     double request_share, ExhaustionBlame blame) const;
  bool ShouldDeactivate(NodeId node_id, const Condition& condition, RackSilence rack_silence) const;
  bool ShouldConfirm(const Episode& episode, RackSilence rack_silence) const;
  // Returns the number of workers outside `rack` that are up and have lost their placements, or
  // nothing if no shard waits for the repair of a worker outside it.
  std::optional<size_t> FindOtherRacksLoss(const std::string& rack) const;
  // Whether another rack is under repair, and the survivors could not carry this rack's load too.
  // Their slowness is then overload, and removing the slowest would add to it.
  bool AreSurvivorsOverloaded(NodeId node_id) const;
  // Whether workers that `request_share` of all requests need may stay active with `condition`
  // until their placements have been replaced.
  bool IsTolerableDuringDrain(const Condition& condition, double request_share) const;
  size_t GetMaxDrainedCount() const;
  void UpdateDrains();
  void UpdateVerdicts(int64_t elapsed_us);
  double ComputeRequestShare(size_t worker_count) const;
  double ComputeMinBudgetUs() const;

  const int64_t failure_timeout_us_;
  ObserverRing ring_;
  std::map<NodeId, History> histories_;  // Of the workers that have ever been suspected.
  Suspects suspects_;
  std::set<NodeId> silent_ids_;
  // The time of each rack's latest symptom, if that is recent.
  std::map<std::string, int64_t, std::less<>> symptom_times_us_;
  ClientLoad client_load_;
  double budget_us_ = 0;
  int64_t now_us_ = 0;
  bool has_degraded_shards_ = false;
};

}  // namespace kintsugi::health
