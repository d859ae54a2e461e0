#include "metadata/snapshot.h"

#include <fmt/core.h>

#include <algorithm>

namespace kintsugi::metadata {
namespace {

std::string GetTableResource(const catalog::Catalog& catalog, TableId id) {
  const catalog::Table* table = catalog.FindTable(id);
  return "table " + (table != nullptr ? table->name() : std::to_string(id));
}

void DescribeRepairLocks(const Snapshot& snapshot, const Repair& repair,
                         std::vector<LockDescription>& rows) {
  using Stage = Repair::Stage;
  if (repair.stage == Stage::kQueued || repair.has_ended()) return;
  const catalog::Catalog& catalog = *snapshot.catalog;
  auto add_lock_set = [&](std::string_view shard_mode, std::string_view reference_mode,
                          bool is_granted, int64_t acquired_at_us) {
    auto add_row = [&](std::string resource, std::string_view mode) {
      rows.push_back({std::move(resource), mode, snapshot.primary_node_id, is_granted,
                      acquired_at_us, repair.id});
    };
    add_row(fmt::format("shard {}", repair.shard_id), shard_mode);
    for (const catalog::Table* table : catalog.GetGroupTables(repair.colocation_id)) {
      add_row(fmt::format("shard {} table {}", repair.shard_id, table->name()), shard_mode);
    }
    for (TableId id : catalog.GetReferencedReferenceTables(repair.colocation_id)) {
      add_row(GetTableResource(catalog, id), reference_mode);
    }
  };
  add_lock_set(repair.blocks_writes ? "block_writes" : "repair",
               repair.blocks_writes ? "block_writes" : "shared", repair.holds_locks(),
               repair.started_at_us);
  if (repair.stage >= Stage::kAwaitingCutoverLock) {
    add_lock_set("cutover", "cutover", repair.stage >= Stage::kCutoverLocked, repair.cutover_at_us);
  }
}

template <typename Report>
const Report* FindReport(const google::protobuf::RepeatedPtrField<Report>& reports,
                         ShardId shard_id) {
  const auto found =
      std::partition_point(reports.begin(), reports.end(),
                           [&](const Report& report) { return report.shard_id() < shard_id; });
  return found != reports.end() && found->shard_id() == shard_id ? &*found : nullptr;
}

}  // namespace

const EndedProcess* Node::FindEndedProcess(Incarnation process_incarnation) const {
  const auto found =
      std::ranges::find(ended_processes, uint64_t{process_incarnation}, &EndedProcess::incarnation);
  return found != ended_processes.end() ? found->get() : nullptr;
}

const Node* Snapshot::FindNode(std::string_view name) const {
  const Node* match = nullptr;
  nodes.Visit([&](const Node& node) {
    if (!node.IsForgotten() && node.name == name) match = &node;
  });
  return match;
}

std::string_view Snapshot::GetNodeName(NodeId id) const {
  const Node* node = FindNode(id);
  return node != nullptr ? std::string_view(node->name) : std::string_view();
}

const Session* Snapshot::FindSession(SessionId id) const {
  for (const Session& session : sessions) {
    if (session.id == id) return &session;
  }
  return nullptr;
}

const Lock* Snapshot::FindLock(LockId id) const {
  for (const auto& lock : locks) {
    if (lock->id == id) return lock.get();
  }
  return nullptr;
}

bool Snapshot::IsTableLocked(TableId table_id, LockMode mode) const {
  return std::any_of(locks.begin(), locks.end(), [&](const auto& lock) {
    return lock->mode == mode && lock->grant_index != 0 &&
           std::binary_search(lock->table_ids.begin(), lock->table_ids.end(), table_id);
  });
}

bool Snapshot::AreWritesBlocked(TableId table_id) const {
  return std::binary_search(write_blocked_table_ids.begin(), write_blocked_table_ids.end(),
                            table_id);
}

uint64_t Snapshot::GetRepairBytesPerSecond(const NodeConfig& config) const {
  return repair_settings.has_bytes_per_second() ? repair_settings.bytes_per_second()
                                                : config.repair_bytes_per_second;
}

uint64_t Snapshot::GetRepairConcurrency(const NodeConfig& config) const {
  return repair_settings.has_concurrency() ? repair_settings.concurrency()
                                           : config.repair_concurrency;
}

std::string_view Snapshot::GetPlacementFault(ShardId shard_id, NodeId node_id) const {
  const rpc::WorkerFaults* faults = observations.faults.Find(node_id);
  const auto* fault = faults == nullptr ? nullptr : FindReport(faults->placements(), shard_id);
  return fault == nullptr ? std::string_view() : fault->reason();
}

const rpc::InactivePlacement* Snapshot::FindInactivePlacement(ShardId shard_id,
                                                              NodeId node_id) const {
  const rpc::WorkerFaults* faults = observations.faults.Find(node_id);
  return faults == nullptr ? nullptr : FindReport(faults->inactive_placements(), shard_id);
}

std::string Snapshot::DescribeUnavailability(const Shard& shard, const Member& placement) const {
  const Node& node = *FindNode(placement.node_id);
  if (!node.is_up) return node.name + " is down";
  if (shard.is_unconfirmed) {
    return node.name + " waits for other workers, which may hold newer copies after a recovery";
  }
  if (shard.state == ServiceState::kDiverged) {
    return "its copies differ, and an operator must choose one";
  }
  if (shard.IsRestoring()) {
    for (const Witness& witness : {shard.members.witness(), shard.members.previous_witness()}) {
      const Node* holder = FindNode(witness.node_id);
      if (holder != nullptr && !holder->is_up && holder->incarnation == witness.incarnation &&
          !restore_order.has_cut()) {
        return fmt::format(
            "{} is restoring it from a backup, and waits for the witness {}, which is down",
            node.name, holder->name);
      }
    }
    return node.name + " is restoring it from a backup";
  }
  if (shard.IsDistrusted()) return node.name + " came back with an old or empty disk";
  if (const Node* witness = FindAwaitedWitness(shard)) {
    return fmt::format("{} waits for the witness {}, which is down", node.name, witness->name);
  }
  if (const std::string_view fault = GetPlacementFault(shard.id, node.id); !fault.empty()) {
    return fmt::format("{} cannot recover its placement: {}", node.name, fault);
  }
  // The follower would fail alike.
  if (const rpc::WorkerFaults* faults = observations.faults.Find(shard.leader().node_id)) {
    if (const auto* failure = FindReport(faults->failed_migrations(), shard.id)) {
      return "it cannot apply a schema change: " + failure->reason();
    }
  }
  if (const rpc::WorkerFaults* faults = observations.faults.Find(node.id)) {
    if (faults->is_disk_stalled()) return node.name + " has a stalled disk";
    if (faults->is_unreachable()) {
      return fmt::format("{} answers no coordinator at {}", node.name, node.address);
    }
  }
  if (node.incarnation == placement.incarnation) return "";
  return node.name + (shard.members.HasFollower() ? " has restarted, and waits for its peer"
                                                  : " is loading its placement");
}

std::string Snapshot::DescribeUnavailability(const Shard& shard) const {
  if (shard.epoch == 0) return "no worker has registered";
  std::vector<std::string> reasons;
  for (const Member& placement : shard.members.placements()) {
    std::string reason = DescribeUnavailability(shard, placement);
    if (reason.empty()) return "";
    if (std::ranges::count(reasons, reason) == 0) reasons.push_back(std::move(reason));
  }
  return fmt::format("{}", fmt::join(reasons, "; "));
}

const Node* Snapshot::FindAwaitedWitness(const Shard& shard) const {
  if (shard.leader().incarnation != 0 || shard.IsBlocked()) return nullptr;
  for (const Witness& witness : {shard.members.witness(), shard.members.previous_witness()}) {
    const Node* node = FindNode(witness.node_id);
    if (node != nullptr && !node->is_up) return node;
  }
  return nullptr;
}

bool Snapshot::NeedsRestore(const Shard& shard) const {
  if (shard.IsRestoring()) return true;
  return shard.is_rebuildable && (shard.IsDistrusted() || !FindNode(shard.leader().node_id)->is_up);
}

Members Snapshot::GetPlannedMembers(const Shard& shard) const {
  const Repair* repair = repairs.Find(shard.repair_id);
  if (repair == nullptr) return shard.members;
  Members members = shard.members.ListPeers(repair->replaced_node_id);
  members.AddPlacement(repair->target);
  return members;
}

uint64_t Snapshot::GetShardSize(ShardId id) const {
  const Observations::ShardSize* size = observations.shard_sizes.Find(id);
  return size != nullptr ? size->size_bytes : 0;
}

std::vector<NodeId> Snapshot::ListInactiveNodeIds(const Shard& shard) const {
  std::vector<NodeId> ids;
  for (NodeId id : shard.former_node_ids) {
    if (id != 0) ids.push_back(id);
  }
  const Repair* repair = repairs.Find(shard.repair_id);
  if (repair != nullptr && repair->holds_locks() &&
      std::find(ids.begin(), ids.end(), repair->target.node_id) == ids.end()) {
    ids.push_back(repair->target.node_id);
  }
  return ids;
}

RepairStatus Snapshot::GetRepairStatus(const Repair& repair) const {
  using Stage = Repair::Stage;
  RepairStatus status;
  if (const auto* progress = observations.repairs.Find(repair.id)) status = progress->status;
  if (repair.stage == Stage::kDone) return {rpc::DONE, repair.bytes_copied, repair.bytes_copied};
  if (repair.stage == Stage::kAbandoned) {
    status.phase = rpc::ABANDONED;
  } else if (repair.stage >= Stage::kCutoverLocked) {
    status.phase = rpc::CUTOVER;
  } else if (repair.stage == Stage::kAwaitingCutoverLock || status.phase > rpc::COPY) {
    status.phase = rpc::CATCH_UP;
  } else if (repair.stage == Stage::kCopying) {
    status.phase = rpc::COPY;
  } else {
    status.bytes_total = GetShardSize(repair.shard_id);
  }
  return status;
}

std::vector<LockDescription> Snapshot::DescribeLocks() const {
  std::vector<LockDescription> rows;
  for (const auto& lock : locks) {
    for (TableId table_id : lock->table_ids) {
      rows.push_back({GetTableResource(*catalog, table_id),
                      lock->mode == LOCK_SCHEMA         ? "schema"
                      : lock->mode == LOCK_DRAIN        ? "drain"
                      : lock->mode == LOCK_TABLE        ? "explicit"
                      : lock->mode == LOCK_ANNOUNCEMENT ? "announcement"
                                                        : "exclusive",
                      FindSession(lock->session_id)->node_id, lock->grant_index != 0,
                      lock->acquired_at_us});
    }
  }
  repairs.Visit([&](const Repair& repair) { DescribeRepairLocks(*this, repair, rows); });
  return rows;
}

std::string_view GetPhaseName(rpc::RepairPhase phase) {
  constexpr std::array<std::string_view, 6> kNames = {"queued",  "copy", "catch_up",
                                                      "cutover", "done", "abandoned"};
  return kNames.at(phase);
}

}  // namespace kintsugi::metadata
