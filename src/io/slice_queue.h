#pragma once

#include <deque>

#include "io/event_loop.h"
#include "io/resource_budget.h"

namespace kintsugi {

// The ResourceScheduler of one event loop: it holds slices until the node's budget admits them.
class SliceQueue final : public ResourceScheduler {
 public:
  SliceQueue(EventLoop& loop, ResourceBudget& budget)
      : loop_(loop), budget_(budget), timer_(loop) {}

  void Admit(WorkClass work_class, DiskCost cost, Callback start) override;
  void RecordSlice(WorkClass work_class, int64_t duration_us) override;
  void RunSlice(WorkClass work_class, DiskCost cost, Callback work, Callback done) override;
  void Charge(WorkClass work_class, DiskCost cost) override;
  void RecordForegroundIo(DiskCost cost, int64_t latency_us) override;

 private:
  struct Slice {
    DiskCost cost;
    Callback start;
  };

  void Dispatch();

  EventLoop& loop_;
  ResourceBudget& budget_;
  std::array<std::deque<Slice>, kWorkClassCount> queues_;
  bool is_dispatch_posted_ = false;
  Timer timer_;
  Lifetime lifetime_;
};

}  // namespace kintsugi
