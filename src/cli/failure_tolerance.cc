#include "cli/failure_tolerance.h"

#include <absl/container/inlined_vector.h>
#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <map>
#include <set>
#include <vector>

namespace kintsugi::cli {
namespace {

constexpr std::array kDomainKinds = {"machine", "rack", "zone"};
constexpr size_t kZoneKind = 2;

struct Topology {
  struct Node {
    std::array<std::string, kDomainKinds.size()> domains;
    bool is_coordinator = false;
    bool is_voter = false;
  };

  std::map<std::string, Node, std::less<>> up_nodes;
  size_t voter_count = 0;  // With those that are down.
  bool has_zones = false;
  // The workers of the placements that can serve, by shard id.
  std::map<int64_t, absl::InlinedVector<const Node*, 3>> shards;
};

// Failure domains whose simultaneous loss stops `victim`.
struct Cut {
  std::set<std::string_view> domains;
  std::string victim;
};

Status FetchTopology(SqlClient& client, Topology& topology) {
  ASSIGN_OR_RETURN(
      const Response nodes,
      client.Read("SELECT node_name, address, rack, coalesce(zone, ''), role, is_voter, "
                  "is_up FROM kintsugi.nodes"));
  for (size_t row = 0; row < nodes.row_count(); ++row) {
    const std::string name(nodes.GetText(row, 0));
    const std::string_view address = nodes.GetText(row, 1);
    const std::string zone(nodes.GetText(row, 3));
    Topology::Node node{.is_coordinator = nodes.GetText(row, 4) == "coordinator",
                        .is_voter = nodes.GetText(row, 5) == "t"};
    // A cluster on loopback addresses emulates a machine per node, and a rack per coordinator.
    const bool is_emulated = address.starts_with("127.");
    std::string rack(nodes.GetText(row, 2));
    if (is_emulated && node.is_coordinator && rack == "default") rack = name;
    node.domains = {is_emulated ? name : std::string(address.substr(0, address.rfind(':'))),
                    zone.empty() ? rack : fmt::format("{} in {}", rack, zone),
                    zone.empty() ? "the nodes without a zone" : zone};
    topology.voter_count += node.is_voter;
    topology.has_zones |= !zone.empty();
    if (nodes.GetText(row, 6) == "t") topology.up_nodes[name] = std::move(node);
  }
  ASSIGN_OR_RETURN(const Response placements,
                   client.Read("SELECT shard_id, node_name, is_available FROM kintsugi.placements "
                               "WHERE state = 'active'"));
  for (size_t row = 0; row < placements.row_count(); ++row) {
    auto& workers = topology.shards[placements.GetInteger(row, 0)];
    const auto found = topology.up_nodes.find(placements.GetText(row, 1));
    if (found != topology.up_nodes.end() && placements.GetText(row, 2) == "t") {
      workers.push_back(&found->second);
    }
  }
  return {};
}

Cut FindVoterCut(const Topology& topology, size_t kind) {
  std::map<std::string_view, size_t> voter_counts;
  size_t remaining_count = 0;
  for (const auto& [name, node] : topology.up_nodes) {
    voter_counts[node.domains[kind]] += node.is_voter;
    remaining_count += node.is_voter;
  }
  Cut cut{.victim = "the voters' majority"};
  while (remaining_count > topology.voter_count / 2) {
    const auto largest =
        std::ranges::max_element(voter_counts, {}, [](const auto& entry) { return entry.second; });
    cut.domains.insert(largest->first);
    remaining_count -= std::exchange(largest->second, 0);
  }
  return cut;
}

Cut FindSmallestCut(const Topology& topology, size_t kind) {
  Cut smallest = FindVoterCut(topology, kind);
  Cut coordinators{.victim = "every coordinator"};
  for (const auto& [name, node] : topology.up_nodes) {
    if (node.is_coordinator) coordinators.domains.insert(node.domains[kind]);
  }
  if (coordinators.domains.size() < smallest.domains.size()) smallest = coordinators;
  // A shard wins a tie, since its data is at stake.
  size_t size_limit = smallest.domains.size() + 1;
  for (const auto& [shard_id, workers] : topology.shards) {
    std::set<std::string_view> domains;
    for (const Topology::Node* worker : workers) domains.insert(worker->domains[kind]);
    if (domains.size() >= size_limit) continue;
    size_limit = domains.size();
    smallest = {std::move(domains), fmt::format("shard {}", shard_id)};
  }
  return smallest;
}

}  // namespace

Result<std::string> DescribeFailureTolerance(SqlClient& client) {
  Topology topology;
  RETURN_IF_ERROR(FetchTopology(client, topology));
  std::string text;
  for (size_t kind = 0; kind < kDomainKinds.size(); ++kind) {
    if (kind == kZoneKind && !topology.has_zones) continue;
    const Cut cut = FindSmallestCut(topology, kind);
    if (cut.domains.empty())
      return fmt::format("Tolerates no failure: {} has stopped\n", cut.victim);
    const size_t count = cut.domains.size() - 1;
    text += fmt::format("Tolerates {} failed {}{}; losing {} would stop {}\n", count,
                        kDomainKinds[kind], count == 1 ? "" : "s", fmt::join(cut.domains, " and "),
                        cut.victim);
  }
  return text;
}

}  // namespace kintsugi::cli
