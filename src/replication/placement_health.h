#pragma once

#include "common/ids.h"
#include "common/status.h"

namespace kintsugi::replication {

// What is known to be wrong with a placement, and how a repair must treat it. It does no I/O.
class PlacementHealth {
 public:
  enum class PageFault {
    kNone,
    kUnverified,  // fault() is an unreadable page.
    kVerified,    // It was one, and every page has been read or rebuilt since.
  };

  explicit PlacementHealth(bool is_damaged) : is_damaged_(is_damaged) {}

  // The first storage fault or divergence since ClearFault().
  const Status& fault() const { return fault_; }
  PageFault page_fault() const { return page_fault_; }
  // Whether fault() satisfies IsDivergence(), and no known damage explains it.
  bool HasDiverged() const;
  // Whether fault() is the machine's and not the data's: a full disk, or an I/O error.
  bool HasTransientFault() const;
  // Whether another fault was XX001. That lasts through ClearFault() and restarts, until the file
  // is replaced.
  bool is_damaged() const { return is_damaged_; }
  // Why the file cannot be loaded or the log cannot be replayed. Unlike fault(), it lasts through
  // the retries until one succeeds.
  const Status& recovery_fault() const { return recovery_fault_; }
  // The entry that caused recovery_fault(), or zero if the file did.
  Lsn failed_lsn() const { return failed_lsn_; }

  // Whether a verification has found other rows on another placement, and no later one has agreed.
  bool is_disputed() const { return is_disputed_; }
  void set_is_disputed(bool is_disputed) { is_disputed_ = is_disputed; }

  // Whether a repair must replace the file, instead of continuing from it.
  bool NeedsCopy() const {
    return is_damaged_ || (!fault_.ok() && !fault_.HasCode(sqlstate::kDiskFull));
  }
  // The same for a new repair. After a shortage of space, either the log or a copy may be the one
  // that fits, so the results alternate.
  bool ChooseCopy();

  // Returns whether this is the first sign of damage, which the caller must store.
  bool RecordFault(const Status& fault, bool is_page_unreadable);
  void RecordRecoveryFault(const Status& fault, Lsn failed_lsn);
  void RecordVerifiedPages();
  void ClearFault() { fault_ = {}; }
  void ClearRecoveryFault() { recovery_fault_ = {}; }
  void ClearFailedLsn() { failed_lsn_ = 0; }
  void ClearDamage() { is_damaged_ = false; }

 private:
  Status fault_;
  PageFault page_fault_ = PageFault::kNone;
  Status recovery_fault_;
  Lsn failed_lsn_ = 0;
  bool is_damaged_;
  bool is_disputed_ = false;
  bool has_tried_log_repair_ = false;
};

}  // namespace kintsugi::replication
