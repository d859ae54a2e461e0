#pragma once

#include <google/protobuf/message_lite.h>

#include <cstdint>
#include <map>
#include <memory>
#include <string>
#include <string_view>

#include "common/config.h"
#include "common/function.h"
#include "io/event_loop.h"
#include "rpc/cluster_identity.h"

namespace kintsugi {
class TlsFiles;
}

namespace kintsugi::rpc {

// What a connection to a node's port is for.
enum class Service : uint8_t {
  kData = 1,
  kPeer,
  kCopy,
  kControl,
  kRaft,
  kSessions,
  kInit,
  kStandby
};

// Limit on a message plus its payload. A peer that exceeds it is disconnected.
constexpr size_t kMaxFrameSizeBytes = size_t{1} << 30;

// How this node identifies itself. Cheap to copy; all copies share `cluster`.
struct Credentials {
  // Loads the TLS files if config.node_tls is set.
  static Result<Credentials> FromConfig(const NodeConfig& config);

  std::string node_name;
  std::string cluster_secret;
  std::shared_ptr<TlsFiles> tls;  // Null for plain text.
  // A node without a cluster id adopts that of a node to which it connects.
  std::shared_ptr<ClusterIdentity> cluster = std::make_shared<ClusterIdentity>();
  // Whether it also adopts that of a node that connects to it. Otherwise it refuses that node.
  bool adopts_cluster_of_clients = true;
  std::string alternate_cluster_secret;  // Also accepted from clients, unless it is empty.
};

// Ordered protobuf messages between two nodes that have proved to each other that they know the
// cluster secret, and whose cluster ids do not differ. A channel never reconnects. It is used on
// one event loop, and may be destroyed at any time, in its own handlers too; no handler runs after
// that.
class Channel {
 public:
  struct Handlers {
    // `message` is the serialized protobuf. Both views are valid until the handler returns.
    Function<void(std::string_view message, std::string_view payload)> on_message;
    // Connecting, the handshake (5 s timeout) or the stream failed. Runs at most once, and last.
    // `reason` has the code 55000 if the peer belongs to another cluster.
    Function<void(Status reason)> on_close;
    // Optional. Runs after a flush that leaves no pending output.
    Callback on_drained;
    // Optional. Runs when the handshake of an outgoing channel succeeds.
    Callback on_open;
    // Optional. Runs every 100 ms while one frame keeps arriving. It must not destroy the channel.
    Callback on_slow_frame;
  };

  // Returns at once; messages are queued until the handshake succeeds. The handshake fails unless
  // the node at `address` is named `peer_name`.
  static std::unique_ptr<Channel> Connect(EventLoop& loop, const Credentials& credentials,
                                          const std::string& address, const std::string& peer_name,
                                          Service service, Handlers handlers);

  virtual ~Channel() = default;

  // Sets the handlers of an accepted channel. Called in the accept handler, and by a later owner.
  virtual void Start(Handlers handlers) = 0;
  // Serializes into the output buffer, which is flushed at the end of the iteration. `payload` is
  // raw bytes that travel beside the message. Discarded if the channel has closed.
  virtual void Send(const google::protobuf::MessageLite& message,
                    std::string_view payload = {}) = 0;
  // Send() for a message that is already serialized.
  virtual void SendSerialized(std::string_view message, std::string_view payload = {}) = 0;
  // The owner bounds this, and waits for on_drained.
  virtual size_t GetPendingOutputSize() const = 0;
  // See Connection. Has no effect before the handshake has succeeded.
  virtual void SetSendInterval(int64_t interval_us, PacingRole role) = 0;
  // While paused, on_message does not run and the peer sees backpressure.
  virtual void PauseReading() = 0;
  virtual void ResumeReading() = 0;

  // Whether the handshake has succeeded. If it never did, the peer received no message.
  virtual bool was_opened() const = 0;
  // Monotonic time at which bytes last arrived, even part of a message; 0 before that.
  virtual int64_t last_receive_time_us() const = 0;
  // See Connection::GetConnectDurationUs. Zero once the channel is closed.
  virtual int64_t GetConnectDurationUs() const = 0;
  virtual const std::string& peer_name() const = 0;
  virtual Service service() const = 0;
};

// Parses what on_message received. Returns false if it is malformed.
inline bool ParseMessage(std::string_view bytes, google::protobuf::MessageLite& message) {
  return message.ParseFromArray(bytes.data(), static_cast<int>(bytes.size()));
}

// A node's port. It authenticates connections, and hands each to the handler of its service.
class ChannelServer {
 public:
  using AcceptHandler = Function<void(std::unique_ptr<Channel>)>;

  ChannelServer(EventLoop& loop, Credentials credentials);
  ~ChannelServer();

  // A channel for a service without a handler is closed. With `loop`, the service's channels and
  // `on_accept` run on that loop. Call it before the server's loop runs.
  void SetHandler(Service service, AcceptHandler on_accept, EventLoop* loop = nullptr);
  Status Listen(const std::string& address);
  // The bound address. Requires a successful Listen().
  std::string GetAddress() const { return listener_->GetAddress(); }

 private:
  struct Handler {
    AcceptHandler on_accept;
    EventLoop* loop = nullptr;
  };

  void AcceptConnection(std::unique_ptr<Connection> connection);
  void DispatchChannel(std::unique_ptr<Channel> channel);

  EventLoop& loop_;
  Credentials credentials_;
  std::map<Service, Handler> handlers_;
  std::map<uint64_t, std::unique_ptr<Channel>> unauthenticated_channels_;  // In accept order.
  uint64_t accept_count_ = 0;
  std::unique_ptr<Listener> listener_;
};

}  // namespace kintsugi::rpc
