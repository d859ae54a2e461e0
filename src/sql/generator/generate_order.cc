// ORDER BY, LIMIT and OFFSET.

#include <fmt/format.h>

#include <algorithm>

#include "sql/generator/access_paths.h"
#include "sql/generator/added_columns.h"
#include "sql/generator/sql_generator.h"
#include "sql/tree/table_layout.h"

namespace kintsugi::sql {
namespace {

// Keeps the sum of LIMIT and OFFSET within 64 bits.
constexpr int64_t kMaxRowCount = int64_t{1} << 61;
// Under a LIMIT, SQLite sorts by inserting into a B-tree, which is slow once that exceeds its
// cache.
constexpr int64_t kMaxTreeSortRowCount = 10'000;

// Does not tie a template to its literal, so the plan must be right for either result.
bool IsLargeRowCount(const ExpressionPtr& count) {
  return count != nullptr && count->kind == Expression::Kind::kConstant &&
         (count->value.is_null() || count->value.integer() > kMaxTreeSortRowCount);
}

bool IsRepeatable(const ExpressionPtr& count) {
  return count == nullptr || (!IsVolatile(*count) && !ContainsSubquery(*count));
}

bool MaySortManyRows(const Relation& order) {
  const auto is_always_small = [](const ExpressionPtr& count) {
    return count != nullptr && count->kind == Expression::Kind::kConstant &&
           !count->DependsOnLiteral() && !IsLargeRowCount(count);
  };
  if (is_always_small(order.limit) && is_always_small(order.offset)) return false;
  return (order.offset != nullptr || IsLargeRowCount(order.limit)) && IsRepeatable(order.limit) &&
         IsRepeatable(order.offset);
}

// Returns a copy of `rows` that has the order of `order` because the input of its set-returning
// calls has it, or null if it has no such calls or the keys depend on them.
RelationPtr SortSetCallInput(const Relation& rows, const Relation& order) {
  const bool has_set_calls =
      rows.kind == Relation::Kind::kInnerJoin && rows.conditions.empty() &&
      std::all_of(rows.children.begin() + 1, rows.children.end(),
                  [](const RelationPtr& child) { return child->is_inner_loop; });
  if (!has_set_calls && rows.kind != Relation::Kind::kCompute) return nullptr;
  RelationPtr input = rows.children[0];
  const auto is_input_key = [&](const OrderKey& key) {
    return input->used_variables.contains(key.expression->id);
  };
  if (!std::ranges::all_of(order.order_keys, is_input_key)) return nullptr;
  if (has_set_calls) {
    // The OFFSET keeps SQLite from dropping the sort of a subquery.
    input = MakeRelation({.kind = Relation::Kind::kOrder,
                          .children = {input},
                          .order_keys = order.order_keys,
                          .offset = MakeInteger(types::oid::kInt8, 0),
                          .used_variables = input->used_variables});
  } else {
    input = SortSetCallInput(*input, order);
  }
  if (input == nullptr) return nullptr;
  RelationPtr copy = MakeRelation(rows);
  copy->children[0] = std::move(input);
  return copy;
}

// Returns a copy of `rows` whose sort keeps only the rows that `limit` reads, or null unless `rows`
// computes values over an unlimited sort. BuildCompute hides the LIMIT from such a sort.
RelationPtr LimitComputedSort(const Relation& rows, const Relation& limit, const auto& is_input,
                              bool is_below_call = false) {
  if (is_input(rows)) return nullptr;
  if (rows.kind == Relation::Kind::kOrder) {
    if (!is_below_call || rows.order_keys.empty() || rows.limit || rows.offset) return nullptr;
    RelationPtr sort = MakeRelation(rows);
    sort->limit = limit.limit;
    sort->offset = limit.offset;
    sort->keeps_offset_rows = limit.offset != nullptr;
    return sort;
  }
  if (rows.kind != Relation::Kind::kCompute) return nullptr;
  is_below_call |= std::ranges::any_of(rows.definitions, [&](const Definition& definition) {
    return rows.used_variables.contains(definition.variable) && definition.expression->depth > 1;
  });
  RelationPtr input = LimitComputedSort(*rows.children[0], limit, is_input, is_below_call);
  if (input == nullptr) return nullptr;
  RelationPtr copy = MakeRelation(rows);
  copy->children[0] = std::move(input);
  return copy;
}

}  // namespace

std::string SqlGenerator::RenderRowCount(const ExpressionPtr& count, bool is_limit) {
  const int64_t absent_count = is_limit ? kMaxRowCount : 0;
  if (count == nullptr) return std::to_string(absent_count);
  if (count->kind == Expression::Kind::kConstant && !count->DependsOnLiteral() &&
      !count->value.is_null() && count->value.integer() >= 0) {
    return std::to_string(std::min(count->value.integer(), kMaxRowCount));
  }
  const std::string failure =
      is_limit ? RenderRaise(sqlstate::kInvalidRowCountInLimit, "LIMIT must not be negative")
               : RenderRaise(sqlstate::kInvalidRowCountInOffset, "OFFSET must not be negative");
  return fmt::format("CASE WHEN {0} < 0 THEN {1} ELSE coalesce(min({0}, {2}), {3}) END",
                     Render(count), failure, kMaxRowCount, absent_count);
}

SqlGenerator::Block SqlGenerator::BuildOrder(const Relation& order) {
  const Relation& child = *order.children[0];
  // As in PostgreSQL, the calls then end with the last row of the LIMIT.
  if (const RelationPtr sorted = order.limit != nullptr && !order.order_keys.empty()
                                     ? SortSetCallInput(child, order)
                                     : nullptr) {
    Relation first_rows = order;
    first_rows.children = {sorted};
    first_rows.order_keys.clear();
    return BuildOrder(first_rows);
  }
  const auto is_input = [this](const Relation& rows) { return environment_->IsInput(rows); };
  const bool may_limit_sort = order.limit != nullptr && order.order_keys.empty() &&
                              IsRepeatable(order.limit) && IsRepeatable(order.offset);
  const RelationPtr limited = may_limit_sort ? LimitComputedSort(child, order, is_input) : nullptr;
  Block block = Build(limited != nullptr ? *limited : child);
  const bool sorts_by_expression =
      std::any_of(order.order_keys.begin(), order.order_keys.end(), [&](const OrderKey& key) {
        const auto binding = bindings_.find(key.expression->id);
        return binding == bindings_.end() || binding->second.scan == nullptr;
      });
  const bool is_cut = order.limit != nullptr || order.offset != nullptr;
  // SQLite does not resolve an outer query's columns in ORDER BY.
  const bool may_read_outer_query = block.has_computed && with_entries_.size() > 1;
  if (block.is_closed || block.IsOrdered() || block.has_work_table ||
      (sorts_by_expression && (block.is_volatile || block.is_expensive || may_read_outer_query))) {
    block = Wrap(block, child.used_variables);
  }
  std::vector<std::string> terms;
  // SQLite moves no condition of an outer query below a LIMIT.
  const std::optional<bool> may_root_search_key_list = may_search_key_list_;
  if (order.limit != nullptr && !order.order_keys.empty())
    may_search_key_list_ = MaySearchKeyList(order);
  for (const OrderKey& key : order.order_keys) {
    if (!child.used_variables.contains(key.expression->id)) continue;  // Of an outer query.
    terms.push_back(RenderSortTerm(key.expression, key.order));
  }
  may_search_key_list_ = may_root_search_key_list;
  block.order_by = fmt::format("{}", fmt::join(terms, ", "));
  if (is_cut) block.limit = RenderRowCount(order.limit, true);
  if (order.offset != nullptr) {
    block.limit +=
        (order.keeps_offset_rows ? " + " : " OFFSET ") + RenderRowCount(order.offset, false);
  }
  if (terms.empty() || order.used_variables.empty() || with_entries_.size() > 1 ||
      !MaySortManyRows(order)) {
    return block;
  }
  if (order.limit == nullptr) {
    block = WrapMergeSort(block, order.used_variables);
  } else if (!std::exchange(has_adaptive_sort_, true)) {
    // Only once, because each nested one would double the statement.
    block = WrapAdaptiveSort(block, order);
  }
  AddFence(&block.limit);
  return block;
}

SqlGenerator::Block SqlGenerator::WrapMergeSort(Block block, const VariableSet& variables) {
  const std::vector<VariableId> columns(variables.begin(), variables.end());
  const std::string limit = std::exchange(block.limit, "");
  Block sorted =
      BindColumns(AddWithEntry(RenderSelect(block, GetTexts(columns)), columns.size()), columns);
  sorted.limit = limit;
  AddFence(&sorted.limit);
  // SQLite does not merge a sorted subquery into a query whose select list has a call.
  std::string& first_column = bindings_[columns[0]].sql;
  first_column = fmt::format("coalesce({}, NULL)", first_column);
  return Wrap(sorted, variables);
}

// The row counts may be parameters, so the statement has both sorts and runs one.
SqlGenerator::Block SqlGenerator::WrapAdaptiveSort(const Block& block, const Relation& order) {
  const VariableSet& variables = order.used_variables;
  const std::vector<VariableId> columns(variables.begin(), variables.end());
  const std::string limit = RenderRowCount(order.limit, true);
  const std::string offset = RenderRowCount(order.offset, false);
  const std::map<VariableId, Binding> block_bindings = bindings_;
  std::vector<std::string> selects;
  for (const bool is_large : {false, true}) {
    bindings_ = block_bindings;
    Block branch = block;
    // LIMIT 0 reads no row, whereas a condition would be tested on each.
    const std::string is_chosen =
        fmt::format("({} + {} {} {})", limit, offset, is_large ? ">" : "<=", kMaxTreeSortRowCount);
    branch.limit = fmt::format("{0} * {1} {2} {0} * {3}", is_chosen, limit,
                               order.keeps_offset_rows ? "+" : "OFFSET", offset);
    branch = is_large ? WrapMergeSort(branch, variables) : Wrap(branch, variables);
    selects.push_back(RenderSelect(branch, GetTexts(columns)));
  }
  return BindColumns(AddWithEntry(selects[0] + " UNION ALL " + selects[1], columns.size()),
                     columns);
}

}  // namespace kintsugi::sql
