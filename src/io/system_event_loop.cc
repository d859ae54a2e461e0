#include "io/system_event_loop.h"

#include <sys/eventfd.h>

#include <atomic>
#include <chrono>
#include <fstream>
#include <mutex>
#include <optional>
#include <random>
#include <thread>

#include "io/address_cache.h"
#include "io/background_pool.h"
#include "io/bulk_connection.h"
#include "io/busy_poll_policy.h"
#include "io/contention_meter.h"
#include "io/epoll_driver.h"
#include "io/secure_random.h"
#include "io/tcp_listener.h"
#include "io/timer_queue.h"
#include "io/udp_socket.h"
#include "io/uring_driver.h"
#include "io/wake_coalescer.h"
#include "io/working_set.h"

namespace kintsugi {
namespace {

constexpr size_t kDefaultBackgroundThreadCount = 4;
constexpr int64_t kMaxTimerDelayUs = INT64_MAX / 2;

int64_t ReadClockUs(clockid_t clock) {
  timespec time{};
  clock_gettime(clock, &time);
  return time.tv_sec * kMicrosecondsPerSecond + time.tv_nsec / 1000;
}

class SocketConnection final : public BulkConnection {
 public:
  SocketConnection(std::shared_ptr<StreamSocket> socket, std::shared_ptr<void> loop_token)
      : socket_(std::move(socket)), loop_token_(std::move(loop_token)) {}
  ~SocketConnection() override { socket_->Abandon(); }

  void Start(Handlers handlers) override { socket_->Start(std::move(handlers)); }
  std::string& GetOutputBuffer() override { return socket_->GetOutputBuffer(); }
  void WriteDirectly(std::string_view bytes) override { socket_->WriteDirectly(bytes); }
  void AwaitInput(size_t missing_bytes) override { socket_->AwaitInput(missing_bytes); }
  void EnableDelayedAcks() override { socket_->EnableDelayedAcks(); }
  size_t GetPendingOutputSize() const override { return socket_->GetPendingOutputSize(); }
  bool IsIdle() const override { return socket_->IsIdle(); }
  void SetSendInterval(int64_t interval_us, PacingRole role) override {
    socket_->pacer().SetInterval(interval_us, role);
  }
  void PauseReading() override { socket_->PauseReading(); }
  void ResumeReading() override { socket_->ResumeReading(); }
  void StartTls(std::shared_ptr<const TlsContext> context, TlsRole role) override {
    socket_->StartTls(*context, role);
  }
  std::string GetTlsBinding() const override { return socket_->GetTlsBinding(); }
  int64_t GetConnectDurationUs() const override { return socket_->connect_duration_us(); }
  std::string GetPeerAddress() const override { return socket_->peer_address(); }
  void AddToWorkingSet(WorkingSet& set) const override {
    set.AddObject(*this);
    set.AddNode(*socket_);
  }

  StreamSocket& socket() { return *socket_; }

 private:
  std::shared_ptr<StreamSocket> socket_;
  std::shared_ptr<void> loop_token_;
};

class LinuxEventLoop final : public SystemEventLoop {
 public:
  explicit LinuxEventLoop(Options options)
      : pool_(options.background_pool
                  ? std::move(options.background_pool)
                  : std::make_shared<BackgroundPool>(kDefaultBackgroundThreadCount)),
        metrics_(options.metrics ? std::move(options.metrics) : std::make_shared<MetricRegistry>()),
        iteration_count_(metrics_->AddCounter("kintsugi_event_loop_iterations_total",
                                              "Iterations of all event loops.")),
        stall_count_(metrics_->AddCounter("kintsugi_event_loop_stalls_total",
                                          "Event loop iterations that took over 50 ms.")),
        coalescer_(options.batch_interval_us),
        busy_poll_policy_(options.busy_poll_us),
        polls_on_suggestion_(options.polls_on_suggestion),
        wake_event_(eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK)) {
    KINTSUGI_CHECK(wake_event_.is_open());
    // Edge-triggered: every write wakes the loop, and the counter never has to be read.
    poller_.Add(wake_event_.get(), EPOLLIN | EPOLLET, nullptr);
    if (options.measures_contention) contention_.emplace();
    std::random_device device;
    random_.seed(uint64_t{device()} << 32 | device());
  }

  ~LinuxEventLoop() override {
    while (running_job_count_ > 0) std::this_thread::sleep_for(std::chrono::microseconds(100));
    // A callback's destructor may add more callbacks.
    while (!posted_.empty() || !deferred_.empty() || timers_.GetNextDeadlineUs()) {
      std::exchange(posted_, {});
      std::exchange(deferred_, {});
      timers_.Clear();
    }
  }

