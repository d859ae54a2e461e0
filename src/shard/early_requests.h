#pragma once

#include <vector>

#include "rpc/control.pb.h"
#include "shard/request.h"

namespace kintsugi::shard {

// Requests that are ahead of a placement's configuration or start-up, in the order of their
// arrival. It does no I/O.
class EarlyRequests {
 public:
  struct Output {
    std::vector<RequestPointer> runnable;
    std::vector<RequestPointer> refused;  // Answer them with WRONG_LEADER.
  };

  bool empty() const { return requests_.empty(); }
  // Whether the next request must be answered with BUSY.
  bool IsFull() const;
  // Requires !IsFull().
  void Add(RequestPointer request, int64_t now_us);
  void Cancel(ConnectionId connection_id, uint64_t sequence);
  void DropConnection(ConnectionId connection_id);
  // Removes the requests that wait no longer.
  Output Step(const rpc::ShardConfig& config, bool is_leading, int64_t now_us);

 private:
  struct Entry {
    RequestPointer request;
    int64_t deadline_us;
  };

  std::vector<Entry> requests_;
};

// Whether `epoch` belongs to the current leadership.
inline bool IsLeaderEpoch(const rpc::ShardConfig& config, Epoch epoch) {
  return epoch >= config.leader_epoch() && epoch <= config.epoch();
}

}  // namespace kintsugi::shard
