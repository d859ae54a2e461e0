#include "simulator/session.h"

#include <fmt/format.h>

#include <algorithm>

#include "common/log.h"

namespace kintsugi::simulator {
namespace {

constexpr int64_t kConnectTimeoutUs = 500 * kMicrosecondsPerMillisecond;
constexpr std::string_view kDeactivationPrefix = "SELECT kintsugi.deactivate_placement";

// Errors of availability and concurrency, and those that the workload provokes on purpose.
bool IsExpectedError(const QueryResult& result, std::string_view sql) {
  for (const std::string_view prefix : {"08", "40", "53", "55", "57", "58", "XX001"}) {
    if (result.sqlstate.starts_with(prefix)) return result.sqlstate != sqlstate::kProtocolViolation;
  }
  const auto mentions = [sql](std::string_view text) { return sql.find(text) != sql.npos; };
  if (result.sqlstate == sqlstate::kUniqueViolation) return sql.starts_with("INSERT");
  if (result.sqlstate == sqlstate::kForeignKeyViolation) return mentions("depot");
  if (result.sqlstate == sqlstate::kUndefinedColumn) return mentions("added_");
  return false;
}

}  // namespace

Session::Session(Cluster* cluster, Verdict* verdict, std::string name)
    : cluster_(cluster),
      verdict_(verdict),
      name_(std::move(name)),
      client_(cluster->client_loop()) {}

Task<> Session::EnsureConnected() {
  if (client_.is_connected()) co_return;
  const Machine& coordinator =
      pinned_coordinator_ != nullptr
          ? *pinned_coordinator_
          : *cluster_->scheduler().random().DrawElement(cluster_->coordinators());
  coordinator_name_ = coordinator.name();
  co_await client_.Connect(coordinator.config().sql_listen_address, kConnectTimeoutUs);
}

Task<QueryResult> Session::RunQuery(std::string sql, std::vector<std::string> parameters,
                                    std::vector<std::string_view> allowed_sqlstates) {
  const int64_t start_time_us = cluster_->scheduler().now_us();
  QueryResult result = co_await client_.Query(sql, parameters, timeout_us_);
  const std::string value =
      result.rows.empty() ? "" : fmt::format("{}", fmt::join(result.rows[0], "|"));
  LOG_DEBUG("query", "session", name_, "via", coordinator_name_, "began", start_time_us / 1e6,
            "sql", sql.substr(0, 400), "parameters",
            fmt::format("{}", fmt::join(parameters, ",")).substr(0, 60), "result",
            result.ok() ? result.command_tag : result.sqlstate + " " + result.message,
            "first_row_end", value.substr(value.size() - std::min<size_t>(value.size(), 40)));
  bool is_explained = result.ok() || IsExpectedError(result, sql) ||
                      std::ranges::count(allowed_sqlstates, result.sqlstate) != 0;
  // A move may end between the choice of a placement and this call. The error must then be true.
  if (result.sqlstate == sqlstate::kUndefinedObject && sql.starts_with(kDeactivationPrefix)) {
    auto lookup = Query("SELECT state FROM kintsugi.placements WHERE (shard_id, node_name) = " +
                        sql.substr(kDeactivationPrefix.size()));
    const QueryResult placements = co_await lookup;
    is_explained = placements.ok() && placements.rows.empty();
  }
  if (!is_explained) {
    verdict_->ReportViolation(
        fmt::format("unexpected error: {} {}: {}", result.sqlstate, result.message, sql));
  }
  co_return result;
}

Task<> Session::ConnectAndQuery(std::string sql, std::optional<QueryResult>* result) {
  co_await EnsureConnected();
  Task<QueryResult> query = Query(sql);
  *result = co_await query;
  // Another coordinator may be in a better state.
  if (!(*result)->ok()) Disconnect();
}

QueryResult Session::QueryBlocking(const std::string& sql) {
  std::optional<QueryResult> result;
  TaskScope scope;
  scope.Spawn(ConnectAndQuery(sql, &result));
  KINTSUGI_CHECK(cluster_->scheduler().RunUntil([&] { return result.has_value(); },
                                                timeout_us_ + 2 * kConnectTimeoutUs));
  return *std::move(result);
}

}  // namespace kintsugi::simulator
