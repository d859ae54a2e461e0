#pragma once

#include <cstdint>
#include <deque>
#include <memory>
#include <string>

#include "rpc/channel.h"

namespace kintsugi::metadata {

// The primary's updates that wait for one worker's connection. Large reference changes are sent in
// parts, as fast as the worker reads them, from bytes that all workers share.
class UpdateQueue {
 public:
  using SharedBytes = std::shared_ptr<const std::string>;

  // Both are a serialized rpc::PrimaryMessage. `references` may be null.
  void Add(std::string message, SharedBytes references);
  // Sends what `channel` takes now. Call it again when the channel has drained.
  void Send(rpc::Channel& channel, int64_t now_us);

  // The size of the updates behind the one that is being sent.
  size_t backlog_bytes() const {
    return updates_.empty() ? 0 : queued_bytes_ - updates_.front().GetSizeBytes();
  }
  // Until this time, a worker that sends nothing may be reading or applying reference changes.
  int64_t busy_until_us() const { return busy_until_us_; }

 private:
  struct Update {
    size_t GetSizeBytes() const { return message.size() + (references ? references->size() : 0); }

    std::string message;
    SharedBytes references;
  };

  std::deque<Update> updates_;
  size_t queued_bytes_ = 0;
  size_t sent_reference_bytes_ = 0;  // Of the first update.
  int64_t busy_until_us_ = 0;
};

}  // namespace kintsugi::metadata
