#include "consensus/raft.h"

#include <algorithm>
#include <utility>

#include "common/check.h"

namespace kintsugi::consensus {
namespace {

// A stalled disk must not grow the queue. Dropping a message is always safe.
constexpr size_t kMaxHeldMessages = 4096;

}  // namespace

Raft::Raft(RaftOptions options, PersistentState state, Time now)
    : options_(std::move(options)),
      random_(options_.random_seed),
      now_(now),
      term_(state.term),
      voted_for_(std::move(state.voted_for)),
      log_(options_.initial_voters),
      image_(std::move(state.image)),
      commit_index_(image_.position.index),
      applied_index_(image_.position.index),
      must_restore_image_(image_.data != nullptr),
      recovery_nonce_(random_()),
      election_deadline_(now) {
  log_.Reset(image_);
  for (Entry& entry : state.entries) log_.Append(std::move(entry));
  durable_index_ = written_index_ = last_index();
  stored_commit_index_ = std::min(state.commit_index, last_index());
  was_log_empty_ = last_index() == 0;
  has_lost_entries_ = was_log_empty_ || state.has_lost_entries;
  if (options_.later_voter_timeout != Time())
    later_voter_deadline_ = now + options_.later_voter_timeout;
  FinishRecoveryIfComplete();
}

void Raft::Tick(Time now) {
  now_ = now;
  if (later_voter_deadline_ && now_ >= *later_voter_deadline_) {
    later_voter_deadline_.reset();
    if (!IsLogIntact()) FinishRecoveryIfComplete();
  }
  if (now_ >= next_recovery_request_at_ &&
      (role_ == Role::kRecovering || (leader_id_.empty() && MayHaveForgottenSuccessor()))) {
    RequestRecovery();
  }
  if (role_ == Role::kLeader) return TickLeader();
  if (now_ >= next_incarnation_notice_at_) SendKnownIncarnations();
  if (now_ >= election_deadline_) Campaign(/*is_pre_vote=*/true, /*is_transfer=*/false);
}

void Raft::Receive(const Message& message, Time now) {
  now_ = now;
  if (message.to() != options_.id || message.from() == options_.id || message.from().empty()) {
    return;
  }
  if (message.has_superseding_incarnation()) return HandleSupersession(message);
  if (IsFromForgottenGroup(message) || !AdmitSender(message)) return;
  if (message.has_recovery_request()) return HandleRecoveryRequest(message);
  if (message.has_recovery_response()) return HandleRecoveryResponse(message);
  const bool is_from_leader = message.has_append_request() || message.has_snapshot_chunk();
  if (role_ == Role::kRecovering && !is_from_leader) return;
  if (message.has_vote_request()) return HandleVoteRequest(message);
  if (!is_from_leader && !message.has_campaign_request() && message.recipient_incarnation() != 0 &&
      message.recipient_incarnation() != incarnation_) {
    return;
  }
  if (message.has_vote_response()) return HandleVoteResponse(message);

  if (message.term() < term_) {
    // The reply's term makes a deposed leader step down.
    if (is_from_leader) outbox_.push_back(MakeAppendResponse(message.from(), false, 0, 0));
    return;
  }
  if (is_from_leader) {
    if (role_ == Role::kLeader && message.term() == term_) {
      conflicting_leader_id_ = message.from();
      return;
    }
    BecomeFollower(message.term(), message.from());
  } else if (message.term() > term_) {
    BecomeFollower(message.term(), {});
  }
  if (message.has_append_request()) return HandleAppendRequest(message);
  if (message.has_snapshot_chunk()) return HandleSnapshotChunk(message);
  if (message.has_campaign_request() && leader_id_ == message.from()) {
    resigned_leader_id_ = leader_id_;
    resigned_at_ = now_;
    return Campaign(/*is_pre_vote=*/false, /*is_transfer=*/true);
  }
  const auto follower = progress_.find(message.from());
  if (follower == progress_.end()) return;
  if (message.has_append_response()) return HandleAppendResponse(message, follower->second);
  if (message.has_snapshot_response()) return HandleSnapshotResponse(message, follower->second);
}

bool Raft::CanPropose() const {
  return role_ == Role::kLeader && transfer_target_id_.empty() && !IsGenerationPending() &&
         last_index() - commit_index_ < options_.max_uncommitted_entries;
}

Index Raft::Propose(std::string data) {
  KINTSUGI_CHECK(CanPropose());
  Entry entry;
  entry.set_data(std::move(data));
  AppendEntry(std::move(entry));
  return last_index();
}

void Raft::Compact(Index index, std::shared_ptr<const std::string> data) {
  if (index <= image_.position.index) return;
  KINTSUGI_CHECK(index <= applied_index_);
  image_ = {{log_.GetTerm(index), index},
            std::move(data),
            log_.GetConfiguration(index),
            log_.GetTermId(index)};
  is_image_unwritten_ = true;
  log_.DropPrefix(index, options_.retained_log_bytes);
}

bool Raft::HasUnwrittenChanges() const {
  return is_vote_unwritten_ || is_image_unwritten_ || written_index_ < last_index();
}

std::optional<PersistentState> Raft::TakeWrite() {
  if (is_writing() || !HasUnwrittenChanges()) return std::nullopt;
  has_lost_entries_ = HasLostEntries();
  PersistentState write{.term = term_,
                        .voted_for = voted_for_,
                        .commit_index = std::max(commit_index_, stored_commit_index_),
                        .has_lost_entries = has_lost_entries_};
  if (is_image_unwritten_) {
    write.image = image_;
    written_index_ = image_.position.index;
  }
  while (written_index_ < last_index()) write.entries.push_back(log_.GetEntry(++written_index_));
  is_vote_unwritten_ = is_image_unwritten_ = false;
  ++started_write_count_;
  return write;
}

void Raft::OnWriteDurable() {
  KINTSUGI_CHECK(++durable_write_count_ == started_write_count_);
  durable_index_ = written_index_;
  while (!held_messages_.empty() && held_messages_.front().write_number <= durable_write_count_) {
    // A reply of an earlier term may describe entries that were replaced before they were written.
    if (held_messages_.front().message.term() == term_) {
      outbox_.push_back(std::move(held_messages_.front().message));
    }
    held_messages_.pop_front();
  }
  if (role_ == Role::kLeader) AdvanceCommitIndex();
}

std::vector<Message> Raft::TakeMessages() {
  for (const bool is_voter : {true, false}) {
    for (auto& [peer_id, progress] : progress_) {
      if (progress.is_voter == is_voter) SendEntries(peer_id, progress);
    }
  }
  return std::exchange(outbox_, {});
}

std::optional<StateImage> Raft::TakeImageToRestore() {
  if (!std::exchange(must_restore_image_, false)) return std::nullopt;
  return image_;
}

const Entry* Raft::TakeCommittedEntry() {
  if (must_restore_image_ || applied_index_ == commit_index_) return nullptr;
  return &log_.GetEntry(++applied_index_);
}

Message Raft::MakeMessage(const PeerId& to) const {
  Message message;
  message.set_from(options_.id);
  message.set_to(to);
  message.set_term(term_);
  message.set_incarnation(incarnation_);
  if (const auto known = peer_incarnations_.find(to); known != peer_incarnations_.end()) {
    message.set_recipient_incarnation(known->second);
  }
  return message;
}

void Raft::SendWhenDurable(Message message) {
  uint64_t write_number = started_write_count_ + (HasUnwrittenChanges() ? 1 : 0);
  if (write_number == durable_write_count_) {
    outbox_.push_back(std::move(message));
  } else if (held_messages_.size() < kMaxHeldMessages) {
    held_messages_.push_back({write_number, std::move(message)});
  }
}

}  // namespace kintsugi::consensus
