#pragma once

#include <atomic>
#include <memory>
#include <span>

#include "replication/host.h"
#include "replication/shard_state.h"

namespace kintsugi::replication {

// A client's request from its arrival to its response.
struct PendingRequest {
  std::span<const uint64_t> key_hashes() const {
    return {request.key_hashes().data(), static_cast<size_t>(request.key_hashes_size())};
  }

  rpc::Request request;
  ConnectionId connection_id = 0;
  uint32_t origin = 0;
  uint64_t sequence_floor = 0;

  bool is_long = false;  // It exceeded the event loop's work budget.
  std::atomic<bool> is_cancelled = false;
  int64_t blocked_since_us = 0;  // When it first waited for a lock, or zero.
  int64_t last_probe_time_us = 0;
  TransactionKey last_probe_initiator;
};

// Shared with the background job that runs it.
using RequestPointer = std::shared_ptr<PendingRequest>;

}  // namespace kintsugi::replication
