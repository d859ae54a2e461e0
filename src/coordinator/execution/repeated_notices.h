#pragma once

#include <absl/container/flat_hash_map.h>

#include <cstdint>
#include <optional>
#include <vector>

#include "common/status.h"

namespace kintsugi::coordinator {

// Keeps a statement that is undone and run again from sending the same notices twice.
class RepeatedNotices {
 public:
  // All attempts of a statement have the same `statement_start_us`.
  void BeginAttempt(std::optional<int64_t> statement_start_us);
  void EndAttempt(bool is_undone);
  // Returns false if an undone attempt has already sent this occurrence of `notice`.
  bool AddNotice(const Error& notice);
  // Whether it has kept all notices of the current attempt.
  bool is_complete() const { return attempt_hashes_.size() <= kMaxNoticeCount; }

 private:
  static constexpr size_t kMaxNoticeCount = 100'000;

  bool is_in_attempt_ = false;
  std::optional<int64_t> statement_start_us_;
  std::vector<size_t> attempt_hashes_;
  // The notices that the client has, and that the current attempt has not raised yet.
  absl::flat_hash_map<size_t, size_t> sent_counts_;
};

}  // namespace kintsugi::coordinator
