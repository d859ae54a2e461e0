// A write that names no key first reads the keys of its rows from the snapshot. It then runs like a
// write that computes its keys: it locks them, and restarts if their rows have changed.

#include <algorithm>
#include <set>

#include "common/probe.h"
#include "coordinator/execution/plan_run.h"
#include "types/hash.h"
#include "types/row.h"

namespace kintsugi::coordinator {
namespace {

// Fails as soon as key locks are not enough, which stops the search.
class KeyCollector final : public RowSink {
 public:
  Status AppendRows(RowBatchView batch) override {
    constexpr size_t kMaxKeyBytes = 4 << 20;
    row_count_ += batch.row_count;
    size_bytes_ += batch.rows.size();
    if (row_count_ > kMaxLockedKeyCount || size_bytes_ > kMaxKeyBytes) return StopSearch();
    for (types::RowReader reader(batch.rows); !reader.at_end();) {
      const std::string_view start = reader.remaining();
      // IN never matches NULL.
      if (types::ValueView key; !reader.ReadValue(&key) || key.is_null()) return StopSearch();
      encoded_keys_.emplace(start.substr(0, start.size() - reader.remaining().size()));
    }
    return {};
  }
  bool IsFull() const override { return false; }
  Task<Status> WaitUntilWritable(Cancellation* /*cancellation*/) override { co_return Status(); }

  bool needs_shard_locks() const { return needs_shard_locks_; }
  const std::set<std::string>& encoded_keys() const { return encoded_keys_; }

 private:
  Status StopSearch() {
    needs_shard_locks_ = true;
    return MakeError(sqlstate::kProgramLimitExceeded, "the statement needs shard locks");
  }

  std::set<std::string> encoded_keys_;
  size_t row_count_ = 0;
  size_t size_bytes_ = 0;
  bool needs_shard_locks_ = false;
};

}  // namespace

bool PlanRun::SearchesKeys(const sql::Step& step) const {
  return step.key_search && !needs_shard_locks_ && IsPlanRestartable();
}

Task<Status> PlanRun::SearchKeys(const sql::Step& step, ShardStatement& statement) {
  const bool opens_snapshot = snapshot_ == nullptr;
  if (opens_snapshot) CO_RETURN_IF_ERROR(co_await OpenStatementSnapshot(step, statement.targets));
  ShardStatement search;
  search.targets = statement.targets;
  if (session_.UsesTransactionSnapshot()) AddReadLocks(step, search.targets);
  search.snapshot = snapshot_;
  search.column_count = 1;
  search.call_options = MakeCallOptions(step);
  FillStatement(step, search.statement);
  search.statement.mutable_transaction_state()->set_written_table_id(step.written_table_id);
  search.statement.set_sql(step.key_search->sql);
  CO_RETURN_IF_ERROR(co_await AddInputs(step, search.statement));
  KeyCollector collector;
  {
    FanOut fan_out(session_.context.shard_client(), search, session_.shard_transaction.get(),
                   &collector);
    const Status status = co_await fan_out.Read();
    if (!collector.needs_shard_locks()) CO_RETURN_IF_ERROR(status);
  }
  if (collector.needs_shard_locks()) {
    KINTSUGI_PROBE("coordinator.key_search_overflowed");
    needs_shard_locks_ = true;
    // Locks that precede the snapshot need no restart.
    if (opens_snapshot) {
      snapshot_ = nullptr;
      statement_snapshot_.reset();
    }
    co_return Status();
  }
  KINTSUGI_PROBE("coordinator.keys_searched");
  co_return RestrictToKeys(step, collector.encoded_keys(), statement);
}

Status PlanRun::RestrictToKeys(const sql::Step& step, const std::set<std::string>& encoded_keys,
                               ShardStatement& statement) {
  std::vector<HashedKey> keys;
  for (const std::string& encoded_key : encoded_keys) {
    types::ValueView key;
    KINTSUGI_CHECK(types::RowReader(encoded_key).ReadValue(&key));
    keys.emplace_back(types::HashValue(step.key_type.oid, key), key);
  }
  ASSIGN_OR_RETURN(const metadata::Group* group, FindGroup(step));
  statement.targets = GroupKeys(std::move(keys), *group, /*locks_keys=*/true, /*sends_keys=*/true);
  if (!statement.key_input_index) statement.key_input_index = static_cast<int>(step.inputs.size());
  return {};
}

}  // namespace kintsugi::coordinator
