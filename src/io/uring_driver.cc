#include "io/uring_driver.h"

#include <liburing.h>
#include <poll.h>
#include <sys/mman.h>

#include <cerrno>
#include <set>
#include <system_error>

namespace kintsugi {
namespace {

constexpr unsigned kSubmissionQueueSize = 1024;
constexpr unsigned kBufferCount = 512;
constexpr size_t kBufferSizeBytes = size_t{32} << 10;
constexpr size_t kBufferRingSizeBytes = kBufferCount * sizeof(io_uring_buf);
constexpr size_t kMappingSizeBytes = kBufferRingSizeBytes + kBufferCount * kBufferSizeBytes;

// A request's user_data is its socket's address plus one of these.
enum Operation : uint64_t { kIgnore = 0, kReceive = 1, kSend = 2, kPollEpoll = 3 };
constexpr uint64_t kOperationMask = 3;

class UringSocket;

class UringDriver final : public SocketDriver {
 public:
  UringDriver(EventLoop& loop, Poller& poller) : loop_(loop), poller_(poller) {}
  ~UringDriver() override;

  Status Initialize();
  std::shared_ptr<StreamSocket> CreateSocket(std::string peer_address) override;
  bool Wait(int64_t timeout_us) override;
  void Dispatch() override;

  io_uring_sqe* AddRequest();
  void Submit() override { io_uring_submit(&ring_); }
  // A socket must live until its last request has completed.
  void Retain(std::shared_ptr<StreamSocket> socket) { busy_sockets_.insert(std::move(socket)); }
  void Release(const std::shared_ptr<StreamSocket>& socket) { busy_sockets_.erase(socket); }
  Poller& poller() { return poller_; }

 private:
  io_uring_buf_ring* GetBufferRing() { return reinterpret_cast<io_uring_buf_ring*>(mapping_); }
  char* GetBuffer(unsigned id) { return mapping_ + kBufferRingSizeBytes + id * kBufferSizeBytes; }
  void ProvideBuffer(unsigned id);
  void HandleCompletion(uint64_t user_data, int result, unsigned flags);

  EventLoop& loop_;
  Poller& poller_;
  io_uring ring_{.ring_fd = -1};
  char* mapping_ = nullptr;  // The buffer ring, followed by the receive buffers.
  uint16_t buffer_tail_ = 0;
  bool is_polling_epoll_ = false;
  std::set<std::shared_ptr<StreamSocket>> busy_sockets_;
};

class UringSocket final : public StreamSocket, private Poller::Handler {
 public:
  UringSocket(EventLoop& loop, UringDriver& driver, std::string peer_address)
      : StreamSocket(loop, driver, std::move(peer_address)), driver_(driver) {}

  void CompleteReceive(int result, const char* buffer, bool is_last) {
    const std::shared_ptr<StreamSocket> self = shared_from_this();
    if (is_last) is_receiving_ = is_cancelling_ = false;
    if (result > 0) {
      HandleReceived(std::string_view(buffer, result));
    } else if (result == 0) {
      HandleEndOfInput();
    } else if (result != -ENOBUFS && result != -ECANCELED) {
      HandleError("receive from", -result);
    }
    if (is_open()) UpdateInterest();
    ReleaseIfIdle(self);
  }

  void CompleteSend(int result) {
    const std::shared_ptr<StreamSocket> self = shared_from_this();
    is_send_in_flight_ = false;
    result >= 0 ? HandleSent(result) : HandleError("send to", -result);
    ReleaseIfIdle(self);
  }

 private:
  uint64_t GetUserData(Operation operation) { return reinterpret_cast<uint64_t>(this) | operation; }

  io_uring_sqe* AddRequest() {
    if (!std::exchange(is_retained_, true)) driver_.Retain(shared_from_this());
    return driver_.AddRequest();
  }

  void ReleaseIfIdle(const std::shared_ptr<StreamSocket>& self) {
    if (!is_open() && !is_receiving_ && !is_send_in_flight_) driver_.Release(self);
  }

  void Cancel(Operation operation) {
    io_uring_sqe* request = driver_.AddRequest();
    io_uring_prep_cancel64(request, GetUserData(operation), 0);
    request->user_data = kIgnore;
  }

  // The poller reports the end of a connect, and a reset while no receive is outstanding.
  void SetPolledEvents(uint32_t events) {
    if (events == polled_events_) return;
    if (polled_events_ != 0) driver_.poller().Remove(descriptor(), this);
    if (events != 0) driver_.poller().Add(descriptor(), events, this);
    polled_events_ = events;
  }

  void UpdateInterest() override {
    if (is_connecting()) return SetPolledEvents(EPOLLOUT);
    SetPolledEvents(wants_input() ? 0 : uint32_t{EPOLLERR});
    if (wants_input() && !is_receiving_) {
      io_uring_sqe* request = AddRequest();
      io_uring_prep_recv_multishot(request, descriptor(), nullptr, 0, 0);
      request->flags |= IOSQE_BUFFER_SELECT;
      request->buf_group = 0;
      request->user_data = GetUserData(kReceive);
      is_receiving_ = true;
    } else if (!wants_input() && is_receiving_ && !std::exchange(is_cancelling_, true)) {
      Cancel(kReceive);
    }
  }

  void Send() override {
    const std::string_view bytes = GetUnsentBytes().substr(0, INT32_MAX);
    io_uring_sqe* request = AddRequest();
    io_uring_prep_send(request, descriptor(), bytes.data(), bytes.size(), MSG_NOSIGNAL);
    request->user_data = GetUserData(kSend);
    is_send_in_flight_ = true;
  }

