#pragma once

#include <memory>

#include "repair/image_receiver.h"
#include "repair/loop_bound.h"
#include "shard/placement.h"

namespace kintsugi::repair {

// A copy is urgent only while its shard has one active placement.
WorkClass ClassifyCopy(const rpc::ShardConfig& config);

// Serves the OPEN and INSTALL requests of one transfer, on the main loop: prepares an
// inactive placement for its repair, and installs the source's image in it. Each request must name
// the placement's current repair order.
class Target {
 public:
  using PlacementFinder = Function<shard::Placement*(ShardId)>;

  // `on_finish` runs last, and may destroy this object.
  Target(replication::Host& host, PlacementFinder& find_placement,
         LoopBound<ImageReceiver> receiver, Callback on_finish);

  // Requires that the previous request was answered.
  void HandleRequest(rpc::CopyRequest request, std::unique_ptr<storage::ImageWriter> image);

 private:
  void RunRequest();
  shard::Placement* FindOrderedPlacement();
  void ReplaceFile(shard::Placement& placement);
  void Reply(Status status, rpc::CopyReply reply = {});
  // Finishes when the order of the last request is gone, even if the source is silent.
  void WatchOrder();

  replication::Host& host_;
  PlacementFinder& find_placement_;
  LoopBound<ImageReceiver> receiver_;
  Callback on_finish_;

  rpc::CopyRequest request_;
  std::unique_ptr<storage::ImageWriter> image_;
  int retry_count_ = 0;
  Timer timer_;
  Lifetime lifetime_;
};

}  // namespace kintsugi::repair
