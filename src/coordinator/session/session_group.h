#pragma once

#include <cstdint>
#include <map>
#include <memory>

#include "common/function.h"
#include "coordinator/execution/loop_context.h"
#include "coordinator/session/plan_cache.h"
#include "coordinator/session/server_state.h"
#include "coordinator/session/session.h"

namespace kintsugi::coordinator {

// The clients of one event loop. Every method but loop() is called on that loop.
class SessionGroup {
 public:
  SessionGroup(LoopContext& context, ServerState& server, size_t index);
  ~SessionGroup();

  EventLoop& loop() { return context_.loop(); }
  // The connection is already counted in ServerState::socket_count.
  void AddClient(std::unique_ptr<Connection> connection);
  // Runs `done` once every client is gone.
  void Shutdown(Callback done);

 private:
  struct Client;

  int32_t AllocateProcessId();
  Task<> RunClient(Client& client);
  Task<Status> ServeClient(Client& client);
  void ForwardCancelRequest(int32_t process_id, int32_t secret_key, Promise<> delivery);
  void CancelStatement(int32_t process_id, int32_t secret_key);
  // Sends `reason` to the client, unless it is OK, and destroys it. Not from the client's own task.
  void RemoveClient(int32_t process_id, Status reason);

  LoopContext& context_;
  ServerState& server_;
  const size_t index_;
  PlanCache plan_cache_;
  SessionMetrics session_metrics_;
  Metric& client_count_;
  uint32_t accepted_count_ = 0;
  bool is_shutting_down_ = false;
  Callback on_shutdown_;
  Timer shutdown_timer_;
  Lifetime lifetime_;
  std::map<int32_t, std::unique_ptr<Client>> clients_;
};

}  // namespace kintsugi::coordinator
