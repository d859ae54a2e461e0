#include <gtest/gtest.h>

#include <thread>

#include "io/system_event_loop.h"
#include "unit/io/test_certificate.h"

namespace kintsugi {
namespace {

constexpr int64_t kTimeoutUs = 20 * kMicrosecondsPerSecond;
constexpr int64_t kQuietPeriodUs = 30 * kMicrosecondsPerMillisecond;

// One end of a connection, which records what it receives.
struct Endpoint {
  void Start() {
    connection->Start({.on_data = [this](std::string_view input) { return Consume(input); },
                       .on_close = [this](Status reason) { close_reason = std::move(reason); },
                       .on_drained = [this] { ++drain_count; }});
  }
  size_t Consume(std::string_view input) {
    if (on_data) return on_data(input);
    received.append(input);
    return input.size();
  }

  std::unique_ptr<Connection> connection;
  Function<size_t(std::string_view)> on_data;
  std::string received;
  Status close_reason;
  int drain_count = 0;
};

class ConnectionTest : public testing::TestWithParam<IoBackend> {
 protected:
  void SetUp() override {
    auto loop = SystemEventLoop::Create({.backend = GetParam()});
    ASSERT_TRUE(loop.ok()) << loop.status().ToString();
    loop_ = *std::move(loop);
    listener_ = *loop_->Listen("127.0.0.1:0", [this](auto connection) {
      server_.connection = std::move(connection);
      server_.Start();
    });
    client_.connection = loop_->Connect(listener_->GetAddress());
    client_.Start();
    ASSERT_TRUE(RunUntil([this] { return server_.connection != nullptr; }));
  }

  // The timeout restarts while bytes arrive, since a sanitizer needs seconds of CPU time for many.
  bool RunUntil(Function<bool()> condition) {
    const auto count_bytes = [this] { return client_.received.size() + server_.received.size(); };
    while (!condition()) {
      const size_t byte_count = count_bytes();
      if (!loop_->RunUntil([&] { return condition() || count_bytes() != byte_count; }, kTimeoutUs))
        return false;
    }
    return true;
  }
  void RunBriefly() {
    loop_->RunUntil([] { return false; }, kQuietPeriodUs);
  }
  std::string GenerateBytes(size_t size) {
    std::string bytes(size, '\0');
    loop_->FillSecureRandom(bytes);
    return bytes;
  }

