#pragma once

#include <optional>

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

}  // namespace kintsugi::sql
