#pragma once

#include <array>
#include <cstdint>
#include <span>
#include <string_view>
#include <vector>

#include "common/status.h"
#include "storage/execution/temporary_file.h"
#include "storage/pages/page_store.h"

namespace kintsugi::storage {

// SQLite's rollback journal of a shard. It keeps only page numbers, because the old content of each
// page is the store's last commit. Reads rebuild SQLite's format, whose numbers are big-endian:
//
//   header   one sector, with the checksum nonce at offset 12
//   record   page number (4 bytes), page, checksum (4 bytes)
//
// In a NonBlockingScope it also keeps the pages, because the last commit may be on the disk.
// It hides its records from a rollback of the whole transaction there, which would read them all.
//
// Requires synchronous=OFF, with which SQLite writes no further headers.
class RollbackJournal final : public VolatileFile {
 public:
  static constexpr size_t kSectorSize = 512;

  explicit RollbackJournal(const PageWriter& writer) : writer_(writer) {}

  Status Read(uint64_t offset, std::span<char> output) override;
  Status Write(uint64_t offset, std::string_view bytes) override;
  void Truncate(uint64_t size_bytes) override;
  uint64_t size_bytes() const override { return size_bytes_; }
  // Call it when no savepoint is left.
  void DropKeptPages();
  // If so, the connection's pages are inconsistent, and it must be closed.
  bool has_skipped_rollback() const { return has_skipped_rollback_; }

 private:
  // Fills in `record_`.
  Status LoadRecord(size_t index);

  const PageWriter& writer_;
  uint64_t size_bytes_ = 0;
  std::array<char, kSectorSize> header_{};
  std::vector<PageNumber> page_numbers_;
  std::vector<PageBlock> kept_pages_;  // Those of the last records.
  // SQLite reads a record in three parts. Empty if no record is loaded.
  std::vector<char> record_;
  size_t record_index_ = 0;
  bool has_skipped_rollback_ = false;
};

}  // namespace kintsugi::storage
