#include "cli/status.h"

#include <unistd.h>

#include <algorithm>
#include <map>

#include "cli/cluster_state.h"
#include "cli/failure_tolerance.h"
#include "cli/polling.h"
#include "common/config.h"

namespace kintsugi::cli {
namespace {

constexpr int64_t kQueryTimeoutUs = 3 * kMicrosecondsPerSecond;
constexpr size_t kMaxRowCount = 20;

struct Observation {
  int64_t time_us = 0;
  Response nodes;
  Response placement_counts;
  Response shard_totals;
  Response unavailable_shards;
  Response damaged_shards;
  size_t degraded_shard_count = 0;
  int64_t unwitnessed_shard_count = 0;
  bool are_repairs_paused = false;
  bool is_expiry_paused = false;
  std::vector<RepairState> repairs;
  std::string failure_tolerance;
  std::string backup_state;
};

// Returns a line, or nothing while backups are off.
Result<std::string> DescribeBackup(SqlClient& client) {
  ASSIGN_OR_RETURN(const Response status,
                   client.Read("SELECT coalesce(restorable_until::text, ''), is_complete, "
                               "pending_shard_count, coalesce(error, '') FROM "
                               "kintsugi.get_backup_status() WHERE directory IS NOT NULL"));
  if (status.row_count() == 0) return std::string();
  std::string text = status.GetText(0, 0).empty()
                         ? "Backup: NOT RESTORABLE"
                         : fmt::format("Backup: restorable until {}", status.GetText(0, 0));
  if (status.GetText(0, 1) != "t") {
    text += fmt::format("; the latest backup lacks {} shards", status.GetInteger(0, 2));
  }
  if (!status.GetText(0, 3).empty()) text += fmt::format("; FAILING on {}", status.GetText(0, 3));
  return text + "\n";
}

Result<Observation> Observe(SqlClient& client) {
  Observation observation;
  ASSIGN_OR_RETURN(
      observation.nodes,
      client.Read(
          "SELECT node_name, role, rack, is_up, is_primary, membership, is_voter, free_disk_bytes, "
          "upper(coalesce(fault, '')) FROM kintsugi.nodes ORDER BY role, length(node_name), "
          "node_name"));
  ASSIGN_OR_RETURN(
      observation.placement_counts,
      client.Read("SELECT node_name, count(*), count(*) FILTER (WHERE is_leader) "
                  "FROM kintsugi.placements WHERE state = 'active' GROUP BY node_name"));
  ASSIGN_OR_RETURN(
      observation.shard_totals,
      client.Read("SELECT count(*), sum(size_bytes), max(placement_count) FROM kintsugi.shards"));
  ASSIGN_OR_RETURN(observation.unavailable_shards,
                   client.Read("SELECT shard_id, unavailable_reason FROM kintsugi.shards "
                               "WHERE NOT is_available ORDER BY shard_id"));
  ASSIGN_OR_RETURN(observation.damaged_shards,
                   client.Read("SELECT shard_id, is_damaged FROM kintsugi.shards "
                               "WHERE is_damaged OR is_disputed ORDER BY shard_id"));
  ASSIGN_OR_RETURN(const std::set<ShardId> degraded, FetchDegradedShards(client));
  observation.degraded_shard_count = degraded.size();
  ASSIGN_OR_RETURN(
      const Response unwitnessed,
      client.Read("SELECT count(*) FROM kintsugi.shards WHERE active_placement_count < 2 "
                  "AND shard_id NOT IN (SELECT shard_id FROM kintsugi.witnesses)"));
  observation.unwitnessed_shard_count = unwitnessed.GetInteger(0, 0);
  ASSIGN_OR_RETURN(observation.failure_tolerance, DescribeFailureTolerance(client));
  ASSIGN_OR_RETURN(observation.backup_state, DescribeBackup(client));
  ASSIGN_OR_RETURN(observation.repairs, FetchRepairs(client));
  ASSIGN_OR_RETURN(
      const Response settings,
      client.Read(
          "SELECT is_paused, kintsugi.is_expiry_paused() FROM kintsugi.get_repair_settings()"));
  observation.are_repairs_paused = settings.GetText(0, 0) == "t";
  observation.is_expiry_paused = settings.GetText(0, 1) == "t";
  observation.time_us = GetTimeUs();
  return observation;
}

std::string FormatNodes(const Observation& observation) {
  constexpr std::string_view kRow = "{:<18} {:<12} {:<12} {:<12} {:>10} {:>8}\n";
  const Response& counts = observation.placement_counts;
  std::map<std::string_view, std::pair<int64_t, int64_t>> counts_by_name;
  for (size_t row = 0; row < counts.row_count(); ++row) {
    counts_by_name[counts.GetText(row, 0)] = {counts.GetInteger(row, 1), counts.GetInteger(row, 2)};
  }
  const Response& nodes = observation.nodes;
  std::string text = fmt::format(kRow, "NODE", "ROLE", "RACK", "STATE", "PLACEMENTS", "LEADERS");
  size_t hidden_count = 0;
  for (size_t row = 0; row < nodes.row_count(); ++row) {
    const bool is_worker = nodes.GetText(row, 1) == "worker";
    const bool is_up = nodes.GetText(row, 3) == "t";
    const bool is_draining = nodes.GetText(row, 5) == "draining";
    const std::string_view fault = nodes.GetText(row, 8);
    if (is_worker && is_up && !is_draining && fault.empty() &&
        nodes.row_count() > 2 * kMaxRowCount) {
      ++hidden_count;
      continue;
    }
    std::string_view up_state = nodes.GetText(row, 6) == "t" ? "up, voter" : "up";
    if (nodes.GetText(row, 4) == "t") up_state = "up, primary";
    if (is_draining) up_state = "up, draining";
    if (!fault.empty()) up_state = fault;
    const auto [placement_count, leader_count] = counts_by_name[nodes.GetText(row, 0)];
    text += fmt::format(kRow, nodes.GetText(row, 0), nodes.GetText(row, 1), nodes.GetText(row, 2),
                        is_up ? up_state : "DOWN", is_worker ? std::to_string(placement_count) : "",
                        is_worker ? std::to_string(leader_count) : "");
  }
  if (hidden_count > 0) text += fmt::format("and {} workers that are up\n", hidden_count);
  return text;
}

// The cluster does not show its min_free_disk_bytes, so this takes the default.
std::string FormatLowDiskSpace(const Response& nodes) {
  std::string text;
  size_t count = 0;
  for (size_t row = 0; row < nodes.row_count(); ++row) {
    const int64_t free_bytes = nodes.GetInteger(row, 7);
    if (free_bytes < 0 || free_bytes >= 2 * NodeConfig().min_free_disk_bytes ||
        nodes.GetText(row, 3) != "t" || ++count > kMaxRowCount) {
      continue;
    }
    text += fmt::format("LOW DISK SPACE: {} has {} free\n", nodes.GetText(row, 0),
                        FormatBytes(free_bytes));
  }
  return text;
}

std::string FormatDamagedShards(const Response& shards) {
  std::string text;
  for (size_t row = 0; row < std::min(shards.row_count(), kMaxRowCount); ++row) {
    text += fmt::format("DAMAGED: shard {} has {}\n", shards.GetText(row, 0),
                        shards.GetText(row, 1) == "t" ? "lost pages" : "placements that differ");
  }
  return text;
}

std::string FormatTimeLeft(double remaining_bytes, double bytes_per_second) {
  if (bytes_per_second <= 0) return "unknown";
  const int64_t seconds = std::max(remaining_bytes, 0.0) / bytes_per_second + 1;
  return seconds < 60 ? fmt::format("{} s", seconds)
                      : fmt::format("{} min {} s", seconds / 60, seconds % 60);
}

// Rates come from the progress since `previous`.
std::string FormatRepairs(const Observation& current, const Observation& previous) {
  constexpr std::string_view kRow = "{:>8} {:>8} {:<14} {:<14} {:<9} {:>21} {:>12}\n";
  std::map<int64_t, int64_t> previous_bytes;
  for (const RepairState& repair : previous.repairs) {
    previous_bytes[repair.repair_id] = repair.bytes_copied;
  }
  const double seconds = (current.time_us - previous.time_us) / 1e6;
  const double mean_shard_bytes = std::max<double>(current.shard_totals.GetInteger(0, 1), 0) /
                                  std::max<int64_t>(current.shard_totals.GetInteger(0, 0), 1);
  std::string rows;
  size_t running_count = 0;
  double total_rate = 0, remaining_bytes = 0;
  for (const RepairState& repair : current.repairs) {
    const double rate = (repair.bytes_copied - previous_bytes[repair.repair_id]) / seconds;
    total_rate += std::max(rate, 0.0);
    if (repair.has_ended() || repair.phase == "queued") continue;
    remaining_bytes += repair.bytes_total - repair.bytes_copied;
    if (++running_count > kMaxRowCount) continue;
    rows += fmt::format(kRow, repair.repair_id, repair.shard_id, repair.source_node_name,
                        repair.target_node_name, repair.phase,
                        FormatBytes(repair.bytes_copied) + " / " + FormatBytes(repair.bytes_total),
                        FormatTimeLeft(repair.bytes_total - repair.bytes_copied, rate));
  }
  const size_t waiting_count =
      current.degraded_shard_count - std::min(running_count, current.degraded_shard_count);
  if (running_count + waiting_count == 0) return "Repairs: none running\n";
  std::string text =
      fmt::format("Repairs: {} running, {} waiting, {}/s, time left: {}\n", running_count,
                  waiting_count, FormatBytes(total_rate),
                  FormatTimeLeft(remaining_bytes + waiting_count * mean_shard_bytes, total_rate));
  if (rows.empty()) return text;
  return text + "\n" +
         fmt::format(kRow, "REPAIR", "SHARD", "SOURCE", "TARGET", "PHASE", "COPIED", "TIME LEFT") +
         rows;
}

std::string FormatRedundancy(const Observation& observation) {
  const int64_t shard_count = observation.shard_totals.GetInteger(0, 0);
  const Response& unavailable = observation.unavailable_shards;
  if (unavailable.row_count() > 0) {
    std::string text = fmt::format("UNAVAILABLE, {} of {} shards serve no statement",
                                   unavailable.row_count(), shard_count);
    for (size_t row = 0; row < std::min(unavailable.row_count(), kMaxRowCount); ++row) {
      text +=
          fmt::format("\n  shard {}: {}", unavailable.GetText(row, 0), unavailable.GetText(row, 1));
    }
    return text;
  }
  const char* required_count =
      observation.shard_totals.GetInteger(0, 2) == 2 ? "two" : "placement_count";
  return observation.degraded_shard_count == 0
             ? fmt::format("all {} shards have {} active placements", shard_count, required_count)
             : fmt::format(
                   "DEGRADED, {} of {} shards have fewer than {} active placements, {} of them "
                   "without a witness",
                   observation.degraded_shard_count, shard_count, required_count,
                   observation.unwitnessed_shard_count);
}

std::string FormatStatus(const Observation& current, const Observation& previous) {
  return fmt::format(
      "{}\nRedundancy: {}\n{}Data: {}\n{}{}{}{}{}{}", FormatNodes(current),
      FormatRedundancy(current), current.failure_tolerance,
      FormatBytes(std::max<double>(current.shard_totals.GetInteger(0, 1), 0)),
      FormatDamagedShards(current.damaged_shards), FormatLowDiskSpace(current.nodes),
      current.backup_state,
      current.are_repairs_paused ? "Repairs are PAUSED until kintsugi.resume_repairs()\n" : "",
      current.is_expiry_paused ? "Expiry is PAUSED until kintsugi.resume_expiry()\n" : "",
      FormatRepairs(current, previous));
}

}  // namespace

Status PrintStatus(const ClusterLocation& location, bool should_watch) {
  ASSIGN_OR_RETURN(std::vector<DatabaseUrl> urls, location.ResolveUrls());
  SqlClient client(std::move(urls), kQueryTimeoutUs);
  ASSIGN_OR_RETURN(Observation previous, Observe(client));
  const char* separator = isatty(STDOUT_FILENO) ? "\033[H\033[2J" : "\n";
  bool must_wait = !std::all_of(previous.repairs.begin(), previous.repairs.end(),
                                std::mem_fn(&RepairState::has_ended));
  while (true) {
    if (std::exchange(must_wait, true)) SleepForUs(kMicrosecondsPerSecond);
    Result<Observation> current = Observe(client);
    if (!should_watch) {
      RETURN_IF_ERROR(current.status());
      fmt::print("{}", FormatStatus(*current, previous));
      return {};
    }
    fmt::print("{}{}", separator,
               current.ok() ? FormatStatus(*current, previous)
                            : "No coordinator answers: " + current.status().ToString() + "\n");
    if (current.ok()) previous = *std::move(current);
  }
}

}  // namespace kintsugi::cli
