#pragma once

#include <memory>
#include <string>
#include <vector>

#include "common/config.h"
#include "common/function.h"
#include "io/event_loop.h"
#include "io/file_system.h"
#include "metadata/admin_password.h"
#include "metadata/client.h"
#include "rpc/channel.h"

namespace kintsugi::metadata {

class Replica;

// A coordinator's control loop: its Raft member, its session, and the primary's duties while it
// leads. It owns the node port (NodeConfig::listen_address) and data_directory/metadata.log.
class Service {
 public:
  // The references outlive the service.
  Service(const NodeConfig& config, EventLoop& control_loop, std::vector<EventLoop*> sql_loops,
          EventLoop& probe_loop, FileSystem& file_system, AdminPassword admin_password);
  ~Service();

  // Reads the log and listens. Call it before any loop runs.
  Status Start(const rpc::Credentials& credentials);
  // Hands over the primary's role and ends the session, so that the other coordinators wait for
  // nothing. Call it on the control loop once SQL has stopped; `done` runs there within 2 s.
  void Shutdown(Callback done);

  // The client of sql_loops[loop_index]. Valid from construction on.
  Client& GetClient(size_t loop_index) { return *clients_[loop_index]; }
  // What the coordinator waits for, if it has no lease. Thread-safe.
  std::string GetUnavailabilityReason() const;
  // The node port. Requires a successful Start().
  rpc::ChannelServer& GetChannelServer();

 private:
  friend class Client;
  friend class LockHandle;

  // Runs on the control loop.
  void NotifyClients();
  // Thread-safe. `action` does not run if the service is destroyed first.
  void PostToReplica(Function<void(Replica&)> action);
  void PostToClient(size_t loop_index, Function<void(Client&)> action);

  const NodeConfig& config_;
  EventLoop& control_loop_;
  std::unique_ptr<SharedState> shared_state_;
  std::vector<std::unique_ptr<Client>> clients_;
  std::unique_ptr<Replica> replica_;
  Lifetime lifetime_;
};

}  // namespace kintsugi::metadata
