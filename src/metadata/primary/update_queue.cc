#include "metadata/primary/update_queue.h"

#include <algorithm>
#include <utility>

#include "common/shrinkable_limit.h"
#include "rpc/control.pb.h"

namespace kintsugi::metadata {
namespace {

const ShrinkableLimit<size_t> kPartSizeBytes("metadata.reference_part_size_bytes", 32 << 10, 256);
constexpr size_t kSlowestApplyBytesPerUs = 10;

}  // namespace

void UpdateQueue::Add(std::string message, SharedBytes references, uint64_t reference_version) {
  const bool is_first = !std::exchange(has_added_update_, true);
  if (references != nullptr) {
    queued_bytes_ += references->size();
    if (is_first ||
        (transfers_.empty() && !IsWindowFull() && references->size() <= kPartSizeBytes)) {
      is_sending_first_update_ = is_first;
      return transfers_.push_back({std::move(message), std::move(references)});
    }
    rpc::PrimaryMessage last_part;
    last_part.set_has_only_references(true);
    last_part.set_reference_version(reference_version);
    transfers_.push_back({last_part.SerializeAsString(), std::move(references)});
  }
  queued_bytes_ += message.size();
  messages_.push_back(std::move(message));
}

void UpdateQueue::Send(rpc::Channel& channel, int64_t now_us) {
  if (send_times_us_.empty()) window_.ResetIfIdle(now_us);
  while (!transfers_.empty() && !IsWindowFull()) SendPart(channel, now_us);
  for (; !messages_.empty() && !is_sending_first_update_; messages_.pop_front()) {
    channel.SendSerialized(messages_.front());
    queued_bytes_ -= messages_.front().size();
  }
}

void UpdateQueue::SendPart(rpc::Channel& channel, int64_t now_us) {
  const Transfer& transfer = transfers_.front();
  const std::string_view part =
      std::string_view(*transfer.references).substr(sent_reference_bytes_, kPartSizeBytes);
  sent_reference_bytes_ += part.size();
  unmarked_bytes_ += part.size();
  rpc::PrimaryMessage flags;
  if (unmarked_bytes_ >= kPartSizeBytes) {
    unmarked_bytes_ = 0;
    flags.set_needs_acknowledgment(true);
    send_times_us_.push_back(now_us);
    const auto apply_us = static_cast<int64_t>(sent_reference_bytes_ / kSlowestApplyBytesPerUs);
    busy_until_us_ = std::max(busy_until_us_, now_us + apply_us);
  }
  if (sent_reference_bytes_ < transfer.references->size()) {
    flags.set_is_reference_part(true);
    return channel.Send(flags, part);
  }
  channel.SendSerialized(transfer.message + flags.SerializeAsString(), part);
  queued_bytes_ -= std::exchange(sent_reference_bytes_, 0);
  is_sending_first_update_ = false;
  transfers_.pop_front();
}

void UpdateQueue::Acknowledge(int64_t now_us) {
  if (send_times_us_.empty()) return;
  window_.RecordRoundTrip(send_times_us_.front(), now_us);
  send_times_us_.pop_front();
}

}  // namespace kintsugi::metadata
