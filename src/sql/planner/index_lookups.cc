#include "sql/planner/index_lookups.h"

#include <algorithm>
#include <optional>

#include "catalog/global_indexes.h"
#include "sql/planner/key_guards.h"
#include "sql/planner/key_restriction.h"
#include "sql/planner/location.h"
#include "sql/planner/normalize.h"
#include "sql/tree/table_layout.h"

namespace kintsugi::sql {
namespace {

using Kind = Relation::Kind;

struct Lookup {
  const catalog::Index* index = nullptr;
  RelationPtr entries;  // The scan of the entry table.
  ExpressionList conditions;
  bool has_one_shard = false;
  bool is_unique = false;  // At most one entry matches.
};

// Returns the values to which the conditions of `filter` restrict `variable`, or none.
std::vector<ShardKey> FindValues(const Relation& filter, VariableId variable, types::Type type) {
  Location location{
      .kind = Location::Kind::kShards, .key_type = type, .key_variables = {{variable, true}}};
  RestrictKeys(filter, &location);
  return std::move(location.keys);
}

ExpressionPtr ReplaceExpression(const ExpressionPtr& expression, const Expression& old_value,
                                const ExpressionPtr& new_value, StatementContext* context) {
  if (context->AreEqual(*expression, old_value)) return new_value;
  return MapArguments(expression, [&](const ExpressionPtr& argument) {
    return ReplaceExpression(argument, old_value, new_value, context);
  });
}

// Whether each row of `relation` stems from a row of `filter`.
bool RequiresRowOf(const Relation& relation, const Relation& filter) {
  if (&relation == &filter) return true;
  const auto requires_row = [&](const RelationPtr& child) { return RequiresRowOf(*child, filter); };
  switch (relation.kind) {
    case Kind::kFilter:
    case Kind::kCompute:
    case Kind::kWindow:
    case Kind::kOrder:
    case Kind::kLeftJoin:
      return requires_row(relation.children[0]);
    case Kind::kAggregate:
      return !relation.keys.empty() && requires_row(relation.children[0]);
    case Kind::kWrite:
      return relation.write->command != Command::kInsert && requires_row(relation.children[0]);
    case Kind::kInnerJoin:
      return std::ranges::any_of(relation.children, requires_row);
    default:
      return false;
  }
}

class LookupPlanner {
 public:
  LookupPlanner(Relation* filter, const catalog::Catalog& catalog, StatementContext* context)
      : filter_(*filter),
        scan_(*filter->children[0]),
        table_(*scan_.table),
        catalog_(catalog),
        context_(context),
        distribution_value_(GetColumn(table_.distribution_column_id())) {}

  std::optional<Lookup> ChooseLookup() const {
    if (!FindValues(filter_, distribution_value_->id, distribution_value_->type).empty()) {
      return std::nullopt;
    }
    std::optional<Lookup> best;
    for (const catalog::Index& index : table_.indexes()) {
      if (!index.has_global() || index.global().state() != catalog::GlobalIndex::VALID) continue;
      std::optional<Lookup> lookup = MatchIndex(index);
      if (lookup && (!best || std::pair(lookup->is_unique, lookup->has_one_shard) >
                                  std::pair(best->is_unique, best->has_one_shard))) {
        best = std::move(lookup);
      }
    }
    return best;
  }

  // The filter keeps its other conditions, so an entry only has to lead to the row's shard.
  void Apply(const Lookup& lookup) {
    const VariableId output = lookup.entries->variables[lookup.entries->table->columns_size() - 1];
    // The one-time conditions may keep the evaluation of the key from failing.
    ExpressionList conditions = filter_.conditions;
    std::erase_if(conditions, [](const ExpressionPtr& item) { return !IsOneTimeCondition(*item); });
    conditions.insert(conditions.end(), lookup.conditions.begin(), lookup.conditions.end());
    RelationPtr rows = MakeFilter(lookup.entries, std::move(conditions));
    if (!lookup.is_unique) {
      filter_.conditions.push_back(MakeExpression({.kind = Expression::Kind::kInSubquery,
                                                   .type = types::oid::kBool,
                                                   .arguments = {distribution_value_},
                                                   .relation = MakeGather(std::move(rows)),
                                                   .outputs = {output}}));
      return;
    }
    const types::Type type = distribution_value_->type;
    const ExpressionPtr value =
        MakeExpression(Expression::Kind::kOnce, type,
                       {MakeExpression({.kind = Expression::Kind::kScalarSubquery,
                                        .type = type,
                                        .relation = MakeGather(std::move(rows)),
                                        .outputs = {output}})});
    filter_.conditions.push_back(MakeNotDistinct(distribution_value_, value));
  }

