#pragma once

#include <atomic>
#include <map>
#include <memory>
#include <string>
#include <vector>

#include "common/config.h"
#include "health/datagram_codec.h"
#include "health/observer.h"
#include "health/observer_ring.h"
#include "health/stall_meter.h"
#include "io/event_loop.h"

namespace kintsugi::health {

// Runs a node's Observer on the probe loop, which does nothing else, and exchanges its datagrams.
// Its methods are called, and its handlers run, on the owner's loop.
class Monitor {
 public:
  struct Topology {
    bool operator==(const Topology&) const = default;

    uint64_t cluster_id = 0;
    Endpoint self;
    std::vector<Endpoint> peers;
    std::vector<Endpoint> report_recipients;
    int64_t worker_count = 0;  // Only a worker sets it.
  };
  // A coordinator sets the first two, and a worker the last.
  struct Handlers {
    // Runs when any finding changes. The reports include this node's.
    Function<void(Reports)> on_reports = {};
    // Gets the sum of the coordinators' latest loads.
    Function<void(ClientLoad)> on_client_load = {};
    // Must start a log sync, so that a stall of a disk that the peer shares is discounted.
    Callback on_peer_stall = {};
  };

  Monitor(const NodeConfig& config, EventLoop& owner_loop, EventLoop& probe_loop,
          Handlers handlers);

  // Call it before the loops run. Without its UDP port the node relies on failure_timeout_ms.
  void Start();
  void SetTopology(Topology topology);
  // To the report recipients, and to this node.
  void SendClientLoad(const ClientLoad& load);
  // Whether heartbeats pass between this node and a peer.
  bool IsObserved() const { return silence_timeout_ms_.value() > 0; }
  void NoteActivity() { stall_meter_.NoteActivity(); }
  // Until that monotonic time, this node's own load explains its stalls, so it reports none.
  void SuppressStallsUntil(int64_t time_us) { stalls_suppressed_until_us_ = time_us; }

 private:
  struct ReceivedDatagram {
    Datagram datagram;
    int64_t received_at_us = 0;
  };

  // These run on the probe loop.
  void Tick();
  void SendHeartbeats();
  void ScheduleTick();
  int64_t GetIntervalsPerHeartbeat() const;
  // So that the first report waits for no name lookup.
  void ResolveNewRecipients(const Topology& topology);
  void ReceiveDatagrams();
  void HandleDatagram(const Datagram& datagram, int64_t received_at_us);
  void StoreReport(const Datagram& datagram, int64_t received_at_us);
  void PublishReports();
  void StoreLoad(const Datagram& datagram, int64_t received_at_us);
  Report MakeReport();
  void SendReport();
  bool IsOnThisMachine(const Endpoint& peer) const;
  void SampleMachineLoad();
  Datagram MakeDatagram();
  void Send(Datagram& datagram, const Endpoint& recipient);

  const NodeConfig& config_;
  EventLoop& owner_loop_;
  EventLoop& loop_;
  Handlers handlers_;
  const int64_t interval_us_;
  DatagramCodec codec_;
  Metric& silence_timeout_ms_;
  Metric& finding_count_;
  StallMeter stall_meter_;
  std::atomic<int64_t> stalls_suppressed_until_us_ = 0;
  Topology posted_topology_;  // The owner's copy.

  std::unique_ptr<DatagramSocket> socket_;
  Topology topology_;
  Observer observer_;
  Timer tick_timer_;
  int64_t now_us_ = 0;
  int64_t next_heartbeat_time_us_ = 0;

  Report own_report_;                          // The last one that was sent.
  int64_t own_report_tick_count_ = INT32_MAX;  // Since its symptoms changed.
  std::map<NodeId, ReceivedDatagram> reports_;
  bool are_symptoms_changed_ = false;
  bool are_delays_changed_ = false;  // That is published only in a tick.

  std::map<NodeId, ReceivedDatagram> loads_;

  bool has_local_peer_ = false;
  int64_t load_sampled_at_us_ = 0;
  double machine_load_ = 0;  // A moving average of the runnable threads per core.
  Lifetime lifetime_;
};

}  // namespace kintsugi::health
