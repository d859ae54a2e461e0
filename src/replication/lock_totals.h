#pragma once

#include <atomic>
#include <cstddef>
#include <cstdint>
#include <map>
#include <memory>
#include <utility>

#include "common/memory_account.h"
#include "rpc/data.pb.h"

namespace kintsugi::replication {

// Counts the locks of each large transaction over all shards of a worker, and charges them like one
// statement. They share the event loop, which releases them all at the commit.
class LockTotals {
 private:
  struct Total {
    std::atomic<size_t> lock_count = 0;
    MemoryAccount memory;
  };

 public:
  // One shard's part of a total. Any thread may destroy it.
  class Share {
   public:
    explicit Share(std::shared_ptr<Total> total) : total_(std::move(total)) {}
    Share(const Share&) = delete;
    Share& operator=(const Share&) = delete;
    ~Share() { total_->lock_count -= lock_count_; }

   private:
    friend class LockTotals;

    const std::shared_ptr<Total> total_;
    size_t lock_count_ = 0;
  };

  // Records that the transaction has `lock_count` locks on the shard that keeps `share`, which
  // starts as null. Fails with 53200.
  Status ChargeLocks(const rpc::TransactionId& id, size_t lock_count,
                     std::unique_ptr<Share>& share);
  // Whether the transaction must lock tables or shards from now on.
  bool MustEscalate(const rpc::TransactionId& id) const;

 private:
  // By the origin and sequence of the transaction's id.
  std::map<std::pair<uint64_t, uint64_t>, std::weak_ptr<Total>> totals_;
};

}  // namespace kintsugi::replication
