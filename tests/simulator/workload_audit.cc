#include <algorithm>

#include "simulator/workload.h"

namespace kintsugi::simulator {

bool Workload::AuditData(Session& session) {
  // The probe waits for the locks of transactions that are still being resolved.
  if (!session.QueryBlocking(GetProbeStatement()).ok() || !AuditLists(session) ||
      !AuditEvents(session) || !AuditColumns(session) || !AuditScratch(session)) {
    return false;
  }
  for (const auto& module : modules_) {
    if (!module->AuditData(session)) return false;
  }
  history_.CheckCompleteness();
  return true;
}

bool Workload::AuditLists(Session& session) {
  for (const std::string table : {"lists", "plain_lists", "reference_lists"}) {
    const QueryResult result = session.QueryBlocking("SELECT key, items FROM " + table);
    if (!CheckRowCount(result, table == "lists" ? key_count_ : 1)) return false;
    for (const std::vector<std::string>& row : result.rows) {
      const std::string name = List{table, std::stoll(row[0])}.GetName();
      history_.ObserveList(name, ParseItems(row[1]), history_.GetKnownLength(name));
    }
  }
  return true;
}

bool Workload::AuditEvents(Session& session) {
  const QueryResult result = session.QueryBlocking(
      "SELECT e.write_id, d.depot_id FROM events e LEFT JOIN depots d USING (depot_id)");
  if (!result.ok()) return false;
  for (const std::vector<std::string>& row : result.rows) {
    history_.ObserveMember("events", std::stoll(row[0]));
    if (row[1].empty()) verdict_->ReportViolation("dangling foreign key: write " + row[0]);
  }
  return true;
}

bool Workload::AuditColumns(Session& session) {
  for (const WriteId write_id : column_write_ids_) {
    const QueryResult result =
        session.QueryBlocking(fmt::format("SELECT key FROM lists WHERE added_{0} = {0}", write_id));
    if (result.sqlstate == sqlstate::kUndefinedColumn) continue;
    if (!CheckRowCount(result, key_count_)) return false;
    history_.ObserveMember("columns", write_id);
  }
  return true;
}

bool Workload::AuditScratch(Session& session) {
  const QueryResult result = session.QueryBlocking("SELECT key FROM scratch");
  if (!result.ok()) return false;
  std::set<size_t> keys;
  for (const std::vector<std::string>& row : result.rows) keys.insert(std::stoull(row[0]));
  for (size_t key = 0; key < scratch_inserts_.size(); ++key) {
    const Interval& insert = scratch_inserts_[key];
    bool may_be_absent = !insert.is_acknowledged;
    bool must_be_absent = !insert.is_acknowledged && insert.end_time_us != INT64_MAX;
    for (const Interval& truncation : truncations_) {
      may_be_absent |= truncation.end_time_us >= insert.start_time_us;
      must_be_absent |= truncation.is_acknowledged && truncation.start_time_us > insert.end_time_us;
    }
    if (keys.contains(key) && must_be_absent) {
      verdict_->ReportViolation(
          fmt::format("refused or truncated row is present: scratch/{}", key));
    } else if (!keys.contains(key) && !may_be_absent) {
      verdict_->ReportViolation(fmt::format("lost write: scratch/{}", key));
    }
  }
  return true;
}

}  // namespace kintsugi::simulator
