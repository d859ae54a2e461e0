#include "simulator/session.h"

#include <fmt/format.h>

#include <algorithm>

#include "common/log.h"

namespace kintsugi::simulator {
namespace {

constexpr int64_t kConnectTimeoutUs = 500 * kMicrosecondsPerMillisecond;
constexpr std::string_view kDeactivationPrefix = "SELECT kintsugi.deactivate_placement";

// The default of `request_timeout_ms`, which also limits lock waits.
constexpr int64_t kRequestTimeoutUs = 30 * kMicrosecondsPerSecond;

bool IsConflict(std::string_view message) {
  return std::ranges::any_of(
      std::initializer_list<std::string_view>{"could not serialize", "concurrent schema change",
                                              "from the snapshot", "a table changed",
                                              "deadlock detected", "canceling statement"},
      [message](std::string_view text) { return message.find(text) != message.npos; });
}

}  // namespace

Session::Session(Cluster* cluster, Verdict* verdict, std::string name)
    : cluster_(cluster),
      verdict_(verdict),
      name_(std::move(name)),
      client_(cluster->client_loop()) {}

bool Session::IsExplainedOutage(std::string_view message, int64_t start_time_us) const {
  const int64_t min_time_us = start_time_us - kFaultEffectUs;
  const auto is_wrongly_blamed = [&](const Machine* worker) {
    return message.find(worker->name() + " is down") != message.npos &&
           !worker->HasHadFaultSince(min_time_us);
  };
  return message.find(" is unavailable: ") != message.npos &&
         cluster_->HasWorkerHadFaultSince(min_time_us) &&
         std::ranges::none_of(cluster_->workers(), is_wrongly_blamed);
}

bool Session::IsExpectedError(const QueryResult& result, std::string_view sql,
                              int64_t start_time_us) const {
  const auto any_machine = [this](bool Machine::*flag) {
    return std::ranges::any_of(cluster_->machines(), flag);
  };
  const auto mentions = [sql](std::string_view text) { return sql.find(text) != sql.npos; };
  const bool may_have_damage = any_machine(&Machine::has_had_disk_errors) ||
                               any_machine(&Machine::has_flipped_bits) ||
                               any_machine(&Machine::has_had_disk_replaced);
  const bool has_faults = !cluster_->is_fault_free;
  const bool is_operator_call = has_faults && sql.starts_with("SELECT") && mentions("kintsugi.");
  const std::string& code = result.sqlstate;
  // The client reports these two itself.
  if (code == "08001" || result.message == "client timeout") return true;
  if (code == sqlstate::kOutcomeUnknown)
    return has_faults || has_statement_timeout_ || has_lock_timeout_;
  if (code == sqlstate::kSerializationFailure) return has_faults || IsConflict(result.message);
  if (code == sqlstate::kDeadlockDetected) return true;
  // A migration may drop a table after the statement has listed it.
  if (code == sqlstate::kUndefinedTable && mentions("FROM kintsugi.tables")) return true;
  if (code == sqlstate::kAdminShutdown) return has_faults;
  if (code == sqlstate::kQueryCanceled) return has_statement_timeout_;
  if (code == sqlstate::kLockNotAvailable)
    return has_lock_timeout_ || timeout_us_ >= kRequestTimeoutUs;
  if (code == sqlstate::kDiskFull) return any_machine(&Machine::has_had_full_disk);
  if (code == sqlstate::kOutOfMemory) return any_machine(&Machine::has_had_allocation_fault);
  if (code == sqlstate::kInsufficientResources)
    return is_operator_call || (has_faults && result.message.starts_with("no "));
  if (code == sqlstate::kObjectNotInPrerequisiteState) {
    return is_operator_call || may_have_damage ||
           (has_faults && IsExplainedOutage(result.message, start_time_us));
  }
  if (code == sqlstate::kIoError) return is_operator_call || may_have_damage;
  if (code == sqlstate::kDataCorrupted) return may_have_damage;
  if (code == sqlstate::kUniqueViolation) return sql.starts_with("INSERT");
  if (code == sqlstate::kForeignKeyViolation) return mentions("depot");
  if (code == sqlstate::kUndefinedColumn) return mentions("added_");
  return false;
}

Task<> Session::EnsureConnected() {
  if (client_.is_connected()) co_return;
  has_statement_timeout_ = has_lock_timeout_ = false;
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
  has_statement_timeout_ |= sql.starts_with("SET statement_timeout");
  has_lock_timeout_ |= sql.starts_with("SET lock_timeout");
  QueryResult result = co_await client_.Query(sql, parameters, timeout_us_);
  const std::string value =
      result.rows.empty() ? "" : fmt::format("{}", fmt::join(result.rows[0], "|"));
  LOG_DEBUG("query", "session", name_, "via", coordinator_name_, "began", start_time_us / 1e6,
            "sql", sql.substr(0, 400), "parameters",
            fmt::format("{}", fmt::join(parameters, ",")).substr(0, 60), "result",
            result.ok() ? result.command_tag : result.sqlstate + " " + result.message,
            "first_row_end", value.substr(value.size() - std::min<size_t>(value.size(), 40)));
  bool is_explained = result.ok() || IsExpectedError(result, sql, start_time_us) ||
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
  if (result.ok() && sql == "RESET ALL") has_statement_timeout_ = has_lock_timeout_ = false;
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
