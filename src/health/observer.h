#pragma once

#include <bitset>
#include <cstdint>
#include <map>
#include <string>
#include <vector>

#include "common/ids.h"
#include "health/datagram.pb.h"
#include "health/decaying_value.h"
#include "health/delay_signal.h"
#include "health/recent_peak.h"

namespace kintsugi::health {

struct Endpoint {
  bool operator==(const Endpoint&) const = default;

  NodeId node_id = 0;
  Incarnation incarnation = 0;
  std::string address;
};

// One node's opinion of the few peers with which it exchanges heartbeats. It does no I/O.
//
// A peer is judged only after heartbeats have passed in both directions, so a network that blocks
// them causes no finding.
class Observer {
 public:
  // All timeouts are proportional to `failure_timeout_us`.
  Observer(int64_t interval_us, int64_t failure_timeout_us)
      : interval_us_(interval_us), failure_timeout_us_(failure_timeout_us) {}

  // Makes a tick, and so a heartbeat, due only once in that many intervals. A peer may be late by
  // as much as before, so the owner must then also call CheckSilence() at ScheduleCheck()'s times.
  void set_intervals_per_tick(int64_t count) { intervals_per_tick_ = count; }

  void SetPeers(const std::vector<Endpoint>& peers);
  // Call it before the other methods whenever time has passed. The time for which this node did not
  // run is held against no peer.
  void AdvanceClock(int64_t now_us);
  // Call it before each round of heartbeats. `own_stall_us` is this node's Heartbeat.stall_us.
  void Tick(int64_t own_stall_us);
  // The part of Tick() that finds overdue peers.
  void CheckSilence();
  // Returns the time at which the next peer would be overdue, or `max_time_us` if that is earlier.
  int64_t ScheduleCheck(int64_t max_time_us);
  void HandleHeartbeat(const Datagram& datagram, int64_t received_at_us);

  // These require a peer's id.
  Heartbeat MakeHeartbeat(NodeId node_id) const;
  Symptom GetSymptom(NodeId node_id) const;
  // See Finding.delay_us.
  int64_t EstimateDelayUs(NodeId node_id) const;
  // The longest silence that is tolerated of any peer at present.
  int64_t GetMaxSilenceTimeoutUs() const;

 private:
  struct Link {
    bool IsEstablished() const;

    Endpoint peer;
    int64_t peer_interval_us = 0;  // Between its heartbeats.
    // The intervals of the consecutive heartbeats that echoed one of this node's.
    uint64_t echo_count = 0;
    int64_t silent_since_us = 0;  // The latest heartbeat's arrival, plus this node's pauses since.
    bool is_silent = false;
    bool is_silence_long = false;
    // Of the latest heartbeat.
    int64_t sent_at_us = 0;
    int64_t received_at_us = 0;
    uint64_t tick_count = 0;
    uint64_t outbound_loss_count = 0;

    uint64_t inbound_loss_count = 0;
    // One bit per heartbeat, set if one was lost before it in either direction. The lowest is the
    // latest.
    std::bitset<128> loss_history;
    double mean_loss_count = 0;  // Of `loss_history`.
    // The lateness of heartbeats that arrived after all.
    DecayingValue<180'000'000> jitter_us;
    int64_t mean_round_trip_us = 0;
    // A distant peer is not slow: only an increase over this counts.
    int64_t min_round_trip_us = INT64_MAX;
    int64_t reference_round_trip_us = 0;  // What is expected of this link.
    int64_t mean_stall_us = 0;
    DelaySignal network;
    DelaySignal stall;
  };

  void RecordNetworkDelay(Link& link, const Heartbeat& heartbeat, int64_t received_at_us);
  void RecordStall(Link& link, int64_t stall_us);
  void RecordLoss(Link& link, const Heartbeat& heartbeat) const;
  bool IsLossy(const Link& link) const;
  // The time between heartbeats: the longer of the two nodes'.
  int64_t GetPeriodUs(const Link& link) const;
  // Converts a duration that suits the default failure timeout to the longer one of both nodes.
  int64_t ScaleToUs(const Link& link, int64_t duration_ms) const;
  // Returns by how much the next heartbeat is overdue.
  int64_t GetLatenessUs(const Link& link) const;
  int64_t GetShortSilenceTimeoutUs(const Link& link) const;
  int64_t GetSilenceTimeoutUs(const Link& link) const;
  int64_t GetNetworkTimeoutUs(const Link& link) const;
  // Returns the jitter of `link`, or the highest one that two links have reached.
  int64_t GetJitterUs(const Link& link) const;

  const int64_t interval_us_;
  const int64_t failure_timeout_us_;
  int64_t intervals_per_tick_ = 1;
  std::map<NodeId, Link> links_;
  uint64_t tick_count_ = 0;
  int64_t now_us_ = 0;
  int64_t checked_at_us_ = 0;
  int64_t next_check_time_us_ = 0;
  int64_t resumed_at_us_ = 0;  // The end of this node's last pause.
  int64_t own_stall_us_ = 0;
  RecentPeak peak_own_stall_;
  int64_t mean_own_stall_us_ = 0;
};

}  // namespace kintsugi::health
