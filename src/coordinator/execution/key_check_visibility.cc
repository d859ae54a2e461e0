#include "coordinator/execution/key_check_visibility.h"

#include <absl/container/inlined_vector.h>

#include <algorithm>
#include <utility>

#include "common/probe.h"
#include "coordinator/execution/reference_visibility.h"

namespace kintsugi::coordinator {
namespace {

using TableIds = absl::InlinedVector<TableId, 4>;

void AddUpdatedTables(const catalog::Catalog& catalog, TableId table_id, TableIds* table_ids) {
  if (std::ranges::count(*table_ids, table_id) > 0) return;
  table_ids->push_back(table_id);
  for (const auto& [child, key] : catalog.GetReferencingConstraints(table_id)) {
    if (key->on_update() != catalog::ACTION_CASCADE) continue;
    AddUpdatedTables(catalog, child->id(), table_ids);
  }
}

// Returns the tables that the written tables on shards reference. ON UPDATE CASCADE writes tables
// too.
TableIds ListCheckedParents(const SessionState& session, std::span<const sql::TableAccess> tables) {
  const catalog::CatalogPtr private_catalog = session.schema_transaction.GetPrivateCatalog();
  const catalog::Catalog& catalog =
      private_catalog != nullptr ? *private_catalog : *session.context.snapshot()->catalog;
  TableIds parent_ids;
  TableIds written_ids;
  for (const sql::TableAccess& access : tables) {
    if (access.needs_update) AddUpdatedTables(catalog, access.table_id, &written_ids);
  }
  for (const sql::TableAccess& access : tables) {
    if (access.needs_insert) written_ids.push_back(access.table_id);
  }
  for (const TableId table_id : written_ids) {
    const catalog::Table* table = catalog.FindTable(table_id);
    if (table == nullptr || table->kind() == catalog::TABLE_REFERENCE) continue;
    for (const catalog::Constraint& constraint : table->constraints()) {
      if (constraint.referenced_table_id() != 0)
        parent_ids.push_back(constraint.referenced_table_id());
    }
  }
  return parent_ids;
}

}  // namespace

Task<Status> WaitForAnnouncedWrites(SessionState& session, std::span<const sql::TableAccess> tables,
                                    std::span<const sql::Step> steps) {
  const ColumnMask read_mask = GetReferenceColumnMask(steps);
  ReferenceVisibility::LockIds ids;
  for (const auto& lock : session.context.snapshot()->announcements) {
    const auto is_changed = [&](TableId id) {
      return std::ranges::binary_search(lock->table_ids, id);
    };
    const bool is_read = MayAffectRead(*lock, tables, read_mask) &&
                         KINTSUGI_SAFETY_RULE("reads_follow_announcements");
    const bool is_checked = (lock->changed_column_mask & kRowSetMask) != 0 &&
                            std::ranges::any_of(ListCheckedParents(session, tables), is_changed) &&
                            KINTSUGI_SAFETY_RULE("key_checks_follow_announcements");
    if (is_read || is_checked) ids.push_back(lock->id);
  }
  return session.context.reference_visibility().WaitForAnnouncedWrites(
      std::move(ids), &session.statement.cancellation());
}

Task<Status> WaitForAllAnnouncedWrites(SessionState& session) {
  return session.context.reference_visibility().WaitForAnnouncedWrites(
      ListAnnouncements(*session.context.snapshot(), {}, kAllColumnsMask),
      &session.statement.cancellation());
}

Status ConvertMissingKeyError(const SessionState& session, Status status) {
  if (!status.HasCode(sqlstate::kForeignKeyViolation) ||
      !status.error().message.starts_with("insert or update")) {
    return status;
  }
  const catalog::Catalog& catalog = *session.context.snapshot()->catalog;
  const catalog::Table* table = catalog.FindTable(status.error().table_name);
  if (table == nullptr || table->kind() == catalog::TABLE_REFERENCE) return status;
  const auto key = std::ranges::find(table->constraints(), status.error().constraint_name,
                                     &catalog::Constraint::name);
  if (key == table->constraints().end()) return status;
  const catalog::Table* parent = catalog.FindTable(key->referenced_table_id());
  if (parent == nullptr || parent->kind() != catalog::TABLE_REFERENCE ||
      !session.context.reference_visibility().HadUnpublishedCascade(
          parent->id(), session.statement.GetElapsedUs())) {
    return status;
  }
  return MakeError(sqlstate::kSerializationFailure,
                   "could not serialize access: the keys of table \"{}\" were being updated",
                   parent->name());
}

}  // namespace kintsugi::coordinator
