#include "coordinator/expiry/shard_expiry.h"

#include <absl/cleanup/cleanup.h>
#include <absl/strings/str_join.h>

#include <algorithm>
#include <set>
#include <span>

#include "common/probe.h"
#include "common/shrinkable_limit.h"
#include "coordinator/execution/executor.h"
#include "coordinator/execution/lock_rule_cache.h"
#include "coordinator/execution/row_spool.h"
#include "coordinator/execution/sessionless_host.h"
#include "coordinator/execution/shard_call.h"
#include "coordinator/execution/shard_requests.h"
#include "coordinator/execution/table_locks.h"
#include "io/future.h"
#include "rpc/operations.h"
#include "sql/index_maintenance.h"
#include "sql/tree/table_layout.h"
#include "types/hash.h"
#include "types/row.h"
#include "types/values/failure.h"
#include "types/values/interval.h"

namespace kintsugi::coordinator {
namespace {

const ShrinkableLimit<size_t> kReadRowCount("expiry.read_row_count", 256, 3);
// A delete of this many rows stays a short statement even if all their pages are on disk, so it
// never holds the shard's other writes.
const ShrinkableLimit<size_t> kDeleteRowCount("expiry.delete_row_count", 8, 2);
// Each request is followed by a pause of this many times its latency, so a busy worker gets fewer.
constexpr int64_t kPauseFactor = 3;
constexpr int64_t kMinPauseUs = 2 * kMicrosecondsPerMillisecond;
constexpr int64_t kMaxPauseUs = kMicrosecondsPerSecond;
// Writers of the other keys of a batch queue behind a delete that waits.
constexpr uint32_t kLockTimeoutMs = 1;
constexpr int64_t kSchemaCheckIntervalUs = 100 * kMicrosecondsPerMillisecond;
constexpr int64_t kDayUs = 86'400 * kMicrosecondsPerSecond;

struct ExpiredRow {
  std::string identity;  // Row codec.
  uint64_t key_hash = 0;
};

Status MakeInterruptionError() {
  return MakeError(sqlstate::kSerializationFailure, "a schema change has interrupted the expiry");
}

bool HasOtherCoordinatorTime(LoopContext& context) {
  const NodeId node_id = context.snapshot()->wall_time_node_id;
  return node_id != 0 && node_id != context.metadata().node_id();
}

class ShardExpiry final : private SchemaGuard {
 public:
  ShardExpiry(LoopContext& context, const catalog::Table& table, ShardId shard_id,
              RestoreDetector& restores, ExpiryMetrics& metrics)
      : context_(context),
        catalog_(context.snapshot()->catalog),
        table_(table),
        shard_id_(shard_id),
        restores_(restores),
        metrics_(metrics),
        identity_indexes_(sql::GetIdentityIndexes(table)) {
    std::vector<std::string> names;
    std::vector<std::string> matched_names;
    std::vector<std::string> input_names;
    for (const size_t index : identity_indexes_) {
      names.push_back(sql::GetPhysicalName(table, index));
      // IN never matches a NULL distribution key. The row id beside it is unique in the shard.
      if (sql::IsNullable(table, index)) continue;
      matched_names.push_back(names.back());
      input_names.push_back(catalog::GetPhysicalColumnName(names.size()));
    }
    const std::string identity = absl::StrJoin(names, ", ");
    const std::string table_name = catalog::GetPhysicalTableName(table.id());
    const std::string column = catalog::GetPhysicalColumnName(table.expiry().column_id());
    select_sql_ = fmt::format("SELECT {0} FROM {1} WHERE {2} < ?1 ORDER BY {2} LIMIT {3} OFFSET ?2",
                              identity, table_name, column, kReadRowCount.value());
    // The row may have changed since it was read. The unary plus keeps the plan on the identity.
    delete_sql_ =
        fmt::format("DELETE FROM {} WHERE ({}) IN (SELECT {} FROM {}) AND +{} < ?1", table_name,
                    absl::StrJoin(matched_names, ", "), absl::StrJoin(input_names, ", "),
                    sql::RenderRowSet(-1, names.size()), column);
  }

