#include "coordinator/cluster_metrics.h"

#include <absl/strings/str_replace.h>

#include <algorithm>
#include <map>

#include "coordinator/execution/dropped_groups.h"

namespace kintsugi::coordinator {
namespace {

// A gauge's values, by their labels in braces.
using Series = std::map<std::string, uint64_t>;

std::string FormatGauge(std::string_view name, std::string_view help, const Series& series) {
  std::string text = fmt::format("# HELP {0} {1}\n# TYPE {0} gauge\n", name, help);
  for (const auto& [labels, value] : series) text += fmt::format("{}{} {}\n", name, labels, value);
  return text;
}

std::string EscapeLabel(const std::string& value) {
  return absl::StrReplaceAll(value, {{"\\", "\\\\"}, {"\"", "\\\""}, {"\n", "\\n"}});
}

std::string FormatNodeGauges(const metadata::Snapshot& snapshot) {
  Series node_counts;
  snapshot.nodes.Visit([&](const metadata::Node& node) {
    if (node.IsForgotten()) return;
    const bool is_working = node.is_up && DescribeNodeFault(snapshot, node).empty();
    ++node_counts[fmt::format(R"({{zone="{}",rack="{}",role="{}",state="{}"}})",
                              EscapeLabel(node.zone), EscapeLabel(node.rack),
                              node.role == NodeRole::kWorker ? "worker" : "coordinator",
                              is_working ? "up" : "down")];
  });
  return FormatGauge("kintsugi_cluster_nodes", "The cluster's nodes.", node_counts);
}

std::string FormatRedundancyGauges(const metadata::Snapshot& snapshot) {
  uint64_t redundant_count = 0;
  uint64_t degraded_count = 0;
  uint64_t unavailable_count = 0;
  uint64_t damaged_count = 0;
  uint64_t disputed_count = 0;
  uint64_t missing_bytes = 0;
  snapshot.shards.Visit([&](const metadata::Shard& shard) {
    if (IsShardDropped(snapshot, shard)) return;
    const bool is_available = snapshot.DescribeUnavailability(shard).empty();
    ++(!is_available              ? unavailable_count
       : shard.HasAllPlacements() ? redundant_count
                                  : degraded_count);
    damaged_count += shard.is_damaged ? 1 : 0;
    disputed_count += shard.disputed_until_epoch == UINT64_MAX ? 1 : 0;
    if (shard.HasAllPlacements()) return;
    missing_bytes +=
        (shard.placement_count - shard.GetActiveCount()) * snapshot.GetShardSize(shard.id);
  });
  Series repair_counts;
  snapshot.repairs.Visit([&](const metadata::Repair& repair) {
    if (repair.has_ended()) return;
    const metadata::RepairStatus status = snapshot.GetRepairStatus(repair);
    ++repair_counts[fmt::format(R"({{phase="{}"}})", metadata::GetPhaseName(status.phase))];
    if (repair.replaced_node_id == 0) missing_bytes -= std::min(missing_bytes, status.bytes_copied);
  });
  return FormatGauge("kintsugi_cluster_shards", "The cluster's shards.",
                     {{R"({state="redundant"})", redundant_count},
                      {R"({state="degraded"})", degraded_count},
                      {R"({state="unavailable"})", unavailable_count}}) +
         FormatGauge("kintsugi_cluster_damaged_shards", "Shards whose placements have lost pages.",
                     {{"", damaged_count}}) +
         FormatGauge("kintsugi_cluster_disputed_shards",
                     "Shards whose placements differed in their last verification.",
                     {{"", disputed_count}}) +
         FormatGauge("kintsugi_cluster_repairs", "Repairs and moves that have not ended.",
                     repair_counts) +
         FormatGauge("kintsugi_cluster_missing_bytes",
                     "What remains to be copied until every shard has all its placements.",
                     {{"", missing_bytes}});
}

}  // namespace

std::string DescribeNodeFault(const metadata::Snapshot& snapshot, const metadata::Node& node) {
  const rpc::WorkerFaults* faults = snapshot.observations.faults.Find(node.id);
  if (!node.is_up || faults == nullptr) return "";
  if (faults->is_disk_stalled()) return "stalled disk";
  return faults->is_unreachable() ? "unreachable" : "";
}

std::string FormatClusterMetrics(const metadata::Snapshot& snapshot) {
  return FormatNodeGauges(snapshot) + FormatRedundancyGauges(snapshot);
}

}  // namespace kintsugi::coordinator
