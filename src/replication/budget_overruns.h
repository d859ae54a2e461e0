#pragma once

#include <algorithm>
#include <array>
#include <cstdint>

namespace kintsugi::replication {

// The statements whose scans last exceeded their work budget on a worker. Shards are alike, so
// after a few overruns a statement's other scans need not spend theirs on the event loop.
class BudgetOverruns {
 public:
  void AddOverrun(uint64_t statement_id) { ids_[count_++ % ids_.size()] = statement_id; }
  bool IsLongStatement(uint64_t statement_id) const {
    return std::ranges::count(ids_, statement_id) >= kMinOverrunCount;
  }

 private:
  static constexpr int kMinOverrunCount = 2;

  std::array<uint64_t, 128> ids_{};
  uint64_t count_ = 0;
};

}  // namespace kintsugi::replication
