#pragma once

#include <vector>

#include "sql/tree/relation.h"

// Shard pruning.
namespace kintsugi::sql {

// Makes `keys` the keys of `*location` if they promise fewer shards than its own.
void PreferKeys(const std::vector<ShardKey>& keys, Location* location);

// Narrows `*location` to the keys that the conditions of `relation`, a filter or an inner join,
// allow for a key variable.
void RestrictKeys(const Relation& relation, Location* location);

// Whether `condition` tests its first argument against exactly the keys of `location`, and these
// may be so many that each shard should get only its own.
bool IsLongKeyList(const ExpressionPtr& condition, const Location& location);

// If `condition` equates a key variable of `location` with a variable of an operand of `relation`
// that is not on shards, returns that variable and operand.
ShardKey FindKeyRows(const Expression& condition, const Relation& relation,
                     const Location& location);

}  // namespace kintsugi::sql
