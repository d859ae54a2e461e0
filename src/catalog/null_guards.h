#pragma once

#include "catalog/catalog.h"

// NULLS NOT DISTINCT. SQLite's unique indexes never find two NULLs equal, so such an index has a
// null guard: a second unique index with the same name, whose keys have a value in place of NULL.
namespace kintsugi::catalog {

// Returns the index that finds all the conflicts of `index`: its guard, or else itself.
inline const Index& GetConflictIndex(const Table& table, const Index& index) {
  for (const Index& other : table.indexes()) {
    if (other.is_null_guard() && other.name() == index.name()) return other;
  }
  return index;
}

// Returns the index that `index` guards, or else itself.
inline const Index& GetVisibleIndex(const Table& table, const Index& index) {
  for (const Index& other : table.indexes()) {
    if (index.is_null_guard() && !other.is_null_guard() && other.name() == index.name())
      return other;
  }
  return index;
}

}  // namespace kintsugi::catalog
