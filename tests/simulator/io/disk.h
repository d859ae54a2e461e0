#pragma once

#include <cstdint>
#include <map>
#include <memory>
#include <set>
#include <string>
#include <string_view>
#include <vector>

#include "simulator/io/random.h"

namespace kintsugi::simulator {

// A file's content, and what a power loss may take back.
class Inode {
 public:
  const std::string& content() const { return content_; }

  void Write(uint64_t offset, std::string_view bytes);
  void Resize(uint64_t size_bytes);
  void Sync();
  // As on Linux, the unsynced sectors stay readable, but a later Sync() skips those that were not
  // written again.
  void FailSync();
  // Each unsynced 512-byte sector, and the size, keeps its new value with this probability.
  void LosePower(Random& random, int survival_percent);
  void FlipBit(uint64_t bit_index) { content_[bit_index / 8] ^= 1 << (bit_index % 8); }
  // Damages a byte on the disk only, so that the page cache, content(), hides the damage.
  void DamageUnderCache(uint64_t offset) { hidden_damage_offsets_.insert(offset); }
  const std::set<uint64_t>& hidden_damage_offsets() const { return hidden_damage_offsets_; }

 private:
  void SaveDurableSectors(uint64_t start_offset, uint64_t end_offset);

  std::string content_;
  uint64_t durable_size_bytes_ = 0;
  // By offset. Empty for a sector beyond the durable size.
  std::map<uint64_t, std::string> durable_sectors_;
  std::set<uint64_t> failed_sector_offsets_;
  std::set<uint64_t> hidden_damage_offsets_;
};

// A machine's storage, which outlives its processes. Paths are absolute.
class Disk {
 public:
  using Files = std::map<std::string, std::shared_ptr<Inode>>;

  const Files& files() const { return files_; }
  std::shared_ptr<Inode> FindFile(const std::string& path) const;
  bool HasDirectory(const std::string& path) const { return directories_.contains(path); }
  std::vector<std::string> ListDirectory(const std::string& path) const;
  uint64_t GetUsedBytes() const;

  std::shared_ptr<Inode> CreateFile(const std::string& path);
  void RenameFile(const std::string& from, const std::string& to);
  void RemoveFile(const std::string& path);
  void SyncDirectory(const std::string& path);
  // These are durable at once.
  void CreateDirectories(const std::string& path);
  void RenameDirectory(const std::string& from, const std::string& to);
  void RemoveDirectory(const std::string& path) { directories_.erase(path); }

  // Keeps none, all or a random part of the unsynced sectors and directory changes.
  void LosePower(Random& random);
  // Returns an independent disk with what a power loss would leave of this one.
  Disk CreateBackup(Random& random) const;

 private:
  // Atomically removes `old_path` and links `new_path`. Either may be empty.
  struct DirectoryChange {
    void ApplyTo(Files& files) const;

    std::string old_path;
    std::string new_path;
    std::shared_ptr<Inode> inode;
  };

  void AddChange(DirectoryChange change);

  std::set<std::string> directories_;
  Files files_;
  Files durable_files_;
  std::vector<DirectoryChange> unsynced_changes_;
};

std::string GetParentPath(const std::string& path);

}  // namespace kintsugi::simulator
