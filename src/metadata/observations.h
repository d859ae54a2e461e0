#pragma once

#include "metadata/coordinator_message.pb.h"
#include "metadata/state_machine.h"

namespace kintsugi::metadata {

// Ignores shards and repairs that `state` has dropped. Those that it does not know yet are kept,
// because an update may overtake the log.
void ApplyObservations(const ObservationUpdate& update, const State& state,
                       Observations& observations);

ObservationUpdate ExportObservations(const Observations& observations);

}  // namespace kintsugi::metadata
