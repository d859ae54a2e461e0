#include "coordinator/execution/worker_prober.h"

#include <algorithm>
#include <utility>

#include "common/probe.h"

namespace kintsugi::coordinator {
namespace {

constexpr int64_t kTickIntervalMs = 20;
constexpr int64_t kFirstAnswerDelayUs = 500;
constexpr int kPingIntervalTickCount = 10;
constexpr int64_t kPingIntervalUs =
    kPingIntervalTickCount * kTickIntervalMs * kMicrosecondsPerMillisecond;
constexpr int kTimeoutTickCount = 50;
constexpr int kSilenceReportTickCount = 25;
constexpr int64_t kMaxAnswerAgeUs = 500 * kMicrosecondsPerMillisecond;

}  // namespace

WorkerProber::WorkerProber(ShardClient& client, bool tests_network, Reporter report)
    : client_(client),
      tests_network_(tests_network),
      report_(std::move(report)),
      tick_timer_(client.loop()),
      answer_timer_(client.loop()) {
  client.set_silence_handler([this](NodeId node_id) { HandleSilence(node_id); });
}

void WorkerProber::SetWorkers(const std::vector<NodeId>& probed_ids,
                              const std::vector<NodeId>& down_ids) {
  if ((!probed_ids.empty() || !down_ids.empty()) && !tick_timer_.is_pending()) {
    tick_timer_.Start(0, [this] { Tick(); });
  }
  if (probed_ids == probed_ids_ && down_ids == down_ids_) return;
  probed_ids_ = probed_ids;
  down_ids_ = down_ids;
  for (const NodeId node_id : down_ids) suspected_ids_.erase(node_id);
  UpdateWorkers();
}

void WorkerProber::HandleSilence(NodeId node_id) {
  if (std::ranges::count(down_ids_, node_id) != 0) return;
  suspected_ids_.insert(node_id);
  workers_.try_emplace(node_id);
  if (!tick_timer_.is_pending()) tick_timer_.Start(0, [this] { Tick(); });
}

void WorkerProber::UpdateWorkers() {
  std::map<NodeId, Worker> previous = std::exchange(workers_, {});
  const auto add_worker = [&](NodeId node_id, bool is_down) {
    Worker& worker = workers_[node_id] = previous[node_id];
    if (std::exchange(worker.is_down, is_down) != is_down) {
      worker.tick_count = worker.unanswered_tick_count = 0;
      worker.trusted_at_us = 0;
    }
  };
  for (const NodeId node_id : down_ids_) add_worker(node_id, /*is_down=*/true);
  for (const NodeId node_id : suspected_ids_) add_worker(node_id, /*is_down=*/false);
  for (const NodeId node_id : probed_ids_) {
    if (!workers_.contains(node_id)) add_worker(node_id, /*is_down=*/false);
  }
  for (auto& [node_id, worker] : workers_) {
    if (worker.is_down || worker.tick_count != 0) continue;
    ++worker.tick_count;
    if (!HasAnsweredWithin(node_id, kPingIntervalUs)) client_.SendPing(node_id);
    AwaitAnswers(kFirstAnswerDelayUs);
  }
}

void WorkerProber::AwaitAnswers(int64_t delay_us) {
  if (delay_us > kTickIntervalMs * kMicrosecondsPerMillisecond / 2) return;
  answer_timer_.Start(delay_us, [this, delay_us] {
    ReportReachableWorkers();
    AwaitAnswers(2 * delay_us);
  });
}

bool WorkerProber::HasAnsweredWithin(NodeId node_id, int64_t max_age_us) const {
  const WorkerConnection* connection = client_.FindOpenConnection(node_id);
  return connection != nullptr && connection->has_completed_handshake() &&
         client_.loop().GetMonotonicTimeUs() - connection->last_receive_time_us() <= max_age_us;
}

bool WorkerProber::IsReachable(NodeId node_id, const Worker& worker) const {
  return HasAnsweredWithin(node_id, kMaxAnswerAgeUs) ||
         (worker.trusted_at_us != 0 &&
          client_.loop().GetMonotonicTimeUs() - worker.trusted_at_us <= kMaxAnswerAgeUs);
}

bool WorkerProber::MayTrustConnection(NodeId node_id, const Worker& worker) const {
  if (tests_network_ || worker.is_down || suspected_ids_.contains(node_id)) return false;
  const WorkerConnection* connection = client_.FindOpenConnection(node_id);
  return connection != nullptr && connection->IsIdle() && IsReachable(node_id, worker);
}

void WorkerProber::ReportReachableWorkers() {
  std::vector<NodeId> reachable_ids;
  std::vector<NodeId> silent_ids;
  for (const auto& [node_id, worker] : workers_) {
    if (worker.is_down) continue;
    if (IsReachable(node_id, worker)) {
      reachable_ids.push_back(node_id);
    } else if (worker.unanswered_tick_count >= kSilenceReportTickCount) {
      silent_ids.push_back(node_id);
    }
  }
  if (reachable_ids != reachable_ids_ || silent_ids != silent_ids_) {
    reachable_ids_ = reachable_ids;
    silent_ids_ = silent_ids;
    report_(std::move(reachable_ids), std::move(silent_ids));
  }
}

void WorkerProber::Tick() {
  const size_t cleared_count = std::erase_if(suspected_ids_, [this](NodeId node_id) {
    return HasAnsweredWithin(node_id, kPingIntervalUs);
  });
  if (cleared_count != 0) UpdateWorkers();
  bool needs_tick = false;
  for (auto& [node_id, worker] : workers_) {
    ProbeWorker(node_id, worker);
    const bool is_awaited = !worker.is_down && !IsReachable(node_id, worker);
    worker.unanswered_tick_count =
        is_awaited ? std::min(worker.unanswered_tick_count + 1, kSilenceReportTickCount) : 0;
    needs_tick |= !worker.is_down || client_.FindOpenConnection(node_id) != nullptr;
  }
  ReportReachableWorkers();
  if (needs_tick)
    tick_timer_.Start(kTickIntervalMs * kMicrosecondsPerMillisecond, [this] { Tick(); });
}

void WorkerProber::ProbeWorker(NodeId node_id, Worker& worker) {
  if (MayTrustConnection(node_id, worker)) {
    worker.trusted_at_us = client_.loop().GetMonotonicTimeUs();
    worker.tick_count = 1;
    worker.silent_tick_count = 0;
    return;
  }
  WorkerConnection* connection = client_.FindOpenConnection(node_id);
  if (worker.tick_count == 0 && (connection != nullptr || !worker.is_down))
    client_.SendPing(node_id);
  worker.tick_count = (worker.tick_count + 1) % kPingIntervalTickCount;
  if (connection == nullptr) {
    worker.silent_tick_count = 0;
    worker.trusted_at_us = 0;
    return;
  }
  const int64_t receive_time_us = connection->last_receive_time_us();
  const bool has_received =
      std::exchange(worker.last_receive_time_us, receive_time_us) != receive_time_us;
  if (has_received) worker.tick_count = 1;  // Any answer postpones the next ping.
  worker.silent_tick_count = has_received ? 0 : worker.silent_tick_count + 1;
  // The requests of a worker that is up have a longer timeout of their own.
  if (worker.silent_tick_count >= kTimeoutTickCount &&
      (worker.is_down || connection->request_count == 0)) {
    KINTSUGI_PROBE("coordinator.silent_connection_closed");
    worker.silent_tick_count = 0;
    client_.CloseConnection(*connection,
                            MakeError(sqlstate::kConnectionFailure, "no answer to pings for {} ms",
                                      kTimeoutTickCount * kTickIntervalMs));
  }
}

}  // namespace kintsugi::coordinator
