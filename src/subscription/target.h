#pragma once

#include <functional>
#include <optional>
#include <stop_token>
#include <string>

#include "subscription/blocking_client.h"
#include "subscription/pgoutput.h"

namespace kintsugi::subscription {

// How far a subscription has come.
struct Progress {
  enum class Phase { kNew = 0, kCopying = 1, kStreaming = 2 };
  Phase phase = Phase::kNew;
  Lsn lsn = 0;  // The tables have each transaction that ends at or before it.
};

// A worker's SQL session on this cluster. Each of its transactions also writes the subscription's
// row of pg_kintsugi.subscription_progress, so the two cannot disagree after any failure.
class Target {
 public:
  // Fences the subscription's previous worker: its later transactions fail.
  static Result<Target> Claim(BlockingClient::Parameters login, uint32_t subscription_id,
                              std::stop_token stop);

  BlockingClient& client() { return client_; }
  // As of the last commit.
  const Progress& progress() const { return progress_; }

  Status Begin();
  Status Commit(const Progress& progress);
  // Runs `write` between those two, and repeats that after a failover until it has committed once.
  Status CommitWithRetries(const Progress& progress, const std::function<Status()>& write);

 private:
  Target(BlockingClient client, BlockingClient::Parameters login, std::string row_condition,
         std::stop_token stop)
      : client_(std::move(client)),
        login_(std::move(login)),
        row_condition_(std::move(row_condition)),
        stop_(std::move(stop)) {}

  Status RepeatTransaction(const Progress& progress, const std::function<Status()>& write);

  BlockingClient client_;
  BlockingClient::Parameters login_;
  std::string row_condition_;
  std::stop_token stop_;
  Progress progress_;
  uint64_t commit_count_ = 0;
};

// Whether the same work may succeed without an operator.
bool IsTransient(const Status& status);

}  // namespace kintsugi::subscription
