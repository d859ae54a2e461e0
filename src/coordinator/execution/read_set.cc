#include "coordinator/execution/read_set.h"

#include <algorithm>

#include "common/probe.h"
#include "common/shrinkable_limit.h"
#include "coordinator/reference/workspace.h"
#include "sql/parser.h"
#include "storage/execution/row_lock_set.h"

namespace kintsugi::coordinator {
namespace {

// More locks on one shard are replaced by those of whole tables.
const ShrinkableLimit<size_t> kMaxLockCount("read_set.max_lock_count", 30'000, 8);

}  // namespace

Status CheckReferenceTables(const std::set<TableId>& table_ids, const metadata::Snapshot& old_state,
                            const metadata::Snapshot& new_state) {
  for (const TableId id : table_ids) {
    if (old_state.references->FindTable(id) == new_state.references->FindTable(id)) continue;
    return Error{
        .sqlstate = std::string(sqlstate::kSerializationFailure),
        .message = "could not serialize access due to concurrent update",
        .detail = "A reference table was written after the transaction took its snapshot."};
  }
  return {};
}

Status ReadSet::AddPlan(const sql::Plan& plan) {
  std::set<TableId> read_ids = reference_table_ids_;
  std::set<TableId> locked_ids = locked_reference_table_ids_;
  bool reads_shards = !shards_.empty();
  for (const sql::Step& step : plan.steps) {
    read_ids.insert(step.reference_table_ids.begin(), step.reference_table_ids.end());
    reads_shards |= step.scans_shard_tables;
    if (step.route != sql::Route::kReferenceWrite) continue;
    locked_ids.merge(
        FindConnectedReferenceTables(*context_.snapshot()->catalog, step.written_table_id));
  }
  // Reference rows are published after the shards have released their read locks.
  if (!locked_ids.empty() && (reads_shards || !std::ranges::includes(locked_ids, read_ids))) {
    return sql::MakeUnsupportedError(
        "a SERIALIZABLE transaction that writes a reference table and reads another table");
  }
  reference_table_ids_ = std::move(read_ids);
  locked_reference_table_ids_ = std::move(locked_ids);
  return {};
}

void ReadSet::AddLocks(ShardId shard_id, const sql::Step& step, std::span<const ShardLock> locks) {
  Shard& shard = shards_[shard_id];
  for (const sql::TableScan& scan : step.scans) shard.table_ids.insert(scan.table_id);
  std::vector<ShardLock> escalated_locks;
  if (shard.locks.size() + locks.size() > kMaxLockCount) {
    storage::RowLockSet tables(/*max_value_count=*/0);
    for (const TableId id : shard.table_ids) tables.LockKeys(id, {}, lock_mode::kRead);
    escalated_locks = storage::MakeKeyLocks({}, lock_mode::kRead);
    tables.AppendLocks(&escalated_locks);
    locks = escalated_locks;
    shard.locks.clear();
  }
  for (const ShardLock& lock : locks) shard.locks[lock.tag] |= lock.modes;
}

void ReadSet::AttachRequest(rpc::Request& request) const {
  snapshot_->AttachRequest(request);
  std::vector<ShardLock> locks;
  if (const auto shard = shards_.find(request.shard_id()); shard != shards_.end()) {
    for (const auto& [tag, modes] : shard->second.locks) locks.push_back({tag, modes});
  }
  storage::SerializeLocks(locks, request.mutable_read_locks());
}

Task<Result<metadata::LogIndex>> ReadSet::ValidateReferenceTables(
    Cancellation* cancellation) const {
  if (reference_table_ids_.empty() || !locked_reference_table_ids_.empty() ||
      !KINTSUGI_SAFETY_RULE("validate_reference_reads")) {
    CO_RETURN_IF_ERROR(CheckReferenceTables(locked_reference_table_ids_, snapshot_->metadata(),
                                            *context_.snapshot()));
    co_return metadata::LogIndex{0};
  }
  std::vector<sql::TableAccess> tables;
  tables.reserve(reference_table_ids_.size());
  for (const TableId id : reference_table_ids_) tables.push_back({.table_id = id});
  const ClusterSnapshot::OpenOptions options{
      .tables = tables, .holds_shard_locks = true, .cancellation = cancellation};
  CO_RETURN_IF_ERROR(co_await ClusterSnapshot::WaitForMetadata(
      context_, context_.shard_client().clock().metadata_index, options));
  CO_RETURN_IF_ERROR(
      CheckReferenceTables(reference_table_ids_, snapshot_->metadata(), *context_.snapshot()));
  co_return context_.snapshot()->index;
}

}  // namespace kintsugi::coordinator
