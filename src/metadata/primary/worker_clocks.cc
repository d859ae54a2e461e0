#include "metadata/primary/worker_clocks.h"

#include <algorithm>
#include <vector>

#include "io/event_loop.h"

namespace kintsugi::metadata {
namespace {

constexpr int64_t kUpdateIntervalUs = 500 * kMicrosecondsPerMillisecond;

}  // namespace

int64_t WorkerClocks::TakeUpdateUs(const Snapshot& snapshot, int64_t now_us) {
  if (now_us < due_time_us_) return 0;
  due_time_us_ = now_us + kUpdateIntervalUs;
  if (std::ranges::none_of(snapshot.catalog->data().tables(), &catalog::Table::has_expiry))
    return 0;
  std::vector<int64_t> times_us;
  snapshot.nodes.Visit([&](const Node& node) {
    if (node.role == NodeRole::kWorker && node.is_up) times_us.push_back(wall_times_us_[node.id]);
  });
  if (times_us.empty()) return 0;
  const auto median = times_us.begin() + (std::ssize(times_us) - 1) / 2;
  std::ranges::nth_element(times_us, median);
  return *median;
}

}  // namespace kintsugi::metadata
