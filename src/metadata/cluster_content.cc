#include "metadata/cluster_content.h"

#include "metadata/shard_map_codec.h"
#include "storage/base/checksum.h"

namespace kintsugi::metadata {
namespace {

void AddToHash(uint64_t value, uint64_t& hash) {
  hash = storage::ComputeChecksum({reinterpret_cast<const char*>(&value), sizeof(value)}, hash);
}

}  // namespace

ClusterContent ExportContent(const Snapshot& snapshot) {
  ClusterContent content;
  *content.mutable_catalog() = snapshot.catalog->data();
  // A restore needs nothing from the shards of dropped groups.
  content.mutable_catalog()->clear_groups();
  for (const catalog::ColocationGroup& group : snapshot.catalog->data().groups()) {
    if (!group.is_dropped()) *content.mutable_catalog()->add_groups() = group;
  }
  content.set_reference_version(snapshot.reference_version);
  snapshot.groups.Visit([&](const Group& group) {
    if (snapshot.catalog->FindGroup(group.id)->is_dropped()) return;
    ClusterContent::Group& output = *content.add_groups();
    output.set_id(group.id);
    EncodeShardMap(group.shard_map, output);
    output.set_shard_count(group.shard_map.shard_count());
    for (const auto& change : *group.schema_history) *output.add_schema_history() = *change;
  });
  snapshot.sequences.Visit([&](const SequenceCounter& counter) {
    SequenceReset& output = *content.add_sequences();
    output.set_sequence_id(counter.id);
    output.set_value(counter.last_value);
    output.set_is_called(counter.is_called);
  });
  return content;
}

uint64_t ComputeContentVersion(const Snapshot& snapshot) {
  uint64_t hash = 0;
  AddToHash(snapshot.catalog->version(), hash);
  AddToHash(snapshot.reference_version, hash);
  snapshot.groups.Visit([&](const Group& group) { AddToHash(group.schema_version, hash); });
  snapshot.sequences.Visit(
      [&](const SequenceCounter& counter) { AddToHash(counter.reset_count, hash); });
  return hash;
}

uint64_t HashSequenceValues(const Snapshot& snapshot) {
  uint64_t hash = 0;
  snapshot.sequences.Visit([&](const SequenceCounter& counter) {
    AddToHash(counter.last_value, hash);
    AddToHash(counter.is_called ? 1 : 0, hash);
  });
  return hash;
}

}  // namespace kintsugi::metadata
