#pragma once

#include <gtest/gtest.h>

#include <deque>
#include <map>
#include <memory>
#include <optional>
#include <set>
#include <string>
#include <utility>
#include <vector>

#include "coordinator/execution/cluster_view.h"
#include "coordinator/execution/shard_client.h"
#include "io/task.h"
#include "rpc/channel.h"
#include "rpc/operations.h"
#include "simulator/io/network.h"
#include "simulator/io/process.h"
#include "simulator/io/scheduler.h"

namespace kintsugi::coordinator {

// A worker's data service that records what it receives, and answers as the test tells it to.
class ScriptedWorker {
 public:
  ScriptedWorker(simulator::Scheduler& scheduler, simulator::Network& network,
                 const std::string& name)
      : process_(&scheduler, &network, name, 1), server_(process_.loop(), {name, "secret"}) {
    server_.SetHandler(rpc::Service::kData, [this](std::unique_ptr<rpc::Channel> channel) {
      channel_ = std::move(channel);
      channel_->Start(
          {.on_message = [this](std::string_view message, std::string_view) { Receive(message); },
           .on_close = [](const Status&) {}});
    });
    KINTSUGI_CHECK(server_.Listen(name + ":1").ok());
  }

  simulator::Process& process() { return process_; }
  void Send(const rpc::ResponseBatch& batch) { channel_->Send(batch); }
  void Respond(const rpc::Request& request, rpc::Response response) {
    rpc::ResponseBatch batch;
    response.set_sequence(request.sequence());
    *batch.add_responses() = std::move(response);
    Send(batch);
  }
  void Disconnect() { channel_.reset(); }

  std::deque<rpc::Request> requests;
  // The merged fields of all batches, other than `requests`.
  rpc::RequestBatch control_fields;
  int batch_count = 0;

 private:
  void Receive(std::string_view message) {
    rpc::RequestBatch batch;
    KINTSUGI_CHECK(rpc::ParseMessage(message, batch));
    ++batch_count;
    requests.insert(requests.end(), batch.requests().begin(), batch.requests().end());
    batch.clear_requests();
    control_fields.MergeFrom(batch);
    if (batch.is_ping()) Send({});
  }

  simulator::Process process_;
  rpc::ChannelServer server_;
  std::unique_ptr<rpc::Channel> channel_;
};

inline rpc::Response MakeOutcome(rpc::Outcome outcome) {
  rpc::Response response;
  response.set_outcome(outcome);
  return response;
}

inline rpc::Response MakeFailure(std::string_view code) {
  rpc::Response response = MakeOutcome(rpc::FAILED);
  response.mutable_error()->set_sqlstate(std::string(code));
  return response;
}

// A ShardClient and two workers on a simulated clock. Worker 1 leads the odd shards and follows the
// even ones.
class ScriptedClusterTest : public testing::Test, private ClusterView {
 protected:
  static constexpr int64_t kUnavailableTimeoutMs = 3000;

  ScriptedClusterTest() {
    for (ShardId shard_id = 1; shard_id <= 4; ++shard_id) {
      shards_[shard_id] = {
          .epoch = 1, .leader_epoch = 1, .members = {{2 - shard_id % 2, 1}, {1 + shard_id % 2, 1}}};
    }
    client_.SetSession(256, 1);
  }

  ClusterView& cluster_view() { return *this; }
  void RunForMs(int64_t duration_ms) { scheduler_.RunFor(duration_ms * 1000); }

  // Waits for the worker's next request, which must be `operation`.
  rpc::Request TakeRequest(ScriptedWorker& worker, rpc::Operation operation) {
    if (!scheduler_.RunUntil([&worker] { return !worker.requests.empty(); }, 500'000)) {
      ADD_FAILURE() << "no request with operation " << operation << " within 500 ms";
      return {};
    }
    rpc::Request request = std::move(worker.requests.front());
    worker.requests.pop_front();
    EXPECT_EQ(request.operation_case(), operation);
    return request;
  }

  rpc::Request AnswerRequest(ScriptedWorker& worker, rpc::Operation operation,
                             rpc::Response response = {}) {
    rpc::Request request = TakeRequest(worker, operation);
    worker.Respond(request, std::move(response));
    return request;
  }

  void PromoteFollower(ShardId shard_id) {
    ShardLocation& location = shards_[shard_id];
    location.leader_epoch = ++location.epoch;
    location.members = {location.members.successor()};
    client_.OnClusterChanged();
  }

  void StartTask(Task<Status> task) {
    status_.reset();
    tasks_.Spawn(StoreStatus(std::move(task)));
  }

  // Returns the SQLSTATE of the started task, "OK", or "pending" after `timeout_ms`.
  std::string WaitForResult(int64_t timeout_ms = 100) {
    scheduler_.RunUntil([this] { return status_.has_value(); }, timeout_ms * 1000);
    if (!status_) return "pending";
    return status_->ok() ? "OK" : status_->error().sqlstate;
  }

  simulator::Scheduler scheduler_{1};
  simulator::Network network_{&scheduler_};
  simulator::Process process_{&scheduler_, &network_, "coordinator", 1};
  ScriptedWorker worker1_{scheduler_, network_, "worker1"};
  ScriptedWorker worker2_{scheduler_, network_, "worker2"};
  std::map<ShardId, ShardLocation> shards_;
  size_t node_count_ = 3;
  std::vector<NodeId> worker_ids_ = {1, 2};
  std::set<NodeId> stalled_ids_;
  uint64_t reported_position_ = 0;
  ShardClient client_{process_.loop(), *this, {"coordinator", "secret"}, kUnavailableTimeoutMs};
  Cancellation cancellation_;
  std::optional<Status> status_;
  TaskScope tasks_;

 private:
  Task<> StoreStatus(Task<Status> task) { status_ = co_await task; }

  std::optional<ShardLocation> LocateShard(ShardId shard_id) const override {
    return shards_.at(shard_id);
  }
  std::optional<WorkerEndpoint> FindWorker(NodeId node_id) const override {
    return WorkerEndpoint{fmt::format("worker{}", node_id), fmt::format("worker{}:1", node_id), 1};
  }
  Incarnation GetIncarnation(NodeId /*node_id*/) const override { return 1; }
  bool IsWorkerStalled(NodeId node_id) const override { return stalled_ids_.contains(node_id); }
  bool IsPlacementBlocked(ShardId /*shard_id*/, NodeId /*node_id*/) const override { return false; }
  std::string DescribeUnavailability(ShardId /*shard_id*/) const override { return ""; }
  std::vector<NodeId> ListWorkers() const override { return worker_ids_; }
  size_t GetNodeCount() const override { return node_count_; }
  uint64_t GetReferenceVersion(const std::vector<TableId>* /*table_ids*/,
                               ColumnMask /*column_mask*/) const override {
    return 0;
  }
  void ReportDurablePosition(NodeId /*node_id*/, Incarnation /*incarnation*/,
                             uint64_t position) override {
    reported_position_ = std::max(reported_position_, position);
  }
};

}  // namespace kintsugi::coordinator
