#pragma once

#include <optional>

#include "replication/shard_store.h"

namespace kintsugi::shard {

// Brings the log of a former placement up to that of its shard's witness, so that it can replace
// the lost leader. It lasts for at most one epoch. It asks the witness where its log ends, seals it
// if the two logs leave no gap, drops its own entries that the witness lacks, and fetches the rest.
// The previous witness only supplies entries that close a gap. It has no part in the decision.
class WitnessTakeover {
 public:
  WitnessTakeover(replication::Host& host, replication::ShardStore& store, Epoch epoch,
                  const Members& members)
      : host_(host),
        store_(store),
        epoch_(epoch),
        min_position_(members.witness().min_position),
        witness_{.node_id = members.witness().node_id},
        previous_{.node_id = members.previous_witness().node_id} {}

  // Whether it has asked for the seal. From then on nothing else may change the log.
  bool has_begun() const { return has_begun_; }
  // Whether the two logs together lacked entries at the last Poll().
  bool has_gap() const { return has_gap_; }
  // What the witness knows to be committed.
  Lsn commit_lsn() const { return witness_.answer ? witness_.answer->commit_lsn() : 0; }

  void HandleAnswer(NodeId sender_node_id, const rpc::TakeoverMessage& message);
  // Returns true once the log durably holds every committed entry, and the leader can add none.
  // Call it on every tick. Requires a store without a fault.
  bool Poll();
  // Instead of Poll(), once an operator has accepted a loss. Returns true once the log durably
  // holds all that continues it in the logs that the arguments select.
  bool PollAfterLoss(bool uses_witness, bool uses_previous_witness);

 private:
  struct Source {
    LogPosition GetEnd() const;

    NodeId node_id = 0;
    Lsn requested_lsn = 0;
    int64_t next_query_time_us = 0;
    std::optional<rpc::TakeoverMessage::Answer> answer;
  };

  // These two require the witness's answer.
  bool HasGap(LogPosition min_position) const;
  bool CanPreviousWitnessCloseGap() const;
  // Whether `source` has answered, with a newer log that continues this placement's.
  bool CanFetch(const Source& source) const;
  // Seals the witness, and then fetches from `source`. Returns what Poll() does.
  bool SealAndFetch(Source& source);
  // The last entry that both logs have, or nothing if there is a gap.
  std::optional<Lsn> FindCommonLsn(const Source& source) const;
  void ContinueFetch(Source& source);
  void SendQueryIfDue(Source& source, Lsn first_lsn = 0);

  replication::Host& host_;
  replication::ShardStore& store_;
  const Epoch epoch_;
  const LogPosition min_position_;
  Source witness_;
  Source previous_;
  bool has_begun_ = false;
  bool has_gap_ = false;
};

}  // namespace kintsugi::shard
