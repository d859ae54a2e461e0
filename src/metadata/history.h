#pragma once

#include "metadata/state_machine.h"

// Workers and coordinators remember the last rpc::HistoryPosition that they have seen. One that the
// state does not include proves that committed entries were lost.
namespace kintsugi::metadata {

// Records that the entry at state.index, which belongs to `segment_id`, has been applied.
void ExtendHistory(uint64_t segment_id, State& state);

// Includes the removed ones. See rpc::HistoryPosition::join_count.
uint64_t CountJoinedWorkers(const State& state);

// Zero for the empty name, which no worker has, and which stands for an unknown one.
uint64_t HashWorkerName(std::string_view name);

// Adds what `report` knows to recovery.lost_joins. Returns whether that changed them.
bool MergeLostJoins(const LostPositionReport& report, LossRecovery& recovery);

// Conclusive only if `state` has every entry that was committed before `position` was reported.
bool IsPositionLost(const State& state, const rpc::HistoryPosition& position);

// Whether applying `report` would change `state`.
bool IsReportNew(const State& state, const LostPositionReport& report);

}  // namespace kintsugi::metadata
