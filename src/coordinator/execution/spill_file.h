#pragma once

#include <cstdint>
#include <memory>
#include <string>
#include <vector>

#include "common/status.h"
#include "io/file_system.h"
#include "storage/pages/disk_budget.h"

namespace kintsugi::coordinator {

using TemporarySpacePtr = std::shared_ptr<storage::TemporarySpaceAccount>;

// A temporary file that is created by the first write, and whose name is removed at once. All calls
// block. Reads may run concurrently once a write has returned.
class SpillFile {
 public:
  // Where a string is stored.
  struct Extent {
    uint64_t offset = 0;
    uint64_t size_bytes = 0;
    uint64_t checksum = 0;
  };

  SpillFile(FileSystem& file_system, std::string path, TemporarySpacePtr account)
      : file_system_(file_system), path_(std::move(path)), account_(std::move(account)) {}
  ~SpillFile() { account_->Subtract(charged_bytes_); }

  // Returns one extent for each element of `buffers`. Fails with 53400 or 53100 past a limit.
  Result<std::vector<Extent>> Append(const std::vector<std::string>& buffers);
  // Appends the extent's bytes to `output`. Fails with XX001 if they changed on disk.
  Status Read(const Extent& extent, std::string* output) const;

 private:
  FileSystem& file_system_;
  const std::string path_;
  const TemporarySpacePtr account_;
  int64_t charged_bytes_ = 0;
  std::unique_ptr<File> file_;
  uint64_t size_bytes_ = 0;
};

}  // namespace kintsugi::coordinator
