#pragma once

#include <cstdint>
#include <map>
#include <memory>
#include <set>
#include <string>
#include <utility>
#include <vector>

#include "io/event_loop.h"
#include "simulator/io/scheduler.h"

namespace kintsugi::simulator {

class Process;
class SimulatedEventLoop;
class Socket;

// TCP between hosts: ordered streams with random latency, random segmentation and a bounded window.
// What cannot cross a cut link waits, and is retransmitted some time after the link heals.
class Network {
 public:
  explicit Network(Scheduler* scheduler) : scheduler_(scheduler) {}

  Result<std::unique_ptr<Listener>> Listen(SimulatedEventLoop& loop, const std::string& address,
                                           EventLoop::AcceptHandler on_accept);
  std::unique_ptr<Connection> Connect(SimulatedEventLoop& loop, const std::string& address);
  static void MoveConnection(Connection& connection, SimulatedEventLoop& target);
  // Datagrams have the same latency, may be reordered or duplicated, and are lost on a cut link.
  Result<std::unique_ptr<DatagramSocket>> OpenDatagramSocket(SimulatedEventLoop& loop,
                                                             const std::string& address,
                                                             Callback on_readable);
  // False makes OpenDatagramSocket fail.
  void set_has_datagrams(bool has_datagrams) { has_datagrams_ = has_datagrams; }

  // Cuts are one-way, and counted: each needs its own HealLink.
  void CutLink(const std::string& from_host, const std::string& to_host);
  void HealLink(const std::string& from_host, const std::string& to_host);
  // Adds up to `delay_us` to each packet from or to `host`.
  void SetExtraDelay(const std::string& host, int64_t delay_us) {
    extra_delays_us_[host] = delay_us;
    RecordFault(kAllHosts);
  }
  // Loses each packet from or to `host` with this probability.
  void SetLossPercent(const std::string& host, int percent) {
    loss_percents_[host] = percent;
    RecordFault(kAllHosts);
  }
  // Resets each connection of `host` with this probability, as a middlebox might. A `peer_host`
  // selects the connections to that host.
  void ResetConnections(const std::string& host, int percent, const std::string& peer_host = "");
  // Whether any of these faults has affected `host` at or after `time_us`. The delay or loss of one
  // host affects every other.
  bool HasHadFaultSince(const std::string& host, int64_t time_us) const;

  // For Process. A host that lost power answers nothing until PowerOn.
  void CloseSockets(const Process& process, bool is_power_loss);
  void PowerOn(const std::string& host) { unpowered_hosts_.erase(host); }

 private:
  friend class Socket;
  friend class SimulatedListener;
  friend class SimulatedDatagramSocket;

  static constexpr const char* kAllHosts = "";

  struct Acceptor {
    SimulatedEventLoop* loop;
    EventLoop::AcceptHandler on_accept;
  };

  struct DatagramQueue;

  void RecordFault(const std::string& host) { fault_times_us_[host] = scheduler_->now_us(); }
  bool DrawLoss(const std::string& from_host, const std::string& to_host);
  bool CanDeliver(const std::string& from_host, const std::string& to_host) const;
  int64_t DrawLatencyUs(const std::string& from_host, const std::string& to_host);
  std::shared_ptr<Socket> CreateSocket(SimulatedEventLoop& loop, std::string peer_address);
  // Returns null if nothing listens at the client's peer address.
  std::shared_ptr<Socket> Accept(const std::shared_ptr<Socket>& client);
  std::vector<std::shared_ptr<Socket>> ListSockets(const std::string& host);

  Scheduler* scheduler_;
  std::map<std::string, std::shared_ptr<Acceptor>> acceptors_;
  std::map<std::string, std::vector<std::weak_ptr<Socket>>> sockets_by_host_;
  std::multiset<std::pair<std::string, std::string>> cut_links_;
  std::map<std::string, int64_t> extra_delays_us_;
  std::set<std::string> unpowered_hosts_;
  std::map<std::string, int> loss_percents_;
  std::map<std::string, int64_t> fault_times_us_;  // When a fault last began or ended.
  std::map<std::string, std::weak_ptr<DatagramQueue>> datagram_queues_;
  bool has_datagrams_ = true;
};

}  // namespace kintsugi::simulator
