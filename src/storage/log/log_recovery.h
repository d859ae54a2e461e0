#pragma once

#include <cstdint>
#include <deque>
#include <memory>
#include <string>

#include "common/status.h"
#include "io/file_system.h"
#include "storage/log/log_format.h"
#include "storage/log/log_index.h"

namespace kintsugi::storage {

struct LogSegment {
  uint64_t number = 0;
  LogOffset start_offset = 0;
  uint64_t size_bytes = 0;  // Of the file, preallocated space included.
  std::shared_ptr<File> file;
  // As of the last StatementLog::Trim:
  bool is_required = true;
  bool is_idle = false;  // Only idle shards require it.
  // Covers the records that have made it obsolete.
  SyncSequence release_sequence = 0;
};

// The content of a log directory.
struct RecoveredLog {
  std::deque<LogSegment> segments;
  LogIndex index;
  LogOffset end_offset = 0;
  LogOffset last_batch_end_offset = 0;  // The rest of the last segment is unused.
  BatchHeader last_batch;               // The disk id is zero if there is none.
  uint64_t next_segment_number = 1;
};

// Reads the directory, makes what it found durable, and removes the segments that are empty, or
// damaged but not required. Fails with XX001 if a required batch is damaged or missing. If that is
// in a segment of idle shards, they only lose their records, which their files then lack.
Result<RecoveredLog> RecoverLog(FileSystem& file_system, const std::string& directory);

// Durably creates a segment of zeros. Overwriting those changes no file metadata, which keeps the
// syncs of the commit path out of the file system's journal.
Result<LogSegment> CreateSegment(FileSystem& file_system, const std::string& directory,
                                 uint64_t number, uint64_t size_bytes);

}  // namespace kintsugi::storage
