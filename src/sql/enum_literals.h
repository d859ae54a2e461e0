#pragma once

#include <memory>

#include "catalog/names.h"
#include "sql/parser.h"
#include "sql/plan.h"

namespace kintsugi::sql {

// Whether the catalog of `names` has the value of `literal`.
bool HasEnumValue(const catalog::NameResolver& names, const EnumLiteral& literal);

// `plan` was compiled from `statement`. Returns a copy of `statement` whose enum literals have the
// current labels of their values in `plan`, or null if no such label was renamed.
std::shared_ptr<const pg_query::Node> UpdateEnumLabels(const pg_query::Node& statement,
                                                       const Plan& plan,
                                                       const catalog::NameResolver& names);

}  // namespace kintsugi::sql
