// The stages of repairs and moves.
#include "common/probe.h"
#include "metadata/state_machine.h"

namespace kintsugi::metadata {
namespace {

using Stage = Repair::Stage;

// More than the 6,400 repairs of a lost rack at the target size.
constexpr size_t kMaxEndedRepairCount = 10000;

void AddCount(std::map<ColocationId, int>& counts, ColocationId id, int delta) {
  if ((counts[id] += delta) == 0) counts.erase(id);
}

template <typename Key>
void SetMembership(std::set<Key>& set, const Key& key, bool is_member) {
  if (is_member) {
    set.insert(key);
  } else {
    set.erase(key);
  }
}

bool MayBeTarget(const Node* node, const Shard& shard) {
  return node != nullptr && node->role == NodeRole::kWorker && node->membership == MEMBER &&
         !shard.IsActiveOn(node->id);
}

// A repair replaces no placement, and a move replaces a follower.
bool MayReplace(const Shard& shard, NodeId replaced_node_id) {
  return shard.HasAllPlacements() ? shard.members.IsFollower(replaced_node_id)
                                  : replaced_node_id == 0;
}

}  // namespace

void StateMachine::IndexRepair(const Repair& repair, int delta) {
  std::pair<LogIndex, RepairId> key{repair.stage_index, repair.id};
  if (repair.has_ended()) return SetMembership(ended_repairs_, key, delta > 0);
  SetMembership(open_repair_ids_, repair.id, delta > 0);
  if (repair.stage == Stage::kAwaitingCopyLock || repair.stage == Stage::kAwaitingCutoverLock) {
    SetMembership(waiting_repairs_, key, delta > 0);
  }
  if (repair.stage >= Stage::kCutoverLocked) {
    AddCount(cutover_lock_counts_, repair.colocation_id, delta);
  }
  if (repair.blocks_writes && repair.holds_locks()) {
    AddCount(write_block_counts_, repair.colocation_id, delta);
  }
}

Repair& StateMachine::SetRepairStage(RepairId id, Stage stage) {
  Repair& repair = state_.repairs.Edit(id);
  IndexRepair(repair, -1);
  repair.stage = stage;
  repair.stage_index = state_.index;
  IndexRepair(repair, +1);
  changes_.repair_ids.push_back(id);
  if (stage == Stage::kCopying || stage == Stage::kCutoverGranted) {
    changes_.shard_ids.push_back(repair.shard_id);  // Its rpc::RepairOrder changes.
  }
  are_locks_changed_ = true;
  return repair;
}

Repair& StateMachine::EndRepair(RepairId id, Stage stage, const std::string& reason) {
  if (ended_repairs_.size() >= kMaxEndedRepairCount) {
    RepairId oldest_id = ended_repairs_.begin()->second;
    ended_repairs_.erase(ended_repairs_.begin());
    state_.repairs.Erase(oldest_id);
    state_.observations.repairs.Erase(oldest_id);
  }
  Repair& repair = SetRepairStage(id, stage);
  repair.ended_at_us = wall_time_us_;
  repair.end_reason = reason;
  EditShard(repair.shard_id).repair_id = 0;
  return repair;
}

Status StateMachine::RequestRepair(const RepairRequest& request, CommandResult& result) {
  changes_.shard_ids.push_back(request.shard_id());
  const Shard* shard = state_.FindShard(request.shard_id());
  const Node* target = state_.FindNode(request.target_node_id());
  if (shard == nullptr || shard->epoch != request.expected_epoch() || shard->epoch == 0 ||
      shard->IsBlocked() || !MayReplace(*shard, request.replaced_node_id()) ||
      !MayBeTarget(target, *shard)) {
    return MakeError(sqlstate::kSerializationFailure, "the placements of shard {} have changed",
                     request.shard_id());
  }
  if (const Repair* current = state_.repairs.Find(shard->repair_id)) {
    if (request.is_manual() && current->target.node_id == target->id) {
      result.set_value(static_cast<int64_t>(current->id));
      changes_.repair_ids.push_back(current->id);
      state_.repairs.Edit(current->id).is_manual = true;
      return {};
    }
    if (!request.is_manual() || current->stage >= Stage::kCutoverGranted) {
      return MakeError(sqlstate::kSerializationFailure, "shard {} is being repaired", shard->id);
    }
    EndRepair(current->id, Stage::kAbandoned, "an operator chose another target");
  }
  Shard& edited = EditShard(request.shard_id());
  edited.repair_id = ++state_.last_repair_id;
  Repair& repair = state_.repairs.Edit(edited.repair_id);
  repair = {.id = edited.repair_id,
            .shard_id = edited.id,
            .colocation_id = edited.colocation_id,
            .source_node_id = edited.leader().node_id,
            .target = {target->id, target->incarnation},
            .replaced_node_id = request.replaced_node_id(),
            .blocks_writes = request.blocks_writes(),
            .is_manual = request.is_manual(),
            .stage_index = state_.index};
  IndexRepair(repair, +1);
  changes_.repair_ids.push_back(repair.id);
  result.set_value(static_cast<int64_t>(repair.id));
  return {};
}

Status StateMachine::AdvanceRepair(RepairId id, Stage from, Stage to) {
  const Repair* repair = state_.repairs.Find(id);
  if (repair != nullptr && repair->stage == from) SetRepairStage(id, to);
  return {};
}

Status StateMachine::RedirectRepair(const RepairRedirection& redirection) {
  const RepairId id = redirection.repair_id();
  const Repair* repair = state_.repairs.Find(id);
  if (repair == nullptr || repair->stage != Stage::kQueued) return {};
  const Node* target = state_.FindNode(redirection.target_node_id());
  if (repair->is_manual || !MayBeTarget(target, *state_.FindShard(repair->shard_id))) {
    return AbandonRepair(id, "its target could not be changed");
  }
  KINTSUGI_PROBE("repair.redirected");
  changes_.shard_ids.push_back(repair->shard_id);
  SetRepairStage(id, Stage::kAwaitingCopyLock).target = {target->id, target->incarnation};
  return {};
}

Status StateMachine::AbandonRepair(RepairId id, const std::string& reason) {
  const Repair* repair = state_.repairs.Find(id);
  if (repair == nullptr || repair->has_ended()) {
    return MakeError(sqlstate::kObjectNotInPrerequisiteState, "repair {} is not in progress", id);
  }
  bool was_granted = repair->stage == Stage::kCutoverGranted;
  ShardId shard_id = EndRepair(id, Stage::kAbandoned, reason).shard_id;
  if (was_granted) {
    // The source waits for the target until the epoch rises.
    KINTSUGI_PROBE("metadata.abandoned_cutover");
    const Shard& shard = *state_.FindShard(shard_id);
    SetPlacements(shard_id, shard.members, reason);
  }
  return {};
}

Status StateMachine::ApplyRepairEnd(const RepairEnd& end) {
  RETURN_IF_ERROR(AbandonRepair(end.repair_id(), end.reason()));
  // A failed or cancelled move to a displaced placement is not repeated, so that a faulty worker
  // causes no endless copies.
  const Repair& repair = *state_.repairs.Find(end.repair_id());
  Shard& shard = EditShard(repair.shard_id);
  if (shard.displaced_node_id == repair.target.node_id) shard.displaced_node_id = 0;
  return {};
}

void StateMachine::AbandonRepairs(Function<bool(const Repair&)> predicate,
                                  const std::string& reason) {
  for (auto next = open_repair_ids_.begin(); next != open_repair_ids_.end();) {
    const Repair& repair = *state_.repairs.Find(*next++);
    if (predicate(repair)) KINTSUGI_CHECK(AbandonRepair(repair.id, reason).ok());
  }
}

void StateMachine::AbandonRepairsOfNode(NodeId node_id, const std::string& reason) {
  AbandonRepairs(
      [=](const Repair& repair) {
        return repair.source_node_id == node_id || repair.target.node_id == node_id;
      },
      reason);
}

void StateMachine::AbandonMovesFromNode(NodeId node_id, const std::string& reason) {
  AbandonRepairs([=](const Repair& repair) { return repair.replaced_node_id == node_id; }, reason);
}

// A repair's locks belong to whoever is the primary.
Status StateMachine::ChangePrimary(NodeId node_id, bool keeps_copies) {
  state_.primary_node_id = node_id;
  AbandonRepairs(
      [=](const Repair& repair) { return !keeps_copies || repair.stage >= Stage::kCutoverLocked; },
      "the primary changed");
  return {};
}

}  // namespace kintsugi::metadata
