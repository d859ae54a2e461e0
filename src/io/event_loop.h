#pragma once

#include <cstdint>
#include <memory>
#include <span>
#include <string>
#include <utility>

#include "common/function.h"
#include "common/metrics.h"
#include "common/status.h"
#include "io/connection.h"
#include "io/datagram_socket.h"
#include "io/disk_job_counter.h"
#include "io/sync_gauge.h"

namespace kintsugi {

constexpr int64_t kMicrosecondsPerMillisecond = 1000;
constexpr int64_t kMicrosecondsPerSecond = 1000 * 1000;

// Each lane has its own threads, so one lane never delays another. Jobs of one lane may run
// concurrently and finish in any order.
enum class Lane {
  kLogSync,     // Log writes and syncs on the commit path, and nothing else.
  kStatements,  // Batches of short statements, which must not queue behind long ones.
  kGeneral,     // Bounded work that a client waits for: replay, commits, spill files.
  kBulk,        // Repair copies, scrubbing and deletion, at a lower CPU priority.
  kArchive,     // Access to the backup directory, which may hang. At that priority too.
  kLookups,     // Lookups of host names, which may hang independently of that directory.
  kPageReads,   // Reads of pages and log records that short statements wait for.
  kLong,        // Unbounded statements, in time slices at the lower priority: see LongJobPool.
};

// Accepts connections until it is destroyed.
class Listener {
 public:
  virtual ~Listener() = default;
  // The bound "host:port", with the chosen port if 0 was requested.
  virtual std::string GetAddress() const = 0;
};

// One thread's time, randomness, sockets and background work. An iteration delivers socket input,
// runs posted callbacks and due timers, runs deferred callbacks, and then flushes socket output.
//
// Only Post() and metrics() may be called from other threads. No method runs a callback before it
// returns. The loop outlives its timers, listeners and connections. Callbacks that are outstanding
// when the loop stops are destroyed without running; see Lifetime for shorter-lived objects.
class EventLoop {
 public:
  using TimerId = uint64_t;  // Never 0, and never reused.
  using AcceptHandler = Function<void(std::unique_ptr<Connection>)>;

  virtual ~EventLoop() = default;

  // Reads the clock on every call (about 25 ns), so it is safe for leases. Always positive.
  virtual int64_t GetMonotonicTimeUs() = 0;
  // Microseconds since the Unix epoch. May jump in either direction.
  virtual int64_t GetWallTimeUs() = 0;
  // Fast, and not for secrets.
  virtual uint64_t GetRandom() = 0;
  virtual void FillSecureRandom(std::span<char> bytes) = 0;

  // Runs `callback` on this loop in a later iteration, in the order of the calls. Thread-safe.
  virtual void Post(Callback callback) = 0;
  // Runs `callback` after this iteration's input and before its output is flushed, in the order of
  // the calls. What a deferred callback defers runs in the same iteration: use Post() to yield.
  virtual void Defer(Callback callback) = 0;
  // Runs `work` on a thread of `lane`, and then `done` on this loop. Both are destroyed on this
  // loop. `work` cannot be cancelled, so it must own, or share ownership of, all that it touches.
  virtual void RunInBackground(Lane lane, Callback work, Callback done) = 0;
  // The same on Lane::kLong, where all jobs with one `group_id` get the share of one job.
  virtual void RunLongJob(uint64_t /*group_id*/, Callback work, Callback done) {
    RunInBackground(Lane::kLong, std::move(work), std::move(done));
  }
  // RunInBackground() for a write and sync of the loop's one log, which sync_gauge() then shows.
  void RunLogSync(uint64_t size_bytes, Callback work, Callback done) {
    sync_gauge_.BeginSync(GetMonotonicTimeUs(), size_bytes);
    auto measured_work = [this, work = std::move(work)]() mutable {
      work();
      sync_gauge_.EndSync();
    };
    RunInBackground(Lane::kLogSync, std::move(measured_work), std::move(done));
  }
  const SyncGauge& sync_gauge() const { return sync_gauge_; }  // Thread-safe.
  const DiskJobCounter& disk_jobs() const { return disk_jobs_; }

