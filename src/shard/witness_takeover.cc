#include "shard/witness_takeover.h"

#include <algorithm>

#include "common/probe.h"

namespace kintsugi::shard {
namespace {

constexpr int64_t kQueryIntervalUs = 200 * kMicrosecondsPerMillisecond;
// An answer with entries may take long to arrive.
constexpr int64_t kFetchIntervalUs = 2 * kMicrosecondsPerSecond;

}  // namespace

LogPosition WitnessTakeover::Source::GetEnd() const {
  if (!answer || answer->history().empty()) return {};
  return {answer->history(0).epoch(), answer->history(0).last_lsn()};
}

void WitnessTakeover::HandleAnswer(NodeId sender_node_id, const rpc::TakeoverMessage& message) {
  Source& source = message.is_for_previous_witness() ? previous_ : witness_;
  if (sender_node_id != source.node_id || message.epoch() != epoch_) return;
  if (message.answer().is_sealed() || !source.answer || !source.answer->is_sealed()) {
    source.answer = message.answer();
  }
}

bool WitnessTakeover::Poll() {
  if (store_.is_busy()) return false;
  if (!witness_.answer) {
    SendQueryIfDue(witness_);
    return false;
  }
  has_gap_ = HasGap(min_position_);
  if (!has_gap_) return SealAndFetch(witness_);
  if (CanPreviousWitnessCloseGap()) {
    SealAndFetch(previous_);
  } else {
    KINTSUGI_PROBE("witness.takeover_finds_gap");
    SendQueryIfDue(witness_);
    if (previous_.node_id != 0) SendQueryIfDue(previous_);
  }
  return false;
}

bool WitnessTakeover::PollAfterLoss(bool uses_witness, bool uses_previous_witness) {
  if (store_.is_busy()) return false;
  if (uses_witness && !witness_.answer) {
    SendQueryIfDue(witness_);
    return false;
  }
  // After the seal, the fetch from `witness_` may truncate entries that only `previous_` has.
  if (uses_previous_witness && (!uses_witness || (!has_begun_ && HasGap(min_position_)))) {
    if (!previous_.answer) {
      SendQueryIfDue(previous_);
      return false;
    }
    if (CanFetch(previous_)) {
      ContinueFetch(previous_);
      return false;
    }
  }
  has_gap_ = uses_witness && HasGap(/*min_position=*/{});
  return uses_witness && !has_gap_ ? SealAndFetch(witness_) : store_.log().IsDurable();
}

bool WitnessTakeover::HasGap(LogPosition min_position) const {
  const LogPosition own_end = store_.log().GetEnd();
  if (std::max(own_end, witness_.GetEnd()) < min_position &&
      KINTSUGI_SAFETY_RULE("witness_min_position")) {
    return true;
  }
  return witness_.GetEnd() > own_end && KINTSUGI_SAFETY_RULE("takeover_fetches_entries") &&
         !FindCommonLsn(witness_);
}

// This only avoids a useless seal. HasGap() decides again after the fetch.
bool WitnessTakeover::CanPreviousWitnessCloseGap() const {
  if (!CanFetch(previous_)) return false;
  const LogPosition previous_end = previous_.GetEnd();
  if (witness_.GetEnd() <= previous_end) return previous_end >= min_position_;
  return witness_.GetEnd() >= min_position_ &&
         witness_.answer->history().rbegin()->first_lsn() <= previous_end.lsn;
}

bool WitnessTakeover::CanFetch(const Source& source) const {
  return source.GetEnd() > store_.log().GetEnd() && FindCommonLsn(source);
}

bool WitnessTakeover::SealAndFetch(Source& source) {
  if (!std::exchange(has_begun_, true)) {
    witness_.next_query_time_us = 0;
    SendQueryIfDue(witness_);
  } else if (!witness_.answer->is_sealed()) {
    SendQueryIfDue(witness_);
  } else if (source.GetEnd() > store_.log().GetEnd() &&
             KINTSUGI_SAFETY_RULE("takeover_fetches_entries")) {
    ContinueFetch(source);
  } else {
    return store_.log().IsDurable() || !KINTSUGI_SAFETY_RULE("takeover_syncs_first");
  }
  return false;
}

std::optional<Lsn> WitnessTakeover::FindCommonLsn(const Source& source) const {
  const auto& history = source.answer->history();
  if (history.empty()) return std::nullopt;
  const Lsn lsn = KINTSUGI_SAFETY_RULE("takeover_matches_epochs")
                      ? store_.log().FindCommonLsn(history)
                      : std::min(store_.last_lsn(), source.GetEnd().lsn);
  // The file cannot go back.
  if (lsn < history.rbegin()->first_lsn() || lsn < store_.file_lsn()) return std::nullopt;
  return lsn;
}

void WitnessTakeover::ContinueFetch(Source& source) {
  const std::optional<Lsn> common_lsn = FindCommonLsn(source);
  KINTSUGI_CHECK(common_lsn.has_value());
  rpc::TakeoverMessage::Answer& answer = *source.answer;
  if (*common_lsn < store_.last_lsn()) {
    KINTSUGI_PROBE("witness.takeover_truncates");
    // A failure is a fault of the store.
    store_.ResetToCommonPrefix(answer.history(), [](const Status& /*status*/) {});
    return;
  }
  const Lsn next_lsn = *common_lsn + 1;
  if (answer.entries().empty() || answer.first_lsn() != next_lsn) {
    if (std::exchange(source.requested_lsn, next_lsn) != next_lsn) source.next_query_time_us = 0;
    return SendQueryIfDue(source, next_lsn);
  }
  KINTSUGI_PROBE("witness.takeover_fetches");
  if (&source == &previous_) KINTSUGI_PROBE("witness.takeover_fetches_from_previous");
  const Status status = store_.log().AppendReceived(answer.first_lsn(), answer.entries(),
                                                    /*is_for_repair=*/false);
  if (!status.ok()) store_.ReportFault(status);
  answer.clear_entries();
  host_.SchedulePoll(store_.shard_id());
}

void WitnessTakeover::SendQueryIfDue(Source& source, Lsn first_lsn) {
  if (host_.GetRunningTimeUs() < source.next_query_time_us) return;
  source.next_query_time_us =
      host_.GetRunningTimeUs() + (first_lsn == 0 ? kQueryIntervalUs : kFetchIntervalUs);
  rpc::TakeoverMessage message;
  message.set_shard_id(store_.shard_id());
  message.set_epoch(epoch_);
  message.set_is_for_previous_witness(&source == &previous_);
  message.mutable_query()->set_seals(has_begun_);
  message.mutable_query()->set_first_lsn(first_lsn);
  host_.peers().SendTakeoverMessage(source.node_id, std::move(message));
  // This worker has usually been away, which leaves its connections silent.
  host_.peers().ProbePeer(source.node_id);
}

}  // namespace kintsugi::shard
