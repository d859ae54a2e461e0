#pragma once

#include <span>

#include "sql/compiler.h"
#include "sql/planner/explain.h"

namespace kintsugi::sql {

// Compiles the statement inside `statement`, an ExplainStmt, as Compile() would. Unlike Compile(),
// it leaves MakeExplainPlan() to a caller that can add each step's table accesses.
Result<ExplainedStatement> CompileExplainedStatement(
    const ParsedStatement& statement, const Catalogs& catalogs,
    std::span<const types::Oid> parameter_types,
    const types::EvaluationContext* preparation_context);

}  // namespace kintsugi::sql
