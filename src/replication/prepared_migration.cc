#include "replication/prepared_migration.h"

#include <absl/algorithm/container.h>

#include <algorithm>
#include <charconv>

namespace kintsugi::replication {
namespace {

// `sql` is a replay-safe or a resolved statement, so it changes one table.
bool ChangesAnyTable(std::string_view sql, const auto& table_names) {
  for (const std::string_view prefix : {"INSERT INTO ", "UPDATE ", "DELETE FROM "}) {
    if (!sql.starts_with(prefix)) continue;
    sql.remove_prefix(prefix.size());
    return absl::c_linear_search(table_names, sql.substr(0, sql.find_first_of(" (")));
  }
  return false;
}

// Resolved statements have no literals.
int CountParameters(std::string_view sql) {
  int parameter_count = 0;
  for (size_t offset = sql.find('?'); offset != std::string_view::npos;
       offset = sql.find('?', offset + 1)) {
    int number = 0;
    std::from_chars(sql.data() + offset + 1, sql.data() + sql.size(), number);
    parameter_count = std::max(parameter_count, number);
  }
  return parameter_count;
}

}  // namespace

bool CanSurviveMigration(const PreparedTransaction& prepared,
                         std::span<const std::string> rebuilt_table_names) {
  if (!prepared.header.has_replay_safe_statements()) return false;
  if (rebuilt_table_names.empty()) return true;
  // Reading spooled statements would take too long for the event loop.
  if (prepared.statements.tail() != nullptr) return false;
  bool has_conflict = false;
  const Status status = prepared.statements.VisitAll([&](const rpc::LoggedStatement& logged) {
    has_conflict |= ChangesAnyTable(logged.statement().sql(), rebuilt_table_names);
    for (const std::string& sql : logged.resolved().sql()) {
      has_conflict |= ChangesAnyTable(sql, rebuilt_table_names);
    }
    return Status();
  });
  return status.ok() && !has_conflict;
}

rpc::LoggedStatement AdaptToMigrations(const rpc::PreparedTransaction& header,
                                       rpc::LoggedStatement logged) {
  logged.clear_effect_digest();
  if (ChangesAnyTable(logged.statement().sql(), header.dropped_table_names())) {
    logged.Clear();
    logged.mutable_resolved();  // It has no executions.
  }
  if (!logged.has_resolved()) return logged;
  for (std::string& sql : *logged.mutable_resolved()->mutable_sql()) {
    if (!ChangesAnyTable(sql, header.dropped_table_names())) continue;
    // The executions of all tables are interleaved, so this must still consume its parameters.
    sql = fmt::format("SELECT ?{} WHERE 0", CountParameters(sql));
  }
  return logged;
}

}  // namespace kintsugi::replication
