#include "replication/lock_totals.h"

#include <algorithm>

#include "common/shrinkable_limit.h"

namespace kintsugi::replication {
namespace {

// Releasing this many takes some tens of milliseconds.
const ShrinkableLimit<size_t> kMaxLockCount("transaction.max_lock_count", 500'000, 16);
// Two transactions deadlock if both escalate, so they do that only at this multiple of the limit.
constexpr size_t kConcurrentLimitFactor = 3;
// A transaction with this fraction of the limit may soon escalate too.
constexpr size_t kLargeTransactionDivisor = 16;
// A shard with less than this fraction is not counted.
constexpr size_t kUncountedShardDivisor = 4096;
// The slot of a hash table that is partly empty, and the transaction's lists.
constexpr int64_t kBytesPerLock = 96;

}  // namespace

Status LockTotals::ChargeLocks(const rpc::TransactionId& id, size_t lock_count,
                               std::unique_ptr<Share>& share) {
  if (share == nullptr) {
    if (lock_count <= kMaxLockCount / kUncountedShardDivisor) return {};
    std::erase_if(totals_, [](const auto& entry) { return entry.second.expired(); });
    std::weak_ptr<Total>& entry = totals_[{id.origin(), id.sequence()}];
    std::shared_ptr<Total> total = entry.lock();
    if (total == nullptr) entry = total = std::make_shared<Total>();
    share = std::make_unique<Share>(std::move(total));
  }
  Total& total = *share->total_;
  total.lock_count += lock_count - std::exchange(share->lock_count_, lock_count);
  if (total.memory.SetUsage(kBytesPerLock * static_cast<int64_t>(total.lock_count))) return {};
  Error error = total.memory.failure().error();
  error.detail =
      fmt::format("The transaction has {} locks on one worker.", total.lock_count.load());
  return error;
}

bool LockTotals::MustEscalate(const rpc::TransactionId& id) const {
  const auto count_locks = [](const auto& entry) -> size_t {
    const std::shared_ptr<Total> total = entry.second.lock();
    return total != nullptr ? total->lock_count.load() : 0;
  };
  const auto own = totals_.find({id.origin(), id.sequence()});
  const size_t lock_count = own != totals_.end() ? count_locks(*own) : 0;
  if (lock_count <= kMaxLockCount) return false;
  return lock_count > kConcurrentLimitFactor * kMaxLockCount ||
         std::ranges::none_of(totals_, [&](const auto& other) {
           return other.first != own->first &&
                  count_locks(other) > kMaxLockCount / kLargeTransactionDivisor;
         });
}

}  // namespace kintsugi::replication
