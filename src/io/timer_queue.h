#pragma once

#include <absl/container/btree_set.h>
#include <absl/container/flat_hash_map.h>

#include <optional>

#include "io/event_loop.h"

namespace kintsugi {

// An event loop's timers. They run in order of deadline, then of creation.
class TimerQueue {
 public:
  using Id = EventLoop::TimerId;

  Id Add(int64_t deadline_us, Callback callback);
  void Cancel(Id id) { Take(id); }
  bool Contains(Id id) const { return timers_.contains(id); }
  std::optional<int64_t> GetNextDeadlineUs() const;
  // Runs the timers that are due at `now_us`, except those that they add.
  void RunDue(int64_t now_us);
  // Destroys all callbacks without running them.
  void Clear();

 private:
  struct Entry {
    int64_t deadline_us;
    Callback callback;
  };

  // Callbacks run and are destroyed only outside the containers, because both may use the queue.
  Callback Take(Id id);

  absl::btree_set<std::pair<int64_t, Id>> deadlines_;
  absl::flat_hash_map<Id, Entry> timers_;
  Id last_id_ = 0;
};

}  // namespace kintsugi
