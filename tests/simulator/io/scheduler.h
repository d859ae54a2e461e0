#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include "common/function.h"
#include "simulator/io/random.h"

namespace kintsugi::simulator {

// The simulated clock and the one queue of all events. Events of equal time run in the order in
// which they were scheduled.
class Scheduler {
 public:
  explicit Scheduler(uint64_t seed) : random_(seed) {}

  int64_t now_us() const { return now_us_; }
  Random& random() { return random_; }
  uint64_t event_count() const { return event_count_; }

  void Schedule(int64_t delay_us, Callback callback);
  // Runs events until `condition` holds, and returns false if `timeout_us` passes first.
  bool RunUntil(Function<bool()> condition, int64_t timeout_us);
  void RunFor(int64_t duration_us);
  // `observer` is called after each event. It may be null.
  void set_event_observer(Callback observer) { event_observer_ = std::move(observer); }

  // The host whose code runs, or ran last. Log lines name it, and the simulated time.
  const std::string& current_host() const { return current_host_; }
  void SetCurrentHost(const std::string& host);

  // A hash of the run so far. Two runs of one seed must agree on it.
  uint64_t trace_hash() const { return trace_hash_; }
  void AddToTrace(uint64_t value) { trace_hash_ = Random(trace_hash_ ^ value).DrawBits(); }

 private:
  struct Event {
    bool operator<(const Event& other) const {
      return time_us != other.time_us ? time_us > other.time_us : sequence > other.sequence;
    }

    int64_t time_us;
    uint64_t sequence;
    Callback callback;
  };

  Random random_;
  int64_t now_us_ = 0;
  uint64_t event_count_ = 0;
  uint64_t trace_hash_ = 0;
  std::string current_host_;
  Callback event_observer_;
  std::vector<Event> events_;  // A heap.
};

}  // namespace kintsugi::simulator
