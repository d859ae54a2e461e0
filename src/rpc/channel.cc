// A frame is the message's size and the payload's size, each 4 bytes little-endian, followed by the
// message and the payload. handshake.proto specifies the first frames.
#include "rpc/channel.h"

#include <absl/base/internal/endian.h>

#include <array>

#include "common/crypto.h"
#include "common/log.h"
#include "common/version.h"
#include "io/bulk_connection.h"
#include "io/tls_files.h"
#include "rpc/handshake.pb.h"

namespace kintsugi::rpc {
namespace {

constexpr size_t kHeaderSizeBytes = 8;
constexpr size_t kNonceSizeBytes = 32;
constexpr size_t kMaxHandshakeFrameSizeBytes = 4096;
constexpr size_t kMaxUnauthenticatedChannelCount = 8192;
constexpr int64_t kSlowFrameIntervalUs = 100 * kMicrosecondsPerMillisecond;
constexpr int64_t kHandshakeTimeoutUs = 5 * kMicrosecondsPerSecond;

void AppendHeader(std::string& output, size_t message_size, size_t payload_size) {
  KINTSUGI_CHECK(message_size + payload_size <= UINT32_MAX);
  std::array<char, kHeaderSizeBytes> header;
  absl::little_endian::Store32(header.data(), message_size);
  absl::little_endian::Store32(header.data() + 4, payload_size);
  output.append(header.data(), header.size());
}

void AppendFrame(std::string& output, std::string_view message, std::string_view payload) {
  AppendHeader(output, message.size(), payload.size());
  output.append(message).append(payload);
}

// Without the header.
size_t ParseFrameSize(const char* header) {
  return size_t{absl::little_endian::Load32(header)} + absl::little_endian::Load32(header + 4);
}

// Returns how much the first frame of `input` lacks, or else its header, and at least 1.
size_t CountMissingBytes(std::string_view input) {
  const size_t size =
      kHeaderSizeBytes + (input.size() < kHeaderSizeBytes ? 0 : ParseFrameSize(input.data()));
  return size > input.size() ? size - input.size() : 1;
}

class FramedChannel final : public Channel {
 public:
  // Runs once, when the peer of an accepted channel is authenticated or has failed. It must destroy
  // the channel, or call SendWelcome() or TransferTo().
  using HandshakeHandler = Function<void(const Status&)>;

  FramedChannel(EventLoop& loop, Credentials credentials, std::unique_ptr<Connection> connection)
      : loop_(loop),
        credentials_(std::move(credentials)),
        connection_(std::move(connection)),
        handshake_timer_(loop) {}
  ~FramedChannel() override { shared_->is_destroyed = true; }

  void StartClient(std::string peer_name, Service service, Handlers handlers) {
    peer_name_ = std::move(peer_name);
    service_ = service;
    shared_->handlers = std::move(handlers);
    state_ = State::kAwaitingChallenge;
    StartConnection(TlsRole::kClient);
  }

  void StartServer(HandshakeHandler on_handshake) {
    on_handshake_ = std::move(on_handshake);
    state_ = State::kAwaitingHello;
    StartConnection(TlsRole::kServer);
    handshake::Challenge challenge;
    challenge.set_min_version(GetSupportedVersions().min);
    challenge.set_max_version(GetSupportedVersions().max);
    challenge.set_nonce(GenerateNonce());
    transcript_ = challenge.SerializeAsString();
    AppendFrame(connection_->GetOutputBuffer(), transcript_, {});
  }

  void SendWelcome() {
    handshake::Welcome welcome;
    welcome.set_cluster_id(credentials_.cluster->id());
    const std::string serialized = welcome.SerializeAsString();
    transcript_ += serialized;
    AppendFrame(connection_->GetOutputBuffer(), serialized, ComputeProof("server"));
    Open();
  }

