#include "backup/shard_restorer.h"

#include <algorithm>

#include "common/log.h"
#include "common/probe.h"
#include "rpc/members.h"

namespace kintsugi::backup {
namespace {

// A batch's plans take memory, and each batch reads the head of every log segment.
constexpr size_t kMinBatchSize = 16;
constexpr size_t kPendingShardsPerBatchShard = 8;
constexpr int kConcurrency = 4;
constexpr int64_t kRetryIntervalUs = 2 * kMicrosecondsPerSecond;
constexpr int64_t kPollIntervalUs = 5 * kMicrosecondsPerMillisecond;

}  // namespace

ShardRestorer::ShardRestorer(replication::Host& host, FileSystem& file_system,
                             std::shared_ptr<storage::ShardDirectory> directory,
                             PlacementFinder find_placement)
    : host_(host),
      file_system_(file_system),
      directory_(std::move(directory)),
      find_placement_(std::move(find_placement)) {}

void ShardRestorer::HandleConfig(const rpc::ShardConfig& config) {
  if (config.is_rebuildable()) rebuildable_shard_ids_.insert(config.shard_id());
  if (!config.has_restore() ||
      rpc::DecodeMembers(config.members()).leader().node_id != host_.cluster().own_node_id) {
    return;
  }
  const auto restored = restored_epochs_.find(config.shard_id());
  if (restored != restored_epochs_.end() && restored->second == config.epoch()) return;
  pending_epochs_[config.shard_id()] = config.epoch();
  if (tasks_.empty()) tasks_.Spawn(RestorePendingShards());
}

void ShardRestorer::FillMessage(rpc::WorkerMessage& message) {
  EraseEndedOrders(restored_epochs_);
  for (const auto& [shard_id, epoch] : restored_epochs_) {
    // The message's durable position then covers the new file.
    replication::ShardStore& store = find_placement_(shard_id)->store();
    if (!store.log().IsDurable()) continue;
    rpc::RestoredShard& restored = *message.add_restored_shards();
    restored.set_shard_id(shard_id);
    restored.set_epoch(epoch);
  }
  std::erase_if(rebuildable_shard_ids_, [this](ShardId shard_id) {
    const shard::Placement* placement = find_placement_(shard_id);
    return placement == nullptr || !placement->config().is_rebuildable();
  });
  for (const ShardId shard_id : rebuildable_shard_ids_) {
    const shard::Leader* leader = find_placement_(shard_id)->leader();
    if (leader != nullptr && leader->has_blocked_first_write()) {
      message.add_written_shard_ids(shard_id);
    }
  }
  if (!status_.ok()) message.mutable_backup_report()->set_restore_error(status_.error().message);
}

shard::Placement* ShardRestorer::FindOrderedPlacement(ShardId shard_id, Epoch epoch) const {
  shard::Placement* placement = find_placement_(shard_id);
  return placement != nullptr && placement->config().epoch() == epoch ? placement : nullptr;
}

void ShardRestorer::EraseEndedOrders(Epochs& epochs) const {
  std::erase_if(epochs, [this](const auto& entry) {
    return FindOrderedPlacement(entry.first, entry.second) == nullptr;
  });
}

Task<> ShardRestorer::RestorePendingShards() {
  while (true) {
    co_await Sleep(host_.loop(), status_.ok() ? 0 : kRetryIntervalUs);
    EraseEndedOrders(pending_epochs_);
    if (pending_epochs_.empty()) break;
    status_ = co_await RestoreBatch(SelectBatch());
    if (!status_.ok()) LOG_ERROR("cannot restore from the backup", "error", status_.ToString());
  }
  status_ = {};
}

// All unfinished orders are the same.
ShardRestorer::Batch ShardRestorer::SelectBatch() {
  const rpc::RestoreOrder& order =
      find_placement_(pending_epochs_.begin()->first)->config().restore();
  Batch batch{.archive = Archive(file_system_, order.directory(), order.cluster_id())};
  if (order.has_cut()) batch.cut = std::make_shared<const rpc::RestoreCut>(order.cut());
  const size_t size = std::max(kMinBatchSize, pending_epochs_.size() / kPendingShardsPerBatchShard);
  for (const auto& [shard_id, epoch] : pending_epochs_) {
    batch.epochs[shard_id] = epoch;
    batch.groups[shard_id] = find_placement_(shard_id)->config().colocation_id();
    if (batch.epochs.size() == size) break;
  }
  return batch;
}

Task<Status> ShardRestorer::RestoreBatch(Batch batch) {
  const auto plans = RunInBackground(host_.loop(), Lane::kArchive, [batch] {
    return PlanRestore(batch.archive, batch.groups, batch.cut.get());
  });
  CO_ASSIGN_OR_RETURN(batch.plans, co_await plans);
  std::vector<Future<>> completions;
  TaskScope scope;
  for (int count = 0; count < kConcurrency; ++count) {
    const Promise<> completion(host_.loop());
    completions.push_back(completion.GetFuture());
    scope.Spawn(ForwardResult(RestorePlannedShards(batch), completion));
  }
  for (const Future<>& completion : completions) co_await completion;
  co_return batch.status;
}

Task<> ShardRestorer::RestorePlannedShards(Batch& batch) {
  while (!batch.plans.empty()) {
    auto entry = batch.plans.extract(batch.plans.begin());
    const ShardId shard_id = entry.key();
    ShardBuild build{batch.archive,
                     shard_id,
                     batch.groups.at(shard_id),
                     std::move(entry.mapped()),
                     batch.cut,
                     static_cast<uint32_t>(host_.loop().GetRandom())};
    const Status status = co_await RestoreShard(std::move(build), batch.epochs.at(shard_id));
    if (status.ok()) continue;
    batch.status = MakeError(status.error().sqlstate, "cannot restore shard {}: {}", shard_id,
                             status.error().message);
  }
}

Task<Status> ShardRestorer::RestoreShard(ShardBuild build, Epoch epoch) {
  const ShardId shard_id = build.shard_id;
  const shard::Placement* ordered = FindOrderedPlacement(shard_id, epoch);
  if (ordered == nullptr) co_return Status();
  if (build.plan.closed_index < ordered->config().restore().min_closed_index()) {
    co_return MakeError(sqlstate::kDataCorrupted, "the backup has lost files since the request");
  }
  build.will_be_continued =
      ordered->members().HasWitness() || ordered->members().previous_witness().node_id != 0;
  const auto future = RunInBackground(
      host_.loop(), Lane::kArchive,
      [build = std::move(build), directory = directory_] { return BuildShard(build, directory); });
  CO_ASSIGN_OR_RETURN(std::unique_ptr<storage::ImageWriter> image, co_await future);
  KINTSUGI_PROBE("restore.shard_built");
  const Promise<Status> installation(host_.loop());
  for (; !installation.is_set(); co_await Sleep(host_.loop(), kPollIntervalUs)) {
    shard::Placement* placement = FindOrderedPlacement(shard_id, epoch);
    if (placement == nullptr) co_return Status();
    replication::ShardStore& store = placement->store();
    if (!image || !store.is_loaded() || store.is_busy()) continue;
    store.InstallImage(std::exchange(image, nullptr),
                       [installation](const Status& status) { installation.Set(status); });
  }
  const Future<Status> installed = installation.GetFuture();
  CO_RETURN_IF_ERROR(co_await installed);
  bool has_logged_wait = false;
  while (true) {
    shard::Placement* placement = FindOrderedPlacement(shard_id, epoch);
    if (placement == nullptr) co_return Status();
    if (placement->FetchWitnessLog()) break;
    const Members& members = placement->members();
    if (members.HasWitness() && host_.cluster().IsNodeDown(members.witness().node_id) &&
        !std::exchange(has_logged_wait, true)) {
      LOG_WARNING("the restore is unfinished, and its witness is down", "shard_id", shard_id);
    }
    co_await Sleep(host_.loop(), kPollIntervalUs);
  }
  KINTSUGI_PROBE("restore.shard_installed");
  pending_epochs_.erase(shard_id);
  restored_epochs_[shard_id] = epoch;
  co_return Status();
}

}  // namespace kintsugi::backup
