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
  rpc::Response response = MakeErrorResponse(request.request.sequence(), status);
  MakeAnswerFinal(request, response);
  return Answer(request, std::move(response));
}

Step Responder::FailCancelled(const PendingRequest& request) {
  if (request.has_lock_timed_out) return Fail(request, MakeLockTimeoutError());
  return Fail(request,
              MakeError(sqlstate::kQueryCanceled, "canceling statement due to user request"));
}

Step Responder::FailLostTransaction(const PendingRequest& request) {
  return Fail(request, MakeError(sqlstate::kSerializationFailure,
                                 "the transaction was aborted on shard {}: {}", store_.shard_id(),
                                 transactions_.FindAbortCause(request.request.transaction())));
}

Step Responder::RefuseStaleRequest(const PendingRequest& request, rpc::Outcome outcome) {
  if (request.IsExactlyOnce()) {
    if (const auto step = AnswerRepeatedRequest(request)) return *step;
  }
  return Answer(request, MakeResponse(request.request.sequence(), outcome));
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

void Responder::AddDecision(const PendingRequest& request, rpc::Response& response) const {
  const auto& decisions = store_.state().decisions();
  const auto decision = decisions.find(MakeTransactionKey(request.request.transaction()));
  if (decision == decisions.end()) return;
  response.set_is_committed(true);
  *response.mutable_timestamp() = decision->second.timestamp();
}

void Responder::MakeAnswerFinal(const PendingRequest& request, const rpc::Response& response) {
  // A closed connection cancels only its own attempt. Rows without a change come from a SELECT,
  // which is safe to repeat.
  if (request.IsExactlyOnce() && request.connection_id != 0 && response.row_count() == 0 &&
      KINTSUGI_SAFETY_RULE("final_write_answers")) {
    unlogged_answers_.Record(request, response);
  }
}

std::optional<Step> Responder::AnswerRepeatedRequest(const PendingRequest& request) {
  KINTSUGI_CHECK(request.IsExactlyOnce());
  const uint64_t sequence = request.GetFirstSequence();
  const WriteResult* result = store_.state().FindResult(request.origin, sequence);
  if (result != nullptr && !result->has_lost_rows) {
    KINTSUGI_PROBE("leader.repeated_request");
    rpc::Response response = MakeResultResponse(request.request.sequence(), *result);
    if (request.request.has_commit()) AddDecision(request, response);
    return Answer(request, std::move(response));
  }
  if (const rpc::Response* answer = unlogged_answers_.Find(request)) {
    KINTSUGI_PROBE("leader.repeated_request_without_effect");
    rpc::Response response = *answer;
    response.set_sequence(request.request.sequence());
    return Answer(request, std::move(response));
  }
  if (result == nullptr && !store_.state().IsBelowFloor(request.origin, sequence) &&
      !unlogged_answers_.IsBelowFloor(request)) {
    return std::nullopt;
  }
  return Fail(request, MakeError(sqlstate::kOutcomeUnknown,
                                 "the result of request {} is no longer stored", sequence));
}

}  // namespace kintsugi::shard
