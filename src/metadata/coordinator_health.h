#pragma once

#include "health/monitor.h"
#include "metadata/replicated_log.h"

namespace kintsugi::metadata {

// A coordinator's part in failure detection. The voting coordinators observe each other, replace a
// primary that is silent or slow, and tell the workers of its successor. All coordinators collect
// the workers' reports, so that a new primary can act on them at once.
class CoordinatorHealth {
 public:
  // `on_reports` runs after each change of reports().
  CoordinatorHealth(const NodeConfig& config, EventLoop& loop, EventLoop& probe_loop,
                    ReplicatedLog& log, Callback on_reports);

  const health::Reports& reports() const { return reports_; }
  void Tick(bool is_heartbeat_due);
  // Call it whenever Raft's role may have changed.
  void AnnounceCandidacy();

 private:
  void UpdateTopology();
  void SupervisePrimary();
  health::Symptom FindSymptom(const Node& observer, const Node& subject) const;

  const NodeConfig& config_;
  EventLoop& loop_;
  ReplicatedLog& log_;
  health::Monitor monitor_;
  health::Reports reports_;
  consensus::Term announced_term_ = 0;
  int64_t next_transfer_time_us_ = 0;
};

}  // namespace kintsugi::metadata
