#include "shard/entry_writer.h"

#include <algorithm>

#include "common/probe.h"
#include "replication/entry_fragments.h"
#include "replication/responses.h"
#include "replication/snapshot_registry.h"

namespace kintsugi::shard {
namespace {

// More changed rows are logged as compressed fragments, as those of a transaction are.
constexpr size_t kMaxUncompressedRowBytes = 64 << 10;
// All shards of a worker may hold this many at once.
constexpr size_t kFragmentsPerJob = 2;
// Other shards' entries share the log's syncs, so fragments must not make those slow.
constexpr uint64_t kMaxUnsyncedBytes = 2 << 20;

// Every entry raises the worker's commit time, so the answer to a PREPARE carries the shard's to
// the decision. A COMMIT_PREPARED arrives with its decision's.
void StampCommitTime(replication::SnapshotRegistry& registry, const replication::ShardState& state,
                     rpc::LogEntry& entry) {
  registry.RaiseCommitTime(std::max(state.max_commit_time_us(), entry.commit_time_us()));
  if (entry.kind() != rpc::LogEntry::WRITE) return;
  entry.set_commit_time_us(registry.commit_time_us());
  if (entry.has_decision()) {
    entry.mutable_decision()->mutable_timestamp()->set_commit_time_us(entry.commit_time_us());
  }
}

}  // namespace

struct EntryWriter::PendingEntry {
  rpc::LogEntry entry;
  Reply reply;
  WriteResult result;
  StatementList statements;  // Their head is in `entry`.
  bool is_long = false;
  replication::FollowerClaimPointer claim;
};

struct EntryWriter::LargeEntry : PendingEntry {
  Status SplitNextFragments() {
    if (!splitter)
      splitter = std::make_unique<replication::EntrySplitter>(entry, statements.tail());
    while (splitter->has_more() && fragments.size() < kFragmentsPerJob) {
      ASSIGN_OR_RETURN(fragments.emplace_back(), splitter->TakeFragment());
    }
    return {};
  }

