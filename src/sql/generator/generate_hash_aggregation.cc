// See types/registry/hash_aggregation.h.

#include <fmt/format.h>

#include <algorithm>

#include "sql/generator/access_paths.h"
#include "sql/generator/sql_generator.h"
#include "types/registry/hash_aggregation.h"

namespace kintsugi::sql {
namespace {

bool IsHashableCall(const Definition& definition) {
  const Expression& call = *definition.expression;
  return call.kind == Expression::Kind::kAggregate && !call.clauses.is_distinct &&
         call.clauses.sort_orders.empty() && types::IsHashableAggregate(call.call);
}

bool IsHashableKey(const Definition& key) {
  return types::IsHashableGroupKey(key.expression->type.oid);
}

}  // namespace

bool SqlGenerator::ShouldAggregateByHash(const Relation& relation) const {
  // The statement has one hash table for the relation, so executions must not overlap.
  const bool runs_once = with_entries_.size() == 1 && work_table_names_.empty();
  return relation.kind == Relation::Kind::kAggregate && runs_once && write_ == nullptr &&
         relation.keys.size() > relation.dependent_key_count &&
         relation.keys.size() + relation.definitions.size() <= types::kMaxHashedColumnCount &&
         std::ranges::all_of(relation.keys, IsHashableKey) &&
         std::ranges::all_of(relation.definitions, IsHashableCall) && !IsCorrelated(relation) &&
         GroupsManyUnorderedRows(relation, /*may_stop_early=*/conditional_depth_ > 0);
}

SqlGenerator::Block SqlGenerator::BuildHashAggregation(const Relation& relation) {
  Block input = BuildOpen(*relation.children[0]);
  std::vector<VariableId> variables;
  std::vector<std::string> input_texts;
  std::vector<std::string> columns;
  const auto add_column = [&](VariableId variable, std::string sql) {
    variables.push_back(variable);
    input_texts.push_back(std::move(sql));
    columns.push_back(fmt::format("c{}", variables.size()));
  };
  for (const Definition& key : relation.keys) add_column(key.variable, Render(key.expression));
  const std::vector<std::string> keys = columns;
  std::vector<std::string> sorted_results = keys;
  std::vector<types::ResolvedCall> calls;
  for (const Definition& definition : relation.definitions) {
    if (!relation.used_variables.contains(definition.variable)) continue;
    const Expression& call = *definition.expression;
    const size_t argument_count = call.clauses.argument_count;
    std::string argument = argument_count == 0 ? "1" : Render(call.arguments[0]);
    if (call.clauses.has_filter) {
      argument = fmt::format("CASE WHEN {} THEN {} END",
                             Render(call.arguments[argument_count], Usage::kFilter), argument);
    }
    add_column(definition.variable, std::move(argument));
    calls.push_back(call.call);
    if (argument_count == 0) {
      sorted_results.push_back(fmt::format("count({})", columns.back()));
    } else {
      sorted_results.push_back(types::RenderAggregate(call.call, {&columns.back(), 1}, {}));
    }
  }
  // The filter must see each joined row once, and only after all conditions.
  AddFence(&input.limit);
  const std::string input_name = AddWithEntry(RenderSelect(input, input_texts), columns.size());
  const size_t table_number = ++name_count_;
  const std::string filter =
      types::RenderHashFilter(table_number, keys, calls, std::span(columns).subspan(keys.size()));
  std::string fence;
  AddFence(&fence);
  const std::string select =
      fmt::format("SELECT {} FROM {} WHERE {} GROUP BY {} UNION ALL SELECT {} FROM {} LIMIT {}",
                  fmt::join(sorted_results, ", "), input_name, filter, fmt::join(keys, ", "),
                  fmt::join(columns, ", "), types::RenderHashedGroups(table_number), fence);
  return BindColumns(AddWithEntry(select, columns.size()), variables);
}

}  // namespace kintsugi::sql
