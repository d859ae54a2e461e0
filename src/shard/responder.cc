#include "shard/responder.h"

#include "common/probe.h"

namespace kintsugi::shard {

Step Responder::Answer(const PendingRequest& request, rpc::Response response) {
  replicator_.Respond(request.connection_id, std::move(response), store_.last_lsn(),
                      /*needs_proof=*/true);
  return Step::kDone;
}

Step Responder::Succeed(const PendingRequest& request) {
  return Answer(request, MakeResponse(request.request.sequence()));
}

Step Responder::Fail(const PendingRequest& request, const Status& status) {
  return Answer(request, MakeErrorResponse(request.request.sequence(), status));
}

Step Responder::FailCancelled(const PendingRequest& request) {
  return Fail(request,
              MakeError(sqlstate::kQueryCanceled, "canceling statement due to user request"));
}

Step Responder::FailLostTransaction(const PendingRequest& request) {
  return Fail(request,
              MakeError(sqlstate::kSerializationFailure,
                        "the transaction was aborted on shard {}: its leader or schema changed, or "
                        "it was idle while other requests waited for its locks",
                        store_.shard_id()));
}

Step Responder::FailStatement(PendingRequest& request, const storage::ExecuteResult& result) {
  scheduler_.HandleFailure(result);
  if (result.outcome != storage::ExecuteOutcome::kStorageFault) return Fail(request, result.status);
  // The fault ends this leadership. The client retries on the follower, if there is one.
  const uint64_t sequence = request.request.sequence();
  host_.clients().Respond(request.connection_id, replicator_.HasFollower()
                                                     ? MakeResponse(sequence, rpc::WRONG_LEADER)
                                                     : MakeErrorResponse(sequence, result.status));
  return Step::kDone;
}

std::optional<Step> Responder::AnswerRepeatedRequest(const PendingRequest& request) {
  const uint64_t sequence = request.request.sequence();
  const WriteResult* result = store_.state().FindResult(request.origin, sequence);
  if (result != nullptr && !result->has_lost_rows) {
    KINTSUGI_PROBE("leader.repeated_request");
    return Answer(request, MakeResultResponse(sequence, *result));
  }
  if (result == nullptr && !store_.state().IsBelowFloor(request.origin, sequence))
    return std::nullopt;
  return Fail(request, MakeError(sqlstate::kOutcomeUnknown,
                                 "the result of request {} is no longer stored", sequence));
}

}  // namespace kintsugi::shard
