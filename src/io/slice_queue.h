#pragma once

#include "io/event_loop.h"
#include "io/resource_scheduler.h"

namespace kintsugi {

// A ResourceScheduler that admits every slice in the next iteration of its loop.
class SliceQueue final : public ResourceScheduler {
 public:
  explicit SliceQueue(EventLoop& loop) : loop_(loop) {}

  void Admit(WorkClass /*work_class*/, DiskCost /*cost*/, Callback start) override {
    loop_.Post(std::move(start));
  }
  void RunSlice(WorkClass /*work_class*/, DiskCost /*cost*/, Callback work,
                Callback done) override {
    loop_.RunInBackground(Lane::kBulk, std::move(work), std::move(done));
  }
  void Charge(WorkClass /*work_class*/, DiskCost /*cost*/) override {}
  void RecordForegroundIo(DiskCost /*cost*/, int64_t /*latency_us*/) override {}

 private:
  EventLoop& loop_;
};

}  // namespace kintsugi
