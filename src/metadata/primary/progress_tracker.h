#pragma once

#include <map>
#include <set>
#include <vector>

#include "metadata/primary/context.h"

namespace kintsugi::metadata {

// Finds the nodes that send messages and still make no progress, this primary included. It keeps
// PrimaryContext::stalled_ids, unreachable_ids and partly_unreachable_ids current.
class ProgressTracker {
 public:
  struct Outcome {
    bool is_changed = false;            // One of the first two sets.
    std::vector<NodeId> recovered_ids;  // Workers whose disk no longer stalls.
  };

  explicit ProgressTracker(PrimaryContext& context)
      : context_(context), updated_at_us_(context.GetTimeUs()) {}

  void HandleAppliedReport(NodeId coordinator_id, const AppliedReport& report);
  // Whether it has stopped applying the log. Its session would hold up every other coordinator.
  bool IsCoordinatorStalled(NodeId coordinator_id) const;

  // Takes `is_disk_stalled` from `faults`, and sets `is_unreachable`.
  void HandleFaults(NodeId worker_id, rpc::WorkerFaults& faults);
  // Call it on every tick.
  Outcome Update();

  // Another voter has told the worker to connect to this primary.
  void HandleRedirect(NodeId worker_id);
  void HandleConnection(NodeId worker_id) { redirects_.erase(worker_id); }
  // Whether more workers reach only other voters than reach this primary, or a shard is unavailable
  // because one does.
  bool IsPrimaryIsolated() const;

 private:
  // For how long an applied index has stayed behind the primary's without a change.
  struct IndexClock {
    void Record(LogIndex applied_index, LogIndex primary_index, int64_t now_us);

    LogIndex index = 0;
    int64_t advanced_at_us = 0;
    int64_t stall_us = 0;
  };
  struct Coordinator {
    IndexClock control_loop;
    IndexClock sql_loops;
    bool is_stalled = false;
    std::vector<NodeId> silent_worker_ids;
  };
  struct Worker {
    bool is_disk_stalled = false;
    bool was_up = false;
    // For how long it has been down, or else silent to every coordinator.
    int64_t unreachable_us = 0;
    int64_t partly_unreachable_us = 0;
  };
  struct Redirects {
    int64_t first_at_us = 0;
    int64_t last_at_us = 0;
  };

  // Returns the number of coordinators with a session to which the worker is silent.
  size_t CountSilenceReports(NodeId worker_id) const;

  PrimaryContext& context_;
  std::map<NodeId, Coordinator> coordinators_;
  std::map<NodeId, Worker> workers_;
  std::map<NodeId, Redirects> redirects_;  // Since the worker last connected.
  int64_t updated_at_us_;
};

}  // namespace kintsugi::metadata
