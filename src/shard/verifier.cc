#include "shard/verifier.h"

#include "common/log.h"
#include "replication/responses.h"

namespace kintsugi::shard {

Verifier::Verifier(Host& host, ShardStore& store, Replicator& replicator, RequestPointer request,
                   Lsn lsn, std::shared_ptr<const storage::ShardSnapshot> snapshot)
    : host_(host), store_(store), replicator_(replicator), request_(std::move(request)), lsn_(lsn) {
  store.ComputeDigest(std::move(snapshot), lifetime_, [this](Result<uint64_t> digest) {
    digest_ = std::move(digest);
    host_.SchedulePoll(store_.shard_id());
  });
}

void Verifier::Refuse() {
  host_.clients().Respond(request_->connection_id,
                          MakeResponse(request_->request.sequence(), rpc::WRONG_LEADER));
}

bool Verifier::Poll() {
  if (!digest_) return false;
  if (!digest_->ok()) {
    host_.clients().Respond(request_->connection_id,
                            MakeErrorResponse(request_->request.sequence(), digest_->status()));
    request_ = nullptr;
    return true;
  }
  rpc::Response response = MakeResponse(request_->request.sequence());
  response.set_is_consistent(true);
  for (const Replica& replica : replicator_.replicas()) {
    if (replica.role != Replica::Role::kFollower) continue;
    if (replica.verified_lsn != lsn_) return false;
    if (replica.content_digest == **digest_) continue;
    response.set_is_consistent(false);
    LOG_ERROR("placements differ", "shard_id", request_->request.shard_id(), "lsn", lsn_,
              "follower_node_id", replica.node_id);
  }
  if (response.is_consistent() && replicator_.HasFollower()) store_.MarkVerified();
  replicator_.Respond(request_->connection_id, std::move(response), lsn_, /*needs_proof=*/false);
  request_ = nullptr;
  return true;
}

}  // namespace kintsugi::shard
