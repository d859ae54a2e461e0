#include "coordinator/execution/row_spool.h"

#include <utility>

#include "common/shrinkable_limit.h"
#include "coordinator/execution/loop_context.h"
#include "io/future.h"
#include "storage/execution/execution.h"

namespace kintsugi::coordinator {
namespace {

const ShrinkableLimit<uint64_t> kMemoryLimitBytes("row_spool.memory_limit_bytes", 16 << 20, 256);
const ShrinkableLimit<size_t> kBatchSizeBytes("row_spool.batch_size_bytes", 256 << 10, 64);

class SpilledBatches final : public storage::InputBatches {
 public:
  SpilledBatches(std::shared_ptr<const SpillFile> file, size_t column_count)
      : file_(std::move(file)), column_count_(static_cast<uint32_t>(column_count)) {}

  void AddBatch(SpillFile::Extent extent, uint64_t row_count) {
    batches_.emplace_back(extent, row_count);
  }

  size_t GetBatchCount() const override { return batches_.size(); }
  uint32_t GetColumnCount() const override { return column_count_; }
  Result<rpc::RowSet> ReadBatch(size_t index) const override {
    rpc::RowSet rows;
    rows.set_column_count(column_count_);
    rows.set_row_count(batches_[index].second);
    RETURN_IF_ERROR(file_->Read(batches_[index].first, rows.mutable_rows()));
    return rows;
  }