  // Finishes the handshake on `target`, where `on_accept` gets this channel's replacement. The
  // connection is idle, because the peer waits for the welcome. Call it outside all handlers.
  void TransferTo(EventLoop& target, ChannelServer::AcceptHandler& on_accept) {
    if (state_ == State::kClosed) return;
    loop_.TransferConnection(
        std::move(connection_), target,
        [&target, &on_accept, credentials = credentials_, transcript = transcript_,
         peer_cluster_id = peer_cluster_id_, peer_name = peer_name_,
         service = service_](std::unique_ptr<Connection> connection) {
          auto channel =
              std::make_unique<FramedChannel>(target, credentials, std::move(connection));
          channel->transcript_ = transcript;
          channel->peer_name_ = peer_name;
          channel->peer_cluster_id_ = peer_cluster_id;
          channel->service_ = service;
          channel->StartReading();
          channel->SendWelcome();
          on_accept(std::move(channel));
        });
  }

  void Start(Handlers handlers) override { shared_->handlers = std::move(handlers); }

  void Send(const google::protobuf::MessageLite& message, std::string_view payload) override {
    if (state_ == State::kClosed) return;
    std::string& output = GetOutputBuffer();
    const size_t message_size = message.ByteSizeLong();
    AppendHeader(output, message_size, payload.size());
    const size_t offset = output.size();
    output.resize(offset + message_size);
    message.SerializeWithCachedSizesToArray(reinterpret_cast<uint8_t*>(output.data() + offset));
    BulkConnection* bulk_connection = payload.empty() ? nullptr : GetBulkConnection();
    if (bulk_connection != nullptr) return bulk_connection->WriteDirectly(payload);
    output.append(payload);
  }

  void SendSerialized(std::string_view message, std::string_view payload) override {
    if (state_ != State::kClosed) AppendFrame(GetOutputBuffer(), message, payload);
  }

  size_t GetPendingOutputSize() const override {
    return state_ == State::kOpen ? connection_->GetPendingOutputSize() : queued_output_.size();
  }

  void SetSendInterval(int64_t interval_us, PacingRole role) override {
    if (state_ == State::kOpen) connection_->SetSendInterval(interval_us, role);
  }

  void PauseReading() override {
    is_paused_ = true;
    if (state_ == State::kOpen) connection_->PauseReading();
  }

  void ResumeReading() override {
    is_paused_ = false;
    if (state_ == State::kOpen) connection_->ResumeReading();
  }

  bool was_opened() const override { return was_opened_; }
  int64_t last_receive_time_us() const override { return last_receive_time_us_; }
  int64_t GetConnectDurationUs() const override {
    return connection_ == nullptr ? 0 : connection_->GetConnectDurationUs();
  }
  const std::string& peer_name() const override { return peer_name_; }
  Service service() const override { return service_; }

 private:
  enum class State {
    kAwaitingChallenge,
    kAwaitingHello,
    kAwaitingWelcome,
    kAuthenticated,
    kOpen,
    kClosed
  };

  // The connection's handlers hold this, so it survives a handler that destroys the channel.
  struct Shared {
    Handlers handlers;
    bool is_destroyed = false;
  };

  std::string& GetOutputBuffer() {
    return state_ == State::kOpen ? connection_->GetOutputBuffer() : queued_output_;
  }

  // Null unless the channel is open and copies a shard. Other channels batch their messages, and
  // take each received byte as a sign of life.
  BulkConnection* GetBulkConnection() const {
    if (service_ != Service::kCopy || state_ != State::kOpen) return nullptr;
    return dynamic_cast<BulkConnection*>(connection_.get());
  }

  std::string GenerateNonce() {
    std::string nonce(kNonceSizeBytes, '\0');
    loop_.FillSecureRandom(nonce);
    return nonce;
  }

  // With TLS, the binding keeps the holder of another certificate from relaying a proof.
  std::string ComputeProof(const char* side) const {
    return ComputeHmacSha256(credentials_.cluster_secret,
                             side + transcript_ + connection_->GetTlsBinding());
  }

  // Afterwards `cluster_secret` is the secret that the client has used, for the server's proof.
  bool VerifyClientProof(std::string_view proof) {
    if (AreSecretsEqual(proof, ComputeProof("client"))) return true;
    if (credentials_.alternate_cluster_secret.empty()) return false;
    std::swap(credentials_.cluster_secret, credentials_.alternate_cluster_secret);
    return AreSecretsEqual(proof, ComputeProof("client"));
  }