  Task<Status> Run() {
    CO_ASSIGN_OR_RETURN(cutoff_, ComputeCutoff());
    CO_ASSIGN_OR_RETURN(deletion_, sql::MakeDeletionPlan(*catalog_, table_));
    while (true) {
      CO_ASSIGN_OR_RETURN(const std::vector<ExpiredRow> rows, co_await ReadRows());
      if (!rows.empty()) CO_RETURN_IF_ERROR(co_await CheckRestores());
      for (std::span<const ExpiredRow> rest = rows; !rest.empty();) {
        const size_t count = std::min(rest.size(), kDeleteRowCount.value());
        CO_RETURN_IF_ERROR(co_await DeleteRows(rest.first(count)));
        rest = rest.subspan(count);
      }
      if (!has_more_rows_) co_return Status();
    }
  }

 private:
  // A table that is being moved or rebuilt takes no write, and a delete may cascade to any table.
  Status CheckSchema() override {
    const metadata::Snapshot& snapshot = *context_.snapshot();
    const bool has_blocked_tables =
        std::ranges::any_of(catalog_->data().schema_jobs(), [](const auto& job) {
          return !job.blocked_table_ids().empty() || !job.locked_table_ids().empty();
        });
    if (context_.is_serving() && snapshot.catalog->version() == catalog_->version() &&
        !snapshot.is_expiry_paused && !has_blocked_tables && snapshot.draining_locks.empty()) {
      return {};
    }
    return MakeInterruptionError();
  }

  // It must follow the read: a restore that has loaded those rows is then either seen, or over.
  Task<Status> CheckRestores() {
    if (catalog_->GetReferencingConstraints(table_.id()).empty()) co_return Status();
    const bool may_be_restoring = co_await restores_.MayBeRestoring();
    if (!may_be_restoring) co_return Status();
    co_return MakeError(sqlstate::kSerializationFailure, "a dump may be loading");
  }

  // Keeps a request to an unreachable shard from holding its table lock against a schema change.
  Task<> CancelOnSchemaChange(Function<void(Status)> cancel) {
    while (CheckSchema().ok()) co_await Sleep(context_.loop(), kSchemaCheckIntervalUs);
    cancel(MakeInterruptionError());
  }

  // Rows expire early only if this coordinator's clock and the primary's are both ahead, or those
  // of a sole coordinator and of most workers.
  Result<int64_t> ComputeCutoff() const {
    if (!HasExpiryClocks(context_)) {
      return MakeError(sqlstate::kSerializationFailure, "this coordinator has become the primary");
    }
    const metadata::Snapshot& snapshot = *context_.snapshot();
    int64_t now_us = std::min(context_.loop().GetWallTimeUs(), snapshot.wall_time_us);
    if (!HasOtherCoordinatorTime(context_)) {
      now_us = std::min(now_us, snapshot.observations.worker_time_us);
    }
    const int64_t now = types::ConvertUnixToTimestamp(now_us);
    ASSIGN_OR_RETURN(const int64_t cutoff, types::CatchFailure([&] {
                       return types::AddInterval(
                           now, -types::Interval::Decode(table_.expiry().age()), {});
                     }));
    const catalog::Column& column = *catalog::FindColumn(table_, table_.expiry().column_id());
    if (column.type_oid() != types::oid::kDate) return cutoff;
    return cutoff / kDayUs - (cutoff % kDayUs < 0 ? 1 : 0);
  }

  Task<Result<std::vector<ExpiredRow>>> ReadRows() {
    rpc::Request request = MakeRequest(rpc::Request::kRead, select_sql_);
    types::AppendValue(types::ValueView::Integer(skipped_count_),
                       request.mutable_statement()->mutable_parameters());
    CO_ASSIGN_OR_RETURN(const rpc::Response response, co_await SendRequest(std::move(request)));
    has_more_rows_ = response.is_partial() || response.row_count() == kReadRowCount;
    CO_ASSIGN_OR_RETURN(const auto values, types::DecodeValues(response.rows()));
    std::vector<ExpiredRow> rows(values.size() / identity_indexes_.size());
    auto value = values.begin();
    for (ExpiredRow& row : rows) {
      for (const size_t index : identity_indexes_) {
        if (table_.kind() == catalog::TABLE_DISTRIBUTED &&
            index == sql::GetColumnIndex(table_, table_.distribution_column_id())) {
          row.key_hash =
              types::HashValue(table_.columns(static_cast<int>(index)).type_oid(), *value);
        }
        types::AppendValue(*value++, &row.identity);
      }
    }
    co_return rows;
  }

