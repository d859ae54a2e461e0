#pragma once

#include <compare>
#include <deque>
#include <map>
#include <memory>
#include <optional>
#include <vector>

#include "io/file_system.h"
#include "io/resource_scheduler.h"
#include "repair/pacer.h"
#include "rpc/channel.h"
#include "rpc/peer.pb.h"
#include "storage/shard_file.h"

namespace kintsugi::repair {

// The target's end of a transfer, on the copy loop. It writes chunks to a temporary file, and
// passes OPEN and INSTALL on, each at most once. An image that was not passed on is left to
// storage::PartialImages.
//
// It outlives its channel once it has answered OPEN. The receiver of a later channel that starts
// with RESUME gives that channel to it, and finishes.
class ImageReceiver {
 public:
  // The repair id implies the epoch and both incarnations, and the transfer id the snapshot.
  struct TransferKey {
    std::strong_ordering operator<=>(const TransferKey& other) const;

    ShardId shard_id = 0;
    RepairId repair_id = 0;
    uint64_t transfer_id = 0;
  };
  // The receivers of a worker that have answered OPEN.
  using Registry = std::map<TransferKey, ImageReceiver*>;

  struct Handlers {
    // For OPEN and INSTALL; Reply() must follow. `image` is null if no chunk was received.
    Function<void(rpc::CopyRequest, std::unique_ptr<storage::ImageWriter> image)> on_request;
    // The transfer cannot continue here. It must not destroy this object.
    Callback on_finish;
  };

  ImageReceiver(Pacer& pacer, ResourceScheduler& resources,
                std::shared_ptr<storage::ShardDirectory> directory,
                std::shared_ptr<Registry> registry, std::unique_ptr<rpc::Channel> channel,
                Handlers handlers);
  ~ImageReceiver() { Unregister(); }

  void Reply(const Status& status, rpc::CopyReply reply = {});
  void set_work_class(WorkClass work_class) { work_class_ = work_class; }

 private:
  // Shared with the background job that writes it.
  using Image = std::shared_ptr<std::unique_ptr<storage::ImageWriter>>;
  using Buffer = std::vector<AlignedBlock>;
  struct OfferedBlock {
    uint64_t offset;
    std::shared_ptr<Buffer> base_pages;
  };
  // A channel, with the receiver that its handlers call.
  struct Link {
    std::unique_ptr<rpc::Channel> channel;
    ImageReceiver* receiver;
  };

  void HandleMessage(std::string_view message, std::string_view payload);
  void HandleClose();
  Status CheckRequestOrder() const;
  void TransferLink();
  void AdoptLink(std::unique_ptr<Link> link);
  void SendReply(rpc::CopyRequest::Kind kind, const Status& status, rpc::CopyReply reply);
  Status BufferChunk(std::string_view payload);
  // Moves the received pages at the start of `chunk` to their offsets, and inserts the omitted
  // ones.
  Status InsertOmittedPages(std::span<char> chunk);
  Status CheckOffer() const;
  void AnswerOffer();
  // Starts a write if one is due, and continues the current request if it no longer waits for one.
  void Advance();
  void StartWrite();
  // Runs `work` in the background. A failure ends the transfer. Requires !is_image_busy_.
  void RunImageJob(uint64_t size_bytes, Function<Status(storage::ImageWriter&)> work,
                   Callback done);
  void Finish();
  void Unregister();

  Pacer& pacer_;
  ResourceScheduler& resources_;
  WorkClass work_class_ = WorkClass::kRepair;
  const std::shared_ptr<storage::ShardDirectory> directory_;
  const std::shared_ptr<Registry> registry_;
  std::unique_ptr<Link> link_;  // Paused while `request_` is unanswered. Null between connections.
  Handlers handlers_;

  rpc::CopyRequest request_;
  bool is_request_unanswered_ = false;
  bool is_request_waiting_ = false;  // For a write.
  bool is_resume_waiting_ = false;   // For the end of `request_`, which came on an earlier link.
  std::optional<TransferKey> key_;   // In `registry_`.
  std::optional<rpc::CopyReply> install_reply_;
  Image image_ = std::make_shared<std::unique_ptr<storage::ImageWriter>>();
  uint64_t received_bytes_ = 0;
  int64_t chunk_time_us_ = 0;  // When the last one arrived.
  int64_t wait_time_us_ = 0;   // See rpc::CopyReply.
  // One buffer fills while the other is written.
  std::shared_ptr<Buffer> filling_buffer_ = std::make_shared<Buffer>();
  std::shared_ptr<Buffer> writing_buffer_ = std::make_shared<Buffer>();
  uint64_t buffered_bytes_ = 0;
  std::vector<bool> is_page_from_base_;  // For each buffered page.
  std::string offered_hashes_;           // Of `request_`.
  std::deque<OfferedBlock> offered_blocks_;
  bool should_cache_ = false;
  bool is_image_busy_ = false;
  int image_wait_count_ = 0;
  Timer image_wait_timer_;
  Lifetime lifetime_;
};

}  // namespace kintsugi::repair