  void StartConnection(TlsRole role) {
    if (credentials_.tls) connection_->StartTls(credentials_.tls->GetContext(), role);
    StartReading();
    handshake_timer_.Start(kHandshakeTimeoutUs,
                           [this] { Close(MakeFailure("the handshake timed out")); });
  }

  void StartReading() {
    connection_->Start({
        .on_data = [this, shared = shared_](auto input) { return ConsumeFrames(*shared, input); },
        .on_close = [this](Status reason) { Close(reason); },
        .on_drained =
            [this, shared = shared_] {
              if (state_ == State::kOpen && shared->handlers.on_drained) {
                shared->handlers.on_drained();
              }
            },
    });
  }

  Status MakeFailure(std::string_view reason) const {
    return MakeError(sqlstate::kConnectionFailure, "channel with {} failed: {}",
                     connection_->GetPeerAddress(), reason);
  }

  Status MakeForeignPeerError() const {
    return MakeError(sqlstate::kObjectNotInPrerequisiteState,
                     "{} belongs to cluster {:016x}, and {} to cluster {:016x}", peer_name_,
                     peer_cluster_id_, credentials_.node_name, credentials_.cluster->id());
  }

  size_t ConsumeFrames(Shared& shared, std::string_view input) {
    // This node's cluster id may be newer than the handshake.
    if (state_ == State::kOpen && credentials_.cluster->IsForeign(peer_cluster_id_)) {
      Close(MakeForeignPeerError());
      return 0;
    }
    last_receive_time_us_ = loop_.GetMonotonicTimeUs();
    size_t offset = 0;
    while (input.size() - offset >= kHeaderSizeBytes) {
      const bool is_open = state_ == State::kOpen;
      if (state_ == State::kClosed || (is_open && is_paused_)) break;
      const size_t message_size = absl::little_endian::Load32(input.data() + offset);
      const size_t frame_size = ParseFrameSize(input.data() + offset);
      if (frame_size > (is_open ? kMaxFrameSizeBytes : kMaxHandshakeFrameSizeBytes)) {
        Close(MakeFailure(fmt::format("a frame of {} bytes exceeds the limit", frame_size)));
        break;
      }
      if (input.size() - offset - kHeaderSizeBytes < frame_size) {
        if (is_open) ReportPartialFrame(shared);
        break;
      }
      partial_frame_time_us_ = 0;
      const std::string_view frame = input.substr(offset + kHeaderSizeBytes, frame_size);
      offset += kHeaderSizeBytes + frame_size;
      if (is_open) {
        has_received_payload_ |= frame_size != message_size;
        shared.handlers.on_message(frame.substr(0, message_size), frame.substr(message_size));
      } else {
        AdvanceHandshake(frame.substr(0, message_size), frame.substr(message_size));
      }
      if (shared.is_destroyed) break;
    }
    if (shared.is_destroyed) return offset;
    // Small frames are received many at a time.
    if (BulkConnection* bulk_connection = has_received_payload_ ? GetBulkConnection() : nullptr) {
      bulk_connection->AwaitInput(CountMissingBytes(input.substr(offset)));
    }
    return offset;
  }

  void ReportPartialFrame(Shared& shared) {
    if (partial_frame_time_us_ == 0) partial_frame_time_us_ = last_receive_time_us_;
    if (last_receive_time_us_ - partial_frame_time_us_ < kSlowFrameIntervalUs) return;
    partial_frame_time_us_ = last_receive_time_us_;
    if (shared.handlers.on_slow_frame) shared.handlers.on_slow_frame();
  }

  void AdvanceHandshake(std::string_view message, std::string_view proof) {
    Status status;
    if (state_ == State::kAwaitingChallenge) {
      status = HandleChallenge(message);
      if (status.ok()) return;
    } else if (state_ == State::kAwaitingHello) {
      status = HandleHello(message, proof);
      if (status.ok()) return std::exchange(on_handshake_, nullptr)(status);
    } else {
      status = state_ == State::kAwaitingWelcome ? HandleWelcome(message, proof)
                                                 : MakeFailure("a message precedes the welcome");
    }
    status.ok() ? Open() : Close(status);
  }

