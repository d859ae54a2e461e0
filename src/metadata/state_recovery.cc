// Evidence of lost entries, and the confirmation of shards at the start of a generation.
#include <algorithm>

#include "consensus/generation.h"
#include "metadata/generation.h"
#include "metadata/history.h"
#include "metadata/state_machine.h"

namespace kintsugi::metadata {

Status StateMachine::ApplyLostPosition(const LostPositionReport& report) {
  if (!IsReportNew(state_, report)) return {};
  LossRecovery& recovery = state_.loss_recovery;
  if (consensus::GetGeneration(report.position().index()) <
      consensus::GetGeneration(state_.index)) {
    if (!recovery.has_lost_entries()) MarkEntriesLost(state_, report.edits_pending_catalogs());
    const rpc::HistoryPosition& kept = recovery.last_kept_position();
    if (!recovery.has_lost_sync() && report.position().sync_id() != kept.sync_id()) {
      MarkSyncLost(state_);
    }
    RecordLostJoins(report);
    return {};
  }
  recovery.set_later_node_name(report.node_name());
  recovery.set_later_generation(consensus::GetGeneration(report.position().index()));
  while (!state_.sessions.empty()) {
    SessionExpiry expiry;
    expiry.set_session_id(state_.sessions.back().id);
    RETURN_IF_ERROR(ExpireSession(expiry));
  }
  return {};
}

void StateMachine::MarkWorkerChecked(NodeId id) {
  auto& ids = *state_.loss_recovery.mutable_unchecked_worker_ids();
  ids.erase(std::remove(ids.begin(), ids.end(), id), ids.end());
}

void StateMachine::RecordLostJoins(const LostPositionReport& report) {
  if (!MergeLostJoins(report, state_.loss_recovery)) return;
  state_.nodes.Visit([&](const Node& node) {
    if (node.role == NodeRole::kWorker && !node.IsForgotten()) ResolveLostJoin(node.name);
  });
}

bool StateMachine::ResolveLostJoin(std::string_view name) {
  bool was_awaited = false;
  for (LostJoin& join : *state_.loss_recovery.mutable_lost_joins()) {
    if (join.is_resolved() || join.name_hash() != HashWorkerName(name)) continue;
    join.set_is_resolved(true);
    was_awaited = true;
  }
  return was_awaited;
}

Status StateMachine::ConfirmShards(const ShardConfirmations& confirmations) {
  for (const ShardConfirmation& confirmation : confirmations.shards()) {
    const Shard* shard = state_.FindShard(confirmation.shard_id());
    if (shard != nullptr && shard->is_unconfirmed &&
        shard->epoch == confirmation.expected_epoch()) {
      ConfirmShard(confirmation);
    }
  }
  *state_.loss_recovery.mutable_compared_process_ids() = confirmations.compared_process_ids();
  bool is_complete = true;
  state_.shards.Visit([&](const Shard& shard) { is_complete &= !shard.is_unconfirmed; });
  if (is_complete) state_.loss_recovery.clear_is_confirming_shards();
  return {};
}

void StateMachine::ConfirmShard(const ShardConfirmation& confirmation) {
  const ShardId id = confirmation.shard_id();
  Members members = state_.FindShard(id)->members;
  members.set_witness({});
  members.set_previous_witness({});
  if (confirmation.outcome() == ShardConfirmation::COMPARE) {
    for (Member& placement : members.placements()) placement.incarnation = 0;
  } else if (confirmation.outcome() == ShardConfirmation::ADOPT) {
    members = {Member{confirmation.holder_node_ids(0), confirmation.holder_incarnation()}};
    EditShard(id).state = ServiceState::kServing;
  }
  const bool has_newer_copy =
      confirmation.outcome() == ShardConfirmation::WAIT && !confirmation.holder_node_ids().empty();
  EditShard(id).newest_copy_node_id = has_newer_copy ? confirmation.holder_node_ids(0) : 0;
  if (confirmation.outcome() != ShardConfirmation::WAIT) {
    // The epoch of a restore identifies its order.
    if (!state_.FindShard(id)->IsDistrusted()) {
      SetPlacements(id, members, "the workers reported their copies after a recovery");
    }
    EditShard(id).is_unconfirmed = false;
  }
  const auto& holder_ids = confirmation.holder_node_ids();
  for (auto holder = holder_ids.rbegin(); holder != holder_ids.rend(); ++holder) {
    ListFormerPlacement(id, *holder);
  }
}

}  // namespace kintsugi::metadata