  Status CreateDriver(IoBackend backend) {
    if (backend == IoBackend::kIoUring) {
      ASSIGN_OR_RETURN(driver_, CreateUringDriver(*this, poller_));
    } else {
      driver_ = CreateEpollDriver(*this, poller_);
      can_transfer_active_connections_ = true;  // io_uring receives ahead of the loop.
    }
    return {};
  }

  int64_t GetMonotonicTimeUs() override { return ReadClockUs(CLOCK_BOOTTIME); }
  int64_t GetWallTimeUs() override { return ReadClockUs(CLOCK_REALTIME); }
  uint64_t GetRandom() override { return random_(); }
  void FillSecureRandom(std::span<char> bytes) override { secure_random_.FillBytes(bytes); }

  void Post(Callback callback) override {
    std::unique_lock lock(post_mutex_);
    posted_.push_back(std::move(callback));
    const bool must_wake = std::exchange(is_sleeping_, false);
    lock.unlock();
    if (must_wake) eventfd_write(wake_event_.get(), 1);
  }

  void Defer(Callback callback) override { deferred_.push_back(std::move(callback)); }

  void RunInBackground(Lane lane, Callback work, Callback done) override {
    pool_->Submit(lane, MakeJob(std::move(work), std::move(done), CountJobStart(lane)));
  }

  void RunLongJob(uint64_t group_id, Callback work, Callback done) override {
    pool_->SubmitLongJob(group_id, MakeJob(std::move(work), std::move(done)));
  }

  void SuggestBatchInterval(int64_t interval_us) override {
    coalescer_.SuggestInterval(interval_us);
  }
  int64_t GetBatchIntervalUs() const override { return coalescer_.interval_us(); }

  bool IsLatencyBound() const override {
    return polling_suggestions_ == UINT32_MAX &&
           (polls_on_suggestion_ || connection_token_.use_count() <= kMaxPolledConnectionCount);
  }
  void SuggestBusyPolling(bool is_latency_bound) override {
    polling_suggestions_ = polling_suggestions_ << 1 | (is_latency_bound ? 1 : 0);
  }

  Result<std::unique_ptr<Listener>> Listen(const std::string& address,
                                           AcceptHandler on_accept) override {
    return ListenOnTcp(
        *this, poller_, address,
        [this, on_accept = std::move(on_accept)](FileDescriptor socket, std::string peer) mutable {
          on_accept(AdoptSocket({.descriptor = std::move(socket)}, std::move(peer)));
        });
  }

  std::unique_ptr<Connection> Connect(const std::string& address) override {
    std::shared_ptr<StreamSocket> socket = driver_->CreateSocket(address);
    if (const auto numeric = ResolveAddress(address, /*allow_lookup=*/false); numeric.ok()) {
      socket->Connect(numeric);
    } else if (const std::optional<SocketAddress> cached = GetCachedAddress(*this, address)) {
      socket->Connect(*cached);
    } else {
      LookUpAddress(*this, address,
                    [socket](const Result<SocketAddress>& result) { socket->Connect(result); });
    }
    return std::make_unique<SocketConnection>(std::move(socket), connection_token_);
  }

  void TransferConnection(std::unique_ptr<Connection> connection, EventLoop& target,
                          AcceptHandler on_accept) override {
    StreamSocket& socket = static_cast<SocketConnection&>(*connection).socket();
    target.Post([&loop = static_cast<LinuxEventLoop&>(target), peer = socket.peer_address(),
                 transport = socket.ReleaseTransport(),
                 on_accept = std::move(on_accept)]() mutable {
      on_accept(loop.AdoptSocket(std::move(transport), std::move(peer)));
    });
  }

  bool CanTransferActiveConnections() const override { return can_transfer_active_connections_; }

  Result<std::unique_ptr<DatagramSocket>> OpenDatagramSocket(const std::string& address,
                                                             Callback on_readable) override {
    return OpenUdpSocket(*this, poller_, address, std::move(on_readable));
  }

  int64_t GetProcessCpuTimeUs() override { return ReadClockUs(CLOCK_PROCESS_CPUTIME_ID); }

  double MeasureUtilization() override {
    const int64_t now_us = GetMonotonicTimeUs();
    const int64_t cpu_time_us = ReadClockUs(CLOCK_THREAD_CPUTIME_ID);
    const int64_t elapsed_us = now_us - std::exchange(measurement_time_us_, now_us);
    const int64_t busy_us = cpu_time_us - std::exchange(measured_cpu_time_us_, cpu_time_us) -
                            std::exchange(polled_us_, 0);
    const double utilization = static_cast<double>(std::max<int64_t>(busy_us, 0)) /
                               static_cast<double>(std::max<int64_t>(elapsed_us, 1));
    // A loop that still sleeps between batches can take more load by making them larger.
    const bool has_slack = std::exchange(batch_sleep_us_, 0) * 100 > elapsed_us * kMinSlackPercent;
    return has_slack ? std::min(utilization, kMaxUtilizationWithSlack) : utilization;
  }

