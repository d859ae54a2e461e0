#include "replication/migration_script.h"

#include <algorithm>
#include <map>

namespace kintsugi::replication {
namespace {

constexpr uint64_t kMaxDeferredVersionCount = 16;
// A rebuild renames the table to this, copies its rows and drops it.
constexpr std::string_view kRebuiltTableSuffix = "_old";

}  // namespace

std::string_view ParseObjectName(std::string_view statement, std::string_view prefix) {
  if (!statement.starts_with(prefix)) return {};
  statement.remove_prefix(prefix.size());
  return statement.substr(0, statement.find_first_of(" ("));
}

std::string JoinMigrations(std::vector<std::string_view> statements) {
  std::map<std::string_view, std::string_view*> creations_by_name;
  for (std::string_view& statement : statements) {
    if (const auto name = ParseObjectName(statement, "CREATE TRIGGER "); !name.empty()) {
      creations_by_name[name] = &statement;
    } else if (const auto creation =
                   creations_by_name.extract(ParseObjectName(statement, "DROP TRIGGER "))) {
      *creation.mapped() = statement = {};
    }
  }
  std::string script;
  for (const std::string_view statement : statements) {
    if (!statement.empty()) script.append(statement).append(";");
  }
  return script;
}

std::optional<MigrationScript> BuildMigrationScript(const ClusterView& cluster,
                                                    ColocationId colocation_id,
                                                    uint64_t old_version, uint64_t new_version) {
  std::vector<std::string_view> statements;
  for (uint64_t version = old_version + 1; version <= new_version; ++version) {
    const rpc::SchemaChange* change = cluster.FindSchemaChange(colocation_id, version);
    if (change == nullptr) return std::nullopt;
    statements.insert(statements.end(), change->statements().begin(), change->statements().end());
    new_version = std::max(new_version, change->min_final_version());
  }
  MigrationScript script{JoinMigrations(statements), new_version};
  for (const std::string_view statement : statements) {
    std::string_view name = ParseObjectName(statement, "DROP TABLE IF EXISTS ");
    if (name.empty()) name = ParseObjectName(statement, "DROP TABLE ");
    if (name.ends_with(kRebuiltTableSuffix)) {
      name.remove_suffix(kRebuiltTableSuffix.size());
      script.rebuilt_table_names.emplace_back(name);
    } else if (!name.empty()) {
      script.dropped_table_names.emplace_back(name);
    }
  }
  return script;
}

bool DropsTable(const rpc::SchemaChange& change) {
  return std::any_of(change.statements().begin(), change.statements().end(),
                     [](const std::string& sql) { return sql.starts_with("DROP TABLE "); });
}

bool CanDeferMigration(const ClusterView& cluster, ColocationId colocation_id, uint64_t old_version,
                       uint64_t new_version, std::string_view sql) {
  if (new_version - old_version > kMaxDeferredVersionCount) return false;
  for (uint64_t version = old_version + 1; version <= new_version; ++version) {
    const rpc::SchemaChange* change = cluster.FindSchemaChange(colocation_id, version);
    if (change == nullptr || !change->has_deferrable()) return false;
    for (const std::string& name : change->deferrable().added_column_names()) {
      // A match in another name or in a literal only causes an early migration.
      if (sql.find(name) != std::string_view::npos) return false;
    }
  }
  return true;
}

}  // namespace kintsugi::replication
