#include "repair/target.h"

#include "common/probe.h"
#include "replication/snapshot_registry.h"

namespace kintsugi::repair {
namespace {

// The order may reach the source first, and the placement may be busy with its last replay.
constexpr int64_t kRetryIntervalUs = 2 * kMicrosecondsPerMillisecond;
constexpr int kMaxRetryCount = 5000;
constexpr int64_t kOrderCheckIntervalUs = 100 * kMicrosecondsPerMillisecond;

uint64_t GetBaseSizeBytes(replication::ShardStore& store) {
  return std::max(store.GetSizeBytes(),
                  store.connection().directory().partial_images().GetSizeBytes(store.shard_id()));
}

}  // namespace

WorkClass ClassifyCopy(const rpc::ShardConfig& config) {
  return config.members().placements_size() < kMinPlacementCount ? WorkClass::kRepair
                                                                 : WorkClass::kMaintenance;
}

Target::Target(replication::Host& host, PlacementFinder& find_placement,
               LoopBound<ImageReceiver> receiver, Callback on_finish)
    : host_(host),
      find_placement_(find_placement),
      receiver_(std::move(receiver)),
      on_finish_(std::move(on_finish)),
      timer_(host.loop()) {}

void Target::HandleRequest(rpc::CopyRequest request, std::unique_ptr<storage::ImageWriter> image) {
  request_ = std::move(request);
  image_ = std::move(image);
  timer_.Cancel();
  for (const auto& key : request_.exports()) host_.snapshots().OpenExport({key.origin(), key.id()});
  RunRequest();
}

void Target::RunRequest() {
  shard::Placement* placement = FindOrderedPlacement();
  if (placement != nullptr) {
    receiver_.Post([work_class = ClassifyCopy(placement->config())](ImageReceiver& receiver) {
      receiver.set_work_class(work_class);
    });
    placement->StopFollowing();
    if (!placement->store().is_busy()) return ReplaceFile(*placement);
  }
  if ((placement != nullptr || request_.kind() == rpc::CopyRequest::OPEN) &&
      ++retry_count_ <= kMaxRetryCount) {
    return timer_.Start(kRetryIntervalUs, [this] { RunRequest(); });
  }
  KINTSUGI_PROBE("repair.target_refuses");
  Reply(MakeError(sqlstate::kObjectNotInPrerequisiteState, "repair {} is not in progress here",
                  request_.repair_id()));
}

shard::Placement* Target::FindOrderedPlacement() {
  shard::Placement* placement = find_placement_(request_.shard_id());
  if (placement == nullptr || placement->is_active() || !placement->MayBeRepaired()) return nullptr;
  const rpc::RepairOrder& order = placement->config().repair();
  const bool is_ordered = order.repair_id() == request_.repair_id() &&
                          order.target_node_id() == host_.cluster().own_node_id &&
                          order.target_incarnation() == host_.cluster().own_incarnation;
  return is_ordered ? placement : nullptr;
}

void Target::ReplaceFile(shard::Placement& placement) {
  replication::ShardStore& store = placement.store();
  if (request_.kind() == rpc::CopyRequest::OPEN && store.health().ChooseCopy()) {
    // Until its replacement is durable, this may still become the shard's best copy.
    rpc::CopyReply reply;
    reply.set_needs_copy(true);
    reply.set_base_size_bytes(GetBaseSizeBytes(store));
    return Reply({}, std::move(reply));
  }
  // A shard that was never written has its first entry, the epoch mark, after the failover.
  const bool had_entries = store.last_lsn() != 0 || placement.was_active();
  auto finish = lifetime_.Guard([this, &placement, had_entries](const Status& status) {
    rpc::CopyReply reply;
    reply.set_had_entries(had_entries);
    if (status.ok()) {
      if (request_.kind() == rpc::CopyRequest::INSTALL) {
        KINTSUGI_PROBE("repair.target_file_installed");
      }
      placement.FollowAsTarget(request_.repair_id());
      reply.set_base_size_bytes(GetBaseSizeBytes(placement.store()));
      reply.set_has_lost_pages(
          placement.store().connection().directory().HasLostPages(request_.shard_id()));
      reply.set_last_lsn(placement.store().last_lsn());
      reply.set_last_epoch(placement.store().log().last_epoch());
    }
    Reply(status, std::move(reply));
  });
  if (request_.kind() == rpc::CopyRequest::INSTALL && image_) {
    store.InstallImage(std::move(image_), std::move(finish));
  } else if (request_.kind() == rpc::CopyRequest::INSTALL) {
    store.Erase(/*is_replaced=*/true, std::move(finish));
  } else {
    store.ResetToCommonPrefix(request_.history(), std::move(finish));
  }
}

void Target::Reply(Status status, rpc::CopyReply reply) {
  // Deleting a large file takes long, so an image that was refused is destroyed on the copy loop.
  receiver_.Post([status = std::move(status), reply = std::move(reply), image = std::move(image_)](
                     ImageReceiver& receiver) { receiver.Reply(status, reply); });
  WatchOrder();
}

void Target::WatchOrder() {
  timer_.Start(kOrderCheckIntervalUs, [this] {
    FindOrderedPlacement() != nullptr ? WatchOrder() : std::exchange(on_finish_, {})();
  });
}

}  // namespace kintsugi::repair
