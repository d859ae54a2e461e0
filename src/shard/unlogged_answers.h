#pragma once

#include <cstdint>
#include <map>

#include "shard/request.h"

namespace kintsugi::shard {

// The answers of one leadership to exactly-once requests that logged no entry: errors, and writes
// that changed nothing. Any other attempt of such a request gets the same answer, and does not run.
//
// They need not outlive the leadership. The sender accepts only the answer to its latest attempt,
// and the next leader refuses all earlier attempts, because they carry an older epoch.
class UnloggedAnswers {
 public:
  // Also drops the origin's answers below the sequence floor of `request`.
  void Record(const PendingRequest& request, const rpc::Response& response);
  // Returns the answer to another attempt of `request`, or null.
  const rpc::Response* Find(const PendingRequest& request) const;
  // Whether the answer to `request`, if there was one, has been dropped.
  bool IsBelowFloor(const PendingRequest& request) const;

 private:
  struct OriginAnswers {
    uint64_t sequence_floor = 0;
    std::map<uint64_t, rpc::Response> responses;  // By first sequence.
  };

  std::map<uint32_t, OriginAnswers> origins_;
};

}  // namespace kintsugi::shard
