#include "sql/planner/locking_queries.h"

#include <algorithm>

#include "sql/generator/access_paths.h"
#include "sql/parser.h"
#include "sql/planner/lock_points.h"
#include "sql/planner/locking_query_steps.h"
#include "sql/planner/normalize.h"
#include "sql/restart_error.h"
#include "sql/tree/table_layout.h"

namespace kintsugi::sql {
namespace {

using Kind = Relation::Kind;

bool ContainsInAnyStep(const Relation& relation,
                       const std::function<bool(const Relation&)>& predicate) {
  return ContainsRelation(relation, predicate, /*enters_steps=*/true);
}

bool HasLimit(const Relation& node) { return node.kind == Kind::kOrder && node.limit != nullptr; }

bool IsWrite(const Relation& node) { return node.write.has_value(); }

bool IsOnAllShards(const Location& location) {
  return location.kind == Location::Kind::kShards && !location.is_plain && location.keys.empty();
}

bool IsRoutine(const Relation& node) { return node.kind == Kind::kRoutine; }

bool PreventsRestart(const Relation& node) {
  return IsRoutine(node) || (node.write && node.table->kind() == catalog::TABLE_REFERENCE);
}

bool IsScanOf(const Relation& node, const VariableSet& scan_ids) {
  return node.kind == Kind::kTable && scan_ids.contains(node.variables[0]);
}

bool DropsRows(const Relation& relation) {
  return relation.kind == Kind::kFilter || relation.kind == Kind::kInnerJoin ||
         HasLimit(relation) || (IsRoutine(relation) && !relation.is_select_item);
}

// The calls of a select list must follow the locks.
Relation* SkipSelectList(Relation* query) {
  const bool keeps_rows = query->kind == Kind::kCompute || query->is_select_item ||
                          (query->kind == Kind::kOrder && !HasLimit(*query));
  return keeps_rows ? SkipSelectList(query->children[0].get()) : query;
}

// An INSERT runs on all keys of its source.
Relation* GetSource(Relation* root) {
  const bool is_insert = root->write && root->write->command == Command::kInsert;
  return is_insert ? root->children[0].get() : root;
}

// Whether a step returns rows of one of these scans, which an operator up to `relation` may drop.
bool LocksDroppedRows(const Relation& relation, const VariableSet& scan_ids,
                      bool may_drop_rows = false) {
  may_drop_rows |= DropsRows(relation);
  if (relation.IsStep() && may_drop_rows) {
    return ContainsInAnyStep(relation,
                             [&](const Relation& node) { return IsScanOf(node, scan_ids); });
  }
  return std::ranges::any_of(relation.children, [&](const RelationPtr& child) {
    return LocksDroppedRows(*child, scan_ids, may_drop_rows);
  });
}

// A key search covers only the conditions on one table, so such a step would lock whole shards.
bool JoinsOnAllShards(const Relation& query, const VariableSet& scan_ids) {
  return ContainsInAnyStep(query, [&](const Relation& join) {
    return (join.kind == Kind::kInnerJoin || join.kind == Kind::kLeftJoin) &&
           IsOnAllShards(join.location) &&
           ContainsRelation(join, [&](const Relation& node) { return IsScanOf(node, scan_ids); });
  });
}

// Whether a step on several shards tests a column of these scans whose values may be large. A lock
// step would have to return all of those values.
bool FiltersByWideColumn(const Relation& step, const VariableSet& scan_ids,
                         const StatementContext& context) {
  if (step.kind != Kind::kGather || step.children[0]->location.IsSingleShard()) return false;
  VariableSet tested_variables;
  ContainsRelation(*step.children[0], [&](const Relation& node) {
    for (const ExpressionPtr& condition : node.conditions)
      tested_variables.merge(GetFreeVariables(*condition));
    return false;
  });
  const auto is_wide = [&](VariableId variable) {
    if (!tested_variables.contains(variable)) return false;
    const types::TypeInfo& type = types::GetTypeInfo(context.GetVariable(variable).type.oid);
    return type.length < 0 && type.category != types::Category::kNumeric;
  };
  return ContainsRelation(*step.children[0], [&](const Relation& node) {
    return IsScanOf(node, scan_ids) && std::ranges::any_of(node.variables, is_wide);
  });
}

ExpressionPtr ReadClockOnce(const ExpressionPtr& expression, StatementContext* context) {
  if (expression->kind == Expression::Kind::kHostCall && expression->text == "clock_timestamp")
    return MakeSingleEvaluation(expression, context);
  if (expression->kind == Expression::Kind::kOnce) return expression;
  return MapArguments(
      expression, [&](const ExpressionPtr& argument) { return ReadClockOnce(argument, context); });
}

// A query that neither waits for a row nor calls a routine may see one time in all rows. Its shard
// can then evaluate all of it.
void ReadClockOnce(Relation* query, StatementContext* context) {
  if (ContainsInAnyStep(*query, IsRoutine)) return;
  for (Relation* node : ListRelations(query)) {
    if (node->is_located) continue;
    for (ExpressionPtr* slot : GetExpressionSlots(node)) *slot = ReadClockOnce(*slot, context);
  }
}

RelationPtr MakeGather(RelationPtr child) {
  return MakeRelation({.kind = Kind::kGather, .children = {std::move(child)}});
}

}  // namespace

Status LockingQueryPlanner::DistributeQueries(const std::vector<Relation*>& roots,
                                              std::vector<RelationPtr>* reads) {
  const std::vector<LockPoint> points = ListLockPoints(roots, /*passes_routines=*/true);
  if (points.empty()) return {};
  VariableSet written_ids;
  bool is_restartable = true;
  bool has_writes = false;
  for (Relation* root : roots) {
    for (const Relation* node : ListRelations(root)) {
      is_restartable &= !PreventsRestart(*node);
      has_writes |= IsWrite(*node);
      if (node->write && !node->write->target_variables.empty())
        written_ids.insert(node->write->target_variables[0]);
    }
  }
  // Distributing a query moves the nodes of its scans.
  std::vector<std::pair<VariableSet, bool>> locks;
  for (const LockPoint& point : points) {
    VariableSet& scan_ids = locks.emplace_back(VariableSet(), point.SkipsLockedRows()).first;
    for (const auto& [scan, parent] : point.scans) {
      if (!written_ids.contains(scan->variables[0]) && !scan->table->is_entry_table())
        scan_ids.insert(scan->variables[0]);
    }
  }

  for (size_t index = 0; index < points.size(); ++index) {
    const auto& [scan_ids, skips_locked_rows] = locks[index];
    if (scan_ids.empty()) continue;
    if (skips_locked_rows) ReadClockOnce(points[index].relation, context_);
    Relation* query = SkipSelectList(points[index].relation);
    const bool is_read_first = ContainsInAnyStep(*query, &Relation::is_read_first);
    if (IsCorrelated(*query) || (is_read_first && ContainsInAnyStep(*query, IsWrite))) {
      if (skips_locked_rows) remaining_queries_.push_back({query, scan_ids});
      continue;
    }
    for (const Relation* node : ListRelations(query)) {
      // Another reference needs these early reads even if nothing reads `query`.
      if (node->common_table != nullptr && node->common_table->reference_count > 1)
        RETURN_IF_ERROR(distributor_->GatherEarlyReads(node->common_table->body.get(), reads));
    }
    RETURN_IF_ERROR(distributor_->Distribute(query));
    // Waiting for more rows is better than failing with 40001.
    if ((is_restartable || skips_locked_rows) &&
        (LocksDroppedRows(*query, scan_ids) ||
         (!skips_locked_rows && JoinsOnAllShards(*query, scan_ids)))) {
      RETURN_IF_ERROR(LockAfterReading(SplitOffset(query), scan_ids, /*is_for_write=*/false));
      query->is_located = false;
    }
    const bool is_written =
        std::ranges::any_of(roots, [=](Relation* root) { return WritesSelectedRows(root, query); });
    const bool may_be_skipped =
        query->location.kind == Location::Kind::kShards && !query->location.IsSingleShard() &&
        std::ranges::any_of(roots,
                            [=](Relation* root) { return MaySkipLockingQuery(root, query); });
    // In the step of an enclosing query, a key search would not cover it.
    const bool needs_key_search = (has_writes || !skips_locked_rows) &&
                                  IsOnAllShards(query->location) &&
                                  query != SkipSelectList(GetSource(roots.back()));
    const bool needs_own_step = !is_written && (may_be_skipped || needs_key_search);
    if ((is_read_first || needs_own_step) && !query->IsStep()) InsertParent(Kind::kGather, query);
    RETURN_IF_ERROR(distributor_->Distribute(query));
    query->location.has_locking_query = query->location.kind == Location::Kind::kShards &&
                                        (query->location.IsSingleShard() || !is_written);
    // Otherwise a write that joins these rows would read, and lock, its whole table.
    if (needs_own_step && has_writes && ContainsInAnyStep(*query, DropsRows))
      query->location.is_large = false;
    if (is_read_first) reads->push_back(query->children[0]);
  }
  return {};
}

Status LockingQueryPlanner::NarrowWriteLocks(const std::vector<Relation*>& writes,
                                             Relation* source) {
  VariableSet scan_ids;
  bool inserts_rows = false;
  for (const Relation* write : writes) {
    if (ContainsInAnyStep(*write, PreventsRestart)) return {};
    if (!write->write) continue;
    if (!write->table->triggers().empty()) return {};
    inserts_rows |= write->write->target_variables.empty();
    if (!write->write->target_variables.empty()) scan_ids.insert(write->write->target_variables[0]);
  }
  const auto scans_target = [&](const Relation& node) { return IsScanOf(node, scan_ids); };
  // The locks of these keys make concurrent upserts take turns, where they would insert duplicates.
  const auto upserts_keys = [&](const Relation& node) {
    return inserts_rows && node.kind == Kind::kGather &&
           ContainsRelation(*node.children[0], scans_target) &&
           !node.children[0]->location.keys.empty();
  };
  // The writers of one row queue for its lock, where they would otherwise restart.
  const auto reads_one_row = [&](const Relation& node) {
    return node.kind == Kind::kFilter && scans_target(*node.children[0]) &&
           IsUniqueLookup(node, {});
  };
  const auto filters_by_wide_column = [&](const Relation& node) {
    return FiltersByWideColumn(node, scan_ids, *context_);
  };
  if (!LocksDroppedRows(*source, scan_ids) || ContainsInAnyStep(*source, upserts_keys) ||
      ContainsInAnyStep(*source, filters_by_wide_column) ||
      ContainsInAnyStep(*source, reads_one_row)) {
    return {};
  }
  return LockAfterReading(source, scan_ids, /*is_for_write=*/true);
}

Status LockingQueryPlanner::CheckRemainingQueries() const {
  for (const Query& query : remaining_queries_) {
    if (!LocksDroppedRows(*query.relation, query.scan_ids)) continue;
    return MakeUnsupportedError(
        "SKIP LOCKED in a subquery that its shard cannot evaluate, and that is correlated or reads "
        "a data-modifying WITH query,");
  }
  return {};
}

// A leader notices a change since the snapshot only in the values that the step returns.
void LockingQueryPlanner::MarkComparedColumns() const {
  for (const LockStep& step : lock_steps_) {
    if (!step.rows->is_pruned) continue;
    VariableSet columns;
    for (const Relation* scan : ListRelations(step.read_rows.get())) {
      if (!IsScanOf(*scan, {step.read_scan_id})) continue;
      for (size_t index = 0; index < GetRowIdIndex(*scan->table); ++index) {
        // All columns of a mass write's rows could exceed the limit on a shard's result.
        if (!step.is_for_write || scan->used_variables.contains(scan->variables[index]))
          columns.insert(step.locked_variables[index]);
      }
    }
    MarkUsedVariables(step.rows.get(), columns);
  }
}

Status LockingQueryPlanner::LockAfterReading(Relation* result, const VariableSet& scan_ids,
                                             bool is_for_write) {
  const RelationPtr rows = MakeGather(MakeRelation(std::move(*result)));
  RETURN_IF_ERROR(distributor_->Distribute(rows.get()));
  ExpressionList losses;
  for (Relation* node : ListRelations(rows.get())) {
    if (!IsScanOf(*node, scan_ids)) continue;
    ASSIGN_OR_RETURN(losses.emplace_back(), AddLockStep(rows, node, is_for_write));
  }
  const ExpressionPtr check =
      MakeExpression(Expression::Kind::kCase, types::oid::kBool,
                     {MakeOr(std::move(losses)),
                      MakeRaise(types::oid::kBool, kRestartCode,
                                "another transaction locked or changed a selected row"),
                      MakeBoolean(true)});
  *result = {.kind = Kind::kGather, .children = {MakeFilter(rows, {check})}};
  RETURN_IF_ERROR(distributor_->Distribute(result));
  // Otherwise a write that joins these rows would read, and lock, its whole table.
  result->location.is_large = false;
  return {};
}

Result<ExpressionPtr> LockingQueryPlanner::AddLockStep(const RelationPtr& result, Relation* scan,
                                                       bool is_for_write) {
  const catalog::Table& table = *scan->table;
  const RelationPtr locked_scan = MakeRelation({.kind = Kind::kTable,
                                                .table = &table,
                                                .is_locked = true,
                                                .lock_modes = scan->lock_modes,
                                                .fails_if_locked = scan->fails_if_locked,
                                                .skips_locked_rows = scan->skips_locked_rows});
  scan->is_locked = scan->fails_if_locked = false;
  for (const VariableId variable : scan->variables)
    locked_scan->variables.push_back(context_->AddVariable(context_->GetVariable(variable)));

  Relation distinct{.kind = Kind::kAggregate, .children = {result}};
  if (is_for_write) {
    // The unmatched rows of a MERGE have no identity.
    const VariableId variable = scan->variables[GetIdentityIndexes(table).back()];
    distinct.children = {
        MakeFilter(result, {MakeNot(MakeIsNull(context_->MakeReference(variable)))})};
  }
  ExpressionList equalities;
  ExpressionPtr key;
  for (const size_t index : GetIdentityIndexes(table)) {
    const ExpressionPtr column = context_->MakeReference(locked_scan->variables[index]);
    const ExpressionPtr value = context_->MakeReference(
        context_->AddDefinition(context_->MakeReference(scan->variables[index]), &distinct.keys));
    equalities.push_back(IsNullable(table, index) ? MakeNotDistinct(column, value)
                                                  : MakeOperatorCall("=", column, value));
    if (table.kind() == catalog::TABLE_DISTRIBUTED &&
        index == GetColumnIndex(table, table.distribution_column_id())) {
      key = value;
    }
  }
  const RelationPtr identities = MakeGather(MakeRelation(std::move(distinct)));
  RETURN_IF_ERROR(distributor_->Distribute(identities.get()));
  identities->location = {};  // However many they are, they must go to the shards.

  const RelationPtr join =
      MakeJoin(Kind::kInnerJoin, identities, locked_scan, std::move(equalities));
  RETURN_IF_ERROR(distributor_->Distribute(join.get()));
  // The distributor routes only by an equality, but NULL is a key too.
  if (key != nullptr &&
      (is_for_write || types::GetArrayType(key->type.oid) != types::oid::kInvalid))
    join->location.keys = {{.value = key, .rows = identities, .partitions_rows = is_for_write}};
  const RelationPtr locked_rows = MakeGather(join);
  RETURN_IF_ERROR(distributor_->Distribute(locked_rows.get()));
  lock_steps_.push_back(
      {locked_rows, result, scan->variables[0], locked_scan->variables, is_for_write});
  const auto count_rows = [this](const RelationPtr& step) {
    return MakeAggregateSubquery(step, MakeAggregateCall("count", {}), context_);
  };
  return MakeOperatorCall("<", count_rows(locked_rows), count_rows(identities));
}

}  // namespace kintsugi::sql
