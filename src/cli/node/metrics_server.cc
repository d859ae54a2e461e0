#include "cli/node/metrics_server.h"

#include <sys/resource.h>

#include "cli/node/status_page.h"

namespace kintsugi::cli {
namespace {

constexpr size_t kMaxClientCount = 64;
constexpr size_t kMaxRequestSizeBytes = 16384;
constexpr int64_t kClientTimeoutUs = 10 * kMicrosecondsPerSecond;

template <typename Number>
std::string FormatMetric(std::string_view name, std::string_view help, bool is_counter,
                         Number value) {
  return fmt::format("# HELP {0} {1}\n# TYPE {0} {2}\n{0} {3}\n", name, help,
                     is_counter ? "counter" : "gauge", value);
}

std::string FormatHistogram(const HistogramSample& sample) {
  const auto format_seconds = [](int64_t duration_us) {
    return fmt::format("{:.6f}", static_cast<double>(duration_us) / kMicrosecondsPerSecond);
  };
  std::string text =
      fmt::format("# HELP {0} {1}\n# TYPE {0} histogram\n", sample.name, sample.help);
  for (size_t index = 0; index < Histogram::kBucketCount; ++index) {
    const bool is_last = index + 1 == Histogram::kBucketCount;
    text += fmt::format("{}_bucket{{le=\"{}\"}} {}\n", sample.name,
                        is_last ? "+Inf" : format_seconds(Histogram::GetUpperBoundUs(index)),
                        sample.cumulative_counts[index]);
  }
  return text + fmt::format("{0}_sum {1}\n{0}_count {2}\n", sample.name,
                            format_seconds(sample.sum_us), sample.cumulative_counts.back());
}

std::string FormatMetrics(const MetricRegistry& registry) {
  rusage usage{};
  getrusage(RUSAGE_SELF, &usage);
  const double cpu_seconds = usage.ru_utime.tv_sec + usage.ru_stime.tv_sec +
                             (usage.ru_utime.tv_usec + usage.ru_stime.tv_usec) / 1e6;
  std::string text =
      FormatMetric("kintsugi_ready", "1 while the node serves requests.", false,
                   registry.is_ready() ? 1 : 0) +
      FormatMetric("process_cpu_seconds_total", "User and system CPU time.", true, cpu_seconds) +
      FormatMetric("process_max_resident_memory_bytes", "Peak resident memory.", false,
                   usage.ru_maxrss * 1024);
  for (const MetricSample& sample : registry.Collect()) {
    text += FormatMetric(sample.name, sample.help, sample.is_counter, sample.value);
  }
  for (const auto& sample : registry.CollectHistograms()) text += FormatHistogram(sample);
  return text;
}

std::string FormatHttpResponse(std::string_view status, std::string_view body,
                               std::string_view type = "text/plain; version=0.0.4") {
  return fmt::format(
      "HTTP/1.1 {}\r\nContent-Type: {}\r\nContent-Length: {}\r\n"
      "Connection: close\r\n\r\n{}",
      status, type, body.size(), body);
}

}  // namespace

Status MetricsServer::Listen(const std::string& address) {
  auto on_accept = [this](auto connection) { AcceptClient(std::move(connection)); };
  ASSIGN_OR_RETURN(listener_, loop_.Listen(address, on_accept));
  return {};
}

void MetricsServer::AcceptClient(std::unique_ptr<Connection> connection) {
  if (clients_.size() >= kMaxClientCount) clients_.erase(clients_.begin());
  const uint64_t id = ++accept_count_;
  Client& client = clients_.emplace(id, Client{std::move(connection), Timer(loop_)}).first->second;
  client.timeout.Start(kClientTimeoutUs, [this, id] { clients_.erase(id); });
  client.connection->Start({
      .on_data = [this, id](std::string_view input) { return HandleInput(id, input); },
      .on_close = [this, id](Status) { clients_.erase(id); },
      .on_drained = [this, id] { clients_.erase(id); },
  });
}

size_t MetricsServer::HandleInput(uint64_t client_id, std::string_view input) {
  if (input.find("\r\n\r\n") != std::string_view::npos) {
    Connection& connection = *clients_.at(client_id).connection;
    connection.Write(BuildResponse(input));
    connection.PauseReading();
    return input.size();
  }
  if (input.size() > kMaxRequestSizeBytes) clients_.erase(client_id);
  return 0;
}

std::string MetricsServer::BuildResponse(std::string_view request) const {
  const MetricRegistry& registry = loop_.metrics();
  if (request.starts_with("GET /metrics ")) {
    return FormatHttpResponse(
        "200 OK",
        FormatMetrics(registry) + (format_cluster_metrics_ ? format_cluster_metrics_() : ""));
  }
  if (request.starts_with("GET / ") && format_cluster_metrics_) {
    return FormatHttpResponse("200 OK", kStatusPage, "text/html; charset=utf-8");
  }
  if (request.starts_with("GET /health ")) {
    if (registry.is_ready()) return FormatHttpResponse("200 OK", "ready\n");
    std::string text = get_reason_ ? "not ready: " + get_reason_() : "not ready";
    if (const char* step = registry.awaited_step()) text = fmt::format("waiting for {}", step);
    return FormatHttpResponse("503 Service Unavailable", text + "\n");
  }
  return FormatHttpResponse("404 Not Found", "expected GET /metrics or GET /health\n");
}

}  // namespace kintsugi::cli
