#include "worker/placement_table.h"

#include <algorithm>

#include "common/log.h"
#include "common/shrinkable_limit.h"
#include "common/work_meter.h"
#include "worker/control_client.h"

namespace kintsugi::worker {
namespace {

// These bound the time for which one flush holds the event loop.
const ShrinkableLimit<size_t> kMaxPollsPerFlush("placement_table.max_polls_per_flush", 256, 1);
constexpr int64_t kMaxPollingTimeUs = 2 * kMicrosecondsPerMillisecond;
constexpr int64_t kMaxPollingWork = 200'000;
constexpr size_t kMaxCloseAttemptCount = 16;
// While shards wait for memory to open their files.
constexpr size_t kMaxUrgentCloseAttemptCount = 64;
constexpr size_t kResumedOpensPerTick = 8;
constexpr size_t kMaxWarmSlotCount = 32;
constexpr int kPollsPerWorkingSetUpdate = 64;
constexpr double kRateWeight = 0.5;
// The primary moves no leadership away from a worker with a shorter delay.
constexpr uint32_t kMinShardReportDelayUs = 500;

// An empty log under this id plus a shard's marks the shard as retired, in case the metadata loses
// its split.
constexpr ShardId kFirstRetirementMarkId = uint32_t{1} << 30;

bool IsHealthy(shard::Placement& placement) {
  const replication::PlacementHealth& health = placement.store().health();
  return placement.is_active() && health.fault().ok() && health.recovery_fault().ok() &&
         (placement.leader() == nullptr || placement.leader()->migration_failure().ok());
}

}  // namespace

PlacementTable::PlacementTable(replication::Host& host, Scheduler& scheduler,
                               std::shared_ptr<storage::ShardDirectory> directory,
                               Handlers handlers)
    : host_(host),
      scheduler_(scheduler),
      directory_(std::move(directory)),
      handlers_(std::move(handlers)),
      leader_count_(host.loop().metrics().AddGauge("kintsugi_worker_leaders",
                                                   "Shards that this worker leads.")),
      unclaimed_file_shard_ids_(directory_->initial_shard_ids().begin(),
                                directory_->initial_shard_ids().end()) {}

shard::Placement* PlacementTable::Find(ShardId shard_id) {
  Slot* slot = FindSlot(shard_id);
  return slot == nullptr ? nullptr : &slot->placement;
}

shard::Placement* PlacementTable::FindAndPoll(ShardId shard_id) {
  Slot* slot = FindSlot(shard_id);
  if (slot == nullptr) return nullptr;
  Prefetch(*slot, /*runs_statement=*/false);
  SchedulePoll(shard_id);
  return &slot->placement;
}

shard::Placement* PlacementTable::FindAndPollForRequest(ShardId shard_id, bool is_scan) {
  Slot* slot = FindSlot(shard_id);
  if (slot == nullptr) return nullptr;
  Prefetch(*slot, /*runs_statement=*/true);
  ++slot->request_count;
  if (!std::exchange(is_scan ? slot->is_scan_scheduled : slot->is_poll_scheduled, true)) {
    (is_scan ? scan_queue_ : poll_queue_).push_back(shard_id);
  }
  scheduler_.RequestFlush();
  return &slot->placement;
}

shard::Placement* PlacementTable::FindNext(ShardId shard_id) {
  const auto next = slots_.upper_bound(shard_id);
  return next == slots_.end() ? nullptr : &next->second->placement;
}

shard::Placement& PlacementTable::Configure(const rpc::ShardConfig& config) {
  const ShardId shard_id = config.shard_id();
  Slot& slot = GetSlot(shard_id);
  slot.is_removed = slot.is_erased = false;
  slot.polls_until_working_set_update = 0;
  unlisted_shard_ids_.erase(shard_id);
  if (config.epoch() != slot.placement.config().epoch()) EndSplitter(shard_id, slot);
  const size_t previous_count = slot.placement.members().placements().size();
  slot.placement.Configure(config);
  if (slot.placement.leader() != nullptr &&
      slot.placement.members().placements().size() < previous_count) {
    StartFailover(slot);
  }
  if (config.retirement_index() != 0 && !IsMarkedAsRetired(shard_id)) {
    host_.log().Reset(kFirstRetirementMarkId + shard_id, /*lsn=*/0, /*epoch=*/0);
  } else if (config.retirement_index() == 0 && slot.placement.is_active() &&
             !config.is_distrusted()) {
    RemoveRetirementMark(shard_id);  // An operator has accepted the loss of its children.
  }
  // An empty log distinguishes a shard that was never written from a deleted copy.
  if (slot.placement.is_active() && !config.is_distrusted() && slot.placement.store().is_loaded() &&
      !host_.log().GetRange(shard_id)) {
    host_.log().Reset(shard_id, /*lsn=*/0, /*epoch=*/0);
  }
  if (slot.source && slot.source->repair_id() != config.repair().repair_id()) {
    slot.source->Stop();
    slot.source = nullptr;
    source_shard_ids_.erase(shard_id);
  }
  resized_shard_ids_.insert(shard_id);
  if (!IsHealthy(slot.placement)) unhealthy_shard_ids_.insert(shard_id);
  SchedulePoll(shard_id);
  return slot.placement;
}

void PlacementTable::Remove(ShardId shard_id, bool is_replaced) {
  const Slot* slot = FindSlot(shard_id);
  if (slot == nullptr || slot->is_removed) return;
  rpc::ShardConfig config;
  config.set_shard_id(shard_id);
  Configure(config);
  FindSlot(shard_id)->is_removed = true;
  FindSlot(shard_id)->is_replaced = is_replaced && !IsMarkedAsRetired(shard_id);
}

void PlacementTable::UnlistAllExcept(const std::set<ShardId>& shard_ids) {
  std::vector<ShardId> stored_shard_ids = host_.log().ListShards();
  stored_shard_ids.insert(stored_shard_ids.end(), unclaimed_file_shard_ids_.begin(),
                          unclaimed_file_shard_ids_.end());
  for (const ShardId shard_id : stored_shard_ids) {
    if (shard_id == kHistoryShardId || shard_id >= kFirstWorkerNameShardId) continue;
    if (shard_id < replication::kFirstWitnessLogId) {
      GetSlot(shard_id % kFirstRetirementMarkId);
      continue;
    }
    const shard::Placement* placement = Find(shard_id % replication::kSecondWitnessLogOffset);
    if (placement == nullptr || !placement->HasWitnessLog(shard_id)) host_.log().Remove(shard_id);
  }
  for (const auto& [shard_id, slot] : slots_) {
    if (shard_ids.contains(shard_id) || slot->is_removed) continue;
    rpc::ShardConfig config;
    config.set_shard_id(shard_id);
    Configure(config);
    unlisted_shard_ids_.insert(shard_id);
  }
}

void PlacementTable::RemoveUnlisted() {
  for (const ShardId shard_id : std::exchange(unlisted_shard_ids_, {})) {
    Remove(shard_id, /*is_replaced=*/true);
  }
}

void PlacementTable::FillInventory(rpc::Inventory& inventory) const {
  for (const auto& [shard_id, slot] : slots_) {
    const std::optional<storage::LogRange> range = host_.log().GetRange(shard_id);
    if (slot->is_removed || !range) continue;
    // It lacks its children's writes, so it counts as deleted.
    if (slot->placement.config().retirement_index() == 0 && IsMarkedAsRetired(shard_id)) continue;
    rpc::Inventory::Log& log = *inventory.add_logs();
    log.set_shard_id(shard_id);
    log.set_last_epoch(range->last_epoch);
    log.set_last_lsn(range->last_lsn);
  }
}

void PlacementTable::Clear() {
  for (const auto& [shard_id, slot] : slots_) {
    EndSplitter(shard_id, *slot);
    slot->placement.Configure({});
  }
  slot_index_.clear();
  slots_.clear();
}

void PlacementTable::SchedulePoll(ShardId shard_id) {
  Slot* slot = FindSlot(shard_id);
  if (slot == nullptr || std::exchange(slot->is_poll_scheduled, true)) return;
  poll_queue_.push_back(shard_id);
  scheduler_.RequestFlush();
}

void PlacementTable::SchedulePollAfterSync(ShardId shard_id) {
  sync_waiters_.push_back(
      {host_.log().GetLastSequence(), shard_id, host_.loop().GetMonotonicTimeUs()});
}

void PlacementTable::SchedulePollAfterStoredPosition(ShardId shard_id) {
  position_waiters_.emplace_back(host_.log().GetDurablePosition(), shard_id);
}

void PlacementTable::NoteFileOpened(ShardId shard_id) {
  Slot& slot = *FindSlot(shard_id);
  slot.polls_until_working_set_update = 0;
  if (!std::exchange(slot.is_listed_as_open, true)) open_shard_ids_.push_back(shard_id);
}

int64_t PlacementTable::HandleSync(storage::SyncSequence sequence) {
  const int64_t now_us = host_.loop().GetMonotonicTimeUs();
  int64_t wait_us = 0;
  for (; !sync_waiters_.empty() && sync_waiters_.front().sequence <= sequence;
       sync_waiters_.pop_front()) {
    const SyncWaiter& waiter = sync_waiters_.front();
    if (wait_us == 0) wait_us = now_us - waiter.start_time_us;
    FindAndPoll(waiter.shard_id);
  }
  peak_sync_wait_.Record(now_us, wait_us);
  return wait_us;
}

int64_t PlacementTable::GetPeakSyncWaitUs() const {
  const int64_t now_us = host_.loop().GetMonotonicTimeUs();
  return std::max(peak_sync_wait_.GetDurationUs(now_us),
                  sync_waiters_.empty() ? 0 : now_us - sync_waiters_.front().start_time_us);
}

void PlacementTable::HandleStoredPosition(uint64_t position) {
  for (; !position_waiters_.empty() && position_waiters_.front().first <= position;
       position_waiters_.pop_front()) {
    SchedulePoll(position_waiters_.front().second);
  }
}

void PlacementTable::RunPolls() {
  PollSome(poll_queue_, &Slot::is_poll_scheduled);
  PollSome(scan_queue_, &Slot::is_scan_scheduled);
  PollSome(tick_queue_, &Slot::is_tick_scheduled);
  PollSome(deferred_queue_, &Slot::is_deferred);
  if (!poll_queue_.empty() || !scan_queue_.empty() || !tick_queue_.empty() ||
      !deferred_queue_.empty()) {
    scheduler_.RequestFlush();
  }
  CloseUnusedFiles();
}

bool PlacementTable::Tick() { return EnqueuePolls(tick_shard_ids_, tick_queue_); }

void PlacementTable::ScheduleDeferredPolls() {
  const uint64_t drop_count = host_.cluster().table_drop_count;
  if (std::exchange(polled_table_drop_count_, drop_count) != drop_count) {
    VisitAll([](shard::Placement& placement) { return placement.leader() != nullptr; });
  }
  // Writers that wait for a trim of the log need the deferred commits.
  const size_t due_count = directory_->pool()->disk_budget().ShouldAwaitTrim() ? SIZE_MAX : 1;
  for (size_t count = 0; count < due_count && !later_shard_ids_.empty(); ++count) {
    for (const ShardId shard_id : later_shard_ids_.front()) {
      Slot* slot = FindSlot(shard_id);
      if (slot == nullptr) continue;
      slot->awaits_deferral = false;
      ScheduleNextPoll(shard_id, *slot, replication::NextPoll::kOnHeartbeat);
    }
    later_shard_ids_.pop_front();
  }
  EnqueuePolls(deferred_shard_ids_, deferred_queue_);
}

bool PlacementTable::EnqueuePolls(std::vector<ShardId>& shard_ids, std::deque<ShardId>& queue) {
  queue.insert(queue.end(), shard_ids.begin(), shard_ids.end());
  shard_ids.clear();
  if (queue.empty()) return false;
  scheduler_.RequestFlush();
  return true;
}

void PlacementTable::PollSome(std::deque<ShardId>& queue, bool Slot::*is_queued) {
  if (queue.empty()) return;
  const int64_t deadline_us = host_.loop().GetMonotonicTimeUs() + kMaxPollingTimeUs;
  const int64_t work_limit = GetThreadWork() + kMaxPollingWork;
  for (size_t count = std::min(queue.size(), kMaxPollsPerFlush.value()); count > 0; --count) {
    const ShardId shard_id = queue.front();
    queue.pop_front();
    Slot* slot = FindSlot(shard_id);
    if (slot == nullptr) continue;
    if (&queue == &deferred_queue_) Prefetch(*slot, /*runs_statement=*/false);
    slot->*is_queued = false;
    Poll(shard_id, *slot);
    if (GetThreadWork() >= work_limit) return;
    if (count > 1 && host_.loop().GetMonotonicTimeUs() >= deadline_us) return;
  }
}

void PlacementTable::AddRepairReports(rpc::WorkerMessage& message) const {
  for (const ShardId shard_id : source_shard_ids_) {
    *message.add_repair_reports() = slots_.at(shard_id)->source->report();
  }
}

void PlacementTable::AddFaults(rpc::WorkerFaults& faults) {
  faults.set_node_id(host_.cluster().own_node_id);
  for (const ShardId shard_id : directory_->ListUnverifiedShards()) {
    const shard::Placement* placement = Find(shard_id);
    if (placement != nullptr && placement->is_active()) faults.add_unverified_shard_ids(shard_id);
  }
  std::erase_if(unhealthy_shard_ids_, [this](ShardId shard_id) {
    shard::Placement* placement = Find(shard_id);
    return placement == nullptr || IsHealthy(*placement);
  });
  for (const ShardId shard_id : unhealthy_shard_ids_) {
    Slot* slot = FindSlot(shard_id);
    const replication::ShardStore& store = slot->placement.store();
    const bool is_only_witness =
        slot->placement.is_witness() && !slot->placement.IsListedAsInactive();
    if (!slot->placement.is_active() && !is_only_witness && !slot->is_removed &&
        store.is_loaded()) {
      rpc::InactivePlacement& inactive = *faults.add_inactive_placements();
      inactive.set_shard_id(shard_id);
      inactive.set_has_no_copy(store.HasNoCopy());
      if (!store.health().NeedsCopy()) inactive.set_reusable_bytes(store.GetSizeBytes());
    }
    if (const shard::Leader* leader = slot->placement.leader();
        leader != nullptr && !leader->migration_failure().ok()) {
      rpc::PlacementFault& failure = *faults.add_failed_migrations();
      failure.set_shard_id(shard_id);
      failure.set_reason(leader->migration_failure().ToString());
    }
    // Other faults are cleared, and retried, as long as the placement may serve.
    const bool awaits_peer = store.health().recovery_fault().ok() &&
                             slot->placement.members().HasFollower() &&
                             !slot->placement.protocol().MayServeDespiteFault();
    const Status& status = awaits_peer ? store.fault() : store.health().recovery_fault();
    if (status.ok() || !slot->placement.is_active()) continue;
    rpc::PlacementFault& fault = *faults.add_placements();
    fault.set_shard_id(shard_id);
    fault.set_reason(status.ToString());
  }
}

void PlacementTable::AddShardSizes(rpc::WorkerMessage& message) {
  std::erase_if(resized_shard_ids_, [&](ShardId shard_id) {
    shard::Placement* placement = Find(shard_id);
    if (placement == nullptr) return true;
    if (!placement->store().is_loaded()) return false;
    if (placement->leader() != nullptr && placement->store().file_lsn() != 0) {
      rpc::ShardSize& size = *message.add_shard_sizes();
      size.set_shard_id(shard_id);
      size.set_size_bytes(placement->store().GetSizeBytes());
    }
    return true;
  });
}

void PlacementTable::AddRequestRates(rpc::LoadReport& report) {
  const int64_t now_us = host_.loop().GetMonotonicTimeUs();
  const int64_t elapsed_us = std::max<int64_t>(now_us - std::exchange(rate_time_us_, now_us), 1);
  int64_t leader_count = 0;
  for (const auto& [shard_id, slot] : slots_) {
    const double latest_rate = 1e6 * std::exchange(slot->request_count, 0) / elapsed_us;
    slot->requests_per_second += (latest_rate - slot->requests_per_second) * kRateWeight;
    if (slot->placement.leader() == nullptr) continue;
    ++leader_count;
    const auto rate = static_cast<uint32_t>(slot->requests_per_second);
    report.set_requests_per_second(report.requests_per_second() + rate);
    if (rate == 0 || report.loop_delay_us() < kMinShardReportDelayUs) continue;
    report.add_shard_ids(shard_id);
    report.add_shard_requests_per_second(rate);
  }
  leader_count_.Set(leader_count);
}

PlacementTable::Slot* PlacementTable::FindSlot(ShardId shard_id) {
  const auto found = slot_index_.find(shard_id);
  return found == slot_index_.end() ? nullptr : found->second;
}

PlacementTable::Slot& PlacementTable::GetSlot(ShardId shard_id) {
  if (Slot* slot = FindSlot(shard_id)) return *slot;
  const bool has_file = unclaimed_file_shard_ids_.erase(shard_id) != 0;
  auto& slot = slots_[shard_id] = std::make_unique<Slot>(host_, directory_, shard_id, has_file);
  return *(slot_index_[shard_id] = slot.get());
}

void PlacementTable::Poll(ShardId shard_id, Slot& slot) {
  replication::NextPoll next_poll = slot.placement.Poll();
  if (!IsHealthy(slot.placement)) unhealthy_shard_ids_.insert(shard_id);
  if (slot.is_failing_over) CheckFailover(slot);
  if (slot.is_removed && !slot.is_erased && handlers_.needs_log(shard_id)) {
    if (next_poll != replication::NextPoll::kOnTick)
      next_poll = replication::NextPoll::kOnHeartbeat;
  } else if (slot.is_removed && !ContinueRemoval(shard_id, slot)) {
    return;
  }
  if (slot.placement.config().has_repair()) {
    PollSource(shard_id, slot);
    if (slot.source) next_poll = replication::NextPoll::kOnTick;
  }
  if (slot.placement.config().has_split()) {
    PollSplitter(shard_id, slot);
    if (slot.splitter) next_poll = replication::NextPoll::kOnTick;
  } else if (const ShardId parent_id = slot.placement.config().split_parent_shard_id()) {
    SchedulePoll(parent_id);
  }
  ScheduleNextPoll(shard_id, slot, next_poll);
  if (AreSlotsCold() && --slot.polls_until_working_set_update < 0) UpdateWorkingSets(slot);
}

void PlacementTable::ScheduleNextPoll(ShardId shard_id, Slot& slot,
                                      replication::NextPoll next_poll) {
  if (next_poll == replication::NextPoll::kAfterDeferral && !slot.awaits_deferral) {
    const size_t heartbeat_count = slot.placement.store().GetDeferralFactor();
    if (heartbeat_count == 1) {
      next_poll = replication::NextPoll::kOnHeartbeat;
    } else {
      slot.awaits_deferral = true;
      later_shard_ids_.resize(std::max(later_shard_ids_.size(), heartbeat_count));
      later_shard_ids_[heartbeat_count - 1].push_back(shard_id);
    }
  }
  if (next_poll == replication::NextPoll::kOnHeartbeat && !std::exchange(slot.is_deferred, true)) {
    deferred_shard_ids_.push_back(shard_id);
  }
  if (next_poll == replication::NextPoll::kOnTick && !std::exchange(slot.is_tick_scheduled, true)) {
    tick_shard_ids_.push_back(shard_id);
    scheduler_.RequestTicks();
  }
}

bool PlacementTable::AreSlotsCold() const { return slots_.size() > kMaxWarmSlotCount; }

void PlacementTable::Prefetch(const Slot& slot, bool runs_statement) const {
  if (!AreSlotsCold()) return;
  PrefetchMemory(&slot, sizeof(slot));
  slot.poll_working_set.Prefetch();
  if (runs_statement) slot.statement_working_set.Prefetch();
}

void PlacementTable::UpdateWorkingSets(Slot& slot) {
  replication::ShardConnection& connection = slot.placement.store().connection();
  if (connection.is_busy()) return;
  slot.polls_until_working_set_update = kPollsPerWorkingSetUpdate;
  slot.poll_working_set.Clear();
  slot.placement.AddToWorkingSet(slot.poll_working_set);
  slot.statement_working_set.Clear();
  if (slot.placement.leader() != nullptr && connection.core().file.is_open()) {
    connection.core().file.database().AddToWorkingSet(slot.statement_working_set);
  }
}

void PlacementTable::StartFailover(Slot& slot) {
  if (std::exchange(slot.is_failing_over, true)) return;
  if (failover_.pending_count++ == 0) failover_.start_time_us = host_.loop().GetMonotonicTimeUs();
  ++failover_.shard_count;
}

void PlacementTable::CheckFailover(Slot& slot) {
  shard::Leader* leader = slot.placement.leader();
  if (leader != nullptr && !leader->replicator().IsServing()) return;
  slot.is_failing_over = false;
  if (--failover_.pending_count != 0) return;
  LOG_INFO("failover finished", "shard_count", std::exchange(failover_.shard_count, 0),
           "elapsed_us", host_.loop().GetMonotonicTimeUs() - failover_.start_time_us);
}

void PlacementTable::PollSource(ShardId shard_id, Slot& slot) {
  if (!slot.source && slot.placement.leader() != nullptr) {
    slot.source = handlers_.create_source(slot.placement, slot.outdated_placements);
    source_shard_ids_.insert(shard_id);
  }
  if (!slot.source) return;
  slot.source->Poll();
  if (slot.source->TakeReportUpdate()) handlers_.on_repair_report(slot.source->report());
}

void PlacementTable::PollSplitter(ShardId shard_id, Slot& slot) {
  if (!slot.splitter && slot.placement.leader() != nullptr) {
    slot.splitter = std::make_unique<ShardSplitter>(
        host_, slot.placement, [this](ShardId id) { return Find(id); }, handlers_.on_import);
    splitter_shard_ids_.insert(shard_id);
  }
  if (slot.splitter) slot.splitter->Poll();
}

void PlacementTable::EndSplitter(ShardId shard_id, Slot& slot) {
  slot.splitter = nullptr;
  splitter_shard_ids_.erase(shard_id);
}

void PlacementTable::AddStoppedShards(rpc::Response& response) const {
  for (const ShardId shard_id : splitter_shard_ids_) {
    shard::Leader* leader = slots_.at(shard_id)->placement.leader();
    if (leader != nullptr && leader->split().is_stopped()) response.add_stopped_shard_ids(shard_id);
  }
}

bool PlacementTable::IsMarkedAsRetired(ShardId shard_id) const {
  return host_.log().GetRange(kFirstRetirementMarkId + shard_id).has_value();
}

void PlacementTable::RemoveRetirementMark(ShardId shard_id) {
  if (IsMarkedAsRetired(shard_id)) host_.log().Remove(kFirstRetirementMarkId + shard_id);
}

bool PlacementTable::ContinueRemoval(ShardId shard_id, Slot& slot) {
  replication::ShardStore& store = slot.placement.store();
  if (store.is_busy() || store.checkpointer().is_running()) return true;
  if (!std::exchange(slot.is_erased, true)) {
    store.Erase(slot.is_replaced, [](const Status& /*status*/) {});
    return true;
  }
  host_.log().Remove(shard_id);
  RemoveRetirementMark(shard_id);
  slot_index_.erase(shard_id);
  slots_.extract(shard_id);  // It destroys the slot after the tree is consistent again.
  return false;
}

// The clock algorithm: a file that was used since the last attempt gets another round.
void PlacementTable::CloseUnusedFiles() {
  auto& waiters = directory_->descriptor_shortage().memory_waiters;
  const bool has_waiters = !waiters.empty();
  const int64_t now_us = host_.GetRunningTimeUs();
  // Memory also becomes free in other ways, and a resumed shard may no longer need its file.
  size_t resumed_count =
      std::exchange(last_close_time_us_, now_us) != now_us ? kResumedOpensPerTick : 0;
  const size_t limit = has_waiters ? 0 : host_.config().max_open_shard_count;
  const size_t max_count = has_waiters ? kMaxUrgentCloseAttemptCount : kMaxCloseAttemptCount;
  for (size_t count = 0; open_shard_ids_.size() > limit && count < max_count; ++count) {
    const ShardId shard_id = open_shard_ids_.front();
    open_shard_ids_.pop_front();
    Slot* slot = FindSlot(shard_id);
    if (slot == nullptr) continue;
    const shard::Leader* leader = slot->placement.leader();
    if ((leader == nullptr || !leader->UsesConnection()) && slot->placement.store().TryClose()) {
      slot->is_listed_as_open = false;
      ++resumed_count;
      continue;
    }
    open_shard_ids_.push_back(shard_id);
    // TryClose() has ended the deferral of its commit.
    if (slot->awaits_deferral) {
      ScheduleNextPoll(shard_id, *slot, replication::NextPoll::kOnHeartbeat);
    }
    if (has_waiters && std::exchange(slot->last_release_time_us, now_us) != now_us) {
      // The poll evicts an idle transaction, and commits the file.
      slot->placement.store().ShortenCommitInterval();
      SchedulePoll(shard_id);
    }
  }
  for (; resumed_count > 0 && !waiters.empty(); --resumed_count) {
    waiters.front()();
    waiters.pop_front();
  }
}

}  // namespace kintsugi::worker
