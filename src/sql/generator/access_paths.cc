#include "sql/generator/access_paths.h"

#include <algorithm>

#include "sql/tree/table_layout.h"

namespace kintsugi::sql {
namespace {

using Kind = Relation::Kind;

// SQLite's limit, which also bounds the time to plan a join.
constexpr size_t kMaxJoinedTableCount = 64;

const Relation& SkipFilter(const Relation& relation) {
  return relation.kind == Kind::kFilter ? *relation.children[0] : relation;
}

bool IsRowSet(const Relation& relation) {
  return relation.kind == Kind::kInput || relation.IsStep() || IsDirectRowList(relation) ||
         (relation.kind == Kind::kTable && relation.table->kind() == catalog::TABLE_REFERENCE);
}

// Whether `relation` is one scan of kintsugi_rows, with any filters and select lists.
bool IsRowSetScan(const Relation& relation) {
  if (relation.kind == Kind::kFilter || relation.kind == Kind::kCompute) {
    return IsRowSetScan(*relation.children[0]);
  }
  return IsRowSet(relation);
}

// Returns 0 if `key` is an expression.
VariableId GetKeyVariable(const Relation& scan, const catalog::IndexKey& key) {
  return key.column_id() == 0 ? 0 : scan.variables[GetColumnIndex(*scan.table, key.column_id())];
}

// Whether an index of the table `rows`, which may be filtered, has the key `variable` after only
// keys that the filter restricts. A `variable` of 0 matches any expression.
bool HasIndexOn(const Relation& rows, VariableId variable) {
  const Relation& scan = SkipFilter(rows);
  if (variable == scan.variables[GetRowIdIndex(*scan.table)]) return true;
  VariableSet restricted;
  for (const ExpressionPtr& condition : rows.conditions) {
    if (IsNativeEquality(*condition) || condition->kind != Expression::Kind::kCall) {
      restricted.merge(GetFreeVariables(*condition));
    }
  }
  for (const catalog::Index& index : scan.table->indexes()) {
    if (index.is_inverted()) continue;
    for (const catalog::IndexKey& key : index.keys()) {
      const VariableId key_variable = GetKeyVariable(scan, key);
      if (key_variable == variable) return true;
      if (!restricted.contains(key_variable)) break;
    }
  }
  return false;
}

// Only the conditions of a filter at the top of `relation` may refer to other relations.
bool CanMaterialize(const Relation& relation) {
  return !IsCorrelated(SkipFilter(relation)) && !IsVolatile(relation) &&
         !ContainsRelation(
             relation, [](const Relation& node) { return node.is_locked || node.is_inner_loop; });
}

bool IsSingleRow(const Relation& relation, const VariableSet& fixed_variables) {
  return IsUniqueLookup(relation, fixed_variables) ||
         (HasAtMostOneRow(relation) && !IsCorrelated(relation));
}

AccessPath ChooseAccessPath(const Relation& relation, ExpressionList conditions,
                            const VariableSet& fixed_variables) {
  if (HasAtMostOneRow(SkipFilter(relation)) || IsUniqueLookup(relation, fixed_variables)) {
    return AccessPath::kIndex;
  }
  const bool is_subquery = conditions.empty();
  if (relation.kind == Kind::kFilter) {
    conditions.insert(conditions.end(), relation.conditions.begin(), relation.conditions.end());
  }
  const VariableSet& variables = SkipFilter(relation).used_variables;
  const auto is_varying = [&](VariableId variable) {
    return !variables.contains(variable) && !fixed_variables.contains(variable);
  };
  const auto is_indexed_column = [&](const Expression& node) {
    return node.kind == Expression::Kind::kVariable && SkipFilter(relation).kind == Kind::kTable &&
           HasIndexOn(relation, node.id);
  };
  const ColumnConstants constants = FindColumnConstants(relation);
  const bool is_input = IsRowSet(SkipFilter(relation)) && SkipFilter(relation).kind != Kind::kTable;
  bool has_key = false;
  bool has_partial_search = false;
  int bound_count = 0;
  for (const ExpressionPtr& condition : conditions) {
    const VariableSet read_variables = GetFreeVariables(*condition);
    if (Includes(variables, read_variables)) continue;
    const std::optional<size_t> key_index = FindLookupKey(*condition, variables);
    const types::Function* function =
        condition->kind == Expression::Kind::kCall ? condition->call.function : nullptr;
    if (key_index) {
      const ExpressionPtr& key = condition->arguments[*key_index];
      if (IsSearchable(relation, key)) {
        // The search may return many rows that another key rejects. A copy is preferred only where
        // it reads no more rows than one search does, or than the step that produced them.
        if (!is_input && !constants.contains(GetHashedVariable(key))) return AccessPath::kIndex;
        has_partial_search = true;
        continue;
      }
    } else if (ContainsNode(*condition, is_indexed_column)) {
      if (function == nullptr) return AccessPath::kIndex;
      if (function->comparison.empty() || function->comparison == "<>") continue;
      // One bound leaves half of the rows, but a subquery may need only the first.
      if (++bound_count == 2 || is_subquery) return AccessPath::kIndex;
    }
    has_key |= key_index && std::ranges::any_of(read_variables, is_varying);
  }
  if (has_key && CanMaterialize(relation)) return AccessPath::kTemporaryIndex;
  return has_partial_search ? AccessPath::kIndex : AccessPath::kScan;
}

// The child `first_index` is the outer loop, and the cheapest remaining child always comes next.
std::vector<JoinLoop> PlanJoinOrder(const Relation& join, size_t first_index,
                                    const std::vector<VariableSet>& condition_variables,
                                    VariableSet fixed_variables) {
  std::vector<AccessPath> paths(join.children.size(), AccessPath::kScan);
  std::map<VariableId, size_t> pending_variables;  // With the index of their child.
  std::set<size_t> pending_indexes;
  for (size_t i = 0; i < paths.size(); ++i) {
    pending_indexes.insert(i);
    for (const VariableId id : join.children[i]->used_variables) pending_variables[id] = i;
  }
  std::vector<ExpressionList> usable_conditions(paths.size());
  std::vector<bool> is_usable(join.conditions.size());
  std::vector<JoinLoop> loops;
  paths[first_index] = AccessPath::kIndex;
  while (!pending_indexes.empty()) {
    const size_t next_index =
        std::ranges::min(pending_indexes, {}, [&](size_t index) { return paths[index]; });
    pending_indexes.erase(next_index);
    loops.push_back({next_index, paths[next_index]});
    const Relation& next = *join.children[next_index];
    for (const VariableId id : next.used_variables) pending_variables.erase(id);
    if (IsSingleRow(next, fixed_variables)) {
      fixed_variables.insert(next.used_variables.begin(), next.used_variables.end());
    }
    std::set<size_t> changed_indexes;
    for (size_t i = 0; i < join.conditions.size(); ++i) {
      if (is_usable[i]) continue;
      std::set<size_t> read_indexes;
      for (const VariableId id : condition_variables[i]) {
        if (pending_variables.contains(id)) read_indexes.insert(pending_variables[id]);
      }
      if (read_indexes.size() != 1) continue;
      is_usable[i] = true;
      usable_conditions[*read_indexes.begin()].push_back(join.conditions[i]);
      changed_indexes.merge(read_indexes);
    }
    for (const size_t i : changed_indexes) {
      paths[i] = ChooseAccessPath(*join.children[i], usable_conditions[i], fixed_variables);
    }
  }
  return loops;
}

// Whether `index` of the table `scan` holds all of its used columns.
bool IsCoveringIndex(const Relation& scan, const catalog::Index& index) {
  const catalog::Index* clustering_key = catalog::FindClusteringKey(*scan.table);
  VariableSet columns;
  for (const catalog::Index& other : scan.table->indexes()) {
    if (&other != &index && &other != clustering_key) continue;
    for (const catalog::IndexKey& key : other.keys()) columns.insert(GetKeyVariable(scan, key));
  }
  return &index == clustering_key || Includes(columns, scan.used_variables);
}

// Whether `relation` filters a table by comparing an indexed column with given values.
bool SearchesIndexByValue(const Relation& relation) {
  if (SkipFilter(relation).kind != Kind::kTable || IsRowSetScan(relation)) return false;
  return std::ranges::any_of(relation.conditions, [&](const ExpressionPtr& condition) {
    const bool compares_values = IsNativeEquality(*condition) ||
                                 condition->kind == Expression::Kind::kIn ||
                                 condition->kind == Expression::Kind::kAnyElement;
    return compares_values && std::ranges::any_of(GetFreeVariables(*condition), [&](VariableId id) {
             return HasIndexOn(relation, id);
           });
  });
}

}  // namespace

bool GroupsManyUnorderedRows(const Relation& aggregation, bool may_stop_early) {
  VariableSet key_columns;
  for (const Definition& key : aggregation.keys)
    key_columns.insert(GetHashedVariable(key.expression));
  const auto is_stored_table = [](const Relation& node) {
    return node.kind == Kind::kTable && !IsRowSet(node);
  };
  const auto is_served_by_index = [&](const Relation& node) {
    const auto orders_groups = [&](const catalog::Index& index) {
      return !index.is_inverted() && key_columns.contains(GetKeyVariable(node, index.keys(0))) &&
             (may_stop_early || IsCoveringIndex(node, index));
    };
    return SearchesIndexByValue(node) ||
           (is_stored_table(node) && std::ranges::any_of(node.table->indexes(), orders_groups));
  };
  const Relation& input = *aggregation.children[0];
  return !IsRowSetScan(input) && ContainsRelation(input, is_stored_table) &&
         !ContainsRelation(input, is_served_by_index);
}

bool IsSearchable(const Relation& relation, const ExpressionPtr& key) {
  const Relation& source = SkipFilter(relation);
  const VariableId variable = GetHashedVariable(key);
  if (source.kind == Kind::kTable && source.table->kind() != catalog::TABLE_REFERENCE) {
    return HasIndexOn(relation, variable);
  }
  if (IsRowSet(source)) {
    // kintsugi_rows hashes the bytes of a column.
    return variable != 0 && types::GetCollation(key->type.oid).empty();
  }
  if (source.kind == Kind::kCompute) {
    const auto definition = std::ranges::find(source.definitions, variable, &Definition::variable);
    return IsSearchable(*source.children[0],
                        definition == source.definitions.end() ? key : definition->expression);
  }
  if (source.kind == Kind::kFilter) return IsSearchable(source, key);
  if (source.kind == Kind::kInnerJoin || source.kind == Kind::kLeftJoin) {
    return std::ranges::any_of(source.children, [&](const RelationPtr& child) {
      return Includes(child->used_variables, GetFreeVariables(*key)) && IsSearchable(*child, key);
    });
  }
  // SQLite merges a UNION ALL into the join, and uses its tables' indexes.
  return source.kind == Kind::kUnion && source.keeps_duplicates && variable != 0;
}

ColumnConstants FindColumnConstants(const Relation& relation) {
  const Relation& scan = SkipFilter(relation);
  ColumnConstants constants;
  if (scan.kind != Kind::kTable) return constants;
  for (const ExpressionPtr& condition : relation.conditions) {
    for (size_t i = 0; i < 2 && IsNativeEquality(*condition); ++i) {
      const Expression& column = *condition->arguments[i];
      const ExpressionPtr& value = condition->arguments[1 - i];
      if (column.kind == Expression::Kind::kVariable && scan.used_variables.contains(column.id) &&
          GetFreeVariables(*value).empty() && !ContainsSubquery(*value) && !IsVolatile(*value)) {
        constants.emplace(column.id, value);
      }
    }
  }
  return constants;
}

RelationPtr AddImpliedFilter(const Relation& relation, const ExpressionList& conditions,
                             const ColumnConstants& constants) {
  const Relation& scan = SkipFilter(relation);
  if (constants.empty() || scan.kind != Kind::kTable) return nullptr;
  ExpressionList filter = relation.conditions;
  for (const ExpressionList* list : {&relation.conditions, &conditions}) {
    for (const ExpressionPtr& condition : *list) {
      for (size_t i = 0; i < 2 && IsNativeEquality(*condition); ++i) {
        const ExpressionPtr& column = condition->arguments[i];
        const Expression& other = *condition->arguments[1 - i];
        if (column->kind == Expression::Kind::kVariable && other.kind == column->kind &&
            column->type.oid == other.type.oid && scan.used_variables.contains(column->id) &&
            !scan.used_variables.contains(other.id) && constants.contains(other.id)) {
          filter.push_back(MakeOperatorCall("=", column, constants.at(other.id)));
        }
      }
    }
  }
  if (filter.size() == relation.conditions.size()) return nullptr;
  return std::make_shared<Relation>(
      Relation{.kind = Kind::kFilter,
               .children = {relation.kind == Kind::kFilter ? relation.children[0]
                                                           : std::make_shared<Relation>(scan)},
               .conditions = std::move(filter),
               .used_variables = relation.used_variables});
}

std::optional<size_t> FindLookupKey(const Expression& condition, const VariableSet& variables) {
  const bool is_equality =
      IsNativeEquality(condition) || condition.kind == Expression::Kind::kNotDistinct;
  if (!is_equality || ContainsSubquery(condition) || IsVolatile(condition)) return std::nullopt;
  for (size_t i = 0; i < 2; ++i) {
    const VariableSet key = GetFreeVariables(*condition.arguments[i]);
    const VariableSet probe = GetFreeVariables(*condition.arguments[1 - i]);
    if (!key.empty() && !probe.empty() && Includes(variables, key) &&
        !Intersects(variables, probe)) {
      return i;
    }
  }
  return std::nullopt;
}

bool IsUniqueLookup(const Relation& relation, const VariableSet& fixed_variables) {
  const Relation& scan = SkipFilter(relation);
  if (scan.kind != Kind::kTable) return false;
  VariableSet fixed_columns;
  for (const ExpressionPtr& condition : relation.conditions) {
    for (size_t i = 0; i < 2 && IsNativeEquality(*condition); ++i) {
      if (Includes(fixed_variables, GetFreeVariables(*condition->arguments[1 - i]))) {
        fixed_columns.insert(GetHashedVariable(condition->arguments[i]));
      }
    }
  }
  fixed_columns.erase(0);
  return std::ranges::any_of(scan.table->indexes(), [&](const catalog::Index& index) {
    return index.is_unique() && std::ranges::all_of(index.keys(), [&](const auto& key) {
             return fixed_columns.contains(GetKeyVariable(scan, key));
           });
  });
}

const Relation* FindOrderedScan(const Relation& relation, const ExpressionPtr& key) {
  const Relation* rows = &relation;
  while (rows->kind == Kind::kCompute) rows = rows->children[0].get();
  const bool is_ordered =
      SkipFilter(*rows).kind == Kind::kTable && !IsRowSetScan(*rows) && IsSearchable(relation, key);
  return is_ordered ? rows : nullptr;
}

bool NeedsTemporaryIndex(const Relation& relation, const ExpressionList& conditions,
                         const VariableSet& fixed_variables) {
  return ChooseAccessPath(relation, conditions, fixed_variables) == AccessPath::kTemporaryIndex;
}

std::vector<JoinLoop> ChooseJoinOrder(const Relation& join, const VariableSet& fixed_variables) {
  std::vector<VariableSet> condition_variables;
  condition_variables.reserve(join.conditions.size());
  for (const ExpressionPtr& condition : join.conditions) {
    condition_variables.push_back(GetFreeVariables(*condition));
  }
  // A correlated join runs many times, so its outer loop should not be a scan either.
  const bool is_repeated = !Includes(fixed_variables, GetFreeVariables(join));
  const auto compute_cost = [&](const std::vector<JoinLoop>& loops) {
    // A function or a grouped subquery probably has fewer rows than a table.
    const auto copies_table = [&](const JoinLoop& loop) {
      return loop.path == AccessPath::kTemporaryIndex &&
             !ContainsRelation(*join.children[loop.child_index], [](const Relation& node) {
               return node.kind == Kind::kFunction || node.kind == Kind::kAggregate;
             });
    };
    return std::tuple(std::ranges::count(loops, AccessPath::kScan, &JoinLoop::path),
                      std::ranges::count(loops, AccessPath::kTemporaryIndex, &JoinLoop::path),
                      std::ranges::count_if(loops, copies_table));
  };
  std::vector<JoinLoop> best;
  std::vector<decltype(compute_cost(best))> costs;  // By the index of the outer loop.
  for (size_t i = 0; i < join.children.size(); ++i) {
    if (join.children.size() > kMaxJoinedTableCount) {
      best.push_back({i});
      costs.emplace_back();
      continue;
    }
    std::vector<JoinLoop> loops = PlanJoinOrder(join, i, condition_variables, fixed_variables);
    if (is_repeated) loops[0].path = ChooseAccessPath(*join.children[i], {}, fixed_variables);
    costs.push_back(compute_cost(loops));
    if (best.empty() || costs.back() < compute_cost(best)) best = std::move(loops);
  }
  for (JoinLoop& loop : best) {
    // SQLite expects 2 rows of a filtered row set, and would scan a table for each of them.
    const Relation& child = *join.children[loop.child_index];
    loop.is_order_forced = loop.path == AccessPath::kTemporaryIndex ||
                           (loop.path == AccessPath::kIndex && IsRowSetScan(child) &&
                            !IsSingleRow(child, fixed_variables) &&
                            costs[loop.child_index] > costs[best[0].child_index]);
  }
  return best;
}

}  // namespace kintsugi::sql
