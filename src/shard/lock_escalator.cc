#include "shard/lock_escalator.h"

#include <algorithm>
#include <utility>

#include "common/shrinkable_limit.h"

namespace kintsugi::shard {
namespace {

// A table with at most this many locks of the transaction on the shard does not escalate.
const ShrinkableLimit<size_t> kMaxTableLockCount("transaction.max_table_lock_count", 1000, 4);
// A transaction with at most this fraction of that limit on the shard is not counted.
constexpr size_t kUncountedDivisor = 8;

bool IsCounted(size_t lock_count) { return lock_count > kMaxTableLockCount / kUncountedDivisor; }

TableId GetWrittenTableId(const PendingRequest& request) {
  return request.request.statement().transaction_state().written_table_id();
}

template <typename Key>
size_t GetCount(const std::map<Key, size_t>& counts, Key key) {
  const auto entry = counts.find(key);
  return entry != counts.end() ? entry->second : 0;
}

}  // namespace

bool LockEscalator::MustEscalateKeys(const PendingRequest& request,
                                     const Transaction& transaction) const {
  if (!ExceedsTotal(request, transaction)) return false;
  const size_t key_count = GetCount(FindCounts(transaction).key_counts, GetWrittenTableId(request));
  // `key_count` includes repeated keys.
  return std::min(key_count, transaction.key_hashes.size()) + request.key_hashes().size() >
         kMaxTableLockCount;
}

void LockEscalator::CountKeys(const PendingRequest& request, const Transaction& transaction) {
  if (!IsCounted(transaction.key_hashes.size())) return;
  GetOrAddCounts(transaction).key_counts[GetWrittenTableId(request)] += request.key_hashes().size();
}

std::vector<ShardLock> LockEscalator::EscalateTables(PendingRequest& request,
                                                     const Transaction& transaction,
                                                     storage::LockCollector& collector) const {
  std::vector<ShardLock> table_locks;
  if (!IsCounted(transaction.lock_tags.size() + request.locks.size())) return table_locks;
  collector.EscalateToTables();
  collector.AppendLocks(&table_locks);
  // The same statement may just have locked many rows on the worker's other shards.
  if (!request.escalates_locks && !ExceedsTotal(request, transaction)) return table_locks;

  // `request.locks` ends with the same tables in the same order, each before its keys and values.
  const Counts& counts = FindCounts(transaction);
  std::vector<ShardLock>& locks = request.locks;
  const ptrdiff_t key_lock_count = 1 + std::ssize(request.key_hashes());
  size_t end_index = locks.size();
  for (auto table = table_locks.rbegin(); table != table_locks.rend(); ++table) {
    const auto end = locks.begin() + static_cast<ptrdiff_t>(end_index);
    const auto begin =
        std::ranges::find(locks.begin() + key_lock_count, end, table->tag, &ShardLock::tag);
    KINTSUGI_CHECK(begin != end);
    const auto lock_count = static_cast<size_t>(end - begin);
    end_index -= lock_count;
    if (GetCount(counts.row_lock_counts, table->tag) + lock_count <= kMaxTableLockCount) continue;
    *begin = *table;
    locks.erase(begin + 1, end);
  }
  return table_locks;
}

void LockEscalator::CountRowLocks(const PendingRequest& request, const Transaction& transaction,
                                  std::span<const ShardLock> table_locks, size_t first_new_index) {
  if (table_locks.empty()) return;
  Counts& counts = GetOrAddCounts(transaction);
  // The new tags have the order of `request.locks`.
  std::span<const uint64_t> new_tags = std::span(transaction.lock_tags).subspan(first_new_index);
  size_t* table_count = nullptr;
  for (const ShardLock& lock : request.locks) {
    if (!table_locks.empty() && lock.tag == table_locks.front().tag) {
      table_count = &counts.row_lock_counts[lock.tag];
      table_locks = table_locks.subspan(1);
    }
    if (new_tags.empty() || lock.tag != new_tags.front()) continue;
    new_tags = new_tags.subspan(1);
    if (table_count != nullptr) ++*table_count;
  }
}

bool LockEscalator::ExceedsTotal(const PendingRequest& request,
                                 const Transaction& transaction) const {
  // A wider lock would wait for the rows that it has skipped.
  return !request.request.write().skips_locked_rows() && totals_.MustEscalate(transaction.id);
}

const LockEscalator::Counts& LockEscalator::FindCounts(const Transaction& transaction) const {
  static const Counts kEmptyCounts;
  const auto entry = counts_.find(transaction.key());
  return entry != counts_.end() ? entry->second : kEmptyCounts;
}

LockEscalator::Counts& LockEscalator::GetOrAddCounts(const Transaction& transaction) {
  if (!counts_.contains(transaction.key())) {
    std::erase_if(counts_, [this](const auto& entry) {
      return !transactions_.transactions().contains(entry.first);
    });
  }
  return counts_[transaction.key()];
}

}  // namespace kintsugi::shard
