#include "metadata/served_history.h"

#include <algorithm>

#include "common/probe.h"
#include "metadata/entry_codec.h"

namespace kintsugi::metadata {
namespace {

bool RenewsSession(const CommandBatch& batch) {
  return std::ranges::any_of(batch.commands(), &Command::has_session_renewal) ||
         !KINTSUGI_SAFETY_RULE("only_served_history_reported");
}

}  // namespace

void ServedHistory::RecordStoredLog(const consensus::PersistentState& log) {
  for (const consensus::Entry& entry : log.entries) {
    CommandBatch batch;
    if (entry.index() > log.commit_index || !ParseEntry(entry.data(), &batch)) return;
    if (batch.segment_id() == 0) continue;
    if (RenewsSession(batch)) stored_position_.set_segment_id(batch.segment_id());
    if (stored_position_.segment_id() == batch.segment_id())
      stored_position_.set_index(entry.index());
  }
}

void ServedHistory::RecordImage(const State& state) {
  served_segment_id_ = state.history_position.segment_id();
  applied_position_.Clear();
  RecordState(state);
}

void ServedHistory::RecordBatch(const CommandBatch& batch, const State& state) {
  if (batch.segment_id() != served_segment_id_ && RenewsSession(batch)) {
    served_segment_id_ = batch.segment_id();
  }
  RecordState(state);
}

void ServedHistory::RecordState(const State& state) {
  if (state.index >= stored_position_.index()) stored_position_.Clear();
  if (state.history_position.segment_id() == served_segment_id_ && !state.IsOutdated()) {
    applied_position_ = state.history_position;
  }
}

}  // namespace kintsugi::metadata
