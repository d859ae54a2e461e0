#pragma once

#include <cstddef>
#include <cstdint>
#include <memory>
#include <string>
#include <vector>

#include "common/status.h"
#include "coordinator/execution/row_sink.h"
#include "io/task.h"

namespace kintsugi::coordinator {

class LoopContext;
class SpillFile;

// Rows in bounded memory: what exceeds a few megabytes goes to a temporary file. Append all rows,
// then read them any number of times. A spool has one or more partitions, each an ordered sequence
// of batches. It suits a suspended portal too.
class RowSpool final : public RowSink {
 public:
  explicit RowSpool(LoopContext& context, size_t partition_count = 1);
  ~RowSpool() override;

  // Appends to partition 0.
  Status AppendRows(RowBatchView batch) override;
  void AppendToPartition(size_t partition, RowBatchView batch);
  bool IsFull() const override;
  // Moves the rows in memory to the file.
  Task<Status> WaitUntilWritable(Cancellation* cancellation) override;

  size_t GetBatchCount(size_t partition = 0) const { return partitions_[partition].size(); }
  // Requires index < GetBatchCount(partition). Calls may overlap.
  Task<Result<RowBatch>> ReadBatch(size_t index, size_t partition = 0) const;
  // Sends partition 0 to `sink`.
  Task<Status> SendTo(RowSink& sink, Cancellation* cancellation) const;

  uint64_t row_count() const { return row_count_; }
  uint64_t size_bytes() const { return size_bytes_; }

 private:
  struct Batch {
    std::string rows;  // Empty once the batch is in the file.
    uint64_t row_count = 0;
    uint64_t file_offset = 0;
    size_t file_size_bytes = 0;
  };

  LoopContext& context_;
  std::vector<std::vector<Batch>> partitions_;
  std::shared_ptr<SpillFile> file_;
  size_t column_count_ = 0;
  uint64_t row_count_ = 0;
  uint64_t size_bytes_ = 0;
  uint64_t spilled_size_bytes_ = 0;
};

}  // namespace kintsugi::coordinator
