#pragma once

#include <functional>
#include <map>
#include <memory>
#include <string>

#include "io/event_loop.h"

namespace kintsugi::cli {

// Serves the loop's metrics over HTTP: /metrics in Prometheus's text format, and /health, which is
// 200 while the node is ready and 503 otherwise.
class MetricsServer {
 public:
  explicit MetricsServer(EventLoop& loop) : loop_(loop) {}

  Status Listen(const std::string& address);
  // Adds a coordinator's text to /metrics, and serves the status page, which shows that, at /.
  void AddClusterMetrics(std::function<std::string()> format) {
    format_cluster_metrics_ = std::move(format);
  }
  // Its text follows `not ready` in /health.
  void SetReasonProvider(std::function<std::string()> get_reason) {
    get_reason_ = std::move(get_reason);
  }
  std::string GetAddress() const { return listener_->GetAddress(); }

 private:
  struct Client {
    std::unique_ptr<Connection> connection;
    Timer timeout;
  };

  void AcceptClient(std::unique_ptr<Connection> connection);
  size_t HandleInput(uint64_t client_id, std::string_view input);
  std::string BuildResponse(std::string_view request) const;

  EventLoop& loop_;
  std::function<std::string()> format_cluster_metrics_;
  std::function<std::string()> get_reason_;
  std::map<uint64_t, Client> clients_;  // In accept order.
  uint64_t accept_count_ = 0;
  std::unique_ptr<Listener> listener_;
};

}  // namespace kintsugi::cli
