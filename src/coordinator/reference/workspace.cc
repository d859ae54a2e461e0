#include "coordinator/reference/workspace.h"

#include <fmt/format.h>

#include <algorithm>
#include <deque>
#include <utility>

#include "coordinator/reference/rows.h"
#include "sql/ddl/foreign_key.h"
#include "sql/ddl/shard_schema.h"
#include "sql/ddl/sqlite_text.h"
#include "types/row.h"

// Beside each table t<id>, triggers fill changed<id> with the ids of its changed rows, and
// removed<constraint id> with the keys that shards may still reference.
namespace kintsugi::coordinator {
namespace {

namespace ddl = sql::ddl;

std::vector<ddl::ForeignKey> ListShardForeignKeys(const catalog::Catalog& catalog, TableId id) {
  std::vector<ddl::ForeignKey> foreign_keys;
  for (const catalog::TableConstraint& entry : catalog.GetReferencingConstraints(id)) {
    if (entry.table->kind() == catalog::TABLE_REFERENCE) continue;
    foreign_keys.emplace_back(catalog, *entry.table, *entry.constraint);
  }
  return foreign_keys;
}

std::string RenderRemovalRecord(const ddl::ForeignKey& foreign_key, bool is_update) {
  const size_t column_count = foreign_key.column_count();
  const ddl::Key old_key = ddl::RenderColumns(foreign_key.parent_column_ids(), "OLD.");
  const ddl::Key new_key = is_update ? ddl::RenderColumns(foreign_key.parent_column_ids(), "NEW.")
                                     : ddl::Key(column_count, "NULL");
  std::string record = fmt::format("INSERT INTO removed{} SELECT total_changes(), {:d}, {}",
                                   foreign_key.constraint.id(), is_update,
                                   ddl::Join(ddl::RenderParameters(1 + 2 * column_count)));
  const catalog::ReferentialAction action =
      is_update ? foreign_key.constraint.on_update() : foreign_key.constraint.on_delete();
  if (action == catalog::ACTION_NO_ACTION) {
    record += " WHERE NOT " +
              foreign_key.RenderParentExists(catalog::GetPhysicalTableName(foreign_key.parent.id()),
                                             ddl::RenderParameters(column_count, 2));
  }
  return fmt::format(
      "SELECT kintsugi_defer({}, OLD.rowid, {}, {}) WHERE {} AND {}", ddl::RenderText(record),
      ddl::Join(old_key), ddl::Join(new_key), ddl::RenderAllNotNull(old_key),
      ddl::RenderKeyChange(foreign_key.parent, foreign_key.parent_column_ids(), old_key, new_key));
}

std::vector<ddl::SchemaObject> GenerateCaptureTriggers(const catalog::Catalog& catalog,
                                                       TableId id) {
  // The outer statement's conflict clause overrides a trigger's, so duplicates are allowed.
  const auto render_capture = [id](std::string_view row) {
    return fmt::format("INSERT INTO changed{} VALUES ({}.rowid)", id, row);
  };
  std::vector<std::string> after_update = {render_capture("NEW")};
  std::vector<std::string> after_delete = {render_capture("OLD")};
  for (const ddl::ForeignKey& foreign_key : ListShardForeignKeys(catalog, id)) {
    after_update.push_back(RenderRemovalRecord(foreign_key, true));
    after_delete.push_back(RenderRemovalRecord(foreign_key, false));
    ddl::AddParentEvent(foreign_key, true, &after_update);
    ddl::AddParentEvent(foreign_key, false, &after_delete);
  }
  const std::string name = fmt::format("capture{}", id);
  return {ddl::MakeTrigger(name + "_i", id, "AFTER INSERT", {render_capture("NEW")}),
          ddl::MakeTrigger(name + "_u", id, "AFTER UPDATE", after_update),
          ddl::MakeTrigger(name + "_d", id, "AFTER DELETE", after_delete)};
}

// Fills KeyRemoval::cause_ids for a statement that writes `table_id`.
void RecordCauses(const catalog::Catalog& catalog, TableId table_id,
                  std::vector<KeyRemoval>& removals) {
  if (removals.empty()) return;
  std::map<TableId, std::vector<catalog::ObjectId>> chains = {{table_id, {}}};
  for (std::deque<TableId> queue = {table_id}; !queue.empty(); queue.pop_front()) {
    for (const auto [child, key] : catalog.GetReferencingConstraints(queue.front())) {
      if (child->kind() != catalog::TABLE_REFERENCE || chains.contains(child->id()) ||
          std::max(key->on_delete(), key->on_update()) < catalog::ACTION_CASCADE) {
        continue;
      }
      (chains[child->id()] = chains.at(queue.front())).push_back(key->id());
      queue.push_back(child->id());
    }
  }
  for (KeyRemoval& removal : removals) {
    removal.cause_ids =
        chains[catalog.FindConstraint(removal.constraint_id).constraint->referenced_table_id()];
  }
}

void AppendRowId(uint64_t row_id, rpc::RowSet* rows) {
  types::AppendValue(types::ValueView::Integer(static_cast<int64_t>(row_id)), rows->mutable_rows());
  rows->set_column_count(1);
  rows->set_row_count(rows->row_count() + 1);
}

}  // namespace

std::set<TableId> FindConnectedReferenceTables(const catalog::Catalog& catalog, TableId table_id) {
  std::set<TableId> connected_ids = {table_id};
  std::vector<TableId> unvisited_ids = {table_id};
  while (!unvisited_ids.empty()) {
    std::set<TableId> related_ids;
    ddl::AddRelatedTables(catalog, *catalog.FindTable(unvisited_ids.back()), &related_ids);
    unvisited_ids.pop_back();
    for (TableId id : related_ids) {
      if (catalog.FindTable(id)->kind() == catalog::TABLE_REFERENCE &&
          connected_ids.insert(id).second) {
        unvisited_ids.push_back(id);
      }
    }
  }
  return connected_ids;
}

Result<ReferenceWorkspace::Outcome> ReferenceWorkspace::Execute(const catalog::Catalog& catalog,
                                                                TableId table_id,
                                                                ReferenceSnapshotPtr references,
                                                                const rpc::Statement& statement) {
  const std::set<TableId> table_ids = FindConnectedReferenceTables(catalog, table_id);
  const Status status = Synchronize(catalog, table_ids, references);
  content_ = status.ok() ? std::move(references) : nullptr;
  RETURN_IF_ERROR(status);
  Result<Outcome> outcome = ExecuteAndCollect(catalog, table_ids, statement);
  if (outcome.ok()) RecordCauses(catalog, table_id, outcome->effect.removals);
  if (content_ == nullptr) database_ = nullptr;
  // An upper bound: only the connected tables are in the database.
  charge_.Resize(content_ == nullptr ? 0 : content_->GetSizeBytes());
  return outcome;
}

Result<ReferenceWorkspace::Outcome> ReferenceWorkspace::ExecuteAndCollect(
    const catalog::Catalog& catalog, const std::set<TableId>& table_ids,
    const rpc::Statement& statement) {
  Outcome outcome;
  outcome.result = database_->Execute(
      statement, {.reference_snapshot = content_.get(), .defers_constraints = true});
  // The database would keep the pages of a statement that has exceeded a memory limit.
  if (outcome.result.status.HasCode(sqlstate::kOutOfMemory)) content_ = nullptr;
  if (outcome.result.outcome == storage::ExecuteOutcome::kUserError) return outcome.result.status;
  const ReferenceSnapshotPtr previous_content = std::exchange(content_, nullptr);
  RETURN_IF_ERROR(outcome.result.status);
  std::map<int64_t, KeyRemoval> removals;
  for (TableId id : table_ids) {
    RETURN_IF_ERROR(CollectChanges(*catalog.FindTable(id), &outcome.effect.change));
    for (const ddl::ForeignKey& foreign_key : ListShardForeignKeys(catalog, id)) {
      RETURN_IF_ERROR(CollectRemovals(foreign_key.constraint, &removals));
    }
  }
  RETURN_IF_ERROR(CheckReferenceChangeSize(outcome.effect.change.size()));
  // The effect, the private rows, and the merged change and the command of the commit.
  constexpr size_t kCopyCount = 4;
  outcome.effect.charge = std::make_shared<NodeMemoryCharge>();
  RETURN_IF_ERROR(outcome.effect.charge->Resize(kCopyCount * outcome.effect.change.size()));
  for (auto& entry : removals) outcome.effect.removals.push_back(std::move(entry.second));
  outcome.effect.context = statement.context();
  outcome.effect.constraint_modes = statement.transaction_state();
  const storage::ReferenceChangeView change(outcome.effect.change);
  outcome.effect.deferred_checks = std::move(outcome.result.deferred_checks);
  outcome.effect.table_ids = change.ListTableIds();
  outcome.references = content_ = previous_content->Apply(change);
  RETURN_IF_ERROR(CheckReferenceGrowth(catalog, *previous_content, *content_));
  return outcome;
}

ReferenceWorkspace::Schema ReferenceWorkspace::GenerateSchema(const catalog::Catalog& catalog,
                                                              const std::set<TableId>& table_ids) {
  Schema schema;
  for (TableId id : table_ids) {
    const catalog::Table& table = *catalog.FindTable(id);
    schema.tables_sql +=
        fmt::format("{}; CREATE TABLE changed{} (row_id);",
                    ddl::RenderCreateTable(table, catalog::GetPhysicalTableName(id)), id);
    for (const ddl::SchemaObject& index : ddl::GenerateIndexes(table)) {
      schema.tables_sql += index.create_sql + ";";
    }
    for (const ddl::ForeignKey& foreign_key : ListShardForeignKeys(catalog, id)) {
      std::string columns = "sequence_number, is_update, row_id";
      for (size_t i = 0; i < 2 * foreign_key.column_count(); ++i)
        columns += fmt::format(", k{}", i);
      schema.tables_sql +=
          fmt::format("CREATE TABLE removed{} ({});", foreign_key.constraint.id(), columns);
    }
    for (const auto& triggers :
         {ddl::GenerateTriggers(catalog, table), GenerateCaptureTriggers(catalog, id)}) {
      for (const ddl::SchemaObject& trigger : triggers) {
        schema.create_triggers_sql += trigger.create_sql + ";";
        schema.drop_triggers_sql += fmt::format("DROP TRIGGER {};", trigger.name);
      }
    }
  }
  return schema;
}

Status ReferenceWorkspace::Synchronize(const catalog::Catalog& catalog,
                                       const std::set<TableId>& table_ids,
                                       const ReferenceSnapshotPtr& references) {
  Schema schema = GenerateSchema(catalog, table_ids);
  if (content_ == nullptr || schema.tables_sql != schema_.tables_sql) {
    ASSIGN_OR_RETURN(database_, storage::Database::OpenLocal());
    RETURN_IF_ERROR(database_->ExecuteScript(schema.tables_sql).status);
    content_ = std::make_shared<const storage::ReferenceSnapshot>();
  } else if (content_ == references && schema.create_triggers_sql == schema_.create_triggers_sql) {
    return {};
  } else {
    RETURN_IF_ERROR(database_->ExecuteScript(schema_.drop_triggers_sql).status);
  }
  schema_ = std::move(schema);
  for (TableId id : table_ids) {
    if (content_->FindTable(id) == references->FindTable(id)) continue;
    RETURN_IF_ERROR(SynchronizeTable(*catalog.FindTable(id), *references));
  }
  return database_->ExecuteScript(schema_.create_triggers_sql).status;
}

Status ReferenceWorkspace::SynchronizeTable(const catalog::Table& table,
                                            const storage::ReferenceSnapshot& references) {
  const auto collect_differences = [&table](const storage::ReferenceSnapshot& snapshot,
                                            const storage::ReferenceSnapshot& other) {
    rpc::RowSet row_ids;
    row_ids.set_column_count(1);
    snapshot.VisitRows(table.id(), [&](const storage::RowView& row) {
      const storage::RowView* match = other.FindRow(table.id(), row.row_id);
      if (match == nullptr || (match != &row && match->values != row.values)) {
        AppendRowId(row.row_id, &row_ids);
      }
    });
    return row_ids;
  };
  const std::string name = catalog::GetPhysicalTableName(table.id());
  RETURN_IF_ERROR(
      Run(fmt::format("DELETE FROM {} WHERE rowid IN (SELECT c1 FROM kintsugi_rows(-1))", name),
          collect_differences(*content_, references))
          .status);

  const std::vector<catalog::ColumnId> column_ids = ddl::GetColumnIds(table);
  rpc::Statement insert;
  insert.set_sql(
      fmt::format("INSERT INTO {} (rowid, {}) SELECT r.rowid, {} FROM kintsugi_rows(-1) AS k CROSS "
                  "JOIN {} AS r "
                  "ON r.rowid = k.c1",
                  name, ddl::Join(ddl::RenderColumns(column_ids)),
                  ddl::Join(ddl::RenderColumns(column_ids, "r.")),
                  sql::RenderRowSet(table.id(), table.last_column_id())));
  *insert.add_inputs() = collect_differences(references, *content_);
  return database_->Execute(insert, {.reference_snapshot = &references}).status;
}

Status ReferenceWorkspace::CollectChanges(const catalog::Table& table, std::string* change) {
  std::vector<std::string> values(table.last_column_id(), "NULL");
  for (const catalog::Column& column : table.columns()) {
    values[column.id() - 1] = catalog::GetPhysicalColumnName(column.id());
  }
  rpc::Statement query;
  query.set_sql(
      fmt::format("SELECT row_id, t.rowid, {} FROM (SELECT DISTINCT row_id FROM changed{}) LEFT "
                  "JOIN {} AS t ON t.rowid = row_id ORDER BY row_id",
                  ddl::Join(values), table.id(), catalog::GetPhysicalTableName(table.id())));
  const storage::ExecuteResult result = ReadReferenceRows(*database_, query);
  RETURN_IF_ERROR(result.status);
  types::RowReader reader(result.rows);
  while (!reader.at_end()) {
    types::ValueView row_id;
    types::ValueView existing_row_id;
    KINTSUGI_CHECK(reader.ReadValue(&row_id) && reader.ReadValue(&existing_row_id));
    ASSIGN_OR_RETURN(const std::string_view row_values, ReadEncodedValues(reader, values.size()));
    const storage::RowView row{static_cast<uint64_t>(row_id.integer()), row_values, table.id()};
    (existing_row_id.is_null() ? storage::AppendDeletedRow : storage::AppendUpsertedRow)(row,
                                                                                         change);
  }
  return Run(fmt::format("DELETE FROM changed{}", table.id())).status;
}

Status ReferenceWorkspace::CollectRemovals(const catalog::Constraint& constraint,
                                           std::map<int64_t, KeyRemoval>* removals) {
  const storage::ExecuteResult result =
      Run(fmt::format("SELECT * FROM removed{} ORDER BY rowid", constraint.id()));
  RETURN_IF_ERROR(result.status);
  const size_t column_count = constraint.column_ids_size();
  KeyRemoval* removal = nullptr;
  // The old and the new key of each of its rows.
  std::vector<std::pair<std::string_view, std::string_view>> keys;
  std::map<uint64_t, size_t> key_indexes;
  const auto finish_removal = [&] {
    if (removal == nullptr) return;
    removal->keys.set_column_count(2 * column_count);
    removal->keys.set_row_count(keys.size());
    for (const auto& [old_key, new_key] : std::exchange(keys, {})) {
      removal->keys.mutable_rows()->append(old_key).append(new_key);
    }
    key_indexes.clear();
  };
  for (types::RowReader reader(result.rows); !reader.at_end();) {
    types::ValueView sequence_number;
    types::ValueView is_update;
    types::ValueView row_id;
    KINTSUGI_CHECK(reader.ReadValue(&sequence_number) && reader.ReadValue(&is_update) &&
                   reader.ReadValue(&row_id));
    ASSIGN_OR_RETURN(const std::string_view old_key, ReadEncodedValues(reader, column_count));
    ASSIGN_OR_RETURN(const std::string_view new_key, ReadEncodedValues(reader, column_count));
    if (removal == nullptr || removal->is_update != (is_update.integer() != 0)) {
      finish_removal();
      removal = &(*removals)[sequence_number.integer()];
      removal->constraint_id = constraint.id();
      removal->is_update = is_update.integer() != 0;
    }
    // One UPDATE cascades all the keys, so the changes of one row's key must become one.
    const auto [entry, is_first] = key_indexes.try_emplace(row_id.integer(), keys.size());
    if (!is_first && removal->is_update && constraint.on_update() == catalog::ACTION_CASCADE) {
      keys[entry->second].second = new_key;
      continue;
    }
    removal->row_ids.push_back(row_id.integer());
    keys.emplace_back(old_key, new_key);
  }
  finish_removal();
  return Run(fmt::format("DELETE FROM removed{}", constraint.id())).status;
}

storage::ExecuteResult ReferenceWorkspace::Run(const std::string& sql, rpc::RowSet input) {
  rpc::Statement statement;
  statement.set_sql(sql);
  if (input.column_count() != 0) *statement.add_inputs() = std::move(input);
  return database_->Execute(statement);
}

}  // namespace kintsugi::coordinator
