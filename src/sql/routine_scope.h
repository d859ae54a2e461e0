#pragma once

#include <memory>
#include <string>
#include <vector>

#include "sql/plan.h"
#include "types/type.h"

namespace kintsugi::sql {

// Decides about a name that is both a column and a variable.
enum class NameConflictRule { kError, kUseVariable, kUseColumn };

using FieldList = std::shared_ptr<const std::vector<ResultColumn>>;

struct RoutineVariable {
  std::string label;
  std::string name;
  FieldList fields;  // A scalar has one.
  bool is_record = false;
};

// What a statement of a function's body can refer to. The plan's parameters are $1 and so on, and
// then the fields of each variable. A record's fields are followed by a boolean that is false if
// the record is NULL.
struct RoutineScope {
  std::vector<RoutineVariable> variables;  // Innermost first.
  NameConflictRule conflict_rule = NameConflictRule::kError;
  // If the result has as many columns, they are converted to these types, through text if no
  // assignment cast exists.
  std::vector<types::Type> result_types;
};

}  // namespace kintsugi::sql
