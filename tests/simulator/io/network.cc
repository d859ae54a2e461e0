#include "simulator/io/network.h"

#include <deque>

#include "simulator/io/process.h"

namespace kintsugi::simulator {
namespace {

constexpr size_t kWindowBytes = 256 << 10;
constexpr int64_t kMinRetransmissionDelayUs = 20 * kMicrosecondsPerMillisecond;
constexpr int64_t kMaxRetransmissionDelayUs = 800 * kMicrosecondsPerMillisecond;

std::string ParseHost(const std::string& address) { return address.substr(0, address.rfind(':')); }

}  // namespace

// One end of a connection. It outlives its Connection while it has packets to deliver.
class Socket : public std::enable_shared_from_this<Socket> {
 public:
  enum class PacketKind { kConnect, kData, kClose };

  Socket(Network* network, SimulatedEventLoop* loop, std::string peer_address)
      : network_(network),
        loop_(loop),
        host_(loop->process().host()),
        peer_address_(std::move(peer_address)),
        peer_host_(ParseHost(peer_address_)) {}

  void Send(PacketKind kind, std::string bytes = {}) {
    packets_.push_back(
        {kind, std::move(bytes), GetNowUs() + network_->DrawLatencyUs(host_, peer_host_)});
    if (packets_.size() == 1) ScheduleDelivery(packets_.front().arrival_time_us - GetNowUs());
  }

  // The application, or its process, is done with this end.
  void Close(bool is_silent) {
    if (loop_ == nullptr) return;
    loop_ = nullptr;
    if (is_silent) {
      for (Packet& packet : packets_) packet.is_lost = true;
    } else {
      Send(PacketKind::kClose);
    }
  }

  void Flush() {
    is_flush_scheduled_ = false;
    if (loop_ == nullptr) return;
    if (is_peer_closed_) output_.clear();
    size_t size = std::min(output_.size(), kWindowBytes - unread_sent_bytes_);
    if (size == 0) return;
    unread_sent_bytes_ += size;
    Random& random = network_->scheduler_->random();
    const size_t first_size = random.DrawPercent(5) ? random.DrawBetween(1, size) : size;
    Send(PacketKind::kData, output_.substr(0, first_size));
    if (first_size < size) Send(PacketKind::kData, output_.substr(first_size, size - first_size));
    output_.erase(0, size);
    if (output_.empty() && handlers_ && handlers_->on_drained) {
      const auto handlers = handlers_;
      handlers->on_drained();
    }
  }

  void ScheduleFlush() {
    if (loop_ == nullptr || std::exchange(is_flush_scheduled_, true)) return;
    loop_->ScheduleFlush([self = shared_from_this()] { self->Flush(); });
  }

  void ScheduleRead() {
    if (loop_ == nullptr || !handlers_ || std::exchange(is_read_scheduled_, true)) return;
    loop_->Post([self = shared_from_this()] { self->Read(); });
  }

  void ReceiveClose() {
    is_peer_closed_ = true;
    ScheduleRead();
  }

 private:
  friend class Network;
  friend class SimulatedConnection;

  struct Packet {
    PacketKind kind;
    std::string bytes;
    int64_t arrival_time_us;
    bool is_lost = false;
  };

  int64_t GetNowUs() const { return network_->scheduler_->now_us(); }

  void ScheduleDelivery(int64_t delay_us) {
    network_->scheduler_->Schedule(delay_us,
                                   [self = shared_from_this()] { self->DeliverPacket(); });
  }

  void DeliverPacket() {
    const bool is_handshake = packets_.front().kind == PacketKind::kConnect;
    if (!packets_.front().is_lost &&
        (!network_->CanDeliver(host_, peer_host_) || network_->DrawLoss(host_, peer_host_) ||
         (is_handshake && !network_->CanDeliver(peer_host_, host_)))) {
      ScheduleDelivery(retransmission_delay_us_);
      retransmission_delay_us_ = std::min(2 * retransmission_delay_us_, kMaxRetransmissionDelayUs);
      return;
    }
    retransmission_delay_us_ = kMinRetransmissionDelayUs;
    const Packet packet = std::move(packets_.front());
    packets_.pop_front();
    if (!packets_.empty()) ScheduleDelivery(packets_.front().arrival_time_us - GetNowUs());
    if (packet.is_lost) return;
    if (is_handshake) peer_ = network_->Accept(shared_from_this());
    const std::shared_ptr<Socket> peer = peer_.lock();
    if (!peer || peer->loop_ == nullptr) {
      // The reset must not overtake the data that the peer sent before it closed.
      if (!peer || peer->packets_.empty()) ReceiveClose();
    } else if (packet.kind == PacketKind::kClose) {
      peer->ReceiveClose();
    } else if (packet.kind == PacketKind::kData && !peer->is_peer_closed_) {
      network_->scheduler_->AddToTrace(packet.bytes.size());
      peer->received_ += packet.bytes;
      peer->ScheduleRead();
    }
  }

