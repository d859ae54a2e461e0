// Runs a Plan::is_unique_lookup without a snapshot. See journal/global-indexes.md.
//
// An entry exists exactly while its row does, so a missing one shows that there was no such row at
// the time of that read. If the entry's shard then has the row, uniqueness shows that no other
// shard had one at the time of the second request. Otherwise the row may have moved to another
// distribution value in between, and the statement starts again with a snapshot.

#include "common/probe.h"
#include "coordinator/execution/plan_run.h"
#include "coordinator/execution/row_detector.h"

namespace kintsugi::coordinator {

Task<Status> PlanRun::RunUniqueLookup(RowSink* sink) {
  skips_snapshot_ = true;
  CO_RETURN_IF_ERROR(co_await RunLeadingSteps(plan_.steps.size() - 1));
  const StepResult& entry = *results_.back();
  if (entry.deferred_error.ok()) {
    if (entry.rows.row_count() == 0) co_return Status();
    RowDetector detector(sink);
    CO_RETURN_IF_ERROR(co_await RunStep(plan_.steps.back(), &detector));
    if (detector.has_rows() || changed_row_count_ > 0 ||
        !KINTSUGI_SAFETY_RULE("unique_lookup_rechecked")) {
      co_return Status();
    }
  }
  KINTSUGI_PROBE("coordinator.unique_lookup_repeated");
  skips_snapshot_ = false;
  co_return co_await RunWithRestarts(sink);
}

}  // namespace kintsugi::coordinator
