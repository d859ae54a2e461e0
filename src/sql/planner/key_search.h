#pragma once

#include <optional>

#include "common/status.h"
#include "sql/tree/relation.h"

namespace kintsugi::sql {

// A part of a locking step that determines the keys that the step touches.
struct SearchedRows {
  const Relation* rows = nullptr;
  VariableId key = 0;  // The distribution column of the locked scan.
};

// Returns the distribution column if `relation` is or filters a locked scan of a distributed table,
// or 0.
VariableId FindLockedKey(const Relation& relation);

// `step` is a write or a query whose used variables are marked. Returns nothing unless it runs on
// all shards, and a second evaluation on equal data finds the same keys.
std::optional<SearchedRows> FindSearchedRows(const Relation& step);

bool HasLimit(const Relation& relation);

// `step` is a query with SKIP LOCKED and a limit. Returns the operator with that limit, unless it
// depends on more than the rows of one locked scan.
std::optional<SearchedRows> FindFirstRows(const Relation& step);
// For a statement whose shards would lock more rows than it returns.
Status MakeSkipLockedError();

}  // namespace kintsugi::sql
