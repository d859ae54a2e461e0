#pragma once

#include <cstdint>
#include <deque>

namespace kintsugi::repair {

// Limits a copy's unacknowledged data to what keeps its path busy. More would wait in the network's
// queues, in front of replication traffic. The window shrinks while a chunk's round trip is much
// longer than the shortest one seen, and grows otherwise. See journal/separate-machines.md.
class SendWindow {
 public:
  static constexpr uint64_t kMinSizeBytes = 500 << 10;

  bool IsFull() const;
  void RecordSend(int64_t now_us, uint64_t size_bytes);
  // For the oldest unacknowledged chunk.
  void RecordAcknowledgment(int64_t now_us);

 private:
  struct Chunk {
    int64_t send_time_us;
    uint64_t size_bytes;
  };

  std::deque<Chunk> chunks_;
  uint64_t unacknowledged_bytes_ = 0;
  uint64_t size_bytes_ = kMinSizeBytes;
  int64_t min_round_trip_us_ = INT64_MAX;
  bool has_seen_queueing_ = false;
};

}  // namespace kintsugi::repair
