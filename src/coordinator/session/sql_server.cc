#include "coordinator/session/sql_server.h"

#include "coordinator/session/deadlock_detector.h"
#include "coordinator/session/server_state.h"
#include "coordinator/session/session_directory.h"
#include "coordinator/session/session_group.h"

namespace kintsugi::coordinator {
namespace {

// Sockets beyond max_connections, for cancel requests and for clients that are being refused.
int64_t CountSpareSockets(int64_t max_connections) {
  return std::clamp<int64_t>(max_connections, 32, 256);
}

}  // namespace

SqlServer::SqlServer(const NodeConfig& config, std::vector<LoopContext*> contexts,
                     rpc::Credentials credentials, rpc::ChannelServer& node_port)
    : config_(config),
      state_(std::make_unique<ServerState>(contexts.size())),
      session_directory_(std::make_unique<SessionDirectory>(*state_, credentials)) {
  // A reload that fails the check against tls_ca_file then changes neither port's certificate.
  state_->tls_files = std::move(credentials.tls);
  // A pid from before a restart is then unlikely to name a new session.
  state_->processes.SkipIds(contexts.front()->loop().GetRandom());
  for (LoopContext* context : contexts) {
    groups_.push_back(std::make_unique<SessionGroup>(*context, *state_, groups_.size()));
    state_->groups.push_back(groups_.back().get());
  }
  // The last loop gets sessions last.
  SessionGroup& group = *groups_.back();
  deadlock_detector_ = std::make_unique<DeadlockDetector>(*contexts.back());
  node_port.SetHandler(
      rpc::Service::kSessions,
      [&group](std::unique_ptr<rpc::Channel> channel) { group.AddChannel(std::move(channel)); },
      &group.loop());
}

SqlServer::~SqlServer() = default;

Status SqlServer::Start() {
  if (state_->tls_files == nullptr && !config_.tls_certificate_file.empty()) {
    ASSIGN_OR_RETURN(state_->tls_files,
                     TlsFiles::Open(config_.tls_certificate_file, config_.tls_key_file, ""));
  }
  auto on_accept = [this](auto connection) { Accept(std::move(connection)); };
  auto listener = groups_.front()->loop().Listen(config_.sql_listen_address, on_accept);
  RETURN_IF_ERROR(AttributeToSetting("sql_listen_address", listener.status()));
  listener_ = *std::move(listener);
  return {};
}

void SqlServer::Accept(std::unique_ptr<Connection> connection) {
  if (state_->socket_count >=
      config_.max_connections + CountSpareSockets(config_.max_connections)) {
    const Status error =
        MakeError(sqlstate::kTooManyConnections, "sorry, too many clients already");
    pgwire::AppendDiagnostic(pgwire::Severity::kFatal, error.error(),
                             connection->GetOutputBuffer());
    return;
  }
  ++state_->socket_count;
  const uint64_t client_number = accepted_count_++;
  SessionGroup* group = groups_[AssignLoop(client_number, groups_.size())].get();
  EventLoop& listening_loop = groups_.front()->loop();
  if (&group->loop() == &listening_loop)
    return group->AddClient(std::move(connection), client_number);
  listening_loop.TransferConnection(std::move(connection), group->loop(),
                                    [group, client_number](std::unique_ptr<Connection> moved) {
                                      group->AddClient(std::move(moved), client_number);
                                    });
}

void SqlServer::Shutdown(Callback done) {
  listener_ = nullptr;
  on_shutdown_ = std::move(done);
  running_group_count_ = groups_.size();
  const auto report_stopped = [this] {
    groups_.front()->loop().Post([this] {
      if (--running_group_count_ == 0) std::exchange(on_shutdown_, nullptr)();
    });
  };
  for (SessionGroup* group : state_->groups) {
    group->loop().Post([group, report_stopped] { group->Shutdown(report_stopped); });
  }
}

}  // namespace kintsugi::coordinator