  Status HandleChallenge(std::string_view message) {
    handshake::Challenge challenge;
    if (!ParseMessage(message, challenge)) return MakeFailure("malformed challenge");
    const VersionRange peer_versions{challenge.min_version(),
                                     std::max(challenge.min_version(), challenge.max_version())};
    if (!peer_versions.Overlaps(GetSupportedVersions())) {
      const std::string reason = fmt::format("version 0.{} cannot serve beside this node's 0.{}",
                                             peer_versions.max, GetSupportedVersions().max);
      LOG_WARNING("node has an incompatible version", "peer", peer_name_, "reason", reason);
      return MakeFailure(reason);
    }
    handshake::Hello hello;
    hello.set_client_name(credentials_.node_name);
    hello.set_server_name(peer_name_);
    hello.set_service(static_cast<uint32_t>(service_));
    hello.set_cluster_id(credentials_.cluster->id());
    hello.set_nonce(GenerateNonce());
    const std::string serialized = hello.SerializeAsString();
    transcript_ = std::string(message) + serialized;
    AppendFrame(connection_->GetOutputBuffer(), serialized, ComputeProof("client"));
    state_ = State::kAwaitingWelcome;
    return {};
  }

  Status HandleHello(std::string_view message, std::string_view proof) {
    transcript_.append(message);
    handshake::Hello hello;
    handshake::Welcome welcome;
    if (!VerifyClientProof(proof) || !ParseMessage(message, hello)) {
      welcome.set_refusal("the nodes' cluster_secret differs");
    } else if (hello.server_name() != credentials_.node_name) {
      welcome.set_refusal(fmt::format("the node is \"{}\", expected \"{}\"", credentials_.node_name,
                                      hello.server_name()));
    } else {
      peer_name_ = hello.client_name();
      peer_cluster_id_ = hello.cluster_id();
      welcome.set_refusal(AdmitClientCluster());
      welcome.set_cluster_id(credentials_.cluster->id());
    }
    if (!welcome.refusal().empty()) {
      AppendFrame(connection_->GetOutputBuffer(), welcome.SerializeAsString(), {});
      const std::string address = connection_->GetPeerAddress();
      LOG_WARNING("node connection refused", "host", address.substr(0, address.rfind(':')),
                  "reason", welcome.refusal());
      return MakeFailure(welcome.refusal());
    }
    service_ = static_cast<Service>(hello.service());
    state_ = State::kAuthenticated;
    return {};
  }

  // Returns the refusal, or "" if the client's cluster id is acceptable.
  std::string AdmitClientCluster() {
    ClusterIdentity& cluster = *credentials_.cluster;
    if (!credentials_.adopts_cluster_of_clients && cluster.id() == 0) {
      return fmt::format("{} has not joined a cluster yet", credentials_.node_name);
    }
    return cluster.Adopt(peer_cluster_id_) ? "" : MakeForeignPeerError().error().message;
  }

  Status HandleWelcome(std::string_view message, std::string_view proof) {
    handshake::Welcome welcome;
    if (!ParseMessage(message, welcome)) return MakeFailure("malformed welcome");
    peer_cluster_id_ = welcome.cluster_id();
    if (credentials_.cluster->IsForeign(peer_cluster_id_)) return MakeForeignPeerError();
    if (!welcome.refusal().empty()) {
      LOG_WARNING("node refused the connection", "peer", peer_name_, "reason", welcome.refusal());
      return MakeFailure(welcome.refusal());
    }
    transcript_.append(message);
    if (!AreSecretsEqual(proof, ComputeProof("server"))) {
      return MakeFailure("the peer does not know cluster_secret");
    }
    return credentials_.cluster->Adopt(peer_cluster_id_) ? Status() : MakeForeignPeerError();
  }

  void Open() {
    state_ = State::kOpen;
    was_opened_ = true;
    handshake_timer_.Cancel();
    transcript_ = {};
    auto* socket = dynamic_cast<BulkConnection*>(connection_.get());
    if (socket != nullptr && service_ != Service::kCopy) socket->EnableDelayedAcks();
    if (!queued_output_.empty()) connection_->Write(std::exchange(queued_output_, {}));
    if (is_paused_) connection_->PauseReading();
    if (shared_->handlers.on_open) shared_->handlers.on_open();
  }