 private:
  const std::shared_ptr<const SpillFile> file_;
  const uint32_t column_count_;
  std::vector<std::pair<SpillFile::Extent, uint64_t>> batches_;
};

}  // namespace

RowSpool::RowSpool(LoopContext& context, TemporarySpacePtr account)
    : context_(context), account_(std::move(account)), partitions_(1) {}

RowSpool::~RowSpool() {
  if (file_ == nullptr) return;
  // Closing a large unlinked file frees its blocks, which takes too long for the event loop.
  context_.loop().RunInBackground(
      Lane::kBulk, [file = std::move(file_)]() mutable { file.reset(); }, [] {});
}

size_t RowSpool::AddPartition() {
  partitions_.emplace_back();
  return partitions_.size() - 1;
}

Status RowSpool::AppendRows(RowBatchView batch) {
  AppendToPartition(0, batch);
  return {};
}

void RowSpool::AppendToPartition(size_t partition, RowBatchView batch) {
  column_count_ = batch.column_count;
  if (batch.row_count == 0) return;
  std::vector<Batch>& batches = partitions_[partition].batches;
  if (batches.empty() || batches.back().is_spilled() ||
      batches.back().rows.size() + batch.rows.size() > kBatchSizeBytes) {
    batches.emplace_back();
  }
  batches.back().rows.append(batch.rows);
  batches.back().row_count += batch.row_count;
  partitions_[partition].size_bytes += batch.rows.size();
  row_count_ += batch.row_count;
  size_bytes_ += batch.rows.size();
  is_memory_scarce_ =
      GetMemoryBytes() >= kUnaccountedBytes &&
      (IsStatementMemoryScarce() || !memory_.SetUsage(static_cast<int64_t>(GetMemoryBytes())));
}

bool RowSpool::IsFull() const { return is_memory_scarce_ || GetMemoryBytes() >= kMemoryLimitBytes; }

Task<Status> RowSpool::WaitUntilWritable(Cancellation* cancellation) {
  CO_RETURN_IF_ERROR(GetCancellationStatus(cancellation));
  if (file_ == nullptr) {
    if (account_ == nullptr) {
      account_ = context_.MakeTemporarySpace();
    }
    file_ = std::make_shared<SpillFile>(context_.file_system(), context_.MakeSpillPath(), account_);
  }
  std::vector<std::string> buffers;
  for (Partition& partition : partitions_) {
    for (size_t i = partition.spilled_batch_count; i < partition.batches.size(); ++i) {
      buffers.push_back(std::exchange(partition.batches[i].rows, {}));
    }
  }
  auto append = [file = file_, buffers = std::move(buffers)]() mutable {
    return file->Append(std::exchange(buffers, {}));
  };
  const auto future = RunInBackground(context_.loop(), Lane::kGeneral, std::move(append));
  CO_ASSIGN_OR_RETURN(const std::vector<SpillFile::Extent> extents, co_await future);
  auto extent = extents.begin();
  for (Partition& partition : partitions_) {
    while (partition.spilled_batch_count < partition.batches.size()) {
      partition.batches[partition.spilled_batch_count++].extent = *extent++;
    }
  }
  spilled_size_bytes_ = size_bytes_;
  is_memory_scarce_ = false;
  memory_.SetUsage(0);
  co_return Status();
}

Task<Result<RowBatch>> RowSpool::ReadBatch(size_t index, size_t partition) const {
  co_return co_await ReadBatches(partition, &index, 0);
}

Task<Result<RowBatch>> RowSpool::ReadBatches(size_t partition, size_t* index,
                                             uint64_t max_size_bytes) const {
  const std::vector<Batch>& batches = partitions_[partition].batches;
  const size_t begin = *index;
  for (uint64_t size_bytes = 0; *index < batches.size(); ++*index) {
    size_bytes += batches[*index].GetSizeBytes();
    if (*index > begin && size_bytes > max_size_bytes) break;
  }
  std::vector<BatchRange> ranges(1, BatchRange{partition, begin, *index});
  CO_ASSIGN_OR_RETURN(std::vector<RowBatch> results, co_await ReadRanges(std::move(ranges)));
  co_return std::move(results.front());
}

Task<Result<std::vector<RowBatch>>> RowSpool::ReadRanges(std::vector<BatchRange> ranges) const {
  std::vector<RowBatch> results(ranges.size(), RowBatch{.column_count = column_count_});
  std::vector<std::pair<size_t, SpillFile::Extent>> extents;  // By index of the result.
  for (size_t index = 0; index < ranges.size(); ++index) {
    uint64_t size_bytes = 0;
    for (const Batch& batch : GetBatches(ranges[index])) {
      size_bytes += batch.GetSizeBytes();
      results[index].row_count += batch.row_count;
      if (batch.is_spilled()) extents.emplace_back(index, batch.extent);
    }
    CO_RETURN_IF_ERROR(ReserveCapacity(results[index].rows, size_bytes));
  }
  if (!extents.empty()) {
    auto read = [file = file_, extents = std::move(extents),
                 outputs = std::exchange(results, {})]() mutable -> Result<std::vector<RowBatch>> {
      for (const auto& [index, extent] : extents) {
        RETURN_IF_ERROR(file->Read(extent, &outputs[index].rows));
      }
      return std::move(outputs);
    };
    const auto future = RunInBackground(context_.loop(), Lane::kGeneral, std::move(read));
    CO_ASSIGN_OR_RETURN(results, co_await future);
  }
  for (size_t index = 0; index < ranges.size(); ++index) {
    for (const Batch& batch : GetBatches(ranges[index])) results[index].rows.append(batch.rows);
  }
  co_return results;
}

std::span<const RowSpool::Batch> RowSpool::GetBatches(const BatchRange& range) const {
  return std::span(partitions_[range.partition].batches)
      .subspan(range.begin, range.end - range.begin);
}

Task<Result<std::shared_ptr<const storage::InputBatches>>> RowSpool::ShareBatches() {
  if (spilled_size_bytes_ < size_bytes_) CO_RETURN_IF_ERROR(co_await WaitUntilWritable(nullptr));
  const auto shared = std::make_shared<SpilledBatches>(file_, column_count_);
  for (const Batch& batch : partitions_[0].batches) shared->AddBatch(batch.extent, batch.row_count);
  co_return shared;
}

Task<Status> RowSpool::SendTo(RowSink& sink, Cancellation* cancellation) const {
  for (size_t index = 0; index < GetBatchCount(); ++index) {
    while (sink.IsFull()) CO_RETURN_IF_ERROR(co_await sink.WaitUntilWritable(cancellation));
    const Batch& batch = partitions_[0].batches[index];
    if (batch.is_spilled()) {
      CO_ASSIGN_OR_RETURN(const RowBatch rows, co_await ReadBatch(index));
      CO_RETURN_IF_ERROR(sink.AppendRows(rows.view()));
    } else {
      CO_RETURN_IF_ERROR(sink.AppendRows({batch.rows, batch.row_count, column_count_}));
    }
  }
  co_return Status();
}

}  // namespace kintsugi::coordinator
