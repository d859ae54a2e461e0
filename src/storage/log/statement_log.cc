#include "storage/log/statement_log.h"

#include <algorithm>
#include <map>

#include "common/function.h"
#include "common/log.h"
#include "common/probe.h"
#include "io/event_loop.h"
#include "storage/base/read_mode.h"
#include "storage/log/log_recovery.h"

namespace kintsugi::storage {
namespace {

constexpr uint64_t kMinSegmentBytes = 4 << 10;
constexpr uint64_t kFirstSegmentBytes = 256 << 10;
constexpr uint64_t kLargeBatchBytes = 128 << 10;
constexpr uint64_t kMaxGrowthFactor = 2;
constexpr uint64_t kMinRetainedSegmentCount = 4;
// Each segment holds a descriptor.
constexpr size_t kMaxRetainedSegmentCount = 128;
// Reading this many cached records takes about as long as a hand-off to another thread.
constexpr int kMaxQuickReadCount = 32;
constexpr int kIncarnationShift = 40;
constexpr int64_t kSpaceRetryIntervalUs = 100 * kMicrosecondsPerMillisecond;

// One sync's work. While it runs, the loop reads only the records in `bytes`.
struct BatchWrite {
  void Run() {
    SealBatch(header, segment_number, file_offset, &bytes);
    status = file->Write(file_offset, bytes);
    is_out_of_space = status.HasCode(sqlstate::kDiskFull);
    if (status.ok() && KINTSUGI_SAFETY_RULE("log_sync")) status = file->Sync();
    if (status.ok()) status = file->CheckPath();
  }

  BatchHeader header;
  std::string bytes;
  LogOffset start_offset = 0;
  uint64_t segment_number = 0;
  uint64_t file_offset = 0;
  std::shared_ptr<File> file;
  Status status;
  bool is_out_of_space = false;  // No sync has failed, so the write may be repeated.
};

// Records to read. Those without a file were not on disk yet, and have their payload already.
struct RecordReads {
  struct Location {
    std::shared_ptr<File> file;
    uint64_t file_offset;
    uint32_t payload_size_bytes;
  };

  Result<std::vector<LogRecord>> Run(ReadMode mode) {
    const auto is_in_file = [](const Location& location) { return location.file != nullptr; };
    if (mode == ReadMode::kOnlyCached &&
        std::ranges::count_if(locations, is_in_file) > kMaxQuickReadCount) {
      return MakeError(kNotCachedCode, "over {} records are only in files", kMaxQuickReadCount);
    }
    for (size_t i = 0; i < records.size(); ++i) {
      if (!locations[i].file) continue;
      std::string& bytes = records[i].payload;
      bytes.resize(sizeof(RecordHeader) + locations[i].payload_size_bytes);
      RETURN_IF_ERROR(
          ReadWithMode(*locations[i].file, locations[i].file_offset, bytes, mode).status());
      const std::optional<RecordHeader> header = ParseRecord(bytes);
      if (!header || header->shard_id != shard_id || header->lsn != records[i].lsn) {
        return MakeError(sqlstate::kDataCorrupted, "log record {} of shard {} is damaged",
                         records[i].lsn, shard_id);
      }
      bytes.erase(0, sizeof(RecordHeader));
    }
    return std::move(records);
  }

  ShardId shard_id = 0;
  std::vector<LogRecord> records;
  std::vector<Location> locations;
};

// The records of one shard that follow `base_lsn`, as of its record at `last_offset`.
struct Relocation {
  ShardId shard_id = 0;
  Lsn base_lsn = 0;
  LogOffset last_offset = 0;
  RecordReads reads;
  Result<std::vector<LogRecord>> records = std::vector<LogRecord>();
};

class SegmentedLog : public StatementLog {
 public:
  SegmentedLog(EventLoop* loop, FileSystem* file_system, Options options)
      : loop_(loop), file_system_(file_system), options_(std::move(options)) {}

  Status Recover();

