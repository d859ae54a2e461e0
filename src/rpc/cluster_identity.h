#pragma once

#include <atomic>
#include <cstdint>

namespace kintsugi::rpc {

// The id of the cluster that this node belongs to, or 0 while it knows none. Thread-safe.
class ClusterIdentity {
 public:
  uint64_t id() const { return id_.load(); }
  void set_id(uint64_t id) { id_.store(id); }

  bool IsForeign(uint64_t peer_id) const {
    const uint64_t own_id = id();
    return own_id != 0 && peer_id != 0 && own_id != peer_id;
  }

  // Takes `peer_id` unless this node has an id. Returns false if `peer_id` is foreign.
  bool Adopt(uint64_t peer_id) {
    uint64_t unknown_id = 0;
    if (id() == unknown_id) id_.compare_exchange_strong(unknown_id, peer_id);
    return !IsForeign(peer_id);
  }

 private:
  std::atomic<uint64_t> id_ = 0;
};

}  // namespace kintsugi::rpc
