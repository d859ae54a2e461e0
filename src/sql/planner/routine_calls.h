#pragma once

#include <span>

#include "common/status.h"
#include "sql/tree/statement_context.h"

namespace kintsugi::sql {

// A routine or nextval has side effects, and its step calls it for every input row before the
// operators above it run. This limits those rows to the ones for which PostgreSQL would make the
// call, or fails with 0A000. Call it after PushDownConditions.
Status RestrictRoutineCalls(std::span<Relation* const> roots, StatementContext* context);

// Call it after RestrictRoutineCalls.
CallOrder FindCallOrder(const Relation& query);

}  // namespace kintsugi::sql
