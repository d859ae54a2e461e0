#include <algorithm>

#include "sql/planner/distributor.h"

// Operators that run in two levels: on each shard, and then over the shards' results.
namespace kintsugi::sql {
namespace {

bool CanRunOnShards(const Relation& relation, const Locator& locator) {
  Relation probe{.kind = Relation::Kind::kCompute, .children = relation.children};
  for (const ExpressionPtr* slot : GetExpressionSlots(const_cast<Relation*>(&relation))) {
    probe.definitions.push_back({0, *slot});
  }
  return relation.children[0]->location.kind == Location::Kind::kShards &&
         locator.Locate(probe).kind == Location::Kind::kShards && !IsCorrelated(relation);
}

// The shards' part has no key variables and is read only through a gather.
RelationPtr PlaceOnShards(Relation partial) {
  partial.location = partial.children[0]->location;
  partial.location.key_variables.clear();
  partial.is_located = true;
  return MakeRelation(std::move(partial));
}

// Returns the operators from `rows` down to the input of its innermost set-returning calls, or none
// if it has no such calls, or if that input lacks one of `keys`.
std::vector<Relation*> FindSetCallPath(Relation* rows, const std::vector<OrderKey>& keys) {
  const bool has_set_calls = rows->kind == Relation::Kind::kInnerJoin && rows->conditions.empty() &&
                             std::ranges::all_of(rows->children.begin() + 1, rows->children.end(),
                                                 &Relation::is_inner_loop);
  if (!has_set_calls && rows->kind != Relation::Kind::kCompute) return {};
  Relation* const input = rows->children[0].get();
  const VariableSet variables = GetOutputVariables(*input);
  const auto is_input_key = [&](const OrderKey& key) {
    return Includes(variables, GetFreeVariables(*key.expression));
  };
  if (!std::ranges::all_of(keys, is_input_key)) return {};
  std::vector<Relation*> path = FindSetCallPath(input, keys);
  if (path.empty() && has_set_calls) path = {input};
  if (!path.empty()) path.insert(path.begin(), rows);
  return path;
}

}  // namespace

void Distributor::SplitAggregation(Relation* aggregation) {
  if (!CanRunOnShards(*aggregation, locator_)) return;
  const Location& source = aggregation->children[0]->location;
  Relation partial{.kind = Relation::Kind::kAggregate,
                   .children = aggregation->children,
                   .keys = aggregation->keys};
  // Equal values of the distribution column are on one shard, so each shard can count its own,
  // unless another DISTINCT aggregate splits the shard's groups.
  const bool splits_groups =
      std::any_of(aggregation->definitions.begin(), aggregation->definitions.end(),
                  [&](const Definition& definition) {
                    const Expression& call = *definition.expression;
                    return call.clauses.is_distinct &&
                           (call.call.function->name != "count" ||
                            !source.key_variables.contains(GetHashedVariable(call.arguments[0])));
                  });
  std::vector<Definition> combined;
  for (const Definition& definition : aggregation->definitions) {
    Expression call = *definition.expression;
    if (call.kind != Expression::Kind::kAggregate) return;
    const std::optional<types::AggregateSplit> split =
        call.clauses.sort_orders.empty() ? types::SplitAggregate(call.call) : std::nullopt;
    if (call.clauses.is_distinct && splits_groups) {
      // The shards return each distinct combination of the arguments.
      for (ExpressionPtr& argument : call.arguments) {
        if (argument->kind == Expression::Kind::kConstant) continue;
        argument = context_->MakeReference(context_->AddDefinition(argument, &partial.keys));
      }
    } else if (split) {
      call.call = split->partial;
      call.type = split->partial.result_type;
      const VariableId state = context_->AddDefinition(MakeExpression(call), &partial.definitions);
      call = {.kind = Expression::Kind::kAggregate,
              .type = definition.expression->type,
              .arguments = {context_->MakeReference(state)},
              .call = split->combine,
              .clauses = {.argument_count = 1}};
    } else {
      return;
    }
    combined.push_back({definition.variable, MakeExpression(std::move(call))});
  }
  if (partial.keys.empty() &&
      std::any_of(combined.begin(), combined.end(),
                  [](const Definition& item) { return item.expression->clauses.is_distinct; })) {
    return;  // An empty shard would return a row for the constant arguments.
  }
  for (Definition& key : aggregation->keys) key.expression = context_->MakeReference(key.variable);
  aggregation->definitions = std::move(combined);
  aggregation->children = {PlaceOnShards(std::move(partial))};
}

Status Distributor::SplitOrder(Relation* order) {
  if (order->limit == nullptr) return {};
  // Each shard would evaluate the calls for its own first rows.
  const std::vector<Relation*> path = FindSetCallPath(order->children[0].get(), order->order_keys);
  if (!path.empty() && !order->order_keys.empty() && !IsCorrelated(*order) &&
      path.back()->location.kind == Location::Kind::kShards) {
    context_->needs_fallback = true;
    if (context_->is_fallback) {
      for (Relation* node : path) node->is_located = node == path.back();
      Gather(path.back());
      return Distribute(path.front());
    }
  }
  if (!CanRunOnShards(*order, locator_)) return {};
  order->children = {PlaceOnShards({.kind = Relation::Kind::kOrder,
                                    .children = order->children,
                                    .order_keys = order->order_keys,
                                    .limit = order->limit,
                                    .offset = order->offset,
                                    .keeps_offset_rows = true})};
  return {};
}

}  // namespace kintsugi::sql
