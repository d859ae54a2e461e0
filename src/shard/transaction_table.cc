#include "shard/transaction_table.h"

#include <algorithm>

namespace kintsugi::shard {
namespace {

constexpr size_t kMaxAbortRecordCount = 256;

}  // namespace

void Transaction::NoteWrittenTable(const rpc::Statement& statement) {
  if (statement.sql().empty()) return;
  const rpc::TransactionState& state = statement.transaction_state();
  may_write_any_table |= !state.has_written_table_id();
  if (!MayHaveWritten(state.written_table_id()))
    written_table_ids.push_back(state.written_table_id());
}

bool Transaction::MayHaveWritten(TableId table_id) const {
  return may_write_any_table || std::ranges::count(written_table_ids, table_id) != 0;
}

std::shared_ptr<Transaction> TransactionTable::Find(const rpc::TransactionId& id) const {
  const auto found = transactions_.find(MakeTransactionKey(id));
  return found == transactions_.end() ? nullptr : found->second;
}

std::shared_ptr<Transaction> TransactionTable::Begin(const rpc::TransactionId& id,
                                                     ConnectionId connection_id) {
  auto transaction = std::make_shared<Transaction>();
  transaction->id = id;
  transaction->connection_id = connection_id;
  KINTSUGI_CHECK(transactions_.emplace(transaction->key(), transaction).second);
  return transaction;
}

void TransactionTable::End(Transaction& transaction) {
  if (std::exchange(transaction.has_ended, true)) return;
  for (const uint64_t key_hash : transaction.key_hashes) key_holders_.erase(key_hash);
  if (transaction.locks_shard) shard_holder_ = nullptr;
  transaction.registration = nullptr;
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

std::vector<Transaction*> TransactionTable::FindBlockers(
    const Transaction* requester, std::span<const uint64_t> key_hashes) const {
  std::vector<Transaction*> blockers;
  if (shard_holder_ != nullptr) {
    if (shard_holder_ != requester) blockers.push_back(shard_holder_);
    return blockers;
  }
  if (key_holders_.empty()) return blockers;
  if (key_hashes.empty()) {
    for (const auto& [key, holder] : transactions_) {
      if (holder.get() != requester && !holder->key_hashes.empty())
        blockers.push_back(holder.get());
    }
  }
  for (const uint64_t key_hash : key_hashes) {
    const auto found = key_holders_.find(key_hash);
    if (found == key_holders_.end() || found->second == requester) continue;
    if (std::find(blockers.begin(), blockers.end(), found->second) == blockers.end()) {
      blockers.push_back(found->second);
    }
  }
  return blockers;
}

void TransactionTable::Lock(Transaction& transaction, std::span<const uint64_t> key_hashes) {
  if (transaction.locks_shard) return;
  if (key_hashes.empty()) {
    transaction.locks_shard = true;
    shard_holder_ = &transaction;
  }
  for (const uint64_t key_hash : key_hashes) {
    if (key_holders_.emplace(key_hash, &transaction).second) {
      transaction.key_hashes.push_back(key_hash);
    }
  }
}

}  // namespace kintsugi::shard
