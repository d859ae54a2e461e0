// The views of the schema kintsugi.

#include <absl/container/flat_hash_map.h>
#include <absl/strings/ascii.h>

#include "catalog/global_indexes.h"
#include "coordinator/cluster_metrics.h"
#include "coordinator/execution/dropped_groups.h"
#include "coordinator/system/relation.h"
#include "metadata/snapshot.h"
#include "types/context.h"

namespace kintsugi::coordinator {
namespace {

using metadata::Snapshot;

void ReadNodes(const Snapshot& snapshot, RowBuilder& rows) {
  snapshot.nodes.Visit([&](const metadata::Node& node) {
    const bool is_worker = node.role == NodeRole::kWorker;
    if (node.IsForgotten()) return;
    const auto* disk = snapshot.observations.free_disk.Find(node.id);
    rows.Add({node.name, is_worker ? "worker" : "coordinator", node.rack, node.is_up,
              node.id == snapshot.primary_node_id, node.address,
              absl::AsciiStrToLower(metadata::Membership_Name(node.membership)), node.is_stopping,
              disk == nullptr ? Cell(nullptr) : Cell(disk->free_bytes), node.incarnation,
              std::ranges::count(snapshot.voter_names, node.name) != 0, KeepIfNotEmpty(node.zone),
              KeepIfNotEmpty(node.release_name),
              KeepIfNotEmpty(DescribeNodeFault(snapshot, node))});
  });
}

// A shard of dropped tables concerns an operator only while it is unavailable.
bool IsListed(const Snapshot& snapshot, const metadata::Shard& shard) {
  return !IsShardDropped(snapshot, shard) || !snapshot.DescribeUnavailability(shard).empty();
}

void ReadDatabases(const Snapshot& snapshot, RowBuilder& rows) {
  const catalog::CatalogData& data = snapshot.catalog->data();
  std::map<uint32_t, uint64_t> sizes;
  snapshot.shards.Visit([&](const metadata::Shard& shard) {
    const auto tables = snapshot.catalog->GetGroupTables(shard.colocation_id);
    if (tables.empty() || !shard.IsRouted()) return;
    const catalog::Schema* schema = catalog::FindSchema(data, tables[0]->schema_id());
    if (schema != nullptr) sizes[schema->database_id()] += snapshot.GetShardSize(shard.id);
  });
  for (const catalog::Database& database : data.databases()) {
    rows.Add({catalog::GetDatabaseOid(database.id()), sizes[database.id()]});
  }
}

void ReadShards(const Snapshot& snapshot, RowBuilder& rows) {
  // Shifted into the range of int8.
  absl::flat_hash_map<ShardId, int64_t> min_hashes;
  snapshot.groups.Visit([&](const metadata::Group& group) {
    const metadata::ShardMap& map = group.shard_map;
    for (uint32_t index = 0; index < map.shard_count(); ++index) {
      min_hashes[map.GetShardId(index)] =
          static_cast<int64_t>(map.GetRange(index).first ^ uint64_t{1} << 63);
    }
  });
  snapshot.shards.Visit([&](const metadata::Shard& shard) {
    if (!IsListed(snapshot, shard)) return;
    const std::string reason = snapshot.DescribeUnavailability(shard);
    rows.Add({shard.id, shard.colocation_id, shard.GetActiveCount(),
              snapshot.GetShardSize(shard.id), shard.IsDistrusted(), reason.empty(),
              KeepIfNotEmpty(reason), int{shard.placement_count}, shard.is_damaged,
              shard.IsRouted() ? Cell(min_hashes.at(shard.id)) : Cell(nullptr),
              shard.disputed_until_epoch == UINT64_MAX});
  });
}

void ReadPlacements(const Snapshot& snapshot, RowBuilder& rows) {
  snapshot.shards.Visit([&](const metadata::Shard& shard) {
    if (!IsListed(snapshot, shard)) return;
    for (const Member& placement : shard.members.placements()) {
      const std::string reason = snapshot.DescribeUnavailability(shard, placement);
      rows.Add({shard.id, snapshot.GetNodeName(placement.node_id), "active", shard.epoch,
                placement.node_id == shard.leader().node_id, shard.IsDistrusted(), reason.empty(),
                KeepIfNotEmpty(reason)});
    }
    for (const NodeId node_id : snapshot.ListInactiveNodeIds(shard)) {
      rows.Add({shard.id, snapshot.GetNodeName(node_id), "inactive", shard.epoch, false, false,
                false, nullptr});
    }
  });
}

void ReadWitnesses(const Snapshot& snapshot, RowBuilder& rows) {
  snapshot.shards.Visit([&](const metadata::Shard& shard) {
    if (!shard.members.HasWitness() || !IsListed(snapshot, shard)) return;
    const Witness& witness = shard.members.witness();
    rows.Add({shard.id, snapshot.GetNodeName(witness.node_id), witness.appointment_epoch});
  });
}

void ReadRepairs(const Snapshot& snapshot, RowBuilder& rows) {
  snapshot.repairs.Visit([&](const metadata::Repair& repair) {
    const metadata::RepairStatus status = snapshot.GetRepairStatus(repair);
    const types::Value cutover_wait_ms =
        types::Value::Real(static_cast<double>(repair.cutover_wait_us) / 1000);
    rows.Add({repair.id, repair.shard_id, snapshot.GetNodeName(repair.source_node_id),
              snapshot.GetNodeName(repair.target.node_id), metadata::GetPhaseName(status.phase),
              status.bytes_copied, status.bytes_total, cutover_wait_ms,
              MakeTimestamp(repair.started_at_us), MakeTimestamp(repair.ended_at_us),
              KeepIfNotEmpty(repair.end_reason),
              KeepIfNotEmpty(snapshot.GetNodeName(repair.replaced_node_id))});
  });
}

void ReadLocks(const Snapshot& snapshot, RowBuilder& rows) {
  for (const metadata::LockDescription& lock : snapshot.DescribeLocks()) {
    rows.Add({lock.resource, lock.mode, snapshot.GetNodeName(lock.owner_node_id), lock.is_granted,
              MakeTimestamp(lock.acquired_at_us), KeepIf(lock.repair_id != 0, lock.repair_id)});
  }
}

void ReadIndexBuilds(const Snapshot& snapshot, RowBuilder& rows) {
  for (const auto& lock : snapshot.locks) {
    if (!lock->index_build) continue;
    const metadata::IndexBuildProgress& build = *lock->index_build;
    rows.Add({build.table_name(), build.index_name(), build.phase(), build.complete_shard_count(),
              build.shard_count(), build.entry_count(),
              snapshot.GetNodeName(snapshot.FindSession(lock->session_id)->node_id),
              MakeTimestamp(lock->acquired_at_us)});
  }
}

void ReadTables(const SystemContext& context, RowBuilder& rows) {
  for (const catalog::Table& table : catalog::ListVisibleTables(context.catalog.data())) {
    const catalog::Column* column = catalog::FindColumn(table, table.distribution_column_id());
    const catalog::ColocationGroup* group = context.catalog.FindGroup(table.colocation_id());
    const catalog::Column* expiry_column = catalog::FindColumn(table, table.expiry().column_id());
    const char* kind = table.kind() == catalog::TABLE_PLAIN         ? "plain"
                       : table.kind() == catalog::TABLE_DISTRIBUTED ? "distributed"
                                                                    : "reference";
    rows.Add({table.name(), kind, column == nullptr ? Cell(nullptr) : Cell(column->name()),
              KeepIf(group != nullptr, table.colocation_id()),
              group == nullptr ? Cell(nullptr) : Cell(group->shard_count()),
              expiry_column == nullptr ? Cell(nullptr) : Cell(expiry_column->name()),
              KeepIfNotEmpty(table.expiry().age()),
              group == nullptr ? Cell(nullptr) : Cell(catalog::GetPlacementCount(*group)),
              context.GetSchemaName(table)});
  }
}

void ReadSequences(const SystemContext& context, const Snapshot& snapshot, RowBuilder& rows) {
  for (const catalog::Sequence& sequence : context.catalog.data().sequences()) {
    if (!context.catalog.HasPrivileges(context.role_id, sequence.access(),
                                       catalog::PRIVILEGE_SELECT))
      continue;
    if (const metadata::SequenceCounter* counter = snapshot.sequences.Find(sequence.id())) {
      rows.Add({sequence.id(), sequence.name(), counter->last_value, counter->is_called});
    }
  }
}

constexpr RelationDefinition kRelations[] = {
    {13100, "nodes",
     "node_name text, role text, rack text, is_up bool, is_primary bool, address text, "
     "membership text, is_stopping bool, free_disk_bytes int8, incarnation int8, is_voter bool, "
     "zone text, release_name text, fault text",
     nullptr, ReadNodes},
    {13101, "shards",
     "shard_id int8, colocation_id int4, active_placement_count int4, size_bytes int8, "
     "is_distrusted bool, is_available bool, unavailable_reason text, placement_count int4, "
     "is_damaged bool, min_hash int8, is_disputed bool",
     nullptr, ReadShards},
    {13102, "placements",
     "shard_id int8, node_name text, state text, epoch int8, is_leader bool, is_distrusted bool, "
     "is_available bool, unavailable_reason text",
     nullptr, ReadPlacements},
    {kShardStatisticsOid, "shard_statistics",
     "shard_id int8, read_count int8, write_count int8, hottest_key text, hottest_key_share "
     "float8"},
    {13186, "databases", "database_oid oid, size_bytes int8", nullptr, ReadDatabases},
    {13150, "witnesses", "shard_id int8, node_name text, appointment_epoch int8", nullptr,
     ReadWitnesses},
    {13103, "repairs",
     "repair_id int8, shard_id int8, source_node_name text, target_node_name text, phase text, "
     "bytes_copied int8, bytes_total int8, cutover_wait_ms float8, started_at timestamptz, "
     "ended_at timestamptz, end_reason text, replaced_node_name text",
     nullptr, ReadRepairs},
    {13104, "locks",
     "resource text, mode text, owner_node_name text, is_granted bool, acquired_at timestamptz, "
     "repair_id int8",
     nullptr, ReadLocks},
    {13105, "tables",
     "table_name text, kind text, distribution_column text, colocation_id int4, shard_count int4, "
     "expire_column text, expire_after interval, placement_count int4, schema_name text",
     ReadTables},
    {.oid = kSequenceValuesOid,
     .name = "sequences",
     .columns = "sequence_id oid, sequence_name text, last_value int8, is_called bool",
     .read_latest = ReadSequences},
    {13140, "index_builds",
     "table_name text, index_name text, phase text, shards_done int4, shards_total int4, "
     "rows_done int8, coordinator_name text, started_at timestamptz",
     nullptr, ReadIndexBuilds},
};

}  // namespace

std::span<const RelationDefinition> GetClusterRelations() { return kRelations; }

}  // namespace kintsugi::coordinator