 private:
  static RelationPtr MakeGather(RelationPtr rows) {
    return MakeRelation({.kind = Kind::kGather, .children = {std::move(rows)}});
  }

  ExpressionPtr GetColumn(catalog::ColumnId id) const {
    return context_->MakeReference(scan_.variables[GetColumnIndex(table_, id)]);
  }

  bool IsNotNull(catalog::ColumnId id) const {
    return id != 0 && catalog::FindColumn(table_, id)->is_not_null();
  }

  // Returns an expression of `index` over the scan's variables, or null.
  ExpressionPtr FindIndexExpression(const catalog::Expression& expression) const {
    const auto entry = context_->index_expressions.find({scan_.variables[0], &expression});
    if (entry == context_->index_expressions.end()) return nullptr;
    const Result<ExpressionPtr> value = SimplifyExpression(entry->second, context_);
    return value.ok() ? *value : nullptr;
  }

  bool ImpliesPredicate(const catalog::Index& index) const {
    if (!index.has_predicate()) return true;
    const ExpressionPtr predicate = FindIndexExpression(index.predicate());
    if (predicate == nullptr) return false;
    ExpressionList conjuncts;
    AppendConjuncts(predicate, &conjuncts);
    return std::ranges::all_of(conjuncts, [&](const ExpressionPtr& conjunct) {
      return std::ranges::any_of(filter_.conditions, [&](const ExpressionPtr& condition) {
        return context_->AreEqual(*condition, *conjunct) || RejectsNull(*condition, *conjunct);
      });
    });
  }

  // Whether `test` is "x IS NOT NULL", and `condition` compares that x.
  bool RejectsNull(const Expression& condition, const Expression& test) const {
    if (test.kind != Expression::Kind::kNot ||
        test.arguments[0]->kind != Expression::Kind::kIsNull) {
      return false;
    }
    const VariableId variable = GetHashedVariable(test.arguments[0]->arguments[0]);
    return variable != 0 &&
           (IsNativeEquality(condition) || condition.kind == Expression::Kind::kIn) &&
           GetHashedVariable(condition.arguments[0]) == variable;
  }

  // Adds the conditions that list values of `key`, whose column in the entry table is `variable`.
  // Returns their lowest number of values, where an array counts as many, or 0.
  size_t MatchKey(const catalog::IndexKey& key, VariableId variable, Lookup* lookup) const {
    const ExpressionPtr value =
        key.column_id() != 0 ? GetColumn(key.column_id()) : FindIndexExpression(key.expression());
    if (value == nullptr) return 0;
    const ExpressionPtr column = context_->MakeReference(variable);
    size_t value_count = 0;
    for (const ExpressionPtr& original : filter_.conditions) {
      if (ContainsSubquery(*original) || IsVolatile(*original)) continue;
      const ExpressionPtr condition = ReplaceExpression(original, *value, column, context_);
      if (GetFreeVariables(*condition) != VariableSet{variable}) continue;
      const std::vector<ShardKey> values =
          FindValues(*MakeFilter(lookup->entries, {condition}), variable, column->type);
      // NULL keys have no entry.
      if (values.empty() || ContainsNode(*condition, [](const Expression& node) {
            return node.kind == Expression::Kind::kNotDistinct;
          })) {
        continue;
      }
      lookup->conditions.push_back(condition);
      const size_t count = values[0].is_array ? SIZE_MAX : values.size();
      value_count = value_count == 0 ? count : std::min(value_count, count);
    }
    return value_count;
  }

