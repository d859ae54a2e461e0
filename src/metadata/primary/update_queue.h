#pragma once

#include <cstdint>
#include <deque>
#include <memory>
#include <string>

#include "metadata/command_fragments.h"
#include "rpc/channel.h"

namespace kintsugi::metadata {

// The primary's updates that wait for one worker's connection. Reference changes are sent in parts,
// as fast as the worker acknowledges them, from bytes that all workers share. Other messages pass
// them, so that a slow link delays no shard configuration. A request that needs a later reference
// version waits on the worker. Only the first update is held until its references have been sent.
class UpdateQueue {
 public:
  using SharedBytes = std::shared_ptr<const std::string>;

  // Both are a serialized rpc::PrimaryMessage. `references` may be null, or else lead to
  // `reference_version`.
  void Add(std::string message, SharedBytes references, uint64_t reference_version);
  // Sends what the window allows. Call it again after Acknowledge().
  void Send(rpc::Channel& channel, int64_t now_us);
  // See WorkerMessage.is_acknowledgment.
  void Acknowledge(int64_t now_us);

  // The size of the updates behind the one that is being sent.
  size_t backlog_bytes() const {
    return queued_bytes_ - (transfers_.empty() ? 0 : transfers_.front().references->size());
  }
  // Until this time, a worker that sends nothing may be reading or applying reference changes.
  int64_t busy_until_us() const { return busy_until_us_; }

 private:
  struct Transfer {
    std::string message;  // It travels with the last part.
    SharedBytes references;
  };

  bool IsWindowFull() const { return send_times_us_.size() >= window_.size(); }
  void SendPart(rpc::Channel& channel, int64_t now_us);

  std::deque<Transfer> transfers_;
  std::deque<std::string> messages_;
  bool has_added_update_ = false;
  bool is_sending_first_update_ = false;
  size_t queued_bytes_ = 0;
  size_t sent_reference_bytes_ = 0;  // Of the first transfer.
  // The reference bytes since the last part that needed an acknowledgment.
  size_t unmarked_bytes_ = 0;
  std::deque<int64_t> send_times_us_;  // Of the parts whose acknowledgment is outstanding.
  FragmentWindow window_;
  int64_t busy_until_us_ = 0;
};

}  // namespace kintsugi::metadata
