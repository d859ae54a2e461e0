#pragma once

#include <cstddef>
#include <cstdint>
#include <memory>
#include <span>
#include <string>
#include <vector>

#include "common/memory_account.h"
#include "common/status.h"
#include "coordinator/execution/row_sink.h"
#include "coordinator/execution/spill_file.h"
#include "io/task.h"

namespace kintsugi::storage {
class InputBatches;
}  // namespace kintsugi::storage

namespace kintsugi::coordinator {

class LoopContext;

// Rows in bounded memory: what exceeds 16 MiB, or 1 MiB while the node is short of memory, goes to
// a temporary file. Append all rows, then read them any number of times. A spool has one or more
// partitions, each an ordered sequence of batches. It suits a suspended portal too.
class RowSpool final : public RowSink {
 public:
  struct BatchRange {
    size_t partition = 0;
    size_t begin = 0;
    size_t end = 0;
  };

  // A spool may keep this much in memory without counting toward the node's limit.
  static constexpr uint64_t kUnaccountedBytes = 1 << 20;

  // The spools of one statement share an `account`. Without one, the spool has its own.
  explicit RowSpool(LoopContext& context, TemporarySpacePtr account = nullptr);
  RowSpool(const RowSpool&) = delete;
  RowSpool& operator=(const RowSpool&) = delete;
  ~RowSpool() override;

  // Partition 0 exists from the start.
  size_t AddPartition();
  size_t GetPartitionCount() const { return partitions_.size(); }

  // Appends to partition 0.
  Status AppendRows(RowBatchView batch) override;
  void AppendToPartition(size_t partition, RowBatchView batch);
  bool IsFull() const override;
  // Moves the rows in memory to the file. The spool must not be used until the task ends.
  Task<Status> WaitUntilWritable(Cancellation* cancellation) override;

  size_t GetBatchCount(size_t partition = 0) const { return partitions_[partition].batches.size(); }
  // Requires index < GetBatchCount(partition). Calls may overlap.
  Task<Result<RowBatch>> ReadBatch(size_t index, size_t partition = 0) const;
  // Concatenates batches from `*index` on, at least one if there is any, while they fit in
  // `max_size_bytes`, and advances `*index` past them.
  Task<Result<RowBatch>> ReadBatches(size_t partition, size_t* index,
                                     uint64_t max_size_bytes) const;
  // Returns the concatenated batches of each range, with one background job for all of them.
  Task<Result<std::vector<RowBatch>>> ReadRanges(std::vector<BatchRange> ranges) const;
  // Sends partition 0 to `sink`.
  Task<Status> SendTo(RowSink& sink, Cancellation* cancellation) const;

  // Moves partition 0 to the file, and returns a reader for other threads that may outlive the
  // spool.
  Task<Result<std::shared_ptr<const storage::InputBatches>>> ShareBatches();

  bool is_spilled() const { return spilled_size_bytes_ != 0; }
  uint64_t row_count() const { return row_count_; }
  uint64_t size_bytes() const { return size_bytes_; }
  uint64_t GetMemoryBytes() const { return size_bytes_ - spilled_size_bytes_; }
  uint64_t GetSizeBytes(size_t partition) const { return partitions_[partition].size_bytes; }

 private:
  struct Batch {
    bool is_spilled() const { return extent.size_bytes != 0; }
    uint64_t GetSizeBytes() const { return rows.size() + extent.size_bytes; }

    std::string rows;  // Empty once the batch is in the file.
    uint64_t row_count = 0;
    SpillFile::Extent extent;
  };
  struct Partition {
    std::vector<Batch> batches;  // The spilled ones come first.
    size_t spilled_batch_count = 0;
    uint64_t size_bytes = 0;
  };

  std::span<const Batch> GetBatches(const BatchRange& range) const;

  LoopContext& context_;
  TemporarySpacePtr account_;
  std::vector<Partition> partitions_;
  std::shared_ptr<SpillFile> file_;
  size_t column_count_ = 0;
  uint64_t row_count_ = 0;
  uint64_t size_bytes_ = 0;
  uint64_t spilled_size_bytes_ = 0;
  MemoryAccount memory_;
  bool is_memory_scarce_ = false;
};

}  // namespace kintsugi::coordinator
