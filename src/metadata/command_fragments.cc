#include "metadata/command_fragments.h"

#include <algorithm>
#include <string>
#include <utility>

#include "common/shrinkable_limit.h"
#include "io/event_loop.h"

namespace kintsugi::metadata {
namespace {

const ShrinkableLimit<size_t> kFragmentSizeBytes("metadata.command_fragment_size_bytes", 32 << 10,
                                                 1 << 10);
// Splitting a command into fewer fragments would mainly add round trips.
constexpr size_t kMinFragmentCount = 4;
constexpr size_t kMaxWindowSize = 128;
constexpr int64_t kMaxQueueingDelayUs = 100 * kMicrosecondsPerMillisecond;
constexpr int64_t kIdleTimeoutUs = kMicrosecondsPerSecond;

}  // namespace

std::vector<Command> SplitCommand(Command command) {
  std::vector<Command> commands;
  if (command.ByteSizeLong() < kMinFragmentCount * kFragmentSizeBytes) {
    commands.push_back(std::move(command));
    return commands;
  }
  const std::string bytes = command.SerializeAsString();
  for (size_t offset = 0; offset < bytes.size(); offset += kFragmentSizeBytes) {
    commands.emplace_back().set_session_id(command.session_id());
    commands.back().mutable_fragment()->set_data(bytes.substr(offset, kFragmentSizeBytes));
  }
  commands.back().mutable_fragment()->set_total_count(commands.size());
  return commands;
}

void FragmentWindow::RecordRoundTrip(int64_t sent_at_us, int64_t applied_at_us) {
  const int64_t round_trip_us = applied_at_us - sent_at_us;
  applied_at_us_ = applied_at_us;
  min_round_trip_us_ = std::min(min_round_trip_us_, round_trip_us);
  const bool was_queued = round_trip_us - min_round_trip_us_ > kMaxQueueingDelayUs;
  size_ = std::clamp<size_t>(was_queued ? size_ - 1 : size_ + 1, 1, kMaxWindowSize);
}

void FragmentWindow::ResetIfIdle(int64_t now_us) {
  if (now_us - applied_at_us_ > kIdleTimeoutUs) *this = {};
}

}  // namespace kintsugi::metadata
