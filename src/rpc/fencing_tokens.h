#pragma once

#include <absl/container/btree_map.h>

#include <cstdint>

#include "common/ids.h"
#include "rpc/data.pb.h"

namespace kintsugi::rpc {

// See RequestBatch::origin.
inline constexpr int kOriginNodeIdShift = 8;

// The highest FencingToken of each coordinator that a process knows.
class FencingTokens {
 public:
  bool operator==(const FencingTokens&) const = default;

  void RaiseToken(NodeId node_id, uint64_t token);
  void MergeFrom(const RequestBatch& batch);
  void CopyTo(RequestBatch& batch) const;

  // Of the coordinator that `origin` belongs to, or zero.
  uint64_t GetToken(uint32_t origin) const;
  // A `token` of zero is never stale.
  bool IsStale(uint32_t origin, uint64_t token) const {
    return token != 0 && token < GetToken(origin);
  }

 private:
  absl::btree_map<uint32_t, uint64_t> tokens_;  // By node id.
};

}  // namespace kintsugi::rpc