  void Read() {
    is_read_scheduled_ = false;
    const auto handlers = handlers_;
    if (loop_ == nullptr || !handlers) return;
    if (!is_paused_) {
      if (const auto peer = peer_.lock()) {
        peer->unread_sent_bytes_ -= received_.size();
        if (!peer->output_.empty()) peer->ScheduleFlush();
      }
      const bool has_update = !received_.empty() || std::exchange(was_resumed_, false);
      input_ += std::exchange(received_, {});
      if (has_update && !input_.empty()) input_.erase(0, handlers->on_data(input_));
    }
    if (loop_ == nullptr || !is_peer_closed_) return;
    handlers_.reset();
    if (handlers->on_close) {
      handlers->on_close(
          MakeError(sqlstate::kConnectionFailure, "connection to {} closed", peer_address_));
    }
  }

  Network* network_;
  SimulatedEventLoop* loop_;  // Null once closed.
  const std::string host_;
  const std::string peer_address_;
  const std::string peer_host_;
  std::weak_ptr<Socket> peer_;
  // Shared, so that a handler may destroy its connection.
  std::shared_ptr<Connection::Handlers> handlers_;

  std::string output_;
  std::deque<Packet> packets_;
  size_t unread_sent_bytes_ = 0;
  int64_t retransmission_delay_us_ = kMinRetransmissionDelayUs;
  std::string received_;  // The kernel's buffer.
  std::string input_;
  bool is_paused_ = false;
  bool was_resumed_ = false;
  bool is_peer_closed_ = false;
  bool is_flush_scheduled_ = false;
  bool is_read_scheduled_ = false;
};

class SimulatedConnection : public Connection {
 public:
  explicit SimulatedConnection(std::shared_ptr<Socket> socket) : socket_(std::move(socket)) {}
  ~SimulatedConnection() override {
    socket_->handlers_.reset();
    socket_->Flush();
    socket_->Close(/*is_silent=*/false);
  }

  Socket& socket() { return *socket_; }

  void Start(Handlers handlers) override {
    socket_->handlers_ = std::make_shared<Handlers>(std::move(handlers));
    socket_->ScheduleRead();
  }
  std::string& GetOutputBuffer() override {
    socket_->ScheduleFlush();
    return socket_->output_;
  }
  size_t GetPendingOutputSize() const override { return socket_->output_.size(); }
  void PauseReading() override { socket_->is_paused_ = true; }
  void ResumeReading() override {
    if (!std::exchange(socket_->is_paused_, false)) return;
    socket_->was_resumed_ = true;
    socket_->ScheduleRead();
  }
  void StartTls(std::shared_ptr<const TlsContext>, TlsRole) override {
    FailCheck("simulated nodes are configured without TLS", __FILE__, __LINE__);
  }
  std::string GetPeerAddress() const override { return socket_->peer_address_; }

 private:
  std::shared_ptr<Socket> socket_;
};

class SimulatedListener : public Listener {
 public:
  SimulatedListener(Network* network, std::string address)
      : network_(network), address_(std::move(address)), acceptor_(network->acceptors_[address_]) {}
  ~SimulatedListener() override {
    if (!acceptor_.expired()) network_->acceptors_.erase(address_);
  }

  std::string GetAddress() const override { return address_; }

