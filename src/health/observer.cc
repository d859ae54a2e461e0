#include "health/observer.h"

#include <algorithm>
#include <cmath>
#include <utility>

#include "common/probe.h"

namespace kintsugi::health {
namespace {

// At the default failure timeout. journal/failure-detection.md has the measurements behind them.
constexpr int64_t kDefaultFailureTimeoutMs = 300;
constexpr int64_t kShortSilenceMs = 30;
constexpr int64_t kMaxShortSilenceJitterMs = 25;
constexpr int64_t kMinNetworkTimeoutMs = 65;
constexpr int64_t kMinStallTimeoutMs = 100;
constexpr int64_t kNormalDelayMs = 10;
// A longer silence was a real failure, and says nothing about a healthy peer's jitter.
constexpr int64_t kMaxJitterMs = 250;
constexpr int64_t kMaxDelaySumMs = 60;
// A single pause is a silence, and must not outlast its end as a finding.
constexpr int64_t kMaxLatenessSampleMs = 40;
// A process that has just started resolves names, opens connections and faults its memory in.
constexpr uint64_t kWarmUpHeartbeatCount = 80;
// A longer path has more queues, and so more jitter.
constexpr int64_t kRoundTripsPerTimeout = 8;
constexpr int64_t kRoundTripsPerShortSilence = 4;

// More consecutive losses are an outage, which must not outlast its end as a finding.
constexpr uint64_t kMaxLossBurstLength = 3;
constexpr double kMinLossCount = 2;
// A link is lossy if it also has this multiple of the other links' losses.
constexpr double kLossFactor = 3;
constexpr double kLossCountWeight = 1.0 / 512;
// The last heartbeats, whose losses predict the delay of TCP's retransmissions. With a loss at each
// of them, a request would wait for kFullLossDelayUs.
constexpr size_t kRecentHeartbeatCount = 32;
constexpr int64_t kFullLossDelayUs = 500'000;

void UpdateMean(int64_t& mean, int64_t sample) { mean += (sample - mean) / 16; }

}  // namespace

bool Observer::Link::IsEstablished() const { return echo_count >= kWarmUpHeartbeatCount; }

void Observer::SetPeers(const std::vector<Endpoint>& peers) {
  std::map<NodeId, Link> previous_links = std::exchange(links_, {});
  for (const Endpoint& peer : peers) {
    const Link& previous = previous_links[peer.node_id];
    Link& link = links_[peer.node_id] = previous.peer == peer ? previous : Link{.peer = peer};
    if (previous.peer.address == peer.address) link.min_round_trip_us = previous.min_round_trip_us;
  }
}

void Observer::AdvanceClock(int64_t now_us) {
  now_us_ = now_us;
  if (now_us - next_check_time_us_ > interval_us_ && KINTSUGI_SAFETY_RULE("discount_own_pause")) {
    // The time before the pause still counts, or a node that keeps pausing would find no silence.
    const int64_t pause_us = now_us - std::max(next_check_time_us_, resumed_at_us_);
    for (auto& [node_id, link] : links_) {
      link.silent_since_us = std::min(link.silent_since_us + pause_us, now_us);
    }
    resumed_at_us_ = now_us;
  }
}

void Observer::Tick(int64_t own_stall_us) {
  ++tick_count_;
  // The peers have seen a pause of the whole process as silence, and it has ended.
  own_stall_us_ = std::min(own_stall_us, now_us_ - resumed_at_us_);
  peak_own_stall_.Record(now_us_, own_stall_us);
  UpdateMean(mean_own_stall_us_, own_stall_us);
  CheckSilence();
}

void Observer::CheckSilence() {
  checked_at_us_ = now_us_;
  next_check_time_us_ = now_us_ + interval_us_;
  for (auto& [node_id, link] : links_) {
    const int64_t lateness_us = GetLatenessUs(link);
    link.is_silent |= lateness_us > GetShortSilenceTimeoutUs(link);
    link.is_silence_long |= lateness_us > GetSilenceTimeoutUs(link);
  }
}

int64_t Observer::ScheduleCheck(int64_t max_time_us) {
  next_check_time_us_ = max_time_us;
  for (const auto& [node_id, link] : links_) {
    if (!link.IsEstablished() || link.is_silence_long) continue;
    const int64_t timeout_us =
        link.is_silent ? GetSilenceTimeoutUs(link) : GetShortSilenceTimeoutUs(link);
    next_check_time_us_ =
        std::min(next_check_time_us_, now_us_ + timeout_us - GetLatenessUs(link) + 1);
  }
  return next_check_time_us_;
}

void Observer::HandleHeartbeat(const Datagram& datagram, int64_t received_at_us) {
  const auto found = links_.find(datagram.sender_id());
  if (found == links_.end()) return;
  Link& link = found->second;
  if (datagram.sender_incarnation() != link.peer.incarnation ||
      datagram.sent_at_us() <= link.sent_at_us) {
    return;
  }
  const Heartbeat& heartbeat = datagram.heartbeat();
  // The time of arrival comes from the wall clock, which may jump.
  received_at_us = std::max({received_at_us, link.received_at_us, checked_at_us_ - interval_us_});
  link.peer_interval_us = heartbeat.interval_us();
  if (link.IsEstablished()) {
    RecordLoss(link, heartbeat);
    RecordNetworkDelay(link, heartbeat, received_at_us);
    RecordStall(link, heartbeat.stall_us());
  }
  link.echo_count = heartbeat.echoed_time_us() != 0 ? link.echo_count + intervals_per_tick_ : 0;
  link.is_silent = link.is_silence_long = false;
  link.sent_at_us = datagram.sent_at_us();
  link.received_at_us = received_at_us;
  link.silent_since_us = std::max(received_at_us, resumed_at_us_);
  link.tick_count = heartbeat.tick_count();
  link.outbound_loss_count = heartbeat.loss_count();
}

void Observer::RecordLoss(Link& link, const Heartbeat& heartbeat) const {
  const uint64_t lost_count = heartbeat.tick_count() - link.tick_count - 1;
  // With several intervals per tick, even a single loss is a short silence.
  const bool is_outage = lost_count > kMaxLossBurstLength ||
                         (link.is_silent && (lost_count > 1 || intervals_per_tick_ == 1));
  const bool has_inbound_loss = lost_count > 0 && !is_outage;
  link.inbound_loss_count += has_inbound_loss;
  link.loss_history <<= 1;
  link.loss_history[0] = has_inbound_loss || heartbeat.loss_count() > link.outbound_loss_count;
  link.mean_loss_count += kLossCountWeight * (link.loss_history.count() - link.mean_loss_count);
}

// A failover gains nothing if the other links lose as many packets. Their median is the reference.
bool Observer::IsLossy(const Link& link) const {
  if (link.loss_history.count() < kMinLossCount) return false;
  std::vector<double> counts;
  for (const auto& [node_id, other] : links_) {
    if (&other == &link || !other.IsEstablished() || other.is_silence_long) continue;
    counts.push_back(std::max<double>(other.loss_history.count(), other.mean_loss_count));
  }
  std::ranges::sort(counts);
  const double reference_count = counts.empty() ? 0 : counts[(counts.size() - 1) / 2];
  return link.loss_history.count() >= std::round(kMinLossCount + kLossFactor * reference_count);
}

void Observer::RecordNetworkDelay(Link& link, const Heartbeat& heartbeat, int64_t received_at_us) {
  if (heartbeat.echoed_time_us() == 0) return;
  const int64_t round_trip_us =
      std::max<int64_t>(received_at_us - heartbeat.echoed_time_us() - heartbeat.hold_us(), 0);
  link.min_round_trip_us = std::min(link.min_round_trip_us, round_trip_us);
  UpdateMean(link.mean_round_trip_us, round_trip_us);
  int64_t reference_us = link.mean_round_trip_us;
  for (const auto& [node_id, other] : links_) {
    if (other.IsEstablished() && !other.is_silent) {
      reference_us = std::min(reference_us, other.mean_round_trip_us);
    }
  }
  link.reference_round_trip_us = reference_us = std::max(reference_us, link.min_round_trip_us);
  // By how much this node's heartbeat is overdue at the peer.
  const int64_t outbound_lateness_us =
      std::min(heartbeat.hold_us(), received_at_us - resumed_at_us_ - reference_us) -
      GetPeriodUs(link);
  int64_t lateness_us =
      received_at_us - std::max(link.received_at_us, resumed_at_us_) - GetPeriodUs(link);
  // A single loss counts as one interval, so that it does not raise the timeout by a whole period.
  if (heartbeat.tick_count() == link.tick_count + 2) {
    lateness_us -= GetPeriodUs(link) - GetPeriodUs(link) / intervals_per_tick_;
  }
  if (lateness_us <= ScaleToUs(link, kMaxJitterMs)) {
    link.jitter_us.RecordPeak(std::min(lateness_us, ScaleToUs(link, kMaxShortSilenceJitterMs)),
                              now_us_);
  }
  link.network.RecordSample(
      std::max({round_trip_us - reference_us, outbound_lateness_us,
                std::min(lateness_us, ScaleToUs(link, kMaxLatenessSampleMs))}),
      received_at_us - link.received_at_us,
      {.normal_us = ScaleToUs(link, kNormalDelayMs) + reference_us,
       .timeout_us = GetNetworkTimeoutUs(link),
       .max_sum_us = ScaleToUs(link, kMaxDelaySumMs)});
}

// A peer is compared with this node and its healthy peers, because a failover gains nothing if
// their disks or cores are as busy. Equally busy nodes do not stall at the same moment.
void Observer::RecordStall(Link& link, int64_t stall_us) {
  UpdateMean(link.mean_stall_us, stall_us);
  int64_t sum_us = mean_own_stall_us_;
  int64_t node_count = 1;
  for (const auto& [node_id, other] : links_) {
    if (&other == &link || other.is_silent || other.stall.is_faulty()) continue;
    sum_us += other.mean_stall_us;
    ++node_count;
  }
  link.stall.RecordSample(
      stall_us, GetPeriodUs(link),
      {.normal_us =
           ScaleToUs(link, kNormalDelayMs) + 3 * std::max(sum_us / node_count, mean_own_stall_us_),
       .timeout_us = ScaleToUs(link, kMinStallTimeoutMs) + 2 * peak_own_stall_.GetDurationUs(),
       .max_sum_us = ScaleToUs(link, kMaxDelaySumMs) + 2 * peak_own_stall_.GetDurationUs()});
}

Heartbeat Observer::MakeHeartbeat(NodeId node_id) const {
  const Link& link = links_.at(node_id);
  Heartbeat heartbeat;
  heartbeat.set_tick_count(tick_count_);
  heartbeat.set_interval_us(interval_us_ * intervals_per_tick_);
  heartbeat.set_echoed_time_us(link.sent_at_us);
  heartbeat.set_hold_us(now_us_ - link.received_at_us);
  heartbeat.set_stall_us(own_stall_us_);
  heartbeat.set_loss_count(link.inbound_loss_count);
  return heartbeat;
}

Symptom Observer::GetSymptom(NodeId node_id) const {
  const Link& link = links_.at(node_id);
  if (!link.IsEstablished()) return HEALTHY;
  if (link.is_silence_long) return SILENCE;
  if (link.network.is_faulty()) return NETWORK_DELAY;
  if (IsLossy(link)) return PACKET_LOSS;
  if (link.stall.is_faulty()) return STALL;
  return link.is_silent ? SHORT_SILENCE : HEALTHY;
}

int64_t Observer::EstimateDelayUs(NodeId node_id) const {
  const Link& link = links_.at(node_id);
  const int64_t lateness_us = GetLatenessUs(link);
  if (link.is_silence_long || GetSymptom(node_id) == SHORT_SILENCE) {
    return std::max<int64_t>(lateness_us + GetPeriodUs(link) / 2, 0);
  }
  const auto estimate_loss_delay_us = [&link](size_t heartbeat_count) {
    const auto losses = link.loss_history << (link.loss_history.size() - heartbeat_count);
    return static_cast<int64_t>(kFullLossDelayUs * losses.count() / heartbeat_count);
  };
  // The longer window underestimates a loss that has just begun.
  return std::max({lateness_us, link.network.delay_us(), link.stall.delay_us(),
                   estimate_loss_delay_us(kRecentHeartbeatCount),
                   estimate_loss_delay_us(kRecentHeartbeatCount / 2)});
}

int64_t Observer::GetMaxSilenceTimeoutUs() const {
  int64_t timeout_us = 0;
  for (const auto& [node_id, link] : links_) {
    if (!link.IsEstablished()) continue;
    timeout_us = std::max(timeout_us, GetPeriodUs(link) + GetSilenceTimeoutUs(link));
  }
  return timeout_us;
}

int64_t Observer::GetPeriodUs(const Link& link) const {
  return std::max(interval_us_ * intervals_per_tick_, link.peer_interval_us);
}

int64_t Observer::ScaleToUs(const Link& link, int64_t duration_ms) const {
  return failure_timeout_us_ / interval_us_ * (GetPeriodUs(link) / intervals_per_tick_) *
         duration_ms / kDefaultFailureTimeoutMs;
}

int64_t Observer::GetLatenessUs(const Link& link) const {
  return now_us_ - link.silent_since_us - GetPeriodUs(link);
}

int64_t Observer::GetShortSilenceTimeoutUs(const Link& link) const {
  return std::max(ScaleToUs(link, kShortSilenceMs) - GetPeriodUs(link) / intervals_per_tick_ +
                      kRoundTripsPerShortSilence * link.reference_round_trip_us,
                  GetJitterUs(link) * 3 / 2);
}

// Queues lengthen the reference round trip under load. The short timeout allows for those already.
int64_t Observer::GetSilenceTimeoutUs(const Link& link) const {
  return std::max(
      ScaleToUs(link, kMinNetworkTimeoutMs) +
          kRoundTripsPerTimeout * std::min(link.min_round_trip_us, link.reference_round_trip_us),
      GetShortSilenceTimeoutUs(link) + ScaleToUs(link, kMaxShortSilenceJitterMs));
}

int64_t Observer::GetNetworkTimeoutUs(const Link& link) const {
  return ScaleToUs(link, kMinNetworkTimeoutMs) +
         kRoundTripsPerTimeout * link.reference_round_trip_us;
}

int64_t Observer::GetJitterUs(const Link& link) const {
  int64_t highest_us = 0;
  int64_t second_highest_us = 0;
  for (const auto& [node_id, other] : links_) {
    const auto jitter_us = static_cast<int64_t>(other.jitter_us.GetValue(now_us_));
    second_highest_us = std::max(second_highest_us, std::min(highest_us, jitter_us));
    highest_us = std::max(highest_us, jitter_us);
  }
  return std::max(static_cast<int64_t>(link.jitter_us.GetValue(now_us_)), second_highest_us);
}

}  // namespace kintsugi::health
