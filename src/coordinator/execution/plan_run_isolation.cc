// REPEATABLE READ and SERIALIZABLE. See journal/isolation-levels.md.

#include <algorithm>

#include "common/probe.h"
#include "coordinator/execution/plan_run.h"
#include "coordinator/execution/read_set.h"
#include "coordinator/reference/workspace.h"
#include "storage/execution/row_lock_set.h"
#include "types/array.h"

namespace kintsugi::coordinator {
namespace {

// A scan that lists more values of a unique key counts as reading all rows of its keys.
constexpr size_t kMaxListedValueCount = 1000;
// A leader that omits fewer earlier writes saves less than repeating them at the commit costs.
constexpr uint32_t kMinOmittedWriteCount = 2;

struct ListedValue {
  uint64_t key_hash = 0;
  storage::ValueHasher hasher{0};
};

// Returns the combinations of the values of `scan.unique_key`, unless they are unknown or too many.
std::optional<std::vector<ListedValue>> ListValues(
    const sql::TableScan& scan,
    absl::FunctionRef<types::ValueView(const sql::ValueSource&)> get_value) {
  if (scan.unique_key.empty()) return std::nullopt;
  std::vector<ListedValue> values(1);
  for (const sql::TableScan::Column& column : scan.unique_key) {
    std::vector<ListedValue> longer_values;
    for (const sql::KeySource& source : column.values) {
      std::vector<types::ValueView> elements{get_value(source.value)};
      if (source.is_array && !elements[0].is_null())
        elements = types::DecodeArray(elements[0]).elements;
      if (longer_values.size() + elements.size() * values.size() > kMaxListedValueCount)
        return std::nullopt;
      for (const types::ValueView element : elements) {
        for (ListedValue value : values) {
          value.hasher.AddColumn(column.id, column.type_oid, element);
          if (column.is_distribution_column)
            value.key_hash = types::HashValue(column.type_oid, element);
          longer_values.push_back(value);
        }
      }
    }
    values = std::move(longer_values);
  }
  return values;
}

void LockValues(TableId table_id, std::span<const ListedValue> values, const ShardTarget& target,
                storage::RowLockSet& locks) {
  for (const ListedValue& value : values) {
    const std::optional<uint64_t> value_hash = value.hasher.GetHash();
    if (value_hash && KINTSUGI_SAFETY_RULE("lock_read_values") &&
        (target.key_hashes.empty() || std::ranges::count(target.key_hashes, value.key_hash) != 0)) {
      locks.LockValue({table_id, value.key_hash, *value_hash}, lock_mode::kRead);
    }
  }
}

// What some scans of a step read.
class ScannedRows {
 public:
  // `scans` must outlive it.
  ScannedRows(std::span<const sql::TableScan> scans,
              absl::FunctionRef<types::ValueView(const sql::ValueSource&)> get_value)
      : scans_(scans) {
    for (const sql::TableScan& scan : scans) values_.push_back(ListValues(scan, get_value));
  }

  std::vector<ShardLock> MakeReadLocks(const ShardTarget& target) const {
    storage::RowLockSet locks(kMaxListedValueCount);
    for (size_t index = 0; index < scans_.size(); ++index) {
      const TableId table_id = scans_[index].table_id;
      if (const auto& values = values_[index]) {
        LockValues(table_id, *values, target, locks);
      } else if (KINTSUGI_SAFETY_RULE("lock_scanned_tables")) {
        locks.LockKeys(table_id, target.key_hashes, lock_mode::kRead);
      }
    }
    std::vector<ShardLock> read_locks = storage::MakeKeyLocks(target.key_hashes, lock_mode::kRead);
    locks.AppendLocks(&read_locks);
    return read_locks;
  }

