#include "coordinator/schema/reference_commit.h"

#include <algorithm>
#include <map>
#include <memory>
#include <set>
#include <utility>
#include <vector>

#include "common/probe.h"
#include "coordinator/reference/rows.h"
#include "coordinator/schema/job_runner.h"
#include "coordinator/schema/pending_commit.h"
#include "coordinator/schema/referential_actions.h"

namespace kintsugi::coordinator {
namespace {

// Beyond this, a fence waits for the writes that reference any key of the table.
constexpr size_t kMaxFencedKeyCount = 100;

using RowMap = std::map<std::pair<TableId, uint64_t>, const storage::RowView*>;

void AddRow(const storage::RowView* row, RowMap* rows) {
  if (row != nullptr) (*rows)[{row->table_id, row->row_id}] = row;
}

// A key can pass from one row to another before it is removed, so a removal's own row need not be
// the published one that holds its key.
void AddRowsThatLoseKeys(const storage::ReferenceSnapshot& references,
                         const storage::ReferenceChangeView& change,
                         const catalog::Constraint& constraint, RowMap* rows) {
  for (const auto* changed_rows : {&change.deleted_rows, &change.upserted_rows}) {
    for (const storage::RowView& row : *changed_rows) {
      if (row.table_id != constraint.referenced_table_id()) continue;
      const storage::RowView* old_row = references.FindRow(row.table_id, row.row_id);
      if (old_row == nullptr) continue;
      for (catalog::ColumnId id : constraint.referenced_column_ids()) {
        if (GetColumn(row.values, id) != GetColumn(old_row->values, id)) AddRow(old_row, rows);
      }
    }
  }
}

class ReferenceCommit final : public JobDriver {
 public:
  ReferenceCommit(SchemaService& service, SchemaLocks& locks, Interruption& interruption,
                  std::span<const ReferenceEffect> effects)
      : service_(service),
        locks_(locks),
        interruption_(interruption),
        effects_(effects),
        change_(MergeEffects(effects)) {}

  bool is_empty() const { return change_.empty(); }
  uint64_t job_id() const override { return job_id_; }

  Task<Result<JobProgress>> Prepare() override {
    snapshot_ = service_.metadata().snapshot();
    if (job_id_ != 0) {
      CO_RETURN_IF_ERROR(CheckOwnership());
      co_return transaction_ != nullptr ? JobProgress::kPreparedWithRecord : JobProgress::kPrepared;
    }
    // Transactions on other tables may have committed since the statements were checked.
    const storage::ReferenceSnapshot& rows = *snapshot_->references;
    if (rows.GetSizeBytes() + change_.size() > GetMaxReferenceBytes()) {
      CO_RETURN_IF_ERROR(CheckReferenceGrowth(*snapshot_->catalog, rows, *rows.Apply(change_)));
    }
    if (!RemovesReferencedKeys(*snapshot_->catalog, effects_)) co_return JobProgress::kPrepared;
    CO_ASSIGN_OR_RETURN(const bool has_begun, co_await StoreJob(MakeRetirement(*snapshot_)));
    if (!has_begun) co_return JobProgress::kUnprepared;
    job_id_ = std::exchange(snapshot_, nullptr)->catalog->version();
    KINTSUGI_PROBE("reference.keys_retiring");
    CO_RETURN_IF_ERROR(co_await interruption_.Run(ApplyActions()));
    if (transaction_ != nullptr) KINTSUGI_PROBE("reference.cascade_executed");
    if (transaction_ == nullptr) KINTSUGI_PROBE("reference.keys_checked");
    co_return JobProgress::kUnprepared;
  }

  Result<metadata::SchemaChange> MakePublication() override {
    if (job_id_ == 0) return MakeWrite(*snapshot_);
    const catalog::Catalog& catalog = *snapshot_->catalog;
    return MakeJobEnd(catalog, *catalog::FindJob(catalog.data(), job_id_), /*commits=*/true);
  }

