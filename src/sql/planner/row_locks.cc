#include "sql/planner/row_locks.h"

#include <set>
#include <utility>

#include "sql/planner/lock_points.h"
#include "sql/tree/table_layout.h"

namespace kintsugi::sql {
namespace {

using Kind = Relation::Kind;

std::set<ColumnIds> ListLockedKeys(const Relation& scan) {
  return sql::ListLockedKeys(*scan.table, (scan.lock_modes & lock_mode::kUpdate) != 0);
}

bool AssignsKeyColumn(const catalog::Table& table, const ConflictClause& conflict) {
  ColumnIds column_ids;
  for (const auto& assignment : conflict.assignments) column_ids.insert(assignment.first);
  return HasKeyColumn(table, column_ids);
}

void InsertFilter(Relation* relation, ExpressionList conditions) {
  InsertParent(Kind::kFilter, relation);
  relation->location = relation->children[0]->location;
  relation->is_located = true;
  relation->conditions = std::move(conditions);
}

class RowLocker {
 public:
  explicit RowLocker(StatementContext* context) : context_(context) {}

  void LockRows(const LockPoint& point) const {
    ExpressionList calls;
    for (const auto& [scan, parent] : point.scans) AddScan(scan, parent, &calls);
    if (calls.empty()) return;
    Relation* rows = SplitOffset(point.relation);
    InsertFilter(rows, std::move(calls));
    rows->is_lock_filter = true;
  }

  // DO UPDATE locks the existing row before it evaluates its condition, values and constraints.
  void LockConflictingRow(const catalog::Table& table, ConflictClause* conflict) const {
    if (conflict->assignments.empty() || table.kind() == catalog::TABLE_REFERENCE) return;
    const Relation row{.variables = conflict->existing_variables,
                       .table = &table,
                       .lock_modes = AssignsKeyColumn(table, *conflict) ? lock_mode::kUpdate
                                                                        : lock_mode::kNoKeyUpdate};
    ExpressionList calls;
    for (const ColumnIds& key : ListLockedKeys(row))
      calls.push_back(MakeLockCall("kintsugi_lock_row", row, key));
    const ExpressionPtr condition = conflict->condition ? conflict->condition : MakeBoolean(true);
    conflict->condition =
        MakeExpression(Expression::Kind::kCase, types::oid::kBool,
                       {MakeAnd(std::move(calls)), condition, MakeNull(types::oid::kBool)});
  }

 private:
  // A scan without `is_locked` only skips locked rows: see locking_queries.h.
  void AddScan(Relation* scan, Relation* parent, ExpressionList* calls) const {
    ExpressionList skip_conditions;
    for (const ColumnIds& key : ListLockedKeys(*scan)) {
      if (scan->is_locked) calls->push_back(MakeLockCall("kintsugi_lock_row", *scan, key));
      skip_conditions.push_back(MakeNot(MakeLockCall("kintsugi_is_row_locked", *scan, key)));
    }
    if (!scan->skips_locked_rows) return;
    if (parent == nullptr || parent->kind != Kind::kFilter)
      return InsertFilter(scan, std::move(skip_conditions));
    parent->conditions.insert(parent->conditions.end(), skip_conditions.begin(),
                              skip_conditions.end());
  }

  // See storage::LockCollector::LockRow.
  ExpressionPtr MakeLockCall(std::string function_name, const Relation& scan,
                             const ColumnIds& key) const {
    ExpressionList arguments;
    const auto add_number = [&](uint32_t number) {
      arguments.push_back(MakeInteger(types::oid::kInt8, number));
    };
    const auto add_value = [&](const ExpressionPtr& value) {
      add_number(value->type.oid);
      arguments.push_back(value);
    };
    const catalog::Table& table = *scan.table;
    const auto get_column = [&](catalog::ColumnId id) {
      return context_->MakeReference(
          scan.variables[id == 0 ? GetRowIdIndex(table) : GetColumnIndex(table, id)]);
    };
    add_number(table.id());
    add_number(scan.lock_modes);
    add_value(table.kind() == catalog::TABLE_DISTRIBUTED
                  ? get_column(table.distribution_column_id())
                  : MakeNull(types::oid::kInt8));
    for (const catalog::ColumnId id : key) {
      add_number(id);
      add_value(get_column(id));
    }
    return MakeExpression({.kind = Expression::Kind::kSqliteCall,
                           .type = types::oid::kBool,
                           .arguments = std::move(arguments),
                           .text = std::move(function_name)});
  }

  StatementContext* const context_;
};

}  // namespace

void AddRowLocks(const std::vector<Relation*>& roots, StatementContext* context) {
  const RowLocker locker(context);
  for (const LockPoint& point : ListLockPoints(roots, /*passes_routines=*/false))
    locker.LockRows(point);
  std::set<const Relation*> upserts;
  for (Relation* root : roots) {
    for (Relation* node : ListRelations(root)) {
      if (node->write && node->write->conflict && upserts.insert(node).second)
        locker.LockConflictingRow(*node->table, &*node->write->conflict);
    }
  }
}

}  // namespace kintsugi::sql
