#pragma once

#include <set>
#include <string>
#include <vector>

#include "cli/client/sql_client.h"
#include "common/ids.h"

// What the commands read from the kintsugi views.
namespace kintsugi::cli {

// Returns the shards that have fewer than placement_count active placements on nodes that are up.
Result<std::set<ShardId>> FetchDegradedShards(SqlClient& client);

// A row of kintsugi.repairs.
struct RepairState {
  bool has_ended() const { return phase == "done" || phase == "abandoned"; }

  int64_t repair_id = 0;
  int64_t shard_id = 0;
  std::string source_node_name;
  std::string target_node_name;
  std::string phase;
  int64_t bytes_copied = 0;
  int64_t bytes_total = 0;
  double cutover_wait_ms = 0;
};

// Ordered by repair_id.
Result<std::vector<RepairState>> FetchRepairs(SqlClient& client);

// Formats as "12.3 MB".
std::string FormatBytes(double size_bytes);

}  // namespace kintsugi::cli
