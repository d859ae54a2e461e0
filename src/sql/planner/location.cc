#include "sql/planner/location.h"

#include <algorithm>

#include "sql/planner/key_restriction.h"
#include "sql/tree/table_layout.h"

namespace kintsugi::sql {
namespace {

using Kind = Relation::Kind;
constexpr Location::Kind kAnywhere = Location::Kind::kAnywhere;
constexpr Location::Kind kShards = Location::Kind::kShards;
constexpr Location::Kind kNowhere = Location::Kind::kNowhere;

bool IsExactKey(const Location& location, VariableId variable) {
  const auto found = location.key_variables.find(variable);
  return found != location.key_variables.end() && found->second;
}

// Whether `inner` is on the shard of each row of `outer` that it is evaluated for.
bool FollowsRowsOf(const Location& inner, const Location& outer) {
  return inner.IsSingleShard() && !inner.is_plain && inner.colocation_id == outer.colocation_id &&
         outer.key_variables.contains(GetHashedVariable(inner.keys[0].value));
}

bool HasKeyEquality(const Location& left, const Location& right, const ExpressionList& conditions) {
  return std::any_of(conditions.begin(), conditions.end(), [&](const ExpressionPtr& condition) {
    if (!IsNativeEquality(*condition)) return false;
    const VariableId first = GetHashedVariable(condition->arguments[0]);
    const VariableId second = GetHashedVariable(condition->arguments[1]);
    return (left.key_variables.contains(first) && right.key_variables.contains(second)) ||
           (left.key_variables.contains(second) && right.key_variables.contains(first));
  });
}

bool KeyReadsAny(const Location& location, const VariableSet& variables) {
  return location.IsSingleShard() && !location.is_plain &&
         Intersects(GetFreeVariables(*location.keys[0].value), variables);
}

// Adds `operand`, which is not on shards, to `location`.
Location AddUnsharded(Location location, const Location& operand, bool is_correlated) {
  if (location.kind == kAnywhere) {
    location.needs_coordinator |= operand.needs_coordinator;
    location.may_differ |= operand.may_differ;
    location.is_large |= operand.is_large;
    return location;
  }
  const bool would_differ = operand.may_differ && !is_correlated && !location.IsSingleShard();
  if (operand.needs_coordinator || operand.is_large || would_differ) return {kNowhere};
  return location;
}

// Evaluates `unsharded` rows, which exist on every shard, on the one shard of `shard`.
Location Pin(const Location& unsharded, Location shard) {
  if (!shard.IsSingleShard()) return {kNowhere};
  shard.is_pinned = true;
  return AddUnsharded(std::move(shard), unsharded, false);
}

void MakeKeysNullable(Location* location) {
  for (auto& entry : location->key_variables) entry.second = false;
}

bool HasExactPartitionKey(const Location& location, const Expression& call) {
  for (size_t i = call.clauses.GetPartitionIndex(); i < call.clauses.GetSortIndex(); ++i) {
    if (IsExactKey(location, GetHashedVariable(call.arguments[i]))) return true;
  }
  return false;
}

// The key variables among `definitions`, which read rows at `location`.
std::map<VariableId, bool> FindDefinedKeys(const std::vector<Definition>& definitions,
                                           const Location& location) {
  std::map<VariableId, bool> keys;
  for (const Definition& definition : definitions) {
    const auto found = location.key_variables.find(GetHashedVariable(definition.expression));
    if (found != location.key_variables.end()) keys[definition.variable] = found->second;
  }
  return keys;
}

// `location`, with each key variable in `from` replaced by its counterpart in `to`.
Location RenameKeys(Location location, const std::vector<VariableId>& from,
                    const std::vector<VariableId>& to) {
  std::map<VariableId, bool> keys;
  for (size_t i = 0; i < from.size(); ++i) {
    const auto found = location.key_variables.find(from[i]);
    if (found != location.key_variables.end()) keys[to[i]] = found->second;
  }
  location.key_variables = std::move(keys);
  return location;
}

}  // namespace

bool IsStableValue(const Expression& value) {
  return !ContainsNode(value, [](const Expression& node) {
    return GetNodeVolatility(node) == types::Volatility::kVolatile ||
           (node.relation != nullptr && !node.relation->IsStep());
  });
}

bool IsEvaluatedPerRow(const Relation& operand) {
  const Relation& source = operand.kind == Kind::kFilter ? *operand.children[0] : operand;
  return IsCorrelated(operand) || (source.is_inner_loop && IsVolatile(source));
}

Location GetTableLocation(const catalog::Table& table) {
  if (table.kind() == catalog::TABLE_REFERENCE) return {};
  Location location{.kind = kShards,
                    .colocation_id = table.colocation_id(),
                    .is_plain = table.kind() == catalog::TABLE_PLAIN};
  if (!location.is_plain) {
    location.key_type = GetColumnType(*catalog::FindColumn(table, table.distribution_column_id()));
  }
  return location;
}

bool Locator::HaveSameShard(const Location& left, const Location& right) const {
  return left.IsSingleShard() && right.IsSingleShard() &&
         left.colocation_id == right.colocation_id &&
         (left.is_plain || context_->AreEqual(*left.keys[0].value, *right.keys[0].value));
}

bool Locator::MayMissLockingQuery(const Location& step, const Location& operand) const {
  return operand.has_locking_query && !HaveSameShard(step, operand);
}

Location Locator::LocateTable(const Relation& scan) const {
  const catalog::Table& table = *scan.table;
  Location location = GetTableLocation(table);
  if (table.kind() == catalog::TABLE_DISTRIBUTED) {
    location.key_variables[scan.variables[GetColumnIndex(table, table.distribution_column_id())]] =
        true;
  }
  return location;
}

Location Locator::JoinShards(const Location& left, const Location& right,
                             const ExpressionList& conditions) const {
  if (left.colocation_id != right.colocation_id) return {kNowhere};
  Location result = left;
  if (FollowsRowsOf(left, right)) {
    result = right;
  } else if (!FollowsRowsOf(right, left)) {
    if (!HasKeyEquality(left, right, conditions) && !HaveSameShard(left, right)) return {kNowhere};
    PreferKeys(right.keys, &result);
    if (MayMissLockingQuery(result, right)) return {kNowhere};
    result.is_pinned |= right.is_pinned;
  }
  result.has_locking_query = left.has_locking_query || right.has_locking_query;
  result.key_variables.insert(left.key_variables.begin(), left.key_variables.end());
  result.key_variables.insert(right.key_variables.begin(), right.key_variables.end());
  return result;
}

std::vector<JoinComponent> Locator::FindComponents(const Relation& join) const {
  std::vector<JoinComponent> components;
  for (size_t i = 0; i < join.children.size(); ++i) {
    const Location& location = join.children[i]->location;
    if (location.kind != kShards) continue;
    JoinComponent component{location, {i}};
    for (size_t j = 0; j < components.size();) {
      Location joined = JoinShards(components[j].location, component.location, join.conditions);
      if (joined.kind == kNowhere) {
        ++j;
        continue;
      }
      component.location = std::move(joined);
      const std::vector<size_t>& indexes = components[j].child_indexes;
      component.child_indexes.insert(component.child_indexes.end(), indexes.begin(), indexes.end());
      components.erase(components.begin() + static_cast<ptrdiff_t>(j));
      j = 0;
    }
    std::sort(component.child_indexes.begin(), component.child_indexes.end());
    components.push_back(std::move(component));
  }
  return components;
}

Location Locator::LocateInnerJoin(const Relation& join) const {
  const std::vector<JoinComponent> components = FindComponents(join);
  if (components.size() > 1) return {kNowhere};
  Location location = components.empty() ? Location() : components[0].location;
  if (KeyReadsAny(location, GetOutputVariables(join))) return {kNowhere};
  RestrictKeys(join, &location);
  for (const RelationPtr& child : join.children) {
    if (child->location.kind != kAnywhere) continue;
    location = AddUnsharded(std::move(location), child->location, IsEvaluatedPerRow(*child));
  }
  return location;
}

Location Locator::LocateOuterJoin(const Relation& join) const {
  Location left = join.children[0]->location;
  Location right = join.children[1]->location;
  const bool is_full = join.kind == Kind::kFullJoin;
  MakeKeysNullable(&right);
  if (is_full) MakeKeysNullable(&left);
  if (right.kind == kAnywhere) {
    if (is_full && left.kind == kShards) return Pin(right, left);
    return AddUnsharded(left, right, IsCorrelated(*join.children[1]));
  }
  if (!FollowsRowsOf(right, left) && KeyReadsAny(right, GetOutputVariables(*join.children[0]))) {
    return {kNowhere};
  }
  if (left.kind == kAnywhere) return Pin(left, right);
  if (HaveSameShard(left, right)) {
    left.is_pinned |= right.is_pinned;
  } else if (!FollowsRowsOf(right, left)) {
    if (left.colocation_id != right.colocation_id || right.is_pinned ||
        !HasKeyEquality(left, right, join.conditions) || (is_full && left.is_pinned) ||
        MayMissLockingQuery(left, right)) {
      return {kNowhere};
    }
    if (is_full) left.keys.clear();
  }
  left.has_locking_query |= right.has_locking_query;
  left.key_variables.merge(right.key_variables);
  return left;
}

Location Locator::LocateSetOperation(const Relation& operation) const {
  Location unsharded;
  std::vector<Location> sharded;
  for (size_t i = 0; i < operation.children.size(); ++i) {
    const Location& location = operation.children[i]->location;
    if (location.kind == kAnywhere) {
      unsharded = AddUnsharded(std::move(unsharded), location, false);
    } else {
      sharded.push_back(RenameKeys(location, operation.child_outputs[i], operation.variables));
    }
  }
  if (sharded.empty()) return unsharded;
  Location result = sharded[0];
  bool has_one_shard = result.IsSingleShard();
  bool is_restricted = !result.keys.empty();
  std::vector<ShardKey> keys = result.keys;
  for (size_t i = 1; i < sharded.size(); ++i) {
    const Location& other = sharded[i];
    if (other.colocation_id != result.colocation_id) return {kNowhere};
    has_one_shard = has_one_shard && HaveSameShard(result, other);
    is_restricted &= !other.keys.empty();
    keys.insert(keys.end(), other.keys.begin(), other.keys.end());
    result.is_pinned |= other.is_pinned;
    std::erase_if(result.key_variables,
                  [&](const auto& entry) { return !other.key_variables.contains(entry.first); });
    for (auto& entry : result.key_variables) entry.second &= IsExactKey(other, entry.first);
  }
  const bool is_recursive = operation.kind == Kind::kRecursiveUnion;
  if (sharded.size() < operation.children.size() || is_recursive) {
    result.key_variables.clear();
    return has_one_shard ? Pin(unsharded, result) : Location{kNowhere};
  }
  if (has_one_shard) return result;
  const bool has_exact_key = std::any_of(result.key_variables.begin(), result.key_variables.end(),
                                         [](const auto& entry) { return entry.second; });
  if (result.is_pinned || (!operation.keeps_duplicates && !has_exact_key)) return {kNowhere};
  result.keys.clear();
  if (is_restricted && !IsCorrelated(operation)) result.keys = std::move(keys);
  return result;
}

Location Locator::LocateSource(const Relation& relation) const {
  switch (relation.kind) {
    case Kind::kTable:
      return LocateTable(relation);
    case Kind::kCommonTable: {
      const CommonTable& table = *relation.common_table;
      return RenameKeys(table.body->location, table.outputs, relation.variables);
    }
    case Kind::kInnerJoin:
      return LocateInnerJoin(relation);
    case Kind::kLeftJoin:
    case Kind::kFullJoin:
      return LocateOuterJoin(relation);
    case Kind::kUnion:
    case Kind::kIntersect:
    case Kind::kExcept:
    case Kind::kRecursiveUnion:
      return LocateSetOperation(relation);
    case Kind::kFilter: {
      Location location = relation.children[0]->location;
      RestrictKeys(relation, &location);
      return location;
    }
    default:
      return relation.children.empty() ? Location() : relation.children[0]->location;
  }
}

Location Locator::AddSubquery(Location source, const Relation& relation,
                              const Expression& subquery) const {
  Location inner = subquery.relation->location;
  if (source.kind == kNowhere) return source;
  if (inner.kind == kAnywhere) {
    if (subquery.relation->IsStep()) inner.is_large = false;
    return AddUnsharded(std::move(source), inner, IsCorrelated(*subquery.relation));
  }
  if (source.kind == kAnywhere) {
    VariableSet local_variables;
    for (const RelationPtr& child : relation.children)
      local_variables.merge(GetOutputVariables(*child));
    if (KeyReadsAny(inner, local_variables)) return {kNowhere};
    inner.key_variables.clear();
    return Pin(source, inner);
  }
  if (FollowsRowsOf(inner, source)) return source;
  if (HaveSameShard(source, inner)) {
    // On another shard the subquery has another value, which may raise an error.
    source.is_pinned = true;
    return source;
  }
  // As a whole condition, `key IN (SELECT key ...)` needs only the rows of the same shard.
  const bool is_conjunct =
      (relation.kind == Kind::kFilter || relation.kind == Kind::kInnerJoin) &&
      std::any_of(relation.conditions.begin(), relation.conditions.end(),
                  [&](const ExpressionPtr& condition) { return condition.get() == &subquery; });
  if (subquery.kind != Expression::Kind::kInSubquery || !is_conjunct || inner.is_pinned ||
      inner.colocation_id != source.colocation_id) {
    return {kNowhere};
  }
  for (size_t i = 0; i < subquery.outputs.size(); ++i) {
    if (source.key_variables.contains(GetHashedVariable(subquery.arguments[i])) &&
        inner.key_variables.contains(subquery.outputs[i])) {
      if (!IsCorrelated(*subquery.relation)) PreferKeys(inner.keys, &source);
      return MayMissLockingQuery(source, inner) ? Location{kNowhere} : source;
    }
  }
  return {kNowhere};
}

Location Locator::ApplyOperator(Location source, const Relation& relation) const {
  const bool reduces_rows = relation.kind == Kind::kAggregate || relation.limit != nullptr;
  if (source.kind == kAnywhere) {
    // The reduced rows may go to shards, once a coordinator step has computed them.
    source.needs_coordinator |= source.is_large && reduces_rows;
    source.is_large &= !reduces_rows;
    source.may_differ |= relation.kind == Kind::kOrder || relation.kind == Kind::kWindow;
    return source;
  }
  bool is_local = true;  // Whether each result row depends on the rows of one shard.
  if (relation.kind == Kind::kCompute) {
    source.key_variables.merge(FindDefinedKeys(relation.definitions, source));
  } else if (relation.kind == Kind::kAggregate) {
    source.key_variables = FindDefinedKeys(relation.keys, source);
    source.is_pinned |= relation.keys.empty();
    is_local = std::any_of(source.key_variables.begin(), source.key_variables.end(),
                           [](const auto& entry) { return entry.second; });
  } else if (relation.kind == Kind::kWindow) {
    for (const Definition& definition : relation.definitions) {
      is_local &= HasExactPartitionKey(source, *definition.expression);
    }
  } else if (relation.kind == Kind::kOrder) {
    is_local = false;
  }
  return is_local || source.IsSingleShard() ? source : Location{kNowhere};
}

Location Locator::Locate(const Relation& relation) const {
  if (relation.IsStep()) {
    const Location& source = relation.children[0]->location;
    const bool is_whole_table = source.kind == kShards && !source.is_plain && source.keys.empty();
    return {.is_large = relation.kind != Kind::kWrite && (is_whole_table || source.is_large)};
  }
  Location location = LocateSource(relation);
  for (const Expression* subquery : GetSubqueries(relation)) {
    location = AddSubquery(std::move(location), relation, *subquery);
  }
  for (const Expression* expression : GetExpressions(relation)) {
    if (ContainsNode(*expression, IsHostNode)) {
      location = AddUnsharded(std::move(location), {.needs_coordinator = true}, false);
    }
    if (location.kind == kAnywhere && !location.may_differ)
      location.may_differ = IsVolatile(*expression);
  }
  return location.kind == kNowhere ? location : ApplyOperator(std::move(location), relation);
}

}  // namespace kintsugi::sql
