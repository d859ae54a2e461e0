#pragma once

#include <map>
#include <memory>
#include <string>
#include <vector>

#include "rpc/channel.h"

namespace kintsugi::worker {

// A worker's idle, authenticated channels to the coordinators that may become the primary. Such a
// coordinator announces its term on them, so a failover waits for no connection and no handshake.
// metadata::StandbyDirectory is the other end.
class StandbyChannels {
 public:
  // Runs when `coordinator` is, or is about to be, the primary of `term`. It may repeat.
  using AnnouncementHandler = Function<void(uint64_t term, CoordinatorAddress coordinator)>;

  StandbyChannels(EventLoop& loop, const rpc::Credentials& credentials,
                  AnnouncementHandler on_announcement);

  // A name may have several addresses, which are tried in turn.
  void SetCoordinators(const std::vector<CoordinatorAddress>& coordinators);
  // Returns the channel of the coordinator that is announcing itself, as one of the control
  // service. The caller must set its handlers.
  std::unique_ptr<rpc::Channel> PromoteChannel(const std::string& name);

 private:
  struct Link {
    std::vector<std::string> addresses;
    size_t attempt_count = 0;
    std::string address;  // Of `channel`.
    std::unique_ptr<rpc::Channel> channel;
    int unanswered_ping_count = 0;
  };

  void SendPings();
  void OpenChannel(const std::string& name, Link& link);

  EventLoop& loop_;
  const rpc::Credentials& credentials_;
  AnnouncementHandler on_announcement_;
  std::map<std::string, Link> links_;  // By coordinator name.
  Timer ping_timer_;
};

}  // namespace kintsugi::worker