  Status GetRecoveryDamage() const override { return recovery_damage_; }
  uint64_t GetDiskId() const override { return durable_batch_.disk_id; }
  uint64_t GetDurablePosition() const override { return durable_batch_.durable_position; }
  SyncSequence GetDurableSequence() const override { return durable_sequence_; }
  SyncSequence GetLastSequence() const override {
    return durable_sequence_ + (running_write_ ? 1 : 0) + (open_batch_.empty() ? 0 : 1);
  }
  uint64_t GetUnsyncedBytes() const override {
    return open_batch_.size() + (running_write_ ? running_write_->bytes.size() : 0);
  }
  bool IsOutOfSpace() const override { return is_out_of_space_; }
  uint64_t GetSizeBytes() const override;
  uint64_t GetActiveSizeBytes() const override;

  SyncSequence Append(ShardId shard_id, Lsn lsn, Epoch epoch, std::string_view payload) override {
    KINTSUGI_CHECK(lsn != 0);
    return AddRecord(RecordType::kAppend, shard_id, lsn, epoch, payload);
  }
  SyncSequence Reset(ShardId shard_id, Lsn lsn, Epoch epoch) override {
    return AddRecord(RecordType::kReset, shard_id, lsn, epoch, {});
  }
  SyncSequence Truncate(ShardId shard_id, Lsn lsn) override {
    const std::optional<LogRange> range = GetRange(shard_id);
    if (!range || range->last_lsn <= lsn) return GetLastSequence();
    return AddRecord(RecordType::kTruncate, shard_id, lsn, GetEpoch(shard_id, lsn).value_or(0), {});
  }
  SyncSequence Remove(ShardId shard_id) override {
    return AddRecord(RecordType::kRemove, shard_id, 0, 0, {});
  }
  SyncSequence SetIncarnation(Incarnation incarnation) override {
    min_position_ = std::max(min_position_, incarnation << kIncarnationShift);
    return RequestSync();
  }
  SyncSequence RequestSync() override;
  void SuggestSyncInterval(int64_t interval_us) override { sync_interval_us_ = interval_us; }

  std::optional<LogRange> GetRange(ShardId shard_id) const override {
    return index_.GetRange(shard_id);
  }
  std::optional<Epoch> GetEpoch(ShardId shard_id, Lsn lsn) const override {
    return index_.GetEpoch(shard_id, lsn);
  }
  uint64_t GetBytesAfter(ShardId shard_id, Lsn lsn) const override;
  Lsn FindLsnBeforeTail(ShardId shard_id, uint64_t max_bytes) const override;
  std::vector<ShardId> ListShards() const override { return index_.ListShards(); }
  Result<std::vector<LogRecord>> Read(ShardId shard_id, Lsn from_lsn,
                                      uint64_t max_bytes) const override {
    return PrepareRead(shard_id, from_lsn, max_bytes)();
  }
  Result<std::vector<LogRecord>> ReadIfCached(ShardId shard_id, Lsn from_lsn,
                                              uint64_t max_bytes) const override {
    ASSIGN_OR_RETURN(RecordReads reads, SelectRecords(shard_id, from_lsn, max_bytes));
    return reads.Run(ReadMode::kOnlyCached);
  }
  std::function<Result<std::vector<LogRecord>>()> PrepareRead(ShardId shard_id, Lsn from_lsn,
                                                              uint64_t max_bytes) const override;

  void SetTrimLsn(ShardId shard_id, Lsn lsn) override { index_.SetTrimLsn(shard_id, lsn); }
  void SetRetentionBytes(uint64_t size_bytes) override { options_.retention_bytes = size_bytes; }
  std::vector<ShardId> Trim() override;
  void RelocateRecords(const std::vector<ShardId>& shard_ids, uint64_t max_bytes) override;

 private:
  Result<RecoveredLog> RecoverOrReplaceDirectory(uint64_t new_disk_id);
  SyncSequence AddRecord(RecordType type, ShardId shard_id, Lsn lsn, Epoch epoch,
                         std::string_view payload);
  Result<RecordReads> SelectRecords(ShardId shard_id, Lsn from_lsn, uint64_t max_bytes) const;
  void ScheduleWrite();
  std::shared_ptr<BatchWrite> TakeOpenBatch();
  void StartWrite();
  void SubmitWrite();
  void FinishWrite();
  void PrepareSpareSegment();
  const LogSegment& FindSegment(LogOffset offset) const;
  // The log is within its retention once it has only idle segments below the result.
  LogOffset FindExcessEndOffset() const;
  void UpdateRequiredSegments(uint64_t first_required_segment);
  void DeleteObsoleteSegments();
  void MarkIdle(ShardId shard_id);
  void DeleteSegments(std::vector<LogSegment> segments);
  void FinishRelocation(const Relocation& relocation);

