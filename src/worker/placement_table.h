#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/flat_hash_map.h>

#include <deque>
#include <memory>
#include <set>
#include <vector>

#include "io/working_set.h"
#include "repair/source.h"
#include "shard/placement.h"
#include "worker/decaying_peak.h"
#include "worker/scheduler.h"
#include "worker/shard_splitter.h"

namespace kintsugi::worker {

// Owns a worker's placements and their repair sources, and decides when each one is polled. An idle
// placement costs no time and holds no connection once it is the least recently used.
class PlacementTable {
 public:
  struct Handlers {
    Function<std::unique_ptr<repair::Source>(shard::Placement&, repair::OutdatedPlacements&)>
        create_source;
    Function<void(const rpc::RepairReport&)> on_repair_report;
    // Delays the erasure of a removed placement.
    Function<bool(ShardId)> needs_log;
    ShardSplitter::ImportHandler on_import;
  };

  PlacementTable(replication::Host& host, Scheduler& scheduler,
                 std::shared_ptr<storage::ShardDirectory> directory, Handlers handlers);

  shard::Placement* Find(ShardId shard_id);
  // Returns the placement, if there is one, and schedules its poll.
  shard::Placement* FindAndPoll(ShardId shard_id);
  // The same, and counts a request. Hundreds of scans may arrive together and each use its whole
  // work budget, so their polls have their own queue.
  shard::Placement* FindAndPollForRequest(ShardId shard_id, bool is_scan);
  // Returns the placement with the lowest shard id above `shard_id`, or null.
  shard::Placement* FindNext(ShardId shard_id);
  size_t size() const { return slots_.size(); }

  // Calls `visit` for each placement in shard order, and polls those for which it returns true.
  template <typename Visitor>
  void VisitAll(Visitor visit) {
    for (const auto& [shard_id, slot] : slots_) {
      if (visit(slot->placement)) SchedulePoll(shard_id);
    }
  }

  shard::Placement& Configure(const rpc::ShardConfig& config);
  // Ends the placement's role, and deletes its file and log records. `is_replaced` is false if
  // the shard itself has ended.
  void Remove(ShardId shard_id, bool is_replaced);
  // Ends the roles of all other shards, and keeps their files and logs until RemoveUnlisted().
  void UnlistAllExcept(const std::set<ShardId>& shard_ids);
  // Removes those of them that have not been configured since.
  void RemoveUnlisted();

  // Ends the placements' roles, destroys them, and leaves their data alone.
  void Clear();

  void SchedulePoll(ShardId shard_id);
  void SchedulePollAfterSync(ShardId shard_id);
  void SchedulePollAfterStoredPosition(ShardId shard_id);
  void NoteResize(ShardId shard_id) { resized_shard_ids_.insert(shard_id); }
  void NoteFileOpened(ShardId shard_id);

  // Returns how long the oldest placement waited for this sync, or zero.
  int64_t HandleSync(storage::SyncSequence sequence);
  int64_t GetPeakSyncWaitUs() const;
  void HandleStoredPosition(uint64_t position);
  void RunPolls();
  // Schedules the placements that wait for something. Returns whether there are any.
  bool Tick();
  // Schedules the placements that returned NextPoll::kOnHeartbeat, or whose deferral has ended.
  void ScheduleDeferredPolls();

  void FillInventory(rpc::Inventory& inventory) const;
  void AddRepairReports(rpc::WorkerMessage& message) const;
  // See rpc::Response::stopped_shard_ids.
  void AddStoppedShards(rpc::Response& response) const;
  void AddFaults(rpc::WorkerFaults& faults);
  // Adds the sizes of led shards that may have changed since the last call.
  void AddShardSizes(rpc::WorkerMessage& message);
  // Requires the report's loop_delay_us.
  void AddRequestRates(rpc::LoadReport& report);

 private:
  struct Slot {
    Slot(replication::Host& host, std::shared_ptr<storage::ShardDirectory> directory,
         ShardId shard_id, bool has_file)
        : placement(host, std::move(directory), shard_id, has_file) {}