  double GetRunnableThreadsPerCore() override {
    static const auto kCoreCount = static_cast<double>(sysconf(_SC_NPROCESSORS_ONLN));
    double average = 0;
    int runnable_count = 0;
    std::ifstream("/proc/loadavg") >> average >> average >> average >> runnable_count;
    return runnable_count / kCoreCount;
  }

  double MeasureCoreContention() override {
    return contention_ ? contention_->MeasureThreadsPerCore(GetMonotonicTimeUs()) : 0;
  }

  Poller& poller() override { return poller_; }
  MetricRegistry& metrics() override { return *metrics_; }

  TimerId AddTimer(int64_t delay_us, Callback callback) override {
    return timers_.Add(GetMonotonicTimeUs() + std::clamp<int64_t>(delay_us, 0, kMaxTimerDelayUs),
                       std::move(callback));
  }
  void CancelTimer(TimerId id) override { timers_.Cancel(id); }
  bool IsTimerPending(TimerId id) const override { return timers_.Contains(id); }

  void Run() override {
    while (!std::exchange(is_stop_requested_, false)) RunIteration();
  }

  void Stop() override {
    Post([this] { is_stop_requested_ = true; });
  }

  bool RunUntil(Function<bool()> condition, int64_t timeout_us) override {
    Timer timeout(*this);
    timeout.Start(timeout_us, [] {});
    while (!condition()) {
      if (!timeout.is_pending()) return false;
      RunIteration();
    }
    return true;
  }

 private:
  // With more connections, CPU time limits the throughput, and latency does not.
  static constexpr int kMaxPolledConnectionCount = 64;
  static constexpr int64_t kMinSlackPercent = 3;
  static constexpr double kMaxUtilizationWithSlack = 0.6;
  static constexpr int64_t kStallThresholdUs = 50 * kMicrosecondsPerMillisecond;

  Callback MakeJob(Callback work, Callback done, DiskJobCounter* counter = nullptr) {
    ++running_job_count_;
    return [this, counter, work = std::move(work), done = std::move(done)]() mutable {
      work();
      if (counter != nullptr) ++counter->finished_count;
      Post([work = std::move(work), done = std::move(done)]() mutable {
        work = nullptr;
        if (done) done();
      });
      --running_job_count_;
    };
  }

  std::unique_ptr<Connection> AdoptSocket(StreamSocket::Transport transport,
                                          std::string peer_address) {
    std::shared_ptr<StreamSocket> socket = driver_->CreateSocket(std::move(peer_address));
    socket->Adopt(std::move(transport));
    return std::make_unique<SocketConnection>(std::move(socket), connection_token_);
  }

  // Returns how long the loop may sleep, or -1 for no limit.
  int64_t PrepareToSleep() {
    if (is_stop_requested_ || !deferred_.empty() || driver_->has_scheduled_flush()) return 0;
    int64_t timeout_us = -1;
    if (std::optional<int64_t> deadline_us = timers_.GetNextDeadlineUs()) {
      timeout_us = std::max<int64_t>(*deadline_us - GetMonotonicTimeUs(), 0);
    }
    std::lock_guard lock(post_mutex_);
    if (!posted_.empty()) timeout_us = 0;
    is_sleeping_ = timeout_us != 0;
    return timeout_us;
  }

  void RunBatch() {
    for (Callback& callback : batch_) std::exchange(callback, nullptr)();
    batch_.clear();
  }

  void RunDeferredCallbacks() {
    while (!deferred_.empty()) {
      batch_.swap(deferred_);
      RunBatch();
    }
  }

  // Moves the posted callbacks to `batch_`.
  void TakePostedCallbacks() {
    const std::lock_guard lock(post_mutex_);
    is_sleeping_ = false;
    batch_.swap(posted_);
  }

  bool HasCallbacks() {
    const std::lock_guard lock(post_mutex_);
    return !posted_.empty() || !deferred_.empty();
  }

  // Lets input and output accumulate. Callbacks run meanwhile, so a job that yields loses no time.
  void WaitForBatchInterval() {
    if (coalescer_.interval_us() == 0) return;
    driver_->Submit();
    while (const int64_t delay_us = coalescer_.GetDelayUs(GetMonotonicTimeUs())) {
      if (!HasCallbacks()) {
        batch_sleep_us_ += delay_us;
        return std::this_thread::sleep_for(std::chrono::microseconds(delay_us));
      }
      TakePostedCallbacks();
      RunBatch();
      RunDeferredCallbacks();
    }
  }

