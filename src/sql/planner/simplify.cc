#include <algorithm>

#include "sql/planner/disjunctions.h"
#include "sql/planner/normalize.h"
#include "sql/tree/constant.h"
#include "types/array.h"

namespace kintsugi::sql {
namespace {

using Kind = Expression::Kind;
namespace oid = types::oid;

bool IsConstant(const ExpressionPtr& expression) { return expression->kind == Kind::kConstant; }

// An infinite timestamp has no time of day.
bool MayReturnNull(const Expression& cast) {
  const types::Oid source = cast.arguments[0]->type.oid;
  return cast.type.oid == oid::kTime && (source == oid::kTimestamp || source == oid::kTimestamptz);
}

// A window, and the shards' part of a DISTINCT aggregate, evaluate the arguments before FILTER.
ExpressionPtr GuardFilteredArguments(const ExpressionPtr& call) {
  const CallClauses& clauses = call->clauses;
  if (!clauses.has_filter || (call->kind != Kind::kWindow && !clauses.is_distinct)) return call;
  const ExpressionPtr& filter = call->arguments[clauses.argument_count];
  if (IsVolatile(*filter)) return call;
  ExpressionList arguments = call->arguments;
  // The sort keys of a DISTINCT aggregate repeat its arguments.
  const size_t count = clauses.is_distinct ? arguments.size() : clauses.argument_count;
  for (size_t i = 0; i < count; ++i) {
    ExpressionPtr& value = arguments[i];
    if (i == clauses.argument_count || (value->arguments.empty() && value->relation == nullptr))
      continue;
    value = MakeExpression(Kind::kCase, value->type, {filter, value, MakeNull(value->type)});
  }
  return ReplaceArguments(call, std::move(arguments));
}

// Like PostgreSQL, EXISTS evaluates no select list, DISTINCT or ORDER BY.
ExpressionPtr SimplifyExists(const ExpressionPtr& exists) {
  // A query with a locking clause keeps its order, and locks its first row.
  if (exists->relation->ends_locking_query && !IsCorrelated(*exists->relation)) {
    InsertParent(Relation::Kind::kOrder, exists->relation.get());
    exists->relation->limit = MakeInteger(oid::kInt8, 1);
  }
  const auto keeps_emptiness = [](const Relation& rows) {
    if (rows.ends_locking_query) return false;
    if (rows.is_select_item) {
      return !ContainsRelation(*rows.children[0], [](const Relation& node) {
        return node.kind == Relation::Kind::kAggregate || node.kind == Relation::Kind::kWindow;
      });
    }
    return rows.kind == Relation::Kind::kCompute ||
           (rows.kind == Relation::Kind::kOrder && !rows.limit && !rows.offset) ||
           (rows.kind == Relation::Kind::kAggregate && !rows.keys.empty());
  };
  if (!keeps_emptiness(*exists->relation)) return exists;
  Expression simplified = *exists;
  while (keeps_emptiness(*simplified.relation)) {
    simplified.relation = simplified.relation->children[0];
  }
  simplified.outputs.clear();
  return MakeExpression(std::move(simplified));
}

class Simplifier {
 public:
  explicit Simplifier(StatementContext* context) : context_(context) {}

  Result<ExpressionPtr> Simplify(const ExpressionPtr& expression) {
    switch (expression->kind) {
      case Kind::kAnd:
      case Kind::kOr:
        return SimplifyLogical(expression);
      case Kind::kCase:
        return SimplifyCase(expression);
      case Kind::kCoalesce:
        return SimplifyCoalesce(expression);
      case Kind::kExists:
        if (const ExpressionPtr exists = SimplifyExists(expression); exists != expression) {
          return Simplify(exists);
        }
        break;
      case Kind::kAnyElement:
      case Kind::kAllElements:
        if (const ExpressionPtr list = ConvertToInList(*expression)) return Simplify(list);
        break;
      default:
        break;
    }
    if (expression->relation != nullptr) RETURN_IF_ERROR(Simplify(expression->relation.get()));
    ASSIGN_OR_RETURN(const ExpressionPtr node, SimplifyArguments(expression));
    return Fold(GuardFilteredArguments(node));
  }

