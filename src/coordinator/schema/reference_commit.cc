#include "coordinator/schema/reference_commit.h"

#include <algorithm>
#include <map>
#include <memory>
#include <set>
#include <utility>
#include <vector>

#include "common/probe.h"
#include "coordinator/reference/rows.h"
#include "coordinator/schema/referential_actions.h"
#include "sql/ddl/staged_tables.h"
#include "sql/ddl/triggers.h"

namespace kintsugi::coordinator {
namespace {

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

class ReferenceCommit {
 public:
  ReferenceCommit(SchemaService& service, SchemaLocks& locks, Interruption& interruption,
                  std::span<const ReferenceEffect> effects)
      : service_(service),
        locks_(locks),
        interruption_(interruption),
        effects_(effects),
        change_(MergeEffects(effects)) {}

  Task<Status> Run() {
    if (change_.empty()) co_return Status();
    while (true) {
      const metadata::SnapshotPtr snapshot = service_.metadata().snapshot();
      // Transactions on other tables may have committed since the statements were checked.
      const storage::ReferenceSnapshot& rows = *snapshot->references;
      if (rows.GetSizeBytes() + change_.size() > GetMaxReferenceBytes()) {
        CO_RETURN_IF_ERROR(CheckReferenceGrowth(*snapshot->catalog, rows, *rows.Apply(change_)));
      }
      const bool is_staged = RemovesReferencedKeys(*snapshot->catalog, effects_);
      metadata::SchemaChange command = is_staged ? MakeRetirement(*snapshot) : MakeWrite(*snapshot);
      locks_.AddTo(&command, !is_staged);
      const Status status = co_await service_.metadata().CommitSchemaChange(std::move(command));
      if (status.HasCode(metadata::kCatalogVersionConflict)) continue;
      if (status.ok() && is_staged) co_return co_await FinishOperation();
      co_return !is_staged && status.HasCode(sqlstate::kOutcomeUnknown) ? status
                                                                        : ConvertStageError(status);
    }
  }

 private:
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

  // Marks the rows that unwritten tables reference too: those may be written during the operation.
  metadata::SchemaChange MakeRetirement(const metadata::Snapshot& snapshot) {
    const catalog::Catalog& catalog = *snapshot.catalog;
    catalog::CatalogData data = catalog.data();
    catalog::PendingOperation& operation = *data.add_pending_operations();
    operation.set_id(operation_id_ = catalog.version());
    operation.mutable_table_ids()->Add(locks_.table_ids().begin(), locks_.table_ids().end());
    std::set<catalog::ObjectId> cascading_ids;
    std::set<catalog::ObjectId> constraint_ids;
    std::set<TableId> child_ids;
    RowMap retiring_rows;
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
        child_ids.insert(catalog.FindConstraint(removal.constraint_id).table->id());
        if (IsCascading(catalog, removal)) cascading_ids.insert(removal.constraint_id);
        writes_new_keys_ |= WritesNewKeys(catalog, removal);
      }
    }
    // Every retiring row is among the changed ones, so the commit clears the marks too.
    std::string marks;
    for (const auto& entry : retiring_rows) {
      storage::RowView row = *entry.second;
      storage::AppendUpsertedRow(row, operation.mutable_rollback_changes());
      row.is_retiring = true;
      storage::AppendUpsertedRow(row, &marks);
    }
    actions_.emplace(service_, locks_, catalog, effects_, ReferentialActions::Timing::kCommit,
                     operation.rollback_changes());
    operation.mutable_cascading_constraint_ids()->Add(cascading_ids.begin(), cascading_ids.end());
    is_cascading_ = !cascading_ids.empty();
    fenced_table_ids_ = sql::ddl::FindCascadeSources(catalog, std::move(child_ids));
    operation.set_is_cascade_uncommitted(is_cascading_);
    for (const ColocationId group_id : actions_->ListGroups()) {
      operation.add_colocation_ids(group_id);
      if (!is_cascading_) continue;
      catalog::StagedObject& table = *operation.add_objects();
      table.set_colocation_id(group_id);
      table.set_name(sql::ddl::GetCascadeTableName(operation_id_));
      table.set_create_sql("CREATE TABLE " + table.name() + " (is_committed)");
    }
    operation.set_commit_changes(change_);
    metadata::SchemaChange command = MakeSchemaChange(catalog, std::move(data));
    *command.mutable_reference_change() = std::move(marks);
    return command;
  }

  Task<Status> FinishOperation() {
    KINTSUGI_PROBE("reference.keys_retiring");
    Status status = co_await interruption_.Run(ApplyActions());
    if (status.ok() && transaction_ != nullptr) {
      KINTSUGI_PROBE("reference.cascade_executed");
      status = co_await AnnounceCommit();
    }
    // After a takeover, a failure may be only an effect of the rollback.
    if (const Status ownership = CheckOwnership(); !ownership.ok()) status = ownership;
    if (status.ok() && transaction_ != nullptr) co_return co_await CommitCascade();
    transaction_.reset();
    if (status.ok()) co_return co_await Publish();
    // If this fails, recovery finds no record of a cascade and rolls back too.
    (void)co_await service_.EndOperation(operation_id_, false);
    co_return ConvertStageError(status);
  }

