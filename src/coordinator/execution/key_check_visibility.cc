#include "coordinator/execution/key_check_visibility.h"

#include <absl/container/inlined_vector.h>

#include <algorithm>
#include <optional>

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

// Returns the highest unconfirmed index of the reference tables that the written tables on shards
// reference, or nullopt if there is no such table. ON UPDATE CASCADE writes tables too.
std::optional<metadata::LogIndex> FindReferencedIndex(const SessionState& session,
                                                      std::span<const sql::TableAccess> tables) {
  const catalog::CatalogPtr private_catalog = session.schema_transaction.GetPrivateCatalog();
  const catalog::Catalog& catalog =
      private_catalog != nullptr ? *private_catalog : *session.context.snapshot()->catalog;
  std::optional<metadata::LogIndex> index;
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
      if (constraint.referenced_table_id() == 0) continue;
      const catalog::Table* parent = catalog.FindTable(constraint.referenced_table_id());
      if (parent == nullptr || parent->kind() != catalog::TABLE_REFERENCE) continue;
      index = std::max(index.value_or(0),
                       session.context.reference_visibility().FindUnconfirmedIndex(parent->id()));
    }
  }
  return index;
}

}  // namespace

bool MayHaveCheckedUnconfirmedKeys(const SessionState& session,
                                   std::span<const sql::TableAccess> tables) {
  const std::optional<metadata::LogIndex> index = FindReferencedIndex(session, tables);
  return index.has_value() &&
         (*index != 0 || session.context.reference_visibility().IsBehindWorkers());
}

Task<Status> ConfirmCheckedKeys(SessionState& session, std::span<const sql::TableAccess> tables) {
  ReferenceVisibility& visibility = session.context.reference_visibility();
  Cancellation* const cancellation = &session.statement.cancellation();
  CO_RETURN_IF_ERROR(co_await visibility.CatchUpWithWorkers(
      session.context.config().request_timeout_ms * kMicrosecondsPerMillisecond, cancellation));
  const metadata::LogIndex index = FindReferencedIndex(session, tables).value_or(0);
  co_return co_await visibility.ConfirmIndex(index, cancellation);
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
