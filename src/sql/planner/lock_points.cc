#include "sql/planner/lock_points.h"

#include <algorithm>
#include <set>
#include <utility>

namespace kintsugi::sql {
namespace {

using Kind = Relation::Kind;

bool SkipsRows(const Relation& relation) {
  return relation.offset != nullptr && !relation.keeps_offset_rows;
}

// Whether PostgreSQL reads no row of the operator's child that the operator does not return or
// count.
bool IsStreaming(const Relation& relation) {
  return relation.kind == Kind::kCompute ||
         (relation.kind == Kind::kOrder && relation.order_keys.empty());
}

class LockPointFinder {
 public:
  explicit LockPointFinder(bool passes_routines) : passes_routines_(passes_routines) {}

  // `write` is the one in whose step `relation` runs, if any.
  void VisitQuery(Relation* relation, const WriteAction* write) {
    AddPoint(relation, CollectScans(relation, /*parent=*/nullptr, write));
  }

  std::vector<LockPoint> TakePoints() { return std::move(points_); }

 private:
  struct PendingScans {
    std::vector<LockPoint::Scan> scans;
    bool is_from_subquery = false;  // They have passed a Relation::ends_locking_query.
  };

  // A query with a locking clause has no window but the ranking of WITH TIES.
  bool ReturnsChildRows(const Relation& relation) const {
    return relation.kind == Kind::kFilter || relation.kind == Kind::kCompute ||
           relation.kind == Kind::kOrder || relation.kind == Kind::kInnerJoin ||
           relation.kind == Kind::kLeftJoin || relation.kind == Kind::kWindow ||
           (passes_routines_ && relation.kind == Kind::kRoutine);
  }

  // Returns the scans whose point is `relation` or above it.
  PendingScans CollectScans(Relation* relation, Relation* parent, const WriteAction* write) {
    PendingScans pending;
    if (!visited_.insert(relation).second) return pending;
    if (relation->kind == Kind::kTable && relation->lock_modes != 0 &&
        (write == nullptr || write->target_variables != relation->variables)) {
      pending.scans.push_back({relation, parent});
    }
    if (relation->IsStep()) write = relation->write ? &*relation->write : nullptr;
    for (Relation* operand : GetOperands(*relation)) {
      if (!ReturnsChildRows(*relation) ||
          std::ranges::count(relation->children, operand, &RelationPtr::get) == 0) {
        VisitQuery(operand, write);
        continue;
      }
      PendingScans child = CollectScans(operand, relation, write);
      if (child.is_from_subquery && !IsStreaming(*relation)) {
        AddPoint(operand, std::move(child));
        continue;
      }
      pending.scans.insert(pending.scans.end(), child.scans.begin(), child.scans.end());
      pending.is_from_subquery |= child.is_from_subquery;
    }
    if (relation->kind == Kind::kOrder && (relation->limit != nullptr || SkipsRows(*relation)))
      AddPoint(relation, std::exchange(pending, {}));
    pending.is_from_subquery |= relation->ends_locking_query;
    return pending;
  }

  void AddPoint(Relation* relation, PendingScans pending) {
    if (!pending.scans.empty()) points_.push_back({relation, std::move(pending.scans)});
  }

  const bool passes_routines_;
  std::set<const Relation*> visited_;
  std::vector<LockPoint> points_;
};

}  // namespace

bool LockPoint::SkipsLockedRows() const {
  return std::ranges::any_of(scans, &Relation::skips_locked_rows, &Scan::relation);
}

Relation* SplitOffset(Relation* relation) {
  if (!SkipsRows(*relation)) return relation;
  if (relation->limit != nullptr) {
    const RelationPtr first_rows = MakeRelation(*relation);
    first_rows->keeps_offset_rows = true;
    relation->children = {first_rows};
  }
  return relation->children[0].get();
}

std::vector<LockPoint> ListLockPoints(const std::vector<Relation*>& roots, bool passes_routines) {
  LockPointFinder finder(passes_routines);
  for (Relation* root : roots) finder.VisitQuery(root, /*write=*/nullptr);
  return finder.TakePoints();
}

}  // namespace kintsugi::sql
