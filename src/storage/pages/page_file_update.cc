#include "storage/pages/page_file_update.h"

#include <algorithm>

#include "common/probe.h"
#include "storage/pages/checkpoint.h"

namespace kintsugi::storage {
namespace {

constexpr size_t kMaxWriteSize = 256 << 10;
// One more request costs a disk about as much as this many more bytes.
constexpr size_t kMaxGapSize = 32 << 10;
// Filling a gap from the disk costs more than it saves. Even the attempt starts a read.
constexpr int kGaplessRunCountAfterMiss = 256;
// A file system that discards freed blocks frees this many bytes in the time that it writes one.
constexpr int64_t kFreedBytesPerWrittenByte = 16;

void AppendNumber(uint64_t number, std::string* output) {
  output->append(reinterpret_cast<const char*>(&number), sizeof(number));
}

Status AppendPage(const PooledPage& page, std::string* output) {
  output->resize(output->size() + kPageSize);
  return page.Read(output->data() + output->size() - kPageSize);
}

}  // namespace

PageFileUpdate::PageFileUpdate(PageFile& file, const PageMap& pages, PageNumber page_count)
    : file_(file),
      pages_(pages),
      page_count_(page_count),
      first_new_page_(pages.upper_bound(file.page_count_)),
      next_page_(first_new_page_) {}

Status PageFileUpdate::RunStep(int64_t size_bytes) {
  for (budget_bytes_ = size_bytes; budget_bytes_ > 0 && !is_finished();) {
    Status status = RunPhase();
    if (status.ok()) continue;
    if (phase_ == Phase::kWriteRedo) {
      std::ignore = file_.file_system_->Remove(file_.paths_.GetTemporary());
    }
    return status;
  }
  return {};
}

Status PageFileUpdate::RunPhase() {
  switch (phase_) {
    case Phase::kBegin:
      return Begin();
    case Phase::kAppend:
      return AppendNewPages();
    case Phase::kWriteRedo:
      return WriteRedoFile();
    case Phase::kOverwrite:
      return OverwritePages();
    default:
      return ShrinkRedoFile();
  }
}

Status PageFileUpdate::Begin() {
  ASSIGN_OR_RETURN(sums_, file_.ExcludeFromSums(pages_, page_count_));
  phase_ = Phase::kAppend;
  return {};
}

Status PageFileUpdate::AppendNewPages() {
  RETURN_IF_ERROR(WritePages(pages_.end()));
  if (next_page_ != pages_.end()) return {};
  if (file_.page_count_ != 0) {
    phase_ = Phase::kWriteRedo;
    next_page_ = pages_.begin();
    return {};
  }
  RETURN_IF_ERROR(PageFile::Replace(file_.file_system_, file_.paths_, file_.paths_.GetTemporary()));
  file_.page_count_ = pages_.size();
  PublishSums();
  phase_ = Phase::kFinished;
  return {};
}

Status PageFileUpdate::WriteRedoFile() {
  const ShardPaths& paths = file_.paths_;
  buffer_.clear();
  if (!redo_file_) {
    // A failed update's file may be the redo file again after a crash, so it must stay intact.
    ASSIGN_OR_RETURN(const bool has_old_file, file_.file_system_->Exists(paths.GetTemporary()));
    if (has_old_file) RETURN_IF_ERROR(file_.file_system_->Remove(paths.GetTemporary()));
    ASSIGN_OR_RETURN(redo_file_,
                     file_.file_system_->Open(paths.GetTemporary(), OpenMode::kTruncate));
    buffer_ = PageFile::kRedoMagic;
    AppendNumber(std::distance(pages_.begin(), first_new_page_), &buffer_);
  }
  for (; next_page_ != first_new_page_ && buffer_.size() < kMaxWriteSize; ++next_page_) {
    AppendNumber(next_page_->first, &buffer_);
    RETURN_IF_ERROR(AppendPage(*next_page_->second, &buffer_));
    AddToSums(next_page_->first, &buffer_[buffer_.size() - kPageSize]);
  }
  if (next_page_ == first_new_page_) AppendNumber(ComputeDigest(), &buffer_);
  RETURN_IF_ERROR(redo_file_->Write(redo_size_bytes_, buffer_));
  redo_size_bytes_ += std::ssize(buffer_);
  budget_bytes_ -= std::ssize(buffer_);
  if (next_page_ != first_new_page_ && budget_bytes_ > 0) return {};
  RETURN_IF_ERROR(redo_file_->Sync());
  // Only recovery reads the file.
  redo_file_->Advise(0, 0, CacheAdvice::kDontNeed);
  if (next_page_ != first_new_page_) return {};
  phase_ = Phase::kOverwrite;
  next_page_ = pages_.begin();
  // If this update fails, recovery may still finish it, and then needs its new pages unchanged.
  file_.page_count_ = std::max(file_.page_count_, page_count_);
  if (!KINTSUGI_SAFETY_RULE("redo_before_overwrite")) return {};
  return RenameDurably(paths.GetTemporary(), paths.GetRedo());
}

Status PageFileUpdate::OverwritePages() {
  RETURN_IF_ERROR(WritePages(first_new_page_));
  if (next_page_ != first_new_page_) return {};
  file_.page_count_ = page_count_;
  PublishSums();
  const ShardPaths& paths = file_.paths_;
  const bool is_small = std::cmp_less(redo_size_bytes_ / kFreedBytesPerWrittenByte, kMaxWriteSize);
  // Recovery takes a short redo file for damage.
  RETURN_IF_ERROR(is_small ? file_.file_system_->Remove(paths.GetRedo())
                           : RenameDurably(paths.GetRedo(), paths.GetTemporary()));
  phase_ = is_small ? Phase::kFinished : Phase::kShrinkRedo;
  return {};
}

Status PageFileUpdate::ShrinkRedoFile() {
  redo_size_bytes_ -= std::exchange(budget_bytes_, 0) * kFreedBytesPerWrittenByte;
  if (redo_size_bytes_ > 0) return redo_file_->Truncate(redo_size_bytes_);
  phase_ = Phase::kFinished;
  return file_.file_system_->Remove(file_.paths_.GetTemporary());
}

Status PageFileUpdate::WritePages(PageMap::const_iterator end) {
  if (next_page_ == end) return {};
  while (next_page_ != end && budget_bytes_ > 0) RETURN_IF_ERROR(WriteRun(end));
  if (next_page_ == end && (phase_ == Phase::kOverwrite || file_.page_count_ == 0)) {
    RETURN_IF_ERROR(WriteDigest(*file_.file_, ComputeDigest()));
  }
  RETURN_IF_ERROR(file_.file_->Sync());
  // PageFile::Replace syncs those of a new file.
  return file_.page_count_ == 0 ? Status() : file_.checksums_.Sync();
}

// Writes a run of nearby pages with one call. The pages in its gaps are rewritten as they are,
// which is harmless even if the write is torn.
Status PageFileUpdate::WriteRun(PageMap::const_iterator end) {
  const size_t max_gap_size = gapless_run_count_-- > 0 ? 0 : kMaxGapSize;
  const uint64_t run_offset = GetPageOffset(next_page_->first);
  uint64_t end_offset = run_offset;
  bool has_gaps = false;
  auto run_end = next_page_;
  for (; run_end != end && end_offset - run_offset < kMaxWriteSize; ++run_end) {
    const uint64_t offset = GetPageOffset(run_end->first);
    if (offset > end_offset + max_gap_size) break;
    has_gaps |= offset != end_offset;
    end_offset = offset + kPageSize;
  }
  buffer_.resize(end_offset - run_offset);
  const Result<size_t> read_size =
      has_gaps ? file_.file_->ReadIfCached(run_offset, buffer_) : buffer_.size();
  if (read_size.ok() ? *read_size < buffer_.size() : read_size.status().HasCode(kNotCachedCode)) {
    gapless_run_count_ = kGaplessRunCountAfterMiss;
    return {};
  }
  RETURN_IF_ERROR(read_size.status());
  const PageNumber first_page_number = next_page_->first;
  for (; next_page_ != run_end; ++next_page_) {
    char* page = &buffer_[GetPageOffset(next_page_->first) - run_offset];
    RETURN_IF_ERROR(next_page_->second->Read(page));
    if (phase_ == Phase::kAppend) AddToSums(next_page_->first, page);
    // The pages in the gaps are not verified, so their checksums must stay.
    if (has_gaps) RETURN_IF_ERROR(file_.checksums_.Store(next_page_->first, {page, kPageSize}));
  }
  if (!has_gaps) RETURN_IF_ERROR(file_.checksums_.Store(first_page_number, buffer_));
  budget_bytes_ -= std::max(std::ssize(buffer_), kMinCheckpointWriteCostBytes);
  return file_.file_->Write(run_offset, buffer_);
}

Status PageFileUpdate::RenameDurably(const std::string& old_path, const std::string& new_path) {
  RETURN_IF_ERROR(file_.file_system_->Rename(old_path, new_path));
  return file_.file_system_->SyncDirectory(file_.paths_.GetDirectory());
}

void PageFileUpdate::AddToSums(PageNumber page_number, const char* page) {
  if (sums_) sums_->AddEntry(page_number, ChecksumFile::MakePageEntry(page));
}

uint64_t PageFileUpdate::ComputeDigest() const {
  return sums_ ? sums_->ComputeDigest(file_.paths_.GetDatabase()) : 0;
}

void PageFileUpdate::PublishSums() {
  if (sums_) file_.SetSums(*std::move(sums_));
}

}  // namespace kintsugi::storage
