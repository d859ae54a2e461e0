#include "coordinator/session/cluster_statistics.h"

#include <algorithm>
#include <cmath>
#include <map>
#include <tuple>

#include "catalog/global_indexes.h"
#include "coordinator/admin/table_sizes.h"
#include "coordinator/session/backend_functions.h"
#include "coordinator/system/relation.h"
#include "metadata/snapshot.h"

namespace kintsugi::coordinator {
namespace {

using Statement = rpc::Statistics::Statement;

struct ShardTotals {
  uint64_t read_count = 0;
  uint64_t write_count = 0;
  double sample_weight = 0;
  std::map<std::string_view, double> key_weights;
};

Task<Result<rpc::Statistics>> CollectStatistics(SessionContext& session,
                                                rpc::SessionRequest::Action action) {
  CO_ASSIGN_OR_RETURN(rpc::SessionResponse response, co_await AskAllCoordinators(session, action));
  co_return std::move(*response.mutable_statistics());
}

void AddTotals(const Statement& part, Statement& sum) {
  sum.set_call_count(sum.call_count() + part.call_count());
  sum.set_row_count(sum.row_count() + part.row_count());
  sum.set_total_time_us(sum.total_time_us() + part.total_time_us());
  sum.set_min_time_us(std::min(sum.min_time_us(), part.min_time_us()));
  sum.set_max_time_us(std::max(sum.max_time_us(), part.max_time_us()));
}

types::Value MakeMilliseconds(int64_t time_us, uint64_t divisor = 1) {
  return types::Value::Real(static_cast<double>(time_us) / kMicrosecondsPerMillisecond /
                            static_cast<double>(divisor));
}

}  // namespace

Task<Result<RowBatch>> ReadStatementStatistics(SessionContext& session) {
  CO_ASSIGN_OR_RETURN(const rpc::Statistics statistics,
                      co_await CollectStatistics(session, rpc::SessionRequest::READ_STATEMENTS));
  std::map<std::tuple<uint32_t, uint32_t, uint64_t>, Statement> sums;
  for (const Statement& part : statistics.statements()) {
    const auto [sum, is_new] =
        sums.try_emplace({part.role_id(), part.database_id(), part.query_id()}, part);
    if (!is_new) AddTotals(part, sum->second);
  }
  RowBuilder rows(*FindSystemRelation(kStatementStatisticsOid));
  for (const auto& [key, sum] : sums) {
    const bool is_visible = session.catalog->HasPrivilegesOfRole(session.role_id(), sum.role_id());
    rows.Add({sum.role_id(), catalog::GetDatabaseOid(sum.database_id()),
              KeepIf(is_visible, sum.query_id()),
              is_visible ? Cell(sum.query()) : Cell("<insufficient privilege>"), sum.call_count(),
              MakeMilliseconds(sum.total_time_us()), MakeMilliseconds(sum.min_time_us()),
              MakeMilliseconds(sum.max_time_us()),
              MakeMilliseconds(sum.total_time_us(), sum.call_count()), sum.row_count()});
  }
  co_return rows.TakeRows();
}

Task<Result<RowBatch>> ReadShardStatistics(SessionContext& session) {
  CO_ASSIGN_OR_RETURN(const rpc::Statistics statistics,
                      co_await CollectStatistics(session, rpc::SessionRequest::READ_TRAFFIC));
  std::map<uint32_t, ShardTotals> totals;
  for (const rpc::Statistics::Shard& part : statistics.shards()) {
    totals[part.shard_id()].read_count += part.read_count();
    totals[part.shard_id()].write_count += part.write_count();
  }
  for (const rpc::Statistics::KeySample& sample : statistics.key_samples()) {
    totals[sample.shard_id()].sample_weight += sample.weight();
    totals[sample.shard_id()].key_weights[sample.key()] += sample.weight();
  }
  // A key is a value of a row.
  const bool shows_keys = session.catalog->IsSuperuser(session.role_id());
  RowBuilder rows(*FindSystemRelation(kShardStatisticsOid));
  session.context.snapshot()->shards.Visit([&](const metadata::Shard& shard) {
    if (!shard.IsRouted()) return;
    const ShardTotals& sum = totals[shard.id];
    const auto hottest =
        std::ranges::max_element(sum.key_weights, {}, [](const auto& key) { return key.second; });
    if (hottest == sum.key_weights.end()) {
      return rows.Add({shard.id, sum.read_count, sum.write_count, nullptr, nullptr});
    }
    rows.Add({shard.id, sum.read_count, sum.write_count, KeepIf(shows_keys, hottest->first),
              types::Value::Real(hottest->second / sum.sample_weight)});
  });
  co_return rows.TakeRows();
}

Task<Result<RowBatch>> ReadTableStatistics(SessionContext& session, SystemContext context) {
  CO_ASSIGN_OR_RETURN(const rpc::Statistics statistics,
                      co_await CollectStatistics(session, rpc::SessionRequest::READ_TRAFFIC));
  std::map<uint32_t, rpc::Statistics::Table> totals;
  for (const rpc::Statistics::Table& part : statistics.tables()) {
    rpc::Statistics::Table& sum = totals[part.table_id()];
    sum.set_inserted_row_count(sum.inserted_row_count() + part.inserted_row_count());
    sum.set_updated_row_count(sum.updated_row_count() + part.updated_row_count());
    sum.set_deleted_row_count(sum.deleted_row_count() + part.deleted_row_count());
  }
  RowBuilder rows(*FindSystemRelation(kTableStatisticsOid));
  Cancellation& cancellation = session.executor.cancellation();
  for (const catalog::Table& table : catalog::ListVisibleTables(context.catalog.data())) {
    const Result<TreeSize> size = co_await MeasureTable(session.context, table, &cancellation);
    CO_RETURN_IF_ERROR(cancellation.reason());
    const rpc::Statistics::Table& sum = totals[table.id()];
    rows.Add({table.id(), context.GetSchemaName(table), table.name(), sum.inserted_row_count(),
              sum.updated_row_count(), sum.deleted_row_count(),
              size.ok() ? Cell(std::llround(size->entry_count)) : Cell(nullptr)});
  }
  co_return rows.TakeRows();
}

Task<Status> ResetStatistics(SessionContext& session, bool of_statements) {
  if (!session.catalog->IsSuperuser(session.role_id())) {
    co_return MakeError(sqlstate::kInsufficientPrivilege, "must be superuser to reset statistics");
  }
  const auto action =
      of_statements ? rpc::SessionRequest::RESET_STATEMENTS : rpc::SessionRequest::RESET_TRAFFIC;
  co_return (co_await CollectStatistics(session, action)).status();
}

}  // namespace kintsugi::coordinator
