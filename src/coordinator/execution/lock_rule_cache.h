#pragma once

#include <absl/container/flat_hash_map.h>

#include <algorithm>
#include <optional>
#include <string>

#include "catalog/catalog.h"
#include "metadata/snapshot.h"
#include "rpc/data.pb.h"
#include "sql/lock_rules.h"
#include "sql/plan.h"

namespace kintsugi::coordinator {

// One event loop's results of sql::CompileLockRules for the latest catalog.
class LockRuleCache {
 public:
  // Makes `write` lock only the rows of `step`. Returns false if the rules cannot cover those.
  bool RequestRowLocks(const metadata::Snapshot& metadata, const sql::Step& step,
                       rpc::Write& write) {
    const metadata::Group* group = metadata.FindGroup(step.colocation_id);
    if (group == nullptr) return false;
    const auto add_rules = [&](TableId table_id) {
      const auto& rules = GetRules(*metadata.catalog, table_id);
      if (rules) write.mutable_lock_rules()->append(*rules);
      return rules.has_value();
    };
    if (step.IsWrite() && !(add_rules(step.written_table_id) &&
                            std::ranges::all_of(step.cascade_table_ids, add_rules))) {
      write.clear_lock_rules();
      return false;
    }
    write.set_lock_rules_version(group->schema_version);
    write.set_skips_duplicates(step.conflict_action == sql::ConflictAction::kDoNothing);
    write.set_skips_locked_rows(step.skips_locked_rows);
    return true;
  }

 private:
  // The result is valid until the next call. It is empty for a table that does not exist.
  const std::optional<std::string>& GetRules(const catalog::Catalog& catalog, TableId table_id) {
    if (catalog_version_ != catalog.version()) rules_.clear();
    catalog_version_ = catalog.version();
    const auto [entry, is_new] = rules_.try_emplace(table_id);
    const catalog::Table* table = is_new ? catalog.FindTable(table_id) : nullptr;
    if (table != nullptr) entry->second = sql::CompileLockRules(catalog, *table);
    return entry->second;
  }

  uint64_t catalog_version_ = 0;
  absl::flat_hash_map<TableId, std::optional<std::string>> rules_;
};

}  // namespace kintsugi::coordinator
