#pragma once

#include "consensus/log.h"
#include "metadata/state_machine.h"

namespace kintsugi::metadata {

// The end of the history that clients can depend on: the last committed entry of a leader that has
// renewed a session. Members report only that. Voters with old disks commit entries too before they
// find out, and those must not make the current voters' state outdated in turn.
class ServedHistory {
 public:
  // Notes the entries of `log` that are stored as committed, and that no leader may confirm.
  void RecordStoredLog(const consensus::PersistentState& log);
  // Call these after `state` has been restored, or `batch` has been applied to it.
  void RecordImage(const State& state);
  void RecordBatch(const CommandBatch& batch, const State& state);

  const rpc::HistoryPosition& applied_position() const { return applied_position_; }
  // Has only a segment id and an index. Empty once the applied state has passed it.
  const rpc::HistoryPosition& stored_position() const { return stored_position_; }

 private:
  void RecordState(const State& state);

  uint64_t served_segment_id_ = 0;
  rpc::HistoryPosition applied_position_;
  rpc::HistoryPosition stored_position_;
};

}  // namespace kintsugi::metadata