  EventLoop* const loop_;
  FileSystem* const file_system_;
  Options options_;
  Status recovery_damage_;
  LogIndex index_;

  std::deque<LogSegment> segments_;  // The last one is being written.
  std::optional<LogSegment> spare_segment_;
  // The number of the next spare segment.
  uint64_t next_segment_number_ = 0;
  // No spare segment is started before the log reaches this offset.
  LogOffset next_spare_offset_ = 0;
  uint64_t first_required_segment_ = 0;
  bool is_relocating_ = false;
  bool is_out_of_space_ = false;

  BatchHeader durable_batch_;
  SyncSequence durable_sequence_ = 0;
  uint64_t min_position_ = 0;
  // Stays set after a failure, which prevents all later writes.
  std::shared_ptr<BatchWrite> running_write_;
  // Empty, or room for a BatchHeader and then the records of the next write.
  std::string open_batch_;
  LogOffset open_batch_offset_ = 0;
  Histogram& sync_durations_ = loop_->metrics().AddHistogram(
      "kintsugi_log_sync_duration_seconds", "Time to write and sync a batch of log entries.");
  int64_t sync_interval_us_ = 0;
  int64_t write_start_time_us_ = 0;
  Timer write_timer_{*loop_};
  Lifetime lifetime_;
};

Result<RecoveredLog> SegmentedLog::RecoverOrReplaceDirectory(uint64_t new_disk_id) {
  const std::string& directory = options_.directory;
  RETURN_IF_ERROR(file_system_->CreateDirectories(directory));
  Result<RecoveredLog> log = RecoverLog(*file_system_, directory);
  if (!log.status().HasCode(sqlstate::kDataCorrupted)) return log;
  KINTSUGI_PROBE("log.damage_detected");
  recovery_damage_ = log.status();
  const std::string new_path = fmt::format("{}.damaged-{:016x}", directory, new_disk_id);
  LOG_ERROR("statement log is damaged", "error", recovery_damage_.ToString(), "moved_to", new_path);
  RETURN_IF_ERROR(file_system_->Rename(directory, new_path));
  RETURN_IF_ERROR(file_system_->CreateDirectories(directory));
  return RecoveredLog();
}

Status SegmentedLog::Recover() {
  uint64_t new_disk_id = 0;
  while (new_disk_id == 0) {
    loop_->FillSecureRandom({reinterpret_cast<char*>(&new_disk_id), sizeof(new_disk_id)});
  }
  ASSIGN_OR_RETURN(RecoveredLog log, RecoverOrReplaceDirectory(new_disk_id));
  if (log.last_batch.disk_id == 0) {
    log.last_batch = {.disk_id = new_disk_id, .first_required_segment = log.next_segment_number};
  }
  index_ = std::move(log.index);
  durable_batch_ = log.last_batch;
  first_required_segment_ = durable_batch_.first_required_segment;
  next_segment_number_ = log.next_segment_number + 1;
  segments_ = std::move(log.segments);
  Result<LogSegment> segment =
      CreateSegment(*file_system_, options_.directory, log.next_segment_number,
                    std::min(kFirstSegmentBytes, options_.segment_bytes));
  if (segment.status().HasCode(sqlstate::kDiskFull) && !segments_.empty()) {
    // The rest of the last segment is allocated already. Beyond it, writes wait for space.
    open_batch_offset_ = next_spare_offset_ = log.last_batch_end_offset;
    return file_system_->Remove(FormatSegmentPath(options_.directory, log.next_segment_number));
  }
  RETURN_IF_ERROR(segment.status());
  open_batch_offset_ = segment->start_offset = log.end_offset;
  next_spare_offset_ = segment->start_offset + segment->size_bytes / 2;
  segments_.push_back(*std::move(segment));

  // The first batch stores the disk id. It keeps the position, or else a node with an old disk
  // could reach its former position by restarting.
  open_batch_.resize(sizeof(BatchHeader));
  const std::shared_ptr<BatchWrite> write = TakeOpenBatch();
  write->header.durable_position = durable_batch_.durable_position;
  write->Run();
  durable_batch_ = write->header;
  return write->status;
}

uint64_t SegmentedLog::GetSizeBytes() const {
  uint64_t size_bytes = 0;
  for (const LogSegment& segment : segments_) size_bytes += segment.size_bytes;
  return size_bytes;
}

uint64_t SegmentedLog::GetActiveSizeBytes() const {
  uint64_t size_bytes = 0;
  for (const LogSegment& segment : segments_)
    size_bytes += segment.is_idle ? 0 : segment.size_bytes;
  return size_bytes;
}

SyncSequence SegmentedLog::RequestSync() {
  if (open_batch_.empty()) {
    open_batch_.resize(sizeof(BatchHeader));
    if (!running_write_) ScheduleWrite();
  }
  return GetLastSequence();
}

SyncSequence SegmentedLog::AddRecord(RecordType type, ShardId shard_id, Lsn lsn, Epoch epoch,
                                     std::string_view payload) {
  const SyncSequence sequence = RequestSync();
  const RecordHeader header{.payload_size_bytes = static_cast<uint32_t>(payload.size()),
                            .type = type,
                            .shard_id = shard_id,
                            .lsn = lsn,
                            .epoch = epoch};
  index_.ApplyRecord(header, open_batch_offset_ + open_batch_.size());
  AppendRecord(header, payload, &open_batch_);
  return sequence;
}

void SegmentedLog::ScheduleWrite() {
  const int64_t delay_us =
      write_start_time_us_ + std::exchange(sync_interval_us_, 0) - loop_->GetMonotonicTimeUs();
  if (delay_us > 0) return write_timer_.Start(delay_us, [this] { ScheduleWrite(); });
  loop_->Defer(lifetime_.Guard([this] { StartWrite(); }));
}

std::shared_ptr<BatchWrite> SegmentedLog::TakeOpenBatch() {
  auto write = std::make_shared<BatchWrite>();
  write->header = durable_batch_;
  write->header.version = BatchHeader::kVersion;
  write->header.records_size_bytes = open_batch_.size() - sizeof(BatchHeader);
  write->header.batch_number += 1;
  write->header.durable_position = std::max(durable_batch_.durable_position, min_position_) + 1;
  write->header.first_required_segment = first_required_segment_;
  write->bytes = std::exchange(open_batch_, {});
  write->bytes.resize(AlignBatchSize(write->bytes.size()));
  write->start_offset = open_batch_offset_;
  open_batch_offset_ += write->bytes.size();

  // Without a spare, the current segment simply grows.
  if (spare_segment_ &&
      open_batch_offset_ > segments_.back().start_offset + segments_.back().size_bytes) {
    spare_segment_->start_offset = write->start_offset;
    next_spare_offset_ = write->start_offset + spare_segment_->size_bytes / 2;
    segments_.push_back(*std::exchange(spare_segment_, std::nullopt));
  }
  LogSegment& segment = segments_.back();
  segment.size_bytes = std::max(segment.size_bytes, open_batch_offset_ - segment.start_offset);
  write->segment_number = segment.number;
  write->file_offset = write->start_offset - segment.start_offset;
  write->file = segment.file;
  return write;
}

void SegmentedLog::StartWrite() {
  write_start_time_us_ = loop_->GetMonotonicTimeUs();
  running_write_ = TakeOpenBatch();
  SubmitWrite();
  // Zeros spare each sync a change of the file's size, but halve the bandwidth for large batches.
  const bool is_large = running_write_->bytes.size() >= kLargeBatchBytes;
  const uint64_t growth_bytes = is_large ? kMaxGrowthFactor * options_.segment_bytes : 0;
  if (open_batch_offset_ - std::min(open_batch_offset_, growth_bytes) >= next_spare_offset_) {
    PrepareSpareSegment();
  }
}

void SegmentedLog::SubmitWrite() {
  const int64_t start_time_us = loop_->GetMonotonicTimeUs();
  loop_->RunLogSync(
      running_write_->bytes.size(), [write = running_write_] { write->Run(); },
      lifetime_.Guard([this, start_time_us] {
        sync_durations_.Record(loop_->GetMonotonicTimeUs() - start_time_us);
        FinishWrite();
      }));
}

void SegmentedLog::FinishWrite() {
  if (!std::exchange(is_out_of_space_, running_write_->is_out_of_space) && is_out_of_space_) {
    LOG_ERROR("the log waits for disk space", "error", running_write_->status.ToString());
  }
  if (is_out_of_space_) return write_timer_.Start(kSpaceRetryIntervalUs, [this] { SubmitWrite(); });
  if (!running_write_->status.ok()) {
    const Status failure = running_write_->status;
    if (options_.on_failure) options_.on_failure(failure);
    return;
  }
  durable_batch_ = running_write_->header;
  ++durable_sequence_;
  running_write_.reset();
  if (!open_batch_.empty()) ScheduleWrite();
  if (options_.on_durable) options_.on_durable(durable_sequence_);
}

void SegmentedLog::PrepareSpareSegment() {
  next_spare_offset_ = UINT64_MAX;
  // The retention shrinks on a nearly full disk.
  const uint64_t size_bytes =
      std::min({options_.segment_bytes, 2 * segments_.back().size_bytes,
                std::max(kMinSegmentBytes, options_.retention_bytes / kMinRetainedSegmentCount)});
  auto created = std::make_shared<std::optional<LogSegment>>();
  auto create = [created, size_bytes, file_system = file_system_, directory = options_.directory,
                 number = next_segment_number_++] {
    Result<LogSegment> segment = CreateSegment(*file_system, directory, number, size_bytes);
    if (segment.ok()) {
      *created = *std::move(segment);
    } else {
      LOG_WARNING("cannot create a log segment", "error", segment.status().ToString());
      std::ignore = file_system->Remove(FormatSegmentPath(directory, number));
    }
  };
  loop_->RunInBackground(Lane::kGeneral, std::move(create),
                         lifetime_.Guard([this, created, size_bytes] {
                           spare_segment_ = std::move(*created);
                           if (!spare_segment_)
                             next_spare_offset_ = open_batch_offset_ + size_bytes / 8;
                         }));
}

const LogSegment& SegmentedLog::FindSegment(LogOffset offset) const {
  return *std::prev(std::partition_point(
      segments_.begin(), segments_.end(),
      [offset](const LogSegment& segment) { return segment.start_offset <= offset; }));
}

std::function<Result<std::vector<LogRecord>>()> SegmentedLog::PrepareRead(
    ShardId shard_id, Lsn from_lsn, uint64_t max_bytes) const {
  return [reads = SelectRecords(shard_id, from_lsn, max_bytes)]() mutable {
    return reads.ok() ? reads->Run(ReadMode::kCached) : reads.status();
  };
}

Result<RecordReads> SegmentedLog::SelectRecords(ShardId shard_id, Lsn from_lsn,
                                                uint64_t max_bytes) const {
  const LogRange range = GetRange(shard_id).value_or(LogRange());
  if (from_lsn < range.first_lsn) {
    return MakeError(sqlstate::kObjectNotInPrerequisiteState,
                     "the log of shard {} starts at LSN {}, after {}", shard_id, range.first_lsn,
                     from_lsn);
  }
  RecordReads reads{.shard_id = shard_id};
  uint64_t size_bytes = 0;
  for (Lsn lsn = from_lsn; lsn <= range.last_lsn && (lsn == from_lsn || size_bytes < max_bytes);
       ++lsn) {
    const LogIndex::Entry entry = index_.GetEntry(shard_id, lsn);
    size_bytes += entry.payload_size_bytes;
    LogRecord& record = reads.records.emplace_back(LogRecord{.lsn = lsn, .epoch = entry.epoch});
    RecordReads::Location& location = reads.locations.emplace_back();
    const LogOffset payload_offset = entry.offset + sizeof(RecordHeader);
    if (entry.offset >= open_batch_offset_) {
      record.payload.assign(open_batch_, payload_offset - open_batch_offset_,
                            entry.payload_size_bytes);
    } else if (running_write_ && entry.offset >= running_write_->start_offset) {
      record.payload.assign(running_write_->bytes, payload_offset - running_write_->start_offset,
                            entry.payload_size_bytes);
    } else {
      const LogSegment& segment = FindSegment(entry.offset);
      location = {segment.file, entry.offset - segment.start_offset, entry.payload_size_bytes};
    }
  }
  return reads;
}

LogOffset SegmentedLog::FindExcessEndOffset() const {
  size_t count = std::ranges::count(segments_, false, &LogSegment::is_idle);
  uint64_t size_bytes = GetActiveSizeBytes();
  auto segment = segments_.begin();
  for (; count > kMaxRetainedSegmentCount || (count > 1 && size_bytes > options_.retention_bytes);
       ++segment) {
    if (segment->is_idle) continue;
    size_bytes -= segment->size_bytes;
    --count;
  }
  return segment->start_offset;
}

void SegmentedLog::UpdateRequiredSegments(uint64_t first_required_segment) {
  std::map<uint64_t, uint64_t> last_numbers_by_first;
  for (const auto& [first_offset, last_offset] : index_.ListIdleRanges()) {
    uint64_t& last_number = last_numbers_by_first[FindSegment(first_offset).number];
    last_number = std::max(last_number, FindSegment(last_offset).number);
  }
  uint64_t last_idle_number = 0;
  for (LogSegment& segment : segments_) {
    last_idle_number = std::max(last_idle_number, last_numbers_by_first[segment.number]);
    const bool is_active = segment.number >= first_required_segment;
    segment.is_idle = !is_active && segment.number <= last_idle_number;
    if (std::exchange(segment.is_required, is_active || segment.is_idle)) {
      segment.release_sequence = GetLastSequence();
    }
  }
}

void SegmentedLog::DeleteObsoleteSegments() {
  const LogOffset excess_end_offset = FindExcessEndOffset();
  std::vector<LogSegment> obsolete_segments;
  for (auto segment = segments_.begin(); segment->start_offset < excess_end_offset;) {
    // Recovery takes a missing segment for damage unless a durable batch has released it.
    if (segment->is_required || segment->number >= durable_batch_.first_required_segment ||
        segment->release_sequence > durable_sequence_) {
      ++segment;
      continue;
    }
    index_.DropRecords(segment->start_offset, std::next(segment)->start_offset);
    obsolete_segments.push_back(std::move(*segment));
    segment = segments_.erase(segment);
  }
  if (!obsolete_segments.empty()) DeleteSegments(std::move(obsolete_segments));
}

std::vector<ShardId> SegmentedLog::Trim() {
  if (segments_.size() == 1) return {};
  // A segment whose first write is running may not hold a batch after a crash.
  const LogOffset durable_end_offset =
      running_write_ ? running_write_->start_offset : open_batch_offset_;
  const LogSegment& first_required =
      FindSegment(std::min(index_.FindFirstRequiredOffset(), durable_end_offset - 1));
  const uint64_t first_required_segment = first_required.number;
  const LogOffset required_offset = first_required.start_offset;
  // Each shard's last LSN must outlive its records, or else a missing or old file would pass for
  // current. These records share a batch with the release of the segments.
  for (const ShardId shard_id : index_.ListShardsUnchangedSince(required_offset)) {
    const LogRange range = *GetRange(shard_id);
    AddRecord(RecordType::kTruncate, shard_id, range.last_lsn, range.last_epoch, {});
  }
  first_required_segment_ = std::max(first_required_segment_, first_required_segment);

  UpdateRequiredSegments(first_required_segment);
  DeleteObsoleteSegments();
  const LogOffset excess_end_offset = FindExcessEndOffset();
  const bool has_excess = excess_end_offset != segments_.front().start_offset;
  if (!has_excess && std::ranges::none_of(segments_, &LogSegment::is_idle)) return {};
  if (first_required_segment_ > durable_batch_.first_required_segment) RequestSync();
  return index_.ListShardsRequiredBefore(std::max(excess_end_offset, required_offset));
}

uint64_t SegmentedLog::GetBytesAfter(ShardId shard_id, Lsn lsn) const {
  const LogRange range = GetRange(shard_id).value_or(LogRange());
  const Lsn last_unpinned_lsn = std::max<Lsn>(lsn, range.first_lsn - 1);
  if (last_unpinned_lsn >= range.last_lsn) return 0;
  const LogOffset offset = index_.GetEntry(shard_id, last_unpinned_lsn + 1).offset;
  // Segments in between may have been deleted while the shard was idle.
  return std::min(open_batch_offset_ + open_batch_.size() - offset,
                  GetSizeBytes() + open_batch_.size());
}

Lsn SegmentedLog::FindLsnBeforeTail(ShardId shard_id, uint64_t max_bytes) const {
  const LogRange range = GetRange(shard_id).value_or(LogRange());
  Lsn lsn = range.last_lsn;
  for (uint64_t size_bytes = 0; lsn >= range.first_lsn; lsn = lsn - 1) {
    size_bytes += index_.GetEntry(shard_id, lsn).payload_size_bytes;
    if (size_bytes > max_bytes) break;
  }
  return lsn;
}

void SegmentedLog::MarkIdle(ShardId shard_id) {
  // The segment of the open batch is not known yet.
  if (index_.FindLastOffset(shard_id) < open_batch_offset_) index_.MarkIdle(shard_id);
}

void SegmentedLog::RelocateRecords(const std::vector<ShardId>& shard_ids, uint64_t max_bytes) {
  if (is_relocating_) return;
  auto relocations = std::make_shared<std::vector<Relocation>>();
  for (const ShardId shard_id : shard_ids) {
    const std::optional<LogRange> range = GetRange(shard_id);
    if (!range) continue;
    const Lsn base_lsn = index_.GetLastUnrequiredLsn(shard_id);
    uint64_t size_bytes = 0;
    for (Lsn lsn = base_lsn + 1; lsn <= range->last_lsn && size_bytes <= max_bytes; ++lsn) {
      size_bytes += sizeof(RecordHeader) + index_.GetEntry(shard_id, lsn).payload_size_bytes;
    }
    if (size_bytes > max_bytes) MarkIdle(shard_id);
    if (size_bytes == 0 || size_bytes > max_bytes) continue;
    max_bytes -= size_bytes;
    relocations->push_back({shard_id, base_lsn, *index_.FindLastOffset(shard_id),
                            *SelectRecords(shard_id, base_lsn + 1, UINT64_MAX)});
  }
  if (relocations->empty()) return;
  is_relocating_ = true;
  auto read = [relocations] {
    for (Relocation& relocation : *relocations) {
      relocation.records = relocation.reads.Run(ReadMode::kCached);
    }
  };
  loop_->RunInBackground(Lane::kBulk, std::move(read), lifetime_.Guard([this, relocations] {
    is_relocating_ = false;
    for (const Relocation& relocation : *relocations) FinishRelocation(relocation);
  }));
}

// The reset and the records share one batch, so a crash leaves either the old ones or the new ones.
void SegmentedLog::FinishRelocation(const Relocation& relocation) {
  const ShardId shard_id = relocation.shard_id;
  const Lsn base_lsn = relocation.base_lsn;
  if (index_.FindLastOffset(shard_id) != relocation.last_offset ||
      index_.GetLastUnrequiredLsn(shard_id) != base_lsn) {
    return;
  }
  if (!relocation.records.ok()) return MarkIdle(shard_id);
  KINTSUGI_PROBE("log.records_relocated");
  Reset(shard_id, base_lsn, GetEpoch(shard_id, base_lsn).value_or(0));
  for (const LogRecord& record : *relocation.records) {
    Append(shard_id, record.lsn, record.epoch, record.payload);
  }
}

// A segment that survives or reappears is harmless: recovery drops what precedes a gap.
void SegmentedLog::DeleteSegments(std::vector<LogSegment> segments) {
  KINTSUGI_PROBE("log.segment_deleted");
  auto remove = [segments = std::move(segments), file_system = file_system_,
                 directory = options_.directory]() mutable {
    for (LogSegment& segment : segments) {
      const Status status = file_system->Remove(FormatSegmentPath(directory, segment.number));
      if (!status.ok()) LOG_WARNING("cannot remove a log segment", "error", status.ToString());
      segment.file.reset();
    }
  };
  loop_->RunInBackground(Lane::kBulk, std::move(remove), [] {});
}

}  // namespace

Result<std::unique_ptr<StatementLog>> StatementLog::Open(EventLoop* loop, FileSystem* file_system,
                                                         Options options) {
  options.segment_bytes =
      std::min(options.segment_bytes,
               std::max(kMinSegmentBytes, options.retention_bytes / kMinRetainedSegmentCount));
  auto log = std::make_unique<SegmentedLog>(loop, file_system, std::move(options));
  RETURN_IF_ERROR(log->Recover());
  return std::unique_ptr<StatementLog>(std::move(log));
}

}  // namespace kintsugi::storage
