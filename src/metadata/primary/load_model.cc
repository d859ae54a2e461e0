#include "metadata/primary/load_model.h"

#include <algorithm>
#include <cmath>
#include <queue>

namespace kintsugi::metadata {
namespace {

// The delay at which the pressure is 0.
constexpr double kNegligibleDelayUs = 200;
// Pressures: 0.3 ms, and 1 ms.
constexpr double kMinLoadedPressure = 0.4;
constexpr double kMinSheddingPressure = 1.6;
constexpr double kReportWeight = 0.15;
// The predicted change of pressure when a worker's requests change by their own number.
constexpr double kElasticity = 2.5;
// After a swap, the former leader must still be expected to have this much more pressure.
constexpr double kHysteresis = 0.1;
// Equally loaded workers differ by less. Without it, shards with few requests would follow noise.
constexpr double kMinPressureDifference = 0.5;
constexpr int64_t kMinSwapIntervalUs = 10'000'000;  // Of one shard.
// A new leader has cached only the pages that writes touch.
constexpr int kMaxSwapsPerReport = 2;
// A slow worker looks fast once it has shed its leaderships.
constexpr int64_t kMinReliefTimeUs = 120'000'000;
constexpr int64_t kMaxReportAgeUs = 1'500'000;

}  // namespace

void LoadModel::RecordReport(NodeId id, const rpc::LoadReport& report, int64_t now_us) {
  Worker& worker = workers_[id];
  const double pressure = std::log(std::max(report.loop_delay_us() / kNegligibleDelayUs, 1.0));
  // A worker without traffic takes no samples, and has no noise to smooth.
  const double weight = report.loop_delay_us() == 0 ? 1 : kReportWeight;
  worker.pressure += (pressure - worker.pressure) * weight;
  worker.requests_per_second = report.requests_per_second();
  worker.has_shed &= worker.pressure >= kMinLoadedPressure ||
                     (report.loop_delay_us() != 0 && now_us - worker.shed_at_us < kMinReliefTimeUs);
  worker.report_time_us = now_us;
  worker.swap_count = 0;
  worker.shard_rates.clear();
  const int count = std::min(report.shard_ids_size(), report.shard_requests_per_second_size());
  for (int index = 0; index < count; ++index) {
    worker.shard_rates[report.shard_ids(index)] = report.shard_requests_per_second(index);
  }
}

std::vector<ShardId> LoadModel::ChooseSwaps(int64_t now_us, FollowerFinder find_follower,
                                            ReachabilityTest is_reachable) {
  std::erase_if(recent_swap_times_us_,
                [=](const auto& entry) { return now_us - entry.second >= kMinSwapIntervalUs; });
  std::priority_queue<std::pair<double, NodeId>> leaders;
  for (const auto& [id, worker] : workers_) leaders.emplace(worker.pressure, id);
  std::vector<ShardId> shard_ids;
  while (!leaders.empty() && leaders.top().first >= kMinSheddingPressure) {
    const NodeId id = leaders.top().second;
    leaders.pop();
    if (const ShardId shard_id = ChooseSwap(id, now_us, find_follower, is_reachable)) {
      shard_ids.push_back(shard_id);
      recent_swap_times_us_[shard_id] = now_us;
      leaders.emplace(workers_.at(id).pressure, id);
    }
  }
  return shard_ids;
}

bool LoadModel::IsLoaded(NodeId id, int64_t now_us) const {
  const auto found = workers_.find(id);
  return found != workers_.end() && now_us - found->second.report_time_us <= kMaxReportAgeUs &&
         found->second.has_shed;
}

bool LoadModel::MaySwap(const Worker& worker, int64_t now_us) const {
  return worker.swap_count < kMaxSwapsPerReport &&
         now_us - worker.report_time_us <= kMaxReportAgeUs;
}

ShardId LoadModel::ChooseSwap(NodeId leader_id, int64_t now_us, FollowerFinder find_follower,
                              ReachabilityTest is_reachable) {
  Worker& leader = workers_.at(leader_id);
  if (!MaySwap(leader, now_us)) return 0;
  struct Swap {
    ShardId shard_id = 0;
    NodeId follower_id = 0;
    double pressure_change = 0;
    double gain = 0;  // Half the decrease of the sum of the squared pressures.
  } best;
  for (const auto& [shard_id, rate] : leader.shard_rates) {
    if (recent_swap_times_us_.contains(shard_id)) continue;
    const auto found = workers_.find(find_follower(leader_id, shard_id));
    if (found == workers_.end() || !MaySwap(found->second, now_us)) continue;
    Worker& follower = found->second;
    const double mean_rate = (leader.requests_per_second + follower.requests_per_second) / 2;
    const double change = kElasticity * rate / std::max(mean_rate, 1.0);
    const double difference = leader.pressure - follower.pressure;
    const double gain = change * (difference - change);
    if (difference >= std::max(2 * change + kHysteresis, kMinPressureDifference) &&
        gain > best.gain) {
      best = {shard_id, found->first, change, gain};
    }
  }
  if (best.follower_id == 0 || !is_reachable(best.follower_id)) return 0;
  const double rate = leader.shard_rates.extract(best.shard_id).mapped();
  for (const auto& [worker, sign] :
       {std::pair(&leader, -1), std::pair(&workers_.at(best.follower_id), +1)}) {
    worker->pressure += sign * best.pressure_change;
    worker->requests_per_second += sign * rate;
    ++worker->swap_count;
  }
  leader.has_shed = true;
  leader.shed_at_us = now_us;
  return best.shard_id;
}

}  // namespace kintsugi::metadata
