#include "coordinator/execution/online_index_build.h"

#include <algorithm>
#include <set>
#include <utility>

#include "catalog/global_indexes.h"
#include "common/probe.h"
#include "common/shrinkable_limit.h"
#include "coordinator/execution/cancellable_task.h"
#include "coordinator/execution/plan_run.h"
#include "coordinator/execution/sessionless_host.h"
#include "coordinator/execution/shard_requests.h"
#include "coordinator/reference/rows.h"
#include "io/future.h"
#include "sql/ddl/global_indexes.h"
#include "sql/index_maintenance.h"

namespace kintsugi::coordinator {
namespace {

using catalog::GlobalIndex;

const ShrinkableLimit<size_t> kMaxBatchRowCount("global_index.max_batch_row_count", 1024, 2);
// A batch of several rows waits for no lock, so that it closes no cycle with a client.
constexpr int64_t kBatchLockTimeoutMs = 1;
constexpr int64_t kRowLockTimeoutMs = 100;
constexpr int64_t kRetryDelayUs = 50 * kMicrosecondsPerMillisecond;
constexpr int64_t kProgressIntervalUs = 250 * kMicrosecondsPerMillisecond;
// A cancelled statement must end within a second.
constexpr int64_t kCancelledDropWaitUs = 500 * kMicrosecondsPerMillisecond;

bool AddsOneObject(const pg_query::Node& statement) {
  const auto& commands = statement.alter_table_stmt().cmds();
  return statement.has_index_stmt() ||
         (commands.size() == 1 &&
          commands[0].alter_table_cmd().subtype() == pg_query::AT_AddConstraint);
}

// A new primary key rewrites the table. Two equal keys with a NULL distribution value would pass
// both their shard's index and the backfill.
catalog::TableIndex FindOnlineIndex(const catalog::Catalog& old_catalog,
                                    const catalog::Catalog& new_catalog) {
  for (const catalog::Table& table : new_catalog.data().tables()) {
    for (const catalog::Index& index : table.indexes()) {
      if (index.global().state() != GlobalIndex::PENDING) continue;
      const bool is_online =
          !table.is_unwritten() && &index != catalog::FindDeclaredPrimaryKey(table) &&
          old_catalog.FindIndex(index.id()).index == nullptr &&
          catalog::FindColumn(table, table.distribution_column_id())->is_not_null();
      return is_online ? catalog::TableIndex{&table, &index} : catalog::TableIndex();
    }
  }
  return {};
}

// Returns 0 unless the table has such an index in the state BUILDING.
TableId FindBuildingEntryTable(const catalog::Catalog& catalog, TableId table_id,
                               const std::string& index_name) {
  const catalog::Table* table = catalog.FindTable(table_id);
  if (table == nullptr) return 0;
  const auto index = std::ranges::find(table->indexes(), index_name, &catalog::Index::name);
  return index != table->indexes().end() && index->global().state() == GlobalIndex::BUILDING
             ? index->global().entry_table_id()
             : 0;
}

// Each batch is a transaction that locks some rows against changes, and adds their entries.
class Backfill {
 public:
  // The table's schema lock, `lock_id`, is held.
  Backfill(SessionState& owner, metadata::LockId lock_id, TableId entry_table_id) : owner_(owner) {
    const catalog::Catalog& catalog = *owner.context.snapshot()->catalog;
    const auto [table, index] =
        catalog::FindIndexOfEntryTable(catalog, *catalog.FindTable(entry_table_id));
    queries_ = sql::MakeEntryBackfill(catalog, *table, *index);
    group_id_ = table->colocation_id();
    progress_.set_lock_id(lock_id);
    progress_.set_table_name(table->name());
    progress_.set_index_name(index->name());
    progress_.set_phase("backfilling");
  }

  // Ends at once if the owner's statement is cancelled.
  Task<Status> Run() {
    TaskScope scope;
    scope.Spawn(ReportProgress());
    co_return co_await RunUntilCancelled(owner_.context.loop(), FillShards(),
                                         &owner_.statement.cancellation());
  }

