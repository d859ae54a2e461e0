#pragma once

#include "metadata/primary/context.h"

namespace kintsugi::metadata {

// Adds a worker's BackupReport to `observations` if it has changed, and ends the restore orders
// that the worker has carried out.
void HandleBackupReports(PrimaryContext& context, NodeId node_id, const rpc::WorkerMessage& message,
                         ObservationUpdate& observations);

// Adds a coordinator's backup error, and the clock lead that it has seen, which outlives the worker
// that caused it.
void HandleCoordinatorReport(const PrimaryContext& context, NodeId node_id,
                             const AppliedReport& applied, ObservationUpdate& observations);

// Gives the restore orders of workers that have been down for 10 s to other workers, and the shards
// that they had rebuilt. A repeated command fails on its epoch. Ends a restore that is complete.
void RedirectRestores(PrimaryContext& context);

}  // namespace kintsugi::metadata
