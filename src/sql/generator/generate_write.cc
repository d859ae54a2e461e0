#include <fmt/format.h>

#include <algorithm>

#include "common/shard_lock.h"
#include "sql/generator/hoist_subqueries.h"
#include "sql/generator/sql_generator.h"
#include "sql/tree/locked_keys.h"
#include "sql/tree/table_layout.h"

namespace kintsugi::sql {
namespace {

std::vector<VariableId> GetValueVariables(const WriteAction& action) {
  std::vector<VariableId> variables;
  for (const auto& value : action.values) variables.push_back(value.second);
  return variables;
}

std::vector<std::string> GetValueColumnNames(const WriteAction& action) {
  std::vector<std::string> names;
  for (const auto& value : action.values)
    names.push_back(catalog::GetPhysicalColumnName(value.first));
  return names;
}

bool IsRepeatedInIndex(const catalog::Table& table, const std::string& physical_name) {
  const auto is_column = [&](const catalog::IndexKey& key) {
    return RenderIndexKey(key) == physical_name || key.expression().sql() == physical_name;
  };
  return std::ranges::any_of(table.indexes(), [&](const catalog::Index& index) {
    return std::ranges::count_if(index.keys(), is_column) > 1;
  });
}

// Whether an UPDATE's new entry in `index` may be a duplicate, or fail to be computed.
bool MayFailInIndex(const WriteAction& update, const catalog::Index& index) {
  const auto is_assigned = [&](catalog::ColumnId id) { return update.values.contains(id); };
  const auto may_fail = [&](const catalog::IndexKey& key) {
    return (index.is_unique() && is_assigned(key.column_id())) ||
           std::ranges::any_of(key.expression().column_ids(), is_assigned);
  };
  return std::ranges::any_of(index.keys(), may_fail) ||
         (index.is_unique() && std::ranges::any_of(index.predicate().column_ids(), is_assigned));
}

// Locks the row that an UPDATE is about to change. `prefix` qualifies the table's columns. See
// storage::LockCollector::LockRow.
std::string RenderUpdateLock(const catalog::Table& table, const WriteAction& update,
                             std::string_view prefix) {
  const auto render_value = [&](catalog::ColumnId id) {
    return id == 0 ? fmt::format("{}, {}rowid", types::oid::kInt8, prefix)
                   : fmt::format("{}, {}{}", catalog::FindColumn(table, id)->type_oid(), prefix,
                                 catalog::GetPhysicalColumnName(id));
  };
  ColumnIds assigned_ids;
  for (const auto& value : update.values) assigned_ids.insert(value.first);
  const bool assigns_key = HasKeyColumn(table, assigned_ids);
  // See storage::RowLockSet::UpgradeKeyUpdates.
  const LockModes modes = lock_mode::kNoKeyUpdate | (assigns_key ? lock_mode::kAwaitWrite : 0);
  std::vector<std::string> calls;
  for (const ColumnIds& key : ListLockedKeys(table, /*has_all_keys=*/assigns_key)) {
    std::string call = fmt::format("kintsugi_lock_row({}, {}, {}", table.id(), modes,
                                   table.kind() == catalog::TABLE_DISTRIBUTED
                                       ? render_value(table.distribution_column_id())
                                       : fmt::format("{}, NULL", types::oid::kInt8));
    for (const catalog::ColumnId id : key) call += fmt::format(", {}, {}", id, render_value(id));
    calls.push_back(call + ")");
  }
  return fmt::format("{}", fmt::join(calls, " AND "));
}

}  // namespace

std::string SqlGenerator::RenderInsert(const Relation& write) {
  const Relation& source = *write.children[0];
  const std::vector<VariableId> variables = GetValueVariables(*write_);
  const VariableSet distinct(variables.begin(), variables.end());
  Block block = Build(source);
  const bool is_one_row =
      block.from.empty() && block.conditions.empty() && !block.is_closed && !block.IsOrdered();
  const bool needs_row_id = write.table->kind() != catalog::TABLE_REFERENCE &&
                            catalog::FindClusteringKey(*write.table) == nullptr;
  // SQLite would otherwise draw the row ids before it sorts.
  const bool sorts_first = needs_row_id && block.IsOrdered();
  block.is_volatile |= sorts_first;
  if (block.is_closed || sorts_first || (block.is_volatile && distinct.size() < variables.size())) {
    block = Wrap(block, distinct);
  }
  // Without a WHERE, SQLite's parser takes ON CONFLICT for a join condition.
  if (block.conditions.empty() && write_->conflict) block.conditions = {"1"};
  std::vector<std::string> names = GetValueColumnNames(*write_);
  std::vector<std::string> values = GetTexts(variables);
  if (needs_row_id) {
    names.emplace_back("rowid");
    values.emplace_back("kintsugi_next_row_id()");  // See storage/execution/row_identity.h.
  }
  std::string sql = fmt::format(
      "INSERT INTO {} ({}) {}", catalog::GetPhysicalTableName(write.table->id()),
      fmt::join(names, ", "),
      is_one_row && block.from.empty() ? fmt::format("VALUES ({})", fmt::join(values, ", "))
                                       : RenderSelect(block, values));
  return write_->conflict ? sql + RenderConflictClause(write) : sql;
}

std::string SqlGenerator::RenderUpdateOrDelete(const Relation& write) {
  const catalog::Table& table = *write.table;
  const Relation& source = *write.children[0];
  Block block = Build(source);
  // A subquery of SQLite's UPDATE or DELETE may see rows that the statement has already changed.
  const bool rereads_table = ContainsRelation(source, [&](const Relation& node) {
    return node.kind == Relation::Kind::kTable && node.table == &table &&
           node.variables != write_->target_variables;
  });
  const bool is_direct = block.scan != nullptr &&
                         block.scan->variables == write_->target_variables && !block.is_closed &&
                         !block.IsOrdered() && !rereads_table;
  std::string target = block.from;
  std::string from;
  std::vector<std::string> conditions = block.conditions;
  if (!is_direct) {
    target = catalog::GetPhysicalTableName(table.id());
    block = Wrap(block, source.used_variables);
    std::vector<size_t> indexes = GetIdentityIndexes(table);
    if (indexes.back() == GetRowIdIndex(table)) indexes = {GetRowIdIndex(table)};
    std::vector<std::string> columns;
    std::vector<VariableId> identity;
    for (const size_t index : indexes) {
      columns.push_back(fmt::format("{}.{}", target, GetPhysicalName(table, index)));
      identity.push_back(write_->target_variables[index]);
    }
    const std::vector<std::string> values = GetTexts(identity);
    conditions.clear();
    if (write_->command == Command::kDelete) {
      // SQLite 3.40 loses rows if a row's IN searches one column twice. The plus prevents a search.
      for (size_t i = 0; i < columns.size() && columns.size() > 1; ++i) {
        if (IsRepeatedInIndex(table, GetPhysicalName(table, indexes[i]))) columns[i].insert(0, "+");
      }
      conditions = {
          fmt::format("({}) IN ({})", fmt::join(columns, ", "), RenderSelect(block, values))};
    } else {
      from = " FROM " + block.from;
      for (size_t i = 0; i < columns.size(); ++i)
        conditions.push_back(columns[i] + " = " + values[i]);
    }
  }
  const std::string where = " WHERE " + JoinOperands(std::move(conditions), "AND");
  if (write_->command == Command::kDelete) return "DELETE FROM " + target + where;
  std::vector<std::string> assignments = GetValueColumnNames(*write_);
  std::vector<std::string> values = GetTexts(GetValueVariables(*write_));
  // A row's locks derive from its change, which an error in an index prevents.
  const auto may_fail = [&](const catalog::Index& index) { return MayFailInIndex(*write_, index); };
  if (table.kind() != catalog::TABLE_REFERENCE && std::ranges::any_of(table.indexes(), may_fail)) {
    // The shortest value is the least likely to be near the limit of SQLite's parser stack.
    std::string& value = *std::ranges::min_element(values, {}, &std::string::size);
    value = fmt::format("CASE WHEN {} THEN {} END",
                        RenderUpdateLock(table, *write_, is_direct ? "" : target + "."), value);
  }
  for (size_t i = 0; i < values.size(); ++i) assignments[i] += " = " + values[i];
  return fmt::format("UPDATE {} SET {}{}{}", target, fmt::join(assignments, ", "), from, where);
}

Result<std::string> SqlGenerator::GenerateWrite(const Relation& write,
                                                const std::vector<VariableId>& columns) {
  root_ = &write;
  write_ = &*write.write;
  std::string sql =
      write_->command == Command::kInsert ? RenderInsert(write) : RenderUpdateOrDelete(write);
  std::vector<std::string> names;
  for (const VariableId column : columns) {
    if (column != 0 && column == write_->skipped_count_variable) {
      names.push_back(RenderSkippedCount(*write.table));
      continue;
    }
    const auto position = std::find(write.variables.begin(), write.variables.end(), column);
    names.push_back(
        column == 0 ? "NULL" : GetPhysicalName(*write.table, position - write.variables.begin()));
  }
  if (write_->may_meet_written_row) names.at(0) = RenderWrittenRowMark(*write.table, names.at(0));
  if (!names.empty()) sql += fmt::format(" RETURNING {}", fmt::join(names, ", "));
  return Finish(write_->sql_prefix + HoistDeepSubqueries(RenderWithClause() + sql, name_count_));
}

}  // namespace kintsugi::sql
