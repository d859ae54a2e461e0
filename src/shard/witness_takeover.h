#pragma once

#include <optional>

#include "replication/shard_store.h"

namespace kintsugi::shard {

// Brings the log of a former placement up to that of its shard's witness, so that it can replace
// the lost leader. It lasts for at most one epoch. It asks the witness where its log ends, seals it
// if the two logs leave no gap, drops its own entries that the witness lacks, and fetches the rest.
class WitnessTakeover {
 public:
  WitnessTakeover(replication::Host& host, replication::ShardStore& store, Epoch epoch,
                  const Witness& witness)
      : host_(host), store_(store), epoch_(epoch), witness_(witness) {}

  // Whether it has asked for the seal. From then on nothing else may change the log.
  bool has_begun() const { return has_begun_; }
  // Whether the two logs together lacked entries at the last Poll().
  bool has_gap() const { return has_gap_; }
  // What the witness knows to be committed.
  Lsn commit_lsn() const { return answer_ ? answer_->commit_lsn() : 0; }

  void HandleAnswer(NodeId sender_node_id, const rpc::TakeoverMessage& message);
  // Returns true once the log durably holds every committed entry, and the leader can add none.
  // Call it on every tick. Requires a store without a fault.
  bool Poll();

 private:
  LogPosition GetWitnessEnd() const;
  // The last entry that both logs have, or nothing if there is a gap.
  std::optional<Lsn> FindCommonLsn() const;
  void ContinueFetch(Lsn common_lsn);
  void SendQueryIfDue(Lsn first_lsn = 0);

  replication::Host& host_;
  replication::ShardStore& store_;
  const Epoch epoch_;
  const Witness witness_;
  bool has_begun_ = false;
  bool has_gap_ = false;
  Lsn requested_lsn_ = 0;
  int64_t next_query_time_us_ = 0;
  std::optional<rpc::TakeoverMessage::Answer> answer_;
};

}  // namespace kintsugi::shard
