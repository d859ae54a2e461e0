#pragma once

#include "sql/tree/expression.h"

namespace kintsugi::sql {

// Returns `argument`, the second of a call of `function`, normalized if it is a regular expression
// or an array of them: see NormalizePattern in types/builtins/pattern_functions.cc.
inline ExpressionPtr NormalizeRegexArgument(const types::Function& function,
                                            const ExpressionPtr& argument) {
  const std::string& name = function.name;
  const bool takes_regex = name == "~" || name == "~*" || name == "!~" || name == "!~*" ||
                           name == "substring" || name.starts_with("regexp_");
  if (!takes_regex || function.parameter_types[1] != types::oid::kText) return argument;
  return MakeFunctionCall("normalized pattern", {argument});
}

}  // namespace kintsugi::sql
