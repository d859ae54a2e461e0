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

void Distributor::SplitOrder(Relation* order) {
  if (order->limit == nullptr || !CanRunOnShards(*order, locator_)) return;
  order->children = {PlaceOnShards({.kind = Relation::Kind::kOrder,
                                    .children = order->children,
                                    .order_keys = order->order_keys,
                                    .limit = order->limit,
                                    .offset = order->offset,
                                    .keeps_offset_rows = true})};
}

}  // namespace kintsugi::sql
