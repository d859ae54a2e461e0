#include "coordinator/execution/lock_rule_cache.h"

#include <algorithm>
#include <utility>

#include "common/probe.h"
#include "rpc/lock_rules.pb.h"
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

void LockRuleCache::RenewLocks(const metadata::Snapshot& metadata, rpc::Request& request) {
  const rpc::Write& write = request.write();
  const bool locks_rows = write.lock_rules_version() != 0;
  if (!locks_rows && !write.has_table_use()) return;
  const uint64_t version =
      locks_rows ? write.lock_rules_version() : write.table_use().schema_version();
  if (version == request.schema_version()) return;
  rpc::LockRules rules;
  KINTSUGI_CHECK(rules.ParseFromString(write.lock_rules()));
  std::set<TableId> table_ids;
  for (const rpc::LockRules::Table& table : rules.tables()) table_ids.insert(table.id());
  rpc::Write renewed_write = write;
  RequestLocks(metadata, request.shard_id(), std::move(table_ids), locks_rows, renewed_write);
  // An exclusive write must name the tables that it scans, and cannot have a row key.
  if (renewed_write.lock_rules_version() == 0 && (!write.has_table_use() || write.has_row_key()))
    return;
  if (!write.has_table_use()) renewed_write.clear_table_use();
  KINTSUGI_PROBE("row_locks.rules_renewed");
  *request.mutable_write() = std::move(renewed_write);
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
