#pragma once

#include <cstdint>
#include <memory>
#include <string>
#include <string_view>

#include "common/ids.h"
#include "coordinator/execution/cluster_view.h"
#include "io/event_loop.h"
#include "rpc/channel.h"
#include "rpc/data.pb.h"

namespace kintsugi::coordinator {

// One event loop's channel to one worker, and the RequestBatch that is being collected for it.
class WorkerConnection {
 public:
  explicit WorkerConnection(NodeId node_id) : node_id_(node_id) {}

  NodeId node_id() const { return node_id_; }
  // The worker's incarnation in the metadata when the channel was opened.
  Incarnation incarnation() const { return incarnation_; }
  // Whether there is a channel, which may still be connecting.
  bool is_open() const { return channel_ != nullptr; }
  // False if the worker cannot have received anything on the current channel.
  bool has_completed_handshake() const { return channel_->was_opened(); }
  bool CanOpen(int64_t now_us) const { return now_us >= next_open_time_us_; }

  void Open(EventLoop& loop, const rpc::Credentials& credentials, const WorkerEndpoint& endpoint,
            uint64_t connection_sequence, rpc::Channel::Handlers handlers);
  // Drops the channel and the batch, and delays the next Open() with exponential backoff.
  void Close(int64_t now_us);
  void ResetBackoff() { next_open_time_us_ = backoff_us_ = 0; }

  // The remaining methods require is_open().

  void AppendRequest(const rpc::Request& request, std::string_view serialized_fields);
  // The batch's fields other than `requests`.
  rpc::RequestBatch& control_fields() { return control_fields_; }
  int64_t last_receive_time_us() const { return channel_->last_receive_time_us(); }
  // Whether no request is in flight, and bytes have arrived since the last batch was sent.
  bool IsIdle() const {
    return request_count == 0 && has_completed_handshake() &&
           last_receive_time_us() != receive_time_at_send_us_;
  }
  size_t batch_size_bytes() const { return encoded_requests_.size(); }
  void SendBatch(uint32_t origin, uint64_t sequence_floor);

  // Counts one tick, and returns the number of consecutive ticks in which no byte arrived. Counting
  // ticks and not time keeps a pause of this process from looking like the worker's silence.
  // The first `grace_tick_count` ticks of a silence do not count.
  int CountSilentTick(int grace_tick_count);
  // Adds a ping to the batch. Until the next request, each ping doubles the number of ticks after
  // its answer that CountSilentTick() does not count, up to `max_backoff_tick_count`.
  void RequestPing(int max_backoff_tick_count);

  // Bookkeeping of the ShardClient.
  size_t request_count = 0;
  bool is_flush_scheduled = false;
  // A confirmation has timed out, and no batch has arrived since. Leaders prove reads meanwhile.
  bool is_confirmation_overdue = false;

 private:
  const NodeId node_id_;
  Incarnation incarnation_ = 0;
  uint64_t connection_sequence_ = 0;
  std::unique_ptr<rpc::Channel> channel_;

  // Occurrences of the field RequestBatch.requests, in wire format.
  std::string encoded_requests_;
  rpc::RequestBatch control_fields_;

  int64_t last_receive_time_us_ = 0;
  int64_t receive_time_at_send_us_ = 0;
  int silent_tick_count_ = 0;  // Negative during the ping backoff.
  int ping_backoff_tick_count_ = 0;
  int remaining_grace_tick_count_ = 0;
  int64_t backoff_us_ = 0;
  int64_t next_open_time_us_ = 0;
};

}  // namespace kintsugi::coordinator
