#include "simulator/io/disk.h"

namespace kintsugi::simulator {
namespace {

constexpr uint64_t kSectorSize = 512;

}  // namespace

std::string GetParentPath(const std::string& path) { return path.substr(0, path.rfind('/')); }

void Inode::SaveDurableSectors(uint64_t start_offset, uint64_t end_offset) {
  for (uint64_t offset = start_offset / kSectorSize * kSectorSize; offset < end_offset;
       offset += kSectorSize) {
    failed_sector_offsets_.erase(offset);
    auto [sector, is_new] = durable_sectors_.try_emplace(offset);
    if (is_new && offset < std::min<uint64_t>(durable_size_bytes_, content_.size())) {
      sector->second.assign(content_, offset, std::min(kSectorSize, durable_size_bytes_ - offset));
    }
  }
}

void Inode::Write(uint64_t offset, std::string_view bytes) {
  SaveDurableSectors(offset, offset + bytes.size());
  if (offset + bytes.size() > content_.size()) content_.resize(offset + bytes.size());
  bytes.copy(content_.data() + offset, bytes.size());
}

void Inode::Resize(uint64_t size_bytes) {
  SaveDurableSectors(size_bytes, content_.size());
  content_.resize(size_bytes);
}

void Inode::FailSync() {
  for (const auto& [offset, bytes] : durable_sectors_) failed_sector_offsets_.insert(offset);
}

void Inode::Sync() {
  std::erase_if(durable_sectors_, [this](const auto& sector) {
    return !failed_sector_offsets_.contains(sector.first);
  });
  durable_size_bytes_ = content_.size();
}

void Inode::LosePower(Random& random, int survival_percent) {
  if (!random.DrawPercent(survival_percent)) content_.resize(durable_size_bytes_);
  for (auto& [offset, bytes] : durable_sectors_) {
    if (offset >= content_.size() || random.DrawPercent(survival_percent)) continue;
    bytes.resize(std::min<uint64_t>(kSectorSize, content_.size() - offset));
    bytes.copy(content_.data() + offset, bytes.size());
  }
  failed_sector_offsets_.clear();
  Sync();
}

std::shared_ptr<Inode> Disk::FindFile(const std::string& path) const {
  const auto file = files_.find(path);
  return file == files_.end() ? nullptr : file->second;
}

std::vector<std::string> Disk::ListDirectory(const std::string& path) const {
  std::set<std::string> names;
  const auto add_if_child = [&](const std::string& other) {
    if (GetParentPath(other) == path) names.insert(other.substr(path.size() + 1));
  };
  for (const auto& [file_path, inode] : files_) add_if_child(file_path);
  for (const std::string& directory : directories_) add_if_child(directory);
  return {names.begin(), names.end()};
}

uint64_t Disk::GetUsedBytes() const {
  uint64_t size_bytes = 0;
  for (const auto& [path, inode] : files_) size_bytes += inode->content().size();
  return size_bytes;
}

void Disk::DirectoryChange::ApplyTo(Files& files) const {
  files.erase(old_path);
  if (!new_path.empty()) files[new_path] = inode;
}

void Disk::AddChange(DirectoryChange change) {
  change.ApplyTo(files_);
  unsynced_changes_.push_back(std::move(change));
}

std::shared_ptr<Inode> Disk::CreateFile(const std::string& path) {
  auto inode = std::make_shared<Inode>();
  AddChange({"", path, inode});
  return inode;
}

void Disk::RenameFile(const std::string& from, const std::string& to) {
  AddChange({from, to, FindFile(from)});
}

void Disk::RemoveFile(const std::string& path) { AddChange({path, "", nullptr}); }

void Disk::SyncDirectory(const std::string& path) {
  std::vector<DirectoryChange> other_changes;
  for (DirectoryChange& change : unsynced_changes_) {
    if (GetParentPath(change.new_path.empty() ? change.old_path : change.new_path) == path) {
      change.ApplyTo(durable_files_);
    } else {
      other_changes.push_back(std::move(change));
    }
  }
  unsynced_changes_ = std::move(other_changes);
}

void Disk::CreateDirectories(const std::string& path) {
  for (std::string directory = path; directory.starts_with('/');
       directory = GetParentPath(directory)) {
    directories_.insert(directory);
  }
}

void Disk::RenameDirectory(const std::string& from, const std::string& to) {
  CreateDirectories(to);
  for (const std::string& name : ListDirectory(from)) {
    const std::string suffix = "/" + name;
    if (HasDirectory(from + suffix)) {
      RenameDirectory(from + suffix, to + suffix);
    } else {
      RenameFile(from + suffix, to + suffix);
    }
  }
  SyncDirectory(from);
  SyncDirectory(to);
  RemoveDirectory(from);
}

void Disk::LosePower(Random& random) {
  const int survival_percent = random.DrawElement<int>({0, 0, 20, 50, 90, 100});
  for (const DirectoryChange& change : unsynced_changes_) {
    if (random.DrawPercent(survival_percent)) change.ApplyTo(durable_files_);
  }
  unsynced_changes_.clear();
  files_ = durable_files_;
  for (const auto& [path, inode] : files_) inode->LosePower(random, survival_percent);
}

Disk Disk::CreateBackup(Random& random) const {
  Disk backup = *this;
  std::map<const Inode*, std::shared_ptr<Inode>> copies;
  const auto detach = [&](std::shared_ptr<Inode>& inode) {
    if (!inode) return;
    std::shared_ptr<Inode>& copy = copies[inode.get()];
    if (!copy) copy = std::make_shared<Inode>(*inode);
    inode = copy;
  };
  for (auto& [path, inode] : backup.durable_files_) detach(inode);
  for (DirectoryChange& change : backup.unsynced_changes_) detach(change.inode);
  backup.LosePower(random);
  return backup;
}

}  // namespace kintsugi::simulator
