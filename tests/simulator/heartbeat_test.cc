#include <gtest/gtest.h>

#include <algorithm>
#include <deque>

#include "health/monitor.h"
#include "simulator/io/network.h"
#include "simulator/io/process.h"

namespace kintsugi::simulator {
namespace {

constexpr int64_t kSmallWorkerCount = 6;
constexpr int64_t kLargeWorkerCount = 400;
constexpr uint32_t kRingSize = 5;
constexpr uint32_t kSubjectId = 1;
constexpr uint32_t kCoordinatorId = kRingSize + 1;

std::string GetHost(uint32_t node_id) { return fmt::format("node{}", node_id); }
health::Endpoint MakeEndpoint(uint32_t node_id) { return {node_id, 1, GetHost(node_id) + ":1"}; }

// Five workers that observe each other, and a coordinator that gets their reports.
class MonitoredRing {
 public:
  MonitoredRing(uint64_t seed, int64_t worker_count) : scheduler_(seed) {
    for (uint32_t id = 1; id <= kCoordinatorId; ++id) {
      health::Monitor::Handlers handlers;
      if (id == kCoordinatorId) {
        handlers.on_reports = [this](health::Reports reports) { reports_ = std::move(reports); };
      }
      nodes_.emplace_back(scheduler_, network_, id, std::move(handlers)).monitor.Start();
      SetWorkerCount(id, worker_count);
      scheduler_.RunFor(Random(seed, GetHost(id)).DrawBits() % 120'000);
    }
    scheduler_.RunFor(2 * kMicrosecondsPerSecond);
  }
  ~MonitoredRing() {
    for (Node& node : nodes_) node.process.Kill(/*is_silent=*/true);
  }

  void SetWorkerCount(uint32_t id, int64_t worker_count) {
    health::Monitor::Topology topology{.cluster_id = 1, .self = MakeEndpoint(id)};
    if (id != kCoordinatorId) {
      topology.worker_count = worker_count;
      topology.report_recipients = {MakeEndpoint(kCoordinatorId)};
      for (uint32_t peer_id = 1; peer_id <= kRingSize; ++peer_id) {
        if (peer_id != id) topology.peers.push_back(MakeEndpoint(peer_id));
      }
    }
    nodes_[id - 1].monitor.SetTopology(std::move(topology));
  }

  // Returns the time until three of its four observers report `symptom`, or -1 after `timeout_us`.
  int64_t WaitForAgreement(health::Symptom symptom, int64_t timeout_us = kMicrosecondsPerSecond) {
    const int64_t start_time_us = scheduler_.now_us();
    const auto has_symptom = [&](const auto& entry) {
      return health::FindReportedCondition(reports_, entry.first, 1, kSubjectId, 1).symptom ==
             symptom;
    };
    const bool is_agreed = scheduler_.RunUntil(
        [&] { return std::ranges::count_if(reports_, has_symptom) >= 3; }, timeout_us);
    return is_agreed ? scheduler_.now_us() - start_time_us : -1;
  }

  int64_t CountFindings() {
    int64_t count = 0;
    for (Node& node : nodes_) {
      count += node.process.loop().metrics().GetValue("kintsugi_heartbeat_findings_total");
    }
    return count;
  }

  Process& GetProcess(uint32_t id) { return nodes_[id - 1].process; }
  health::Monitor& GetMonitor(uint32_t id) { return nodes_[id - 1].monitor; }
  Scheduler& scheduler() { return scheduler_; }
  Network& network() { return network_; }

 private:
  struct Node {
    Node(Scheduler& scheduler, Network& network, uint32_t id, health::Monitor::Handlers handlers)
        : process(&scheduler, &network, GetHost(id), 1),
          config{.role = id == kCoordinatorId ? NodeRole::kCoordinator : NodeRole::kWorker,
                 .listen_address = MakeEndpoint(id).address},
          monitor(config, process.loop(), process.loop(), std::move(handlers)) {}

    Process process;
    NodeConfig config;
    health::Monitor monitor;
  };

  Scheduler scheduler_;
  Network network_{&scheduler_};
  std::deque<Node> nodes_;
  health::Reports reports_;
};

struct DetectionTime {
  int64_t mean_us = 0;
  int64_t max_us = 0;
};

DetectionTime MeasureSilenceDetection(int64_t worker_count, health::Symptom symptom) {
  constexpr int kSeedCount = 200;
  DetectionTime time;
  for (int seed = 1; seed <= kSeedCount; ++seed) {
    MonitoredRing ring(seed, worker_count);
    ring.GetProcess(kSubjectId).SetPaused(true);
    const int64_t elapsed_us = ring.WaitForAgreement(symptom);
    EXPECT_GT(elapsed_us, 0);
    time.mean_us += elapsed_us / kSeedCount;
    time.max_us = std::max(time.max_us, elapsed_us);
  }
  return time;
}

int CountHeartbeatsPerSecond(int64_t worker_count) {
  MonitoredRing ring(1, worker_count);
  Process listener(&ring.scheduler(), &ring.network(), "listener", 1);
  const auto socket = listener.loop().OpenDatagramSocket("listener:1", nullptr);
  ring.GetMonitor(kSubjectId)
      .SetTopology({.peers = {{2, 1, "listener:1"}}, .worker_count = worker_count});
  ring.scheduler().RunFor(kMicrosecondsPerSecond);
  int count = 0;
  (*socket)->Receive([&count](std::string_view, int64_t) { ++count; });
  return count;
}

TEST(HeartbeatTest, ALargeClusterSendsHalfAsMany) {
  EXPECT_NEAR(CountHeartbeatsPerSecond(kSmallWorkerCount), 67, 1);
  EXPECT_NEAR(CountHeartbeatsPerSecond(kLargeWorkerCount), 33, 1);
}

TEST(HeartbeatTest, ALargeClusterFindsASilenceAsSoon) {
  for (const health::Symptom symptom : {health::SHORT_SILENCE, health::SILENCE}) {
    const DetectionTime small = MeasureSilenceDetection(kSmallWorkerCount, symptom);
    const DetectionTime large = MeasureSilenceDetection(kLargeWorkerCount, symptom);
    EXPECT_LE(large.mean_us, small.mean_us + 1000);
    EXPECT_LE(large.max_us, small.max_us + 3000);
  }
}

TEST(HeartbeatTest, ALargeClusterFindsPacketLoss) {
  MonitoredRing ring(1, kLargeWorkerCount);
  ring.network().SetLossPercent(GetHost(kSubjectId), 5);
  EXPECT_GT(ring.WaitForAgreement(health::PACKET_LOSS, 5 * kMicrosecondsPerSecond), 0);
}

TEST(HeartbeatTest, ALargeClusterDiscountsAPauseOfAllWorkers) {
  MonitoredRing ring(1, kLargeWorkerCount);
  for (uint32_t id = 1; id <= kRingSize; ++id) ring.GetProcess(id).SetPaused(true);
  ring.scheduler().RunFor(200 * kMicrosecondsPerMillisecond);
  for (uint32_t id = 1; id <= kRingSize; ++id) ring.GetProcess(id).SetPaused(false);
  ring.scheduler().RunFor(kMicrosecondsPerSecond);
  EXPECT_EQ(ring.CountFindings(), 0);
}

TEST(HeartbeatTest, WorkersThatDisagreeOnTheClusterSizeReportNothing) {
  MonitoredRing ring(1, kSmallWorkerCount);
  for (const int64_t worker_count : {kLargeWorkerCount, kSmallWorkerCount}) {
    for (uint32_t id = 1; id <= kRingSize; ++id) {
      ring.SetWorkerCount(id, worker_count);
      ring.scheduler().RunFor(kMicrosecondsPerSecond + 7000);
    }
  }
  EXPECT_EQ(ring.CountFindings(), 0);
}

}  // namespace
}  // namespace kintsugi::simulator
