#pragma once

#include <deque>
#include <memory>
#include <string>

#include "repair/pacer.h"
#include "replication/placement.h"
#include "rpc/channel.h"

namespace kintsugi::repair {

// Serves one `copy` channel: prepares an inactive placement for its repair, and installs the
// source's image in it. Every request must name the placement's current repair order.
class Target {
 public:
  using PlacementFinder = Function<replication::Placement*(ShardId)>;

  // `on_finish` runs last, and may destroy this object. An image that was not installed is deleted.
  Target(replication::Host& host, std::shared_ptr<storage::ShardDirectory> directory, Pacer& pacer,
         PlacementFinder find_placement, std::unique_ptr<rpc::Channel> channel, Callback on_finish);

 private:
  struct Message {
    rpc::CopyRequest request;
    std::string payload;
  };
  // Shared with the background job that writes it.
  using Image = std::shared_ptr<std::unique_ptr<storage::ImageWriter>>;

  void HandleMessage(std::string_view message, std::string_view payload);
  void RunNextRequest();
  replication::Placement* FindOrderedPlacement(const rpc::CopyRequest& request);
  void WriteChunk();
  void ReplaceFile(replication::Placement& placement);
  void Reply(const Status& status, rpc::CopyReply reply = {});
  // Finishes when the order of `request` is gone, even if the source is silent.
  void WatchOrder(const rpc::CopyRequest& request);
  void Finish();

  replication::Host& host_;
  const std::shared_ptr<storage::ShardDirectory> directory_;
  Pacer& pacer_;
  PlacementFinder find_placement_;
  std::unique_ptr<rpc::Channel> channel_;
  Callback on_finish_;

  std::deque<Message> messages_;  // The first one is running.
  Image image_ = std::make_shared<std::unique_ptr<storage::ImageWriter>>();
  int retry_count_ = 0;
  Timer retry_timer_;
  Timer idle_timer_;
  Lifetime lifetime_;
};

}  // namespace kintsugi::repair
