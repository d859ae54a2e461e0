#include "metadata/primary/shard_confirmer.h"

#include <algorithm>

namespace kintsugi::metadata {
namespace {

using LogEnd = std::pair<Epoch, Lsn>;

// A running worker may first wait for a silent former primary.
constexpr int64_t kReportTimeoutUs = 3 * kMicrosecondsPerSecond;
constexpr int64_t kDecisionIntervalUs = 200 * kMicrosecondsPerMillisecond;

// Returns nothing, which is less than any end, if the worker has no copy.
std::optional<LogEnd> FindLogEnd(const Inventories::Inventory& inventory, ShardId shard_id) {
  const auto found = inventory.log_ends.find(shard_id);
  if (found == inventory.log_ends.end()) return std::nullopt;
  return found->second;
}

// What the workers of a shard's active placements have reported.
struct ActiveReports {
  std::optional<LogEnd> newest_end;
  NodeId newer_node_id = 0;  // Of the placement with the newest log, if another's is older.
  bool is_any_absent = false;
  bool is_any_deleted = false;
};

ActiveReports SummarizeActiveReports(const Shard& shard, const Inventories& inventories) {
  ActiveReports reports;
  NodeId newest_node_id = 0;
  for (const Member& placement : shard.members.placements()) {
    const auto found = inventories.by_node_id.find(placement.node_id);
    if (found == inventories.by_node_id.end()) {
      reports.is_any_absent = true;
      continue;
    }
    const std::optional<LogEnd> end = FindLogEnd(found->second, shard.id);
    const bool is_first = newest_node_id == 0;
    if (is_first || end > reports.newest_end) newest_node_id = placement.node_id;
    if (!is_first && end != reports.newest_end) reports.newer_node_id = newest_node_id;
    reports.newest_end = std::max(reports.newest_end, end);
    reports.is_any_deleted |= !end;
  }
  return reports;
}

bool HasUnlistedCopy(const Shard& shard, const Inventories& inventories) {
  return std::ranges::any_of(inventories.by_node_id, [&](const auto& entry) {
    return !shard.IsActiveOn(entry.first) && entry.second.log_ends.contains(shard.id);
  });
}

// Returns the workers whose logs end after `min_end`, newest first.
std::vector<NodeId> ListNewerHolders(const Shard& shard, const std::optional<LogEnd>& min_end,
                                     const Inventories& inventories) {
  std::vector<std::pair<LogEnd, NodeId>> holders;
  for (const auto& [node_id, inventory] : inventories.by_node_id) {
    const std::optional<LogEnd> end = FindLogEnd(inventory, shard.id);
    if (end > min_end) holders.emplace_back(*end, node_id);
  }
  std::ranges::sort(holders, std::greater());
  holders.resize(std::min<size_t>(holders.size(), shard.placement_count));
  std::vector<NodeId> node_ids;
  node_ids.reserve(holders.size());
  for (const auto& [end, node_id] : holders) node_ids.push_back(node_id);
  return node_ids;
}

bool AreHoldersRecorded(const Shard& shard, const ShardConfirmation& confirmation) {
  const auto& ids = confirmation.holder_node_ids();
  return shard.newest_copy_node_id == (ids.empty() ? 0 : ids[0]) &&
         std::all_of(ids.begin(), ids.end(), [&](NodeId id) {
           return shard.IsActiveOn(id) || std::ranges::count(shard.former_node_ids, id) != 0;
         });
}

}  // namespace

std::optional<ShardConfirmation> DecideConfirmation(const Snapshot& state, const Shard& shard,
                                                    const Inventories& inventories) {
  const bool has_lost_entries = state.loss_recovery.has_lost_entries();
  const ActiveReports active = SummarizeActiveReports(shard, inventories);
  const std::vector<NodeId> holder_ids =
      has_lost_entries ? ListNewerHolders(shard, active.newest_end, inventories)
                       : std::vector<NodeId>();
  ShardConfirmation confirmation;
  confirmation.set_shard_id(shard.id);
  confirmation.set_expected_epoch(shard.epoch);
  confirmation.mutable_holder_node_ids()->Add(holder_ids.begin(), holder_ids.end());

  // Any absent worker may hold the newest copy. So may one that joined in the lost entries.
  const bool may_have_moved = inventories.absent_worker_count > 0 ||
                              (active.is_any_deleted && !HasUnlistedCopy(shard, inventories));
  // An absent placement may be the only node that has heard of a lost failover to it.
  const bool must_wait = active.is_any_absent || (has_lost_entries && may_have_moved);
  const bool is_chosen_by_operator =
      shard.IsRestoring() ||
      (!shard.IsDistrusted() && shard.GetActiveCount() == 1 && shard.leader().incarnation == 0);
  // Any log is newer than an empty disk, even one that was stale before the loss.
  const bool may_adopt = !holder_ids.empty() &&
                         (!shard.IsDistrusted() ||
                          FindLogEnd(inventories.by_node_id.at(holder_ids[0]), shard.id)->first >
                              shard.last_kept_epoch);
  if (is_chosen_by_operator) {
    confirmation.set_outcome(ShardConfirmation::KEEP);
  } else if (must_wait) {
    if (holder_ids.empty() && active.newer_node_id != 0) {
      confirmation.add_holder_node_ids(active.newer_node_id);
    }
    if (AreHoldersRecorded(shard, confirmation)) return std::nullopt;
    confirmation.set_outcome(ShardConfirmation::WAIT);
  } else if (may_adopt) {
    confirmation.set_outcome(ShardConfirmation::ADOPT);
    confirmation.set_holder_incarnation(inventories.by_node_id.at(holder_ids[0]).incarnation);
  } else {
    confirmation.set_outcome(shard.members.HasFollower() ? ShardConfirmation::COMPARE
                                                         : ShardConfirmation::KEEP);
  }
  return confirmation;
}

void ShardConfirmer::HandleInventory(NodeId node_id, const rpc::Inventory& inventory) {
  if (!inventories_.by_node_id.contains(node_id)) reported_at_us_ = context_.GetTimeUs();
  Inventories::Inventory& known = inventories_.by_node_id[node_id];
  known = {.incarnation = context_.state().FindNode(node_id)->incarnation};
  for (const rpc::Inventory::Log& log : inventory.logs()) {
    known.log_ends[log.shard_id()] = {log.last_epoch(), log.last_lsn()};
  }
}

void ShardConfirmer::CountAbsentWorkers() {
  const State& state = context_.state();
  std::erase_if(inventories_.by_node_id, [&](const auto& entry) {
    const Node& node = *state.FindNode(entry.first);
    return node.IsForgotten() || node.incarnation != entry.second.incarnation;
  });
  int& count = inventories_.absent_worker_count = 0;
  state.nodes.Visit([&](const Node& node) {
    count += node.role == NodeRole::kWorker && !node.IsForgotten() &&
             !inventories_.by_node_id.contains(node.id);
  });
  count += static_cast<int>(state.CountUnknownWorkers());
}

void ShardConfirmer::Tick() {
  const State& state = context_.state();
  if (!state.loss_recovery.is_confirming_shards()) return inventories_.by_node_id.clear();
  const int64_t now_us = context_.GetTimeUs();
  if (state.IsOutdated() || !context_.IsApplied(ticket_) || now_us < next_decision_at_us_) return;
  CountAbsentWorkers();
  // Workers may have joined in lost entries.
  const bool expects_reports =
      inventories_.absent_worker_count > 0 || state.loss_recovery.has_lost_entries();
  if (expects_reports && now_us - reported_at_us_ < kReportTimeoutUs) return;
  next_decision_at_us_ = now_us + kDecisionIntervalUs;

  Command command;
  ShardConfirmations& confirmations = *command.mutable_shard_confirmations();
  bool has_unconfirmed_shards = false;
  state.shards.Visit([&](const Shard& shard) {
    if (!shard.is_unconfirmed) return;
    has_unconfirmed_shards = true;
    if (auto confirmation = DecideConfirmation(state, shard, inventories_)) {
      *confirmations.add_shards() = *std::move(confirmation);
    }
  });
  for (const auto& [node_id, inventory] : inventories_.by_node_id) {
    confirmations.add_compared_process_ids(state.FindNode(node_id)->process_id);
  }
  const bool has_same_workers = std::ranges::equal(confirmations.compared_process_ids(),
                                                   state.loss_recovery.compared_process_ids());
  // An empty command ends the confirmation, after an operator has resolved the last shard.
  if (has_unconfirmed_shards && confirmations.shards().empty() && has_same_workers) return;
  ticket_ = context_.Propose(std::move(command));
}

}  // namespace kintsugi::metadata