 private:
  const std::span<const sql::TableScan> scans_;
  std::vector<std::optional<std::vector<ListedValue>>> values_;  // For each scan.
};

bool FindsOneRow(const sql::TableScan& scan) {
  return !scan.unique_key.empty() &&
         std::ranges::all_of(scan.unique_key, [](const sql::TableScan::Column& column) {
           return column.values.size() == 1 && !column.values[0].is_array;
         });
}

}  // namespace

bool IsTriviallySerializable(const sql::Plan& plan) {
  size_t step_count = 0;
  for (const sql::Step& step : plan.steps) {
    const auto is_other_table = [&](TableId id) {
      return step.IsWrite() && id != step.written_table_id;
    };
    if (step.RunsOnShards() || step.IsWrite() || !step.reference_table_ids.empty()) ++step_count;
    if (std::ranges::any_of(step.reference_table_ids, is_other_table) ||
        (step.route == sql::Route::kPartitionedInput &&
         step.conflict_action == sql::ConflictAction::kDoNothing)) {
      return false;
    }
    if (step.scans.empty()) continue;
    const bool changes_found_row =
        plan.command == sql::Command::kUpdate || plan.command == sql::Command::kDelete;
    if (step.scans.size() > 1 || !FindsOneRow(step.scans[0]) || !step.reference_table_ids.empty() ||
        (step.IsWrite() && !changes_found_row)) {
      return false;
    }
  }
  return step_count <= 1;
}

Status PlanRun::AdmitToTransactionSnapshot() {
  for (const sql::Step& step : plan_.steps) {
    if (step.route != sql::Route::kReferenceWrite) continue;
    const metadata::Snapshot& latest = *session_.context.snapshot();
    RETURN_IF_ERROR(
        CheckReferenceTables(FindConnectedReferenceTables(*latest.catalog, step.written_table_id),
                             snapshot_->metadata(), latest));
  }
  // READ ONLY may end with a rollback to a savepoint.
  if (session_.read_set == nullptr && session_.settings.is_serializable) {
    session_.read_set = std::make_shared<ReadSet>(session_.context, session_.transaction_snapshot);
  }
  return session_.read_set != nullptr ? session_.read_set->AddPlan(plan_) : Status();
}

void PlanRun::AddReadLocks(const sql::Step& step, rpc::Request& request) {
  request.clear_read_locks();
  if (session_.shard_transaction == nullptr ||
      session_.shard_transaction->GetWriteCount(request.shard_id()) < kMinOmittedWriteCount) {
    return;
  }
  ShardTarget target{.shard_id = request.shard_id(),
                     .key_hashes = {request.key_hashes().begin(), request.key_hashes().end()}};
  AddReadLocks(step, {&target, 1});
  if (target.read_locks) storage::SerializeLocks(*target.read_locks, request.mutable_read_locks());
}

void PlanRun::AddReadLocks(const sql::Step& step, std::span<ShardTarget> targets) {
  const auto get_value = [this](const sql::ValueSource& source) { return GetValue(source); };
  if (session_.read_set != nullptr && step.IsWrite()) {
    const ScannedRows checked_rows(step.unique_checks, get_value);
    for (const ShardTarget& target : targets) {
      session_.read_set->RecordChecks(plan_, step, target.shard_id, target.key_hashes);
      if (step.unique_checks.empty()) continue;
      session_.read_set->RecordUniqueChecks(step.written_table_id, target.shard_id,
                                            checked_rows.MakeReadLocks(target));
    }
  }
  // Only an INSERT is known to find no rows without a scan: the steps of a global index list none.
  const bool is_insert = step.is_splittable || step.conflict_action != sql::ConflictAction::kNone;
  if (step.scans.empty() && !is_insert) return;
  const ScannedRows scanned_rows(step.scans, get_value);
  for (ShardTarget& target : targets) {
    std::vector<ShardLock>& read_locks = target.read_locks.emplace();
    if (step.scans.empty()) continue;
    read_locks = scanned_rows.MakeReadLocks(target);
    if (session_.read_set != nullptr)
      session_.read_set->AddLocks(target.shard_id, step.scans, read_locks);
  }
}

}  // namespace kintsugi::coordinator
