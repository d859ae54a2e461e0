#include "storage/pages/checksum_file.h"

#include <algorithm>
#include <cstring>
#include <vector>

namespace kintsugi::storage {
namespace {

constexpr PageNumber kOwnerIndex = 0;

// Whether each byte of `entry` is zero or that of `expected_entry`.
bool IsPartlyWritten(uint32_t entry, uint32_t expected_entry) {
  for (uint32_t mask = 0xff; mask != 0; mask <<= 8) {
    if ((entry & mask) != 0 && (entry & mask) != (expected_entry & mask)) return false;
  }
  return true;
}

}  // namespace

uint32_t ChecksumFile::MakePageEntry(const char* page) {
  uint32_t low_half = 0;
  std::memcpy(&low_half, page + kPageSize - kPageChecksumSize, sizeof(low_half));
  return low_half | 1;
}

uint32_t ChecksumFile::MakeOwnerEntry(std::string_view database_path) {
  const std::string_view name = database_path.substr(database_path.rfind('/') + 1);
  return static_cast<uint32_t>(ComputeChecksum(name, 0)) | 1;
}

Result<ChecksumFile> ChecksumFile::Open(FileSystem* file_system, const std::string& database_path,
                                        OpenMode mode) {
  std::string path = FormatPath(database_path);
  ASSIGN_OR_RETURN(auto file, file_system->Open(path, mode));
  return ChecksumFile(std::move(path), std::move(file));
}

Status ChecksumFile::Store(PageNumber first_page_number, std::string_view pages) {
  std::vector<uint32_t> entries;
  for (size_t offset = 0; offset < pages.size(); offset += kPageSize) {
    entries.push_back(MakePageEntry(&pages[offset]));
  }
  return WriteEntries(first_page_number, entries);
}

Status ChecksumFile::StoreMissing(PageNumber first_page_number, std::string_view pages) {
  std::vector<uint32_t> entries(pages.size() / kPageSize);
  if (entries.empty()) return {};
  RETURN_IF_ERROR(ReadEntries(first_page_number, entries, ReadMode::kCached));
  for (size_t index = 0; index < entries.size(); ++index) {
    const char* page = &pages[index * kPageSize];
    if (IsPartlyWritten(entries[index], MakePageEntry(page)) &&
        VerifyPageChecksum(first_page_number + index, page, path_).ok()) {
      entries[index] = MakePageEntry(page);
    }
  }
  return WriteEntries(first_page_number, entries);
}

Status ChecksumFile::StoreOwner(const std::string& database_path) {
  const uint32_t entry = MakeOwnerEntry(database_path);
  return WriteEntries(kOwnerIndex, {&entry, 1});
}

Status ChecksumFile::VerifyOwner(const std::string& database_path) {
  uint32_t entry = 0;
  RETURN_IF_ERROR(ReadEntries(kOwnerIndex, {&entry, 1}, ReadMode::kCached));
  is_incomplete_ = entry != MakeOwnerEntry(database_path);
  if (IsPartlyWritten(entry, MakeOwnerEntry(database_path))) return {};
  return MakeError(sqlstate::kDataCorrupted, "{} belongs to another shard", path_);
}

Status ChecksumFile::ReadEntries(PageNumber first_page_number, std::span<uint32_t> entries,
                                 ReadMode mode) const {
  std::ranges::fill(entries, 0);
  return ReadWithMode(*file_, uint64_t{first_page_number} * sizeof(uint32_t),
                      {reinterpret_cast<char*>(entries.data()), entries.size_bytes()},
                      mode == ReadMode::kOnlyCached ? mode : ReadMode::kCached)
      .status();
}

Status ChecksumFile::VerifyEntry(PageNumber page_number, const char* page, uint32_t entry) const {
  if (entry == 0 || entry == MakePageEntry(page)) return {};
  // A read is not atomic with a concurrent StoreMissing().
  if (is_incomplete_ && IsPartlyWritten(entry, MakePageEntry(page))) return {};
  // A new shard's file was opened under its temporary name.
  return MakeError(sqlstate::kDataCorrupted,
                   "page {0} of {1}.db is not the version that {1}.db{2} records", page_number,
                   path_.substr(0, path_.rfind('.')), kSuffix);
}

Status ChecksumFile::WriteEntries(PageNumber first_page_number, std::span<const uint32_t> entries) {
  return file_->Write(uint64_t{first_page_number} * sizeof(uint32_t),
                      {reinterpret_cast<const char*>(entries.data()), entries.size_bytes()});
}

}  // namespace kintsugi::storage
