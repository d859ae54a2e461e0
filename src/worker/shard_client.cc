#include "worker/shard_client.h"

#include <utility>
#include <vector>

#include "replication/responses.h"
#include "replication/snapshot_registry.h"

namespace kintsugi::worker {
namespace {

constexpr int64_t kCheckIntervalUs = 500 * kMicrosecondsPerMillisecond;
constexpr int kMaxSilentCheckCount = 3;
constexpr int64_t kRouteRefreshIntervalUs = 100 * kMicrosecondsPerMillisecond;
constexpr int64_t kIdleTimeoutUs = 10 * kMicrosecondsPerSecond;

}  // namespace

void ShardClient::Send(rpc::Request request, ResponseHandler done) {
  const uint64_t sequence = DrawSequence();
  request.set_sequence(sequence);
  const ShardId shard_id = request.shard_id();
  Call& call = calls_
                   .emplace(sequence, Call{std::move(request), std::move(done), Timer(host_.loop()),
                                           Timer(host_.loop())})
                   .first->second;
  call.timer.Start(kCheckIntervalUs, [this, &call] { CheckCall(call); });
  const auto route = routes_.find(shard_id);
  if (route == routes_.end()) return RequestRoute(call);
  call.route_timer.Start(kRouteRefreshIntervalUs, [this, &call] { RequestRoute(call); });
  SendCall(call, route->second);
}

// The answer may wait for a long write or a slow sync, and a new attempt would wait as long again.
void ShardClient::CheckCall(Call& call) {
  const int64_t now_us = host_.loop().GetMonotonicTimeUs();
  const auto found = connections_.find(call.node_id);
  if (found != connections_.end() && found->second.sequence == call.connection_sequence) {
    Connection& connection = found->second;
    const int64_t receive_time_us = connection.last_response_time_us;
    if (std::exchange(call.last_response_time_us, receive_time_us) != receive_time_us) {
      call.silent_check_count = 0;
    }
    if (now_us - connection.last_ping_time_us >= kCheckIntervalUs / 2) {
      connection.last_ping_time_us = now_us;
      rpc::RequestBatch ping = MakeBatch(connection);
      ping.set_is_ping(true);
      connection.channel->Send(ping);
    }
  }
  if (++call.silent_check_count < kMaxSilentCheckCount) {
    return call.timer.Start(kCheckIntervalUs, [this, &call] { CheckCall(call); });
  }
  if (found == connections_.end() || found->second.sequence == call.connection_sequence) {
    HandleClose(call.node_id);
  }
  Finish(replication::MakeResponse(call.request.sequence(), rpc::WRONG_LEADER));
}

void ShardClient::RequestRoute(Call& call) {
  control_.GetMessage().add_route_shard_ids(call.request.shard_id());
  unrouted_calls_.emplace(call.request.shard_id(), call.request.sequence());
  call.route_timer.Start(kRouteRefreshIntervalUs, [this, &call] { RequestRoute(call); });
}

void ShardClient::HandleRoute(const rpc::ShardRoute& route) {
  if (route.epoch() != 0) routes_[route.shard_id()] = route;
  std::vector<uint64_t> obsolete_sequences;
  auto next = unrouted_calls_.lower_bound({route.shard_id(), 0});
  for (; next != unrouted_calls_.end() && next->first == route.shard_id();
       next = unrouted_calls_.erase(next)) {
    const uint64_t sequence = next->second;
    route.epoch() == 0 ? obsolete_sequences.push_back(sequence)
                       : SendCall(calls_.at(sequence), route);
  }
  for (const uint64_t sequence : obsolete_sequences) Finish(replication::MakeResponse(sequence));
}

uint64_t ShardClient::DrawSequence() {
  return (host_.cluster().own_incarnation << 40) + ++sequence_count_;
}

void ShardClient::SendCall(Call& call, const rpc::ShardRoute& route) {
  if (route.epoch() <= call.request.epoch()) return;
  const NodeId node_id = call.node_id = route.leader_node_id();
  Connection& connection = connections_[node_id];
  if (!connection.channel) {
    connection.sequence = DrawSequence();
    connection.channel = rpc::Channel::Connect(
        host_.loop(), credentials_, route.address(), route.node_name(), rpc::Service::kData,
        {.on_message = [this, node_id](auto message,
                                       auto /*payload*/) { HandleResponses(node_id, message); },
         .on_close = [this, node_id](const Status& /*reason*/) { HandleClose(node_id); }});
  }
  call.request.set_epoch(route.epoch());
  call.connection_sequence = connection.sequence;
  call.last_response_time_us = connection.last_response_time_us;
  rpc::RequestBatch batch = MakeBatch(connection);
  *batch.add_requests() = call.request;
  connection.channel->Send(batch);
}

rpc::RequestBatch ShardClient::MakeBatch(const Connection& connection) const {
  rpc::RequestBatch batch;
  batch.set_origin(host_.cluster().own_node_id << rpc::kOriginNodeIdShift);
  batch.set_connection_sequence(connection.sequence);
  host_.snapshots().clock().CopyTo(batch.mutable_clock());
  host_.fencing_tokens().CopyTo(batch);
  return batch;
}

void ShardClient::HandleResponses(NodeId node_id, std::string_view message) {
  rpc::ResponseBatch batch;
  if (!rpc::ParseMessage(message, batch)) return;
  connections_.at(node_id).last_response_time_us = host_.loop().GetMonotonicTimeUs();
  host_.snapshots().RaiseClock(LogicalTime::FromMessage(batch.clock()));
  for (const rpc::Response& response : batch.responses()) Finish(response);
}

void ShardClient::HandleClose(NodeId node_id) {
  std::erase_if(routes_,
                [node_id](const auto& route) { return route.second.leader_node_id() == node_id; });
  connections_.erase(node_id);
}

void ShardClient::Finish(const rpc::Response& response) {
  auto call = calls_.extract(response.sequence());
  if (call.empty()) return;
  const ShardId shard_id = call.mapped().request.shard_id();
  unrouted_calls_.erase({shard_id, response.sequence()});
  if (response.outcome() != rpc::OK) routes_.erase(shard_id);
  idle_timer_.Start(kIdleTimeoutUs, [this] {
    routes_.clear();
    if (calls_.empty()) connections_.clear();
  });
  call.mapped().done(response);
}

}  // namespace kintsugi::worker
