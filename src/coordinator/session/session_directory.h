#pragma once

#include <cstdint>
#include <memory>
#include <string>
#include <vector>

#include "coordinator/execution/loop_context.h"
#include "rpc/sessions.pb.h"

namespace kintsugi::coordinator {

struct ServerState;

// Reaches the client sessions of every coordinator, by asking the loops that own them. So a session
// publishes nothing while it runs. It may be used on any SQL loop.
class SessionDirectory {
 public:
  struct Answer {
    std::string coordinator_name;
    Status status;
    rpc::SessionResponse response;
  };

  // `server` outlives it.
  SessionDirectory(ServerState& server, rpc::Credentials credentials)
      : server_(server), credentials_(std::move(credentials)) {}

  // Returns the cluster-wide id of the client that has `process_id` in this coordinator's
  // ProcessTable.
  static int32_t MakeBackendPid(const LoopContext& context, int32_t process_id);

  // Asks the coordinator of request.backend_pid(), or else all that are up. It checks no privilege,
  // and fails only if `cancellation`, which may be null, is cancelled.
  Task<Result<std::vector<Answer>>> SendRequest(LoopContext& context, rpc::SessionRequest request,
                                                Cancellation* cancellation);
  // Answers another coordinator. `channel` belongs to `loop`.
  Task<> ServeChannel(EventLoop& loop, std::unique_ptr<rpc::Channel> channel);

 private:
  Task<> AskCoordinator(LoopContext& context, std::string address, rpc::SessionRequest request,
                        Answer& answer);
  Task<rpc::SessionResponse> ApplyLocally(EventLoop& loop, rpc::SessionRequest request);

  ServerState& server_;
  const rpc::Credentials credentials_;
};

}  // namespace kintsugi::coordinator