  Status Simplify(Relation* relation) {
    if (!visited_.insert(relation).second) return {};
    if (relation->kind == Relation::Kind::kCommonTable) {
      const CommonTable& table = *relation->common_table;
      RETURN_IF_ERROR(Simplify(table.body.get()));
      if (table.reference_count <= 1 && !IsMaterialized(table)) InlineCommonTable(relation);
      return {};
    }
    // A node that several slots share must stay shared.
    std::map<ExpressionPtr, ExpressionPtr> simplified;
    for (ExpressionPtr* slot : GetExpressionSlots(relation)) {
      if ((*slot)->arguments.empty() && (*slot)->relation == nullptr) continue;
      ExpressionPtr& result = simplified[*slot];
      if (result == nullptr) {
        ASSIGN_OR_RETURN(result,
                         *slot == relation->function ? SimplifyArguments(*slot) : Simplify(*slot));
      }
      *slot = result;
    }
    for (ExpressionPtr& condition : relation->conditions) {
      condition = FactorDisjunctions(condition, context_);
    }
    for (const RelationPtr& child : relation->children) RETURN_IF_ERROR(Simplify(child.get()));
    if (relation->kind == Relation::Kind::kOrder && relation->limit != nullptr &&
        relation->order_keys.empty()) {
      InlineLimitedLockingQuery(relation->children[0].get());
    }
    if (relation->kind == Relation::Kind::kValues && relation->rows.size() > 1) {
      ExtractColumnCasts(relation);
    }
    return {};
  }

 private:
  Result<ExpressionPtr> SimplifyArguments(const ExpressionPtr& expression) {
    ExpressionList arguments;
    for (const ExpressionPtr& argument : expression->arguments) {
      ASSIGN_OR_RETURN(arguments.emplace_back(), Simplify(argument));
    }
    return ReplaceArguments(expression, std::move(arguments));
  }

  bool IsNullConstant(const ExpressionPtr& expression) {
    if (!IsConstant(expression)) return false;
    // A literal is not NULL in any instance of a template, and neither are most casts of one.
    const Expression* source = expression.get();
    while (source->origin != nullptr && source->origin->kind == Kind::kCast &&
           !MayReturnNull(*source->origin)) {
      source = source->origin->arguments[0].get();
    }
    return source->literal_index < 0 && context_->ReadConstant(*source).is_null();
  }

  Result<ExpressionPtr> Fold(const ExpressionPtr& node) {
    const ExpressionList& arguments = node->arguments;
    const bool are_constant = std::all_of(arguments.begin(), arguments.end(), IsConstant);
    if (node->kind == Kind::kIsNull && are_constant)
      return MakeBoolean(IsNullConstant(arguments[0]));
    if (node->kind == Kind::kNot && are_constant) {
      const types::Value& value = context_->ReadConstant(*arguments[0]);
      return value.is_null() ? arguments[0] : MakeBoolean(value.integer() == 0);
    }
    if (node->kind != Kind::kCall && node->kind != Kind::kCast) return node;
    if (node->kind == Kind::kCast || node->call.function->is_strict) {
      for (const ExpressionPtr& argument : arguments) {
        if (IsConstant(argument) && argument->value.is_null() && IsNullConstant(argument)) {
          return MakeNull(node->type);
        }
      }
    }
    if (!are_constant || IsHostNode(*node) ||
        GetNodeVolatility(*node) != types::Volatility::kImmutable) {
      return node;
    }
    if (node->kind == Kind::kCast && types::PrintsFloat(arguments[0]->type.oid, node->type.oid)) {
      return node;
    }
    return FoldNode(node, {}, context_);
  }

  Result<ExpressionPtr> SimplifyLogical(const ExpressionPtr& expression) {
    const bool deciding_value = expression->kind == Kind::kOr;
    ExpressionList arguments;
    for (const ExpressionPtr& original : expression->arguments) {
      ASSIGN_OR_RETURN(ExpressionPtr argument, Simplify(original));
      if (!IsConstant(argument) || context_->ReadConstant(*argument).is_null()) {
        arguments.push_back(std::move(argument));
      } else if ((argument->value.integer() != 0) == deciding_value) {
        return MakeBoolean(deciding_value);
      }
    }
    if (arguments.empty()) return MakeBoolean(!deciding_value);
    return deciding_value ? MakeOr(std::move(arguments)) : MakeAnd(std::move(arguments));
  }

  Result<ExpressionPtr> SimplifyCase(const ExpressionPtr& expression) {
    ExpressionList arguments;
    ExpressionPtr default_result = expression->arguments.back();
    for (size_t i = 0; i + 1 < expression->arguments.size(); i += 2) {
      ASSIGN_OR_RETURN(ExpressionPtr condition, Simplify(expression->arguments[i]));
      if (!IsConstant(condition)) {
        arguments.push_back(std::move(condition));
        ASSIGN_OR_RETURN(arguments.emplace_back(), Simplify(expression->arguments[i + 1]));
      } else if (context_->ReadConstant(*condition) == types::Value::Boolean(true)) {
        default_result = expression->arguments[i + 1];
        break;
      }
    }
    ASSIGN_OR_RETURN(arguments.emplace_back(), Simplify(default_result));
    if (arguments.size() == 1) return arguments[0];
    return ReplaceArguments(expression, std::move(arguments));
  }

