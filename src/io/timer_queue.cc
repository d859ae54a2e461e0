#include "io/timer_queue.h"

namespace kintsugi {

TimerQueue::Id TimerQueue::Add(int64_t deadline_us, Callback callback) {
  const Id id = ++last_id_;
  deadlines_.emplace(deadline_us, id);
  timers_.emplace(id, Entry{deadline_us, std::move(callback)});
  return id;
}

Callback TimerQueue::Take(Id id) {
  auto timer = timers_.find(id);
  if (timer == timers_.end()) return nullptr;
  Callback callback = std::move(timer->second.callback);
  deadlines_.erase({timer->second.deadline_us, id});
  timers_.erase(timer);
  return callback;
}

std::optional<int64_t> TimerQueue::GetNextDeadlineUs() const {
  if (deadlines_.empty()) return std::nullopt;
  return deadlines_.begin()->first;
}

void TimerQueue::RunDue(int64_t now_us) {
  const Id last_eligible_id = last_id_;
  while (!deadlines_.empty()) {
    const auto [deadline_us, id] = *deadlines_.begin();
    if (deadline_us > now_us || id > last_eligible_id) return;
    Take(id)();
  }
}

void TimerQueue::Clear() {
  while (!deadlines_.empty()) Take(deadlines_.begin()->second);
}

}  // namespace kintsugi
