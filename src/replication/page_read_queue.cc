#include "replication/page_read_queue.h"

#include "replication/host.h"
#include "storage/shard_file.h"

namespace kintsugi::replication {
namespace {

// Further misses collect in the next batch, so a slower disk gets larger batches.
constexpr int kMaxRunningBatchCount = 2;

}  // namespace

void PageReadQueue::AddRead(std::shared_ptr<const storage::ShardFile> file, uint32_t page_number,
                            Callback done) {
  queued_reads_.push_back({std::move(file), page_number, std::move(done)});
  if (queued_reads_.size() != 1) return;
  host_.loop().Defer([this, host = host_.GetLifetimeToken()] {
    if (!host.expired()) StartBatch();
  });
}

void PageReadQueue::StartBatch() {
  if (queued_reads_.empty() || running_batch_count_ == kMaxRunningBatchCount) return;
  struct Batch {
    std::vector<Read> reads;
    DiskCost cost;
    int64_t wait_us = 0;
  };
  auto batch = std::make_shared<Batch>(Batch{std::exchange(queued_reads_, {})});
  ++running_batch_count_;
  host_.loop().RunInBackground(
      Lane::kPageReads,
      [batch, &loop = host_.loop()] {
        storage::TakeThreadDiskReads();
        for (const Read& read : batch->reads) read.file->StartPrefetch(read.page_number);
        const int64_t start_time_us = loop.GetMonotonicTimeUs();
        for (const Read& read : batch->reads) read.file->FinishPrefetch(read.page_number);
        batch->wait_us = loop.GetMonotonicTimeUs() - start_time_us;
        batch->cost = storage::TakeThreadDiskReads();
      },
      [this, batch, host = host_.GetLifetimeToken()] {
        if (host.expired()) return;
        --running_batch_count_;
        if (batch->cost.operation_count != 0) {
          host_.resources().RecordForegroundIo(batch->cost, batch->wait_us);
        }
        StartBatch();
        for (Read& read : batch->reads) read.done();
      });
}

}  // namespace kintsugi::replication
