#pragma once

#include <algorithm>
#include <optional>
#include <string>
#include <vector>

#include "simulator/simulation_driver.h"
#include "simulator/snapshot_workload.h"

namespace kintsugi::simulator {

inline const Machine& FindThirdCoordinator(const Cluster& cluster, const Simulation::Cast& cast) {
  return **std::ranges::find_if(cluster.coordinators(), [&](const Machine* machine) {
    return machine != &cast.primary && machine != &cast.secondary;
  });
}

// A client whose query runs while the script continues.
class BackgroundClient {
 public:
  BackgroundClient(Cluster* cluster, Verdict* verdict, const Machine& coordinator)
      : verdict_(verdict), session_(cluster, verdict, "script") {
    session_.PinCoordinator(&coordinator);
    session_.QueryBlocking(SnapshotWorkload::MakeTotalCheck(0));  // Opens all connections.
  }

  // Reports `violation` if the query returns a row.
  void StartQuery(std::string sql, std::string_view violation = "unexpected row",
                  std::vector<std::string_view> allowed_sqlstates = {}) {
    result_.reset();
    tasks_.Spawn(RunQuery(std::move(sql), violation, std::move(allowed_sqlstates)));
  }
  bool is_finished() const { return result_.has_value(); }
  bool has_succeeded() const { return result_.has_value() && result_->ok(); }

 private:
  Task<> RunQuery(std::string sql, std::string_view violation,
                  std::vector<std::string_view> allowed_sqlstates) {
    auto query = session_.QueryAllowingErrors(sql, std::move(allowed_sqlstates));
    const QueryResult result = co_await query;
    if (result.ok() && !result.rows.empty()) {
      verdict_->ReportViolation(fmt::format("{}: {}", violation, sql));
    }
    result_ = result;
  }

  Verdict* verdict_;
  Session session_;
  std::optional<QueryResult> result_;
  TaskScope tasks_;
};

}  // namespace kintsugi::simulator
