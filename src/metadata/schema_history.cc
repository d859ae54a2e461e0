#include "metadata/schema_history.h"

#include <algorithm>
#include <string>

#include "rpc/schema_steps.h"

namespace kintsugi::metadata {
namespace {

using rpc::SchemaStep;

// Whether `step` creates or alters the object that the later step `drop` drops.
bool IsUndoneBy(const SchemaStep& step, const SchemaStep& drop) {
  const auto is_dropped = [&drop](SchemaStep::Kind kind, std::string_view name) {
    return drop.kind() == kind && drop.name() == name;
  };
  const auto is_owner_dropped = [&] {
    return drop.kind() == SchemaStep::DROP_TABLE && drop.name() == rpc::GetOwningTableName(step);
  };
  switch (step.kind()) {
    case SchemaStep::CREATE_TRIGGER:
      return is_dropped(SchemaStep::DROP_TRIGGER, step.name()) || is_owner_dropped();
    case SchemaStep::CREATE_INDEX:
    case SchemaStep::PUBLISH_INDEX:
      return is_dropped(SchemaStep::DROP_INDEX, step.name()) || is_owner_dropped();
    case SchemaStep::DECLARE_HIDDEN_INDEX:
      return is_dropped(SchemaStep::DROP_HIDDEN_INDEX, step.name());
    case SchemaStep::CREATE_TABLE:
    case SchemaStep::ADD_COLUMN:
    case SchemaStep::RENAME_TABLE:
    case SchemaStep::COPY_ROWS:
    case SchemaStep::DROP_REBUILT_TABLE:
      return is_dropped(SchemaStep::DROP_TABLE, step.name());
    default:
      return false;
  }
}

bool HasStep(const rpc::SchemaChange& change, SchemaStep::Kind kind, const std::string& name) {
  return std::ranges::any_of(change.steps(), [&](const SchemaStep& step) {
    return step.kind() == kind && step.name() == name;
  });
}

// Removes the steps that `drop` undoes, back to the creation of its object. The drop stays for the
// shards that have the object, and does nothing on the others.
void RemoveDefinition(const SchemaStep& drop, size_t drop_index, SchemaHistory& history) {
  const uint64_t drop_version = history[drop_index]->version();
  const auto is_undone = [&drop](const SchemaStep& step) { return IsUndoneBy(step, drop); };
  for (size_t index = drop_index; index-- > 0;) {
    const rpc::SchemaChange& original = *history[index];
    if (std::ranges::none_of(original.steps(), is_undone)) continue;
    // A rebuild renames the table, and creates it again.
    const bool is_creation = drop.kind() != SchemaStep::DROP_TABLE ||
                             (HasStep(original, SchemaStep::CREATE_TABLE, drop.name()) &&
                              !HasStep(original, SchemaStep::RENAME_TABLE, drop.name()));
    auto change = std::make_shared<rpc::SchemaChange>(original);
    rpc::SchemaSteps& steps = *change->mutable_steps();
    steps.erase(std::remove_if(steps.begin(), steps.end(), is_undone), steps.end());
    change->set_min_final_version(std::max(change->min_final_version(), drop_version));
    history[index] = std::move(change);
    if (is_creation) return;
  }
}

void RemoveDroppedDefinitions(size_t index, SchemaHistory& history) {
  const rpc::SchemaChange& change = *history[index];
  for (const SchemaStep& step : change.steps()) {
    switch (step.kind()) {
      case SchemaStep::DROP_TABLE:
        // A staged table is dropped only if it exists, and lives on if it was renamed.
        if (HasStep(change, SchemaStep::RENAME_TABLE, step.name())) break;
        [[fallthrough]];
      case SchemaStep::DROP_INDEX:
      case SchemaStep::DROP_HIDDEN_INDEX:
      case SchemaStep::DROP_TRIGGER:
        RemoveDefinition(step, index, history);
        break;
      default:
        break;
    }
  }
}

}  // namespace

void AppendToHistory(rpc::SchemaChange change, SchemaHistory& history) {
  history.push_back(std::make_shared<const rpc::SchemaChange>(std::move(change)));
  if (history.size() <= kUncompactedVersionCount) return;
  RemoveDroppedDefinitions(history.size() - 1 - kUncompactedVersionCount, history);
}

size_t MeasureLiveDefinitions(SchemaHistory history) {
  for (size_t age = std::min(history.size(), kUncompactedVersionCount); age > 0; --age) {
    RemoveDroppedDefinitions(history.size() - age, history);
  }
  return MeasureDefinitions(history);
}

size_t MeasureDefinitions(const SchemaHistory& history) {
  size_t size_bytes = 0;
  for (const auto& change : history) {
    for (const SchemaStep& step : change->steps()) {
      if (!step.sql().starts_with("DROP ")) size_bytes += step.sql().size();
    }
  }
  return size_bytes;
}

}  // namespace kintsugi::metadata