  std::unique_ptr<SystemEventLoop> loop_;
  std::unique_ptr<Listener> listener_;
  Endpoint client_;
  Endpoint server_;
};

TEST_P(ConnectionTest, DeliversMoreThanTheSocketBuffersInBothDirections) {
  const std::string bytes = GenerateBytes(40 << 20);
  client_.connection->Write(bytes);
  server_.connection->Write(bytes);
  ASSERT_TRUE(RunUntil([&] {
    return server_.received.size() == bytes.size() && client_.received.size() == bytes.size() &&
           client_.drain_count > 0;
  }));
  EXPECT_TRUE(server_.received == bytes && client_.received == bytes);
  EXPECT_EQ(client_.drain_count, 1);
  EXPECT_EQ(client_.connection->GetPendingOutputSize(), 0);
}

TEST_P(ConnectionTest, DelayedOutputIsSentAfterInputOrAtTheClose) {
  server_.connection->SetSendInterval(100 * kTimeoutUs, PacingRole::kResponder);
  server_.connection->Write("a");
  ASSERT_TRUE(RunUntil([&] { return client_.received == "a"; }));
  server_.connection->Write("b");
  RunBriefly();
  EXPECT_EQ(client_.received, "a");
  client_.connection->Write("request");
  ASSERT_TRUE(RunUntil([&] { return client_.received == "ab"; }));
  server_.connection->Write("c");
  RunBriefly();
  server_.connection = nullptr;
  EXPECT_TRUE(RunUntil([&] { return client_.received == "abc"; }));
}

TEST_P(ConnectionTest, DelayedOutputIsSentAfterTheInterval) {
  client_.connection->SetSendInterval(kQuietPeriodUs, PacingRole::kRequester);
  client_.connection->Write("a");
  ASSERT_TRUE(RunUntil([&] { return server_.received == "a"; }));
  client_.connection->Write("b");
  EXPECT_TRUE(RunUntil([&] { return server_.received == "ab"; }));
}

TEST_P(ConnectionTest, OffersUnconsumedInputAgain) {
  std::vector<std::string> offers;
  server_.on_data = [&](std::string_view input) {
    offers.emplace_back(input);
    return size_t{2};
  };
  client_.connection->Write("abc");
  ASSERT_TRUE(RunUntil([&] { return offers.size() == 1; }));
  client_.connection->Write("de");
  ASSERT_TRUE(RunUntil([&] { return offers.size() == 2; }));
  EXPECT_EQ(offers[1], "cde");
}

TEST_P(ConnectionTest, PausedReaderAppliesBackpressureAndLosesNothing) {
  const std::string bytes = GenerateBytes(64 << 20);
  server_.connection->PauseReading();
  client_.connection->Write(bytes);
  for (int i = 0; i < 5; ++i) RunBriefly();
  EXPECT_TRUE(server_.received.empty());
  EXPECT_GT(client_.connection->GetPendingOutputSize(), 0);
  server_.connection->ResumeReading();
  ASSERT_TRUE(RunUntil([&] { return server_.received.size() == bytes.size(); }));
  EXPECT_TRUE(server_.received == bytes);
}

TEST_P(ConnectionTest, DeliversAllInputBeforeTheCloseWhenPausingAfterEachByte) {
  server_.on_data = [&](std::string_view input) {
    server_.received += input[0];
    server_.connection->PauseReading();
    loop_->Post([&] { server_.connection->ResumeReading(); });
    return size_t{1};
  };
  RunBriefly();
  client_.connection->Write("goodbye");
  client_.connection.reset();
  ASSERT_TRUE(RunUntil([&] { return !server_.close_reason.ok(); }));
  EXPECT_EQ(server_.received, "goodbye");
  EXPECT_TRUE(client_.close_reason.ok());
}

TEST_P(ConnectionTest, CanBeDestroyedInItsOwnHandler) {
  server_.on_data = [&](std::string_view input) {
    server_.connection->Write("error");
    server_.connection.reset();
    server_.received = input;
    return input.size();
  };
  client_.connection->Write("request");
  ASSERT_TRUE(RunUntil([&] { return !client_.close_reason.ok(); }));
  EXPECT_EQ(server_.received, "request");
  EXPECT_EQ(client_.received, "error");
}

TEST_P(ConnectionTest, ReportsARefusedConnect) {
  const std::string address = listener_->GetAddress();
  listener_.reset();
  Endpoint endpoint{.connection = loop_->Connect(address)};
  endpoint.Start();
  ASSERT_TRUE(RunUntil([&] { return !endpoint.close_reason.ok(); }));
  EXPECT_TRUE(endpoint.close_reason.HasCode(sqlstate::kConnectionFailure));
}

TEST_P(ConnectionTest, ResolvesHostNames) {
  const std::string address = listener_->GetAddress();
  Endpoint endpoint{.connection = loop_->Connect("localhost" + address.substr(address.find(':')))};
  endpoint.Start();
  endpoint.connection->Write("queued");
  EXPECT_TRUE(RunUntil([&] { return server_.received == "queued"; }));
}

TEST_P(ConnectionTest, UpgradesToTlsAfterPlainText) {
  const TestCertificate certificate;
  const std::string bytes = GenerateBytes(1 << 20);
  bool is_upgraded = false;
  server_.on_data = [&](std::string_view input) {
    if (std::exchange(is_upgraded, true)) {
      server_.connection->Write(input);
      return input.size();
    }
    server_.connection->StartTls(certificate.Load(), TlsRole::kServer);
    return size_t{1};
  };
  client_.connection->Write("S");
  client_.connection->StartTls(certificate.Load(), TlsRole::kClient);
  client_.connection->Write(bytes);
  ASSERT_TRUE(RunUntil([&] { return client_.received.size() == bytes.size(); }));
  EXPECT_TRUE(client_.received == bytes);
}

TEST_P(ConnectionTest, RefusesACertificateOfAnotherAuthority) {
  server_.connection->StartTls(TestCertificate().Load(), TlsRole::kServer);
  client_.connection->StartTls(TestCertificate().Load(), TlsRole::kClient);
  client_.connection->Write("secret");
  ASSERT_TRUE(RunUntil([&] { return !client_.close_reason.ok() && !server_.close_reason.ok(); }));
  EXPECT_EQ(server_.received, "");
}

TEST_P(ConnectionTest, TransfersAConnectionToAnotherThread) {
  std::unique_ptr<SystemEventLoop> other_loop = *SystemEventLoop::Create({.backend = GetParam()});
  std::thread thread([&] { other_loop->Run(); });
  auto listener = *loop_->Listen("127.0.0.1:0", [&](auto connection) {
    loop_->TransferConnection(std::move(connection), *other_loop,
                              [](auto transferred) { transferred->Write("hello"); });
  });
  Endpoint endpoint{.connection = loop_->Connect(listener->GetAddress())};
  endpoint.Start();
  EXPECT_TRUE(RunUntil([&] { return endpoint.received == "hello"; }));
  other_loop->Stop();
  thread.join();
}

// Some kernels and container runtimes forbid io_uring.
std::vector<IoBackend> ListAvailableBackends() {
  if (!SystemEventLoop::Create({.backend = IoBackend::kIoUring}).ok()) return {IoBackend::kEpoll};
  return {IoBackend::kEpoll, IoBackend::kIoUring};
}

INSTANTIATE_TEST_SUITE_P(Backends, ConnectionTest, testing::ValuesIn(ListAvailableBackends()),
                         [](const auto& info) {
                           return info.param == IoBackend::kEpoll ? "Epoll" : "IoUring";
                         });

}  // namespace
}  // namespace kintsugi
