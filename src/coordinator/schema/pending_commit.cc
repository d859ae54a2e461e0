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

metadata::SchemaChange MakeTransactionCommit(const catalog::Catalog& catalog,
                                             const catalog::SchemaJob& job) {
  metadata::SchemaChange change =
      MakeSchemaChange(catalog, MakeCommittedCatalog(catalog, job),
                       ParseMigrationOptions(job.commit().row_migration()));
  AddCommitEffects(job.commit(), &change);
  return change;
}

metadata::SchemaChange MakeTransactionRollback(const catalog::Catalog& catalog,
                                               const catalog::SchemaJob& job) {
  catalog::Definitions data = catalog.definitions();
  // The guard triggers of the transaction's validation, which has the same locks, may name its
  // staged tables.
  sql::ddl::RemoveIf(data.header.mutable_schema_jobs(), [&](const auto& other) {
    return sql::ddl::Contains(other.table_ids(), *job.table_ids().rbegin());
  });
  // Shards keep the staged columns, as they keep dropped ones.
  if (KINTSUGI_SAFETY_RULE("staged_column_ids_not_reused")) {
    for (const catalog::Table& table : job.staged_tables()) {
      if (table.kind() == catalog::TABLE_REFERENCE) continue;
      sql::ddl::ReserveColumnIds(table.id(), table.last_column_id(), &data);
    }
  }
  return MakeSchemaChange(catalog, std::move(data));
}

}  // namespace

bool HasPendingCommit(const catalog::Catalog& catalog) {
  return std::ranges::any_of(catalog.data().schema_jobs(), &catalog::SchemaJob::has_commit);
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

catalog::Definitions MakeCommittedCatalog(const catalog::Catalog& catalog,
                                          const catalog::SchemaJob& job) {
  catalog::CatalogData stored_data;
  KINTSUGI_CHECK(stored_data.ParseFromString(job.commit().catalog()));
  auto data = catalog::Definitions::FromData(std::move(stored_data));
  // Whoever changes another part of the catalog meanwhile changes the stored one too.
  *data.header.mutable_schema_jobs() = catalog.data().schema_jobs();
  for (catalog::Table* table : data.tables.EditAll()) {
    const catalog::Table* published_table = catalog.FindTable(table->id());
    if (published_table == nullptr) continue;
    if (!published_table->is_unwritten()) table->clear_is_unwritten();
    table->set_last_column_id(std::max(table->last_column_id(), published_table->last_column_id()));
  }
  RemoveJob(job.id(), &data);
  return data;
}

metadata::SchemaChange MakeJobEnd(const catalog::Catalog& catalog, const catalog::SchemaJob& job,
                                  bool commits) {
  if (commits && job.has_commit()) return MakeTransactionCommit(catalog, job);
  if (!job.staged_tables().empty()) return MakeTransactionRollback(catalog, job);
  catalog::Definitions data = catalog.definitions();
  RemoveJob(job.id(), &data);
  metadata::SchemaChange change = MakeSchemaChange(catalog, std::move(data));
  const std::string& rows = commits ? job.commit_changes() : job.rollback_changes();
  if (!rows.empty()) change.set_reference_change(rows);
  return change;
}

}  // namespace kintsugi::coordinator
