#include "repair/image_receiver.h"

#include <gmock/gmock.h>

#include <list>

#include "common/probe.h"
#include "io/slice_queue.h"
#include "io/system_event_loop.h"

namespace kintsugi::repair {
namespace {

using rpc::CopyRequest;
using testing::HasSubstr;

constexpr uint64_t kChunkSizeBytes = 2 * sizeof(AlignedBlock);

// The test is the source. Its chunks stay in the receiver's buffer, so no file is needed.
class ImageReceiverTest : public testing::Test {
 protected:
  void SetUp() override {
    server_.SetHandler(rpc::Service::kCopy, [this](std::unique_ptr<rpc::Channel> channel) {
      receivers_.emplace_back(
          pacer_, resources_, nullptr, registry_, std::move(channel),
          ImageReceiver::Handlers{.on_request = [this](const auto&, auto) { ++request_count_; },
                                  .on_finish = [] {}});
    });
    ASSERT_TRUE(server_.Listen("127.0.0.1:0").ok());
    request_.set_shard_id(7);
    request_.set_repair_id(1);
    request_.set_transfer_id(100);
    Connect();
    Send(CopyRequest::OPEN);
    RunUntil([&] { return request_count_ == 1; });
    receivers_.front().Reply({});
    ASSERT_EQ(ReceiveReply().error(), "");
  }

  void RunUntil(Function<bool()> condition) {
    KINTSUGI_CHECK(loop_->RunUntil(std::move(condition), 60 * kMicrosecondsPerSecond));
  }
  void Connect() {
    channel_ = rpc::Channel::Connect(
        *loop_, {"source", "secret"}, server_.GetAddress(), "target", rpc::Service::kCopy,
        {.on_message = [this](auto message, auto) { rpc::ParseMessage(message, reply_.emplace()); },
         .on_close = [](const Status&) {}});
  }
  void Send(CopyRequest::Kind kind, uint64_t offset = 0) {
    request_.set_kind(kind);
    request_.set_offset(offset);
    channel_->Send(request_, std::string(kind == CopyRequest::CHUNK ? kChunkSizeBytes : 0, 'x'));
  }
  rpc::CopyReply ReceiveReply() {
    RunUntil([&] { return reply_.has_value(); });
    return std::exchange(reply_, std::nullopt).value_or(rpc::CopyReply());
  }
  rpc::CopyReply Exchange(CopyRequest::Kind kind, uint64_t offset = 0) {
    Send(kind, offset);
    return ReceiveReply();
  }
  // Returns whether the second chunk is accepted from the transfer that `request_` names.
  bool TryResume() {
    Connect();
    return Exchange(CopyRequest::RESUME).received_bytes() == kChunkSizeBytes &&
           Exchange(CopyRequest::CHUNK, kChunkSizeBytes).error().empty();
  }

  std::unique_ptr<SystemEventLoop> loop_ = SystemEventLoop::Create();
  Pacer pacer_{*loop_};
  ResourceBudget budget_{/*repair_yields=*/true};
  SliceQueue resources_{*loop_, budget_};
  rpc::ChannelServer server_{*loop_, {"target", "secret"}};
  std::shared_ptr<ImageReceiver::Registry> registry_ = std::make_shared<ImageReceiver::Registry>();
  std::list<ImageReceiver> receivers_;
  int request_count_ = 0;
  std::unique_ptr<rpc::Channel> channel_;
  CopyRequest request_;
  std::optional<rpc::CopyReply> reply_;
};

TEST_F(ImageReceiverTest, ResumesAtItsOffsetAfterTheChannelCloses) {
  Exchange(CopyRequest::CHUNK);
  EXPECT_TRUE(TryResume());
}

TEST_F(ImageReceiverTest, IgnoresTheStaleChannelAfterResuming) {
  Exchange(CopyRequest::CHUNK);
  const std::unique_ptr<rpc::Channel> stale_channel = std::move(channel_);
  ASSERT_TRUE(TryResume());
  request_.set_offset(2 * kChunkSizeBytes);
  stale_channel->Send(request_, std::string(kChunkSizeBytes, 'x'));
  Connect();
  EXPECT_EQ(Exchange(CopyRequest::RESUME).received_bytes(), 2 * kChunkSizeBytes);
}

TEST_F(ImageReceiverTest, RefusesToResumeAnotherRepair) {
  Exchange(CopyRequest::CHUNK);
  request_.set_repair_id(2);
  EXPECT_FALSE(TryResume());
}

TEST_F(ImageReceiverTest, MixesTwoSnapshotsOnlyWithoutTheSafetyRule) {
  Exchange(CopyRequest::CHUNK);
  request_.set_transfer_id(101);
  EXPECT_FALSE(TryResume());
  SafetyRule& rule = *GetSafetyRules().at("resume_same_transfer");
  rule.set_enabled(false);
  EXPECT_TRUE(TryResume());
  rule.set_enabled(true);
}

TEST_F(ImageReceiverTest, RefusesToResumeAnAbandonedTransfer) {
  Exchange(CopyRequest::CHUNK);
  receivers_.clear();
  Connect();
  EXPECT_THAT(Exchange(CopyRequest::RESUME).error(), HasSubstr("no transfer"));
}

TEST_F(ImageReceiverTest, RefusesAnOversizedChunk) {
  request_.set_is_compressed(true);
  request_.set_size_bytes(uint64_t{1} << 40);
  EXPECT_THAT(Exchange(CopyRequest::CHUNK).error(), HasSubstr("at most"));
}

TEST_F(ImageReceiverTest, RefusesToInstallAnIncompleteImage) {
  request_.set_size_bytes(kChunkSizeBytes);
  EXPECT_THAT(Exchange(CopyRequest::INSTALL).error(), HasSubstr("out of order after 0 bytes"));
}

TEST_F(ImageReceiverTest, InstallsOnceIfTheChannelBreaksDuringTheInstallation) {
  Send(CopyRequest::INSTALL);
  RunUntil([&] { return request_count_ == 2; });
  Connect();
  Send(CopyRequest::RESUME);
  RunUntil([&] { return receivers_.size() == 2; });
  rpc::CopyReply position;
  position.set_last_lsn(42);
  receivers_.front().Reply({}, position);
  EXPECT_EQ(ReceiveReply().kind(), CopyRequest::RESUME);
  EXPECT_EQ(Exchange(CopyRequest::INSTALL).last_lsn(), 42);
  EXPECT_EQ(request_count_, 2);
}

}  // namespace
}  // namespace kintsugi::repair
