#pragma once

#include <atomic>
#include <cstdint>
#include <map>
#include <memory>
#include <vector>

#include "common/ids.h"

namespace kintsugi::replication {

// The disk space that a worker's writes will take on each follower, until that has their entries.
// Without it, the writes of all shards would count on the same free space.
class FollowerClaims {
 private:
  using Total = std::shared_ptr<std::atomic<int64_t>>;

 public:
  // The part of one transaction on one shard. Any thread may destroy it.
  class Claim {
   public:
    Claim() = default;
    Claim(const Claim&) = delete;
    Claim& operator=(const Claim&) = delete;
    ~Claim() { Resize(0); }

    int64_t size_bytes() const { return size_bytes_; }
    void Resize(int64_t size_bytes) {
      for (const Total& total : totals_) *total += size_bytes - size_bytes_;
      size_bytes_ = size_bytes;
    }

   private:
    friend class FollowerClaims;

    std::vector<Total> totals_;
    int64_t size_bytes_ = 0;
  };

  std::unique_ptr<Claim> MakeClaim() const {
    auto claim = std::make_unique<Claim>();
    claim->totals_.push_back(sum_);
    return claim;
  }

  // Makes `claim` count on the worker `node_id`.
  void AddFollower(Claim& claim, NodeId node_id) {
    Total& total = totals_[node_id];
    if (!total) total = std::make_shared<std::atomic<int64_t>>();
    *total += claim.size_bytes_;
    claim.totals_.push_back(total);
  }

  int64_t GetClaimedBytes(NodeId node_id) const {
    const auto found = totals_.find(node_id);
    return found == totals_.end() ? 0 : found->second->load();
  }

  int64_t GetSumOfClaims() const { return *sum_; }

 private:
  const Total sum_ = std::make_shared<std::atomic<int64_t>>();
  std::map<NodeId, Total> totals_;
};

using FollowerClaimPointer = std::unique_ptr<FollowerClaims::Claim>;

}  // namespace kintsugi::replication