  // The commit and its timestamp then follow this command, and every coordinator has the command or
  // `announcement_`. So a statement that may follow the cascade knows to wait for the reference
  // rows.
  Task<Result<bool>> Announce() override {
    catalog::Definitions data = snapshot_->catalog->definitions();
    catalog::BeginDecision(
        actions_->ListReferencingShards(),
        *std::ranges::find(*data.header.mutable_schema_jobs(), job_id_, &catalog::SchemaJob::id));
    return StoreJob(MakeSchemaChange(*snapshot_->catalog, std::move(data)));
  }

  Task<Status> CommitShards() override {
    const Status status = co_await transaction_->Commit();
    transaction_.reset();
    // The outcome may take long to learn.
    if (status.HasCode(sqlstate::kOutcomeUnknown)) announcement_.Release();
    KINTSUGI_PROBE("reference.cascade_decided");
    co_return status;
  }

  metadata::LockId GetAnnouncementId() const override { return announcement_.id(); }

  void Abandon() override { transaction_.reset(); }

 private:
  // Returns false if the catalog has changed.
  Task<Result<bool>> StoreJob(metadata::SchemaChange change) {
    locks_.AddTo(&change, /*releases=*/false);
    Status status;
    if (announcement_.id() == 0) {
      status = co_await service_.metadata().CommitSchemaChange(std::move(change));
    } else {
      // Readers wait from here on, so no step may wait for all coordinators.
      change.add_required_lock_ids(announcement_.id());
      metadata::Command command;
      *command.mutable_schema_change() = std::move(change);
      const Result<metadata::CommandResult> result =
          co_await service_.metadata().Propose(std::move(command));
      status = result.status();
    }
    if (status.HasCode(metadata::kCatalogVersionConflict)) co_return false;
    CO_RETURN_IF_ERROR(status);
    co_return true;
  }

  metadata::SchemaChange MakeWrite(const metadata::Snapshot& snapshot) const {
    metadata::SchemaChange command;
    *command.mutable_reference_change() = change_;
    // The referencing tables must still be unwritten.
    if (std::any_of(effects_.begin(), effects_.end(),
                    [](const ReferenceEffect& effect) { return !effect.removals.empty(); })) {
      command.set_expected_catalog_version(snapshot.catalog->version());
    }
    return command;
  }

  // Marks the rows that unwritten tables reference too: those may be written during the job.
  metadata::SchemaChange MakeRetirement(const metadata::Snapshot& snapshot) {
    const catalog::Catalog& catalog = *snapshot.catalog;
    catalog::Definitions data = catalog.definitions();
    catalog::SchemaJob& job = *data.header.add_schema_jobs();
    job.set_id(catalog.version());
    job.set_phase(catalog::JOB_PREPARING);
    job.mutable_table_ids()->Add(locks_.table_ids().begin(), locks_.table_ids().end());
    std::set<catalog::ObjectId> cascading_ids;
    std::set<catalog::ObjectId> constraint_ids;
    RowMap retiring_rows;
    fenced_table_ids_.clear();
    storage::RowLockSet key_locks(kMaxFencedKeyCount);
    for (const ReferenceEffect& effect : effects_) {
      for (const KeyRemoval& removal : effect.removals) {
        const catalog::Constraint& constraint =
            *catalog.FindConstraint(removal.constraint_id).constraint;
        for (uint64_t row_id : removal.row_ids) {
          AddRow(snapshot.references->FindRow(constraint.referenced_table_id(), row_id),
                 &retiring_rows);
        }
        if (constraint_ids.insert(constraint.id()).second) {
          AddRowsThatLoseKeys(*snapshot.references, storage::ReferenceChangeView(change_),
                              constraint, &retiring_rows);
        }
        if (!IsReferenced(catalog, removal)) continue;
        fenced_table_ids_.insert(catalog.FindConstraint(removal.constraint_id).table->id());
        LockRemovedKeys(catalog, removal, &key_locks);
        if (IsCascading(catalog, removal)) cascading_ids.insert(removal.constraint_id);
        writes_new_keys_ |= WritesNewKeys(catalog, removal);
      }
    }
    std::vector<ShardLock> fenced_locks;
    key_locks.AppendLocks(&fenced_locks);
    fenced_locks_.Clear();
    storage::SerializeLocks(fenced_locks, &fenced_locks_);
    // Every retiring row is among the changed ones, so the commit clears the marks too.
    std::string marks;
    for (const auto& entry : retiring_rows) {
      storage::RowView row = *entry.second;
      storage::AppendUpsertedRow(row, job.mutable_rollback_changes());
      row.is_retiring = true;
      storage::AppendUpsertedRow(row, &marks);
    }
    actions_.emplace(service_, locks_, catalog, effects_, ReferentialActions::Timing::kCommit,
                     job.rollback_changes());
    job.mutable_cascading_constraint_ids()->Add(cascading_ids.begin(), cascading_ids.end());
    for (const ColocationId group_id : actions_->ListGroups()) {
      job.add_colocation_ids(group_id);
      if (!cascading_ids.empty()) catalog::AddRecordTable(group_id, job);
    }
    job.set_commit_changes(change_);
    metadata::SchemaChange command = MakeSchemaChange(catalog, std::move(data));
    *command.mutable_reference_change() = std::move(marks);
    return command;
  }

