#include "repair/target.h"

#include "common/probe.h"
#include "repair/chunk_codec.h"

namespace kintsugi::repair {
namespace {

constexpr size_t kMaxQueuedMessageCount = 64;
// The order may reach the source first, and the placement may be busy with its last replay.
constexpr int64_t kRetryIntervalUs = 2 * kMicrosecondsPerMillisecond;
constexpr int kMaxRetryCount = 5000;
// How often a channel without traffic checks that its repair still stands.
constexpr int64_t kIdleCheckIntervalUs = kMicrosecondsPerSecond;

Status AppendChunk(storage::ShardDirectory& directory, std::unique_ptr<storage::ImageWriter>& image,
                   const rpc::CopyRequest& request, std::string payload) {
  if (!image) {
    ASSIGN_OR_RETURN(image, directory.CreateImageWriter());
  }
  if (request.offset() != image->size_bytes()) {
    return MakeError(sqlstate::kProtocolViolation, "a chunk has offset {}, expected {}",
                     request.offset(), image->size_bytes());
  }
  if (request.is_compressed()) {
    ASSIGN_OR_RETURN(payload, DecompressChunk(payload, request.size_bytes()));
  }
  return image->Append(payload);
}

}  // namespace

Target::Target(replication::Host& host, std::shared_ptr<storage::ShardDirectory> directory,
               Pacer& pacer, PlacementFinder find_placement, std::unique_ptr<rpc::Channel> channel,
               Callback on_finish)
    : host_(host),
      directory_(std::move(directory)),
      pacer_(pacer),
      find_placement_(std::move(find_placement)),
      channel_(std::move(channel)),
      on_finish_(std::move(on_finish)),
      retry_timer_(host.loop()),
      idle_timer_(host.loop()) {
  channel_->Start(
      {.on_message = [this](auto message, auto payload) { HandleMessage(message, payload); },
       .on_close = [this](const Status& /*reason*/) { Finish(); }});
}

void Target::HandleMessage(std::string_view message, std::string_view payload) {
  rpc::CopyRequest request;
  if (!rpc::ParseMessage(message, request) || messages_.size() == kMaxQueuedMessageCount) {
    return Finish();
  }
  messages_.push_back({std::move(request), std::string(payload)});
  if (messages_.size() == 1) RunNextRequest();
}

void Target::RunNextRequest() {
  const rpc::CopyRequest& request = messages_.front().request;
  replication::Placement* placement = FindOrderedPlacement(request);
  if (placement != nullptr && request.kind() == rpc::CopyRequest::CHUNK) {
    return pacer_.Acquire(Pacer::Direction::kReceive, request.size_bytes(),
                          lifetime_.Guard([this] { WriteChunk(); }));
  }
  if (placement != nullptr) {
    placement->StopFollowing();
    if (!placement->store().is_busy()) return ReplaceFile(*placement);
  }
  if ((placement != nullptr || request.kind() == rpc::CopyRequest::OPEN) &&
      ++retry_count_ <= kMaxRetryCount) {
    return retry_timer_.Start(kRetryIntervalUs, [this] { RunNextRequest(); });
  }
  KINTSUGI_PROBE("repair.target_refuses");
  Reply(MakeError(sqlstate::kObjectNotInPrerequisiteState, "repair {} is not in progress here",
                  request.repair_id()));
}

replication::Placement* Target::FindOrderedPlacement(const rpc::CopyRequest& request) {
  replication::Placement* placement = find_placement_(request.shard_id());
  if (placement == nullptr || placement->is_active()) return nullptr;
  const rpc::RepairOrder& order = placement->config().repair();
  const bool is_ordered = order.repair_id() == request.repair_id() &&
                          order.target_node_id() == host_.cluster().own_node_id &&
                          order.target_incarnation() == host_.cluster().own_incarnation;
  return is_ordered ? placement : nullptr;
}

void Target::WriteChunk() {
  auto status = std::make_shared<Status>();
  host_.loop().RunInBackground(
      Lane::kBulk,
      [directory = directory_, image = image_, request = messages_.front().request,
       payload = std::move(messages_.front().payload), status]() mutable {
        *status = AppendChunk(*directory, *image, request, std::move(payload));
      },
      lifetime_.Guard([this, status] { Reply(*status); }));
}

void Target::ReplaceFile(replication::Placement& placement) {
  const rpc::CopyRequest& request = messages_.front().request;
  replication::ShardStore& store = placement.store();
  const bool had_entries = store.last_lsn() != 0 && store.fault().ok();
  auto finish = lifetime_.Guard([this, &placement, had_entries](const Status& status) {
    rpc::CopyReply reply;
    reply.set_had_entries(had_entries);
    if (status.ok()) {
      if (messages_.front().request.kind() == rpc::CopyRequest::INSTALL) {
        KINTSUGI_PROBE("repair.target_file_installed");
      }
      placement.FollowAsTarget(messages_.front().request.repair_id());
      reply.set_applied_lsn(placement.store().file_lsn());
      reply.set_applied_epoch(placement.store().last_epoch());
    }
    Reply(status, std::move(reply));
  });
  if (request.kind() == rpc::CopyRequest::INSTALL && *image_) {
    store.InstallImage(std::move(*image_), std::move(finish));
  } else if (request.kind() == rpc::CopyRequest::INSTALL || !store.fault().ok()) {
    store.Erase(std::move(finish));
  } else {
    store.ResetToFile(std::move(finish));
  }
}

void Target::Reply(const Status& status, rpc::CopyReply reply) {
  const rpc::CopyRequest request = std::move(messages_.front().request);
  messages_.pop_front();
  reply.set_kind(request.kind());
  if (!status.ok()) reply.set_error(status.ToString());
  channel_->Send(reply);
  if (!status.ok()) return Finish();
  WatchOrder(request);
  if (!messages_.empty()) RunNextRequest();
}

void Target::WatchOrder(const rpc::CopyRequest& request) {
  idle_timer_.Start(kIdleCheckIntervalUs, [this, request] {
    FindOrderedPlacement(request) != nullptr ? WatchOrder(request) : Finish();
  });
}

void Target::Finish() {
  // Deleting a large file takes long. A job that still writes the image destroys it instead.
  host_.loop().RunInBackground(
      Lane::kBulk, [image = std::move(image_)]() mutable { image = nullptr; }, [] {});
  std::exchange(on_finish_, {})();
}

}  // namespace kintsugi::repair
