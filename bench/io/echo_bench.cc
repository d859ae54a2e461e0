// Measures an event loop's CPU time per request, with clients that each wait for their answer.
// Usage: echo_bench epoll|io_uring CONNECTION_COUNT
#include <cstdlib>
#include <thread>
#include <vector>

#include "io/system_event_loop.h"

namespace kintsugi {
namespace {

constexpr size_t kMessageSizeBytes = 100;
constexpr int64_t kDurationUs = 2 * kMicrosecondsPerSecond;
constexpr int kMaxClientThreadCount = 4;

void StartEcho(Connection& connection, int64_t& byte_count) {
  auto echo = [&](std::string_view input) {
    connection.Write(input);
    byte_count += input.size();
    return input.size();
  };
  connection.Start({.on_data = echo, .on_close = [](Status) {}});
}

void RunClients(const std::string& address, int connection_count) {
  const std::unique_ptr<SystemEventLoop> loop = SystemEventLoop::Create();
  std::vector<std::unique_ptr<Connection>> connections(connection_count);
  int64_t byte_count = 0;
  for (std::unique_ptr<Connection>& connection : connections) {
    connection = loop->Connect(address);
    StartEcho(*connection, byte_count);
    connection->Write(std::string(kMessageSizeBytes, 'x'));
  }
  loop->RunUntil([] { return false; }, kDurationUs);
}

void RunBenchmark(IoBackend backend, int connection_count) {
  auto created = SystemEventLoop::Create({.backend = backend});
  KINTSUGI_CHECK(created.ok());
  SystemEventLoop& loop = **created;
  std::vector<std::unique_ptr<Connection>> connections;
  int64_t byte_count = 0;
  auto listener = loop.Listen("127.0.0.1:0", [&](std::unique_ptr<Connection> connection) {
    StartEcho(*connections.emplace_back(std::move(connection)), byte_count);
  });
  KINTSUGI_CHECK(listener.ok());

  std::vector<std::jthread> clients(std::min(connection_count, kMaxClientThreadCount));
  for (std::jthread& client : clients) {
    client = std::jthread(RunClients, (*listener)->GetAddress(), connection_count / clients.size());
  }
  loop.RunUntil([] { return false; }, kDurationUs);
  timespec cpu_time{};
  clock_gettime(CLOCK_THREAD_CPUTIME_ID, &cpu_time);
  const double request_count = static_cast<double>(byte_count) / kMessageSizeBytes;
  fmt::print("{:.0f} requests/s, {:.2f} us of server CPU per request\n",
             request_count * kMicrosecondsPerSecond / kDurationUs,
             (cpu_time.tv_sec * 1e6 + cpu_time.tv_nsec / 1e3) / request_count);
}

}  // namespace
}  // namespace kintsugi

int main(int argument_count, char** arguments) {
  if (argument_count != 3 || std::atoi(arguments[2]) < 1) {
    fmt::print(stderr, "usage: echo_bench epoll|io_uring CONNECTION_COUNT\n");
    return EXIT_FAILURE;
  }
  const bool is_epoll = std::string_view(arguments[1]) == "epoll";
  kintsugi::RunBenchmark(is_epoll ? kintsugi::IoBackend::kEpoll : kintsugi::IoBackend::kIoUring,
                         std::atoi(arguments[2]));
}
