#pragma once

#include <memory>
#include <span>

#include "sql/compiler.h"

// The counters and conditions of PL/pgSQL cost far less to evaluate than a plan costs to start.
namespace kintsugi::sql {

struct Expression;

// Returns the only result of `statement` if that has no clause and consists of immutable calls on
// variables and constants of short types, and else null. `plan` was compiled from `statement`.
std::shared_ptr<const Expression> CompileDirectExpression(
    const ParsedStatement& statement, const Plan& plan, const Catalogs& catalogs,
    std::span<const types::Oid> parameter_types);

// `parameters` are those that the plan would take.
Result<types::Value> EvaluateDirectExpression(const Expression& expression,
                                              std::span<const types::Value> parameters);

}  // namespace kintsugi::sql
