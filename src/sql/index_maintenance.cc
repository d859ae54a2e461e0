#include "sql/index_maintenance.h"

#include <fmt/format.h>

#include <algorithm>

#include "common/probe.h"
#include "sql/binder/write_order.h"
#include "sql/ddl/entry_layout.h"
#include "sql/ddl/sqlite_text.h"
#include "sql/parser.h"

namespace kintsugi::sql {
namespace {

using catalog::GlobalIndex;
using ddl::Join;

Step MakePartitionedWrite(const catalog::Table& table, std::string sql, RowSource rows) {
  return {.route = Route::kPartitionedInput,
          .sql = std::move(sql),
          .inputs = {std::move(rows)},
          .colocation_id = table.colocation_id(),
          .key_type = GetColumnType(*catalog::FindColumn(table, table.distribution_column_id())),
          .written_table_id = table.id(),
          .touches_only_keys = true};
}

// Without expressions, the changed rows' values are the entries, of which the coordinator has
// dropped those with a NULL key. Otherwise a first step computes them.
Plan MakeChangePlan(const catalog::Table& table, const catalog::Table& entry_table,
                    const ddl::EntryLayout& layout, std::string sql) {
  Plan plan{.tables = {{.table_id = table.id()}, {.table_id = entry_table.id()}}};
  RowSource entries{.kind = RowSource::Kind::kCopyRows, .column_count = layout.columns.size()};
  if (layout.needs_evaluation) {
    ddl::Key columns;
    for (const catalog::ColumnId id : layout.source_column_ids) {
      columns.push_back(
          fmt::format("c{}{} AS {}", columns.size() + 1,
                      ddl::RenderCollation(catalog::FindColumn(table, id)->type_oid()),
                      catalog::GetPhysicalColumnName(id)));
    }
    plan.steps.push_back(
        {.sql = layout.RenderEntries(
             fmt::format("(SELECT {} FROM {})", Join(columns), RenderRowSet(-1, columns.size()))),
         .inputs = {{.kind = RowSource::Kind::kCopyRows, .column_count = columns.size()}},
         .column_count = layout.columns.size()});
    entries.kind = RowSource::Kind::kStepResult;
  }
  plan.steps.push_back(MakePartitionedWrite(entry_table, std::move(sql), std::move(entries)));
  return plan;
}

std::string RenderIsListed(const catalog::Table& entry_table, ddl::ColumnIdSpan column_ids) {
  return fmt::format("({0}) IN (SELECT {0} FROM {1})", Join(ddl::RenderColumns(column_ids)),
                     RenderRowSet(-1, entry_table.columns_size()));
}

IndexMaintenance MakeMaintenance(const catalog::Catalog& catalog, const catalog::Table& table,
                                 const catalog::Index& index, const ddl::EntryLayout& layout) {
  const catalog::Table& entry_table = *catalog.FindTable(index.global().entry_table_id());
  const std::string name = catalog::GetPhysicalTableName(entry_table.id());
  const std::vector<catalog::ColumnId> column_ids = ddl::GetColumnIds(entry_table);
  std::string condition = RenderIsListed(entry_table, ddl::GetPrimaryKeyColumnIds(entry_table));
  // Until the build ends, the entry may be that of a duplicate.
  if (index.global().state() == GlobalIndex::BUILDING) {
    condition += " AND " + RenderIsListed(entry_table, column_ids);
  }
  IndexMaintenance maintenance{
      .table_id = table.id(),
      .index_id = index.id(),
      .entry_table_id = entry_table.id(),
      .column_ids = layout.needs_evaluation ? layout.source_column_ids : layout.copied_column_ids,
      .has_entry_values = !layout.needs_evaluation,
      .removal = MakeChangePlan(table, entry_table, layout,
                                fmt::format("DELETE FROM {} WHERE {}", name, condition)),
      .insertion = MakeChangePlan(
          table, entry_table, layout,
          fmt::format("INSERT INTO {0} ({1}) SELECT {1} FROM {2}", name,
                      Join(ddl::RenderColumns(column_ids)), RenderRowSet(-1, column_ids.size())))};
  maintenance.insertion.steps.back().is_splittable = true;
  maintenance.insertion.steps.back().is_replay_safe = true;
  if (index.is_unique())
    maintenance.insertion.steps.back().unique_checks = {{.table_id = entry_table.id()}};
  return maintenance;
}

// See storage::LockCollector::LockRow.
std::string RenderShareLock(const catalog::Table& table) {
  const auto render_value = [&](catalog::ColumnId id) {
    return fmt::format("{}, {}", catalog::FindColumn(table, id)->type_oid(),
                       catalog::GetPhysicalColumnName(id));
  };
  ddl::Key key = {fmt::format("0, {}, rowid", types::oid::kInt8)};
  if (const catalog::Index* primary_key = catalog::FindClusteringKey(table)) {
    key.clear();
    std::set<catalog::ColumnId> ids;
    for (const catalog::IndexKey& column : primary_key->keys()) ids.insert(column.column_id());
    for (const catalog::ColumnId id : ids)
      key.push_back(fmt::format("{}, {}", id, render_value(id)));
  }
  return fmt::format("kintsugi_lock_row({}, {}, {}, {})", table.id(), lock_mode::kShare,
                     render_value(table.distribution_column_id()), Join(key));
}

void DescribeConflictClause(const ConflictClause& conflict, const catalog::Index& index,
                            const ddl::EntryLayout& layout, IndexMaintenance* maintenance) {
  maintenance->is_arbiter =
      index.is_unique() && (conflict.index_id == 0 || conflict.index_id == index.id());
  maintenance->are_conflicts_resolved =
      std::ranges::count(conflict.resolved_index_ids, index.id()) > 0;
  maintenance->updates_conflicts = !conflict.assignments.empty();
  Plan& search = maintenance->duplicate_search = {.steps = maintenance->insertion.steps};
  Step& step = search.steps.back();
  ddl::Key key;
  for (const catalog::Column& column : std::span(layout.columns).first(layout.columns.size() - 1)) {
    key.push_back(catalog::GetPhysicalColumnName(column.id()) +
                  ddl::RenderCollation(column.type_oid()));
  }
  step = Step{.sql = fmt::format("SELECT 1 FROM {} GROUP BY {} HAVING count(*) > 1 LIMIT 1",
                                 RenderRowSet(-1, layout.columns.size()), Join(key)),
              .inputs = step.inputs,
              .column_count = 1};
}

Status AddIndex(const Relation& write, const catalog::Catalog& catalog, const catalog::Table& table,
                const catalog::Index& index, Plan* plan) {
  const WriteAction& action = *write.write;
  const ddl::EntryLayout layout(table, index);
  const bool is_cascaded = std::ranges::count(action.cascade_targets, &table) > 0;
  const bool is_assigned = write.table == &table && AssignsAny(write, layout.source_column_ids);
  if (action.command == Command::kUpdate && !is_cascaded && !is_assigned) return {};
  const GlobalIndex::State state = index.global().state();
  if (state == GlobalIndex::INVALID && index.is_unique() && action.command != Command::kDelete) {
    return Error{.sqlstate = std::string(sqlstate::kObjectNotInPrerequisiteState),
                 .message = fmt::format("the unique global index \"{}\" is invalid, because a "
                                        "shard or the metadata has lost writes",
                                        index.name()),
                 .hint = "Rebuild it with REINDEX INDEX."};
  }
  // A transaction activates a pending index before it writes the table, and compiles again.
  if (state == GlobalIndex::INVALID || state == GlobalIndex::PENDING ||
      std::ranges::count(plan->index_maintenance, index.id(), &IndexMaintenance::index_id) > 0) {
    return {};
  }
  auto maintenance =
      std::make_shared<IndexMaintenance>(MakeMaintenance(catalog, table, index, layout));
  if (write.table == &table && action.conflict)
    DescribeConflictClause(*action.conflict, index, layout, maintenance.get());
  plan->tables.push_back({.table_id = maintenance->entry_table_id});
  // The entries of other indexes rely on the primary key, whose violation must be found first.
  auto& list = plan->index_maintenance;
  const auto position =
      index.is_unique()
          ? std::ranges::find_if(list,
                                 [&](const auto& other) {
                                   return !catalog.FindIndex(other->index_id).index->is_unique();
                                 })
          : list.end();
  list.insert(position, std::move(maintenance));
  plan->user_code.is_run = true;
  return {};
}

}  // namespace

Status AddIndexMaintenance(const Relation& write, const catalog::Catalog& catalog, Plan* plan) {
  std::vector<const catalog::Table*> tables = write.write->cascade_targets;
  tables.insert(tables.begin(), write.table);
  for (const catalog::Table* table : tables) {
    // UpdateGlobalIndexes has checked that such a cascade changes no entry.
    if (write.table->kind() == catalog::TABLE_REFERENCE) break;
    for (const catalog::Index& index : table->indexes()) {
      if (index.has_global()) RETURN_IF_ERROR(AddIndex(write, catalog, *table, index, plan));
    }
  }
  return {};
}

Result<Plan> MakeDeletionPlan(const catalog::Catalog& catalog, const catalog::Table& table) {
  BoundStatement statement;
  statement.query.relation = statement.write =
      MakeRelation({.kind = Relation::Kind::kWrite,
                    .children = {MakeEmptyRow()},
                    .table = &table,
                    .write = WriteAction{.command = Command::kDelete}});
  StatementContext context;
  RETURN_IF_ERROR(HideWriteOrder(catalog, statement, &context));  // Finds the cascades.
  Plan plan{.command = Command::kDelete, .tables = {{.table_id = table.id()}}, .counted_step = 0};
  RETURN_IF_ERROR(AddIndexMaintenance(*statement.write, catalog, &plan));
  Step& step = plan.steps.emplace_back(
      plan.index_maintenance.empty()
          ? Step{.colocation_id = table.colocation_id(), .written_table_id = table.id()}
          : MakePartitionedWrite(table, "", {}));
  for (const catalog::Table* child : statement.write->write->cascade_targets) {
    step.cascade_table_ids.push_back(child->id());
    if (child != &table) plan.tables.push_back({.table_id = child->id()});
  }
  return plan;
}

Status CheckMaintenanceOrder(const Plan& plan) {
  const auto first_write = std::ranges::find_if(plan.steps, &Step::IsWrite);
  if (plan.index_maintenance.empty() ||
      std::ranges::none_of(first_write, plan.steps.end(), &Step::RunsUserCode)) {
    return {};
  }
  return MakeUnsupportedError(
      "a function or trigger that is not inlined, and runs between a write of a table with a "
      "global index and the end of its statement,");
}

Plan MakeEntryLoadPlan(const catalog::Catalog& catalog, const catalog::Table& table,
                       const catalog::Index& index) {
  const catalog::Table& entry_table = *catalog.FindTable(index.global().entry_table_id());
  const size_t column_count = entry_table.columns_size();
  Plan plan{.command = Command::kInsert,
            .tables = {{.table_id = table.id()}, {.table_id = entry_table.id()}}};
  plan.steps.push_back(
      {.route = Route::kAllShards,
       .sql =
           ddl::EntryLayout(table, index).RenderEntries(catalog::GetPhysicalTableName(table.id())),
       .column_count = column_count,
       .colocation_id = table.colocation_id(),
       .scans_shard_tables = true});
  plan.steps.push_back(
      MakePartitionedWrite(entry_table,
                           ddl::RenderEntryLoad(table, index, entry_table,
                                                catalog::GetPhysicalTableName(entry_table.id())),
                           {.column_count = column_count}));
  plan.steps.back().is_splittable = true;
  plan.steps.back().conflict_action = ConflictAction::kDoUpdate;
  return plan;
}

Plan MakeEntryComparisonPlan(const catalog::Catalog& catalog, const catalog::Table& table,
                             const catalog::Index& index) {
  Plan plan = MakeEntryLoadPlan(catalog, table, index);
  plan.command = Command::kSelect;
  plan.returns_rows = true;
  plan.steps.pop_back();
  Step& read = plan.steps[0];
  read.sql = fmt::format("SELECT 1, * FROM ({}) UNION ALL SELECT -1, * FROM {}", read.sql,
                         catalog::GetPhysicalTableName(index.global().entry_table_id()));
  ++read.column_count;
  return plan;
}

EntryBackfill MakeEntryBackfill(const catalog::Catalog& catalog, const catalog::Table& table,
                                const catalog::Index& index) {
  ddl::Key key = ddl::RenderColumns(ddl::GetPrimaryKeyColumnIds(table));
  if (key.empty()) key = {"rowid"};
  ddl::Key input_key;
  while (input_key.size() < key.size())
    input_key.push_back(fmt::format("c{}", input_key.size() + 2));
  const std::string name = catalog::GetPhysicalTableName(table.id());
  const catalog::Column& column = *catalog::FindColumn(table, table.distribution_column_id());
  const std::string select = fmt::format(
      "SELECT {}, {} FROM {}", catalog::GetPhysicalColumnName(column.id()), Join(key), name);
  EntryBackfill backfill{
      .first_read_sql = fmt::format("{} ORDER BY {}", select, Join(key)),
      .next_read_sql = fmt::format("{0} WHERE ({1}) > ({2}) ORDER BY {1}", select, Join(key),
                                   Join(ddl::RenderParameters(key.size()))),
      .key_count = key.size(),
      .plan = MakeEntryLoadPlan(catalog, table, index)};
  Step& read = backfill.plan.steps[0];
  read.sql =
      ddl::EntryLayout(table, index)
          .RenderEntries(fmt::format(
              "(SELECT * FROM {} WHERE ({}) IN (SELECT {} FROM {}) AND {})", name, Join(key),
              Join(input_key), RenderRowSet(-1, 1 + key.size()),
              KINTSUGI_SAFETY_RULE("global_index_backfill_locks_rows") ? RenderShareLock(table)
                                                                       : "true"));
  read.route = Route::kPartitionedInput;
  read.inputs = {{.kind = RowSource::Kind::kCopyRows, .column_count = 1 + key.size()}};
  read.key_type = GetColumnType(column);
  read.locks_rows = read.touches_only_keys = true;
  return backfill;
}

}  // namespace kintsugi::sql
