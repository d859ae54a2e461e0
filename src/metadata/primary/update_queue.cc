#include "metadata/primary/update_queue.h"

#include "common/shrinkable_limit.h"
#include "rpc/control.pb.h"

namespace kintsugi::metadata {
namespace {

const ShrinkableLimit<size_t> kPartSizeBytes("metadata.reference_part_size_bytes", 4 << 20, 256);
constexpr size_t kSlowestApplyBytesPerUs = 10;

}  // namespace

void UpdateQueue::Add(std::string message, SharedBytes references) {
  updates_.push_back({std::move(message), std::move(references)});
  queued_bytes_ += updates_.back().GetSizeBytes();
}

void UpdateQueue::Send(rpc::Channel& channel, int64_t now_us) {
  for (; !updates_.empty(); updates_.pop_front()) {
    const Update& update = updates_.front();
    std::string_view unsent = update.references ? *update.references : std::string_view();
    unsent.remove_prefix(sent_reference_bytes_);
    for (; unsent.size() > kPartSizeBytes; unsent.remove_prefix(kPartSizeBytes)) {
      if (channel.GetPendingOutputSize() >= kPartSizeBytes) return;
      rpc::PrimaryMessage part;
      part.set_is_reference_part(true);
      channel.Send(part, unsent.substr(0, kPartSizeBytes));
      sent_reference_bytes_ += kPartSizeBytes;
      busy_until_us_ =
          now_us + static_cast<int64_t>(sent_reference_bytes_ / kSlowestApplyBytesPerUs);
    }
    channel.SendSerialized(update.message, unsent);
    sent_reference_bytes_ = 0;
    queued_bytes_ -= update.GetSizeBytes();
  }
}

}  // namespace kintsugi::metadata
