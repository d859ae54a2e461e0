#include "cli/bench/trunk.h"

#include <cstring>

namespace kintsugi::cli {

Trunk::Trunk(EventLoop& loop, std::unique_ptr<Connection> connection,
             std::set<uint32_t> allowed_ports)
    : loop_(loop), connection_(std::move(connection)), allowed_ports_(std::move(allowed_ports)) {
  auto close = [this](const Status& /*reason*/) {
    streams_.clear();
    connection_ = nullptr;
  };
  connection_->Start({.on_data = [this](std::string_view input) { return HandleInput(input); },
                      .on_close = close});
}

void Trunk::OpenStream(std::unique_ptr<Connection> stream, uint32_t port) {
  SendFrame({.stream_id = ++last_stream_id_, .port = port});
  StartStream(last_stream_id_, std::move(stream));
}

void Trunk::StartStream(uint32_t id, std::unique_ptr<Connection> stream) {
  auto forward = [this, id](std::string_view data) {
    if (!data.empty()) SendFrame({.stream_id = id}, data);
    return data.size();
  };
  auto close = [this, id](const Status& /*reason*/) {
    SendFrame({.stream_id = id});
    streams_.erase(uint32_t{id});
  };
  stream->Start({.on_data = forward, .on_close = close});
  streams_[id] = std::move(stream);
}

void Trunk::SendFrame(FrameHeader header, std::string_view data) {
  header.size_bytes = data.size();
  connection_->Write({reinterpret_cast<const char*>(&header), sizeof(header)});
  connection_->Write(data);
}

size_t Trunk::HandleInput(std::string_view input) {
  std::string_view rest = input;
  for (FrameHeader header; rest.size() >= sizeof(header);) {
    std::memcpy(&header, rest.data(), sizeof(header));
    if (rest.size() - sizeof(header) < header.size_bytes) break;
    HandleFrame(header, rest.substr(sizeof(header), header.size_bytes));
    rest.remove_prefix(sizeof(header) + header.size_bytes);
  }
  return input.size() - rest.size();
}

void Trunk::HandleFrame(const FrameHeader& header, std::string_view data) {
  if (allowed_ports_.contains(header.port)) {
    StartStream(header.stream_id, loop_.Connect(fmt::format("127.0.0.1:{}", header.port)));
  } else if (data.empty()) {
    streams_.erase(header.stream_id);
  } else if (const auto stream = streams_.find(header.stream_id); stream != streams_.end()) {
    stream->second->Write(data);
  }
}

void TrunkPool::OpenStream(std::unique_ptr<Connection> stream, const std::string& host,
                           uint32_t port) {
  std::unique_ptr<Trunk>& trunk = trunks_[host];
  if (!trunk || !trunk->is_open()) {
    trunk = std::make_unique<Trunk>(loop_, loop_.Connect(fmt::format("{}:{}", host, trunk_port_)));
  }
  trunk->OpenStream(std::move(stream), port);
}

}  // namespace kintsugi::cli
