#include "replication/placement_health.h"

#include "replication/replay.h"

namespace kintsugi::replication {

bool PlacementHealth::HasDiverged() const { return !is_damaged_ && IsDivergence(fault_); }

bool PlacementHealth::HasTransientFault() const {
  return !fault_.ok() &&
         (fault_.error().sqlstate.starts_with("53") || fault_.error().sqlstate.starts_with("58"));
}

bool PlacementHealth::ChooseCopy() {
  if (NeedsCopy() || fault_.ok()) return NeedsCopy();
  return std::exchange(has_tried_log_repair_, !has_tried_log_repair_);
}

bool PlacementHealth::RecordFault(const Status& fault, bool is_page_unreadable) {
  if (fault_.ok()) {
    fault_ = fault;
    page_fault_ = is_page_unreadable ? PageFault::kUnverified : PageFault::kNone;
  }
  return fault.HasCode(sqlstate::kDataCorrupted) && !IsDivergence(fault) &&
         !std::exchange(is_damaged_, true);
}

void PlacementHealth::RecordRecoveryFault(const Status& fault, Lsn failed_lsn) {
  recovery_fault_ = fault;
  failed_lsn_ = failed_lsn;
}

void PlacementHealth::RecordVerifiedPages() {
  if (page_fault_ != PageFault::kNone) page_fault_ = PageFault::kVerified;
}

}  // namespace kintsugi::replication
