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

// Returns the read locks on the table's rows under `key_hashes`, or on all if there are none.
std::vector<ShardLock> MakeTableLocks(TableId table_id, std::span<const uint64_t> key_hashes) {
  storage::RowLockSet row_locks(/*max_value_count=*/0);
  row_locks.LockKeys(table_id, key_hashes, lock_mode::kRead);
  std::vector<ShardLock> locks = storage::MakeKeyLocks(key_hashes, lock_mode::kRead);
  row_locks.AppendLocks(&locks);
  return locks;
}

// Whether the table is on either side of one.
bool HasDeferrableKey(const catalog::Catalog& catalog, TableId table_id) {
  const auto is_deferrable = [](catalog::TableConstraint key) {
    return key.constraint->is_deferrable();
  };
  return std::ranges::any_of(catalog.FindTable(table_id)->constraints(),
                             &catalog::Constraint::is_deferrable) ||
         std::ranges::any_of(catalog.GetReferencingConstraints(table_id), is_deferrable);
}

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
    RecordChecks(plan, step, /*shard_id=*/0, /*key_hashes=*/{});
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

void ReadSet::RecordChecks(const sql::Plan& plan, const sql::Step& write, ShardId shard_id,
                           std::span<const uint64_t> key_hashes) {
  const metadata::Snapshot& state = snapshot_->metadata();
  const auto record = [&](TableId table_id, ShardId id) {
    RecordCheck(table_id, id, MakeTableLocks(table_id, key_hashes)).is_deferrable |=
        HasDeferrableKey(*state.catalog, table_id);
  };
  for (const sql::LockedScan& scan : plan.locked_scans) {
    const catalog::Table* table = state.catalog->FindTable(scan.table_id);
    if (table == nullptr) continue;
    if (table->kind() == catalog::TABLE_REFERENCE) {
      reference_check_numbers_[table->id()] = ++check_count_;
    } else if (write.RunsOnShards()) {
      if (table->colocation_id() == write.colocation_id) record(table->id(), shard_id);
    } else if (const metadata::Group* group = state.FindGroup(table->colocation_id())) {
      for (uint32_t i = 0; i < group->shard_map.shard_count(); ++i)
        record(table->id(), group->shard_map.GetSortedShardId(i));
    }
  }
}

void ReadSet::RecordUniqueChecks(TableId table_id, ShardId shard_id,
                                 std::span<const ShardLock> locks) {
  RecordCheck(table_id, shard_id, locks);
}

ReadSet::CheckedRows& ReadSet::RecordCheck(TableId table_id, ShardId shard_id,
                                           std::span<const ShardLock> locks) {
  constexpr size_t kMaxCheckLockCount = 3000;
  CheckedRows& rows = checked_rows_[{table_id, shard_id}];
  rows.last_check_number = ++check_count_;
  rows.has_all_keys |= rows.locks.size() + locks.size() > kMaxCheckLockCount;
  if (rows.has_all_keys) {
    rows.locks.clear();
  } else {
    for (const ShardLock& lock : locks) rows.locks[lock.tag] |= lock.modes;
  }
  return rows;
}

void ReadSet::RepeatDeferrableChecks() {
  for (auto& [table_id, number] : reference_check_numbers_) {
    if (HasDeferrableKey(*snapshot_->metadata().catalog, table_id)) number = ++check_count_;
  }
  for (auto& [key, rows] : checked_rows_) {
    if (rows.is_deferrable) rows.last_check_number = ++check_count_;
  }
}

void ReadSet::RollBackChecks(uint64_t retained_count) {
  for (const auto& [table_id, number] : reference_check_numbers_) {
    if (number > retained_count) reference_table_ids_.insert(table_id);
  }
  std::erase_if(checked_rows_, [&](const auto& entry) {
    const auto& [key, rows] = entry;
    if (rows.last_check_number <= retained_count) return false;
    const sql::TableScan scan{.table_id = key.first};
    std::vector<ShardLock> locks;
    if (rows.has_all_keys) locks = MakeTableLocks(scan.table_id, {});
    for (const auto& [tag, modes] : rows.locks) locks.push_back({tag, modes});
    AddLocks(key.second, {&scan, 1}, locks);
    return true;
  });
}

void ReadSet::AddLocks(ShardId shard_id, std::span<const sql::TableScan> scans,
                       std::span<const ShardLock> locks) {
  Shard& shard = shards_[shard_id];
  for (const sql::TableScan& scan : scans) shard.table_ids.insert(scan.table_id);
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