  Status CheckOwnership() const {
    const catalog::Catalog& catalog = *service_.metadata().snapshot()->catalog;
    return catalog::FindJob(catalog.data(), job_id_) != nullptr ? Status() : MakeLostJobError();
  }

  // Leaves the cascade, if any, in `transaction_`.
  Task<Status> ApplyActions() {
    for (const ColocationId group_id : actions_->ListGroups()) {
      CO_RETURN_IF_ERROR(co_await locks_.FenceGroup(group_id, fenced_table_ids_, FenceScope::kAll,
                                                    &fenced_locks_));
      CO_RETURN_IF_ERROR(co_await actions_->SearchGroup(locks_.loop_runner(), group_id));
    }
    const std::vector<ShardId> shard_ids = actions_->ListReferencingShards();
    if (shard_ids.empty()) co_return Status();
    transaction_ = locks_.loop_runner().BeginTransaction();
    Task<Status> cascade = actions_->Apply(*transaction_, shard_ids);
    CO_RETURN_IF_ERROR(co_await cascade);
    // A rollback by recovery drops the record's table, so no write may follow and repeat this one.
    rpc::Statement record;
    record.set_sql(catalog::RenderRecordInsert(job_id_));
    Task<Result<std::string>> write =
        transaction_->Write(shard_ids[0], std::move(record), MakeRecordScope(job_id_));
    const Result<std::string> rows = co_await write;
    CO_RETURN_IF_ERROR(rows.status());
    if (!writes_new_keys_) {
      CO_ASSIGN_OR_RETURN(announcement_, co_await service_.metadata().AnnounceReferenceChange(
                                             change_, kRowSetMask));
      co_return Status();
    }
    // A statement that begins after another has shown a row with a new key must find that key.
    // Those that are running read one snapshot, which has all of the cascade or nothing.
    co_return co_await locks_.AcquireExclusive(locks_.table_ids(), LockPurpose::kBarrier);
  }

  SchemaService& service_;
  SchemaLocks& locks_;
  Interruption& interruption_;
  const std::span<const ReferenceEffect> effects_;
  const std::string change_;

  uint64_t job_id_ = 0;
  metadata::SnapshotPtr snapshot_;  // Of the last Prepare.
  bool writes_new_keys_ = false;
  std::optional<ReferentialActions> actions_;
  std::set<TableId> fenced_table_ids_;  // The referencing tables.
  rpc::LockList fenced_locks_;          // On the removed keys.
  std::unique_ptr<ShardRunner::Transaction> transaction_;
  metadata::LockHandle announcement_;  // Of a cascade that writes no new keys.
};

}  // namespace

Task<Status> CommitReferenceWrites(SchemaService& service, SchemaLocks& locks,
                                   Interruption& interruption,
                                   std::span<const ReferenceEffect> effects) {
  ReferenceCommit commit(service, locks, interruption, effects);
  if (commit.is_empty()) co_return Status();
  co_return co_await RunJob(service, locks, interruption, commit);
}

}  // namespace kintsugi::coordinator
