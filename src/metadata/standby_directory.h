#pragma once

#include <map>
#include <memory>

#include "rpc/channel.h"

namespace kintsugi::metadata {

// A coordinator's end of the workers' standby channels. See worker::StandbyChannels.
class StandbyDirectory {
 public:
  // `on_promoted` gets a channel that its worker now uses for the control service. It must set the
  // channel's handlers, or destroy it.
  StandbyDirectory(EventLoop& loop, rpc::ChannelServer::AcceptHandler on_promoted)
      : loop_(loop), on_promoted_(std::move(on_promoted)) {}

  void Accept(std::unique_ptr<rpc::Channel> channel);
  // Tells the workers that this coordinator is, or is about to be, the primary of `term`. Zero ends
  // the announcement.
  void AnnounceTerm(uint64_t term);
  void CloseSilentChannels();

 private:
  struct Link {
    std::unique_ptr<rpc::Channel> channel;
    int64_t heard_at_us = 0;
  };

  void HandleMessage(uint64_t id, std::string_view bytes);

  EventLoop& loop_;
  rpc::ChannelServer::AcceptHandler on_promoted_;
  std::map<uint64_t, Link> links_;
  uint64_t last_id_ = 0;
  uint64_t term_ = 0;
  std::string announcement_;  // A serialized rpc::PrimaryMessage with `term_`.
};

}  // namespace kintsugi::metadata
