#pragma once

#include <memory>
#include <span>
#include <string>
#include <string_view>

#include "common/status.h"
#include "io/file_system.h"
#include "storage/base/read_mode.h"
#include "storage/pages/page_checksum.h"

namespace kintsugi::storage {

// A second copy of the checksum of each page of a database file, in `<path>-checksums`. A page's
// own checksum cannot show that it is an older version, or another shard's page.
//
// It is an array of little-endian 32-bit entries. Entry N is the low half of the checksum of page
// N, and entry 0 that of the XXH3 of the database's file name, each with its lowest bit set. An
// entry that is zero or missing accepts anything, which is how a file of an earlier version opens.
// Entry 0 is set only once the others are. Thread-safe, but an entry is undefined while its page is
// being written.
class ChecksumFile {
 public:
  static constexpr std::string_view kSuffix = "-checksums";

  static std::string FormatPath(const std::string& database_path) {
    return database_path + std::string(kSuffix);
  }
  static uint32_t MakePageEntry(const char* page);
  static uint32_t MakeOwnerEntry(std::string_view database_path);
  // `mode` must create the file if it is missing.
  static Result<ChecksumFile> Open(FileSystem* file_system, const std::string& database_path,
                                   OpenMode mode);

  // Notes the checksums of consecutive pages.
  Status Store(PageNumber first_page_number, std::string_view pages);
  // The same for those pages that have no entry and a valid checksum. Reads may run beside it.
  Status StoreMissing(PageNumber first_page_number, std::string_view pages);
  Status StoreOwner(const std::string& database_path);
  Status Sync() { return file_->Sync(); }

  // Fails with XX001.
  Status VerifyOwner(const std::string& database_path);
  // Whether VerifyOwner() has found no entry, so that pages may lack theirs too.
  bool is_incomplete() const { return is_incomplete_; }

  // May fail with kNotCachedCode in ReadMode::kOnlyCached.
  Status ReadEntries(PageNumber first_page_number, std::span<uint32_t> entries,
                     ReadMode mode) const;
  Status WriteEntries(PageNumber first_page_number, std::span<const uint32_t> entries);
  // Fails with XX001.
  Status VerifyEntry(PageNumber page_number, const char* page, uint32_t entry) const;

 private:
  ChecksumFile(std::string path, std::unique_ptr<File> file)
      : path_(std::move(path)), file_(std::move(file)) {}

  std::string path_;
  std::unique_ptr<File> file_;
  bool is_incomplete_ = false;
};

}  // namespace kintsugi::storage
