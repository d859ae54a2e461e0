#include "health/monitor.h"

#include <algorithm>
#include <tuple>
#include <utility>

#include "common/log.h"

namespace kintsugi::health {
namespace {

// Heartbeats per failure timeout. They cost workers CPU time, and those are judged in groups.
constexpr int64_t kCoordinatorHeartbeatCount = 30;
constexpr int64_t kWorkerHeartbeatCount = 20;
// From this size on, workers skip every other heartbeat. Their observers wake exactly when one is
// overdue instead, which finds a silence as soon. See journal/packets-per-operation.md.
constexpr int64_t kLargeClusterWorkerCount = 32;
constexpr int64_t kMinFailureTimeoutMs = 150;
// A changed report is sent in this many consecutive ticks, in case of loss.
constexpr int kTransmissionCount = 3;
// In intervals.
constexpr int64_t kReportPeriod = 7;
constexpr int64_t kDelayReportPeriod = 2;  // While only the delays change.
constexpr int64_t kMaxReportedDelay = 100;
constexpr int64_t kIdleTickPeriod = 8;  // Of a node without peers.
constexpr int64_t kReportLifetime = 35;
constexpr int64_t kMaxUntestedStall = 2;

constexpr int64_t kClientLoadLifetimeUs = 2 * kMicrosecondsPerSecond;

constexpr int64_t kLoadSampleIntervalUs = 200 * kMicrosecondsPerMillisecond;
constexpr double kLoadSampleWeight = 0.25;
constexpr double kMaxMachineLoad = 1.5;
// In intervals. A loop that may use an idle core never waits this long.
constexpr int64_t kMaxCoreWait = 2;

int64_t GetFailureTimeoutUs(const NodeConfig& config) {
  return std::max(config.failure_timeout_ms, kMinFailureTimeoutMs) * kMicrosecondsPerMillisecond;
}

bool AreEqual(const Report& left, const Report& right) {
  return left.SerializeAsString() == right.SerializeAsString();
}

bool HaveEqualSymptoms(const Report& left, const Report& right) {
  const auto get_key = [](const Finding& finding) {
    return std::tuple(finding.node_id(), finding.incarnation(), finding.symptom());
  };
  return std::ranges::equal(left.findings(), right.findings(), {}, get_key, get_key);
}

}  // namespace

Monitor::Monitor(const NodeConfig& config, EventLoop& owner_loop, EventLoop& probe_loop,
                 Handlers handlers)
    : config_(config),
      owner_loop_(owner_loop),
      loop_(probe_loop),
      handlers_(std::move(handlers)),
      interval_us_(GetFailureTimeoutUs(config) / (config.role == NodeRole::kWorker
                                                      ? kWorkerHeartbeatCount
                                                      : kCoordinatorHeartbeatCount)),
      codec_(config.cluster_secret, config.alternate_cluster_secret),
      silence_timeout_ms_(owner_loop.metrics().AddGauge(
          "kintsugi_heartbeat_timeout_milliseconds",
          "The longest silence that this node tolerates of a peer; 0 without UDP heartbeats.")),
      finding_count_(owner_loop.metrics().AddCounter(
          "kintsugi_heartbeat_findings_total", "Times that this node found a peer unhealthy.")),
      stall_meter_(owner_loop),
      observer_(interval_us_, GetFailureTimeoutUs(config)),
      tick_timer_(probe_loop) {}

void Monitor::Start() {
  // A worker reads its socket only in its ticks, because a wake-up costs more than a datagram.
  Callback on_readable;
  if (handlers_.on_reports) {
    on_readable = [this] {
      ReceiveDatagrams();
      if (are_symptoms_changed_) PublishReports();
    };
  }
  auto socket = loop_.OpenDatagramSocket(config_.listen_address, std::move(on_readable));
  if (!socket.ok()) {
    LOG_WARNING("detecting this node's failure will take failure_timeout_ms", "error",
                socket.status().error().message);
    return;
  }
  socket_ = *std::move(socket);
  tick_timer_.Start(0, [this] { Tick(); });
}

void Monitor::SetTopology(Topology topology) {
  if (topology == posted_topology_) return;
  posted_topology_ = topology;
  loop_.Post(lifetime_.Guard([this, topology = std::move(topology)]() mutable {
    // The peers ignore this node until they have learnt its new incarnation.
    if (topology.self != topology_.self) observer_.SetPeers({});
    if (socket_ != nullptr) ResolveNewRecipients(topology);
    topology_ = std::move(topology);
    observer_.SetPeers(topology_.peers);
    has_local_peer_ = std::ranges::any_of(
        topology_.peers, [this](const Endpoint& peer) { return IsOnThisMachine(peer); });
  }));
}

void Monitor::ResolveNewRecipients(const Topology& topology) {
  for (const Endpoint& recipient : topology.report_recipients) {
    if (std::ranges::count(topology_.report_recipients, recipient) == 0) {
      socket_->Send(recipient.address, "");
    }
  }
}

void Monitor::SendClientLoad(const ClientLoad& load) {
  loop_.Post(lifetime_.Guard([this, load] {
    if (socket_ == nullptr) return;
    Datagram datagram = MakeDatagram();
    LoadSample& sample = *datagram.mutable_load();
    sample.set_session_count(load.session_count);
    sample.set_statements_per_second(load.statements_per_second);
    sample.set_busy_session_count(load.busy_session_count);
    sample.set_usual_busy_session_count(load.usual_busy_session_count);
    StoreLoad(datagram, loop_.GetMonotonicTimeUs());
    for (const Endpoint& recipient : topology_.report_recipients) Send(datagram, recipient);
  }));
}

void Monitor::Tick() {
  ReceiveDatagrams();
  now_us_ >= next_heartbeat_time_us_ ? SendHeartbeats() : observer_.CheckSilence();
  if (has_local_peer_) SampleMachineLoad();
  SendReport();
  for (auto& [node_id, report] : reports_) {
    if (now_us_ - report.received_at_us <= kReportLifetime * interval_us_) continue;
    are_symptoms_changed_ |= !report.datagram.report().findings().empty();
    report.datagram.clear_report();
  }
  if (are_symptoms_changed_ || are_delays_changed_) PublishReports();
  silence_timeout_ms_.Set(observer_.GetMaxSilenceTimeoutUs() / kMicrosecondsPerMillisecond);
  ScheduleTick();
}

int64_t Monitor::GetIntervalsPerHeartbeat() const {
  return topology_.worker_count >= kLargeClusterWorkerCount ? 2 : 1;
}

void Monitor::SendHeartbeats() {
  const int64_t delay_us =
      interval_us_ * (topology_.peers.empty() ? kIdleTickPeriod : GetIntervalsPerHeartbeat());
  next_heartbeat_time_us_ += delay_us;
  if (next_heartbeat_time_us_ <= now_us_) next_heartbeat_time_us_ = now_us_ + delay_us;

  observer_.set_intervals_per_tick(GetIntervalsPerHeartbeat());
  observer_.Tick(stall_meter_.MeasureStallUs(loop_));
  Datagram datagram = MakeDatagram();
  for (const Endpoint& peer : topology_.peers) {
    *datagram.mutable_heartbeat() = observer_.MakeHeartbeat(peer.node_id);
    if (now_us_ < stalls_suppressed_until_us_) datagram.mutable_heartbeat()->clear_stall_us();
    Send(datagram, peer);
  }
}

void Monitor::ScheduleTick() {
  int64_t time_us = next_heartbeat_time_us_;
  if (GetIntervalsPerHeartbeat() > 1) {
    // Reports are repeated in ticks, and expire after a number of intervals.
    if (!own_report_.findings().empty() || own_report_tick_count_ + 1 < kTransmissionCount) {
      time_us = std::min(time_us, now_us_ + interval_us_);
    }
    time_us = observer_.ScheduleCheck(time_us);
  }
  tick_timer_.Start(time_us - loop_.GetMonotonicTimeUs(), [this] { Tick(); });
}

void Monitor::ReceiveDatagrams() {
  now_us_ = loop_.GetMonotonicTimeUs();
  observer_.AdvanceClock(now_us_);
  socket_->Receive([this](std::string_view bytes, int64_t age_us) {
    Datagram datagram;
    if (codec_.Decode(bytes, datagram) && datagram.cluster_id() == topology_.cluster_id &&
        datagram.recipient_id() == topology_.self.node_id) {
      HandleDatagram(datagram, now_us_ - age_us);
    }
  });
}

void Monitor::HandleDatagram(const Datagram& datagram, int64_t received_at_us) {
  if (datagram.has_heartbeat()) {
    observer_.HandleHeartbeat(datagram, received_at_us);
    if (handlers_.on_peer_stall &&
        datagram.heartbeat().stall_us() > kMaxUntestedStall * interval_us_) {
      owner_loop_.Post(lifetime_.Guard([this] { handlers_.on_peer_stall(); }));
    }
  } else if (datagram.has_report()) {
    StoreReport(datagram, received_at_us);
  } else if (datagram.has_load() && handlers_.on_client_load) {
    StoreLoad(datagram, received_at_us);
  }
}

void Monitor::StoreReport(const Datagram& datagram, int64_t received_at_us) {
  if (!handlers_.on_reports) return;
  ReceivedDatagram& stored = reports_[datagram.sender_id()];
  if (std::pair(datagram.sender_incarnation(), datagram.sent_at_us()) <=
      std::pair(stored.datagram.sender_incarnation(), stored.datagram.sent_at_us())) {
    return;
  }
  are_symptoms_changed_ |= !HaveEqualSymptoms(stored.datagram.report(), datagram.report());
  are_delays_changed_ |= !AreEqual(stored.datagram.report(), datagram.report());
  stored = {datagram, received_at_us};
}

void Monitor::PublishReports() {
  are_symptoms_changed_ = are_delays_changed_ = false;
  Reports reports;
  for (const auto& [node_id, report] : reports_) {
    if (!report.datagram.report().findings().empty()) reports[node_id] = report.datagram;
  }
  owner_loop_.Post(lifetime_.Guard([this, reports = std::move(reports)]() mutable {
    handlers_.on_reports(std::move(reports));
  }));
}

void Monitor::StoreLoad(const Datagram& datagram, int64_t received_at_us) {
  loads_[datagram.sender_id()] = {datagram, received_at_us};
  std::erase_if(loads_, [&](const auto& entry) {
    return received_at_us - entry.second.received_at_us > kClientLoadLifetimeUs;
  });
  ClientLoad sum;
  for (const auto& [node_id, received] : loads_) {
    const LoadSample& sample = received.datagram.load();
    sum.session_count += sample.session_count();
    sum.statements_per_second += sample.statements_per_second();
    sum.busy_session_count += sample.busy_session_count();
    sum.usual_busy_session_count += sample.usual_busy_session_count();
  }
  owner_loop_.Post(lifetime_.Guard([this, sum] { handlers_.on_client_load(sum); }));
}

// A machine without idle cores stalls any of its event loops, and a failover among them gains
// nothing. Heartbeats need little CPU time, so the other symptoms still count.
// The run queue does not show it if the nodes may use only some of the cores.
Report Monitor::MakeReport() {
  const bool is_machine_busy = machine_load_ > kMaxMachineLoad ||
                               stall_meter_.GetPeakCoreWaitUs() > kMaxCoreWait * interval_us_;
  Report report;
  for (const Endpoint& peer : topology_.peers) {
    const Symptom symptom = observer_.GetSymptom(peer.node_id);
    if (symptom == HEALTHY) continue;
    if (std::ranges::count(own_report_.findings(), uint32_t{peer.node_id}, &Finding::node_id) ==
        0) {
      if (symptom == STALL && is_machine_busy && IsOnThisMachine(peer)) continue;
      finding_count_.Add();
    }
    Finding& finding = *report.add_findings();
    finding.set_node_id(peer.node_id);
    finding.set_incarnation(peer.incarnation);
    finding.set_symptom(symptom);
    finding.set_delay_us(std::min({observer_.EstimateDelayUs(peer.node_id),
                                   kMaxReportedDelay * interval_us_, int64_t{UINT32_MAX}}));
  }
  return report;
}

void Monitor::SendReport() {
  Report report = MakeReport();
  own_report_tick_count_ = HaveEqualSymptoms(report, own_report_) ? own_report_tick_count_ + 1 : 0;
  const int64_t period = AreEqual(report, own_report_) ? kReportPeriod : kDelayReportPeriod;
  if (own_report_tick_count_ >= kTransmissionCount &&
      (report.findings().empty() || own_report_tick_count_ % period != 0)) {
    return;
  }
  own_report_ = std::move(report);
  Datagram datagram = MakeDatagram();
  *datagram.mutable_report() = own_report_;
  StoreReport(datagram, now_us_);
  for (const Endpoint& recipient : topology_.report_recipients) Send(datagram, recipient);
}

bool Monitor::IsOnThisMachine(const Endpoint& peer) const {
  return GetMachineName(peer.address) == GetMachineName(topology_.self.address);
}

void Monitor::SampleMachineLoad() {
  if (now_us_ - load_sampled_at_us_ < kLoadSampleIntervalUs) return;
  const double weight = std::exchange(load_sampled_at_us_, now_us_) == 0 ? 1 : kLoadSampleWeight;
  machine_load_ += weight * (loop_.GetRunnableThreadsPerCore() - machine_load_);
}

Datagram Monitor::MakeDatagram() {
  Datagram datagram;
  datagram.set_cluster_id(topology_.cluster_id);
  datagram.set_sender_id(topology_.self.node_id);
  datagram.set_sender_incarnation(topology_.self.incarnation);
  datagram.set_sent_at_us(now_us_);
  return datagram;
}

void Monitor::Send(Datagram& datagram, const Endpoint& recipient) {
  datagram.set_recipient_id(recipient.node_id);
  socket_->Send(recipient.address, codec_.Encode(datagram));
}

}  // namespace kintsugi::health
