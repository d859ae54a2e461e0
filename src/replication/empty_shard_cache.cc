#include "replication/empty_shard_cache.h"

#include "replication/migration_script.h"
#include "storage/execution/schema_steps.h"

namespace kintsugi::replication {
namespace {

constexpr size_t kMaxEntryCount = 64;
// About 10 ms of work.
constexpr size_t kMaxScriptBytes = 256 << 10;

std::unique_ptr<storage::Database> CreateDatabase(const rpc::SchemaSteps& all_steps) {
  rpc::SchemaSteps steps;
  size_t size_bytes = 0;
  for (const rpc::SchemaStep& step : all_steps) {
    // Triggers are most of a schema's text, and no read runs them.
    if (step.kind() == rpc::SchemaStep::CREATE_TRIGGER) continue;
    *steps.Add() = step;
    size_bytes += step.sql().size();
  }
  if (size_bytes > kMaxScriptBytes) return nullptr;
  auto database = storage::Database::OpenLocal();
  if (!database.ok() || !storage::ApplySchemaSteps(**database, steps).ok()) return nullptr;
  return *std::move(database);
}

}  // namespace

storage::Database* EmptyShardCache::GetDatabase(ColocationId colocation_id,
                                                uint64_t schema_version) {
  if (entries_.size() == kMaxEntryCount && !entries_.contains(colocation_id)) {
    entries_.erase(entries_.begin());
  }
  Entry& entry = entries_[colocation_id];
  if (entry.schema_version < schema_version) {
    const std::optional<MigrationScript> script =
        BuildMigrationScript(cluster_, colocation_id, 0, schema_version);
    if (script) entry = {script->final_version, CreateDatabase(script->steps)};
  }
  return entry.schema_version == schema_version ? entry.database.get() : nullptr;
}

}  // namespace kintsugi::replication
