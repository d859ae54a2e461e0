#include "shard/lock_table.h"

#include <algorithm>

#include "common/probe.h"
#include "common/shrinkable_limit.h"
#include "shard/transaction_table.h"

namespace kintsugi::shard {
namespace {

const ShrinkableLimit<size_t> kMaxListedHolderCount("lock_table.max_listed_holder_count", 16, 1);
// Part of the stored modes of a prepared transaction. No mode or intention has this bit.
constexpr LockModes kPreparedFlag = 1 << 15;

}  // namespace

LockModes LockTable::GetModes(const Transaction& transaction, uint64_t tag) const {
  const auto entry = holders_.find(tag);
  if (entry == holders_.end()) return 0;
  for (const Holder& holder : entry->second) {
    if (holder.transaction == &transaction) return holder.modes & ~kPreparedFlag;
  }
  if (!entry->second.empty()) return 0;
  for (const auto& [modes, group] : grouped_holders_.at(tag)) {
    if (group.contains(transaction.number)) return modes & ~kPreparedFlag;
  }
  return 0;
}

bool LockTable::UpdateModes(Transaction& transaction, uint64_t tag, LockModes kept_modes,
                            LockModes added_modes) {
  if (transaction.is_prepared) added_modes |= kPreparedFlag;
  const std::scoped_lock lock(mutex_);
  const auto [entry, is_new_tag] = holders_.try_emplace(tag);
  auto& holders = entry->second;
  if (is_new_tag || !holders.empty()) {
    auto* const holder = std::ranges::find(holders, &transaction, &Holder::transaction);
    if (holder != holders.end()) {
      holder->modes = (holder->modes & kept_modes) | added_modes;
      return false;
    }
    if (holders.size() < kMaxListedHolderCount) {
      holders.push_back({&transaction, added_modes});
      return true;
    }
  }
  HolderGroups& groups = grouped_holders_[tag];
  for (const auto& [holder, modes] : holders) groups[modes].emplace(holder->number, holder);
  holders.clear();
  const std::optional<LockModes> modes = RemoveFromGroups(groups, transaction);
  groups[(modes.value_or(0) & kept_modes) | added_modes].emplace(transaction.number, &transaction);
  return !modes;
}

void LockTable::RemoveHolder(const Transaction& transaction, uint64_t tag) {
  const std::scoped_lock lock(mutex_);
  const auto entry = holders_.find(tag);
  auto& holders = entry->second;
  if (holders.empty()) {
    const auto groups = grouped_holders_.find(tag);
    RemoveFromGroups(groups->second, transaction);
    if (!groups->second.empty()) return;
    grouped_holders_.erase(groups);
  } else {
    holders.erase(std::ranges::find(holders, &transaction, &Holder::transaction));
    if (!holders.empty()) return;
  }
  holders_.erase(entry);
  if (!holders_.empty()) return;
  // This frees large tables.
  holders_.clear();
  grouped_holders_.clear();
}

std::optional<LockModes> LockTable::RemoveFromGroups(HolderGroups& groups,
                                                     const Transaction& transaction) {
  for (auto group = groups.begin(); group != groups.end(); ++group) {
    if (group->second.erase(transaction.number) == 0) continue;
    const LockModes modes = group->first;
    if (group->second.empty()) groups.erase(group);
    return modes;
  }
  return std::nullopt;
}

void LockTable::VisitBlockers(ShardLock lock, Visitor visit, bool is_prepared_only) const {
  const auto entry = holders_.find(lock.tag);
  if (entry == holders_.end()) return;
  const LockModes conflicting_modes = GetConflictingModes(lock.modes);
  const auto is_selected = [&](LockModes modes) {
    KINTSUGI_PROBE("lock_table.modes_compared");
    return (modes & conflicting_modes) != 0 && (!is_prepared_only || (modes & kPreparedFlag) != 0);
  };
  for (const auto& [holder, modes] : entry->second) {
    if (is_selected(modes) && !visit(holder)) return;
  }
  if (!entry->second.empty()) return;
  for (const auto& [modes, group] : grouped_holders_.at(lock.tag)) {
    if (!is_selected(modes)) continue;
    for (const auto& [number, holder] : group) {
      if (!visit(holder)) return;
    }
  }
}

bool LockTable::HasConflict(const Transaction* requester, ShardLock lock) const {
  bool has_conflict = false;
  VisitBlockers(lock, [&](const Transaction* holder) {
    has_conflict = holder != requester;
    return !has_conflict;
  });
  return has_conflict;
}

bool LockTable::IsLockedByOthers(const Transaction* requester, ShardLock lock) const {
  const std::scoped_lock guard(mutex_);
  return HasConflict(requester, lock);
}

}  // namespace kintsugi::shard
