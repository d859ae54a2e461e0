#pragma once

#include <atomic>
#include <memory>
#include <string>

#include "common/ids.h"
#include "repair/compression_policy.h"
#include "repair/image_reader.h"
#include "repair/send_window.h"
#include "rpc/channel.h"
#include "rpc/peer.pb.h"
#include "storage/shard_snapshot.h"

namespace kintsugi::repair {

// The source's end of a transfer, on the copy loop. If the channel breaks or stalls during the
// image, it connects again and resumes at the target's offset, until it is destroyed.
class ImageSender {
 public:
  using Connector = Function<std::unique_ptr<rpc::Channel>(rpc::Channel::Handlers)>;
  // Shared with the main loop.
  struct Progress {
    std::atomic<uint64_t> sent_bytes = 0;
    std::atomic<bool> awaits_target = false;
    std::atomic<uint64_t> reply_count = 0;      // Without replies to RESUME.
    std::atomic<uint64_t> new_entry_count = 0;  // Logged after the image. Set by the main loop.
  };
  struct Options {
    RepairId repair_id = 0;
    ShardId shard_id = 0;
    bool compresses = false;
    bool adapts_compression = false;  // Then a CompressionPolicy must agree too.
    WorkClass work_class = WorkClass::kRepair;
    std::shared_ptr<Progress> progress;
    Function<void(rpc::CopyReply)> on_reply;  // To OPEN and INSTALL.
    Function<void(std::string reason)> on_failure;
    Function<void(Status)> on_damage;  // The image could not be read.
  };

  ImageSender(EventLoop& loop, Pacer& pacer, ResourceScheduler& resources, Metric& sent_bytes,
              Connector connect, Options options);

  // `request` has the fields that only OPEN uses.
  void SendOpen(rpc::CopyRequest request);
  // Streams `image`, which is null for an empty shard, and then sends INSTALL.
  void SendImage(std::shared_ptr<const storage::ShardSnapshot> image,
                 std::shared_ptr<LostPages> lost_pages = std::make_shared<LostPages>());

 private:
  void Connect();
  void HandleConnectionLoss(const std::string& reason);
  void HandleReply(std::string_view message);
  void ResumeAt(uint64_t offset);
  bool ShouldCompress() const;
  void RestartStallTimer();
  void SendOffers();
  void ScheduleChunk();
  void SendChunk();
  void SendInstall();
  void Send(rpc::CopyRequest::Kind kind, rpc::CopyRequest request, std::string_view payload = {});

  EventLoop& loop_;
  Pacer& pacer_;
  ResourceScheduler& resources_;
  Metric& sent_bytes_;
  Options options_;
  Progress& progress_;
  Connector connect_;
  const uint64_t transfer_id_;
  bool has_started_image_ = false;
  // Retained until INSTALL is answered. Null for an empty shard.
  std::shared_ptr<const storage::ShardSnapshot> image_;
  std::shared_ptr<LostPages> lost_pages_;
  uint64_t image_size_bytes_ = 0;
  uint64_t base_size_bytes_ = 0;  // See rpc::CopyReply.
  Timer timer_;                   // For a stalled channel, or else for the next connection.

  // These last for one connection.
  std::unique_ptr<rpc::Channel> channel_;
  SendWindow window_;
  CompressionPolicy compression_policy_;
  uint64_t unanswered_count_ = 0;
  std::unique_ptr<ImageReader> reader_;  // While chunks remain.
  bool is_chunk_scheduled_ = false;
  Lifetime lifetime_;
};

}  // namespace kintsugi::repair
