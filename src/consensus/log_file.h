#pragma once

#include <memory>
#include <optional>
#include <string>

#include "common/status.h"
#include "consensus/log.h"
#include "io/file_system.h"

namespace kintsugi::consensus {

// A Raft member's stable storage. All calls block; one thread at a time may make them.
//
// The file is the 8 bytes "KTRAFT03", and then records. Integers are little-endian.
//   uint32  payload size
//   uint32  low half of XXH3 of the payload size, seeded with (3 << 56) + the record's offset
//   uint64  XXH3 of the payload
//   bytes   a StorageRecord
// Each record is synced before the next is written, so only the last can be torn. A write with an
// image replaces the file by renaming. "KTRAFT01" and "KTRAFT02" are read too: their seed is the
// offset alone, and the records of the first have no configurations.
// A later format must also change the size checksum, or its version is taken for a bit flip.
// A replaced file has several records if it is large, because protobuf parses at most 2 GiB.
class LogFile {
 public:
  struct Content {
    PersistentState state;
    // An invalid record precedes a valid one. `state` is then what an older disk held, and the
    // file has been copied to its path + ".damaged".
    bool was_damaged = false;
  };

  LogFile(FileSystem& file_system, std::string path)
      : file_system_(file_system), path_(std::move(path)) {}

  // Creates the file if it is missing, and cuts off its invalid end. Damage is an error (XX001)
  // that changes nothing, unless `tolerates_damage`.
  Result<Content> Open(bool tolerates_damage);
  // An image of a later generation first copies the file to its path + ".superseded".
  // Returns once `write` is durable. After an error, only the same write may be attempted again.
  Status Write(const PersistentState& write);

 private:
  Status ReplaceFile(const PersistentState& state);

  FileSystem& file_system_;
  const std::string path_;
  std::unique_ptr<File> file_;
  uint64_t size_bytes_ = 0;
  std::optional<uint64_t> generation_;  // Empty while the file has no entry or image.
};

}  // namespace kintsugi::consensus
