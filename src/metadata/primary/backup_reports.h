#pragma once

#include "metadata/primary/context.h"

namespace kintsugi::metadata {

// Adds a worker's BackupReport to `observations` if it has changed, and ends the restore orders
// that the worker has carried out.
void HandleBackupReports(PrimaryContext& context, NodeId node_id, const rpc::WorkerMessage& message,
                         ObservationUpdate& observations);

// Adds the clock lead that a coordinator has seen, which outlives the worker that caused it.
void HandleCoordinatorCommitTime(const PrimaryContext& context, NodeId node_id,
                                 int64_t commit_time_us, ObservationUpdate& observations);

// Gives the restore orders of workers that have been down for 10 s to other workers. A repeated
// command fails on its epoch.
void RedirectRestores(PrimaryContext& context);

}  // namespace kintsugi::metadata