  void Close(const Status& reason) {
    state_ = State::kClosed;
    handshake_timer_.Cancel();
    connection_.reset();
    queued_output_ = {};
    if (on_handshake_) return std::exchange(on_handshake_, nullptr)(reason);
    if (auto on_close = std::exchange(shared_->handlers.on_close, nullptr)) on_close(reason);
  }

  EventLoop& loop_;
  Credentials credentials_;
  std::shared_ptr<Shared> shared_ = std::make_shared<Shared>();
  std::unique_ptr<Connection> connection_;  // Null once closed.
  State state_ = State::kClosed;
  Timer handshake_timer_;
  HandshakeHandler on_handshake_;
  std::string transcript_;
  std::string queued_output_;
  std::string peer_name_;
  uint64_t peer_cluster_id_ = 0;  // As of the handshake.
  Service service_ = Service::kData;
  int64_t last_receive_time_us_ = 0;
  int64_t partial_frame_time_us_ = 0;  // Of its first bytes or its last report, or zero.
  bool was_opened_ = false;
  bool has_received_payload_ = false;
  bool is_paused_ = false;
};

}  // namespace

Result<Credentials> Credentials::FromConfig(const NodeConfig& config) {
  Credentials credentials{config.name, config.cluster_secret, nullptr};
  credentials.alternate_cluster_secret = config.alternate_cluster_secret;
  if (config.node_tls) {
    ASSIGN_OR_RETURN(credentials.tls, TlsFiles::Open(config.tls_certificate_file,
                                                     config.tls_key_file, config.tls_ca_file));
  }
  return credentials;
}

std::unique_ptr<Channel> Channel::Connect(EventLoop& loop, const Credentials& credentials,
                                          const std::string& address, const std::string& peer_name,
                                          Service service, Handlers handlers) {
  auto channel = std::make_unique<FramedChannel>(loop, credentials, loop.Connect(address));
  channel->StartClient(peer_name, service, std::move(handlers));
  return channel;
}

ChannelServer::ChannelServer(EventLoop& loop, Credentials credentials)
    : loop_(loop), credentials_(std::move(credentials)) {}

ChannelServer::~ChannelServer() = default;

void ChannelServer::SetHandler(Service service, AcceptHandler on_accept, EventLoop* loop) {
  handlers_[service] = {std::move(on_accept), loop};
}

Status ChannelServer::Listen(const std::string& address) {
  auto on_accept = [this](auto connection) { AcceptConnection(std::move(connection)); };
  ASSIGN_OR_RETURN(listener_, loop_.Listen(address, on_accept));
  return {};
}

void ChannelServer::AcceptConnection(std::unique_ptr<Connection> connection) {
  if (unauthenticated_channels_.size() >= kMaxUnauthenticatedChannelCount) {
    unauthenticated_channels_.erase(unauthenticated_channels_.begin());
  }
  const uint64_t id = ++accept_count_;
  auto channel = std::make_unique<FramedChannel>(loop_, credentials_, std::move(connection));
  channel->StartServer([this, id](const Status& status) {
    std::unique_ptr<Channel> accepted = std::move(unauthenticated_channels_.extract(id).mapped());
    if (status.ok()) DispatchChannel(std::move(accepted));
  });
  unauthenticated_channels_[id] = std::move(channel);
}

void ChannelServer::DispatchChannel(std::unique_ptr<Channel> channel) {
  auto& framed = static_cast<FramedChannel&>(*channel);
  const auto found = handlers_.find(channel->service());
  if (found != handlers_.end() && found->second.loop != nullptr) {
    return loop_.Defer([&framed, &handler = found->second, owner = std::move(channel)] {
      framed.TransferTo(*handler.loop, handler.on_accept);
    });
  }
  framed.SendWelcome();
  if (found != handlers_.end()) found->second.on_accept(std::move(channel));
}

}  // namespace kintsugi::rpc
