#include "sql/binder/grouping.h"

#include <algorithm>
#include <optional>
#include <span>

#include "catalog/global_indexes.h"
#include "sql/binder/literal_constraints.h"
#include "sql/tree/table_layout.h"

namespace kintsugi::sql {
namespace {

constexpr std::string_view kGroupingCallName = "GROUPING";

bool IsGroupingCall(const Definition& call) { return call.expression->text == kGroupingCallName; }

ExpressionPtr MakeSetIndex(size_t index) {
  return MakeInteger(types::oid::kInt4, static_cast<int64_t>(index));
}

// Returns nullopt unless shards can in turn divide the partial call.
std::optional<types::AggregateSplit> FindRepeatableSplit(const Expression& call) {
  if (call.clauses.is_distinct || !call.clauses.sort_orders.empty()) return std::nullopt;
  std::optional<types::AggregateSplit> split = types::SplitAggregate(call.call);
  return split && types::SplitAggregate(split->partial) ? split : std::nullopt;
}

// An exact average is the quotient of a sum and a count, which FindRepeatableSplit accepts. Returns
// the definitions of the averages that it has replaced in `*calls`.
std::vector<Definition> ExpandAverages(std::vector<Definition>* calls, StatementContext* context) {
  std::vector<Definition> averages;
  for (const Definition& definition : std::exchange(*calls, {})) {
    const Expression& call = *definition.expression;
    if (call.call.function->name != "avg" || call.type.oid != types::oid::kNumeric) {
      calls->push_back(definition);
      continue;
    }
    const auto add_call = [&](std::string_view name) {
      Expression part = call;
      part.call = MakeAggregateCall(name, {call.arguments[0]})->call;
      part.type = part.call.result_type;
      return MakeCast(context->MakeReference(context->AddDefinition(MakeExpression(part), calls)),
                      types::oid::kNumeric, types::CoercionContext::kImplicit);
    };
    // The sum is NULL where the count is 0.
    const ExpressionPtr sum = add_call("sum");
    averages.push_back({definition.variable, MakeOperatorCall("/", sum, add_call("count"))});
  }
  return averages;
}

// Computes the volatile arguments of `calls` above `rows`. SQLite would evaluate an argument again
// as a sort key, and only once for equal calls.
RelationPtr ExtractVolatileArguments(RelationPtr rows, std::vector<Definition>* calls,
                                     StatementContext* context) {
  std::vector<Definition> filters;
  std::vector<Definition> values;
  for (Definition& call : *calls) {
    if (!IsVolatile(*call.expression)) continue;
    const CallClauses& clauses = call.expression->clauses;
    ExpressionList arguments = call.expression->arguments;
    ExpressionPtr filter;
    if (clauses.has_filter) {
      ExpressionPtr& condition = arguments[clauses.argument_count];
      filter = condition = context->MakeReference(context->AddDefinition(condition, &filters));
    }
    std::map<ExpressionPtr, ExpressionPtr> references;
    for (ExpressionPtr& argument : arguments) {
      if (!IsVolatile(*argument)) continue;
      ExpressionPtr& reference = references[argument];
      if (reference == nullptr) {
        ExpressionPtr value = argument;
        if (filter != nullptr) {
          value = MakeExpression(Expression::Kind::kCase, argument->type,
                                 {filter, argument, MakeNull(argument->type)});
        }
        reference = context->MakeReference(context->AddDefinition(value, &values));
      }
      argument = reference;
    }
    call.expression = ReplaceArguments(call.expression, std::move(arguments));
  }
  return MakeCompute(MakeCompute(std::move(rows), std::move(filters)), std::move(values));
}

}  // namespace

ExpressionPtr MakeGroupingCall(ExpressionList arguments) {
  return MakeExpression({.kind = Expression::Kind::kHostCall,
                         .type = types::oid::kInt4,
                         .arguments = std::move(arguments),
                         .text = std::string(kGroupingCallName)});
}

Grouping::Grouping(const Scope& scope, const ExpressionList& keys, std::vector<GroupingSet> sets,
                   VariableMap equal_calls, StatementContext* context)
    : scope_(scope),
      context_(context),
      sets_(std::move(sets)),
      equal_calls_(std::move(equal_calls)),
      listed_key_count_(keys.size()) {
  if (sets_.size() > 1) set_index_ = context->AddVariable(types::oid::kInt4);
  for (size_t i = 0; i < keys.size(); ++i) {
    const ExpressionPtr& key = keys[i];
    if (key->kind != Expression::Kind::kVariable || !scope.input_variables.contains(key->id) ||
        !IsInAllSets(i)) {
      context->AddDefinition(key, &keys_);
    } else if (!IsKey(key->id)) {
      keys_.push_back({key->id, key});
    }
    if (set_index_ != 0) ReadConstants(*key, context);
  }
}

bool Grouping::IsInAllSets(size_t key_index) const {
  return key_index >= listed_key_count_ || std::ranges::all_of(sets_, [&](const GroupingSet& set) {
           return set.contains(key_index);
         });
}

bool Grouping::IsKey(VariableId variable) const {
  return std::any_of(keys_.begin(), keys_.end(),
                     [&](const Definition& key) { return key.variable == variable; });
}

ExpressionList Grouping::ListDependentColumns() const {
  ExpressionList columns;
  for (const Definition& key : std::span(keys_).last(determining_tables_.size()))
    columns.push_back(key.expression);
  return columns;
}

bool Grouping::HasGroupedPrimaryKey(const Relation& scan) const {
  const catalog::Index* index =
      scan.table != nullptr ? catalog::FindDeclaredPrimaryKey(*scan.table) : nullptr;
  return index != nullptr &&
         std::ranges::all_of(catalog::GetDeclaredKeys(*index), [&](const catalog::IndexKey* key) {
           return IsKey(scan.variables[GetColumnIndex(*scan.table, key->column_id())]);
         });
}

Status Grouping::CheckVariable(VariableId variable) {
  if (!scope_.input_variables.contains(variable) || IsKey(variable)) return {};
  std::string name;
  for (const ScopeItem& item : scope_.items) {
    for (const NamedValue& column : item.columns) {
      if (column.value->kind != Expression::Kind::kVariable || column.value->id != variable)
        continue;
      if (item.definition != nullptr && !item.definition->has_query() &&
          HasGroupedPrimaryKey(*item.relation)) {
        keys_.push_back({variable, column.value});
        determining_tables_.push_back(item.relation->table);
        return {};
      }
      if (name.empty()) name = item.name + "." + column.name;
    }
  }
  return MakeError(
      sqlstate::kGroupingError,
      "column \"{}\" must appear in the GROUP BY clause or be used in an aggregate function", name);
}

// Unlike the subquery's own expressions, these may equal a key.
Status Grouping::RewriteMovedOperands(Relation* subquery) {
  Status status;
  const std::function<ExpressionPtr(const ExpressionPtr&)> rewrite =
      [&](const ExpressionPtr& node) {
        if (!scope_.moved_operands.contains(node)) return MapArguments(node, rewrite);
        const Result<ExpressionPtr> rewritten = Rewrite(node);
        if (status.ok()) status = rewritten.status();
        return rewritten.ok() ? *rewritten : node;
      };
  // The binder compares the operands at the top of the subquery, below at most an aggregation.
  Relation* rows =
      subquery->kind == Relation::Kind::kAggregate ? subquery->children[0].get() : subquery;
  for (Definition& definition : rows->definitions)
    definition.expression = rewrite(definition.expression);
  return status;
}

Status Grouping::RewriteSubquery(const RelationPtr& subquery) {
  if (!scope_.moved_operands.empty()) RETURN_IF_ERROR(RewriteMovedOperands(subquery.get()));
  // A column that some sets lack has a new variable.
  const auto find_key = [&](const ExpressionPtr& variable) {
    const auto key = std::ranges::find_if(keys_, [&](const Definition& candidate) {
      return candidate.expression->kind == Expression::Kind::kVariable &&
             candidate.expression->id == variable->id;
    });
    return key == keys_.end() ? variable : context_->MakeReference(key->variable);
  };
  if (set_index_ != 0) {
    MapVariables(
        MakeExpression(
            {.kind = Expression::Kind::kExists, .type = types::oid::kBool, .relation = subquery}),
        find_key);
  }
  for (const VariableId variable : GetFreeVariables(*subquery))
    RETURN_IF_ERROR(CheckVariable(variable));
  return {};
}

Result<ExpressionPtr> Grouping::RewriteNode(const ExpressionPtr& expression) {
  for (const Definition& key : keys_) {
    const bool is_same_node = key.expression == expression;
    if (is_same_node || (expression->kind != Expression::Kind::kConstant &&
                         expression->type.oid != types::oid::kUnknown &&
                         context_->AreEqual(*key.expression, *expression))) {
      return context_->MakeReference(key.variable);
    }
  }
  if (expression->kind == Expression::Kind::kVariable)
    RETURN_IF_ERROR(CheckVariable(expression->id));
  if (expression->relation != nullptr) RETURN_IF_ERROR(RewriteSubquery(expression->relation));
  Status status;
  ExpressionPtr result = MapArguments(expression, [&](const ExpressionPtr& argument) {
    if (!status.ok()) return argument;
    const Result<ExpressionPtr> rewritten = RewriteNode(argument);
    status = rewritten.status();
    return rewritten.ok() ? *rewritten : argument;
  });
  RETURN_IF_ERROR(status);
  return result;
}

Result<ExpressionPtr> Grouping::Rewrite(const ExpressionPtr& expression) {
  for (const auto& pair : rewritten_) {
    if (pair.first == expression) return pair.second;
  }
  // With other literals, an expression could equal a key, and so be NULL where its columns are not.
  const auto is_computed = [](const Definition& key) { return !key.expression->arguments.empty(); };
  if (set_index_ != 0 && std::ranges::any_of(keys_, is_computed))
    ReadConstants(*expression, context_);
  ASSIGN_OR_RETURN(ExpressionPtr result, RewriteNode(ReplaceVariables(expression, equal_calls_)));
  rewritten_.emplace_back(expression, result);
  return result;
}

Result<ExpressionPtr> Grouping::EvaluateGroupingCall(const Expression& call) {
  std::vector<int64_t> masks(sets_.size());
  const auto listed_end = keys_.end() - std::ssize(determining_tables_);
  for (const ExpressionPtr& argument : call.arguments) {
    const auto key = std::find_if(keys_.begin(), listed_end, [&](const Definition& candidate) {
      return context_->AreEqual(*candidate.expression, *argument);
    });
    if (key == listed_end) {
      return MakeError(
          sqlstate::kGroupingError,
          "arguments to GROUPING must be grouping expressions of the associated query level");
    }
    for (size_t i = 0; i < sets_.size(); ++i)
      masks[i] = 2 * masks[i] + (sets_[i].contains(key - keys_.begin()) ? 0 : 1);
  }
  if (set_index_ == 0) return MakeInteger(types::oid::kInt4, 0);
  ExpressionList cases = {context_->MakeReference(set_index_)};
  for (size_t i = 0; i < masks.size(); ++i) {
    if (i + 1 < masks.size()) cases.push_back(MakeSetIndex(i));
    cases.push_back(MakeInteger(types::oid::kInt4, masks[i]));
  }
  return MakeExpression(Expression::Kind::kSimpleCase, types::oid::kInt4, std::move(cases));
}

RelationPtr Grouping::MakeSetList(const std::vector<size_t>& set_indexes,
                                  VariableId variable) const {
  Relation list{.kind = Relation::Kind::kValues, .variables = {variable}};
  for (const size_t index : set_indexes) list.rows.push_back({MakeSetIndex(index)});
  return MakeRelation(std::move(list));
}

// An empty set has a group even if there are no rows. A FULL JOIN would aggregate the rows twice.
RelationPtr Grouping::AddEmptyGroups(RelationPtr aggregation,
                                     const std::vector<size_t>& set_indexes) {
  std::vector<Definition> results;
  // The aggregation gets a new variable for each result that has a default.
  const auto add_default = [&](Definition* definition, const ExpressionPtr& value) {
    const VariableId own = context_->AddVariable(value->type);
    results.push_back({std::exchange(definition->variable, own),
                       MakeExpression(Expression::Kind::kCoalesce, value->type,
                                      {context_->MakeReference(own), value})});
  };
  const VariableId empty_set_index = context_->AddVariable(types::oid::kInt4);
  add_default(aggregation->keys.data(), context_->MakeReference(empty_set_index));
  const ExpressionPtr has_no_rows =
      MakeIsNull(context_->MakeReference(aggregation->keys[0].variable));
  for (Definition& call : aggregation->definitions) {
    // All other aggregates of no rows are NULL.
    const std::string& name = call.expression->call.function->name;
    if (name == "count" || name == "$sum_counts")
      add_default(&call, MakeInteger(types::oid::kInt8, 0));
  }
  RelationPtr rows = MakeJoin(Relation::Kind::kLeftJoin,
                              MakeSetList({0}, context_->AddVariable(types::oid::kInt4)),
                              std::move(aggregation), {});
  rows = MakeJoin(Relation::Kind::kLeftJoin, std::move(rows),
                  MakeSetList(set_indexes, empty_set_index), {has_no_rows});
  return MakeCompute(std::move(rows), std::move(results));
}

// If one set has all keys, its groups are part of the result, and so are few enough to be the input
// of all sets. Each row is then aggregated once instead of once for each set.
void Grouping::AggregateFinestGroups(Relation* aggregation) {
  const auto has_all_keys = [&](const GroupingSet& set) { return set.size() == listed_key_count_; };
  const auto is_splittable = [](const Definition& call) {
    return FindRepeatableSplit(*call.expression).has_value();
  };
  if (std::ranges::none_of(sets_, has_all_keys) || listed_key_count_ == 0 ||
      !std::ranges::all_of(aggregation->definitions, is_splittable)) {
    return;
  }
  Relation groups{.kind = Relation::Kind::kAggregate,
                  .children = aggregation->children,
                  .dependent_key_count = aggregation->dependent_key_count};
  const VariableSet inputs = GetOutputVariables(*groups.children[0]);
  for (Definition& key : aggregation->keys) {
    if (inputs.contains(key.expression->id)) {
      groups.keys.push_back({key.expression->id, key.expression});
    } else {
      key.expression =
          context_->MakeReference(context_->AddDefinition(key.expression, &groups.keys));
    }
  }
  for (Definition& definition : aggregation->definitions) {
    Expression partial = *definition.expression;
    const types::AggregateSplit split = *FindRepeatableSplit(partial);
    partial.call = split.partial;
    partial.type = split.partial.result_type;
    const VariableId state = context_->AddDefinition(MakeExpression(partial), &groups.definitions);
    definition.expression = MakeExpression({.kind = Expression::Kind::kAggregate,
                                            .type = definition.expression->type,
                                            .arguments = {context_->MakeReference(state)},
                                            .call = split.combine,
                                            .clauses = {.argument_count = 1}});
  }
  aggregation->children = {MakeRelation(std::move(groups))};
}

RelationPtr Grouping::AggregateSets(Relation aggregation) {
  const ExpressionPtr set_index = context_->MakeReference(context_->AddVariable(types::oid::kInt4));
  std::vector<Definition> values;
  for (Definition& key : aggregation.keys) {
    if (key.expression->kind != Expression::Kind::kVariable)
      key.expression = context_->MakeReference(context_->AddDefinition(key.expression, &values));
  }
  aggregation.children = {MakeCompute(aggregation.children[0], std::move(values))};
  std::vector<Definition> averages = ExpandAverages(&aggregation.definitions, context_);
  AggregateFinestGroups(&aggregation);
  for (size_t i = 0; i < aggregation.keys.size(); ++i) {
    ExpressionPtr& key = aggregation.keys[i].expression;
    if (IsInAllSets(i)) continue;
    ExpressionList test = {set_index};
    for (size_t index = 0; index < sets_.size(); ++index) {
      if (sets_[index].contains(i)) test.push_back(MakeSetIndex(index));
    }
    key = MakeExpression(Expression::Kind::kCase, key->type,
                         {MakeExpression(Expression::Kind::kIn, types::oid::kBool, std::move(test)),
                          key, MakeNull(key->type)});
  }
  aggregation.keys.insert(aggregation.keys.begin(), {set_index_, set_index});
  std::vector<size_t> all_indexes;
  std::vector<size_t> empty_indexes;
  for (size_t index = 0; index < sets_.size(); ++index) {
    all_indexes.push_back(index);
    if (sets_[index].empty()) empty_indexes.push_back(index);
  }
  const RelationPtr set_list = MakeSetList(all_indexes, set_index->id);
  set_list->is_inner_loop = true;
  RelationPtr& rows = aggregation.children[0];
  rows = MakeJoin(Relation::Kind::kInnerJoin, rows, set_list, {});
  const RelationPtr groups = MakeRelation(std::move(aggregation));
  return MakeCompute(empty_indexes.empty() ? groups : AddEmptyGroups(groups, empty_indexes),
                     std::move(averages));
}

Result<RelationPtr> Grouping::MakeAggregation(RelationPtr child) {
  Relation aggregation{.kind = Relation::Kind::kAggregate,
                       .keys = keys_,
                       .dependent_key_count = determining_tables_.size()};
  std::vector<Definition> masks;
  for (const Definition& call : scope_.aggregates) {
    (IsGroupingCall(call) ? masks : aggregation.definitions).push_back(call);
  }
  for (Definition& mask : masks) {
    ASSIGN_OR_RETURN(mask.expression, EvaluateGroupingCall(*mask.expression));
  }
  child = ExtractVolatileArguments(std::move(child), &aggregation.definitions, context_);
  // A volatile key must have the same value when it is compared and when it is returned.
  std::vector<Definition> volatile_keys;
  for (Definition& key : aggregation.keys) {
    if (set_index_ != 0 || !IsVolatile(*key.expression)) continue;
    volatile_keys.push_back(key);
    key.expression = context_->MakeReference(key.variable);
  }
  aggregation.children = {MakeCompute(std::move(child), std::move(volatile_keys))};
  return MakeCompute(set_index_ != 0 ? AggregateSets(std::move(aggregation))
                                     : MakeRelation(std::move(aggregation)),
                     std::move(masks));
}

}  // namespace kintsugi::sql