  const bool changes_rows = entry.kind() != rpc::LogEntry::PREPARE;
  // A background job owns the other members meanwhile.
  bool is_splitting = false;
  std::unique_ptr<replication::EntrySplitter> splitter;
  std::vector<std::string> fragments;
  Status status;
};

void EntryWriter::AbandonEntry() {
  if (!large_entry_) return;
  const Reply& reply = large_entry_->reply;
  host_.clients().Respond(reply.connection_id, MakeResponse(reply.sequence, rpc::WRONG_LEADER));
  lifetime_.Reset();
  large_entry_ = nullptr;
  store_.connection().Release(ConnectionOwner::kEntryWriter);
}

void EntryWriter::AnswerHiddenWrite(bool is_visible) {
  const std::unique_ptr<HiddenAnswer> answer = std::move(hidden_answer_);
  if (!answer) return;
  if (!is_visible) answer->response = MakeResponse(answer->response.sequence(), rpc::WRONG_LEADER);
  replicator_.SendResponse(answer->connection_id, std::move(answer->response));
}

void EntryWriter::Write(rpc::LogEntry entry, const PendingRequest* request) {
  PendingEntry pending{.entry = std::move(entry)};
  if (request != nullptr) pending.reply = {request->connection_id, request->request.sequence()};
  pending.is_long = request != nullptr && request->is_long;
  Start(pending);
}

void EntryWriter::WriteTransaction(rpc::LogEntry entry, const PendingRequest& request,
                                   StatementList statements, WriteResult result) {
  last_origin_ = request.origin;
  last_fencing_token_ = request.request.fencing_token();
  if (entry.kind() == rpc::LogEntry::WRITE) replication::AttachResult(result, entry);
  statements.SwapHead(replication::GetStatements(entry));
  PendingEntry pending{.entry = std::move(entry),
                       .reply = {request.connection_id, request.request.sequence()},
                       .result = std::move(result),
                       .statements = std::move(statements),
                       .is_long = request.is_long};
  Start(pending);
}

void EntryWriter::Start(PendingEntry& pending) {
  KINTSUGI_CHECK(store_.connection().owner() == ConnectionOwner::kEventLoop);
  rpc::LogEntry& entry = pending.entry;
  entry.set_epoch(epoch_);
  StampCommitTime(host_.snapshots(), store_.state(), entry);
  if (const int64_t row_id = store_.GetRowIdCounter(); row_id > store_.state().last_row_id()) {
    entry.set_last_row_id(row_id);
  }
  const size_t size_bytes = entry.ByteSizeLong();
  const bool is_row_based = entry.statements_size() != 0 && entry.statements(0).has_resolved();
  const size_t max_size_bytes =
      is_row_based ? kMaxUncompressedRowBytes : replication::kFragmentSizeBytes;
  if (size_bytes <= max_size_bytes && pending.statements.tail() == nullptr) {
    buffer_.resize(size_bytes);
    entry.SerializeWithCachedSizesToArray(reinterpret_cast<uint8_t*>(buffer_.data()));
    store_.log().Append(epoch_, buffer_);
    if (buffer_.capacity() > replication::kFragmentSizeBytes / 64) buffer_ = std::string();
    return Finish(pending);
  }
  KINTSUGI_PROBE("leader.fragmented_entry");
  store_.connection().Acquire(ConnectionOwner::kEntryWriter);
  large_entry_ = std::make_shared<LargeEntry>(LargeEntry{std::move(pending)});
  PrepareFragments();
}

bool EntryWriter::IsWritingRows() const { return large_entry_ && large_entry_->changes_rows; }

bool EntryWriter::HasInvisibleStaleWrite() const {
  const ShardStore::FrozenCommit* frozen = store_.frozen_commit();
  return (IsWritingRows() || (frozen != nullptr && frozen->hidden_lsn != 0)) &&
         host_.fencing_tokens().IsStale(last_origin_, last_fencing_token_);
}

void EntryWriter::NoteChangedKeys(std::span<const uint64_t> key_hashes) {
  if (key_hashes.empty()) all_keys_lsn_ = store_.last_lsn();
  for (const uint64_t key_hash : key_hashes)
    changed_keys_.emplace_back(store_.last_lsn(), key_hash);
}

void EntryWriter::HoldUntilCommit(replication::FollowerClaimPointer claim) {
  if (large_entry_) {
    large_entry_->claim = std::move(claim);
  } else if (claim) {
    claims_.emplace_back(store_.last_lsn(), std::move(claim));
  }
}

Lsn EntryWriter::GetVisibleLsn(std::span<const uint64_t> key_hashes) const {
  if (key_hashes.size() != 1) {
    return std::max(all_keys_lsn_, changed_keys_.empty() ? Lsn() : changed_keys_.back().first);
  }
  for (auto changed = changed_keys_.rbegin(); changed != changed_keys_.rend(); ++changed) {
    if (changed->second == key_hashes.front()) return std::max(all_keys_lsn_, changed->first);
  }
  return all_keys_lsn_;
}

void EntryWriter::Poll() {
  changed_keys_.erase(
      changed_keys_.begin(),
      std::find_if(changed_keys_.begin(), changed_keys_.end(),
                   [this](auto changed) { return changed.first > replicator_.commit_lsn(); }));
  std::erase_if(claims_,
                [this](const auto& held) { return held.first <= replicator_.commit_lsn(); });
  if (large_entry_ && !large_entry_->is_splitting) WriteFragments();
}

void EntryWriter::Finish(PendingEntry& pending) {
  // A COMMIT_PREPARED cannot be hidden, because other shards may already show its transaction.
  const bool is_hidden = pending.is_long && pending.entry.kind() == rpc::LogEntry::WRITE &&
                         store_.HasLargeUncommittedChange() &&
                         store_.FreezeLastCommit(store_.last_lsn());
  if (const Reply& reply = pending.reply; reply.connection_id != 0) {
    rpc::Response response = MakeResultResponse(reply.sequence, pending.result);
    if (pending.entry.has_prepared()) response.set_is_prepared(true);
    if (pending.entry.has_decision()) {
      *response.mutable_timestamp() = pending.entry.decision().timestamp();
    }
    if (is_hidden && KINTSUGI_SAFETY_RULE("answer_follows_visibility")) {
      KINTSUGI_PROBE("leader.write_hidden_until_commit");
      hidden_answer_ =
          std::make_unique<HiddenAnswer>(HiddenAnswer{reply.connection_id, std::move(response)});
    } else {
      replicator_.Respond(reply.connection_id, std::move(response), store_.last_lsn(),
                          /*needs_proof=*/false);
    }
  }
  if (pending.is_long) last_large_lsn_ = store_.last_lsn();
  pending.statements.SwapHead(replication::GetStatements(pending.entry));
  store_.Record(std::move(pending.entry), std::move(pending.result), std::move(pending.statements));
}

void EntryWriter::PrepareFragments() {
  large_entry_->is_splitting = true;
  host_.loop().RunInBackground(
      Lane::kGeneral, [large = large_entry_] { large->status = large->SplitNextFragments(); },
      lifetime_.Guard([this] {
        // The fault ends this leadership.
        if (!large_entry_->status.ok()) return store_.ReportFault(large_entry_->status);
        large_entry_->is_splitting = false;
        host_.SchedulePoll(store_.shard_id());
      }));
}

void EntryWriter::WriteFragments() {
  if (host_.log().GetUnsyncedBytes() > kMaxUnsyncedBytes) {
    return host_.SchedulePollAfterSync(store_.shard_id());
  }
  for (const std::string& fragment : std::exchange(large_entry_->fragments, {})) {
    store_.log().Append(large_entry_->entry.epoch(), fragment);
  }
  if (large_entry_->splitter->has_more()) return PrepareFragments();
  const std::shared_ptr<LargeEntry> finished = std::move(large_entry_);
  store_.connection().Release(ConnectionOwner::kEntryWriter);
  all_keys_lsn_ = last_large_lsn_ = store_.last_lsn();
  HoldUntilCommit(std::move(finished->claim));
  Finish(*finished);
}

}  // namespace kintsugi::shard
