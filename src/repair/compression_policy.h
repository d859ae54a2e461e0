#pragma once

#include <cstdint>

namespace kintsugi::repair {

// Decides whether a copy compresses. That more than doubles its CPU time, so it pays only while the
// network is the limit: the sender has a chunk that it cannot send, and the target is not holding
// an earlier one back. It does no I/O and reads no clock. See journal/copy-cost.md.
class CompressionPolicy {
 public:
  bool should_compress() const { return should_compress_; }

  // Call it whenever a chunk may have begun or ceased to wait for the window or the socket.
  void SetBlocked(int64_t now_us, bool is_blocked);
  // `target_wait_us` is rpc::CopyReply::wait_time_us.
  void RecordAcknowledgment(int64_t now_us, uint64_t received_bytes, int64_t target_wait_us);

 private:
  // Totals since the start of the copy.
  struct Counters {
    int64_t time_us = 0;
    int64_t blocked_us = 0;
    int64_t target_wait_us = 0;
    uint64_t received_bytes = 0;
  };

  bool should_compress_ = false;
  bool is_blocked_ = false;
  Counters counters_;
  Counters period_start_;
  double uncompressed_rate_ = 0;  // Of the last period without compression.
};

}  // namespace kintsugi::repair
