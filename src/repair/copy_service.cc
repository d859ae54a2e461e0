#include "repair/copy_service.h"

namespace kintsugi::repair {

CopyService::CopyService(replication::Host& host, EventLoop& copy_loop, ResourceBudget& budget,
                         const rpc::Credentials& credentials,
                         std::shared_ptr<storage::ShardDirectory> directory,
                         Target::PlacementFinder find_placement)
    : host_(host),
      copy_loop_(copy_loop),
      credentials_(credentials),
      directory_(std::move(directory)),
      sent_bytes_(copy_loop.metrics().AddCounter("kintsugi_repair_sent_bytes_total",
                                                 "Bytes of shard files sent to repair targets.")),
      find_placement_(std::move(find_placement)),
      pacer_(copy_loop),
      resources_(copy_loop, budget) {}

LoopBound<ImageSender> CopyService::CreateSender(const rpc::NodeState& target,
                                                 ImageSender::Options options) {
  options.adapts_compression = host_.config().repair_compression == RepairCompression::kAuto;
  auto connect = [this, target](rpc::Channel::Handlers handlers) {
    return rpc::Channel::Connect(copy_loop_, credentials_, target.address(), target.node_name(),
                                 rpc::Service::kCopy, std::move(handlers));
  };
  return {copy_loop_, [this, connect, options = std::move(options)]() mutable {
            return std::make_unique<ImageSender>(copy_loop_, pacer_, resources_, sent_bytes_,
                                                 connect, std::move(options));
          }};
}

void CopyService::Accept(std::unique_ptr<rpc::Channel> channel) {
  const uint64_t id = ++accept_count_;
  auto finish = [this, id] { targets_.erase(id); };
  auto handle = [this, id](rpc::CopyRequest request, std::unique_ptr<storage::ImageWriter> image) {
    const auto found = targets_.find(id);
    if (found != targets_.end()) found->second.HandleRequest(std::move(request), std::move(image));
  };
  EventLoop& main_loop = host_.loop();
  ImageReceiver::Handlers handlers = {.on_request = BindToLoop(main_loop, handle),
                                      .on_finish = BindToLoop(main_loop, finish)};
  LoopBound<ImageReceiver> receiver(
      copy_loop_, std::make_unique<ImageReceiver>(pacer_, resources_, directory_, receivers_,
                                                  std::move(channel), std::move(handlers)));
  main_loop.Post([this, id, finish, receiver = std::move(receiver)]() mutable {
    targets_.try_emplace(id, host_, find_placement_, std::move(receiver), finish);
  });
}

}  // namespace kintsugi::repair