 private:
  // A split replaces a shard by new ones, which a further pass finds.
  Task<Status> FillShards() {
    std::set<ShardId> visited_ids;
    for (bool has_new_shard = true; std::exchange(has_new_shard, false);) {
      const std::vector<ShardId> shard_ids = ListShardIds();
      progress_.set_shard_count(shard_ids.size());
      for (const ShardId shard_id : shard_ids) {
        if (!visited_ids.insert(shard_id).second) continue;
        has_new_shard = true;
        CO_RETURN_IF_ERROR(co_await FillShard(shard_id));
        progress_.set_complete_shard_count(std::min(visited_ids.size(), shard_ids.size()));
      }
    }
    co_return Status();
  }

  std::vector<ShardId> ListShardIds() const {
    const metadata::Group* group = owner_.context.snapshot()->FindGroup(group_id_);
    return group != nullptr ? group->shard_map.ListShardIds() : std::vector<ShardId>();
  }

  Task<Status> FillShard(ShardId shard_id) {
    is_shard_complete_ = false;
    for (std::string last_key; !is_shard_complete_;) {
      const Status status = co_await FillBatch(shard_id, &last_key);
      if (!status.ok() && std::ranges::count(ListShardIds(), shard_id) == 0) break;
      CO_RETURN_IF_ERROR(co_await HandleOutcome(status));
    }
    co_return Status();
  }

  // A batch can be repeated whatever its outcome, so the build outlasts unavailable shards.
  Task<Status> HandleOutcome(Status status) {
    if (status.ok()) {
      batch_row_count_ = std::min(2 * batch_row_count_, kMaxBatchRowCount.value());
      co_return status;
    }
    const std::string& code = status.error().sqlstate;
    const bool is_transient = code.starts_with("40") || code.starts_with("55") ||
                              code == sqlstate::kOutcomeUnknown || code == kCatalogChanged;
    const bool is_too_large = code == sqlstate::kProgramLimitExceeded && batch_row_count_ > 1;
    if (!is_transient && !is_too_large) co_return status;
    if (owner_.context.snapshot()->FindLock(progress_.lock_id()) == nullptr) {
      co_return MakeError(sqlstate::kSerializationFailure, "the index build has lost its lock");
    }
    KINTSUGI_PROBE("global_index.batch_repeated");
    if (code != sqlstate::kLockNotAvailable || batch_row_count_ == 1) {
      co_await Sleep(owner_.context.loop(), kRetryDelayUs);
    }
    batch_row_count_ = std::max<size_t>(batch_row_count_ / 4, 1);
    co_return Status();
  }

  Task<Status> FillBatch(ShardId shard_id, std::string* last_key) {
    rpc::Statement read;
    read.set_sql(fmt::format("{} LIMIT {}",
                             last_key->empty() ? queries_.first_read_sql : queries_.next_read_sql,
                             batch_row_count_));
    read.set_parameters(*last_key);
    CO_ASSIGN_OR_RETURN(const std::string rows, co_await runner_->Read(shard_id, std::move(read)));
    RowBatchView batch{.rows = rows, .column_count = 1 + queries_.key_count};
    std::string_view key;
    for (types::RowReader reader(rows); !reader.at_end(); ++batch.row_count) {
      CO_RETURN_IF_ERROR(ReadEncodedValues(reader, 1).status());
      CO_ASSIGN_OR_RETURN(key, ReadEncodedValues(reader, queries_.key_count));
    }
    if (batch.row_count > 0) CO_RETURN_IF_ERROR(co_await AddEntries(batch));
    KINTSUGI_PROBE("global_index.batch_filled");
    *last_key = key;
    is_shard_complete_ = batch.row_count < batch_row_count_;
    progress_.set_entry_count(progress_.entry_count() + batch.row_count);
    co_return Status();
  }

  Task<Status> AddEntries(RowBatchView rows) {
    SessionState session(owner_.context, host_);
    TransactionControl control(session);
    session.settings.lock_timeout_ms = rows.row_count > 1 ? kBatchLockTimeoutMs : kRowLockTimeoutMs;
    const TransactionControl::StatementScope statement(control);
    CO_RETURN_IF_ERROR(co_await control.Admit(queries_.plan, control.GetCatalogVersion()));
    PlanRun run(session, queries_.plan, {});
    run.set_input_rows(rows);
    CO_RETURN_IF_ERROR(co_await run.RunAllSteps(nullptr));
    co_return co_await control.CommitTransaction();
  }

