#include "coordinator/execution/row_spool.h"

#include <utility>

#include "coordinator/execution/loop_context.h"
#include "io/future.h"
#include "storage/execution.h"

namespace kintsugi::coordinator {
namespace {

constexpr uint64_t kMemoryLimitBytes = 16 << 20;
constexpr size_t kBatchSizeBytes = 256 << 10;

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

RowSpool::RowSpool(LoopContext& context) : context_(context), partitions_(1) {}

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
}

bool RowSpool::IsFull() const { return size_bytes_ - spilled_size_bytes_ >= kMemoryLimitBytes; }

Task<Status> RowSpool::WaitUntilWritable(Cancellation* cancellation) {
  CO_RETURN_IF_ERROR(GetCancellationStatus(cancellation));
  if (file_ == nullptr) {
    file_ = std::make_shared<SpillFile>(context_.file_system(), context_.MakeSpillPath());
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
  co_return Status();
}

Task<Result<RowBatch>> RowSpool::ReadBatch(size_t index, size_t partition) const {
  co_return co_await ReadBatches(partition, &index, 0);
}

Task<Result<RowBatch>> RowSpool::ReadBatches(size_t partition, size_t* index,
                                             uint64_t max_size_bytes) const {
  const std::vector<Batch>& batches = partitions_[partition].batches;
  const size_t begin = *index;
  size_t end = begin;
  uint64_t total_size_bytes = 0;
  RowBatch result{.column_count = column_count_};
  std::vector<SpillFile::Extent> extents;
  while (end < batches.size() &&
         (end == begin || total_size_bytes + batches[end].GetSizeBytes() <= max_size_bytes)) {
    total_size_bytes += batches[end].GetSizeBytes();
    result.row_count += batches[end].row_count;
    if (batches[end].is_spilled()) extents.push_back(batches[end].extent);
    ++end;
  }
  *index = end;
  if (extents.empty()) {
    result.rows.reserve(total_size_bytes);
  } else {
    auto read = [file = file_, extents = std::move(extents),
                 total_size_bytes]() -> Result<std::string> {
      std::string rows;
      rows.reserve(total_size_bytes);
      for (const SpillFile::Extent& extent : extents) RETURN_IF_ERROR(file->Read(extent, &rows));
      return rows;
    };
    const auto future = RunInBackground(context_.loop(), Lane::kGeneral, std::move(read));
    CO_ASSIGN_OR_RETURN(result.rows, co_await future);
  }
  for (size_t i = begin; i < end; ++i) result.rows.append(batches[i].rows);
  co_return result;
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
