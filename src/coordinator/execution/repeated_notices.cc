#include "coordinator/execution/repeated_notices.h"

#include <absl/hash/hash.h>

#include <utility>

namespace kintsugi::coordinator {

void RepeatedNotices::BeginAttempt(std::optional<int64_t> statement_start_us) {
  is_in_attempt_ = true;
  // The compilation of an earlier statement's next attempt may have failed.
  if (std::exchange(statement_start_us_, statement_start_us) != statement_start_us)
    sent_counts_.clear();
}

void RepeatedNotices::EndAttempt(bool is_undone) {
  is_in_attempt_ = false;
  const std::vector<size_t> hashes = std::exchange(attempt_hashes_, {});
  if (!is_undone) return sent_counts_.clear();
  for (const size_t hash : hashes) ++sent_counts_[hash];
}

bool RepeatedNotices::AddNotice(const Error& notice) {
  if (!is_in_attempt_) return true;
  const size_t hash = absl::HashOf(notice.sqlstate, notice.message, notice.detail, notice.hint);
  if (is_complete()) attempt_hashes_.push_back(hash);
  const auto sent = sent_counts_.find(hash);
  if (sent == sent_counts_.end()) return true;
  if (--sent->second == 0) sent_counts_.erase(sent);
  return false;
}

}  // namespace kintsugi::coordinator