  Task<> ReportProgress() {
    while (true) {
      co_await Sleep(owner_.context.loop(), kProgressIntervalUs);
      metadata::Command command;
      *command.mutable_index_build_progress() = progress_;
      // A lost report only leaves the previous one visible.
      (void)co_await owner_.context.metadata().Propose(std::move(command));
    }
  }

  SessionState& owner_;
  SessionlessHost host_;
  const std::unique_ptr<ShardRunner> runner_ =
      MakeShardRunner(owner_.context, owner_.host.GetProcessId());
  sql::EntryBackfill queries_;
  ColocationId group_id_ = 0;
  size_t batch_row_count_ = kMaxBatchRowCount;
  bool is_shard_complete_ = false;
  metadata::IndexBuildProgress progress_;
};

Task<Status> FinishIndex(SessionState& session, TransactionControl& control, TableId table_id,
                         std::string index_name, TableId entry_table_id) {
  CO_ASSIGN_OR_RETURN(const metadata::LockId lock_id,
                      co_await session.schema_transaction.LockAndFenceTable(table_id));
  const auto has_state = [&](GlobalIndex::State state) {
    const catalog::Catalog& catalog = *session.context.snapshot()->catalog;
    const catalog::Table* entry_table = catalog.FindTable(entry_table_id);
    return entry_table != nullptr &&
           catalog::FindIndexOfEntryTable(catalog, *entry_table).index->global().state() == state;
  };
  const Status interruption = MakeError(
      sqlstate::kSerializationFailure, "the index \"{}\" was changed during its build", index_name);
  if (!has_state(GlobalIndex::BUILDING)) co_return interruption;
  Backfill backfill(session, lock_id, entry_table_id);
  CO_RETURN_IF_ERROR(co_await backfill.Run());
  session.schema_transaction.AdjustDraft(
      std::bind_front(sql::ddl::FinishIndexBuild, entry_table_id));
  CO_RETURN_IF_ERROR(co_await control.CommitTransaction());
  co_return has_state(GlobalIndex::BUILDING) ? interruption : Status();
}

}  // namespace

Task<Status> CommitSchemaStatement(SessionState& session, TransactionControl& control,
                                   const pg_query::Node& statement) {
  const catalog::CatalogPtr edited = session.GetCatalog();
  const catalog::TableIndex added =
      AddsOneObject(statement) ? FindOnlineIndex(*session.context.snapshot()->catalog, *edited)
                               : catalog::TableIndex();
  if (added.index == nullptr) co_return co_await control.CommitTransaction();
  // The commit may give the index another id.
  const TableId table_id = added.table->id();
  const std::string index_name = added.index->name();
  session.schema_transaction.AdjustDraft(
      std::bind_front(sql::ddl::BeginIndexBuild, table_id, index_name));
  CO_RETURN_IF_ERROR(co_await control.CommitTransaction());
  const TableId entry_table_id =
      FindBuildingEntryTable(*session.context.snapshot()->catalog, table_id, index_name);
  if (entry_table_id == 0) co_return Status();
  const Status status =
      co_await FinishIndex(session, control, table_id, index_name, entry_table_id);
  if (status.ok()) co_return status;
  session.schema_transaction.Reset();
  // If this fails, the primary drops the index.
  const Promise<> dropped(session.context.loop());
  const Promise<Status> unused_outcome(session.context.loop());
  Task<Status> drop = DropUnfinishedIndex(session.context, entry_table_id,
                                          session.context.config().request_timeout_ms);
  session.context.background_tasks().Spawn(
      ForwardResult(ForwardResult(std::move(drop), unused_outcome), dropped));
  if (!(co_await WaitForSignal(dropped, &session.statement.cancellation())).ok()) {
    const Future<> future = dropped.GetFuture();
    co_await future.WaitFor(kCancelledDropWaitUs);
  }
  co_return status;
}

Task<Status> DropUnfinishedIndex(LoopContext& context, TableId entry_table_id,
                                 int64_t lock_timeout_ms) {
  SessionlessHost host;
  SessionState session(context, host);
  TransactionControl control(session);
  session.settings.lock_timeout_ms = lock_timeout_ms;
  const TransactionControl::StatementScope statement(control);
  session.schema_transaction.AdjustDraft(
      std::bind_front(sql::ddl::AbandonIndexBuild, entry_table_id));
  co_return co_await control.CommitTransaction();
}

}  // namespace kintsugi::coordinator