    shard::Placement placement;
    WorkingSet poll_working_set;
    WorkingSet statement_working_set;
    int polls_until_working_set_update = 0;
    repair::OutdatedPlacements outdated_placements;
    std::unique_ptr<repair::Source> source;
    std::unique_ptr<ShardSplitter> splitter;
    uint32_t request_count = 0;  // Since the last AddRequestRates().
    double requests_per_second = 0;
    bool is_poll_scheduled = false;
    bool is_scan_scheduled = false;
    bool is_tick_scheduled = false;
    bool is_deferred = false;
    bool awaits_deferral = false;
    bool is_listed_as_open = false;
    int64_t last_release_time_us = 0;  // When it was last polled so that its file can close.
    bool is_removed = false;
    bool is_replaced = false;  // With `is_removed`.
    bool is_erased = false;
    bool is_failing_over = false;
  };
  // The led shards that have lost a placement, from their new configuration until all serve again.
  struct Failover {
    int shard_count = 0;
    int pending_count = 0;
    int64_t start_time_us = 0;
  };
  struct SyncWaiter {
    storage::SyncSequence sequence;
    ShardId shard_id;
    int64_t start_time_us;
  };

  Slot* FindSlot(ShardId shard_id);
  Slot& GetSlot(ShardId shard_id);
  // Moves `shard_ids` to `queue`, and returns whether that holds any.
  bool EnqueuePolls(std::vector<ShardId>& shard_ids, std::deque<ShardId>& queue);
  void PollSome(std::deque<ShardId>& queue, bool Slot::*is_queued);
  void Poll(ShardId shard_id, Slot& slot);
  void ScheduleNextPoll(ShardId shard_id, Slot& slot, replication::NextPoll next_poll);
  // With many placements, each request and poll finds its placement outside the CPU's caches.
  bool AreSlotsCold() const;
  void Prefetch(const Slot& slot, bool runs_statement) const;
  static void UpdateWorkingSets(Slot& slot);
  void StartFailover(Slot& slot);
  void CheckFailover(Slot& slot);
  void PollSource(ShardId shard_id, Slot& slot);
  void PollSplitter(ShardId shard_id, Slot& slot);
  void EndSplitter(ShardId shard_id, Slot& slot);
  bool IsMarkedAsRetired(ShardId shard_id) const;
  void RemoveRetirementMark(ShardId shard_id);
  // Returns false once the slot is destroyed.
  bool ContinueRemoval(ShardId shard_id, Slot& slot);
  void CloseUnusedFiles();

  replication::Host& host_;
  Scheduler& scheduler_;
  const std::shared_ptr<storage::ShardDirectory> directory_;
  Handlers handlers_;
  Metric& leader_count_;

  absl::btree_map<ShardId, std::unique_ptr<Slot>> slots_;
  absl::flat_hash_map<ShardId, Slot*> slot_index_;
  std::set<ShardId> unclaimed_file_shard_ids_;
  std::set<ShardId> unlisted_shard_ids_;

  std::deque<ShardId> poll_queue_;
  std::deque<ShardId> scan_queue_;
  // Polls for a tick have their own queue, so that thousands of them delay no request.
  std::deque<ShardId> tick_queue_;
  std::vector<ShardId> tick_shard_ids_;  // For the next tick.
  std::deque<ShardId> deferred_queue_;
  uint64_t polled_table_drop_count_ = 0;
  std::vector<ShardId> deferred_shard_ids_;           // For the next heartbeat.
  std::deque<std::vector<ShardId>> later_shard_ids_;  // For each of the following heartbeats.
  std::deque<SyncWaiter> sync_waiters_;
  DecayingPeak peak_sync_wait_;
  std::deque<std::pair<uint64_t, ShardId>> position_waiters_;  // By ascending position.
  std::deque<ShardId> open_shard_ids_;
  int64_t last_close_time_us_ = 0;
  std::set<ShardId> resized_shard_ids_;
  std::set<ShardId> unhealthy_shard_ids_;  // Those that AddFaults() may have to report.
  std::set<ShardId> source_shard_ids_;
  std::set<ShardId> splitter_shard_ids_;
  int64_t rate_time_us_ = 0;
  Failover failover_;
};

}  // namespace kintsugi::worker
