#pragma once

#include <xxhash.h>

#include <cstdint>

#include "common/status.h"
#include "rpc/data.pb.h"

namespace kintsugi::coordinator {

// Lets a streamed READ survive a failover. It hashes the rows that were passed on. The next attempt
// starts from its first row again, and continues the stream if it begins with the same bytes.
class DeliveredRows {
 public:
  DeliveredRows();

  void BeginAttempt();
  // Removes from `response` what an earlier attempt delivered, and records the rest as delivered.
  // Fails with 40001 if this attempt's rows differ from the delivered ones.
  Status FilterResponse(rpc::Response& response);

 private:
  XXH3_state_t attempt_hash_state_;
  uint64_t attempt_size_bytes_ = 0;
  uint64_t attempt_row_count_ = 0;

  XXH128_hash_t hash_;
  uint64_t size_bytes_ = 0;
  uint64_t row_count_ = 0;
};

}  // namespace kintsugi::coordinator
