#include "coordinator/execution/delivered_rows.h"

#include <algorithm>
#include <string>

namespace kintsugi::coordinator {

DeliveredRows::DeliveredRows() {
  XXH3_INITSTATE(&attempt_hash_state_);
  BeginAttempt();
  hash_ = XXH3_128bits_digest(&attempt_hash_state_);
}

void DeliveredRows::BeginAttempt() {
  XXH3_128bits_reset(&attempt_hash_state_);
  attempt_size_bytes_ = 0;
  attempt_row_count_ = 0;
}

Status DeliveredRows::FilterResponse(rpc::Response& response) {
  std::string& rows = *response.mutable_rows();
  attempt_row_count_ += response.row_count();
  if (attempt_size_bytes_ < size_bytes_) {
    const size_t repeated_size = std::min<uint64_t>(rows.size(), size_bytes_ - attempt_size_bytes_);
    XXH3_128bits_update(&attempt_hash_state_, rows.data(), repeated_size);
    attempt_size_bytes_ += repeated_size;
    rows.erase(0, repeated_size);
    if (attempt_size_bytes_ < size_bytes_ && response.is_partial()) {
      response.set_row_count(0);
      return {};
    }
    if (!XXH128_isEqual(XXH3_128bits_digest(&attempt_hash_state_), hash_)) {
      return MakeError(sqlstate::kSerializationFailure,
                       "a shard's leader changed after {} rows of its result were sent, and the "
                       "new leader's rows differ",
                       row_count_);
    }
  }
  XXH3_128bits_update(&attempt_hash_state_, rows.data(), rows.size());
  attempt_size_bytes_ += rows.size();
  response.set_row_count(attempt_row_count_ - row_count_);
  hash_ = XXH3_128bits_digest(&attempt_hash_state_);
  size_bytes_ = attempt_size_bytes_;
  row_count_ = attempt_row_count_;
  return {};
}

}  // namespace kintsugi::coordinator
