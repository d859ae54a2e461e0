#include "sql/planner/key_restriction.h"

#include <algorithm>

#include "sql/planner/location.h"

namespace kintsugi::sql {
namespace {

using Kind = Expression::Kind;

bool IsKeyVariable(const ExpressionPtr& expression, const Location& location) {
  return location.key_variables.contains(GetHashedVariable(expression)) &&
         AreKeyTypesCompatible(expression->type.oid, location.key_type.oid);
}

bool IsExactKeyVariable(const ExpressionPtr& expression, const Location& location) {
  return IsKeyVariable(expression, location) &&
         location.key_variables.at(GetHashedVariable(expression));
}

bool IsCorrelatedKey(const ShardKey& key) {
  return key.rows == nullptr && !GetFreeVariables(*key.value).empty();
}

// Lower is better. A key from an outer query is best, because it lets the two run together.
int GetRank(const std::vector<ShardKey>& keys) {
  if (keys.empty()) return 4;
  if (keys[0].rows != nullptr) return 3;
  if (keys.size() > 1 || keys[0].is_array) return 2;
  return IsCorrelatedKey(keys[0]) ? 0 : 1;
}

class KeyFinder {
 public:
  KeyFinder(const Location& location, VariableSet local_variables)
      : location_(location), local_variables_(std::move(local_variables)) {}

  // Returns keys that cover every row for which `condition` is true, or none.
  std::vector<ShardKey> FindKeys(const Expression& condition) const {
    const ExpressionList& arguments = condition.arguments;
    std::vector<ShardKey> keys;
    if (condition.kind == Kind::kAnd) {
      for (const ExpressionPtr& argument : arguments) {
        std::vector<ShardKey> candidates = FindKeys(*argument);
        if (argument->kind == Kind::kIn || argument->kind == Kind::kAnyElement) {
          for (ShardKey& key : candidates) key.list_condition = argument;
        }
        if (GetRank(candidates) < GetRank(keys)) keys = std::move(candidates);
      }
    } else if (condition.kind == Kind::kOr) {
      for (const ExpressionPtr& argument : arguments) {
        const std::vector<ShardKey> alternatives = FindKeys(*argument);
        if (alternatives.empty()) return {};
        keys.insert(keys.end(), alternatives.begin(), alternatives.end());
      }
    } else if (IsNativeEquality(condition)) {
      for (size_t i = 0; i < 2 && keys.empty(); ++i) {
        if (IsKeyVariable(arguments[i], location_)) AddKey(arguments[1 - i], false, &keys);
      }
    } else if (condition.kind == Kind::kNotDistinct && arguments[1]->kind == Kind::kOnce &&
               IsExactKeyVariable(arguments[0], location_)) {
      AddKey(arguments[1], false, &keys);  // The value of a global index's entry, or NULL.
    } else if (condition.kind == Kind::kIn && IsKeyVariable(arguments[0], location_)) {
      for (size_t i = 1; i < arguments.size(); ++i) {
        if (!AddKey(arguments[i], false, &keys)) return {};
      }
    } else if (condition.kind == Kind::kAnyElement && condition.call.function->comparison == "=" &&
               IsKeyVariable(arguments[0], location_)) {
      AddKey(arguments[1], true, &keys);
    }
    const bool is_single = keys.size() == 1 && !keys[0].is_array;
    if (!is_single && std::any_of(keys.begin(), keys.end(), IsCorrelatedKey)) return {};
    return keys;
  }

 private:
  bool AddKey(const ExpressionPtr& value, bool is_array, std::vector<ShardKey>* keys) const {
    const types::Oid type = is_array ? types::GetElementType(value->type.oid) : value->type.oid;
    if (!AreKeyTypesCompatible(type, location_.key_type.oid) || !IsStableValue(*value) ||
        Intersects(GetFreeVariables(*value), local_variables_)) {
      return false;
    }
    keys->push_back({.value = StripHashPreservingCasts(value), .is_array = is_array});
    return true;
  }

  const Location& location_;
  const VariableSet local_variables_;
};

bool CanSupplyKeys(const Relation& rows, const Expression& value, const Location& location) {
  return rows.location.kind == Location::Kind::kAnywhere && !rows.location.is_large &&
         AreKeyTypesCompatible(value.type.oid, location.key_type.oid) &&
         types::GetArrayType(value.type.oid) != types::oid::kInvalid && !IsCorrelated(rows);
}

}  // namespace

void PreferKeys(const std::vector<ShardKey>& keys, Location* location) {
  // Operators below may already rely on the one shard, or must lock rows on all of theirs.
  if (location->IsSingleShard() || location->has_locking_query) return;
  if (GetRank(keys) < GetRank(location->keys)) location->keys = keys;
}

bool IsLongKeyList(const ExpressionPtr& condition, const Location& location) {
  // A shard searches for fewer keys faster than it reads an input.
  constexpr size_t kMinKeyCount = 6;
  const std::vector<ShardKey>& keys = location.keys;
  const auto is_listed = [&](const ShardKey& key) { return key.list_condition == condition; };
  // The keys omit such a cast, and so would omit its error.
  const auto may_overflow = [](const Expression& node) {
    return node.kind == Kind::kCast && IsIntegerType(node.type.oid) &&
           node.type.oid != types::oid::kInt8;
  };
  return !keys.empty() && (keys.size() >= kMinKeyCount || keys[0].is_array) &&
         std::ranges::all_of(keys, is_listed) && !ContainsNode(*condition, may_overflow);
}

ShardKey FindKeyRows(const Expression& condition, const Relation& relation,
                     const Location& location) {
  const ExpressionList& arguments = condition.arguments;
  if (condition.kind == Kind::kInSubquery) {
    for (size_t i = 0; i < arguments.size(); ++i) {
      const ExpressionPtr value = MakeVariable(condition.outputs[i], arguments[i]->type.oid);
      if (IsKeyVariable(arguments[i], location) &&
          CanSupplyKeys(*condition.relation, *value, location)) {
        // Integers of any width are gathered as the widest.
        const bool is_integer = IsIntegerType(value->type.oid);
        return {.value = is_integer ? MakeVariable(value->id, types::oid::kInt8) : value,
                .rows = condition.relation};
      }
    }
  }
  if (!IsNativeEquality(condition) || relation.kind != Relation::Kind::kInnerJoin) return {};
  for (size_t i = 0; i < 2; ++i) {
    const ExpressionPtr& value = StripHashPreservingCasts(arguments[1 - i]);
    if (!IsKeyVariable(arguments[i], location) || value->kind != Kind::kVariable) continue;
    for (const RelationPtr& child : relation.children) {
      if (GetOutputVariables(*child).contains(value->id) &&
          CanSupplyKeys(*child, *value, location)) {
        return {.value = value, .rows = child};
      }
    }
  }
  return {};
}

void RestrictKeys(const Relation& relation, Location* location) {
  if (location->kind != Location::Kind::kShards || location->IsSingleShard()) return;
  const KeyFinder finder(*location, GetOutputVariables(relation));
  const Expression conjunction{.kind = Kind::kAnd, .arguments = relation.conditions};
  PreferKeys(finder.FindKeys(conjunction), location);
  for (const ExpressionPtr& condition : relation.conditions) {
    if (!location->keys.empty()) return;
    const ShardKey key = FindKeyRows(*condition, relation, *location);
    if (key.rows != nullptr && key.rows->IsStep()) location->keys = {key};
  }
}

}  // namespace kintsugi::sql