  // Returns whether there is work before the polling time ends.
  bool PollBusily() {
    const int64_t timer_deadline_us = timers_.GetNextDeadlineUs().value_or(INT64_MAX);
    // A client that streams data, as in COPY, does not wait for this loop.
    const int64_t origin_time_us = polls_on_suggestion_ ? last_end_time_us_ : last_send_time_us_;
    int64_t now_us = GetMonotonicTimeUs();
    while (now_us < timer_deadline_us &&
           now_us < origin_time_us + busy_poll_policy_.GetPollDurationUs(now_us)) {
      if (driver_->Wait(0) || HasCallbacks()) return true;
      std::this_thread::yield();
      const int64_t start_time_us = std::exchange(now_us, GetMonotonicTimeUs());
      polled_us_ += now_us - start_time_us;
      busy_poll_policy_.RecordYield(start_time_us, now_us);
    }
    return false;
  }

  void WaitForEvents() {
    const bool may_poll = IsLatencyBound() && coalescer_.interval_us() == 0 && !HasCallbacks() &&
                          !driver_->has_scheduled_flush();
    if (!may_poll || !PollBusily()) driver_->Wait(PrepareToSleep());
    if (may_poll) busy_poll_policy_.RecordWait(GetMonotonicTimeUs() - last_end_time_us_);
  }

  void RunIteration() {
    WaitForBatchInterval();
    WaitForEvents();
    // Timers run against the time at which input was collected. A timeout that expires during a
    // slow iteration therefore waits for the input that arrived meanwhile.
    const int64_t start_us = GetMonotonicTimeUs();
    if (contention_) contention_->Advance(start_us);
    TakePostedCallbacks();
    driver_->Dispatch();
    RunBatch();
    timers_.RunDue(start_us);
    RunDeferredCallbacks();
    if (driver_->has_scheduled_flush()) last_send_time_us_ = start_us;
    driver_->FlushSockets();
    iteration_count_.Add();
    coalescer_.RecordIteration(start_us, driver_->TakeReceiveCount());
    last_end_time_us_ = GetMonotonicTimeUs();
    if (last_end_time_us_ - start_us > kStallThresholdUs) stall_count_.Add();
  }

  std::shared_ptr<BackgroundPool> pool_;
  std::shared_ptr<MetricRegistry> metrics_;
  Metric& iteration_count_;
  Metric& stall_count_;
  WakeCoalescer coalescer_;
  BusyPollPolicy busy_poll_policy_;
  std::optional<ContentionMeter> contention_;
  const bool polls_on_suggestion_;
  // One bit for each of the last 32.
  uint32_t polling_suggestions_ = polls_on_suggestion_ ? 0 : UINT32_MAX;
  // Each connection holds a reference, which counts them.
  std::shared_ptr<void> connection_token_ = std::make_shared<char>();
  Poller poller_;
  FileDescriptor wake_event_;
  TimerQueue timers_;
  std::vector<Callback> deferred_;
  std::vector<Callback> batch_;
  std::mt19937_64 random_;
  SecureRandom secure_random_;
  int64_t last_end_time_us_ = 0;
  int64_t last_send_time_us_ = 0;
  // As of, and since, the last MeasureUtilization().
  int64_t measurement_time_us_ = 0;
  int64_t measured_cpu_time_us_ = 0;
  int64_t polled_us_ = 0;
  int64_t batch_sleep_us_ = 0;
  bool can_transfer_active_connections_ = false;
  bool is_stop_requested_ = false;
  std::atomic<int64_t> running_job_count_ = 0;

  std::mutex post_mutex_;
  std::vector<Callback> posted_;
  bool is_sleeping_ = false;  // Only a Post() that finds this set makes a system call.

  std::unique_ptr<SocketDriver> driver_;
};

}  // namespace

std::unique_ptr<SystemEventLoop> SystemEventLoop::Create() {
  Result<std::unique_ptr<SystemEventLoop>> loop = Create(Options());
  KINTSUGI_CHECK(loop.ok());
  return *std::move(loop);
}

Result<std::unique_ptr<SystemEventLoop>> SystemEventLoop::Create(Options options) {
  const IoBackend backend = options.backend;
  auto loop = std::make_unique<LinuxEventLoop>(std::move(options));
  RETURN_IF_ERROR(loop->CreateDriver(backend));
  return loop;
}

}  // namespace kintsugi
