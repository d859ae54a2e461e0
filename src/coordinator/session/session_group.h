#pragma once

#include <cstdint>
#include <map>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "common/function.h"
#include "coordinator/execution/loop_context.h"
#include "coordinator/session/plan_cache.h"
#include "coordinator/session/server_state.h"
#include "coordinator/session/session.h"
#include "rpc/sessions.pb.h"

namespace kintsugi::coordinator {

// The clients of one event loop. Every method but loop() is called on that loop.
class SessionGroup {
 public:
  struct RequestResult {
    rpc::SessionResponse response;
    std::vector<int32_t> absent_ids;  // The process ids that this loop does not have.
  };

  SessionGroup(LoopContext& context, ServerState& server, size_t index);
  ~SessionGroup();

  EventLoop& loop() { return context_.loop(); }
  // The connection is already counted in ServerState::socket_count.
  void AddClient(std::unique_ptr<Connection> connection, uint64_t client_number);
  // Answers the SessionRequest of another coordinator.
  void AddChannel(std::unique_ptr<rpc::Channel> channel);
  RequestResult ApplyRequest(const rpc::SessionRequest& request,
                             const std::vector<int32_t>& process_ids);
  // Runs `done` once every client is gone.
  void Shutdown(Callback done);

 private:
  struct Identity {
    uint64_t number = 0;      // In the order of connection.
    int32_t process_id = 0;   // In the ProcessTable.
    int32_t backend_pid = 0;  // What clients see. Set after the authentication.
    int32_t secret_key = 0;
    int64_t start_time_us = 0;
  };

  struct Client {
    Client(LoopContext& context, std::unique_ptr<Connection> connection, Callback on_close)
        : stream(context, std::move(connection), std::move(on_close)),
          removal_timer(context.loop()) {}

    Identity identity;
    bool is_counted_as_session = false;
    uint64_t transaction_count = 0;
    SessionGroup* migration_target = nullptr;
    ClientStream stream;
    Timer removal_timer;  // Limits the authentication, and a termination.
    std::optional<Session> session;
    TaskScope task;
  };

  struct Migration {
    Identity identity;
    PortableSessionState session;
    std::string unread_input;
    metadata::LogIndex metadata_index = 0;
  };

  static Status MakeShutdownError();

  Client& InsertClient(std::unique_ptr<Connection> connection, Identity identity);
  Session& CreateSession(Client& client, PortableSessionState state);
  // Removes or migrates the client when `service` ends.
  Task<> RunClient(Client& client, Task<Status> service);
  Task<Status> ServeClient(Client& client);
  Task<> ForwardCancelRequest(int32_t backend_pid, int32_t secret_key);
  void DescribeWaits(rpc::WaitGraph& graph) const;
  void TerminateClient(Client& client, const Status& reason);
  // Sends `reason` to the client, unless it is OK, and destroys it. Not from the client's own task.
  void RemoveClient(int32_t process_id, Status reason);
  void EraseClient(int32_t process_id);

  // session_group_retention.cc
  void ScheduleRetentionCheck();
  void LimitRetainedMetadata();

  // session_group_migration.cc
  bool ShouldMigrate(Client& client);
  void ReportUtilization();
  void MigrateClient(int32_t process_id);
  void AdoptClient(std::unique_ptr<Connection> connection, Migration migration);
  Task<Status> ResumeSession(Client& client, PortableSessionState state,
                             metadata::LogIndex metadata_index);

  LoopContext& context_;
  ServerState& server_;
  const size_t index_;
  PlanCache plan_cache_;
  SessionMetrics session_metrics_;
  Metric& client_count_;
  Metric& migration_count_;
  // The end of the latest lease, or the node's start.
  int64_t lease_end_us_;
  int64_t report_time_us_ = 0;
  int64_t max_metadata_version_bytes_ = 0;
  bool is_shutting_down_ = false;
  Callback on_shutdown_;
  Timer shutdown_timer_;
  Lifetime lifetime_;
  std::map<int32_t, std::unique_ptr<Client>> clients_;
  TaskScope request_tasks_;
};

}  // namespace kintsugi::coordinator
