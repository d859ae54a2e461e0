#include "rpc/channel.h"

#include <gmock/gmock.h>
#include <netinet/in.h>
#include <netinet/tcp.h>

#include <array>
#include <filesystem>

#include "io/socket_address.h"
#include "io/system_event_loop.h"
#include "rpc/handshake.pb.h"
#include "unit/io/test_certificate.h"

namespace kintsugi::rpc {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

// Returns the descriptor of this process's socket that is connected to `address`, or -1.
int FindSocketConnectedTo(const std::string& address) {
  for (const auto& entry : std::filesystem::directory_iterator("/proc/self/fd")) {
    const int descriptor = std::stoi(entry.path().filename());
    SocketAddress peer;
    if (getpeername(descriptor, peer.get(), &peer.size) == 0 && peer.ToString() == address) {
      return descriptor;
    }
  }
  return -1;
}

class ChannelTest : public testing::Test {
 protected:
  void Connect(const std::string& peer_name = "server") {
    server_ = std::make_unique<ChannelServer>(*loop_, server_credentials_);
    server_->SetHandler(
        service_,
        [this](std::unique_ptr<Channel> channel) {
          accepted_ = std::move(channel);
          accepted_->Start(
              {.on_message = [this](std::string_view message, std::string_view payload) {
                if (after_message_) after_message_();
                received_.push_back(fmt::format("{}|{}", message, payload));
              }});
        },
        service_loop_.get());
    ASSERT_TRUE(server_->Listen("127.0.0.1:0").ok());
    client_ =
        Channel::Connect(*loop_, client_credentials_, server_->GetAddress(), peer_name, service_,
                         {.on_close = [this](Status reason) { close_reason_ = reason; }});
    client_->SendSerialized("first", "payload");
    client_->SendSerialized("second");
  }

  bool RunUntil(Function<bool()> condition) {
    return loop_->RunUntil(std::move(condition), 20 * kMicrosecondsPerSecond);
  }

  void ExpectRefusal(const std::string& reason) {
    ASSERT_TRUE(RunUntil([&] { return !close_reason_.ok(); }));
    EXPECT_THAT(close_reason_.ToString(), HasSubstr(reason));
    EXPECT_FALSE(client_->was_opened());
    EXPECT_EQ(accepted_, nullptr);
  }

