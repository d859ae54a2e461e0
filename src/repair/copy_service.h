#pragma once

#include <map>
#include <memory>

#include "io/slice_queue.h"
#include "repair/image_sender.h"
#include "repair/target.h"

namespace kintsugi::repair {

// The `copy` service of a worker, in both directions. Its sockets, checksums and file I/O run on
// the copy loop, so that no byte of an image passes through the main loop, which serves requests.
// Methods are called on the main loop unless they say otherwise.
class CopyService {
 public:
  CopyService(replication::Host& host, EventLoop& copy_loop, ResourceBudget& budget,
              const rpc::Credentials& credentials,
              std::shared_ptr<storage::ShardDirectory> directory,
              Target::PlacementFinder find_placement);

  EventLoop& copy_loop() { return copy_loop_; }
  void SetRateLimit(uint64_t bytes_per_second) { pacer_.SetLimit(bytes_per_second); }

  LoopBound<ImageSender> CreateSender(const rpc::NodeState& target, ImageSender::Options options);
  // Call it on the copy loop.
  void Accept(std::unique_ptr<rpc::Channel> channel);

 private:
  replication::Host& host_;
  EventLoop& copy_loop_;
  const rpc::Credentials& credentials_;
  const std::shared_ptr<storage::ShardDirectory> directory_;
  Metric& sent_bytes_;

  // Used on the main loop.
  Target::PlacementFinder find_placement_;
  std::map<uint64_t, Target> targets_;

  // Used on the copy loop.
  Pacer pacer_;
  SliceQueue resources_;
  const std::shared_ptr<ImageReceiver::Registry> receivers_ =
      std::make_shared<ImageReceiver::Registry>();
  uint64_t accept_count_ = 0;
};

}  // namespace kintsugi::repair
