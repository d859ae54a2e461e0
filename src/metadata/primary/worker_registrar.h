#pragma once

#include <map>
#include <memory>
#include <set>
#include <string>
#include <vector>

#include "metadata/primary/context.h"
#include "rpc/channel.h"

namespace kintsugi::metadata {

// Takes a worker's connection from its rpc::Registration to the point where the state has its
// incarnation, or refuses it. A new process gets no shard until every coordinator with a session
// has stopped using the previous one, which may still run elsewhere, and has reported its position.
class WorkerRegistrar {
 public:
  // A connection whose handlers can be changed.
  struct Link {
    std::unique_ptr<rpc::Channel> channel;
    Function<void(rpc::WorkerMessage& message)> on_message;
    Callback on_close;
  };
  using RegisteredHandler =
      Function<void(NodeId node_id, std::shared_ptr<Link> link, const rpc::Registration&)>;
  // Returns the highest durable position in the worker's messages to this primary.
  using PositionSource = Function<uint64_t(NodeId node_id)>;

  WorkerRegistrar(PrimaryContext& context, PositionSource get_position,
                  RegisteredHandler on_registered);

  void Accept(std::unique_ptr<rpc::Channel> channel);
  void OnApplied();
  void RedirectCandidates();
  // Whether every worker has had the time to show that the state lacks committed entries.
  bool HasCheckedHistory() const;
  // A live session proves that some coordinator has not restarted since the state was current.
  void NoteLiveSession() { is_history_confirmed_ = true; }
  // Without one, half of all workers, and half of those that are listed as up, must show their
  // positions. So an entry that most of either have stored is not missed, and one of two racks may
  // be down. No worker registers or is marked as down before.
  bool AwaitsWorkers() const { return !is_history_confirmed_; }
  bool has_checked_member() const { return has_checked_member_; }
  // The fewest further workers that would end that wait.
  std::vector<std::string> ListMissingWorkers() const;
  // No peer confirms a sole voter's disk, so it awaits each worker that the disk lists as up.
  const std::set<std::string>& awaited_names() const { return awaited_names_; }
  // Keeps waiting workers connected, and closes connections that take too long.
  void Tick();

 private:
  struct Candidate {
    std::shared_ptr<Link> link;
    int64_t accepted_at_us = 0;
    std::optional<rpc::Registration> registration;
    int64_t kept_alive_at_us = 0;
    bool has_reported_position = false;
    PrimaryContext::Ticket ticket = 0;  // Of the registration, or of a barrier before a refusal.
  };

  void HandleMessage(uint64_t id, rpc::WorkerMessage& message);
  void Advance(uint64_t id);
  // Returns false while the state is or may be outdated, or has to record what the position proves.
  bool CheckHistory(Candidate& candidate);
  void UpdateIsHistoryConfirmed();
  // Keeps the worker from trying another coordinator.
  void SendKeepAlive(Candidate& candidate);
  // Returns "" if the worker may register or reconnect.
  std::string FindRefusal(const rpc::Registration& registration, const Node* node) const;

  PrimaryContext& context_;
  PositionSource get_position_;
  RegisteredHandler on_registered_;
  std::map<uint64_t, Candidate> candidates_;
  std::set<std::string> checked_names_;  // Of the workers that have passed CheckHistory().
  std::set<std::string> awaited_names_;
  bool has_checked_member_ = false;
  bool is_history_confirmed_ = false;
  uint64_t last_id_;
  Lifetime lifetime_;
};

// Tells the worker to look for another primary, which is `primary` if that is not null. The caller
// then closes the channel.
void SendNotPrimary(rpc::Channel& channel, const Node* primary = nullptr);

}  // namespace kintsugi::metadata
