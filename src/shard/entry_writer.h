#pragma once

#include <memory>
#include <span>
#include <string>
#include <vector>

#include "replication/replicator.h"
#include "replication/shard_store.h"
#include "shard/request.h"

namespace kintsugi::shard {

// Logs the entries that a leader has executed, and remembers which keys they changed until they are
// committed. A large entry is logged in fragments over several polls, so that it stalls neither the
// event loop nor a connection; no other entry may be written meanwhile.
class EntryWriter {
 public:
  EntryWriter(Host& host, ShardStore& store, Replicator& replicator)
      : host_(host), store_(store), replicator_(replicator), all_keys_lsn_(store.last_lsn()) {}
  ~EntryWriter() { KINTSUGI_CHECK(large_entry_ == nullptr); }

  void set_epoch(Epoch epoch) { epoch_ = epoch; }
  bool is_busy() const { return store_.connection().owner() == ConnectionOwner::kEntryWriter; }
  // The same, except for a PREPARE entry.
  bool IsWritingRows() const;
  // Whether a write that can no longer be refused has a stale fencing token, and reads miss it.
  bool HasInvisibleStaleWrite() const;

  // Logs `entry`, and answers `request`, if not null, once it is committed.
  void Write(rpc::LogEntry entry, const PendingRequest* request);
  // The same for an entry that gets the `statements` of a transaction, and the answer `result`.
  void WriteTransaction(rpc::LogEntry entry, const PendingRequest& request,
                        StatementList statements, WriteResult result = {});
  // Notes that the entry just written changes these keys' rows; without keys, any rows.
  void NoteChangedKeys(std::span<const uint64_t> key_hashes);
  // Keeps `claim`, which may be null, until the followers have the entry just written.
  void HoldUntilCommit(replication::FollowerClaimPointer claim);
  // Returns the last LSN that a statement on these keys may reflect; without keys, on any rows.
  Lsn GetVisibleLsn(std::span<const uint64_t> key_hashes) const;

  void Poll();
  // The last entry that may be slow to replay, or zero.
  Lsn last_large_lsn() const { return last_large_lsn_; }
  // Answers the request of an unfinished entry with WRONG_LEADER. The caller reverts the store.
  void AbandonEntry();
  // Answers the request of the write behind the frozen commit, if there is one: with its
  // result if it `is_visible` now, and else with WRONG_LEADER.
  void AnswerHiddenWrite(bool is_visible);

 private:
  struct Reply {
    ConnectionId connection_id = 0;
    uint64_t sequence = 0;
  };
  struct HiddenAnswer {
    ConnectionId connection_id;
    rpc::Response response;
  };
  struct PendingEntry;
  struct LargeEntry;

  void Start(PendingEntry& pending);
  void Finish(PendingEntry& pending);
  void PrepareFragments();
  void WriteFragments();

  Host& host_;
  ShardStore& store_;
  Replicator& replicator_;
  Epoch epoch_ = 0;
  std::string buffer_;
  std::shared_ptr<LargeEntry> large_entry_;
  std::unique_ptr<HiddenAnswer> hidden_answer_;
  // Of the request of the last WriteTransaction().
  uint32_t last_origin_ = 0;
  uint64_t last_fencing_token_ = 0;

  Lsn last_large_lsn_ = 0;
  Lsn all_keys_lsn_;
  std::vector<std::pair<Lsn, uint64_t>> changed_keys_;  // (LSN, key hash), ascending.
  std::vector<std::pair<Lsn, replication::FollowerClaimPointer>> claims_;  // Ascending.
  Lifetime lifetime_;
};

}  // namespace kintsugi::shard
