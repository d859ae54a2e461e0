#pragma once

#include <gtest/gtest.h>

#include <map>
#include <string>

#include "metadata/placement.h"
#include "metadata/state_machine.h"

namespace kintsugi::metadata {

inline constexpr TableId kDepotsId = 20000;   // A reference table.
inline constexpr TableId kParcelsId = 20001;  // Distributed, with a foreign key to depots.
inline constexpr TableId kEventsId = 20002;   // Co-located with parcels.
inline constexpr catalog::ObjectId kSequenceId = 20004;  // 1, 3, ..., 9.
inline constexpr ColocationId kGroupId = 2;

// Adds the objects above to a catalog.
inline SchemaChange MakeParcelSchema(const Snapshot& snapshot, uint32_t shard_count,
                                     int placement_count = kMinPlacementCount) {
  SchemaChange change;
  change.set_expected_catalog_version(snapshot.catalog->version());
  catalog::CatalogData& data = *change.mutable_catalog() = snapshot.catalog->data();
  catalog::ColocationGroup& group = *data.add_groups();
  group.set_id(kGroupId);
  group.set_shard_count(shard_count);
  group.set_placement_count(placement_count);
  for (TableId id : {kDepotsId, kParcelsId, kEventsId}) {
    catalog::Table& table = *data.add_tables();
    table.set_id(id);
    table.set_name(id == kDepotsId ? "depots" : id == kParcelsId ? "parcels" : "events");
    table.set_kind(id == kDepotsId ? catalog::TABLE_REFERENCE : catalog::TABLE_DISTRIBUTED);
    table.set_colocation_id(id == kDepotsId ? 0 : kGroupId);
  }
  catalog::Constraint& key = *data.mutable_tables(1)->add_constraints();
  key.set_id(20003);
  key.set_kind(catalog::CONSTRAINT_FOREIGN_KEY);
  key.set_referenced_table_id(kDepotsId);
  catalog::Sequence& sequence = *data.add_sequences();
  sequence.set_id(kSequenceId);
  sequence.set_start(1);
  sequence.set_increment(2);
  sequence.set_minimum(1);
  sequence.set_maximum(10);
  GroupChange& group_change = *change.add_group_changes();
  group_change.set_colocation_id(kGroupId);
  group_change.add_statements("CREATE TABLE t20001 (c1)");
  return change;
}

// A bootstrapped state machine with a session on each of three coordinators. Each command is an
// entry of its own.
class StateFixture : public testing::Test {
 protected:
  StateFixture() {
    Command command;
    for (const char* name : {"c1", "c2", "c3"}) {
      command.mutable_bootstrap()->add_coordinator_names(name);
      command.mutable_bootstrap()->add_coordinator_addresses("");
    }
    *command.mutable_bootstrap()->mutable_catalog() = catalog::MakeInitialCatalog("admin", "");
    Apply(command);
    for (NodeId id = 1; id <= 3; ++id) OpenSession(id);
  }

  const State& state() const { return machine_.state(); }
  const Shard& GetShard(ShardId id) const { return *state().FindShard(id); }

  void Apply(const Command& command) {
    CommandBatch batch;
    batch.set_wall_time_us(1);
    *batch.add_commands() = command;
    machine_.Apply(state().index + 1, batch);
  }

  CommandResult Run(Command command, SessionId session_id = 1) {
    command.set_session_id(session_id);
    command.set_sequence(state().FindSession(session_id)->last_sequence + 1);
    machine_.TakeChanges();
    Apply(command);
    return machine_.TakeChanges().results.at(0).result;
  }

  void OpenSession(NodeId node_id) {
    Command command;
    command.mutable_session_renewal()->set_node_id(node_id);
    command.mutable_session_renewal()->set_nonce(state().index);
    command.mutable_session_renewal()->set_previous_session_id(
        state().FindNode(node_id)->incarnation);
    Apply(command);
  }

  // Workers named "host/a" and "host/b" are on one machine. A rack "z/r" is in zone "z".
  NodeId RegisterWorker(const std::string& name, const std::string& rack, uint64_t disk_id = 1,
                        uint64_t position = 0, uint64_t seen_position = 0) {
    Command command;
    command.mutable_worker_registration()->set_seen_position(seen_position);
    command.mutable_worker_registration()->set_records_ended_process(true);
    command.mutable_worker_registration()->set_trusts_returned_disk(true);
    rpc::Registration& registration =
        *command.mutable_worker_registration()->mutable_registration();
    registration.set_node_name(name);
    const size_t separator = rack.find('/');
    if (separator != std::string::npos) registration.set_zone(rack.substr(0, separator));
    registration.set_rack(rack.substr(separator + 1));
    registration.set_address(name.substr(0, name.find('/')) + ":7440");
    registration.set_disk_id(disk_id);
    registration.set_process_id(state().index);
    registration.set_durable_position(position);
    Apply(command);
    return state().FindNode(name)->id;
  }

  // The zones use the same rack names.
  void AddWorkers(int worker_count, int rack_count, int zone_count = 1) {
    for (int i = 0; i < worker_count; ++i) {
      const int rack = i % rack_count;
      RegisterWorker(fmt::format("w{}", i),
                     fmt::format("z{}/r{}", rack % zone_count, rack / zone_count));
    }
  }

  void CreateParcelSchema(uint32_t shard_count, int placement_count = kMinPlacementCount) {
    Command command;
    SchemaChange& change = *command.mutable_schema_change() =
        MakeParcelSchema(state(), shard_count, placement_count);
    *change.add_placements() = *PlacementPolicy(state(), config_)
                                    .PlaceGroup(state(), kGroupId, shard_count, placement_count);
    ASSERT_EQ(Run(command).message(), "");
  }

  NodeConfig config_;
  StateMachine machine_;
};

}  // namespace kintsugi::metadata
