#include "io/slice_queue.h"

#include "common/probe.h"

namespace kintsugi {

void SliceQueue::Admit(WorkClass work_class, DiskCost cost, Callback start) {
  queues_[static_cast<size_t>(work_class)].push_back({cost, std::move(start)});
  if (std::exchange(is_dispatch_posted_, true)) return;
  loop_.Post(lifetime_.Guard([this] {
    is_dispatch_posted_ = false;
    Dispatch();
  }));
}

void SliceQueue::RecordSlice(WorkClass work_class, int64_t duration_us) {
  budget_.RecordSlice(loop_.GetMonotonicTimeUs(), work_class, duration_us);
}

// The time includes waits for a core and for the disk, so a busy machine gets fewer slices.
void SliceQueue::RunSlice(WorkClass work_class, DiskCost cost, Callback work, Callback done) {
  auto duration_us = std::make_shared<int64_t>();
  auto measure = [&loop = loop_, duration_us, work = std::move(work)]() mutable {
    const int64_t start_time_us = loop.GetMonotonicTimeUs();
    work();
    *duration_us = loop.GetMonotonicTimeUs() - start_time_us;
  };
  auto finish = lifetime_.Guard([this, work_class, duration_us, done = std::move(done)]() mutable {
    RecordSlice(work_class, *duration_us);
    done();
  });
  Admit(work_class, cost,
        [this, measure = std::move(measure), finish = std::move(finish)]() mutable {
          loop_.RunInBackground(Lane::kBulk, std::move(measure), std::move(finish));
        });
}

void SliceQueue::Charge(WorkClass work_class, DiskCost cost) {
  budget_.Charge(loop_.GetMonotonicTimeUs(), work_class, cost);
}

void SliceQueue::RecordForegroundIo(DiskCost cost, int64_t latency_us) {
  budget_.RecordForegroundIo(loop_.GetMonotonicTimeUs(), cost, latency_us);
}

void SliceQueue::Dispatch() {
  int64_t min_delay_us = INT64_MAX;
  for (size_t index = 0; index < kWorkClassCount; ++index) {
    std::deque<Slice>& queue = queues_[index];
    // A slice that is added meanwhile waits for the next iteration, so sockets are served.
    for (size_t count = queue.size(); count > 0; --count) {
      const int64_t delay_us = budget_.TryAdmit(loop_.GetMonotonicTimeUs(),
                                                static_cast<WorkClass>(index), queue.front().cost);
      if (delay_us != 0) {
        KINTSUGI_PROBE("scheduler.slice_waits");
        min_delay_us = std::min(min_delay_us, delay_us);
        break;
      }
      Callback start = std::move(queue.front().start);
      queue.pop_front();
      start();
    }
  }
  if (min_delay_us != INT64_MAX) timer_.Start(min_delay_us, [this] { Dispatch(); });
}

}  // namespace kintsugi