  std::optional<Lookup> MatchIndex(const catalog::Index& index) const {
    const catalog::Table& entry_table = *catalog_.FindTable(index.global().entry_table_id());
    Lookup lookup{.index = &index,
                  .entries = MakeRelation({.kind = Kind::kTable, .table = &entry_table}),
                  .is_unique = index.is_unique()};
    for (const catalog::Column& column : entry_table.columns()) {
      lookup.entries->variables.push_back(context_->AddVariable(GetColumnType(column)));
    }
    lookup.entries->variables.push_back(context_->AddVariable(types::oid::kInt8));
    const size_t key_count = index.is_unique() ? catalog::GetDeclaredKeys(index).size() : 1;
    for (size_t i = 0; i < key_count; ++i) {
      const catalog::IndexKey& key = index.keys(static_cast<int>(i));
      const size_t value_count = MatchKey(key, lookup.entries->variables[i], &lookup);
      if (value_count == 0 && (i == 0 || !IsNotNull(key.column_id()))) return std::nullopt;
      if (i == 0) lookup.has_one_shard = value_count == 1;
      lookup.is_unique &= value_count == 1;
    }
    // IN does not match a NULL distribution value.
    if (!lookup.is_unique && !IsNotNull(table_.distribution_column_id())) return std::nullopt;
    if (!ImpliesPredicate(index)) return std::nullopt;
    return lookup;
  }

  Relation& filter_;
  const Relation& scan_;
  const catalog::Table& table_;
  const catalog::Catalog& catalog_;
  StatementContext* const context_;
  const ExpressionPtr distribution_value_;
};

}  // namespace

bool AddIndexLookups(Relation* root, const catalog::Catalog& catalog, StatementContext* context,
                     Plan* plan) {
  bool requires_unique_row = false;
  for (Relation* filter : ListRelations(root)) {
    if (filter->kind != Kind::kFilter) continue;
    const Relation& scan = *filter->children[0];
    if (scan.kind != Kind::kTable || scan.is_read_first || !catalog::HasGlobalIndex(*scan.table) ||
        catalog.FindGroup(scan.table->colocation_id())->shard_count() == 1) {
      continue;
    }
    LookupPlanner planner(filter, catalog, context);
    const std::optional<Lookup> lookup = planner.ChooseLookup();
    if (!lookup) continue;
    planner.Apply(*lookup);
    requires_unique_row |= lookup->is_unique && RequiresRowOf(*root, *filter);
    const TableId entry_table_id = lookup->entries->table->id();
    if (std::ranges::count(plan->tables, entry_table_id, &TableAccess::table_id) == 0) {
      plan->tables.push_back({.table_id = entry_table_id});
    }
  }
  return requires_unique_row;
}

bool HasUniqueLookupSteps(const Plan& plan) {
  if (plan.steps.size() < 2) return false;
  const size_t entry_index = plan.steps.size() - 2;
  const auto has_one_key = [](const Step& step) {
    return step.route == Route::kKeys && step.keys.size() == 1 && !step.keys[0].is_array &&
           step.inputs.empty() && step.reference_table_ids.empty();
  };
  const auto is_computation = [](const Step& step) {
    return step.route == Route::kCoordinator && step.reference_table_ids.empty();
  };
  const Step& last_step = plan.steps.back();
  return std::ranges::all_of(std::span(plan.steps).first(entry_index), is_computation) &&
         has_one_key(plan.steps[entry_index]) && plan.steps[entry_index].global_index_id != 0 &&
         has_one_key(last_step) && last_step.keys[0].value.index == entry_index &&
         last_step.keys[0].value.kind == ValueSource::Kind::kStepResult;
}

const Expression* FindEntrySubquery(const Expression& value) {
  if (value.kind != Expression::Kind::kOnce) return nullptr;
  const Expression& subquery = *value.arguments[0];
  const auto is_entry_scan = [](const Relation& node) {
    return node.kind == Kind::kTable && node.table->is_entry_table();
  };
  if (subquery.kind != Expression::Kind::kScalarSubquery ||
      subquery.relation->kind != Kind::kGather) {
    return nullptr;
  }
  const Relation& rows = *subquery.relation->children[0];
  return rows.kind == Kind::kFilter && is_entry_scan(*rows.children[0]) ? &subquery : nullptr;
}

}  // namespace kintsugi::sql
