// Copies each led shard's file to the current backup, one shard at a time.
#include <algorithm>

#include "backup/archive_job.h"
#include "backup/shard_archiver.h"
#include "common/probe.h"
#include "common/shrinkable_limit.h"

namespace kintsugi::backup {
namespace {

const ShrinkableLimit<uint64_t> kChunkSizeBytes("backup.image_chunk_size_bytes", 1 << 20, 16 << 10);
constexpr int64_t kPollIntervalUs = 200 * kMicrosecondsPerMillisecond;
constexpr int64_t kRetryIntervalUs = 2 * kMicrosecondsPerSecond;
// A snapshot keeps the old versions of changed pages, so it must not wait for a hung directory.
constexpr int64_t kSnapshotTimeoutUs = 30 * kMicrosecondsPerSecond;

Future<Result<std::string>> ReadChunk(replication::Host& host,
                                      std::shared_ptr<const storage::ShardSnapshot> snapshot,
                                      uint64_t offset) {
  const uint64_t size_bytes = std::min(kChunkSizeBytes.value(), snapshot->GetSizeBytes() - offset);
  const Promise<Result<std::string>> promise(host.loop());
  auto pages = std::make_shared<Result<std::string>>("");
  host.resources().RunSlice(
      WorkClass::kMaintenance,
      {.operation_count = 1, .size_bytes = static_cast<int64_t>(size_bytes)},
      [=, snapshot = std::move(snapshot)] {
        std::vector<AlignedBlock> blocks(size_bytes / sizeof(AlignedBlock));
        char* const bytes = reinterpret_cast<char*>(blocks.data());
        const Status status = snapshot->ReadImageOnce(offset, {bytes, size_bytes});
        *pages = status.ok() ? Result<std::string>(std::string(bytes, size_bytes)) : status;
      },
      [promise, pages] { promise.Set(std::move(*pages)); });
  return promise.GetFuture();
}

Status CheckRetainedBytes(const storage::ShardSnapshot& snapshot, ShardId shard_id) {
  if (snapshot.GetRetainedBytes() <= snapshot.pool()->disk_budget().GetRetentionLimitBytes())
    return {};
  return MakeError(
      sqlstate::kDiskFull,
      "the old pages that the image of shard {} retains exceed the worker's free disk space",
      shard_id);
}

}  // namespace

Task<> ShardArchiver::ArchiveImages() {
  while (true) {
    co_await Sleep(host_.loop(), kPollIntervalUs);
    bool has_failed = false;
    ShardId shard_id = 0;
    for (auto entry = chains_.begin(); entry != chains_.end();
         entry = chains_.upper_bound(shard_id)) {
      shard_id = entry->first;
      const ChainPointer chain = entry->second;
      if (chain->position().backup_id() == settings_.backup_id() ||
          !chain->IsReadyForImage(*find_placement_(shard_id), settings_.backup_id())) {
        continue;
      }
      const Status status = co_await WriteImage(chain);
      if (status.ok()) continue;
      has_failed = true;
      SetArchiveStatus(status, image_status_);
      co_await Sleep(host_.loop(), kRetryIntervalUs);
    }
    if (!has_failed) image_status_ = {};
  }
}

Task<Status> ShardArchiver::WriteImage(ChainPointer chain) {
  const ShardId shard_id = chain->position().shard_id();
  auto snapshot = find_placement_(shard_id)->store().CreateSnapshot();
  if (!snapshot) co_return Status();
  CO_ASSIGN_OR_RETURN(ImageHeader header, MakeImageHeader(shard_id, *snapshot));
  header.set_leader_epoch(chain->leader_epoch());
  const uint64_t base_index = std::max(metadata_index_, header.max_timestamp().metadata_index());
  const rpc::BackupSettings settings = settings_;
  const BackupId backup_id = settings.backup_id();
  const uint64_t generation = chain->generation();
  const auto writer = std::make_shared<ImageFileWriter>(GetArchive(), backup_id,
                                                        host_.cluster().own_node_id, header);
  KINTSUGI_PROBE("backup.image_started");
  const Result<bool> is_finished = co_await CopyPages(std::move(snapshot), writer, chain);
  copied_bytes_ = 0;
  if (!is_finished.ok() || !*is_finished) {
    auto discard = [writer] { return writer->Discard(); };
    const Status status = co_await RunArchiveJob(host_.loop(), std::move(discard), image_status_);
    co_return is_finished.ok() ? status : is_finished.status();
  }
  auto add = [inventory = inventory_, backup_id, path = writer->path()] {
    return inventory->AddFile(backup_id, path);
  };
  CO_RETURN_IF_ERROR(co_await RunArchiveJob(host_.loop(), std::move(add), image_status_));
  image_status_ = {};
  if (chain->generation() == generation) chain->NoteImage(settings, base_index);
  co_return Status();
}

Task<Result<bool>> ShardArchiver::CopyPages(std::shared_ptr<const storage::ShardSnapshot> snapshot,
                                            std::shared_ptr<ImageFileWriter> writer,
                                            ChainPointer chain) {
  EventLoop& loop = host_.loop();
  const BackupId backup_id = settings_.backup_id();
  const uint64_t generation = chain->generation();
  const uint64_t size_bytes = snapshot->GetSizeBytes();
  Timer snapshot_timer(loop);
  for (copied_bytes_ = 0; copied_bytes_ < size_bytes;) {
    if (!snapshot || !IsCurrent(chain) || chain->generation() != generation ||
        settings_.backup_id() != backup_id) {
      co_return false;
    }
    CO_RETURN_IF_ERROR(CheckRetainedBytes(*snapshot, chain->position().shard_id()));
    const int64_t start_time_us = loop.GetMonotonicTimeUs();
    const auto read = ReadChunk(host_, snapshot, copied_bytes_);
    Result<std::string> pages = co_await read;
    if (!pages.ok() && !storage::IsLostPageError(pages.status()) && IsCurrent(chain)) {
      find_placement_(chain->position().shard_id())->store().ReportFault(pages.status());
    }
    CO_RETURN_IF_ERROR(pages.status());
    const uint64_t chunk_bytes = pages->size();
    auto write = [writer, bytes = *std::move(pages)] { return writer->Append(bytes); };
    snapshot_timer.Start(kSnapshotTimeoutUs, [&snapshot] { snapshot = nullptr; });
    CO_RETURN_IF_ERROR(co_await RunArchiveJob(loop, std::move(write), image_status_));
    snapshot_timer.Cancel();
    copied_bytes_ += chunk_bytes;
    image_bytes_.Add(static_cast<int64_t>(chunk_bytes));
    if (settings_.bytes_per_second() == 0) continue;
    if (copied_bytes_ == size_bytes) snapshot = nullptr;
    const auto duration_us =
        static_cast<int64_t>(chunk_bytes * kMicrosecondsPerSecond / settings_.bytes_per_second());
    // A new backup has its own rate, and does not wait for this pause.
    for (const int64_t end_time_us = start_time_us + duration_us;
         settings_.backup_id() == backup_id && loop.GetMonotonicTimeUs() < end_time_us;) {
      if (snapshot) CO_RETURN_IF_ERROR(CheckRetainedBytes(*snapshot, chain->position().shard_id()));
      co_await Sleep(
          loop, std::clamp<int64_t>(end_time_us - loop.GetMonotonicTimeUs(), 0, kPollIntervalUs));
    }
  }
  co_return true;
}

}  // namespace kintsugi::backup
