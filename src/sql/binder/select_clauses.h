#pragma once

#include <vector>

#include "sql/binder/binder.h"

namespace kintsugi::sql {

// The expressions of a query that are evaluated after WHERE.
struct Binder::SelectClauses {
  std::vector<NamedValue> targets;
  ExpressionList group_keys;
  std::vector<GroupingSet> grouping_sets;  // Empty without GROUP BY.
  ExpressionPtr having;
  std::vector<OrderKey> order_keys;
  bool is_distinct = false;
  ExpressionList distinct_on_keys;
  ExpressionPtr limit;
  ExpressionPtr offset;
  bool keeps_ties = false;
};

}  // namespace kintsugi::sql
