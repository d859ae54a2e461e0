// Conversion between State and its image.
#include <algorithm>

#include "metadata/image.pb.h"
#include "metadata/legacy_schema.h"
#include "metadata/shard_map_codec.h"
#include "metadata/splits.h"
#include "metadata/state_machine.h"
#include "rpc/members.h"
#include "rpc/schema_versions.h"

namespace kintsugi::metadata {
namespace {

void Encode(const Node& node, image::Node& output) {
  output.set_is_coordinator(node.role == NodeRole::kCoordinator);
  output.set_id(node.id);
  output.set_name(node.name);
  output.set_rack(node.rack);
  output.set_zone(node.zone);
  output.set_voter_count(node.voter_count);
  output.set_release_name(node.release_name);
  output.set_max_cluster_version(node.max_cluster_version);
  output.set_address(node.address);
  output.set_incarnation(node.incarnation);
  output.set_is_up(node.is_up);
  output.set_is_stopping(node.is_stopping);
  output.set_membership(node.membership);
  output.set_disk_id(node.disk_id);
  output.set_process_id(node.process_id);
  output.set_durable_position(node.durable_position);
  output.set_admin_password_verifier(node.admin_password_verifier);
  output.set_admin_password_version(node.admin_password_version);
  for (const auto& process : node.ended_processes) *output.add_ended_processes() = *process;
}

Node Decode(const image::Node& input) {
  std::vector<std::shared_ptr<const EndedProcess>> ended_processes;
  for (const EndedProcess& process : input.ended_processes()) {
    ended_processes.push_back(std::make_shared<const EndedProcess>(process));
  }
  return {.id = input.id(),
          .role = input.is_coordinator() ? NodeRole::kCoordinator : NodeRole::kWorker,
          .name = input.name(),
          .rack = input.rack(),
          .zone = input.zone(),
          .address = input.address(),
          .incarnation = input.incarnation(),
          .is_up = input.is_up(),
          .is_stopping = input.is_stopping(),
          .membership = input.membership(),
          .disk_id = input.disk_id(),
          .process_id = input.process_id(),
          .durable_position = input.durable_position(),
          .admin_password_verifier = input.admin_password_verifier(),
          .admin_password_version = input.admin_password_version(),
          .voter_count = input.voter_count(),
          .ended_processes = std::move(ended_processes),
          .release_name = input.release_name(),
          .max_cluster_version = input.max_cluster_version()};
}

void Encode(const Shard& shard, image::Shard& output) {
  output.set_epoch(shard.epoch);
  output.set_leader_epoch(shard.leader_epoch);
  output.set_leader_node_id(shard.leader().node_id);
  output.set_leader_incarnation(shard.leader().incarnation);
  for (const Member& follower : shard.members.followers()) {
    output.add_follower_node_ids(follower.node_id);
    output.add_follower_incarnations(follower.incarnation);
  }
  if (shard.members.HasWitness()) {
    rpc::EncodeWitness(shard.members.witness(), *output.mutable_witness());
  }
  if (shard.members.previous_witness().node_id != 0) {
    rpc::EncodeWitness(shard.members.previous_witness(), *output.mutable_previous_witness());
  }
  output.set_is_damaged(shard.is_damaged);
  output.set_intact_incarnation(shard.intact_incarnation);
  output.set_displaced_node_id(shard.displaced_node_id);
  output.set_substitute_node_id(shard.substitute_node_id);
  output.set_repair_id(shard.repair_id);
  output.set_evicted_node_id(shard.evicted_node_id);
  output.set_is_swap_requested(shard.is_swap_requested);
  if (shard.is_swap_requested) output.set_successor_node_id(shard.successor_node_id);
  output.set_is_distrusted(shard.IsDistrusted());
  output.set_is_restoring(shard.IsRestoring());
  output.set_is_rebuildable(shard.is_rebuildable);
  output.set_disputed_until_epoch(shard.disputed_until_epoch);
  output.set_loss_index(shard.loss_index);
  output.set_is_diverged(shard.state == ServiceState::kDiverged);
  output.set_is_unconfirmed(shard.is_unconfirmed);
  output.set_newest_copy_node_id(shard.newest_copy_node_id);
  output.set_last_kept_epoch(shard.last_kept_epoch);
  for (NodeId id : shard.former_node_ids) {
    if (id != 0) output.add_former_node_ids(id);
  }
}

Members DecodeMembers(const image::Shard& input) {
  Members members = {Member{input.leader_node_id(), input.leader_incarnation()}};
  for (int index = 0; index < input.follower_node_ids_size(); ++index) {
    const bool has_incarnation = index < input.follower_incarnations_size();
    members.AddPlacement(
        {input.follower_node_ids(index), has_incarnation ? input.follower_incarnations(index) : 0});
  }
  members.set_witness(rpc::DecodeWitness(input.witness()));
  members.set_previous_witness(rpc::DecodeWitness(input.previous_witness()));
  return members;
}

ServiceState DecodeState(const image::Shard& input) {
  if (input.is_diverged()) return ServiceState::kDiverged;
  if (input.is_restoring()) return ServiceState::kRestoring;
  return input.is_distrusted() ? ServiceState::kDistrusted : ServiceState::kServing;
}

Shard Decode(const image::Shard& input, ShardId id, ColocationId colocation_id) {
  Shard shard{.id = id,
              .colocation_id = colocation_id,
              .epoch = input.epoch(),
              .leader_epoch = input.leader_epoch(),
              .members = DecodeMembers(input),
              .displaced_node_id = input.displaced_node_id(),
              .substitute_node_id = input.substitute_node_id(),
              .is_damaged = input.is_damaged(),
              .repair_id = input.repair_id(),
              .evicted_node_id = input.evicted_node_id(),
              .successor_node_id = input.successor_node_id(),
              .is_swap_requested = input.is_swap_requested(),
              .state = DecodeState(input),
              .is_rebuildable = input.is_rebuildable(),
              .is_unconfirmed = input.is_unconfirmed(),
              .newest_copy_node_id = input.newest_copy_node_id(),
              .last_kept_epoch = input.last_kept_epoch(),
              .disputed_until_epoch = input.disputed_until_epoch(),
              .loss_index = input.loss_index(),
              .intact_incarnation = input.intact_incarnation()};
  std::copy_n(input.former_node_ids().begin(),
              std::min<size_t>(input.former_node_ids_size(), shard.former_node_ids.size()),
              shard.former_node_ids.begin());
  return shard;
}

void Encode(const Repair& repair, image::Repair& output) {
  output.set_stage(static_cast<uint32_t>(repair.stage));
  output.set_id(repair.id);
  output.set_shard_id(repair.shard_id);
  output.set_colocation_id(repair.colocation_id);
  output.set_source_node_id(repair.source_node_id);
  output.set_target_node_id(repair.target.node_id);
  output.set_target_incarnation(repair.target.incarnation);
  output.set_replaced_node_id(repair.replaced_node_id);
  output.set_blocks_writes(repair.blocks_writes);
  output.set_is_manual(repair.is_manual);
  output.set_stage_index(repair.stage_index);
  output.set_started_at_us(repair.started_at_us);
  output.set_cutover_at_us(repair.cutover_at_us);
  output.set_ended_at_us(repair.ended_at_us);
  output.set_bytes_copied(repair.bytes_copied);
  output.set_cutover_wait_us(repair.cutover_wait_us);
  output.set_end_reason(repair.end_reason);
}

Repair Decode(const image::Repair& input) {
  return {.id = input.id(),
          .shard_id = input.shard_id(),
          .colocation_id = input.colocation_id(),
          .source_node_id = input.source_node_id(),
          .target = {input.target_node_id(), input.target_incarnation()},
          .replaced_node_id = input.replaced_node_id(),
          .stage = static_cast<Repair::Stage>(input.stage()),
          .blocks_writes = input.blocks_writes(),
          .is_manual = input.is_manual(),
          .stage_index = input.stage_index(),
          .started_at_us = input.started_at_us(),
          .cutover_at_us = input.cutover_at_us(),
          .ended_at_us = input.ended_at_us(),
          .bytes_copied = input.bytes_copied(),
          .cutover_wait_us = input.cutover_wait_us(),
          .end_reason = input.end_reason()};
}

void Encode(const Lock& lock, image::Lock& output) {
  output.set_id(lock.id);
  output.set_session_id(lock.session_id);
  output.set_mode(lock.mode);
  output.set_request_index(lock.request_index);
  output.set_grant_index(lock.grant_index);
  output.set_acquired_at_us(lock.acquired_at_us);
  if (lock.mode == LOCK_ADVISORY) *output.mutable_advisory() = lock.advisory;
  if (lock.mode == LOCK_TABLE) *output.mutable_explicit_lock() = lock.explicit_lock;
  output.set_changed_column_mask(lock.changed_column_mask);
  output.mutable_table_ids()->Add(lock.table_ids.begin(), lock.table_ids.end());
}

Lock Decode(const image::Lock& input) {
  return {.id = input.id(),
          .session_id = input.session_id(),
          .mode = input.mode(),
          .table_ids = {input.table_ids().begin(), input.table_ids().end()},
          .request_index = input.request_index(),
          .grant_index = input.grant_index(),
          .acquired_at_us = input.acquired_at_us(),
          .advisory = input.advisory(),
          .explicit_lock = input.explicit_lock(),
          .changed_column_mask = input.changed_column_mask()};
}

void Encode(const Session& session, image::Session& output) {
  output.set_id(session.id);
  output.set_node_id(session.node_id);
  output.set_nonce(session.nonce);
  output.set_renewal_index(session.renewal_index);
  output.set_renewal_sent_at_us(session.renewal_sent_at_us);
  output.set_last_sequence(session.last_sequence);
  output.set_lease_ms(session.lease_ms);
  output.set_fencing_count(session.fencing_count);
  for (const auto& fragment : session.fragments) output.add_fragments(*fragment);
}

Session Decode(const image::Session& input) {
  std::vector<std::shared_ptr<const std::string>> fragments;
  for (const std::string& fragment : input.fragments()) {
    fragments.push_back(std::make_shared<const std::string>(fragment));
  }
  return {.id = input.id(),
          .node_id = input.node_id(),
          .nonce = input.nonce(),
          .renewal_index = input.renewal_index(),
          .renewal_sent_at_us = input.renewal_sent_at_us(),
          .last_sequence = input.last_sequence(),
          .lease_ms = input.lease_ms(),
          .fencing_count = input.fencing_count(),
          .fragments = std::move(fragments)};
}

void Encode(const SequenceCounter& counter, image::SequenceCounter& output) {
  output.set_id(counter.id);
  output.set_last_value(counter.last_value);
  output.set_is_called(counter.is_called);
  output.set_reset_count(counter.reset_count);
  output.set_needs_reset(counter.needs_reset);
  output.set_cycle_count(counter.cycle_count);
}

SequenceCounter Decode(const image::SequenceCounter& input) {
  return {.id = input.id(),
          .last_value = input.last_value(),
          .is_called = input.is_called(),
          .reset_count = input.reset_count(),
          .needs_reset = input.needs_reset(),
          .cycle_count = input.cycle_count()};
}

void EncodeGroup(const State& state, const Group& group, image::Group& output) {
  output.set_id(group.id);
  EncodeShardMap(group.shard_map, output);
  for (uint32_t index = 0; index < group.shard_map.shard_count(); ++index) {
    Encode(*state.FindShard(group.shard_map.GetShardId(index)), *output.add_shards());
  }
  for (const auto& change : *group.schema_history) *output.add_schema_history() = *change;
}

void DecodeGroup(const image::Group& input, State& state) {
  auto history = std::make_shared<std::vector<std::shared_ptr<const rpc::SchemaChange>>>();
  for (rpc::SchemaChange change : input.schema_history()) {
    ConvertLegacyStatements(change.statements(), *change.mutable_steps());
    change.clear_statements();
    history->push_back(std::make_shared<const rpc::SchemaChange>(std::move(change)));
  }
  const ShardMap shard_map = DecodeShardMap(input, input.shards_size());
  state.groups.Edit(input.id()) = {.id = input.id(),
                                   .shard_map = shard_map,
                                   .schema_version = rpc::GetLastVersion(*history),
                                   .schema_history = history};
  uint32_t range_index = 0;
  for (const image::Shard& shard : input.shards()) {
    const ShardId id = shard_map.GetShardId(range_index++);
    state.shards.Edit(id) = Decode(shard, id, input.id());
  }
}

void EncodeSplit(const State& state, const Split& split, image::Split& output) {
  output.set_shard_id(split.shard_id);
  output.set_colocation_id(split.colocation_id);
  output.set_first_child_shard_id(split.first_child_id);
  output.mutable_boundaries()->Add(split.boundaries.begin(), split.boundaries.end());
  output.set_epoch(split.epoch);
  output.set_schema_version(split.schema_version);
  output.set_lock_id(split.lock_id);
  output.set_stage(static_cast<uint32_t>(split.stage));
  output.set_end_index(split.end_index);
  output.set_sqlstate(split.sqlstate);
  output.set_message(split.message);
  for (ShardId id : ListUnroutedShards(split))
    Encode(*state.FindShard(id), *output.add_unrouted_shards());
}

// Requires the groups and their shards.
void DecodeSplit(const image::Split& input, State& state) {
  const Split& split = state.splits.Edit(input.shard_id()) = {
      .shard_id = input.shard_id(),
      .colocation_id = input.colocation_id(),
      .first_child_id = input.first_child_shard_id(),
      .boundaries = {input.boundaries().begin(), input.boundaries().end()},
      .epoch = input.epoch(),
      .schema_version = input.schema_version(),
      .lock_id = input.lock_id(),
      .stage = static_cast<Split::Stage>(input.stage()),
      .end_index = input.end_index(),
      .sqlstate = input.sqlstate(),
      .message = input.message()};
  const bool is_running = split.stage == Split::Stage::kRunning;
  if (is_running) state.shards.Edit(split.shard_id).split_role = SplitRole::kParent;
  const int placement_count =
      catalog::GetPlacementCount(*state.catalog->FindGroup(split.colocation_id));
  int index = 0;
  for (ShardId id : ListUnroutedShards(split)) {
    Shard& shard = state.shards.Edit(id) =
        Decode(input.unrouted_shards(index++), id, split.colocation_id);
    shard.placement_count = placement_count;
    shard.split_role = is_running ? SplitRole::kChild : SplitRole::kRetired;
    if (is_running) shard.split_parent_id = split.shard_id;
  }
}

}  // namespace

std::string StateMachine::Serialize(const State& state) {
  image::State output;
  output.set_index(state.index);
  output.set_cluster_id(state.cluster_id);
  output.set_primary_node_id(state.primary_node_id);
  output.set_reference_version(state.reference_version);
  output.set_is_rebalancing(state.is_rebalancing);
  output.set_last_session_id(state.last_session_id);
  output.set_last_node_id(state.last_node_id);
  output.set_last_shard_id(state.last_shard_id);
  output.set_last_repair_id(state.last_repair_id);
  *output.mutable_catalog() = state.catalog->data();
  *output.mutable_references() = state.references->Export();
  *output.mutable_repair_settings() = state.repair_settings;
  *output.mutable_time_zones() = *state.time_zones;
  *output.mutable_backup_settings() = state.backup_settings;
  *output.mutable_restore_order() = state.restore_order;
  *output.mutable_history_position() = state.history_position;
  output.mutable_ended_segments()->Add(state.ended_segments->begin(), state.ended_segments->end());
  *output.mutable_loss_recovery() = state.loss_recovery;
  output.set_is_expiry_paused(state.is_expiry_paused);
  output.set_cluster_version(state.cluster_version);
  output.set_wall_time_us(state.wall_time_us);
  output.set_commit_time_us(state.commit_time_us);
  for (const auto& part : state.restore_parts) *output.add_restore_parts() = *part;
  state.nodes.Visit([&](const Node& node) { Encode(node, *output.add_nodes()); });
  state.groups.Visit([&](const Group& group) { EncodeGroup(state, group, *output.add_groups()); });
  state.splits.Visit([&](const Split& split) { EncodeSplit(state, split, *output.add_splits()); });
  state.repairs.Visit([&](const Repair& repair) { Encode(repair, *output.add_repairs()); });
  state.sequences.Visit(
      [&](const SequenceCounter& counter) { Encode(counter, *output.add_sequences()); });
  for (const Session& session : state.sessions) Encode(session, *output.add_sessions());
  for (const auto& lock : state.locks) Encode(*lock, *output.add_locks());
  return output.SerializeAsString();
}

Status StateMachine::Restore(const std::string& image) {
  image::State input;
  if (!input.ParseFromString(image)) {
    return MakeError(sqlstate::kDataCorrupted, "the metadata image of {} bytes is malformed",
                     image.size());
  }
  Observations observations = std::move(state_.observations);
  *this = StateMachine();
  state_.observations = std::move(observations);
  state_.index = input.index();
  SetClusterVersion(input.cluster_version());
  state_.cluster_id = input.cluster_id();
  state_.primary_node_id = input.primary_node_id();
  state_.reference_version = state_.min_reference_version = input.reference_version();
  state_.is_rebalancing = input.is_rebalancing();
  state_.last_session_id = input.last_session_id();
  state_.last_node_id = input.last_node_id();
  state_.last_shard_id = input.last_shard_id();
  state_.last_repair_id = input.last_repair_id();
  state_.catalog = std::make_shared<const catalog::Catalog>(input.catalog());
  state_.references = state_.references->Apply(input.references());
  state_.repair_settings = input.repair_settings();
  state_.time_zones = std::make_shared<const rpc::TimeZones>(input.time_zones());
  state_.backup_settings = input.backup_settings();
  state_.restore_order = input.restore_order();
  state_.history_position = input.history_position();
  state_.ended_segments = std::make_shared<const HistorySegments>(input.ended_segments().begin(),
                                                                  input.ended_segments().end());
  state_.loss_recovery = input.loss_recovery();
  state_.is_expiry_paused = input.is_expiry_paused();
  state_.wall_time_us = input.wall_time_us();
  state_.commit_time_us = input.commit_time_us();
  for (RestorePart& part : *input.mutable_restore_parts()) {
    state_.restore_parts.push_back(std::make_shared<const RestorePart>(std::move(part)));
  }
  for (const image::Node& node : input.nodes()) state_.nodes.Edit(node.id()) = Decode(node);
  for (const image::Group& group : input.groups()) DecodeGroup(group, state_);
  for (const image::Split& split : input.splits()) DecodeSplit(split, state_);
  state_.splits.Visit([this](const Split& split) {
    if (split.stage != Split::Stage::kComplete) open_split_ids_.insert(split.shard_id);
  });
  UpdatePlacementCounts();
  changes_ = {};
  for (const image::Repair& repair : input.repairs()) {
    IndexRepair(state_.repairs.Edit(repair.id()) = Decode(repair), +1);
  }
  for (const image::SequenceCounter& counter : input.sequences()) {
    state_.sequences.Edit(counter.id()) = Decode(counter);
  }
  for (const image::Session& session : input.sessions()) state_.sessions.push_back(Decode(session));
  for (const image::Lock& lock : input.locks()) {
    state_.locks.push_back(std::make_shared<const Lock>(Decode(lock)));
  }
  IndexLocks();
  return {};
}

}  // namespace kintsugi::metadata
