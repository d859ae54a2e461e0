#include "sql/planner/row_locks.h"

#include <algorithm>
#include <iterator>
#include <set>
#include <utility>

#include "sql/parser.h"
#include "sql/planner/key_search.h"
#include "sql/tree/table_layout.h"

namespace kintsugi::sql {
namespace {

using Kind = Relation::Kind;
using ColumnIds = std::set<catalog::ColumnId>;  // Id 0 stands for the row id.

// Only FOR UPDATE conflicts with the lock of a referencing row, which may be on any unique key.
std::set<ColumnIds> ListLockedKeys(const Relation& scan) {
  std::set<ColumnIds> keys;
  const catalog::Index* clustering_key = catalog::FindClusteringKey(*scan.table);
  if (clustering_key == nullptr) keys.insert(ColumnIds{0});
  for (const catalog::Index& index : scan.table->indexes()) {
    if (&index == clustering_key || (scan.lock_modes & lock_mode::kUpdate) != 0)
      keys.insert(ListKeyColumns(index));
  }
  keys.erase(ColumnIds());
  return keys;
}

bool AssignsKeyColumn(const catalog::Table& table, const ConflictClause& conflict) {
  return std::ranges::any_of(table.indexes(), [&](const catalog::Index& index) {
    const ColumnIds key = ListKeyColumns(index);
    return std::ranges::any_of(conflict.assignments, [&](const auto& assignment) {
      return key.contains(assignment.first);
    });
  });
}

bool ReturnsChildRows(const Relation& relation) {
  return relation.kind == Kind::kFilter || relation.kind == Kind::kCompute ||
         relation.kind == Kind::kOrder || relation.kind == Kind::kInnerJoin ||
         relation.kind == Kind::kLeftJoin;
}

// Whether PostgreSQL reads no row of the operator's child that the operator does not return or
// count.
bool IsStreaming(const Relation& relation) {
  return relation.kind == Kind::kCompute ||
         (relation.kind == Kind::kOrder && relation.order_keys.empty());
}

// Moves the sort and the limit of `order` into a new child, which keeps the rows of the offset.
void SplitOffset(Relation* order) {
  if (order->limit == nullptr) return;
  const RelationPtr first_rows = MakeRelation(*order);
  first_rows->keeps_offset_rows = true;
  order->children = {first_rows};
}

void InsertFilter(Relation* relation, ExpressionList conditions) {
  InsertParent(Kind::kFilter, relation);
  relation->location = relation->children[0]->location;
  relation->is_located = true;
  relation->conditions = std::move(conditions);
}

class RowLocker {
 public:
  RowLocker(StatementContext* context, bool has_limit) : context_(context), has_limit_(has_limit) {}

  // `write` is the one in whose step `relation` runs, if any.
  Status LockRows(Relation* relation, const WriteAction* write) {
    Calls calls;
    RETURN_IF_ERROR(CollectCalls(relation, /*parent=*/nullptr, write, &calls));
    return AddLockFilter(relation, std::move(calls));
  }

 private:
  struct Calls {
    ExpressionList conditions;
    bool skips_locked_rows = false;
    bool is_from_subquery = false;  // They have passed a Relation::ends_locking_query.
  };

  // Appends the calls that a filter above `relation` must still make.
  Status CollectCalls(Relation* relation, Relation* parent, const WriteAction* write,
                      Calls* calls) {
    if (!visited_.insert(relation).second) return {};
    if (relation->kind == Kind::kTable) {
      // A write locks the rows that it changes.
      if (relation->lock_modes != 0 &&
          (write == nullptr || write->target_variables != relation->variables)) {
        AddScan(relation, parent, calls);
      }
      return {};
    }
    if (relation->IsStep()) write = relation->write ? &*relation->write : nullptr;
    if (relation->write && relation->write->conflict)
      LockConflictingRow(*relation->table, &*relation->write->conflict);
    Calls limited_calls;
    const bool has_offset = relation->offset != nullptr && !relation->keeps_offset_rows;
    const bool is_limited = relation->kind == Kind::kOrder && (relation->limit || has_offset);
    for (Relation* operand : GetOperands(*relation)) {
      if (ReturnsChildRows(*relation) &&
          std::ranges::count(relation->children, operand, &RelationPtr::get) != 0) {
        RETURN_IF_ERROR(
            CollectChildCalls(operand, relation, write, is_limited ? &limited_calls : calls));
      } else {
        RETURN_IF_ERROR(LockRows(operand, write));
      }
    }
    calls->is_from_subquery |= relation->ends_locking_query;
    if (has_offset && !limited_calls.conditions.empty()) {
      SplitOffset(relation);
      relation = relation->children[0].get();
    }
    return AddLockFilter(relation, std::move(limited_calls));
  }

  Status CollectChildCalls(Relation* child, Relation* parent, const WriteAction* write,
                           Calls* calls) {
    Calls child_calls;
    RETURN_IF_ERROR(CollectCalls(child, parent, write, &child_calls));
    if (child_calls.is_from_subquery && !IsStreaming(*parent)) {
      return AddLockFilter(child, std::move(child_calls));
    }
    std::ranges::move(child_calls.conditions, std::back_inserter(calls->conditions));
    calls->skips_locked_rows |= child_calls.skips_locked_rows;
    calls->is_from_subquery |= child_calls.is_from_subquery;
    return {};
  }

  void AddScan(Relation* scan, Relation* parent, Calls* calls) {
    ExpressionList skip_conditions;
    for (const ColumnIds& key : ListLockedKeys(*scan)) {
      calls->conditions.push_back(MakeLockCall("kintsugi_lock_row", *scan, key));
      skip_conditions.push_back(MakeNot(MakeLockCall("kintsugi_is_row_locked", *scan, key)));
    }
    if (!scan->skips_locked_rows) return;
    calls->skips_locked_rows = true;
    if (parent == nullptr || parent->kind != Kind::kFilter)
      return InsertFilter(scan, std::move(skip_conditions));
    parent->conditions.insert(parent->conditions.end(), skip_conditions.begin(),
                              skip_conditions.end());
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

  Status AddLockFilter(Relation* relation, Calls calls) const {
    if (calls.conditions.empty()) return {};
    // Other sessions would skip the rows beyond the limit.
    if (calls.skips_locked_rows && !relation->location.IsSingleShard() && has_limit_ &&
        !HasLimit(*relation)) {
      return MakeSkipLockedError();
    }
    InsertFilter(relation, std::move(calls.conditions));
    relation->is_lock_filter = true;
    return {};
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
  const bool has_limit_;  // Anywhere in the statement.
  std::set<const Relation*> visited_;
};

}  // namespace

std::set<catalog::ColumnId> ListKeyColumns(const catalog::Index& index) {
  ColumnIds ids;
  for (const catalog::IndexKey& key : index.keys()) ids.insert(key.column_id());
  return index.is_unique() && !index.has_predicate() && !ids.contains(0) ? ids : ColumnIds();
}

Status AddRowLocks(const std::vector<Relation*>& roots, StatementContext* context) {
  const auto contains_limit = [](const Relation* root) {
    return ContainsRelation(*root, HasLimit, /*enters_steps=*/true);
  };
  RowLocker locker(context, std::ranges::any_of(roots, contains_limit));
  for (Relation* root : roots) RETURN_IF_ERROR(locker.LockRows(root, /*write=*/nullptr));
  return {};
}

}  // namespace kintsugi::sql