 private:
  Network* network_;
  std::string address_;
  std::weak_ptr<Network::Acceptor> acceptor_;
};

Result<std::unique_ptr<Listener>> Network::Listen(SimulatedEventLoop& loop,
                                                  const std::string& address,
                                                  EventLoop::AcceptHandler on_accept) {
  if (!loop.process().is_alive() || acceptors_.contains(address)) {
    return MakeError(sqlstate::kConnectionFailure, "cannot listen on {}", address);
  }
  acceptors_[address] = std::make_shared<Acceptor>(Acceptor{&loop, std::move(on_accept)});
  return std::make_unique<SimulatedListener>(this, address);
}

std::shared_ptr<Socket> Network::CreateSocket(SimulatedEventLoop& loop, std::string peer_address) {
  auto socket = std::make_shared<Socket>(this, &loop, std::move(peer_address));
  auto& sockets = sockets_by_host_[socket->host_];
  std::erase_if(sockets, [](const auto& other) { return other.expired(); });
  sockets.push_back(socket);
  return socket;
}

std::unique_ptr<Connection> Network::Connect(SimulatedEventLoop& loop, const std::string& address) {
  const std::shared_ptr<Socket> socket = CreateSocket(loop, address);
  if (loop.process().is_alive()) {
    socket->Send(Socket::PacketKind::kConnect);
  } else {
    socket->Close(/*is_silent=*/true);
  }
  return std::make_unique<SimulatedConnection>(socket);
}

std::shared_ptr<Socket> Network::Accept(const std::shared_ptr<Socket>& client) {
  const auto entry = acceptors_.find(client->peer_address_);
  if (entry == acceptors_.end()) return nullptr;
  SimulatedEventLoop& loop = *entry->second->loop;
  std::shared_ptr<Socket> server = CreateSocket(loop, client->host_ + ":0");
  server->peer_ = client;
  loop.Post([weak_acceptor = std::weak_ptr(entry->second),
             connection = std::make_unique<SimulatedConnection>(server)]() mutable {
    if (const auto acceptor = weak_acceptor.lock()) acceptor->on_accept(std::move(connection));
  });
  return server;
}

void Network::MoveConnection(Connection& connection, SimulatedEventLoop& target) {
  Socket& socket = static_cast<SimulatedConnection&>(connection).socket();
  socket.handlers_.reset();
  if (socket.loop_ != nullptr) socket.loop_ = &target;
}

void Network::CutLink(const std::string& from_host, const std::string& to_host) {
  cut_links_.emplace(from_host, to_host);
}

void Network::HealLink(const std::string& from_host, const std::string& to_host) {
  cut_links_.erase(cut_links_.find({from_host, to_host}));
  RecordFault(from_host);
  RecordFault(to_host);
}

bool Network::HasHadFaultSince(const std::string& host, int64_t time_us) const {
  const auto is_nonzero = [](const auto& entry) { return entry.second != 0; };
  const auto is_own_link = [&](const auto& link) {
    return link.first == host || link.second == host;
  };
  const auto is_recent = [&](const auto& entry) {
    return (entry.first == host || entry.first == kAllHosts) && entry.second >= time_us;
  };
  return std::ranges::any_of(extra_delays_us_, is_nonzero) ||
         std::ranges::any_of(loss_percents_, is_nonzero) ||
         std::ranges::any_of(cut_links_, is_own_link) ||
         std::ranges::any_of(fault_times_us_, is_recent);
}

std::vector<std::shared_ptr<Socket>> Network::ListSockets(const std::string& host) {
  std::vector<std::shared_ptr<Socket>> sockets;
  for (const auto& weak_socket : sockets_by_host_[host]) {
    if (auto socket = weak_socket.lock()) sockets.push_back(std::move(socket));
  }
  return sockets;
}

void Network::ResetConnections(const std::string& host, int percent, const std::string& peer_host) {
  for (const auto& socket : ListSockets(host)) {
    if (!peer_host.empty() && socket->peer_host_ != peer_host) continue;
    if (!scheduler_->random().DrawPercent(percent)) continue;
    RecordFault(host);
    RecordFault(socket->peer_host_);
    for (Socket::Packet& packet : socket->packets_) packet.is_lost = true;
    socket->ReceiveClose();
    // The other end learns of it later, or only when it next sends.
    const std::shared_ptr<Socket> peer = socket->peer_.lock();
    if (!peer) continue;
    peer->peer_.reset();
    socket->peer_.reset();
    if (scheduler_->random().DrawPercent(80)) {
      scheduler_->Schedule(scheduler_->random().DrawLogarithmic(100, 100'000),
                           [peer] { peer->ReceiveClose(); });
    }
  }
}

void Network::CloseSockets(const Process& process, bool is_power_loss) {
  if (is_power_loss) unpowered_hosts_.insert(process.host());
  std::erase_if(acceptors_,
                [&](const auto& entry) { return &entry.second->loop->process() == &process; });
  for (const auto& socket : ListSockets(process.host())) socket->Close(is_power_loss);
}

bool Network::CanDeliver(const std::string& from_host, const std::string& to_host) const {
  return !unpowered_hosts_.contains(to_host) &&
         (cut_links_.empty() || !cut_links_.contains({from_host, to_host}));
}

bool Network::DrawLoss(const std::string& from_host, const std::string& to_host) {
  return !loss_percents_.empty() &&
         scheduler_->random().DrawPercent(loss_percents_[from_host] + loss_percents_[to_host]);
}

int64_t Network::DrawLatencyUs(const std::string& from_host, const std::string& to_host) {
  Random& random = scheduler_->random();
  const int64_t extra_delay_us = extra_delays_us_[from_host] + extra_delays_us_[to_host];
  return random.DrawLogarithmic(40, random.DrawPercent(2) ? 10'000 : 600) +
         random.DrawBetween(0, extra_delay_us);
}

}  // namespace kintsugi::simulator
