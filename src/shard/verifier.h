#pragma once

#include <memory>
#include <optional>

#include "replication/replicator.h"
#include "shard/request.h"

namespace kintsugi::shard {

// Answers one VERIFY request: compares the leader's content digest with the one that the follower
// computes when it replays the VERIFY entry.
class Verifier {
 public:
  // `snapshot` holds the leader's rows as of `lsn`.
  Verifier(Host& host, ShardStore& store, Replicator& replicator, RequestPointer request, Lsn lsn,
           std::shared_ptr<const storage::ShardSnapshot> snapshot);

  // Returns true once the request is answered.
  bool Poll();
  // Answers with WRONG_LEADER instead.
  void Refuse();

 private:
  Host& host_;
  ShardStore& store_;
  Replicator& replicator_;
  RequestPointer request_;
  const Lsn lsn_;
  std::optional<Result<uint64_t>> digest_;
  Lifetime lifetime_;
};

}  // namespace kintsugi::shard
