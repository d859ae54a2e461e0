#pragma once

#include "sql/tree/statement_context.h"

// A routing key is evaluated before its step, whose SQL may never reach that expression.
namespace kintsugi::sql {

// Whether `condition` has one value for the whole statement, and can be evaluated without a table.
bool IsOneTimeCondition(const Expression& condition);

// Keeps the other conditions of an outer join from evaluating their values without columns, unless
// its one-time conditions hold. SQLite tests those only after it has searched an index.
void GuardJoinConditions(Relation* join);

// Returns the value of `key`, or the array of its rows' values. That is NULL instead if one-time
// conditions keep `relation` from evaluating `key`, since any shard then gives the same result.
ExpressionPtr MakeGuardedKey(const Relation& relation, const ShardKey& key,
                             StatementContext* context);

}  // namespace kintsugi::sql
