#include "metadata/schema_history.h"

#include <algorithm>
#include <string>

namespace kintsugi::metadata {
namespace {

// Removes the last definition of the trigger `name` before `drop_version`.
void RemoveTriggerDefinition(const std::string& name, uint64_t drop_version,
                             SchemaHistory& history) {
  for (uint64_t version = drop_version - 1; version > 0; --version) {
    const auto& steps = history[version - 1]->steps();
    const auto found = std::find_if(steps.begin(), steps.end(), [&](const rpc::SchemaStep& step) {
      return step.kind() == rpc::SchemaStep::CREATE_TRIGGER && step.name() == name;
    });
    if (found == steps.end()) continue;
    auto change = std::make_shared<rpc::SchemaChange>(*history[version - 1]);
    change->mutable_steps()->DeleteSubrange(static_cast<int>(found - steps.begin()), 1);
    change->set_min_final_version(std::max(change->min_final_version(), drop_version));
    history[version - 1] = std::move(change);
    return;
  }
}

}  // namespace

void AppendToHistory(rpc::SchemaChange change, SchemaHistory& history) {
  history.push_back(std::make_shared<const rpc::SchemaChange>(std::move(change)));
  if (history.size() <= kUncompactedVersionCount) return;
  const uint64_t version = history.size() - kUncompactedVersionCount;
  for (const rpc::SchemaStep& step : history[version - 1]->steps()) {
    if (step.kind() == rpc::SchemaStep::DROP_TRIGGER) {
      RemoveTriggerDefinition(step.name(), version, history);
    }
  }
}

}  // namespace kintsugi::metadata
