#include "metadata/service.h"

#include "metadata/replica.h"
#include "metadata/shared_state.h"

namespace kintsugi::metadata {

Service::Service(const NodeConfig& config, EventLoop& control_loop,
                 std::vector<EventLoop*> sql_loops, EventLoop& probe_loop, FileSystem& file_system,
                 AdminPassword admin_password)
    : config_(config), control_loop_(control_loop), shared_state_(std::make_unique<SharedState>()) {
  shared_state_->publication = {.snapshot = std::make_shared<const State>(StateMachine().state()),
                                .unavailability_reason = "it is starting"};
  for (EventLoop* loop : sql_loops) {
    shared_state_->loops.emplace_back();
    clients_.push_back(std::make_unique<Client>(*this, *shared_state_, *loop, clients_.size()));
  }
  replica_ =
      std::make_unique<Replica>(control_loop, probe_loop, config, file_system, *shared_state_,
                                std::move(admin_password), [this] { NotifyClients(); });
}

Service::~Service() = default;

Status Service::Start(const rpc::Credentials& credentials) { return replica_->Start(credentials); }

void Service::Shutdown(Callback done) { replica_->Shutdown(std::move(done)); }

rpc::ChannelServer& Service::GetChannelServer() { return replica_->channel_server(); }

void Service::NotifyClients() {
  // Only this thread writes the publication. The cluster's progress concerns only a loop that
  // waits.
  const SharedState::Publication& publication = shared_state_->publication;
  SharedState::Publication previous =
      std::exchange(shared_state_->notified_publication, publication);
  previous.everywhere_applied_index = publication.everywhere_applied_index;
  previous.undrained_lock_ids = publication.undrained_lock_ids;
  const bool concerns_all = previous != publication;
  for (size_t index = 0; index < clients_.size(); ++index) {
    SharedState::LoopState& state = shared_state_->loops[index];
    state.is_stale = true;
    // The last loop runs the backup's archiver, which polls everywhere_applied_index.
    if (concerns_all || index + 1 == clients_.size() || state.has_waiters) PostRefresh(index);
  }
}

void Service::PostRefresh(size_t loop_index) {
  if (shared_state_->loops[loop_index].is_refresh_posted.exchange(true)) return;
  PostToClient(loop_index, [this, loop_index](Client& client) {
    shared_state_->loops[loop_index].is_refresh_posted = false;
    client.Refresh();
  });
}

void Service::PostToReplica(Function<void(Replica&)> action) {
  control_loop_.Post(
      lifetime_.Guard([this, action = std::move(action)]() mutable { action(*replica_); }));
}

void Service::PostToClient(size_t loop_index, Function<void(Client&)> action) {
  Client& client = *clients_[loop_index];
  client.loop().Post(
      lifetime_.Guard([&client, action = std::move(action)]() mutable { action(client); }));
}

}  // namespace kintsugi::metadata
