#include "shard/witness_takeover.h"

#include <algorithm>

#include "common/probe.h"

namespace kintsugi::shard {
namespace {

constexpr int64_t kQueryIntervalUs = 200 * kMicrosecondsPerMillisecond;
// An answer with entries may take long to arrive.
constexpr int64_t kFetchIntervalUs = 2 * kMicrosecondsPerSecond;

}  // namespace

void WitnessTakeover::HandleAnswer(NodeId sender_node_id, const rpc::TakeoverMessage& message) {
  if (sender_node_id != witness_.node_id || message.epoch() != epoch_) return;
  if (message.answer().is_sealed() || !answer_ || !answer_->is_sealed()) answer_ = message.answer();
}

bool WitnessTakeover::Poll() {
  if (store_.is_busy()) return false;
  if (!answer_) {
    SendQueryIfDue();
    return false;
  }
  const LogPosition own_end = store_.log().GetEnd();
  const std::optional<Lsn> common_lsn = FindCommonLsn();
  const bool needs_entries =
      GetWitnessEnd() > own_end && KINTSUGI_SAFETY_RULE("takeover_fetches_entries");
  const bool reaches_min_position = std::max(own_end, GetWitnessEnd()) >= witness_.min_position ||
                                    !KINTSUGI_SAFETY_RULE("witness_min_position");
  has_gap_ = !reaches_min_position || (needs_entries && !common_lsn);
  if (has_gap_) {
    KINTSUGI_PROBE("witness.takeover_finds_gap");
    SendQueryIfDue();
  } else if (!std::exchange(has_begun_, true)) {
    next_query_time_us_ = 0;
    SendQueryIfDue();
  } else if (!answer_->is_sealed()) {
    SendQueryIfDue();
  } else if (needs_entries) {
    ContinueFetch(*common_lsn);
  } else {
    return store_.log().IsDurable() || !KINTSUGI_SAFETY_RULE("takeover_syncs_first");
  }
  return false;
}

LogPosition WitnessTakeover::GetWitnessEnd() const {
  if (answer_->history().empty()) return {};
  return {answer_->history(0).epoch(), answer_->history(0).last_lsn()};
}

std::optional<Lsn> WitnessTakeover::FindCommonLsn() const {
  if (answer_->history().empty()) return std::nullopt;
  const Lsn lsn = KINTSUGI_SAFETY_RULE("takeover_matches_epochs")
                      ? store_.log().FindCommonLsn(answer_->history())
                      : std::min(store_.last_lsn(), GetWitnessEnd().lsn);
  // The file cannot go back.
  if (lsn < answer_->history().rbegin()->first_lsn() || lsn < store_.file_lsn())
    return std::nullopt;
  return lsn;
}

void WitnessTakeover::ContinueFetch(Lsn common_lsn) {
  if (common_lsn < store_.last_lsn()) {
    KINTSUGI_PROBE("witness.takeover_truncates");
    // A failure is a fault of the store.
    store_.ResetToCommonPrefix(answer_->history(), [](const Status& /*status*/) {});
    return;
  }
  if (answer_->entries().empty() || answer_->first_lsn() != common_lsn + 1) {
    if (std::exchange(requested_lsn_, common_lsn + 1) != common_lsn + 1) next_query_time_us_ = 0;
    return SendQueryIfDue(requested_lsn_);
  }
  KINTSUGI_PROBE("witness.takeover_fetches");
  const Status status = store_.log().AppendReceived(answer_->first_lsn(), answer_->entries(),
                                                    /*is_for_repair=*/false);
  if (!status.ok()) store_.ReportFault(status);
  answer_->clear_entries();
  host_.SchedulePoll(store_.shard_id());
}

void WitnessTakeover::SendQueryIfDue(Lsn first_lsn) {
  if (host_.GetRunningTimeUs() < next_query_time_us_) return;
  next_query_time_us_ =
      host_.GetRunningTimeUs() + (first_lsn == 0 ? kQueryIntervalUs : kFetchIntervalUs);
  rpc::TakeoverMessage message;
  message.set_shard_id(store_.shard_id());
  message.set_epoch(epoch_);
  message.mutable_query()->set_seals(has_begun_);
  message.mutable_query()->set_first_lsn(first_lsn);
  host_.peers().SendTakeoverMessage(witness_.node_id, std::move(message));
  // This worker has usually been away, which leaves its connections silent.
  host_.peers().ProbePeer(witness_.node_id);
}

}  // namespace kintsugi::shard
