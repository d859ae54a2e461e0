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

std::string Service::GetUnavailabilityReason() const {
  const std::lock_guard lock(shared_state_->mutex);
  return shared_state_->publication.unavailability_reason;
}

rpc::ChannelServer& Service::GetChannelServer() { return replica_->channel_server(); }

void Service::NotifyClients() {
  for (size_t index = 0; index < clients_.size(); ++index) {
    if (shared_state_->loops[index].is_refresh_posted.exchange(true)) continue;
    PostToClient(index, [this, index](Client& client) {
      shared_state_->loops[index].is_refresh_posted = false;
      client.Refresh();
    });
  }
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
