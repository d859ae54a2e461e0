#pragma once

#include <optional>

#include "shard/connection_scheduler.h"
#include "shard/request.h"

namespace kintsugi::shard {

// Answers the requests that log no entry. Such an answer may reflect the whole log, so it is held
// until the log is committed and the leadership is confirmed. Every Step returned is kDone.
class Responder {
 public:
  Responder(Host& host, ShardStore& store, Replicator& replicator, ConnectionScheduler& scheduler)
      : host_(host), store_(store), replicator_(replicator), scheduler_(scheduler) {}

  Step Answer(const PendingRequest& request, rpc::Response response);
  Step Succeed(const PendingRequest& request);
  Step Fail(const PendingRequest& request, const Status& status);
  Step FailCancelled(const PendingRequest& request);
  Step FailLostTransaction(const PendingRequest& request);
  // Also recovers the connection from the failure.
  Step FailStatement(PendingRequest& request, const storage::ExecuteResult& result);
  // Returns nothing if the request was not applied before.
  std::optional<Step> AnswerRepeatedRequest(const PendingRequest& request);

 private:
  Host& host_;
  ShardStore& store_;
  Replicator& replicator_;
  ConnectionScheduler& scheduler_;
};

}  // namespace kintsugi::shard