  std::unique_ptr<SystemEventLoop> loop_ = SystemEventLoop::Create();
  std::unique_ptr<SystemEventLoop> service_loop_;
  Service service_ = Service::kPeer;
  Credentials server_credentials_{"server", "secret"};
  Credentials client_credentials_{"client", "secret"};
  std::unique_ptr<ChannelServer> server_;
  std::unique_ptr<Channel> client_;
  std::unique_ptr<Channel> accepted_;
  std::vector<std::string> received_;
  Callback after_message_;
  Status close_reason_;
};

TEST_F(ChannelTest, DeliversMessagesQueuedBeforeTheHandshake) {
  Connect();
  handshake::Welcome message;
  message.set_refusal("text");
  client_->Send(message, "tail");
  ASSERT_TRUE(RunUntil([&] { return received_.size() == 3; }));
  EXPECT_THAT(received_,
              ElementsAre("first|payload", "second|", message.SerializeAsString() + "|tail"));
  EXPECT_EQ(accepted_->peer_name(), "client");
}

TEST_F(ChannelTest, ARequestAfterAPauseRestoresDelayedAcks) {
  Connect();
  ASSERT_TRUE(RunUntil([&] { return received_.size() == 2; }));
  const int descriptor = FindSocketConnectedTo(server_->GetAddress());
  loop_->RunUntil([] { return false; }, 100 * kMicrosecondsPerMillisecond);
  int is_quick = 1;  // As after the timeout of a delayed ACK.
  socklen_t size = sizeof(is_quick);
  ASSERT_EQ(setsockopt(descriptor, IPPROTO_TCP, TCP_QUICKACK, &is_quick, size), 0);
  client_->SendSerialized("third");
  ASSERT_TRUE(RunUntil([&] { return received_.size() == 3; }));
  ASSERT_EQ(getsockopt(descriptor, IPPROTO_TCP, TCP_QUICKACK, &is_quick, &size), 0);
  EXPECT_EQ(is_quick, 0);
}

// Frames begin and end at every kind of offset in a receive, and the socket fills up.
TEST_F(ChannelTest, ACopyChannelDeliversFramesOfAllSizesInOrder) {
  service_ = Service::kCopy;
  after_message_ = [&] {
    if (received_.size() % 7 != 0) return;
    accepted_->PauseReading();
    loop_->Post([&] { accepted_->ResumeReading(); });
  };
  Connect();
  ASSERT_TRUE(RunUntil([&] { return received_.size() == 2; }));
  std::vector<std::string> expected = received_;
  for (const int burst_size : {1, 3, 100}) {
    for (int index = 0; index < 100; ++index) {
      constexpr std::array kSizes = {252 << 10, 0, 50, 252 << 10, 20'000, 600'000, 1};
      std::string payload(kSizes[index % kSizes.size()] + index / 2, '\0');
      loop_->FillSecureRandom(payload);
      client_->Send(handshake::Welcome(), payload);
      expected.push_back("|" + payload);
      if ((index + 1) % burst_size != 0) continue;
      ASSERT_TRUE(RunUntil([&] { return received_.size() == expected.size(); })) << index;
    }
  }
  EXPECT_TRUE(received_ == expected);
}

TEST_F(ChannelTest, ACopyChannelDoesNotBufferAPayloadThatTheSocketTakes) {
  service_ = Service::kCopy;
  Connect();
  ASSERT_TRUE(RunUntil([&] { return received_.size() == 2; }));
  client_->Send(handshake::Welcome(), "payload");
  EXPECT_EQ(client_->GetPendingOutputSize(), 0);
  ASSERT_TRUE(RunUntil([&] { return received_.size() == 3; }));
  EXPECT_EQ(received_.back(), "|payload");
}

TEST_F(ChannelTest, WorksOverTls) {
  server_credentials_.tls = client_credentials_.tls = TestCertificate().Open();
  Connect();
  EXPECT_TRUE(RunUntil([&] { return received_.size() == 2; }));
}

TEST_F(ChannelTest, MovesATlsChannelToTheLoopOfItsService) {
  service_loop_ = SystemEventLoop::Create();
  server_credentials_.tls = client_credentials_.tls = TestCertificate().Open();
  bool is_service_loop_running = false;
  after_message_ = [&] { EXPECT_TRUE(is_service_loop_running); };
  Connect();
  for (int i = 0; i < 10000 && received_.size() < 2; ++i) {
    is_service_loop_running = i % 2 == 0;
    (is_service_loop_running ? service_loop_ : loop_)->RunUntil([] { return false; }, 1000);
  }
  ASSERT_THAT(received_, ElementsAre("first|payload", "second|"));
  EXPECT_EQ(accepted_->peer_name(), "client");
}

TEST_F(ChannelTest, RefusesAnotherSecret) {
  client_credentials_.cluster_secret = "other";
  Connect();
  ExpectRefusal("cluster_secret");
}

TEST_F(ChannelTest, RefusesAnotherNodeName) {
  Connect("other");
  ExpectRefusal("expected \"other\"");
}

TEST_F(ChannelTest, PauseStopsDeliveryBetweenMessages) {
  after_message_ = [&] { accepted_->PauseReading(); };
  Connect();
  ASSERT_TRUE(RunUntil([&] { return !received_.empty(); }));
  EXPECT_FALSE(loop_->RunUntil([&] { return received_.size() > 1; }, 20000));
  accepted_->ResumeReading();
  EXPECT_TRUE(RunUntil([&] { return received_.size() == 2; }));
}

TEST_F(ChannelTest, DestructionInAHandlerStopsDelivery) {
  after_message_ = [&] { accepted_.reset(); };
  Connect();
  ASSERT_TRUE(RunUntil([&] { return !close_reason_.ok(); }));
  EXPECT_THAT(received_, ElementsAre("first|payload"));
}

TEST_F(ChannelTest, ClosesAnUnauthenticatedPeerThatAnnouncesALargeFrame) {
  Connect();
  bool is_closed = false;
  std::unique_ptr<Connection> connection = loop_->Connect(server_->GetAddress());
  connection->Start({.on_data = [](std::string_view input) { return input.size(); },
                     .on_close = [&](Status) { is_closed = true; }});
  connection->Write(std::string("\0\0\1\0\0\0\0\0", 8));
  EXPECT_TRUE(loop_->RunUntil([&] { return is_closed; }, 4 * kMicrosecondsPerSecond));
}

}  // namespace
}  // namespace kintsugi::rpc
