#include "storage/replaced_files.h"

#include <algorithm>

namespace kintsugi::storage {

uint64_t ReplacedFiles::GetLimitBytes() const {
  const DiskBudget& budget = pool_->disk_budget();
  if (budget.IsUnderPressure()) return 0;
  return std::max<int64_t>(budget.GetAvailableBytes(), 0) / kSpaceDivisor;
}

void ReplacedFiles::Add(uint64_t file_number, std::string path, uint64_t size_bytes) {
  const std::lock_guard lock(mutex_);
  entries_.emplace(file_number, Entry{.path = std::move(path), .size_bytes = size_bytes});
  total_bytes_ += size_bytes;
}

void ReplacedFiles::DiscardExpiredFiles(int64_t now_us) {
  const uint64_t limit_bytes = GetLimitBytes();
  const std::lock_guard lock(mutex_);
  for (auto next = entries_.rbegin(); next != entries_.rend() && !next->second.expiry_time_us;
       ++next) {
    next->second.expiry_time_us = now_us + kExpiryUs;
  }
  while (!entries_.empty()) {
    Entry& oldest = entries_.begin()->second;
    if (total_bytes_ <= limit_bytes && now_us < oldest.expiry_time_us.value_or(INT64_MAX)) return;
    total_bytes_ -= oldest.size_bytes;
    pool_->DiscardFile(std::move(oldest.path), nullptr);
    entries_.erase(entries_.begin());
  }
}

}  // namespace kintsugi::storage
