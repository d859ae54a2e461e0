#pragma once

#include <optional>

#include "shard/connection_scheduler.h"
#include "shard/request.h"
#include "shard/unlogged_answers.h"

namespace kintsugi::shard {

// Answers the requests that log no entry. Such an answer may reflect the whole log, so it is held
// until the log is committed and the leadership is confirmed. Every Step returned is kDone.
class Responder {
 public:
  Responder(Host& host, ShardStore& store, Replicator& replicator, ConnectionScheduler& scheduler,
            const TransactionTable& transactions)
      : host_(host),
        store_(store),
        replicator_(replicator),
        scheduler_(scheduler),
        transactions_(transactions) {}

  Step Answer(const PendingRequest& request, rpc::Response response);
  Step Succeed(const PendingRequest& request);
  Step Fail(const PendingRequest& request, const Status& status);
  Step FailCancelled(const PendingRequest& request);
  Step FailLostTransaction(const PendingRequest& request);
  // An attempt that was applied before the schema change keeps its answer.
  Step RefuseStaleRequest(const PendingRequest& request, rpc::Outcome outcome);
  // Also recovers the connection from the failure.
  Step FailStatement(PendingRequest& request, const storage::ExecuteResult& result);
  // Sets `is_committed` and `timestamp` if this shard holds a decision for the request's
  // transaction.
  void AddDecision(const PendingRequest& request, rpc::Response& response) const;
  // For a statement that logged no entry: gives `response` to all its other attempts too.
  void MakeAnswerFinal(const PendingRequest& request, const rpc::Response& response);
  // Returns nothing if no other attempt of the exactly-once `request` was answered.
  std::optional<Step> AnswerRepeatedRequest(const PendingRequest& request);

 private:
  Host& host_;
  ShardStore& store_;
  Replicator& replicator_;
  ConnectionScheduler& scheduler_;
  const TransactionTable& transactions_;
  UnloggedAnswers unlogged_answers_;
};

}  // namespace kintsugi::shard
