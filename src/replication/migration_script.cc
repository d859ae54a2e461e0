#include "replication/migration_script.h"

#include <absl/strings/ascii.h>

#include <algorithm>
#include <map>
#include <set>

#include "storage/pages/page_pool.h"

namespace kintsugi::replication {
namespace {

constexpr uint64_t kMaxDeferredVersionCount = 16;

// A match in another name or in a literal only causes an early migration.
bool ContainsName(std::string_view sql, std::string_view name) {
  for (size_t offset = sql.find(name); offset != std::string_view::npos;
       offset = sql.find(name, offset + 1)) {
    const size_t end_offset = offset + name.size();
    if (end_offset == sql.size() || !absl::ascii_isdigit(sql[end_offset])) return true;
  }
  return false;
}

}  // namespace

using rpc::SchemaStep;

rpc::SchemaSteps JoinMigrations(std::vector<const SchemaStep*> steps) {
  std::map<std::string_view, const SchemaStep**> creations_by_name;
  std::map<std::string_view, std::vector<const SchemaStep**>> copies_by_table_name;
  for (const SchemaStep*& step : steps) {
    switch (step->kind()) {
      case SchemaStep::CREATE_TRIGGER:
      case SchemaStep::CREATE_INDEX:
      case SchemaStep::PUBLISH_INDEX:
        creations_by_name[step->name()] = &step;
        break;
      case SchemaStep::DROP_TRIGGER:
      case SchemaStep::DROP_INDEX:
        if (const auto creation = creations_by_name.extract(step->name())) {
          *creation.mapped() = step = nullptr;
        }
        break;
      case SchemaStep::COPY_ROWS:
        copies_by_table_name[step->name()].push_back(&step);
        break;
      case SchemaStep::DROP_TABLE:
        for (const SchemaStep** copy : copies_by_table_name[step->name()]) *copy = nullptr;
        break;
      default:
        break;
    }
  }
  rpc::SchemaSteps joined_steps;
  for (const SchemaStep* step : steps) {
    if (step != nullptr) (*joined_steps.Add() = *step).clear_reservation();
  }
  return joined_steps;
}

std::optional<MigrationScript> BuildMigrationScript(const ClusterView& cluster,
                                                    ColocationId colocation_id,
                                                    uint64_t old_version, uint64_t new_version) {
  std::vector<const SchemaStep*> steps;
  std::map<std::string, rpc::RowCheck> row_checks;
  const rpc::SchemaChanges history = cluster.GetSchemaHistory(colocation_id);
  for (const auto& change : rpc::GetChangesAfter(history, old_version)) {
    if (change->version() > new_version) break;
    for (const SchemaStep& step : change->steps()) steps.push_back(&step);
    for (const rpc::RowCheck& check : change->row_checks()) {
      row_checks[check.table_name()].MergeFrom(check);  // Keeps the flags of earlier checks.
    }
    new_version = std::max(new_version, change->min_final_version());
  }
  if (new_version > std::max(old_version, rpc::GetLastVersion(history))) return std::nullopt;
  MigrationScript script{JoinMigrations(std::move(steps)), new_version};
  script.row_checks = std::move(row_checks);
  for (const SchemaStep& step : script.steps) {
    if (step.kind() == SchemaStep::DROP_TABLE) script.dropped_table_names.push_back(step.name());
    if (step.kind() == SchemaStep::DROP_REBUILT_TABLE) {
      script.rebuilt_table_names.push_back(step.name());
    }
  }
  return script;
}

std::optional<rpc::SchemaSteps> BuildReversalHistory(const ClusterView& cluster,
                                                     ColocationId colocation_id, uint64_t version) {
  const rpc::SchemaChanges history = cluster.GetSchemaHistory(colocation_id);
  const rpc::SchemaChanges kept_changes = rpc::GetChangesUpTo(history, version);
  if (version == 0 ||
      (rpc::GetLastVersion(kept_changes) == version && !kept_changes.back()->is_skipped())) {
    return std::nullopt;
  }
  std::vector<const SchemaStep*> steps;
  for (const auto& change : kept_changes) {
    for (const SchemaStep& step : change->steps()) steps.push_back(&step);
  }
  return JoinMigrations(std::move(steps));
}

bool MayFreePages(const rpc::SchemaChange& change) {
  return std::any_of(change.steps().begin(), change.steps().end(), [](const SchemaStep& step) {
    return step.kind() == SchemaStep::DROP_TABLE || step.kind() == SchemaStep::DROP_REBUILT_TABLE ||
           step.kind() == SchemaStep::DROP_INDEX || step.kind() == SchemaStep::DROP_HIDDEN_INDEX;
  });
}

bool MayAddPages(const rpc::SchemaChange& change) {
  std::set<std::string_view> new_table_names;
  for (const SchemaStep& step : change.steps()) {
    // PUBLISH_INDEX builds the index if an accepted loss has left the hidden one incomplete.
    if (step.kind() == SchemaStep::COPY_ROWS || step.kind() == SchemaStep::PUBLISH_INDEX ||
        step.has_reservation()) {
      return true;
    }
    if (step.kind() == SchemaStep::CREATE_TABLE) new_table_names.insert(step.name());
    if (step.kind() != SchemaStep::CREATE_INDEX) continue;
    if (!new_table_names.contains(rpc::GetOwningTableName(step))) return true;
  }
  return false;
}

int64_t EstimateSchemaBytes(const rpc::SchemaSteps& steps) {
  constexpr auto kRootPageBytes = static_cast<int64_t>(storage::kPageSize);
  int64_t size_bytes = 0;
  for (const SchemaStep& step : steps) {
    switch (step.kind()) {
      case SchemaStep::CREATE_TABLE:
      case SchemaStep::CREATE_INDEX:
      case SchemaStep::PUBLISH_INDEX:
        size_bytes += kRootPageBytes + std::ssize(step.sql());
        break;
      case SchemaStep::CREATE_TRIGGER:
        size_bytes += std::ssize(step.sql());
        break;
      case SchemaStep::DROP_TABLE:
      case SchemaStep::DROP_REBUILT_TABLE:
        size_bytes -= kRootPageBytes;
        break;
      default:
        break;
    }
  }
  return std::max<int64_t>(size_bytes, 0);
}

const rpc::HiddenIndex* FindHiddenIndex(const ClusterView& cluster, ColocationId colocation_id,
                                        uint64_t version, std::string_view name) {
  const rpc::SchemaChanges changes =
      rpc::GetChangesUpTo(cluster.GetSchemaHistory(colocation_id), version);
  for (size_t index = changes.size(); index-- > 0;) {
    for (const SchemaStep& step : changes[index]->steps()) {
      if (step.name() != name) continue;
      return step.kind() == SchemaStep::DECLARE_HIDDEN_INDEX ? &step.hidden_index() : nullptr;
    }
  }
  return nullptr;
}

bool CanDeferMigration(const ClusterView& cluster, ColocationId colocation_id, uint64_t old_version,
                       uint64_t new_version, std::string_view sql) {
  const rpc::SchemaChanges history = cluster.GetSchemaHistory(colocation_id);
  if (old_version == 0 || new_version - old_version > kMaxDeferredVersionCount ||
      new_version > rpc::GetLastVersion(history)) {
    return false;
  }
  for (const auto& change :
       rpc::GetChangesAfter(rpc::GetChangesUpTo(history, new_version), old_version)) {
    if (!change->has_deferrable()) return false;
    for (const std::string& name : change->deferrable().added_column_names()) {
      if (ContainsName(sql, name)) return false;
    }
  }
  return true;
}

}  // namespace kintsugi::replication
