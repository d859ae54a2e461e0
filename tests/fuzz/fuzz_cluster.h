#pragma once

#include <memory>
#include <optional>
#include <string>

#include "simulator/cluster.h"
#include "simulator/sql_client.h"

namespace kintsugi::fuzz {

// A simulated cluster with the table `items`, which serves a number of inputs and is then replaced.
// Starting one for each input would be too slow, so a failure may depend on earlier inputs.
class FuzzCluster {
 public:
  static constexpr int64_t kTimeoutUs = 60 * kMicrosecondsPerSecond;

  static FuzzCluster& GetInstance() {
    constexpr int kInputsPerCluster = 500;
    static std::unique_ptr<FuzzCluster> instance;
    if (instance == nullptr || ++instance->input_count_ == kInputsPerCluster) {
      instance = nullptr;
      instance = std::make_unique<FuzzCluster>();
    }
    return *instance;
  }

  FuzzCluster() {
    // Empty coordinators wait a second for an existing cluster, and then the workers register.
    scheduler_.RunFor(2 * kMicrosecondsPerSecond);
    const std::unique_ptr<simulator::SqlClient> client = Connect();
    for (const char* sql : {"CREATE TABLE items (id integer PRIMARY KEY, name text)",
                            "SELECT create_distributed_table('items', 'id', shard_count => 2)",
                            "INSERT INTO items VALUES (1, 'a'), (2, 'b'), (3, NULL)"}) {
      KINTSUGI_CHECK(Query(*client, sql).ok());
    }
  }

  simulator::Cluster& cluster() { return cluster_; }
  void RunFor(int64_t duration_us) { scheduler_.RunFor(duration_us); }

  std::unique_ptr<simulator::SqlClient> Connect() {
    auto client = std::make_unique<simulator::SqlClient>(cluster_.client_loop());
    Run(client->Connect(cluster_.coordinators()[0]->config().sql_listen_address, kTimeoutUs));
    KINTSUGI_CHECK(client->is_connected());
    return client;
  }

  simulator::QueryResult Query(simulator::SqlClient& client, std::string sql) {
    simulator::QueryResult result;
    Run(StoreResult(client.Query(std::move(sql), {}, kTimeoutUs), &result));
    return result;
  }

 private:
  static Task<> StoreResult(Task<simulator::QueryResult> query, simulator::QueryResult* result) {
    *result = co_await query;
  }

  void Run(Task<> task) {
    TaskScope scope;
    scope.Spawn(std::move(task));
    KINTSUGI_CHECK(scheduler_.RunUntil([&] { return scope.empty(); }, 2 * kTimeoutUs));
  }

  simulator::Scheduler scheduler_{1};
  simulator::Verdict verdict_;
  simulator::Cluster cluster_{&scheduler_, &verdict_};
  int input_count_ = 0;
};

}  // namespace kintsugi::fuzz
