#pragma once

#include <memory>
#include <vector>

#include "common/config.h"
#include "common/function.h"
#include "common/status.h"
#include "coordinator/execution/loop_context.h"

namespace kintsugi::coordinator {

class DeadlockDetector;
class SessionGroup;
struct ServerState;

// The SQL port: accepts clients on the first loop and spreads their sessions over all the loops.
//
// The constructor, Start() and the destructor run while no other thread runs any of the loops.
// `config` and `contexts` outlive the server.
class SqlServer {
 public:
  SqlServer(const NodeConfig& config, std::vector<LoopContext*> contexts,
            rpc::Credentials credentials, rpc::ChannelServer& node_port);
  ~SqlServer();

  SessionDirectory& session_directory() { return *session_directory_; }

  Status Start();
  // Closes the port and ends each session with 57P01 as soon as it is outside a transaction, or
  // after half of shutdown_timeout_ms. Called on the first loop, where `done` then runs.
  void Shutdown(Callback done);

 private:
  void Accept(std::unique_ptr<Connection> connection);

  const NodeConfig& config_;
  std::unique_ptr<ServerState> state_;
  std::unique_ptr<SessionDirectory> session_directory_;
  std::vector<std::unique_ptr<SessionGroup>> groups_;
  std::unique_ptr<DeadlockDetector> deadlock_detector_;
  std::unique_ptr<Listener> listener_;
  uint64_t accepted_count_ = 0;
  size_t running_group_count_ = 0;
  Callback on_shutdown_;
};

}  // namespace kintsugi::coordinator
