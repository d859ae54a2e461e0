#pragma once

#include <absl/container/flat_hash_map.h>

#include <optional>
#include <string>

#include "catalog/catalog.h"
#include "sql/lock_rules.h"

namespace kintsugi::coordinator {

// One event loop's results of sql::CompileLockRules for the latest catalog.
class LockRuleCache {
 public:
  // The result is valid until the next call. It is empty for a table that does not exist.
  const std::optional<std::string>& GetRules(const catalog::Catalog& catalog, TableId table_id) {
    if (catalog_version_ != catalog.version()) rules_.clear();
    catalog_version_ = catalog.version();
    const auto [entry, is_new] = rules_.try_emplace(table_id);
    const catalog::Table* table = is_new ? catalog.FindTable(table_id) : nullptr;
    if (table != nullptr) entry->second = sql::CompileLockRules(catalog, *table);
    return entry->second;
  }

 private:
  uint64_t catalog_version_ = 0;
  absl::flat_hash_map<TableId, std::optional<std::string>> rules_;
};

}  // namespace kintsugi::coordinator
