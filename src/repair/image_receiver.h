#pragma once

#include <memory>
#include <optional>
#include <vector>

#include "io/file_system.h"
#include "repair/pacer.h"
#include "rpc/channel.h"
#include "rpc/peer.pb.h"
#include "storage/shard_file.h"

namespace kintsugi::repair {

// The target's end of a `copy` channel, on the copy loop. It writes chunks to a temporary file, and
// passes the other requests on, one at a time. An image that was not passed on is deleted.
class ImageReceiver {
 public:
  struct Handlers {
    // For OPEN and INSTALL; Reply() must follow. `image` is null if no chunk was received.
    Function<void(rpc::CopyRequest, std::unique_ptr<storage::ImageWriter> image)> on_request;
    // The channel closed, or a request failed. It must not destroy this object.
    Callback on_finish;
  };

  ImageReceiver(EventLoop& loop, Pacer& pacer, std::shared_ptr<storage::ShardDirectory> directory,
                std::unique_ptr<rpc::Channel> channel, Handlers handlers);

  void Reply(const Status& status, rpc::CopyReply reply = {});

 private:
  // Shared with the background job that writes it.
  using Image = std::shared_ptr<std::unique_ptr<storage::ImageWriter>>;
  using Buffer = std::vector<AlignedBlock>;

  void HandleMessage(std::string_view message, std::string_view payload);
  Status BufferChunk(std::string_view payload);
  // Starts a write if one is due, and continues the current request if it no longer waits for one.
  void Advance();
  void StartWrite();
  void Finish();

  EventLoop& loop_;
  Pacer& pacer_;
  const std::shared_ptr<storage::ShardDirectory> directory_;
  std::unique_ptr<rpc::Channel> channel_;  // Paused while `request_` is unanswered.
  Handlers handlers_;

  rpc::CopyRequest request_;
  bool is_request_waiting_ = false;
  std::optional<RepairId> opened_repair_id_;
  Image image_ = std::make_shared<std::unique_ptr<storage::ImageWriter>>();
  uint64_t received_bytes_ = 0;
  // One buffer fills while the other is written.
  std::shared_ptr<Buffer> filling_buffer_ = std::make_shared<Buffer>();
  std::shared_ptr<Buffer> writing_buffer_ = std::make_shared<Buffer>();
  uint64_t buffered_bytes_ = 0;
  bool should_cache_ = false;
  bool is_writing_ = false;
  Lifetime lifetime_;
};

}  // namespace kintsugi::repair
