#include "sql/binder/grouping.h"

#include <algorithm>

#include "sql/tree/table_layout.h"

namespace kintsugi::sql {
namespace {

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
        const ExpressionPtr value =
            filter == nullptr ? argument
                              : MakeExpression(Expression::Kind::kCase, argument->type,
                                               {filter, argument, MakeNull(argument->type)});
        reference = context->MakeReference(context->AddDefinition(value, &values));
      }
      argument = reference;
    }
    call.expression = ReplaceArguments(call.expression, std::move(arguments));
  }
  return MakeCompute(MakeCompute(std::move(rows), std::move(filters)), std::move(values));
}

}  // namespace

Grouping::Grouping(const Scope& scope, const ExpressionList& keys, StatementContext* context)
    : scope_(scope), context_(context) {
  for (const ExpressionPtr& key : keys) {
    if (key->kind != Expression::Kind::kVariable || !scope.input_variables.contains(key->id)) {
      context->AddDefinition(key, &keys_);
    } else if (!IsKey(key->id)) {
      keys_.push_back({key->id, key});
    }
  }
}

bool Grouping::IsKey(VariableId variable) const {
  return std::any_of(keys_.begin(), keys_.end(),
                     [&](const Definition& key) { return key.variable == variable; });
}

bool Grouping::HasGroupedPrimaryKey(const Relation& scan) const {
  if (scan.table == nullptr || catalog::FindPrimaryKey(*scan.table) == nullptr) return false;
  const std::vector<size_t> indexes = GetIdentityIndexes(*scan.table);
  return std::all_of(indexes.begin(), indexes.end(),
                     [&](size_t index) { return IsKey(scan.variables[index]); });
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
  if (expression->relation != nullptr) {
    for (const VariableId variable : GetFreeVariables(*expression->relation)) {
      RETURN_IF_ERROR(CheckVariable(variable));
    }
  }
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
  ASSIGN_OR_RETURN(ExpressionPtr result, RewriteNode(expression));
  rewritten_.emplace_back(expression, result);
  return result;
}

RelationPtr Grouping::MakeAggregation(RelationPtr child) const {
  // A volatile key must have the same value when it is compared and when it is returned.
  std::vector<Definition> keys = keys_;
  std::vector<Definition> volatile_keys;
  for (Definition& key : keys) {
    if (!IsVolatile(*key.expression)) continue;
    volatile_keys.push_back(key);
    key.expression = context_->MakeReference(key.variable);
  }
  std::vector<Definition> calls = scope_.aggregates;
  child = ExtractVolatileArguments(std::move(child), &calls, context_);
  return MakeRelation({.kind = Relation::Kind::kAggregate,
                       .children = {MakeCompute(std::move(child), std::move(volatile_keys))},
                       .keys = std::move(keys),
                       .dependent_key_count = determining_tables_.size(),
                       .definitions = std::move(calls)});
}

}  // namespace kintsugi::sql
