#include "coordinator/execution/lock_rule_cache.h"

#include <algorithm>
#include <utility>

#include "sql/ddl/staged_tables.h"
#include "sql/lock_rules.h"

namespace kintsugi::coordinator {

bool LockRuleCache::RequestRowLocks(const metadata::Snapshot& metadata, const sql::Step& step,
                                    rpc::Write& write) {
  const metadata::Group* group = metadata.FindGroup(step.colocation_id);
  if (group == nullptr) return false;
  const auto add_rules = [&](TableId id) { return AddRowRules(metadata.catalog, id, write); };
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

void LockRuleCache::AddTableRules(const metadata::Snapshot& metadata, const sql::Step& step,
                                  rpc::Write& write) {
  write.mutable_lock_rules()->append(GetTableRules(metadata.catalog, step.written_table_id));
  for (const TableId id : step.cascade_table_ids)
    write.mutable_lock_rules()->append(GetTableRules(metadata.catalog, id));
}

void LockRuleCache::RequestLocks(const metadata::Snapshot& metadata, ShardId shard_id,
                                 std::set<TableId> table_ids, bool locks_rows, rpc::Write& write) {
  const metadata::Shard* shard = metadata.FindShard(shard_id);
  if (shard == nullptr) return;
  const uint64_t schema_version = metadata.FindGroup(shard->colocation_id)->schema_version;
  const catalog::CatalogPtr& catalog = metadata.catalog;
  table_ids = sql::FindCascadeTargets(GetStoredCatalog(catalog), std::move(table_ids));
  write.clear_lock_rules();
  write.set_lock_rules_version(schema_version);
  write.mutable_table_use()->set_schema_version(schema_version);
  const auto add_rules = [&](TableId id) { return AddRowRules(catalog, id, write); };
  if (locks_rows && std::ranges::all_of(table_ids, add_rules)) return;
  write.clear_lock_rules();
  write.clear_lock_rules_version();
  for (const TableId id : table_ids) write.mutable_lock_rules()->append(GetTableRules(catalog, id));
}

bool LockRuleCache::AddRowRules(const catalog::CatalogPtr& catalog, TableId table_id,
                                rpc::Write& write) {
  const std::optional<std::string>& rules = GetRules(catalog, table_id).row_rules;
  if (rules) write.mutable_lock_rules()->append(*rules);
  return rules.has_value();
}

LockRuleCache::Rules& LockRuleCache::GetRules(const catalog::CatalogPtr& catalog,
                                              TableId table_id) {
  DiscardOldRules(*catalog);
  const auto [entry, is_new] = rules_.try_emplace(table_id);
  const catalog::Table* table = is_new ? catalog->FindTable(table_id) : nullptr;
  if (table != nullptr) entry->second.row_rules = sql::CompileLockRules(*catalog, *table);
  return entry->second;
}

const std::string& LockRuleCache::GetTableRules(const catalog::CatalogPtr& catalog,
                                                TableId table_id) {
  std::string& rules = GetRules(catalog, table_id).table_rules;
  if (rules.empty()) rules = sql::CompileTableRules(GetStoredCatalog(catalog), table_id);
  return rules;
}

const catalog::Catalog& LockRuleCache::GetStoredCatalog(const catalog::CatalogPtr& catalog) {
  DiscardOldRules(*catalog);
  if (stored_catalog_ == nullptr) stored_catalog_ = sql::ddl::GetStoredCatalog(catalog);
  return *stored_catalog_;
}

void LockRuleCache::DiscardOldRules(const catalog::Catalog& catalog) {
  if (std::exchange(catalog_version_, catalog.version()) == catalog.version()) return;
  rules_.clear();
  stored_catalog_ = nullptr;
}

}  // namespace kintsugi::coordinator
