// Finds the unique index that the target of ON CONFLICT names.

#include <algorithm>

#include "catalog/global_indexes.h"
#include "sql/binder/binder.h"
#include "sql/binder/write_target.h"
#include "sql/syntax_tree.h"
#include "sql/table_expression.h"
#include "sql/tree/implication.h"

namespace kintsugi::sql {
namespace {

using pg_query::Node;

constexpr std::string_view kNoArbiterMessage =
    "there is no unique or exclusion constraint matching the ON CONFLICT specification";

// An index whose keys are those of the target.
struct Candidate {
  const catalog::Index* index = nullptr;
  ExpressionPtr predicate;      // Null for a whole index.
  ExpressionList requirements;  // The conditions on parameters under which it is an arbiter.
};

// Compiles an expression of a conflict target as the index's definition was compiled.
Result<std::string> CompileIndexText(const Node& node, const catalog::Table& table,
                                     const std::string& table_name, TableExpressionKind kind,
                                     const catalog::NameResolver& names) {
  TableExpressionOptions options = MakeTableExpressionOptions(table, kind, names);
  options.table_name = table_name;
  ASSIGN_OR_RETURN(TableExpression expression, CompileTableExpression(node, options));
  return std::move(expression.sql);
}

// An index of an earlier version may store other text for the same expression.
std::string RecompileIndexText(const catalog::Expression& stored, const catalog::Table& table,
                               TableExpressionKind kind, const catalog::NameResolver& names) {
  const auto node = ParseExpression(stored.source());
  if (!node.ok()) return stored.sql();
  const Result<std::string> sql = CompileIndexText(**node, table, table.name(), kind, names);
  return sql.ok() ? *sql : stored.sql();
}

Result<const catalog::Index*> FindConstraintIndex(const pg_query::InferClause& node,
                                                  const catalog::Table& table) {
  const catalog::Constraint* constraint = catalog::FindConstraint(table, node.conname());
  if (constraint == nullptr) {
    return MakeError(sqlstate::kUndefinedObject,
                     "constraint \"{}\" for table \"{}\" does not exist", node.conname(),
                     table.name());
  }
  if (constraint->kind() != catalog::CONSTRAINT_PRIMARY_KEY &&
      constraint->kind() != catalog::CONSTRAINT_UNIQUE) {
    return MakeError(sqlstate::kWrongObjectType,
                     "constraint in ON CONFLICT clause has no associated index");
  }
  return catalog::FindIndex(table, constraint->index_id());
}

// The keys of a conflict target.
struct TargetKeys {
  std::set<std::string> texts;
  ExpressionList parameterized_values;  // Those that have no text until the statement runs.
};

using StoredExpressionBinder = std::function<ExpressionPtr(const catalog::Expression&)>;

// Returns the index if it has exactly `keys`, in any order.
std::optional<Candidate> MatchKeys(const catalog::Index& index, const catalog::Table& table,
                                   const TargetKeys& keys, const StoredExpressionBinder& bind,
                                   const catalog::NameResolver& names, StatementContext* context) {
  Candidate candidate{&index};
  std::set<std::string> texts;
  std::set<ExpressionPtr> matched_values;
  for (const catalog::IndexKey* key : catalog::GetDeclaredKeys(index)) {
    const std::string text = key->column_id() != 0
                                 ? RenderIndexKey(*key)
                                 : RecompileIndexText(key->expression(), table,
                                                      TableExpressionKind::kIndexExpression, names);
    if (keys.texts.contains(text)) {
      texts.insert(text);
      continue;
    }
    if (key->column_id() != 0 || keys.parameterized_values.empty()) return std::nullopt;
    const ExpressionPtr stored = bind(key->expression());
    const auto is_match = [&](const ExpressionPtr& value) {
      return stored != nullptr && MatchExpression(value, stored, context, &candidate.requirements);
    };
    auto value = std::ranges::find_if(keys.parameterized_values, [&](const ExpressionPtr& item) {
      return !matched_values.contains(item) && is_match(item);
    });
    if (value == keys.parameterized_values.end()) return std::nullopt;
    matched_values.insert(*value);
  }
  if (texts != keys.texts || matched_values.size() < keys.parameterized_values.size())
    return std::nullopt;
  return candidate;
}

// Every one of `arbiters` is an arbiter, but a shard takes only one. Returns the one that has the
// conflicts of all, or null.
const Candidate* FindWidestArbiter(const std::vector<Candidate>& arbiters,
                                   StatementContext* context) {
  const Candidate* widest = nullptr;
  for (const Candidate& candidate : arbiters) {
    const auto is_covered = [&](const Candidate& other) {
      ExpressionList requirements;
      // An index that matches for other values of the parameters is not covered.
      return &other == &candidate ||
             (candidate.requirements.empty() &&
              (candidate.predicate == nullptr ||
               (other.predicate != nullptr &&
                ImpliesCondition(other.predicate, candidate.predicate, context, &requirements))));
    };
    if (std::ranges::all_of(arbiters, is_covered) &&
        (widest == nullptr || candidate.index->are_nulls_equal())) {
      widest = &candidate;
    }
  }
  return widest;
}

// Whether `node` names a value that only the run of the statement supplies.
bool HasParameter(const Node& node, const catalog::Table& table) {
  const auto is_parameter = [&](const Node& item) {
    const NodeList& fields = item.column_ref().fields();
    // The variable of a function.
    return item.has_param_ref() || (fields.size() == 1 && fields[0].has_string() &&
                                    !catalog::FindColumn(table, fields[0].string().sval()));
  };
  bool has_parameter = is_parameter(node);
  VisitNodes(node, [&](const Node& item) { return !(has_parameter |= is_parameter(item)); });
  return has_parameter;
}

}  // namespace

Result<const catalog::Index*> Binder::InferArbiter(const pg_query::InferClause& node, Scope* outer,
                                                   WriteTarget* target) {
  const catalog::Table& table = *target->table;
  if (!node.conname().empty()) return FindConstraintIndex(node, table);
  Scope scope{.parent = outer};
  ScopeItem& row = scope.items.emplace_back(MakeTableItem(table, Relation::Kind::kTable));
  row.name = target->name;
  const auto bind_stored = [&](const catalog::Expression& stored) -> ExpressionPtr {
    const ExpressionPtr value = BindIndexExpression(stored, table, row.relation->variables);
    return value == nullptr ? nullptr : SimplifyTableExpression(value, context_);
  };

  TargetKeys keys;
  for (const Node& item : node.index_elems()) {
    const pg_query::IndexElem& element = item.index_elem();
    RETURN_IF_ERROR(CheckHandledFields(element, {"name", "expr"}));
    if (element.has_expr() && HasParameter(element.expr(), table)) {
      ASSIGN_OR_RETURN(const ExpressionPtr value,
                       BindExpression(element.expr(), {&scope, "index expressions"}));
      keys.parameterized_values.push_back(SimplifyTableExpression(value, context_));
    } else if (element.has_expr()) {
      ASSIGN_OR_RETURN(const std::string sql,
                       CompileIndexText(element.expr(), table, target->name,
                                        TableExpressionKind::kIndexExpression, options_.names));
      keys.texts.insert(sql);
    } else if (const catalog::Column* column = catalog::FindColumn(table, element.name())) {
      keys.texts.insert(catalog::GetPhysicalColumnName(column->id()));
    } else {
      return MakeError(sqlstate::kUndefinedColumn, "column \"{}\" does not exist", element.name());
    }
  }

  std::string condition_text;
  ExpressionPtr condition;
  if (node.has_where_clause()) {
    const bool has_parameter = HasParameter(node.where_clause(), table);
    if (!has_parameter) {
      ASSIGN_OR_RETURN(condition_text,
                       CompileIndexText(node.where_clause(), table, target->name,
                                        TableExpressionKind::kIndexPredicate, options_.names));
    }
    // Its literals choose the index, so they must not become parameters of a template.
    ++system_text_depth_;
    const Result<ExpressionPtr> bound =
        BindCondition(node.where_clause(), {&scope, "index predicates"});
    --system_text_depth_;
    if (has_parameter) RETURN_IF_ERROR(bound.status());
    condition = bound.ok() ? SimplifyTableExpression(*bound, context_) : MakeBoolean(true);
  }

  Status failure = MakeError(sqlstate::kInvalidColumnReference, "{}", kNoArbiterMessage);
  std::vector<Candidate> arbiters;
  for (const catalog::Index& index : table.indexes()) {
    if (!index.is_unique()) continue;
    std::optional<Candidate> candidate =
        MatchKeys(index, table, keys, bind_stored, options_.names, context_);
    if (!candidate) continue;
    if (!index.predicate().sql().empty()) {
      if (condition == nullptr) continue;
      failure = MakeUnsupportedError("an ON CONFLICT predicate that differs from the index's");
      candidate->predicate = bind_stored(index.predicate());
      if (RecompileIndexText(index.predicate(), table, TableExpressionKind::kIndexPredicate,
                             options_.names) == condition_text) {
        if (candidate->predicate == nullptr) candidate->predicate = MakeNull(types::oid::kBool);
      } else if (candidate->predicate == nullptr ||
                 !ImpliesCondition(condition, candidate->predicate, context_,
                                   &candidate->requirements)) {
        continue;
      }
    }
    arbiters.push_back(*std::move(candidate));
  }
  if (arbiters.empty()) return failure;
  const Candidate* arbiter = FindWidestArbiter(arbiters, context_);
  if (arbiter == nullptr)
    return MakeUnsupportedError("ON CONFLICT for several indexes of which none covers the others");
  if (!arbiter->requirements.empty()) {
    const ExpressionPtr mismatch =
        MakeRaise(types::oid::kBool, sqlstate::kInvalidColumnReference, kNoArbiterMessage);
    target->source =
        MakeFilter(target->source,
                   {MakeExpression(Expression::Kind::kCase, types::oid::kBool,
                                   {MakeAnd(arbiter->requirements), MakeBoolean(true), mismatch})});
  }
  return arbiter->index;
}

}  // namespace kintsugi::sql