  Task<Result<uint64_t>> DeleteOnShard(std::span<const ExpiredRow> rows) {
    rpc::Request request = MakeRequest(rpc::Request::kWrite, delete_sql_);
    request.mutable_write()->set_lock_timeout_ms(kLockTimeoutMs);
    context_.lock_rule_cache().RequestRowLocks(*context_.snapshot(), deletion_.steps[0],
                                               *request.mutable_write());
    rpc::RowSet& input = *request.mutable_statement()->add_inputs();
    input.set_column_count(identity_indexes_.size());
    input.set_row_count(rows.size());
    std::set<uint64_t> key_hashes;
    for (const ExpiredRow& row : rows) {
      input.mutable_rows()->append(row.identity);
      if (table_.kind() == catalog::TABLE_DISTRIBUTED) key_hashes.insert(row.key_hash);
    }
    request.mutable_key_hashes()->Add(key_hashes.begin(), key_hashes.end());
    CO_ASSIGN_OR_RETURN(const rpc::Response response, co_await SendRequest(std::move(request)));
    co_return response.changed_row_count();
  }

  // Entries of global indexes are on other shards, so this needs a transaction.
  Task<Result<uint64_t>> DeleteWithEntries(std::span<const ExpiredRow> rows) {
    CO_RETURN_IF_ERROR(CheckSchema());
    sql::Plan plan = deletion_;
    sql::Step& step = plan.steps[0];
    step.sql = delete_sql_;
    step.parameters = {{.constant = types::Value::Integer(cutoff_)}};
    step.key_column =
        std::ranges::find(identity_indexes_,
                          sql::GetColumnIndex(table_, table_.distribution_column_id())) -
        identity_indexes_.begin();
    step.inputs = {
        {.kind = sql::RowSource::Kind::kValues, .column_count = identity_indexes_.size()}};
    for (const ExpiredRow& row : rows) {
      CO_ASSIGN_OR_RETURN(const auto values, types::DecodeValues(row.identity));
      for (const types::Value& value : values) step.inputs[0].values.push_back({.constant = value});
    }
    SessionlessHost host;
    Executor executor(context_, host);
    executor.settings().lock_timeout_ms = kLockTimeoutMs;
    TaskScope scope;
    scope.Spawn(
        CancelOnSchemaChange([&executor](Status reason) { executor.Cancel(std::move(reason)); }));
    const int64_t start_time_us = context_.loop().GetMonotonicTimeUs();
    RowSpool no_rows(context_);
    const std::span<const types::Value> no_parameters;
    const Result<uint64_t> count =
        co_await executor.Execute(plan, catalog_->version(), no_parameters, no_rows);
    co_await PauseAfterRequest(start_time_us);
    co_return count.status().HasCode(kCatalogChanged) ? MakeInterruptionError() : count;
  }

  Task<Status> DeleteRows(std::span<const ExpiredRow> rows) {
    Task<Result<uint64_t>> deletion =
        deletion_.index_maintenance.empty() ? DeleteOnShard(rows) : DeleteWithEntries(rows);
    const Result<uint64_t> count = co_await deletion;
    if (count.ok()) {
      KINTSUGI_PROBE("expiry.rows_deleted");
      metrics_.deleted_row_count.Add(static_cast<int64_t>(*count));
      co_return Status();
    }
    const std::string_view code = count.status().error().sqlstate;
    // A foreign key's action can also fail for one row with a data exception or at a limit.
    if (!code.starts_with("22") && !code.starts_with("23") && !code.starts_with("54") &&
        code != sqlstate::kLockNotAvailable) {
      co_return count.status();
    }
    if (rows.size() == 1) {
      ++skipped_count_;
      metrics_.skipped_row_count.Add();
      co_return Status();
    }
    for (size_t index = 0; index < rows.size(); ++index) {
      CO_RETURN_IF_ERROR(co_await DeleteRows(rows.subspan(index, 1)));
    }
    co_return Status();
  }

