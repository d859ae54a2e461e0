#include "worker/data_service.h"

#include "common/log.h"
#include "common/probe.h"
#include "metadata/snapshot.h"
#include "replication/responses.h"

namespace kintsugi::worker {
namespace {

constexpr size_t kMaxBatchRowBytes = 1 << 20;
// A client that does not read its responses may send no more requests.
constexpr size_t kMaxPendingOutputBytes = 32 << 20;
constexpr int64_t kClientCheckIntervalMs = 500;
constexpr int kMaxSilentCheckCount = 10;
// After a slow frame or a batch of this size, more may be queued at the client for that long.
constexpr size_t kMinBacklogBatchBytes = 256 << 10;
constexpr int64_t kBacklogDurationUs = kMicrosecondsPerSecond;

}  // namespace

DataService::DataService(replication::Host& host, Scheduler& scheduler, PlacementTable& placements,
                         PeerNetwork& peers, LoadMonitor& load_monitor)
    : host_(host),
      scheduler_(scheduler),
      placements_(placements),
      peers_(peers),
      load_monitor_(load_monitor),
      request_count_(host.loop().metrics().AddCounter("kintsugi_worker_requests_total",
                                                      "Requests that this worker received.")) {}

void DataService::Accept(std::unique_ptr<rpc::Channel> channel) {
  const replication::ConnectionId id = ++last_connection_id_;
  Client& client = clients_[id];
  client.channel = std::move(channel);
  client.channel->Start(
      {.on_message = [this, id](auto message, auto /*payload*/) { HandleBatch(id, message); },
       .on_close = [this, id](const Status& /*reason*/) { Close(id); },
       .on_drained = [&client] { SendDelayedBatches(client); },
       // The client's ping is behind its large request, so the worker answers unasked.
       .on_slow_frame = [this, id] { RecordBacklog(*FindClientForOutput(id)); }});
}

void DataService::Flush() {
  for (const replication::ConnectionId id : clients_with_output_) {
    const auto found = clients_.find(id);
    if (found == clients_.end()) continue;
    SendBatch(found->second);
    found->second.has_output = false;
  }
  clients_with_output_.clear();
}

void DataService::Respond(replication::ConnectionId connection_id, rpc::Response response) {
  Client* client = FindClientForOutput(connection_id);
  if (client == nullptr) return;
  if (client->batch_row_bytes >= kMaxBatchRowBytes) SendBatch(*client);
  if (!response.is_partial()) --client->unanswered_request_count;
  client->batch_row_bytes += response.rows().size();
  *client->batch.add_responses() = std::move(response);
}

// SendBatch() fills in the position, which may rise until then.
void DataService::SendPeerPosition(replication::ConnectionId connection_id, NodeId node_id) {
  Client* client = FindClientForOutput(connection_id);
  if (client == nullptr) return;
  for (const rpc::ResponseBatch::PeerPosition& peer : client->batch.peer_positions()) {
    if (peer.node_id() == node_id) return;
  }
  client->batch.add_peer_positions()->set_node_id(node_id);
}

void DataService::SendDeadlockProbe(const rpc::DeadlockProbe& probe) {
  Client* client = FindClientForOutput(origins_[probe.target().origin()].connection_id);
  if (client != nullptr) *client->batch.add_deadlock_probes() = probe;
}

void DataService::SendDeadlockVictim(const rpc::TransactionId& victim) {
  Client* client = FindClientForOutput(origins_[victim.origin()].connection_id);
  if (client != nullptr) *client->batch.add_deadlock_victims() = victim;
}

void DataService::SendBlockerReport(replication::ConnectionId connection_id,
                                    rpc::BlockerReport report) {
  Client* client = FindClientForOutput(connection_id);
  if (client != nullptr) *client->batch.add_blocker_reports() = std::move(report);
}

bool DataService::HasBacklog(replication::ConnectionId connection_id) const {
  const auto found = clients_.find(connection_id);
  return found != clients_.end() && (found->second.is_reading_paused ||
                                     host_.GetRunningTimeUs() < found->second.backlog_end_time_us);
}

void DataService::RecordBacklog(Client& client) const {
  client.backlog_end_time_us = host_.GetRunningTimeUs() + kBacklogDurationUs;
}

void DataService::HandleBatch(replication::ConnectionId connection_id, std::string_view message) {
  if (!rpc::ParseMessage(message, received_batch_) || !AdoptConnection(connection_id)) {
    return Close(connection_id);
  }
  request_count_.Add(received_batch_.requests_size());
  Client& client = clients_.at(connection_id);
  client.unanswered_request_count += received_batch_.requests_size();
  if (message.size() >= kMinBacklogBatchBytes) RecordBacklog(client);
  const int64_t send_interval_us =
      std::min<int64_t>(received_batch_.send_interval_us(), 2 * host_.config().batch_interval_us);
  client.channel->SetSendInterval(send_interval_us, PacingRole::kResponder);
  host_.log().SuggestSyncInterval(send_interval_us);
  ScheduleClientCheck();
  host_.loop().SuggestBatchInterval(received_batch_.batch_interval_us());
  load_monitor_.NoteBusySessions(received_batch_.busy_session_percent());
  host_.loop().SuggestBusyPolling(received_batch_.is_latency_bound());
  host_.fencing_tokens().MergeFrom(received_batch_);
  const LogicalTime sender_clock = LogicalTime::FromMessage(received_batch_.clock());
  host_.snapshots().RaiseClock(sender_clock);
  host_.snapshots().RaiseCommitTime(
      std::max(received_batch_.clock().commit_time_us(), host_.loop().GetWallTimeUs()));
  for (rpc::Request& request : *received_batch_.mutable_requests()) {
    if (request.has_open_snapshot()) {
      OpenSnapshot(connection_id, request);
      continue;
    }
    const bool is_scan = request.key_hashes().empty() && !request.statement().sql().empty() &&
                         request.shard_id() != metadata::kPlainShardId;
    shard::Placement* placement = placements_.FindAndPollForRequest(request.shard_id(), is_scan);
    if (placement == nullptr) {
      Respond(connection_id, replication::MakeResponse(request.sequence(), rpc::WRONG_LEADER));
      continue;
    }
    auto pending = std::make_shared<shard::PendingRequest>();
    pending->request = std::move(request);
    pending->connection_id = connection_id;
    pending->origin = received_batch_.origin();
    pending->sequence_floor = received_batch_.sequence_floor();
    pending->sender_clock = sender_clock;
    placement->Submit(std::move(pending));
  }
  HandleNotices(connection_id);
}

bool DataService::AdoptConnection(replication::ConnectionId connection_id) {
  Origin& origin = origins_[received_batch_.origin()];
  if (origin.connection_id == connection_id) return true;
  if (received_batch_.connection_sequence() < origin.connection_sequence) return false;
  Close(origin.connection_id);
  origin = {received_batch_.connection_sequence(), connection_id};
  return true;
}

void DataService::OpenSnapshot(replication::ConnectionId connection_id,
                               const rpc::Request& request) {
  rpc::Response response = replication::MakeResponse(request.sequence());
  const LogicalTime timestamp =
      host_.snapshots().Open({received_batch_.origin(), request.snapshot().id()},
                             LogicalTime::FromMessage(received_batch_.clock()));
  if (request.open_snapshot().tracks_writes()) {
    host_.snapshots().TrackWrites({received_batch_.origin(), request.snapshot().id()});
  }
  if (request.snapshot().is_export()) {
    host_.snapshots().OpenExport({received_batch_.origin(), request.snapshot().id()});
  }
  timestamp.CopyTo(response.mutable_timestamp());
  placements_.AddStoppedShards(response);
  for (const auto& [shard_id, deciding_shard_id] : host_.snapshots().ListPreparedWrites()) {
    response.add_prepared_shard_ids(shard_id);
    response.add_deciding_shard_ids(deciding_shard_id);
  }
  Respond(connection_id, std::move(response));
}

void DataService::HandleNotices(replication::ConnectionId connection_id) {
  for (const uint64_t id : received_batch_.renewed_snapshot_ids()) {
    host_.snapshots().Renew({received_batch_.origin(), id});
  }
  for (const uint64_t id : received_batch_.released_snapshot_ids()) {
    host_.snapshots().Release({received_batch_.origin(), id});
  }
  for (const rpc::RequestReference& reference : received_batch_.cancellations()) {
    if (shard::Placement* placement = placements_.FindAndPoll(reference.shard_id())) {
      placement->Cancel(connection_id, reference.sequence());
    }
  }
  for (const rpc::RequestReference& reference : received_batch_.continuations()) {
    if (shard::Leader* leader = FindLeader(reference.shard_id())) {
      leader->Continue(connection_id, reference.sequence());
    }
  }
  for (const rpc::DeadlockProbe& probe : received_batch_.deadlock_probes()) {
    if (shard::Leader* leader = FindLeader(probe.shard_id())) leader->HandleProbe(probe);
  }
  for (const rpc::TransactionReference& reference : received_batch_.keep_alives()) {
    if (shard::Leader* leader = FindLeader(reference.shard_id())) {
      leader->KeepAlive(reference);
    }
  }
  for (const rpc::Confirmation& confirmation : received_batch_.confirmations()) {
    const shard::Placement* placement = placements_.Find(confirmation.shard_id());
    rpc::ResponseBatch& batch = FindClientForOutput(connection_id)->batch;
    if (placement != nullptr && placement->IsFollowing(confirmation.epoch())) {
      batch.add_confirmed_sequences(confirmation.sequence());
    } else {
      batch.add_refused_sequences(confirmation.sequence());
    }
  }
  for (const NodeId node_id : received_batch_.suspected_node_ids()) peers_.Suspect(node_id);
  if (received_batch_.is_ping()) FindClientForOutput(connection_id);
}

shard::Leader* DataService::FindLeader(ShardId shard_id) {
  shard::Placement* placement = placements_.FindAndPoll(shard_id);
  return placement == nullptr ? nullptr : placement->leader();
}

void DataService::Close(replication::ConnectionId connection_id) {
  if (clients_.erase(connection_id) == 0) return;
  placements_.VisitAll([connection_id](shard::Placement& placement) {
    placement.DropConnection(connection_id);
    return false;
  });
  // Only placements that wait for something can have been affected.
  placements_.Tick();
  placements_.ScheduleDeferredPolls();
}

DataService::Client* DataService::FindClientForOutput(replication::ConnectionId connection_id) {
  const auto found = clients_.find(connection_id);
  if (found == clients_.end()) return nullptr;
  if (!std::exchange(found->second.has_output, true)) {
    clients_with_output_.push_back(connection_id);
    scheduler_.RequestOutput();
  }
  return &found->second;
}

void DataService::ScheduleClientCheck() {
  if (check_timer_.is_pending()) return;
  check_timer_.Start(kClientCheckIntervalMs * kMicrosecondsPerMillisecond,
                     [this] { CheckClients(); });
}

void DataService::CheckClients() {
  std::vector<replication::ConnectionId> silent_ids;
  for (auto& [id, client] : clients_) {
    const int64_t receive_time_us = client.channel->last_receive_time_us();
    const size_t output_bytes = client.channel->GetPendingOutputSize() + client.delayed_bytes;
    // Reading may be paused while a client takes a large result.
    const bool has_read = output_bytes < std::exchange(client.pending_output_bytes, output_bytes);
    const bool is_awaited = client.unanswered_request_count > 0 || client.is_reading_paused;
    if (std::exchange(client.last_receive_time_us, receive_time_us) != receive_time_us ||
        has_read) {
      client.silent_check_count = 0;
    } else if (is_awaited || client.silent_check_count > 0) {
      if (++client.silent_check_count == 1) FindClientForOutput(id)->batch.set_is_ping(true);
      if (client.silent_check_count == kMaxSilentCheckCount) silent_ids.push_back(id);
    }
    if (is_awaited || client.silent_check_count > 0) ScheduleClientCheck();
  }
  for (const replication::ConnectionId id : silent_ids) {
    KINTSUGI_PROBE("worker.silent_client_closed");
    LOG_WARNING("cancelling the requests of a silent client", "peer",
                clients_.at(id).channel->peer_name(), "silence_ms",
                kMaxSilentCheckCount * kClientCheckIntervalMs);
    Close(id);
  }
}

void DataService::SendDelayedBatches(Client& client) {
  for (; !client.delayed_batches.empty(); client.delayed_batches.pop_front()) {
    if (client.channel->GetPendingOutputSize() > kMaxPendingOutputBytes) return;
    client.channel->SendSerialized(client.delayed_batches.front(), {});
    client.delayed_bytes -= client.delayed_batches.front().size();
  }
  client.is_reading_paused = false;
  client.channel->ResumeReading();
}

void DataService::SendBatch(Client& client) {
  client.batch.set_durable_position(host_.log().GetDurablePosition());
  client.batch.set_incarnation(host_.cluster().own_incarnation);
  for (auto& peer : *client.batch.mutable_peer_positions()) peers_.FillPosition(peer);
  host_.snapshots().clock().CopyTo(client.batch.mutable_clock());
  client.batch.mutable_clock()->set_commit_time_us(host_.snapshots().commit_time_us());
  client.batch.set_reference_version(host_.cluster().reference_version);
  if (client.delayed_batches.empty() &&
      client.channel->GetPendingOutputSize() <= kMaxPendingOutputBytes) {
    client.channel->Send(client.batch);
  } else {
    client.delayed_bytes +=
        client.delayed_batches.emplace_back(client.batch.SerializeAsString()).size();
  }
  // Clear() would keep the capacity of each response's rows.
  if (client.batch_row_bytes >= kMaxBatchRowBytes) rpc::ResponseBatch().Swap(&client.batch);
  client.batch.Clear();
  client.batch_row_bytes = 0;
  if (client.channel->GetPendingOutputSize() > kMaxPendingOutputBytes) {
    client.channel->PauseReading();
    client.is_reading_paused = true;
    ScheduleClientCheck();
  }
}

}  // namespace kintsugi::worker
