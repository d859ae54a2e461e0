#include "cli/bench/connection_pair.h"

namespace kintsugi::cli {
namespace {

// One direction of the stream.
struct Pipe {
  void Deliver() {
    is_scheduled = false;
    if (has_reader && !data.empty()) data.erase(0, handlers.on_data(data));
    if (has_reader && !has_writer) {
      has_reader = false;
      handlers.on_close(MakeError(sqlstate::kConnectionFailure, "the peer closed the connection"));
    }
  }

  std::string data;
  Connection::Handlers handlers;
  bool has_reader = false;
  bool has_writer = true;
  bool is_scheduled = false;
};

class PipeConnection final : public Connection {
 public:
  PipeConnection(EventLoop& loop, std::shared_ptr<Pipe> input, std::shared_ptr<Pipe> output)
      : loop_(loop), input_(std::move(input)), output_(std::move(output)) {}
  ~PipeConnection() override {
    input_->has_reader = false;
    output_->has_writer = false;
    ScheduleDelivery(output_);
  }

  void Start(Handlers handlers) override {
    input_->handlers = std::move(handlers);
    input_->has_reader = true;
    ScheduleDelivery(input_);
  }
  std::string& GetOutputBuffer() override {
    ScheduleDelivery(output_);
    return output_->data;
  }
  size_t GetPendingOutputSize() const override { return 0; }
  void PauseReading() override { KINTSUGI_CHECK(false); }
  void ResumeReading() override {}
  void StartTls(std::shared_ptr<const TlsContext> /*context*/, TlsRole /*role*/) override {
    KINTSUGI_CHECK(false);
  }
  std::string GetPeerAddress() const override { return "memory"; }

 private:
  void ScheduleDelivery(const std::shared_ptr<Pipe>& pipe) {
    if (!std::exchange(pipe->is_scheduled, true)) loop_.Defer([pipe] { pipe->Deliver(); });
  }

  EventLoop& loop_;
  const std::shared_ptr<Pipe> input_;
  const std::shared_ptr<Pipe> output_;
};

}  // namespace

std::array<std::unique_ptr<Connection>, 2> CreateConnectionPair(EventLoop& loop) {
  const auto first = std::make_shared<Pipe>();
  const auto second = std::make_shared<Pipe>();
  return {std::make_unique<PipeConnection>(loop, first, second),
          std::make_unique<PipeConnection>(loop, second, first)};
}

}  // namespace kintsugi::cli