  rpc::Request MakeRequest(rpc::Operation operation, const std::string& sql) const {
    rpc::Request request;
    rpc::SetOperation(request, operation);
    request.set_shard_id(shard_id_);
    request.mutable_statement()->set_sql(sql);
    types::AppendValue(types::ValueView::Integer(cutoff_),
                       request.mutable_statement()->mutable_parameters());
    FillMissingContext(context_.loop(), request);
    return request;
  }

  // Returns only the first part of a long result.
  Task<Result<rpc::Response>> CallUnderTableLock(rpc::Request request) {
    TableLocks& locks = context_.table_locks();
    const sql::TableAccess access{.table_id = table_.id()};
    TableLocks::Holder holder;
    if (!locks.TryAcquire({&access, 1}, holder, /*own_job_id=*/0, /*uses_snapshot=*/false)) {
      co_return MakeInterruptionError();
    }
    const absl::Cleanup release = [&] { locks.Release(holder, /*retained_count=*/0); };
    Cancellation cancellation;
    TaskScope scope;
    scope.Spawn(CancelOnSchemaChange(
        [&cancellation](Status reason) { cancellation.Cancel(std::move(reason)); }));
    ShardCall call(context_.shard_client());
    call.request() = std::move(request);
    call.Start({.cancellation = &cancellation, .schema_guard = this});
    CO_RETURN_IF_ERROR(co_await call.Wait());
    co_return std::move(call.response());
  }

  Task<Result<rpc::Response>> SendRequest(rpc::Request request) {
    const int64_t start_time_us = context_.loop().GetMonotonicTimeUs();
    Result<rpc::Response> response = co_await CallUnderTableLock(std::move(request));
    co_await PauseAfterRequest(start_time_us);
    co_return response;
  }

  Task<> PauseAfterRequest(int64_t start_time_us) {
    EventLoop& loop = context_.loop();
    co_await Sleep(loop, std::clamp(kPauseFactor * (loop.GetMonotonicTimeUs() - start_time_us),
                                    kMinPauseUs, kMaxPauseUs));
  }

  LoopContext& context_;
  const catalog::CatalogPtr catalog_;
  const catalog::Table& table_;
  const ShardId shard_id_;
  RestoreDetector& restores_;
  ExpiryMetrics& metrics_;
  const std::vector<size_t> identity_indexes_;
  std::string select_sql_;
  std::string delete_sql_;
  sql::Plan deletion_;
  int64_t cutoff_ = 0;
  int64_t skipped_count_ = 0;
  bool has_more_rows_ = false;
};

}  // namespace

bool HasExpiryClocks(LoopContext& context) {
  const metadata::Snapshot& snapshot = *context.snapshot();
  const NodeId own_id = context.metadata().node_id();
  if (HasOtherCoordinatorTime(context)) return true;
  bool is_alone = true;
  snapshot.nodes.Visit([&](const metadata::Node& node) {
    is_alone &= node.id == own_id || !node.IsCurrentCoordinator();
  });
  return is_alone;
}

ExpiryMetrics::ExpiryMetrics(MetricRegistry& registry)
    : deleted_row_count(
          registry.AddCounter("kintsugi_expired_rows_total", "Rows that expiry has deleted.")),
      skipped_row_count(registry.AddCounter(
          "kintsugi_expiry_skipped_rows_total",
          "Attempts to delete an expired row that was locked or still referenced.")),
      is_paused(registry.AddGauge("kintsugi_expiry_paused",
                                  "1 until kintsugi.resume_expiry() is called.")) {}

Task<Status> ExpireShard(LoopContext& context, TableId table_id, ShardId shard_id,
                         RestoreDetector& restores, ExpiryMetrics& metrics) {
  const catalog::Table* table = context.snapshot()->catalog->FindTable(table_id);
  const metadata::Shard* shard = context.snapshot()->FindShard(shard_id);
  if (table == nullptr || !table->has_expiry() || shard == nullptr ||
      shard->colocation_id != table->colocation_id()) {
    co_return Status();
  }
  ShardExpiry expiry(context, *table, shard_id, restores, metrics);
  co_return co_await expiry.Run();
}

}  // namespace kintsugi::coordinator