  // The commit and its timestamp then follow this command on every coordinator, so a statement that
  // may follow the cascade knows to wait for the reference rows.
  Task<Status> AnnounceCommit() {
    while (true) {
      CO_RETURN_IF_ERROR(CheckOwnership());
      const catalog::CatalogPtr catalog = service_.metadata().snapshot()->catalog;
      metadata::SchemaChange change;
      change.set_expected_catalog_version(catalog->version());
      *change.mutable_catalog() = catalog->data();
      for (auto& operation : *change.mutable_catalog()->mutable_pending_operations()) {
        if (operation.id() == operation_id_) operation.clear_is_cascade_uncommitted();
      }
      const Status status = co_await service_.metadata().CommitSchemaChange(std::move(change));
      if (!status.HasCode(metadata::kCatalogVersionConflict)) co_return status;
    }
  }

  Task<Status> CommitCascade() {
    const Status status = co_await transaction_->Commit();
    transaction_.reset();
    KINTSUGI_PROBE("reference.cascade_decided");
    if (status.HasCode(sqlstate::kOutcomeUnknown)) {
      const Result<bool> is_committed =
          co_await service_.ResolveOperation(locks_.loop_runner(), operation_id_);
      co_return is_committed.ok() && *is_committed ? Status() : status;
    }
    const Status end_status = co_await service_.EndOperation(operation_id_, status.ok());
    if (!status.ok() || end_status.ok()) co_return status;
    co_return MakeError(sqlstate::kOutcomeUnknown, "the reference write is not published yet: {}",
                        end_status.error().message);
  }

  // With no cascade, this command is the decision, and recovery would roll back.
  Task<Status> Publish() {
    KINTSUGI_PROBE("reference.keys_checked");
    while (true) {
      CO_RETURN_IF_ERROR(CheckOwnership());
      const catalog::CatalogPtr catalog = service_.metadata().snapshot()->catalog;
      catalog::CatalogData data = catalog->data();
      RemoveOperation(operation_id_, &data);
      metadata::SchemaChange command = MakeSchemaChange(*catalog, std::move(data));
      *command.mutable_reference_change() = change_;
      locks_.AddTo(&command, true);
      const Status status = co_await service_.metadata().CommitSchemaChange(std::move(command));
      if (status.HasCode(metadata::kCatalogVersionConflict)) continue;
      co_return status.HasCode(metadata::kLockLost) ? ConvertStageError(status) : status;
    }
  }

  Status CheckOwnership() const {
    const catalog::PendingOperation* operation =
        FindOperation(service_.metadata().snapshot()->catalog->data(), operation_id_);
    if (operation != nullptr && operation->attempt() == 0) return {};
    return MakeError(sqlstate::kSerializationFailure,
                     "the reference write was rolled back after its coordinator lost its session");
  }

  // Leaves the cascade, if any, in `transaction_`.
  Task<Status> ApplyActions() {
    for (const ColocationId group_id : actions_->ListGroups()) {
      CO_RETURN_IF_ERROR(co_await locks_.FenceGroup(group_id, fenced_table_ids_));
      CO_RETURN_IF_ERROR(co_await actions_->SearchGroup(service_.shard_runner(), group_id));
    }
    const std::set<ColocationId> group_ids = actions_->ListReferencingGroups();
    if (group_ids.empty()) co_return Status();
    // The cascade locks whole shards. Waiting for their other transactions while it holds some
    // would block more writers, and could deadlock.
    for (const ColocationId id : group_ids) CO_RETURN_IF_ERROR(co_await locks_.FenceGroup(id));
    transaction_ = locks_.loop_runner().BeginTransaction();
    std::vector<rpc::Statement> record(1);
    record[0].set_sql("INSERT INTO " + sql::ddl::GetCascadeTableName(operation_id_) +
                      " VALUES (1)");
    // A resolver that searched a shard before this transaction locked it drops the record's table.
    // The lock then needed the resolver's schema version, so the takeover is visible here.
    Task<Status> cascade = actions_->Apply(
        *transaction_, actions_->ListReferencingShards(), std::move(record), [this] {
          return KINTSUGI_SAFETY_RULE("cascade_stops_after_takeover") ? CheckOwnership() : Status();
        });
    CO_RETURN_IF_ERROR(co_await cascade);
    // A statement that begins after another has shown a row with a new key must find that key.
    // Those that are running read one snapshot, which has all of the cascade or nothing.
    if (!writes_new_keys_) co_return Status();
    co_return co_await locks_.AcquireExclusive(locks_.table_ids(), LockPurpose::kBarrier);
  }

  SchemaService& service_;
  SchemaLocks& locks_;
  Interruption& interruption_;
  const std::span<const ReferenceEffect> effects_;
  const std::string change_;

  uint64_t operation_id_ = 0;
  bool is_cascading_ = false;
  bool writes_new_keys_ = false;
  std::optional<ReferentialActions> actions_;
  std::set<TableId> fenced_table_ids_;  // Those whose writes can add or remove a reference.
  std::unique_ptr<ShardRunner::Transaction> transaction_;
};

}  // namespace

Task<Status> CommitReferenceWrites(SchemaService& service, SchemaLocks& locks,
                                   Interruption& interruption,
                                   std::span<const ReferenceEffect> effects) {
  ReferenceCommit commit(service, locks, interruption, effects);
  co_return co_await commit.Run();
}

}  // namespace kintsugi::coordinator
