#include "replication/paced_job.h"

#include <chrono>
#include <future>

#include "common/work_meter.h"
#include "storage/pages/page_loader.h"

namespace kintsugi::replication {
namespace {

// Other jobs get their time slices between these waits.
constexpr std::chrono::milliseconds kWaitStep{4};
// The job must see a cancellation, and end with its process, whatever the scheduler admits.
constexpr int kMaxWaitStepCount = 60;

// An admission takes a round trip through the event loop.
constexpr int64_t kMinSliceDurationUs = 4 * kMicrosecondsPerMillisecond;

struct Pacer {
  // Returns a future that is ready once the scheduler has admitted `cost`, or the worker has ended.
  std::future<void> RequestAdmission(DiskCost cost, int64_t duration_us) const {
    std::promise<void> admitted;
    std::future<void> future = admitted.get_future();
    loop.Post([*this, cost, duration_us, admitted = std::move(admitted)]() mutable {
      if (host_token.expired()) return;
      resources.RecordSlice(work_class, duration_us);
      resources.Admit(work_class, cost,
                      [admitted = std::move(admitted)]() mutable { admitted.set_value(); });
    });
    return future;
  }

  EventLoop& loop;
  ResourceScheduler& resources;
  std::weak_ptr<void> host_token;
  WorkClass work_class;
  YieldHandler yield_to_other_jobs = nullptr;
  int64_t resume_time_us = 0;
  int64_t unreported_time_us = 0;
};

constinit thread_local Pacer* current_pacer = nullptr;

void WaitForNextSlice() {
  Pacer& pacer = *current_pacer;
  const DiskCost cost = storage::TakeThreadDiskReads();
  pacer.unreported_time_us += pacer.loop.GetMonotonicTimeUs() - pacer.resume_time_us;
  if (cost.operation_count == 0 && pacer.unreported_time_us < kMinSliceDurationUs) return;
  const std::future<void> admitted =
      pacer.RequestAdmission(cost, std::exchange(pacer.unreported_time_us, 0));
  // A thread that cannot be preempted, such as the simulator's, cannot wait either.
  for (int count = 0; pacer.yield_to_other_jobs != nullptr && count < kMaxWaitStepCount; ++count) {
    if (admitted.wait_for(kWaitStep) == std::future_status::ready) return;
    pacer.yield_to_other_jobs();
  }
}

}  // namespace

void RunPacedJob(Host& host, WorkClass work_class, uint64_t group_id, Callback work,
                 Callback done) {
  auto run = [pacer = Pacer{host.loop(), host.resources(), host.GetLifetimeToken(), work_class},
              work = std::move(work)]() mutable {
    storage::TakeThreadDiskReads();
    current_pacer = &pacer;
    pacer.resume_time_us = pacer.loop.GetMonotonicTimeUs();
    pacer.yield_to_other_jobs = SetYieldHandler([] {
      WaitForNextSlice();
      current_pacer->yield_to_other_jobs();
      current_pacer->resume_time_us = current_pacer->loop.GetMonotonicTimeUs();
    });
    work();
    WaitForNextSlice();
    SetYieldHandler(pacer.yield_to_other_jobs);
    current_pacer = nullptr;
  };
  host.loop().RunLongJob(group_id, std::move(run), std::move(done));
}

}  // namespace kintsugi::replication
