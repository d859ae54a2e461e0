#include "coordinator/execution/shard_call.h"

#include "coordinator/execution/shard_client.h"

namespace kintsugi::coordinator {

ShardCall::ShardCall(ShardClient& client, CallListener* listener)
    : client_(client), listener_(listener), grace_timer_(client.loop()) {}

void ShardCall::Start(const CallOptions& options) {
  Abandon();
  options_ = options;
  status_ = Status();
  cancellation_reason_ = Status();
  proof_ = Proof::kByLeader;
  node_id_ = 0;
  may_be_applied_ = false;
  min_schema_version_ = 0;
  last_unavailable_time_us_ = 0;
  is_paused_ = false;
  delivered_rows_.reset();
  request_.set_is_cancelled(false);
  client_.StartCall(*this);
}

void ShardCall::Continue() { client_.ContinueCall(*this); }

void ShardCall::Abandon() {
  waiter_ = nullptr;
  if (state_ != State::kIdle || ready_position_ != 0) client_.AbandonCall(*this);
}

void ShardCall::UseWorkingSet(WorkingSet& set) {
  working_set_ = &set;
  const rpc::Statement& statement = request_.statement();
  set.AddRange(request_.key_hashes().data(), sizeof(uint64_t));
  set.AddObject(statement);
  set.AddObject(statement.context());
  set.AddObject(statement.sql());
  set.AddBuffer(statement.sql());
  set.AddObject(statement.parameters());
}

void ShardCall::OnCancelled(const Status& reason) { client_.CancelCall(*this, reason); }

}  // namespace kintsugi::coordinator
