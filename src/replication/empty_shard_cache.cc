#include "replication/empty_shard_cache.h"

#include "common/probe.h"
#include "common/shrinkable_limit.h"
#include "replication/migration_script.h"
#include "storage/execution/schema_steps.h"
#include "storage/shard_file.h"

namespace kintsugi::replication {
namespace {

constexpr size_t kMaxEntryCount = 64;
// About 10 ms of work.
const ShrinkableLimit<size_t> kMaxScriptBytes("empty_shards.max_script_bytes", 256 << 10, 1);
const ShrinkableLimit<int64_t> kMinLargeSchemaBytes("empty_shards.min_large_schema_bytes",
                                                    kMinCheckedSchemaBytes, 1);
// The pages of an image stay in the page pool.
constexpr int64_t kImageTimeoutUs = 10 * kMicrosecondsPerSecond;

// Triggers are most of a schema's text, and no read runs them.
rpc::SchemaSteps RemoveTriggers(rpc::SchemaSteps all_steps) {
  rpc::SchemaSteps steps;
  for (rpc::SchemaStep& step : all_steps) {
    if (step.kind() != rpc::SchemaStep::CREATE_TRIGGER) *steps.Add() = std::move(step);
  }
  return steps;
}

std::unique_ptr<storage::Database> CreateDatabase(const rpc::SchemaSteps& steps) {
  size_t size_bytes = 0;
  for (const rpc::SchemaStep& step : steps) size_bytes += step.sql().size();
  if (size_bytes > kMaxScriptBytes) return nullptr;
  auto database = storage::Database::OpenLocal();
  if (!database.ok() || !storage::ApplySchemaSteps(**database, steps).ok()) return nullptr;
  return *std::move(database);
}

// Blocking. No shard has the id 0, and only a checkpoint would create its file.
std::shared_ptr<const storage::ShardSnapshot> CreateSnapshot(
    const std::shared_ptr<storage::ShardDirectory>& directory, const rpc::SchemaSteps& steps) {
  storage::ShardFile file(directory, /*shard_id=*/0);
  const bool is_created = file.Open().ok() &&
                          storage::ApplySchemaSteps(file.database(), steps).ok() &&
                          file.Commit(/*state=*/"").ok();
  return is_created ? file.CreateSnapshot() : nullptr;
}

}  // namespace

EmptyShardCache::Entry* EmptyShardCache::FindEntry(ColocationId colocation_id,
                                                   uint64_t schema_version) {
  if (entries_.size() == kMaxEntryCount && !entries_.contains(colocation_id)) {
    // A read would start the build of an evicted image again, and might never get it.
    const auto evicted = std::ranges::find_if(
        entries_, [](const auto& item) { return item.second.image == nullptr; });
    if (evicted == entries_.end()) return nullptr;
    entries_.erase(evicted);
  }
  Entry& entry = entries_[colocation_id];
  if (entry.schema_version < schema_version) {
    if (std::optional<MigrationScript> script =
            BuildMigrationScript(cluster_, colocation_id, 0, schema_version)) {
      entry = {.schema_version = script->final_version,
               .is_large = EstimateSchemaBytes(script->steps) >= kMinLargeSchemaBytes,
               .database = CreateDatabase(RemoveTriggers(std::move(script->steps)))};
    }
  }
  return entry.schema_version == schema_version ? &entry : nullptr;
}

storage::Database* EmptyShardCache::GetDatabase(ColocationId colocation_id,
                                                uint64_t schema_version) {
  const Entry* entry = FindEntry(colocation_id, schema_version);
  return entry != nullptr ? entry->database.get() : nullptr;
}

bool EmptyShardCache::IsSchemaLarge(ColocationId colocation_id, uint64_t schema_version) {
  const Entry* entry = FindEntry(colocation_id, schema_version);
  return entry != nullptr && entry->is_large;
}

EmptyShardCache::Image EmptyShardCache::GetImage(ColocationId colocation_id,
                                                 uint64_t schema_version) {
  Entry* entry = FindEntry(colocation_id, schema_version);
  if (entry == nullptr) return {};
  entry->is_image_used = true;
  if (entry->image) return *entry->image;
  std::optional<MigrationScript> script =
      BuildMigrationScript(cluster_, colocation_id, 0, schema_version);
  if (!script || script->final_version != schema_version) return {};
  KINTSUGI_PROBE("empty_shards.image_built");
  entry->image = std::make_shared<Image>(Image{.is_building = true});
  auto built = std::make_shared<Image>();
  loop_.RunInBackground(
      Lane::kGeneral,
      [built, directory = directory_, steps = RemoveTriggers(std::move(script->steps))] {
        built->snapshot = CreateSnapshot(directory, steps);
      },
      [built, image = entry->image] { *image = *built; });
  if (!image_timer_.is_pending())
    image_timer_.Start(kImageTimeoutUs, [this] { DropUnusedImages(); });
  return *entry->image;
}

void EmptyShardCache::DropUnusedImages() {
  for (auto& [colocation_id, entry] : entries_) {
    if (!entry.image) continue;
    const bool has_failed = !entry.image->is_building && !entry.image->snapshot;
    if (!std::exchange(entry.is_image_used, false) || has_failed) {
      entry.image = nullptr;
    } else {
      image_timer_.Start(kImageTimeoutUs, [this] { DropUnusedImages(); });
    }
  }
}

}  // namespace kintsugi::replication
