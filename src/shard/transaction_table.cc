#include "shard/transaction_table.h"

#include <absl/container/flat_hash_set.h>

#include <algorithm>
#include <tuple>

#include "common/probe.h"

namespace kintsugi::shard {
namespace {

constexpr size_t kMaxAbortRecordCount = 256;
constexpr LockModes kAllModes = ~LockModes{0};

constexpr LockModes AddIntention(LockModes modes) { return modes | GetIntention(modes); }

}  // namespace

bool IsYounger(const rpc::TransactionId& left, const rpc::TransactionId& right) {
  return std::tuple(left.start_time_us(), left.origin(), left.sequence()) >
         std::tuple(right.start_time_us(), right.origin(), right.sequence());
}

std::vector<ShardLock> SelectWriteLocks(std::vector<ShardLock> locks, bool has_untracked_writes) {
  using namespace lock_mode;  // NOLINT(google-build-using-namespace)
  const LockModes write_modes = AddIntention(kWrite | (has_untracked_writes ? kExclusive : 0));
  std::erase_if(locks, [&](ShardLock lock) { return (lock.modes & write_modes) == 0; });
  for (ShardLock& lock : locks) {
    lock.modes &= write_modes | AddIntention(kNoKeyUpdate | kUpdate);
    // A row must not reference a new value that its snapshot lacks.
    if (lock.modes == kWrite) lock.modes |= kUpdate;
  }
  return locks;
}

std::vector<ShardLock> SelectDuplicateReads(std::vector<ShardLock> locks) {
  constexpr LockModes kAwaitModes = lock_mode::kAwaitWrite | lock_mode::kAwaitRemove;
  std::erase_if(locks,
                [](ShardLock lock) { return (lock.modes & AddIntention(kAwaitModes)) == 0; });
  for (ShardLock& lock : locks) {
    lock.modes =
        (lock.modes & kAwaitModes) != 0 ? lock_mode::kRead : GetIntention(lock_mode::kRead);
  }
  return locks;
}

std::vector<ShardLock> SelectDeferredReferences(std::vector<ShardLock> locks) {
  using namespace lock_mode;  // NOLINT(google-build-using-namespace)
  for (ShardLock& lock : locks) {
    lock.modes =
        ((lock.modes & kDeferredReference) != 0 ? kKeyShare : 0) |
        ((lock.modes & GetIntention(kDeferredReference)) != 0 ? GetIntention(kKeyShare) : 0);
  }
  std::erase_if(locks, [](ShardLock lock) { return lock.modes == 0; });
  return locks;
}

std::shared_ptr<Transaction> TransactionTable::Find(const rpc::TransactionId& id) const {
  const auto found = transactions_.find(MakeTransactionKey(id));
  return found == transactions_.end() ? nullptr : found->second;
}

std::shared_ptr<Transaction> TransactionTable::Begin(const rpc::TransactionId& id,
                                                     ConnectionId connection_id) {
  auto transaction = std::make_shared<Transaction>();
  transaction->id = id;
  transaction->number = DrawEventNumber();
  transaction->connection_id = connection_id;
  KINTSUGI_CHECK(transactions_.emplace(transaction->key(), transaction).second);
  return transaction;
}

void TransactionTable::MarkPrepared(Transaction& transaction) {
  KINTSUGI_CHECK(!transaction.has_ended && !transaction.is_prepared);
  transaction.is_prepared = true;
  ++prepared_count_;
  for (const uint64_t tag : transaction.lock_tags)
    lock_table_->UpdateModes(transaction, tag, kAllModes, /*added_modes=*/0);
}

void TransactionTable::MarkReader(Transaction& transaction) {
  if (!std::exchange(transaction.has_read_locks, true)) ++reader_count_;
}

void TransactionTable::End(Transaction& transaction) {
  if (std::exchange(transaction.has_ended, true)) return;
  for (const uint64_t tag : transaction.lock_tags) lock_table_->RemoveHolder(transaction, tag);
  if (transaction.is_prepared) --prepared_count_;
  if (transaction.has_read_locks) --reader_count_;
  if (release_handler_) release_handler_(transaction);
  transaction.registration = nullptr;
  transaction.lock_share = nullptr;
  transaction.follower_claim = nullptr;
  transactions_.erase(transaction.key());
}

void TransactionTable::Abort(Transaction& transaction, std::string_view cause) {
  if (transaction.has_ended) return;
  if (recent_aborts_.size() == kMaxAbortRecordCount) {
    max_discarded_start_time_us_ =
        std::max(max_discarded_start_time_us_, recent_aborts_.front().start_time_us);
    recent_aborts_.erase(recent_aborts_.begin());
  }
  recent_aborts_.push_back({transaction.key(), transaction.id.start_time_us(), cause});
  End(transaction);
}

std::string_view TransactionTable::FindAbortCause(const rpc::TransactionId& id) const {
  const auto record = std::ranges::find(recent_aborts_, MakeTransactionKey(id), &AbortRecord::key);
  if (record != recent_aborts_.end()) return record->cause;
  // A table lasts for one leadership.
  return id.start_time_us() > max_discarded_start_time_us_
             ? "the shard's leader changed or restarted"
             : "the cause is no longer recorded";
}

std::vector<Transaction*> TransactionTable::FindBlockers(const Transaction* requester,
                                                         std::span<const ShardLock> locks,
                                                         bool is_prepared_only) const {
  std::vector<Transaction*> blockers;
  absl::flat_hash_set<const Transaction*> known_blockers;
  const auto add_blocker = [&](Transaction* holder) {
    if (holder != requester && known_blockers.insert(holder).second) blockers.push_back(holder);
    return true;
  };
  for (const ShardLock& lock : locks)
    lock_table_->VisitBlockers(lock, add_blocker, is_prepared_only);
  return blockers;
}

bool TransactionTable::HasKeyHolders(const Transaction* requester,
                                     std::span<const uint64_t> key_hashes) const {
  return !lock_table_->empty() &&
         std::ranges::any_of(MakeKeyLocks(key_hashes, lock_mode::kExclusive), [&](ShardLock lock) {
           return lock_table_->HasConflict(requester, lock);
         });
}

std::vector<Transaction*> TransactionTable::FindPreparedKeyHolders(
    std::span<const uint64_t> key_hashes) const {
  if (prepared_count_ == 0) return {};
  return FindBlockers(nullptr, MakeKeyLocks(key_hashes, lock_mode::kExclusive),
                      /*is_prepared_only=*/true);
}

void TransactionTable::LockKeys(Transaction& transaction, std::span<const uint64_t> key_hashes,
                                LockModes mode) {
  if (transaction.locks_shard) return;
  const bool is_exclusive = mode == lock_mode::kExclusive;
  (is_exclusive ? transaction.has_exclusive_locks : transaction.has_row_locks) = true;
  transaction.covers_shard |= key_hashes.empty();
  transaction.locks_shard = key_hashes.empty() && is_exclusive;
  const std::vector<ShardLock> locks = MakeKeyLocks(key_hashes, mode);
  AddLock(transaction, locks.front());
  for (const ShardLock& lock : std::span(locks).subspan(1)) {
    if (AddLock(transaction, lock) || lock.tag == storage::kShardTag)
      transaction.key_hashes.push_back(lock.tag);
  }
}

void TransactionTable::AddLocks(Transaction& transaction, std::span<const ShardLock> locks) {
  for (const ShardLock& lock : locks) AddLock(transaction, lock);
}

bool TransactionTable::AddLock(Transaction& transaction, ShardLock lock) {
  KINTSUGI_CHECK(!transaction.has_ended);
  if (!lock_table_->UpdateModes(transaction, lock.tag, kAllModes, lock.modes)) return false;
  transaction.lock_tags.push_back(lock.tag);
  return true;
}

void TransactionTable::ShareKeys(Transaction& transaction) {
  using namespace lock_mode;  // NOLINT(google-build-using-namespace)
  for (const uint64_t tag : transaction.lock_tags) {
    const LockModes modes = lock_table_->GetModes(transaction, tag);
    const LockModes shared_modes =
        ((modes & kExclusive) != 0 ? kAccess : 0) |
        ((modes & GetIntention(kExclusive)) != 0 ? GetIntention(kAccess) : 0);
    lock_table_->UpdateModes(transaction, tag, ~AddIntention(kExclusive), shared_modes);
  }
  transaction.locks_shard = transaction.has_exclusive_locks = false;
  transaction.has_unannounced_tables = false;
  transaction.announced_locks = {};
  transaction.has_row_locks = true;
  if (release_handler_) release_handler_(transaction);
}

bool TransactionTable::OverlapsOwnWrites(const Transaction& transaction,
                                         std::span<const ShardLock> locks) const {
  using namespace lock_mode;  // NOLINT(google-build-using-namespace)
  return std::ranges::any_of(locks, [&](ShardLock lock) {
    const LockModes held_modes = lock_table_->GetModes(transaction, lock.tag);
    // Without kWrite, these come from FOR UPDATE and the like.
    const LockModes ignored_modes =
        (held_modes & kWrite) != 0 ? 0 : kShare | kNoKeyUpdate | kUpdate;
    return held_modes != 0 && (held_modes & ~ignored_modes & GetConflictingModes(lock.modes)) != 0;
  });
}

bool TransactionTable::HasDeferredLocks(const Transaction& transaction,
                                        std::span<const ShardLock> locks) const {
  using namespace lock_mode;  // NOLINT(google-build-using-namespace)
  return std::ranges::any_of(locks, [&](ShardLock lock) {
    if ((lock.modes & kDeferredReference) == 0) return false;
    const LockModes held_modes = lock_table_->GetModes(transaction, lock.tag);
    return (held_modes & (kKeyShare | kShare | kNoKeyUpdate | kUpdate | kWrite)) == 0;
  });
}

std::vector<ShardLock> TransactionTable::ListLocks(const Transaction& transaction) const {
  std::vector<ShardLock> locks;
  locks.reserve(transaction.lock_tags.size());
  for (const uint64_t tag : transaction.lock_tags) {
    locks.push_back({tag, lock_table_->GetModes(transaction, tag)});
  }
  return locks;
}

void TransactionTable::SaveLocks(const Transaction& transaction,
                                 rpc::PreparedTransaction& prepared) const {
  prepared.mutable_key_hashes()->Add(transaction.key_hashes.begin(), transaction.key_hashes.end());
  prepared.set_locks_shard(transaction.covers_shard);
  if (!transaction.has_row_locks || transaction.locks_shard) return;
  for (const ShardLock& lock : ListLocks(transaction)) {
    prepared.add_lock_tags(lock.tag);
    prepared.add_lock_modes(lock.modes);
  }
}

void TransactionTable::RestoreLocks(Transaction& transaction,
                                    const rpc::PreparedTransaction& prepared) {
  const LockModes mode = prepared.lock_tags().empty() ? lock_mode::kExclusive : lock_mode::kAccess;
  const std::vector<uint64_t> key_hashes(prepared.key_hashes().begin(),
                                         prepared.key_hashes().end());
  transaction.has_unlisted_tables = true;
  if (!key_hashes.empty()) LockKeys(transaction, key_hashes, mode);
  if (prepared.locks_shard()) LockKeys(transaction, {}, mode);
  if (!KINTSUGI_SAFETY_RULE("prepared_row_locks_restored")) return;
  KINTSUGI_CHECK(prepared.lock_tags_size() == prepared.lock_modes_size());
  for (int index = 0; index < prepared.lock_tags_size(); ++index) {
    AddLock(transaction, {prepared.lock_tags(index), prepared.lock_modes(index)});
    transaction.has_exclusive_locks |=
        (prepared.lock_modes(index) & AddIntention(lock_mode::kExclusive)) != 0;
    if ((prepared.lock_modes(index) & lock_mode::kRead) != 0) MarkReader(transaction);
  }
}

}  // namespace kintsugi::shard
