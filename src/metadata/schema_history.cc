#include "metadata/schema_history.h"

#include <algorithm>
#include <string>
#include <string_view>

namespace kintsugi::metadata {
namespace {

constexpr std::string_view kDropPrefix = "DROP TRIGGER ";

// Removes the last definition of the trigger `name` before `drop_version`.
void RemoveTriggerDefinition(const std::string& name, uint64_t drop_version,
                             SchemaHistory& history) {
  const std::string prefix = "CREATE TRIGGER " + name + " ";
  for (uint64_t version = drop_version - 1; version > 0; --version) {
    const auto& statements = history[version - 1]->statements();
    const auto found =
        std::find_if(statements.begin(), statements.end(),
                     [&](const std::string& sql) { return sql.starts_with(prefix); });
    if (found == statements.end()) continue;
    auto change = std::make_shared<rpc::SchemaChange>(*history[version - 1]);
    change->mutable_statements()->DeleteSubrange(static_cast<int>(found - statements.begin()), 1);
    change->set_min_final_version(drop_version);
    history[version - 1] = std::move(change);
    return;
  }
}

}  // namespace

void AppendToHistory(rpc::SchemaChange change, SchemaHistory& history) {
  history.push_back(std::make_shared<const rpc::SchemaChange>(std::move(change)));
  if (history.size() <= kUncompactedVersionCount) return;
  const uint64_t version = history.size() - kUncompactedVersionCount;
  auto compacted = std::make_shared<rpc::SchemaChange>(*history[version - 1]);
  for (std::string& sql : *compacted->mutable_statements()) {
    if (!sql.starts_with(kDropPrefix)) continue;
    RemoveTriggerDefinition(sql.substr(kDropPrefix.size()), version, history);
    sql.insert(kDropPrefix.size(), "IF EXISTS ");
  }
  history[version - 1] = std::move(compacted);
}

}  // namespace kintsugi::metadata
