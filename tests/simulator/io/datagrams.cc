#include "io/datagram_priority.h"
#include "simulator/io/network.h"
#include "simulator/io/process.h"

namespace kintsugi::simulator {
namespace {

constexpr size_t kMaxQueuedDatagramCount = 256;

}  // namespace

// The kernel's buffer of one socket.
struct Network::DatagramQueue {
  SimulatedEventLoop* loop;
  Callback on_readable;
  std::vector<std::pair<std::string, int64_t>> datagrams;  // With their times of arrival.
};

class SimulatedDatagramSocket : public DatagramSocket {
 public:
  SimulatedDatagramSocket(Network* network, std::shared_ptr<Network::DatagramQueue> queue)
      : network_(network), queue_(std::move(queue)) {}

  void Send(const std::string& address, std::string_view bytes) override {
    const auto destination = network_->datagram_queues_[address].lock();
    if (!destination || !queue_->loop->process().is_alive()) return;
    const std::string& from_host = queue_->loop->process().host();
    const std::string& to_host = destination->loop->process().host();
    if (!network_->CanDeliver(from_host, to_host) || network_->DrawLoss(from_host, to_host)) return;
    Scheduler* scheduler = network_->scheduler_;
    for (int copy_count = scheduler->random().DrawPercent(1) ? 2 : 1; copy_count > 0;
         --copy_count) {
      scheduler->Schedule(
          network_->DrawLatencyUs(from_host, to_host),
          [scheduler, weak_queue = std::weak_ptr(destination), bytes = std::string(bytes)] {
            Deliver(weak_queue, bytes, scheduler->now_us());
          });
    }
  }

  void Receive(Handler handler) override {
    for (const auto& [bytes, arrival_time_us] : std::exchange(queue_->datagrams, {})) {
      handler(bytes, network_->scheduler_->now_us() - arrival_time_us);
    }
  }

 private:
  static void Deliver(const std::weak_ptr<Network::DatagramQueue>& weak_queue,
                      const std::string& bytes, int64_t now_us) {
    const auto queue = weak_queue.lock();
    if (!queue || queue->datagrams.size() == kMaxQueuedDatagramCount) return;
    queue->datagrams.emplace_back(bytes, now_us);
    if (!queue->on_readable || bytes.starts_with(kDeferrableDatagramPrefix)) return;
    queue->loop->Post([weak_queue] {
      if (const auto readable_queue = weak_queue.lock()) readable_queue->on_readable();
    });
  }

  Network* network_;
  std::shared_ptr<Network::DatagramQueue> queue_;
};

Result<std::unique_ptr<DatagramSocket>> Network::OpenDatagramSocket(SimulatedEventLoop& loop,
                                                                    const std::string& address,
                                                                    Callback on_readable) {
  if (!has_datagrams_) {
    return MakeError(sqlstate::kConnectionFailure, "cannot open the UDP port {}", address);
  }
  auto queue = std::make_shared<DatagramQueue>(DatagramQueue{&loop, std::move(on_readable)});
  datagram_queues_[address] = queue;
  return std::make_unique<SimulatedDatagramSocket>(this, std::move(queue));
}

}  // namespace kintsugi::simulator
