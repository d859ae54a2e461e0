#include "coordinator/schema/pending_commit.h"

#include <algorithm>
#include <utility>

#include "common/probe.h"
#include "coordinator/schema/migration_space.h"
#include "coordinator/schema/schema_service.h"
#include "sql/ddl/draft.h"
#include "sql/ddl/editor.h"

namespace kintsugi::coordinator {
namespace {

sql::ddl::MigrationOptions ParseMigrationOptions(const catalog::RowMigration& message) {
  sql::ddl::MigrationOptions options{.truncated_table_ids = {message.truncated_table_ids().begin(),
                                                             message.truncated_table_ids().end()}};
  for (int i = 0; i < message.moved_table_ids_size(); ++i) {
    options.staged_table_names[message.moved_table_ids(i)] = message.staged_table_names(i);
  }
  for (int i = 0; i < message.index_names_size(); ++i) {
    options.hidden_index_names[message.index_names(i)] = message.hidden_index_names(i);
  }
  for (const catalog::RowMigration::Conversion& conversion : message.conversions()) {
    options.conversions[conversion.table_id()][conversion.column_id()] = conversion.sql();
  }
  return options;
}

}  // namespace

std::string GetRecordTableName(uint64_t operation_id) {
  return fmt::format("record{}", operation_id);
}

bool HasPendingCommit(const catalog::Catalog& catalog) {
  return std::ranges::any_of(catalog.data().pending_operations(),
                             &catalog::PendingOperation::has_commit);
}

catalog::RowMigration SerializeMigrationOptions(const sql::ddl::MigrationOptions& options) {
  catalog::RowMigration message;
  for (const TableId id : options.truncated_table_ids) message.add_truncated_table_ids(id);
  for (const auto& [table_id, name] : options.staged_table_names) {
    message.add_moved_table_ids(table_id);
    message.add_staged_table_names(name);
  }
  for (const auto& [name, hidden_name] : options.hidden_index_names) {
    message.add_index_names(name);
    message.add_hidden_index_names(hidden_name);
  }
  for (const auto& [table_id, columns] : options.conversions) {
    for (const auto& [column_id, sql] : columns) {
      catalog::RowMigration::Conversion& conversion = *message.add_conversions();
      conversion.set_table_id(table_id);
      conversion.set_column_id(column_id);
      conversion.set_sql(sql);
    }
  }
  return message;
}

void AddCommitEffects(const catalog::PendingCommit& commit, metadata::SchemaChange* change) {
  rpc::SpaceReservation reservation;
  KINTSUGI_CHECK(reservation.ParseFromString(commit.space_reservation()));
  AddSpaceReservation(std::move(reservation), change);
  if (!commit.reference_change().empty()) change->set_reference_change(commit.reference_change());
  for (const catalog::PendingCommit::SequenceValue& value : commit.sequence_values()) {
    metadata::SequenceReset& reset = *change->add_sequence_resets();
    reset.set_sequence_id(value.sequence_id());
    reset.set_value(value.value());
    reset.set_is_called(value.is_called());
  }
}

catalog::CatalogData MakeCommittedCatalog(const catalog::Catalog& catalog,
                                          const catalog::PendingOperation& operation) {
  catalog::CatalogData data;
  KINTSUGI_CHECK(data.ParseFromString(operation.commit().catalog()));
  // Whoever changes another part of the catalog meanwhile changes the stored one too.
  *data.mutable_pending_operations() = catalog.data().pending_operations();
  for (catalog::Table& table : *data.mutable_tables()) {
    const catalog::Table* published_table = catalog.FindTable(table.id());
    if (published_table == nullptr) continue;
    if (!published_table->is_unwritten()) table.clear_is_unwritten();
    table.set_last_column_id(std::max(table.last_column_id(), published_table->last_column_id()));
  }
  RemoveOperation(operation.id(), &data);
  return data;
}

metadata::SchemaChange MakeTransactionCommit(const catalog::Catalog& catalog,
                                             const catalog::PendingOperation& operation) {
  metadata::SchemaChange change =
      MakeSchemaChange(catalog, MakeCommittedCatalog(catalog, operation),
                       ParseMigrationOptions(operation.commit().row_migration()));
  AddCommitEffects(operation.commit(), &change);
  return change;
}

metadata::SchemaChange MakeTransactionRollback(const catalog::Catalog& catalog,
                                               const catalog::PendingOperation& operation) {
  catalog::CatalogData data = catalog.data();
  // The guard triggers of the transaction's validation, which has the same locks, may name its
  // staged tables.
  sql::ddl::RemoveIf(data.mutable_pending_operations(), [&](const auto& other) {
    return sql::ddl::Contains(other.table_ids(), *operation.table_ids().rbegin());
  });
  // Shards keep the staged columns, as they keep dropped ones.
  if (KINTSUGI_SAFETY_RULE("staged_column_ids_not_reused")) {
    for (const catalog::Table& table : operation.staged_tables()) {
      if (table.kind() == catalog::TABLE_REFERENCE) continue;
      sql::ddl::ReserveColumnIds(table.id(), table.last_column_id(), &data);
    }
  }
  return MakeSchemaChange(catalog, std::move(data));
}

}  // namespace kintsugi::coordinator
