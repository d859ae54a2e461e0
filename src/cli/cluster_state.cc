#include "cli/cluster_state.h"

#include <algorithm>
#include <cstdlib>

namespace kintsugi::cli {

Result<std::set<ShardId>> FetchDegradedShards(SqlClient& client) {
  ASSIGN_OR_RETURN(const Response down,
                   client.Read("SELECT count(*) FROM kintsugi.nodes WHERE NOT is_up"));
  // In this order, a placement that is deactivated between the two queries is seen by one of them.
  std::vector<std::string_view> queries;
  if (down.GetInteger(0, 0) > 0) {
    queries.emplace_back(
        "SELECT shard_id FROM kintsugi.placements WHERE state = 'active' AND node_name IN "
        "(SELECT node_name FROM kintsugi.nodes WHERE NOT is_up)");
  }
  queries.emplace_back(
      "SELECT shard_id FROM kintsugi.shards WHERE active_placement_count < placement_count");
  std::set<ShardId> shard_ids;
  for (const std::string_view sql : queries) {
    ASSIGN_OR_RETURN(const Response rows, client.Read(sql));
    for (size_t row = 0; row < rows.row_count(); ++row) shard_ids.insert(rows.GetInteger(row, 0));
  }
  return shard_ids;
}

Result<std::vector<RepairState>> FetchRepairs(SqlClient& client) {
  ASSIGN_OR_RETURN(
      const Response rows,
      client.Read("SELECT repair_id, shard_id, source_node_name, target_node_name, phase, "
                  "bytes_copied, bytes_total, cutover_wait_ms FROM kintsugi.repairs ORDER BY 1"));
  std::vector<RepairState> repairs(rows.row_count());
  for (size_t row = 0; row < repairs.size(); ++row) {
    repairs[row] = {rows.GetInteger(row, 0),
                    rows.GetInteger(row, 1),
                    std::string(rows.GetText(row, 2)),
                    std::string(rows.GetText(row, 3)),
                    std::string(rows.GetText(row, 4)),
                    std::max<int64_t>(rows.GetInteger(row, 5), 0),
                    std::max<int64_t>(rows.GetInteger(row, 6), 0),
                    std::strtod(std::string(rows.GetText(row, 7)).c_str(), nullptr)};
  }
  return repairs;
}

std::string FormatBytes(double size_bytes) {
  for (const char* unit : {"B", "kB", "MB", "GB"}) {
    if (size_bytes < 1000) return fmt::format("{:.1f} {}", size_bytes, unit);
    size_bytes /= 1000;
  }
  return fmt::format("{:.1f} TB", size_bytes);
}

}  // namespace kintsugi::cli
