#pragma once

#include <string>
#include <vector>

#include "simulator/cluster.h"
#include "simulator/sql_client.h"

namespace kintsugi::simulator {

// A client that connects to any coordinator, and reports errors that no fault can explain.
class Session {
 public:
  Session(Cluster* cluster, Verdict* verdict, std::string name);

  // Connects, unless it is connected. It may fail, and the next query then does.
  Task<> EnsureConnected();
  void Disconnect() { client_.Disconnect(); }
  void PinCoordinator(const Machine* coordinator) { pinned_coordinator_ = coordinator; }
  void set_timeout_us(int64_t timeout_us) { timeout_us_ = timeout_us; }

  // The task runs `sql` with $1... bound to `parameters`.
  template <typename... Parameters>
  Task<QueryResult> Query(std::string sql, const Parameters&... parameters) {
    return RunQuery(std::move(sql), {fmt::format("{}", parameters)...}, {});
  }
  // The caller checks the errors of `allowed_sqlstates` itself.
  Task<QueryResult> QueryAllowingErrors(std::string sql,
                                        std::vector<std::string_view> allowed_sqlstates) {
    return RunQuery(std::move(sql), {}, std::move(allowed_sqlstates));
  }

  // For the driver, which runs outside the event loops. Runs the simulation until the query ends.
  QueryResult QueryBlocking(const std::string& sql);

 private:
  Task<QueryResult> RunQuery(std::string sql, std::vector<std::string> parameters,
                             std::vector<std::string_view> allowed_sqlstates);
  // Whether the run's faults, the session's timeouts or the workload can cause the error.
  bool IsExpectedError(const QueryResult& result, std::string_view sql,
                       int64_t start_time_us) const;
  // Whether `message` refuses an unavailable shard, and a recent fault of a worker explains that.
  bool IsExplainedOutage(std::string_view message, int64_t start_time_us) const;
  Task<> ConnectAndQuery(std::string sql, std::optional<QueryResult>* result);

  Cluster* cluster_;
  Verdict* verdict_;
  std::string name_;
  std::string coordinator_name_;
  const Machine* pinned_coordinator_ = nullptr;
  SqlClient client_;
  // The settings of the current connection.
  bool has_statement_timeout_ = false;
  bool has_lock_timeout_ = false;
  int64_t timeout_us_ = 5 * kMicrosecondsPerSecond;
};

}  // namespace kintsugi::simulator
