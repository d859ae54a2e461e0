#pragma once

#include "common/status.h"
#include "sql/binder/binder.h"
#include "sql/compiler.h"

namespace kintsugi::sql {

// Plans a bound statement. `template_parameters`, if not null, receives the constants that the plan
// takes as its parameters.
Result<Plan> PlanStatement(const BoundStatement& statement, StatementContext* context,
                           ExpressionList* template_parameters = nullptr);

BinderOptions MakeBinderOptions(const ParsedStatement& statement, const Catalogs& catalogs);

}  // namespace kintsugi::sql
