#include "repair/send_window.h"

#include <gtest/gtest.h>

#include <algorithm>

#include "repair/pacer.h"

namespace kintsugi::repair {
namespace {

TEST(SendWindowTest, FillsALinkWithoutALongQueue) {
  constexpr int64_t kRoundTripUs = 3000;
  constexpr int64_t kDurationUs = 5'000'000;
  for (const int64_t bytes_per_us : {20, 200, 1000}) {
    SendWindow window;
    std::deque<int64_t> acknowledgment_times_us;
    int64_t link_free_time_us = 0, sent_bytes = 0, max_queue_delay_us = 0;
    for (int64_t now_us = 0; now_us < kDurationUs; acknowledgment_times_us.pop_front()) {
      while (!window.IsFull()) {
        const int64_t size_bytes = kMaxChunkSizeBytes;
        window.RecordSend(now_us, size_bytes);
        sent_bytes += size_bytes;
        max_queue_delay_us = std::max(max_queue_delay_us, link_free_time_us - now_us);
        link_free_time_us = std::max(link_free_time_us, now_us) + size_bytes / bytes_per_us;
        acknowledgment_times_us.push_back(link_free_time_us + kRoundTripUs);
      }
      now_us = acknowledgment_times_us.front();
      window.RecordAcknowledgment(now_us);
    }
    EXPECT_GT(sent_bytes, bytes_per_us * kDurationUs * 95 / 100);
    EXPECT_LT(max_queue_delay_us, 30'000);
  }
}

}  // namespace
}  // namespace kintsugi::repair