  // The machine's present CPU load, or 0 if it is unknown. It takes a few system calls.
  virtual double GetRunnableThreadsPerCore() { return 0; }
  // That load, as this loop's own recent waits for a core show it, or 0 if they are not measured.
  virtual double MeasureCoreContention() { return 0; }
  // The CPU time of all threads of the process, or 0 if it is unknown.
  virtual int64_t GetProcessCpuTimeUs() { return 0; }

  // Returns the fraction of the time since the last call in which the loop worked on a core. It is
  // at most 0.6 while the loop has time to sleep between batches.
  virtual double MeasureUtilization() { return 0; }

  // Reports that the current requests tolerate `interval_us` between iterations, which lets the
  // loop handle them in batches. A suggestion is forgotten after about 10 ms.
  virtual void SuggestBatchInterval(int64_t /*interval_us*/) {}
  // The least time between iterations at present; zero under light load.
  virtual int64_t GetBatchIntervalUs() const { return 0; }

  // Whether the loop serves so few clients that their latency, and not CPU time, limits throughput.
  virtual bool IsLatencyBound() const { return false; }
  // Reports IsLatencyBound() of a request's sender, for a loop that serves other nodes.
  virtual void SuggestBusyPolling(bool /*is_latency_bound*/) {}

  // Addresses are "host:port".
  virtual Result<std::unique_ptr<Listener>> Listen(const std::string& address,
                                                   AcceptHandler on_accept) = 0;
  // Returns at once. Output is queued until the connection is established, and a failure to connect
  // is reported to on_close. There is no connect timeout.
  virtual std::unique_ptr<Connection> Connect(const std::string& address) = 0;
  // Moves an accepted connection to `target`, another loop of the same node, where `on_accept` runs
  // and must call Start(). One that was started must be idle, and loses its handlers. Call it
  // outside those handlers.
  virtual void TransferConnection(std::unique_ptr<Connection> connection, EventLoop& target,
                                  AcceptHandler on_accept) = 0;
  // Whether the peer of a started connection may send during TransferConnection().
  virtual bool CanTransferActiveConnections() const { return false; }
  // `on_readable` runs while datagrams are waiting. If it is null, they do not wake the loop.
  virtual Result<std::unique_ptr<DatagramSocket>> OpenDatagramSocket(const std::string& address,
                                                                     Callback on_readable) = 0;

  // The node's registry: all loops of a node return the same one.
  virtual MetricRegistry& metrics() = 0;

  // The primitives below Timer. Cancelling a timer that is not pending has no effect.
  virtual TimerId AddTimer(int64_t delay_us, Callback callback) = 0;
  virtual void CancelTimer(TimerId id) = 0;
  virtual bool IsTimerPending(TimerId id) const = 0;

 protected:
  // Returns the counter whose `finished_count` the job's end must increment, or null.
  DiskJobCounter* CountJobStart(Lane lane) {
    if (lane != Lane::kGeneral && lane != Lane::kPageReads) return nullptr;
    ++disk_jobs_.started_count;
    return &disk_jobs_;
  }

 private:
  SyncGauge sync_gauge_;
  DiskJobCounter disk_jobs_;
};

// A one-shot timer that is cancelled on destruction. Its callback may restart or destroy it.
class Timer {
 public:
  explicit Timer(EventLoop& loop) : loop_(&loop) {}
  Timer(Timer&& other) noexcept : loop_(other.loop_), id_(std::exchange(other.id_, 0)) {}
  Timer& operator=(Timer&& other) noexcept {
    Cancel();
    loop_ = other.loop_;
    id_ = std::exchange(other.id_, 0);
    return *this;
  }
  ~Timer() { Cancel(); }

  // Replaces any pending callback.
  void Start(int64_t delay_us, Callback callback) {
    Cancel();
    id_ = loop_->AddTimer(delay_us, std::move(callback));
  }
  void Cancel() {
    if (id_ != 0) loop_->CancelTimer(std::exchange(id_, 0));
  }
  // False once the callback has begun.
  bool is_pending() const { return id_ != 0 && loop_->IsTimerPending(id_); }

 private:
  EventLoop* loop_;
  EventLoop::TimerId id_ = 0;
};

}  // namespace kintsugi
