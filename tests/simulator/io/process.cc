#include "simulator/io/process.h"

#include <algorithm>

#include "common/probe.h"
#include "common/work_meter.h"
#include "simulator/io/network.h"

namespace kintsugi::simulator {
namespace {

constexpr int64_t kMaxWakeUpDelayUs = 60;
// About 50 ms: see WorkMeter.
constexpr int64_t kMaxCallbackWork = 2'500'000;

}  // namespace

Process::Process(Scheduler* scheduler, Network* network, std::string host, int loop_count)
    : scheduler_(scheduler),
      network_(network),
      host_(std::move(host)),
      random_(scheduler->random().DrawBits()),
      monotonic_clock_offset_us_(random_.DrawLogarithmic(1, 1'000'000 * kMicrosecondsPerSecond) -
                                 scheduler->now_us()),
      wall_clock_offset_us_(kStartWallTimeUs + random_.DrawBetween(0, kMaxWallClockSkewUs)) {
  for (int i = 0; i < loop_count; ++i) loops_.push_back(std::make_unique<SimulatedEventLoop>(this));
  network_->PowerOn(host_);
}

Process::~Process() {
  Kill(/*is_silent=*/false);
  DropCallbacks();
}

void Process::Kill(bool is_silent) {
  if (!std::exchange(is_alive_, false)) return;
  lifetime_.Reset();
  network_->CloseSockets(*this, is_silent);
}

void Process::DropCallbacks() {
  paused_callbacks_.clear();
  // The destructor of a callback may add another.
  for (bool has_dropped = true; has_dropped;) {
    has_dropped = false;
    for (const auto& loop : loops_) has_dropped |= loop->DropCallbacks();
  }
}

bool Process::IsInLoopIteration() const {
  return std::ranges::any_of(loops_, [](const auto& loop) { return loop->is_in_iteration_; });
}

int64_t Process::CountSlowedJobs() const {
  int64_t job_count = 0;
  for (const auto& loop : loops_) {
    for (const auto& [id, job] : loop->jobs_) job_count += job.is_slowed ? 1 : 0;
  }
  return job_count;
}

void Process::SetPaused(bool is_paused) {
  is_paused_ = is_paused;
  if (is_paused) return;
  for (Callback& callback : std::exchange(paused_callbacks_, {})) {
    Schedule(random_.DrawBetween(0, kMaxWakeUpDelayUs), std::move(callback));
  }
}

void Process::Schedule(int64_t delay_us, Callback callback) {
  if (!is_alive_) return;
  scheduler_->Schedule(delay_us, lifetime_.Guard([this, callback = std::move(callback)]() mutable {
    Run(std::move(callback));
  }));
}

void Process::Run(Callback callback) {
  if (is_paused_) {
    paused_callbacks_.push_back(std::move(callback));
    return;
  }
  scheduler_->SetCurrentHost(host_);
  callback();
}

int64_t SimulatedEventLoop::GetMonotonicTimeUs() {
  return process_->scheduler().now_us() + process_->monotonic_clock_offset_us_;
}

int64_t SimulatedEventLoop::GetWallTimeUs() {
  return process_->scheduler().now_us() + process_->wall_clock_offset_us_;
}

uint64_t SimulatedEventLoop::GetRandom() { return process_->random_.DrawBits(); }

void SimulatedEventLoop::FillSecureRandom(std::span<char> bytes) {
  for (char& byte : bytes) byte = static_cast<char>(GetRandom());
}

MetricRegistry& SimulatedEventLoop::metrics() { return process_->metrics_; }

void SimulatedEventLoop::Post(Callback callback) {
  posted_.push_back(std::move(callback));
  RequestIteration();
}

void SimulatedEventLoop::Defer(Callback callback) {
  deferred_.push_back(std::move(callback));
  if (!is_in_iteration_) RequestIteration();
}

void SimulatedEventLoop::ScheduleFlush(Callback callback) {
  flushes_.push_back(std::move(callback));
  if (!is_in_iteration_) RequestIteration();
}

void SimulatedEventLoop::RequestIteration() {
  if (std::exchange(is_iteration_requested_, true)) return;
  process_->Schedule(process_->random_.DrawBetween(1, kMaxWakeUpDelayUs),
                     [this] { RunIteration(); });
}

void SimulatedEventLoop::RunIteration() {
  is_iteration_requested_ = false;
  is_in_iteration_ = true;
  RunCallbacks(posted_);
  while (process_->is_alive() && !(deferred_.empty() && flushes_.empty())) {
    RunCallbacks(deferred_.empty() ? flushes_ : deferred_);
  }
  is_in_iteration_ = false;
}

void SimulatedEventLoop::RunCallbacks(std::vector<Callback>& callbacks) {
  for (Callback& callback : std::exchange(callbacks, {})) {
    const int64_t work_limit = GetThreadWork() + kMaxCallbackWork;
    if (process_->is_alive()) callback();
    if (GetThreadWork() > work_limit) KINTSUGI_PROBE("event_loop.unbounded_work");
    callback = nullptr;
  }
}

void SimulatedEventLoop::RunInBackground(Lane lane, Callback work, Callback done) {
  Random& random = process_->random_;
  const int64_t max_duration_us = lane == Lane::kLogSync ? 2000 : 20000;
  // Short statements never wait for the disk.
  const int64_t slowdown = lane == Lane::kStatements ? 1 : process_->disk_slowdown_;
  const int64_t duration_us = random.DrawLogarithmic(100, max_duration_us) * slowdown;
  // The job takes effect at one instant of its duration.
  // A slow log sync blocks inside its work, where the SyncGauge measures it.
  const int64_t min_delay_us =
      lane == Lane::kLogSync ? duration_us - duration_us / process_->disk_slowdown_ : 0;
  const int64_t start_delay_us = random.DrawBetween(min_delay_us, duration_us);
  if (DiskJobCounter* counter = CountJobStart(lane)) {
    done = [counter, done = std::move(done)]() mutable {
      ++counter->finished_count;
      if (done) done();
    };
  }
  jobs_[++last_id_] = {std::move(work), std::move(done), slowdown > 1, lane == Lane::kLogSync};
  process_->Schedule(start_delay_us, [this, id = last_id_, rest_us = duration_us - start_delay_us] {
    RunBackgroundJob(id, rest_us);
  });
}

void SimulatedEventLoop::RunBackgroundJob(uint64_t id, int64_t completion_delay_us) {
  if (jobs_[id].is_log_sync && process_->is_log_hung_) {
    constexpr int64_t kRetryIntervalUs = 20'000;
    return process_->Schedule(kRetryIntervalUs,
                              [=, this] { RunBackgroundJob(id, completion_delay_us); });
  }
  Callback work = std::move(jobs_[id].work);
  work();
  jobs_[id].work = std::move(work);
  process_->Schedule(completion_delay_us, [this, id] {
    Post([this, id] {
      BackgroundJob job = std::move(jobs_.extract(id).mapped());
      if (job.done) job.done();
    });
  });
}

EventLoop::TimerId SimulatedEventLoop::AddTimer(int64_t delay_us, Callback callback) {
  timers_[++last_id_] = std::move(callback);
  process_->Schedule(delay_us, [this, id = last_id_] {
    if (!timers_.contains(id)) return;
    Post([this, id] {
      if (auto timer = timers_.extract(id)) timer.mapped()();
    });
  });
  return last_id_;
}

// Extracting first lets the callback's destructor cancel other timers.
void SimulatedEventLoop::CancelTimer(TimerId id) { const auto timer = timers_.extract(id); }

Result<std::unique_ptr<Listener>> SimulatedEventLoop::Listen(const std::string& address,
                                                             AcceptHandler on_accept) {
  return process_->network().Listen(*this, address, std::move(on_accept));
}

std::unique_ptr<Connection> SimulatedEventLoop::Connect(const std::string& address) {
  return process_->network().Connect(*this, address);
}

Result<std::unique_ptr<DatagramSocket>> SimulatedEventLoop::OpenDatagramSocket(
    const std::string& address, Callback on_readable) {
  return process_->network().OpenDatagramSocket(*this, address, std::move(on_readable));
}

void SimulatedEventLoop::TransferConnection(std::unique_ptr<Connection> connection,
                                            EventLoop& target, AcceptHandler on_accept) {
  Network::MoveConnection(*connection, static_cast<SimulatedEventLoop&>(target));
  target.Post([connection = std::move(connection), on_accept = std::move(on_accept)]() mutable {
    on_accept(std::move(connection));
  });
}

bool SimulatedEventLoop::DropCallbacks() {
  const auto posted = std::exchange(posted_, {});
  const auto deferred = std::exchange(deferred_, {});
  const auto flushes = std::exchange(flushes_, {});
  const auto timers = std::exchange(timers_, {});
  const auto jobs = std::exchange(jobs_, {});
  return posted.size() + deferred.size() + flushes.size() + timers.size() + jobs.size() != 0;
}

}  // namespace kintsugi::simulator
