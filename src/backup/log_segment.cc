#include "backup/log_segment.h"

#include <algorithm>

#include "common/shrinkable_limit.h"

namespace kintsugi::backup {
namespace {

// A restore decompresses a whole record for each chunk of its shard.
const ShrinkableLimit<size_t> kRecordSizeBytes("backup.record_size_bytes", 512 << 10, 512);
constexpr uint64_t kMaxRoundSizeBytes = 32 << 20;
// A shard's next leader scans the last segment.
constexpr uint64_t kSegmentSizeBytes = 256 << 20;
const ShrinkableLimit<uint64_t> kSegmentRoundCount("backup.segment_round_count", 7200, 3);
// After a backup has begun, a shard's position may still be in the previous one.
constexpr size_t kSearchedBackupCount = 2;

void AddChunks(ShardIncrement& increment, LogBatch& batch, std::string& payload) {
  const Result<std::vector<storage::LogRecord>> records = increment.read_entries();
  increment.is_read = true;
  increment.read_status = records.status();
  if (!records.ok()) return;
  ShardPosition& position = increment.position;
  LogChunk* chunk = nullptr;
  for (const storage::LogRecord& record : *records) {
    if (record.lsn > increment.last_lsn) break;
    KINTSUGI_CHECK(record.lsn == position.lsn() + 1);
    if (chunk == nullptr || record.epoch != position.epoch()) {
      chunk = batch.add_chunks();
      chunk->set_shard_id(position.shard_id());
      chunk->set_epoch(record.epoch);
      chunk->set_first_lsn(record.lsn);
      chunk->set_previous_epoch(position.epoch());
    }
    chunk->add_entry_sizes(record.payload.size());
    payload += record.payload;
    position.set_epoch(record.epoch);
    position.set_lsn(record.lsn);
  }
}

Result<std::map<ShardId, ShardPosition>> ReadFinalPositions(const Archive& archive,
                                                            const std::string& path,
                                                            const std::set<ShardId>& shard_ids) {
  ASSIGN_OR_RETURN(LogSegmentScanner scanner, LogSegmentScanner::Open(archive, path, shard_ids));
  for (bool has_batch = true; has_batch;) {
    ASSIGN_OR_RETURN(has_batch, scanner.ReadNext());
  }
  return scanner.positions();
}

// Returns the highest metadata index that the segment's writer is known to have applied.
Result<uint64_t> ReadLastIndex(const Archive& archive, const std::string& path) {
  ASSIGN_OR_RETURN(RecordReader reader, RecordReader::Open(archive.file_system(), path));
  uint64_t index = ParseLeadingNumber(path);
  for (LogBatch batch;; index = std::max(index, batch.closed_index())) {
    const Result<bool> has_batch = reader.ReadNext(batch);
    if (has_batch.status().HasCode(sqlstate::kDataCorrupted)) return index;
    RETURN_IF_ERROR(has_batch.status());
    if (!*has_batch) return index;
  }
}

}  // namespace

Status LogSegmentWriter::WriteRound(std::vector<ShardIncrement>& increments,
                                    uint64_t closed_index) {
  if (!writer_) RETURN_IF_ERROR(WriteHead(increments));
  LogBatch batch;
  std::string payload;
  uint64_t written_bytes = 0;
  for (size_t count = 0; count < increments.size() && written_bytes < kMaxRoundSizeBytes; ++count) {
    // Under a lasting backlog, each shard must come first at times.
    ShardIncrement& increment = increments[(round_count_ + count) % increments.size()];
    if (increment.read_entries) AddChunks(increment, batch, payload);
    if (payload.size() < kRecordSizeBytes) continue;
    written_bytes += payload.size();
    RETURN_IF_ERROR(WriteBatch(batch, payload));
  }
  batch.set_closed_index(closed_index);
  for (ShardIncrement& increment : increments) {
    if (increment.has_new_image) *batch.add_positions() = increment.position;
    if (increment.position.lsn() >= increment.closing_lsn) {
      increment.closed_index = std::max(increment.closed_index, increment.next_closed_index);
    }
    const uint64_t stored_index =
        increment.closed_index >= increment.min_complete_index ? increment.closed_index : 0;
    if (stored_index == closed_index) continue;
    LogBatch::Closure& closure = *batch.add_closures();
    closure.set_shard_id(increment.position.shard_id());
    closure.set_closed_index(stored_index);
  }
  ++round_count_;
  return WriteBatch(batch, payload);
}

bool LogSegmentWriter::IsFull() const {
  return writer_ &&
         (writer_->size_bytes() >= kSegmentSizeBytes || round_count_ >= kSegmentRoundCount);
}

Status LogSegmentWriter::WriteHead(const std::vector<ShardIncrement>& increments) {
  LogBatch head;
  for (const ShardIncrement& increment : increments) *head.add_positions() = increment.position;
  ASSIGN_OR_RETURN(RecordWriter writer, archive_.CreateFile(path_));
  RETURN_IF_ERROR(writer.Append(head));
  writer_ = std::make_unique<RecordWriter>(std::move(writer));
  return {};
}

Status LogSegmentWriter::WriteBatch(LogBatch& batch, std::string& payload) {
  RETURN_IF_ERROR(writer_->Append(batch, payload));
  batch.Clear();
  payload.clear();
  return {};
}

Result<LogSegmentScanner> LogSegmentScanner::Open(const Archive& archive, const std::string& path,
                                                  const std::set<ShardId>& shard_ids) {
  ASSIGN_OR_RETURN(RecordReader reader, RecordReader::Open(archive.file_system(), path));
  LogBatch head;
  RETURN_IF_ERROR(reader.ReadNext(head).status());
  LogSegmentScanner scanner(std::move(reader));
  for (const ShardPosition& position : head.positions()) {
    if (shard_ids.contains(position.shard_id())) scanner.positions_[position.shard_id()] = position;
  }
  return scanner;
}

Result<bool> LogSegmentScanner::ReadNext() {
  if (positions_.empty()) return false;
  ASSIGN_OR_RETURN(const bool has_batch, reader_.ReadNext(batch_));
  if (!has_batch) return false;
  for (const LogChunk& chunk : batch_.chunks()) {
    const auto found = positions_.find(chunk.shard_id());
    if (found == positions_.end()) continue;
    found->second.set_epoch(chunk.epoch());
    found->second.set_lsn(chunk.first_lsn() + chunk.entry_sizes_size() - 1);
  }
  for (const ShardPosition& position : batch_.positions()) {
    if (positions_.contains(position.shard_id())) positions_[position.shard_id()] = position;
  }
  if (batch_.closed_index() == 0) return true;
  closed_index_ = batch_.closed_index();
  other_closed_indexes_.clear();
  for (const LogBatch::Closure& closure : batch_.closures()) {
    other_closed_indexes_[closure.shard_id()] = closure.closed_index();
  }
  return true;
}

uint64_t LogSegmentScanner::GetClosedIndex(ShardId shard_id) const {
  const auto found = other_closed_indexes_.find(shard_id);
  return found == other_closed_indexes_.end() ? closed_index_ : found->second;
}

uint64_t LogSegmentScanner::GetMaxClosedIndex() const {
  uint64_t max_index = closed_index_;
  for (const auto& [shard_id, index] : other_closed_indexes_)
    max_index = std::max(max_index, index);
  return max_index;
}

Result<std::map<ShardId, ShardPosition>> FindPositions(const Archive& archive,
                                                       std::set<ShardId> shard_ids,
                                                       const std::vector<NodeId>& node_ids) {
  RETURN_IF_ERROR(archive.CheckIdentity());
  ASSIGN_OR_RETURN(std::vector<BackupId> backup_ids, archive.ListBackups());
  std::ranges::reverse(backup_ids);
  backup_ids.resize(std::min(backup_ids.size(), kSearchedBackupCount));
  std::map<ShardId, ShardPosition> positions;
  for (const BackupId backup_id : backup_ids) {
    ASSIGN_OR_RETURN(const std::vector<std::string> paths,
                     archive.ListFiles(backup_id, Archive::Section::kLog, node_ids));
    for (auto path = paths.rbegin(); path != paths.rend() && !shard_ids.empty(); ++path) {
      auto found = ReadFinalPositions(archive, *path, shard_ids);
      if (found.status().HasCode(sqlstate::kDataCorrupted)) continue;
      RETURN_IF_ERROR(found.status());
      for (const auto& [shard_id, position] : *found) shard_ids.erase(shard_id);
      positions.merge(*found);
    }
  }
  return positions;
}

Status CheckSegmentsPrecede(const Archive& archive, BackupId first_backup_id, NodeId node_id,
                            Incarnation incarnation, uint64_t first_index) {
  RETURN_IF_ERROR(archive.CheckIdentity());
  ASSIGN_OR_RETURN(const std::vector<BackupId> backup_ids, archive.ListBackups());
  for (const BackupId backup_id : backup_ids) {
    if (backup_id < first_backup_id) continue;
    ASSIGN_OR_RETURN(const std::vector<std::string> paths,
                     archive.ListFiles(backup_id, Archive::Section::kLog, {node_id}));
    if (paths.empty()) continue;
    ASSIGN_OR_RETURN(const uint64_t last_index, ReadLastIndex(archive, paths.back()));
    if (last_index <= first_index && ParseIncarnation(paths.back()) < incarnation) continue;
    return MakeError(sqlstate::kObjectNotInPrerequisiteState,
                     "{} is later than this worker's start, so the cluster runs on old disks",
                     paths.back());
  }
  return {};
}

}  // namespace kintsugi::backup