  void Detach() override {
    SetPolledEvents(0);
    if (is_receiving_) Cancel(kReceive);
    if (is_send_in_flight_) Cancel(kSend);
    driver_.Submit();  // Queued requests name the descriptor, whose number is about to be reused.
    ReleaseIfIdle(shared_from_this());
  }

  bool IsSendInFlight() const override { return is_send_in_flight_; }

  void HandleEvents(uint32_t /*events*/) override {
    const std::shared_ptr<StreamSocket> self = shared_from_this();
    is_connecting() ? HandleConnectResult() : HandleError("receive from", ECONNRESET);
  }

  UringDriver& driver_;
  uint32_t polled_events_ = 0;
  bool is_retained_ = false;
  bool is_receiving_ = false;
  bool is_cancelling_ = false;
  bool is_send_in_flight_ = false;
};

Status MakeSetupError(int error) {
  return MakeError(sqlstate::kConfigFileError, "io_backend \"io_uring\" is unavailable: {}",
                   std::generic_category().message(error));
}

Status UringDriver::Initialize() {
  io_uring_params parameters{.cq_entries = kSubmissionQueueSize * 8,
                             .flags = IORING_SETUP_CQSIZE | IORING_SETUP_SUBMIT_ALL |
                                      IORING_SETUP_COOP_TASKRUN | IORING_SETUP_TASKRUN_FLAG};
  if (int result = io_uring_queue_init_params(kSubmissionQueueSize, &ring_, &parameters)) {
    ring_.ring_fd = -1;
    return MakeSetupError(-result);
  }
  void* mapping =
      mmap(nullptr, kMappingSizeBytes, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  if (mapping == MAP_FAILED) return MakeSetupError(errno);
  mapping_ = static_cast<char*>(mapping);
  io_uring_buf_reg registration{.ring_addr = reinterpret_cast<uint64_t>(mapping_),
                                .ring_entries = kBufferCount};
  if (int result = io_uring_register_buf_ring(&ring_, &registration, 0)) {
    return MakeSetupError(-result);
  }
  for (unsigned id = 0; id < kBufferCount; ++id) ProvideBuffer(id);
  return {};
}

UringDriver::~UringDriver() {
  if (ring_.ring_fd >= 0) io_uring_queue_exit(&ring_);
  if (mapping_ != nullptr) munmap(mapping_, kMappingSizeBytes);
}

// io_uring_buf_ring_add() of liburing 2.3 is unusable: in C++ its `bufs` member is 8 bytes off.
void UringDriver::ProvideBuffer(unsigned id) {
  io_uring_buf& entry = reinterpret_cast<io_uring_buf*>(mapping_)[buffer_tail_++ % kBufferCount];
  entry.addr = reinterpret_cast<uint64_t>(GetBuffer(id));
  entry.len = kBufferSizeBytes;
  entry.bid = id;
  io_uring_buf_ring_advance(GetBufferRing(), 1);
}

std::shared_ptr<StreamSocket> UringDriver::CreateSocket(std::string peer_address) {
  return std::make_shared<UringSocket>(loop_, *this, std::move(peer_address));
}

io_uring_sqe* UringDriver::AddRequest() {
  if (io_uring_sq_space_left(&ring_) == 0) Submit();
  io_uring_sqe* request = io_uring_get_sqe(&ring_);
  KINTSUGI_CHECK(request != nullptr);
  return request;
}

bool UringDriver::Wait(int64_t timeout_us) {
  if (!std::exchange(is_polling_epoll_, true)) {
    io_uring_sqe* request = AddRequest();
    io_uring_prep_poll_add(request, poller_.descriptor(), POLLIN);
    request->user_data = kPollEpoll;
  }
  __kernel_timespec timeout{timeout_us / 1000000, timeout_us % 1000000 * 1000};
  io_uring_cqe* completion = nullptr;
  if (timeout_us == 0 ||
      io_uring_submit_and_wait_timeout(&ring_, &completion, 1, timeout_us < 0 ? nullptr : &timeout,
                                       nullptr) == -EINTR) {
    io_uring_submit_and_get_events(&ring_);
  }
  return io_uring_cq_ready(&ring_) > 0;
}

void UringDriver::Dispatch() {
  for (unsigned count = io_uring_cq_ready(&ring_); count > 0; --count) {
    io_uring_cqe* entry = nullptr;
    if (io_uring_peek_cqe(&ring_, &entry) != 0) return;
    const uint64_t user_data = entry->user_data;
    const int result = entry->res;
    const unsigned flags = entry->flags;
    io_uring_cqe_seen(&ring_, entry);
    HandleCompletion(user_data, result, flags);
  }
}

void UringDriver::HandleCompletion(uint64_t user_data, int result, unsigned flags) {
  // NOLINTNEXTLINE(performance-no-int-to-ptr): the kernel returns the address as an integer.
  auto* socket = reinterpret_cast<UringSocket*>(user_data & ~kOperationMask);
  switch (user_data & kOperationMask) {
    case kReceive: {
      const unsigned buffer_id = flags >> IORING_CQE_BUFFER_SHIFT;
      socket->CompleteReceive(result, GetBuffer(buffer_id), (flags & IORING_CQE_F_MORE) == 0);
      if ((flags & IORING_CQE_F_BUFFER) != 0) ProvideBuffer(buffer_id);
      return;
    }
    case kSend:
      return socket->CompleteSend(result);
    case kPollEpoll:
      is_polling_epoll_ = false;
      poller_.Wait(0);
      return poller_.Dispatch();
    default:
      return;
  }
}

}  // namespace

Result<std::unique_ptr<SocketDriver>> CreateUringDriver(EventLoop& loop, Poller& poller) {
  auto driver = std::make_unique<UringDriver>(loop, poller);
  RETURN_IF_ERROR(driver->Initialize());
  return driver;
}

}  // namespace kintsugi
