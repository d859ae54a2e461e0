#pragma once

#include "metadata/state_machine.h"

namespace kintsugi::metadata {

// A generation skips at least this many values of each sequence. Before a coordinator uses a value
// that is further ahead, it makes a worker store the history position, which would prove the loss.
inline constexpr int64_t kSkippedSequenceValueCount = 1 << 22;

// Returns the state with which a generation (consensus/generation.h) begins at `index`. Entries
// after `previous` may be lost, so the result repeats no id or version that they could have used,
// and assumes nothing that they could have changed. Deterministic.
State MakeNextGeneration(const State& previous, LogIndex index);

// Whether expiry can start without another statement that names it. That includes a suspended rule,
// and one that a pending commit will publish.
bool HasExpiryRule(const catalog::CatalogData& data);

// Call it once it is known that the current generation lacks committed entries.
void MarkEntriesLost(State& state, bool edits_pending_catalogs);
// Likewise if those may have advanced a sequence by more than kSkippedSequenceValueCount.
void MarkSyncLost(State& state);

// Fails if `counter` may repeat values of lost entries: with 55006 if the workers that can tell are
// expected to connect, and otherwise with 55000.
Status CheckSequenceAfterLoss(const State& state, const catalog::Sequence& sequence,
                              const SequenceCounter& counter);

}  // namespace kintsugi::metadata
