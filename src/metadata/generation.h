#pragma once

#include "metadata/state_machine.h"

namespace kintsugi::metadata {

// Returns the state with which a generation (consensus/generation.h) begins at `index`. Entries
// after `previous` may be lost, so the result repeats no id or version that they could have used,
// and assumes nothing that they could have changed. Deterministic.
State MakeNextGeneration(const State& previous, LogIndex index);

// Call it once it is known that the current generation lacks committed entries.
void MarkEntriesLost(State& state);

}  // namespace kintsugi::metadata
