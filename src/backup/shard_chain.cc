#include "backup/shard_chain.h"

#include "common/log.h"
#include "common/probe.h"
#include "common/shrinkable_limit.h"
#include "consensus/generation.h"

namespace kintsugi::backup {
namespace {

const ShrinkableLimit<uint64_t> kIncrementSizeBytes("backup.increment_size_bytes", 2 << 20, 4096);
constexpr uint64_t kFinalIncrementSizeBytes = 32 << 20;
// The previous leader writes its last entries in its next round, or, if it led only briefly, after
// it has found those of its own predecessor.
constexpr int kMaxSearchCount = 8;
// A log this short is smaller than an image.
const ShrinkableLimit<uint64_t> kMaxImagelessEntryCount("backup.max_imageless_entry_count", 8, 0);

bool HasEntriesAfter(replication::Host& host, const replication::ShardStore& store, Lsn lsn) {
  if (lsn >= store.last_lsn()) return lsn == store.last_lsn();
  const std::optional<storage::LogRange> range = host.log().GetRange(store.shard_id());
  return range && range->first_lsn <= lsn + 1;
}

// Whether the log leads from `position` to the entry at `last_lsn` of `last_epoch`. After an
// accepted loss or a restore, equal LSNs may be different entries, even committed ones.
bool HasEntriesBetween(replication::Host& host, const ShardPosition& position, Epoch last_epoch,
                       Lsn last_lsn) {
  return host.log().GetEpoch(position.shard_id(), position.lsn()) == position.epoch() &&
         host.log().GetEpoch(position.shard_id(), last_lsn) == last_epoch;
}

// Whether the state reflects every entry that has a timestamp.
bool IsStateSettled(shard::Placement& placement) {
  return placement.leader() != nullptr && placement.store().is_state_current() &&
         placement.store().connection().owner() != replication::ConnectionOwner::kEntryWriter;
}

}  // namespace

ShardChain::ShardChain(const rpc::ShardConfig& config, std::vector<NodeId> writer_node_ids,
                       bool has_predecessor, uint64_t preceding_index, uint64_t metadata_index)
    : leader_epoch_(config.leader_epoch()),
      writer_node_ids_(std::move(writer_node_ids)),
      has_predecessor_(has_predecessor),
      preceding_index_(preceding_index),
      min_complete_index_(config.split_parent_shard_id() == 0 ? 0 : UINT64_MAX) {
  position_.set_shard_id(config.shard_id());
  position_.set_loss_index(
      std::max(config.loss_index(),
               consensus::GetGenerationStart(consensus::GetGeneration(metadata_index))));
}

void ShardChain::StartEmpty(BackupId backup_id) {
  KINTSUGI_CHECK(!has_position_);
  has_position_ = true;
  position_.set_backup_id(backup_id);
}

void ShardChain::Resume(replication::Host& host, shard::Placement& placement,
                        const ShardPosition* archived, BackupId backup_id) {
  const replication::ShardStore& store = placement.store();
  if (placement.leader() == nullptr || !store.is_state_current()) return;
  // Equal LSNs are the same entry only in the same epoch.
  if (archived != nullptr && HasEntriesAfter(host, store, archived->lsn()) &&
      (archived->lsn() == 0 || store.state().GetEpochAt(archived->lsn()) == archived->epoch() ||
       host.log().GetEpoch(store.shard_id(), archived->lsn()) == archived->epoch())) {
    KINTSUGI_PROBE("backup.chain_resumed");
    ContinueFrom(*archived);
    has_position_ = true;
  } else if (store.last_lsn() <= kMaxImagelessEntryCount && HasEntriesAfter(host, store, 0)) {
    StartEmpty(backup_id);
  } else if ((archived == nullptr && !has_predecessor_) || ++search_count_ >= kMaxSearchCount) {
    if (leader_epoch_ > 1) KINTSUGI_PROBE("backup.chain_broken");
    Restart(store);
  }
}

void ShardChain::Retire(replication::Host& host, Lsn last_lsn) {
  retired_lsn_ = last_lsn;
  retired_epoch_ = host.log().GetEpoch(position_.shard_id(), last_lsn).value_or(0);
}

std::optional<ShardIncrement> ShardChain::ResumeRetired(replication::Host& host,
                                                        const ShardPosition* archived) {
  ++search_count_;
  if (archived == nullptr) return std::nullopt;
  if (archived->lsn() >= *retired_lsn_) {
    search_count_ = kMaxSearchCount;
    return std::nullopt;
  }
  if (!HasEntriesBetween(host, *archived, retired_epoch_, *retired_lsn_)) return std::nullopt;
  KINTSUGI_PROBE("backup.retired_chain_resumed");
  ContinueFrom(*archived);
  return SelectEntries(host, *retired_lsn_, kFinalIncrementSizeBytes);
}

bool ShardChain::has_searches_left() const { return search_count_ < kMaxSearchCount; }

void ShardChain::BeginClosure(shard::Placement& placement, shard::Placement* parent,
                              uint64_t metadata_index) {
  if (closure_ || metadata_index <= closed_index_ || !IsStateSettled(placement)) return;
  Closure closure{.metadata_index = metadata_index, .lsn = placement.store().last_lsn()};
  for (const auto& [key, prepared] : placement.store().state().prepared()) {
    if (KINTSUGI_SAFETY_RULE("backup_awaits_prepared")) closure.prepared_keys.push_back(key);
  }
  if (parent != nullptr && imported_parent_lsn_) {
    closure.parent_lsn = parent->store().last_lsn();
    closure.awaits_import = true;
  }
  if (closure.awaits_import || placement.config().split_parent_shard_id() == 0)
    min_complete_index_ = std::min(min_complete_index_, metadata_index);
  closure_ = std::move(closure);
}

bool ShardChain::RestartAfterGap(replication::Host& host, shard::Placement& placement) {
  const replication::ShardStore& store = placement.store();
  if (placement.leader() == nullptr) return false;
  if (is_log_unreadable_ || !HasEntriesAfter(host, store, position_.lsn())) {
    KINTSUGI_PROBE("backup.chain_broken");
    LOG_WARNING("the log lacks entries that were not archived, so the shard needs a new image",
                "shard_id", store.shard_id(), "archived_lsn", position_.lsn());
  } else if (generation_ == 0 && position_.lsn() != 0 &&
             position_.epoch() < placement.config().disputed_until_epoch()) {
    LOG_WARNING("the placements have differed, so the shard needs an image of this one", "shard_id",
                store.shard_id());
  } else {
    return false;
  }
  Restart(store);
  return true;
}

ShardIncrement ShardChain::MakeIncrement(replication::Host& host, shard::Placement& placement,
                                         BackupId backup_id) {
  if (std::exchange(current_backup_id_, backup_id) != backup_id) {
    first_backup_lsn_ = position_.lsn();
    if (position_.lsn() == 0) position_.set_backup_id(backup_id);
  }
  shard::Leader* leader = placement.leader();
  const replication::ShardStore& store = placement.store();
  const Lsn last_lsn = leader == nullptr ? Lsn() : leader->replicator().commit_lsn();
  ShardIncrement increment = SelectEntries(host, last_lsn, kIncrementSizeBytes);
  if (!closure_) return increment;
  if (closure_->awaits_import) {
    const bool is_split_running = placement.config().split_parent_shard_id() != 0;
    if ((is_split_running && imported_parent_lsn_ < closure_->parent_lsn) ||
        !IsStateSettled(placement)) {
      return increment;
    }
    closure_->awaits_import = false;
    closure_->lsn = store.last_lsn();
  }
  if (!closure_->prepared_keys.empty() && IsStateSettled(placement)) {
    std::erase_if(closure_->prepared_keys,
                  [&](const auto& key) { return !store.state().prepared().contains(key); });
    closure_->lsn = store.last_lsn();
  }
  if (closure_->prepared_keys.empty()) {
    increment.next_closed_index = closure_->metadata_index;
    increment.closing_lsn = closure_->lsn;
  }
  return increment;
}

ShardIncrement ShardChain::MakeFinalIncrement(replication::Host& host, shard::Placement& placement,
                                              uint64_t dropped_at_index) const {
  if (placement.leader() == nullptr) return SelectEntries(host, 0, 0);
  const replication::ShardStore& store = placement.store();
  if (dropped_at_index == 0 || !IsStateSettled(placement) || !store.state().prepared().empty()) {
    return SelectEntries(host, placement.leader()->replicator().commit_lsn(),
                         kFinalIncrementSizeBytes);
  }
  // No leader follows, so this log is the shard's whole history.
  ShardIncrement increment = SelectEntries(host, store.last_lsn(), kFinalIncrementSizeBytes);
  increment.next_closed_index = dropped_at_index;
  increment.closing_lsn = store.last_lsn();
  return increment;
}

void ShardChain::NoteWritten(const ShardIncrement& increment) {
  position_.set_epoch(increment.position.epoch());
  position_.set_lsn(increment.position.lsn());
  recorded_backup_id_ = increment.position.backup_id();
  is_log_unreadable_ = increment.read_status.HasCode(sqlstate::kDataCorrupted);
  closed_index_ = increment.closed_index;
  if (!closure_ || closure_->metadata_index > closed_index_) return;
  has_closed_import_ |= closure_->parent_lsn.has_value();
  closure_.reset();
}

bool ShardChain::IsReadyForImage(shard::Placement& placement, BackupId backup_id) const {
  return current_backup_id_ == backup_id && placement.leader() != nullptr &&
         placement.store().file_lsn() >= first_backup_lsn_;
}

void ShardChain::NoteImage(const rpc::BackupSettings& settings, uint64_t base_index) {
  if (!HasIntactImage(settings)) position_.set_base_index(base_index);
  position_.set_backup_id(settings.backup_id());
}

void ShardChain::ContinueFrom(const ShardPosition& archived) {
  const uint64_t loss_index = std::max(position_.loss_index(), archived.loss_index());
  position_ = archived;
  position_.set_loss_index(loss_index);
}

void ShardChain::Restart(const replication::ShardStore& store) {
  has_position_ = true;
  is_log_unreadable_ = false;
  ++generation_;
  current_backup_id_ = 0;
  position_.set_epoch(store.log().last_epoch());
  position_.set_lsn(store.last_lsn());
  position_.set_backup_id(0);
}

ShardIncrement ShardChain::SelectEntries(replication::Host& host, Lsn last_lsn,
                                         uint64_t max_bytes) const {
  ShardIncrement increment{.position = position_,
                           .has_new_image = position_.backup_id() != recorded_backup_id_,
                           .last_lsn = last_lsn,
                           .closed_index = closed_index_,
                           .min_complete_index = min_complete_index_};
  if (last_lsn > position_.lsn()) {
    increment.last_epoch = host.log().GetEpoch(position_.shard_id(), last_lsn).value_or(0);
    increment.read_entries =
        host.log().PrepareRead(position_.shard_id(), position_.lsn() + 1, max_bytes);
  }
  return increment;
}

bool ContinueFinalIncrement(replication::Host& host, ShardIncrement& increment) {
  const ShardId shard_id = increment.position.shard_id();
  const Lsn next_lsn = increment.position.lsn() + 1;
  if (!increment.read_status.ok() || next_lsn > increment.last_lsn ||
      !HasEntriesBetween(host, increment.position, increment.last_epoch, increment.last_lsn)) {
    return false;
  }
  increment.read_entries = host.log().PrepareRead(shard_id, next_lsn, kFinalIncrementSizeBytes);
  return true;
}

}  // namespace kintsugi::backup
