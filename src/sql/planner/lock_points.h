#pragma once

#include <vector>

#include "sql/tree/relation.h"

namespace kintsugi::sql {

// An operator whose result rows are those that PostgreSQL locks in `scans`. It is above their
// query's conditions, joins and LIMIT, and the rows that its OFFSET skips count too.
struct LockPoint {
  struct Scan {
    Relation* relation = nullptr;
    Relation* parent = nullptr;  // Null if the scan is the point itself.
  };

  bool SkipsLockedRows() const;

  Relation* relation = nullptr;
  std::vector<Scan> scans;
};

// Returns the operator that returns exactly the locked rows of a point's `relation`. It is that, or
// a child without the OFFSET, which this may add.
Relation* SplitOffset(Relation* relation);

// Returns the points of all scans with `lock_modes`, the innermost first, except for a scan whose
// rows the write of its own step changes. A point is in the step of its scans, but with
// `passes_routines` it may be above the steps that call functions.
std::vector<LockPoint> ListLockPoints(const std::vector<Relation*>& roots, bool passes_routines);

}  // namespace kintsugi::sql