  Result<ExpressionPtr> SimplifyCoalesce(const ExpressionPtr& expression) {
    ExpressionList arguments;
    for (const ExpressionPtr& original : expression->arguments) {
      ASSIGN_OR_RETURN(const ExpressionPtr argument, Simplify(original));
      if (IsNullConstant(argument)) continue;
      arguments.push_back(argument);
      if (IsConstant(argument)) break;
    }
    if (arguments.empty()) return MakeNull(expression->type);
    if (arguments.size() == 1) return arguments[0];
    return ReplaceArguments(expression, std::move(arguments));
  }

  // Returns the IN list that equals = ANY or <> ALL of known elements, or null.
  static ExpressionPtr ConvertToInList(const Expression& expression) {
    const bool is_any = expression.kind == Kind::kAnyElement;
    if (expression.call.function->comparison != (is_any ? "=" : "<>")) return nullptr;
    const Expression& array = *expression.arguments[1];
    ExpressionList arguments = {expression.arguments[0]};
    if (array.kind == Kind::kCall && array.call.function->name == "array") {
      arguments.insert(arguments.end(), array.arguments.begin(), array.arguments.end());
    } else if (array.kind == Kind::kConstant && !array.DependsOnLiteral() &&
               !array.value.is_null()) {
      for (const types::ValueView element : types::DecodeArray(array.value).elements) {
        arguments.push_back(MakeConstant(expression.call.argument_types[1], types::Value(element)));
      }
    }
    if (arguments.size() == 1) return nullptr;
    const ExpressionPtr list = MakeExpression(Kind::kIn, oid::kBool, std::move(arguments));
    return is_any ? list : MakeNot(list);
  }

  // PostgreSQL reads, and so locks, only those rows of a WITH query that a LIMIT needs. No
  // condition can move into the query through that LIMIT.
  void InlineLimitedLockingQuery(Relation* rows) {
    while (rows->kind == Relation::Kind::kCompute) rows = rows->children[0].get();
    const CommonTable* table = rows->common_table.get();
    if (table != nullptr && table->reference_count == 1 && table->body->ends_locking_query &&
        !IsVolatile(*table->body)) {
      InlineCommonTable(rows);
    }
  }

  void InlineCommonTable(Relation* reference) {
    const std::shared_ptr<CommonTable> table = reference->common_table;
    for (Relation* relation : ListRelations(table->body.get())) relation->is_in_common_table = true;
    std::vector<Definition> renamings;
    for (size_t i = 0; i < table->outputs.size(); ++i) {
      renamings.push_back({reference->variables[i], context_->MakeReference(table->outputs[i])});
    }
    *reference = {.kind = Relation::Kind::kCompute,
                  .children = {table->body},
                  .definitions = std::move(renamings)};
  }

  // Moves a cast that all of a column's values share above the rows, which can then be an input.
  void ExtractColumnCasts(Relation* values) {
    std::vector<Definition> casts;
    for (size_t i = 0; i < values->variables.size(); ++i) {
      ExpressionPtr cast;
      const auto is_uniform = [&](const ExpressionList& row) {
        const Expression& value = *row[i];
        // Testing a value that is not NULL would tie the template to its literals.
        if (value.kind != Kind::kCast) return value.value.is_null() && IsNullConstant(row[i]);
        if (cast == nullptr) cast = row[i];
        return value.type == cast->type && value.coercion == cast->coercion &&
               value.arguments[0]->type == cast->arguments[0]->type;
      };
      if (!std::all_of(values->rows.begin(), values->rows.end(), is_uniform) || !cast) continue;
      for (ExpressionList& row : values->rows) {
        if (row[i]->kind == Kind::kCast) row[i] = ExpressionPtr(row[i]->arguments[0]);
      }
      const VariableId source = context_->AddVariable(cast->arguments[0]->type);
      casts.push_back(
          {values->variables[i], ReplaceArguments(cast, {context_->MakeReference(source)})});
      values->variables[i] = source;
    }
    if (casts.empty()) return;
    InsertParent(Relation::Kind::kCompute, values);
    values->definitions = std::move(casts);
  }

  StatementContext* const context_;
  std::set<const Relation*> visited_;
};

}  // namespace

Result<ExpressionPtr> SimplifyExpression(const ExpressionPtr& expression,
                                         StatementContext* context) {
  return Simplifier(context).Simplify(expression);
}

Status SimplifyRelation(Relation* root, StatementContext* context) {
  return Simplifier(context).Simplify(root);
}

}  // namespace kintsugi::sql
