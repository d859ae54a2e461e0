#pragma once

#include <deque>
#include <memory>
#include <optional>
#include <string>

#include "metadata/coordinator_message.pb.h"
#include "rpc/channel.h"

namespace kintsugi::metadata {

// The client that creates a cluster from running, empty coordinators. They never do so by
// themselves, because they cannot tell a first installation from the loss of their disks.
class ClusterInitializer {
 public:
  // Starts at once. After all coordinators have answered, the running nodes of an existing cluster
  // get `discovery_time_us` to reach one.
  ClusterInitializer(EventLoop& loop, const std::vector<CoordinatorAddress>& coordinators,
                     rpc::Credentials credentials, int64_t discovery_time_us);

  // Empty until every coordinator serves, or the attempt has failed. The error is 42710 if a
  // cluster exists. Unreachable coordinators are retried for as long as this object lives.
  const std::optional<Status>& outcome() const { return outcome_; }
  // Names a coordinator that the outcome waits for, and the reason.
  std::string DescribeWait() const;

 private:
  struct Peer {
    CoordinatorAddress coordinator;
    std::unique_ptr<rpc::Channel> channel;
    bool is_request_pending = false;
    std::optional<InitStatus> status;  // The last answer on `channel`.
    std::string failure = "no answer";
  };

  void Poll();
  void SendRequest(Peer& peer);
  void HandleStatus(Peer& peer, const InitStatus& status);

  EventLoop& loop_;
  const rpc::Credentials credentials_;
  const int64_t discovery_time_us_;
  std::deque<Peer> peers_;
  int64_t incomplete_at_us_;  // When a coordinator last had no status.
  bool is_authorizing_ = false;
  std::optional<Status> outcome_;
  Timer poll_timer_;
};

}  // namespace kintsugi::metadata
