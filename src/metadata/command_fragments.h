#pragma once

#include <cstddef>
#include <cstdint>
#include <vector>

#include "metadata/command.pb.h"

// Session renewals are log entries too, so they would wait for the whole transfer of a large one.
// A session therefore sends a large command in fragments, no faster than every coordinator with a
// session applies them.
namespace kintsugi::metadata {

// Returns `command` itself if it is small, and else its CommandFragments. They have no sequences.
std::vector<Command> SplitCommand(Command command);

// The number of a session's fragments that may be sent and not yet applied everywhere. It doubles
// in each round trip, until fragments queue on a link.
class FragmentWindow {
 public:
  size_t size() const { return size_; }
  // Call it for each applied fragment.
  void RecordRoundTrip(int64_t sent_at_us, int64_t applied_at_us);
  // Call it before a command is sent. A link may have become slow since the last fragment.
  void ResetIfIdle(int64_t now_us);

 private:
  size_t size_ = 1;
  int64_t min_round_trip_us_ = INT64_MAX;
  int64_t applied_at_us_ = 0;
};

}  // namespace kintsugi::metadata
