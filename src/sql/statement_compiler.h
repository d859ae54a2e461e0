#pragma once

#include <functional>

#include "common/status.h"
#include "sql/binder/binder.h"
#include "sql/compiler.h"

namespace kintsugi::sql {

// Plans a bound statement. If `template_parameters` is not null, it appends the constants that the
// plan takes as its parameters.
Result<Plan> PlanStatement(const BoundStatement& statement, StatementContext* context,
                           ExpressionList* template_parameters = nullptr);

// Follows PlanStatement(). If `plan` needs Plan::fallback, `bind` must bind its statement again.
void AddFallback(const std::function<Result<BoundStatement>()>& bind, StatementContext* context,
                 Plan* plan, ExpressionList* template_parameters = nullptr);

BinderOptions MakeBinderOptions(const ParsedStatement& statement, const Catalogs& catalogs);

}  // namespace kintsugi::sql
