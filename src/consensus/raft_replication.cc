// Replication of entries and state images from the leader to followers.
#include <algorithm>
#include <functional>
#include <utility>

#include "common/check.h"
#include "common/probe.h"
#include "consensus/raft.h"

namespace kintsugi::consensus {

void Raft::AppendEntry(Entry entry) {
  entry.set_term(term_);
  entry.set_term_id(term_id_);
  entry.set_index(last_index() + 1);
  log_.Append(std::move(entry));
}

void Raft::TickLeader() {
  if (now_ >= transfer_deadline_) transfer_target_id_.clear();
  auto is_responsive = [&](const PeerId& id) {
    return id == options_.id || now_ - progress_.at(id).heard_at < 2 * options_.election_timeout;
  };
  if (!HasQuorum(configuration(), is_responsive)) return BecomeFollower(term_, {});
  AdvanceConfiguration();
  const PeerId successor_id = ChooseSuccessor();
  if (GetLeaderPriority(successor_id) > GetLeaderPriority(options_.id) &&
      progress_.at(successor_id).match_index >= commit_index_) {
    TransferLeadership(now_);
  }
}

void Raft::ReportPartialMessage(const PeerId& peer_id, Time now) {
  now_ = now;
  if (peer_id == leader_id_ && role_ != Role::kLeader) {
    BecomeFollower(term_, peer_id);
    outbox_.push_back(MakeAppendResponse(peer_id, true, 0, 0));
  } else if (const auto follower = progress_.find(peer_id); follower != progress_.end()) {
    follower->second.heard_at = now_;
  }
}

void Raft::SendEntries(const PeerId& peer_id, Progress& progress) {
  bool is_heartbeat_due = now_ - progress.sent_at >= options_.heartbeat_interval;
  if (progress.next_index <= log_.base().index) {
    if (progress.image.data == nullptr || is_heartbeat_due) SendImageChunk(peer_id, progress);
    return;
  }
  // A member that cannot campaign must not refuse votes because of an uncommitted entry.
  const Index last_sendable_index = progress.is_voter ? last_index() : commit_index_;
  auto can_send_entry = [&] {
    return progress.next_index <= last_sendable_index &&
           progress.in_flight_bytes < options_.max_in_flight_bytes;
  };
  bool must_send = is_heartbeat_due || progress.sent_commit_index < commit_index_;
  for (; must_send || can_send_entry(); must_send = false) {
    AppendRequest& request = *outbox_.emplace_back(MakeMessage(peer_id)).mutable_append_request();
    request.set_previous_index(progress.next_index - 1);
    request.set_previous_term(log_.GetTerm(progress.next_index - 1));
    request.set_previous_term_id(log_.GetTermId(progress.next_index - 1));
    request.set_commit_index(commit_index_);
    request.set_round(progress.round);
    size_t size_bytes = 0;
    while (can_send_entry() && size_bytes < options_.max_message_bytes) {
      const Entry& entry = log_.GetEntry(progress.next_index++);
      *request.add_entries() = entry;
      if (entry.has_configuration()) AddPeerIncarnations(outbox_.back());
      size_bytes += sizeof(Entry) + entry.data().size();
    }
    if (size_bytes > 0) progress.in_flight.emplace_back(progress.next_index - 1, size_bytes);
    progress.in_flight_bytes += size_bytes;
    progress.sent_commit_index = commit_index_;
    progress.sent_at = now_;
  }
}

// A chunk without data is the heartbeat. Its answer says which chunk the follower needs.
void Raft::SendImageChunk(const PeerId& peer_id, Progress& progress) {
  if (progress.image.data == nullptr ||
      (progress.image_offset == 0 && progress.image.position != image_.position)) {
    progress.image = image_;
    progress.image_offset = 0;
  }
  SnapshotChunk& chunk = *outbox_.emplace_back(MakeMessage(peer_id)).mutable_snapshot_chunk();
  chunk.set_term(progress.image.position.term);
  chunk.set_index(progress.image.position.index);
  chunk.set_term_id(progress.image.term_id);
  chunk.set_size_bytes(progress.image.data->size());
  chunk.set_offset(progress.image_offset);
  chunk.set_round(progress.round);
  *chunk.mutable_configuration() = progress.image.configuration;
  AddPeerIncarnations(outbox_.back());
  progress.sent_at = now_;
}

void Raft::HandleSnapshotResponse(const Message& message, Progress& progress) {
  progress.heard_at = now_;
  const SnapshotResponse& response = message.snapshot_response();
  if (progress.image.data == nullptr || response.round() != progress.round ||
      response.next_offset() > progress.image.data->size()) {
    return;
  }
  progress.image_offset = response.next_offset();
  ++progress.round;  // Only the first answer to a chunk or a heartbeat triggers the next chunk.
  SendImageChunk(message.from(), progress);
  outbox_.back().mutable_snapshot_chunk()->set_data(
      progress.image.data->substr(progress.image_offset, options_.max_message_bytes));
}

void Raft::InstallImage(StateImage image) {
  image_ = std::move(image);
  log_.Reset(image_);
  durable_index_ = std::min(durable_index_, commit_index_);
  written_index_ = std::min(written_index_, commit_index_);
  commit_index_ = applied_index_ = stored_commit_index_ = image_.position.index;
  is_image_unwritten_ = must_restore_image_ = true;
}

void Raft::HandleSnapshotChunk(const Message& message) {
  const SnapshotChunk& chunk = message.snapshot_chunk();
  LogPosition position{chunk.term(), chunk.index()};
  // Entries that follow a matching one may have been acknowledged, so they must not be dropped.
  if (position.index >= log_.base().index && !log_.HasEntry(position, chunk.term_id())) {
    if (!AdmitConflict(message, position.index)) return;
    if (position != incoming_image_position_) incoming_image_.clear();
    incoming_image_position_ = position;
    if (chunk.offset() == incoming_image_.size()) incoming_image_ += chunk.data();
    if (incoming_image_.size() < chunk.size_bytes()) {
      SnapshotResponse& response =
          *outbox_.emplace_back(MakeMessage(message.from())).mutable_snapshot_response();
      response.set_next_offset(incoming_image_.size());
      response.set_round(chunk.round());
      return;
    }
    InstallImage({position, std::make_shared<const std::string>(std::exchange(incoming_image_, {})),
                  chunk.configuration(), chunk.term_id()});
  }
  SendWhenDurable(MakeAppendResponse(message.from(), true, position.index, chunk.round()));
}

Message Raft::MakeAppendResponse(const PeerId& to, bool is_accepted, Index index,
                                 uint64_t round) const {
  Message message = MakeMessage(to);
  AppendResponse& response = *message.mutable_append_response();
  response.set_is_accepted(is_accepted);
  response.set_index(index);
  response.set_round(round);
  response.set_is_recovering(role_ == Role::kRecovering);
  AddIncarnationsForQuorum(message);
  return message;
}

// The leader has forked the history, or will replace this log by the image of a later generation.
bool Raft::AdmitConflict(const Message& message, Index index) {
  if (index > commit_index_ &&
      (index > stored_commit_index_ || !KINTSUGI_SAFETY_RULE("raft_keeps_committed_entries"))) {
    return true;
  }
  if (!IsGenerationPending()) conflicting_leader_id_ = message.from();
  return false;
}

void Raft::HandleAppendRequest(const Message& message) {
  const AppendRequest& request = message.append_request();
  Index index = request.previous_index();
  if (index >= log_.base().index &&
      !log_.HasEntry({request.previous_term(), index}, request.previous_term_id())) {
    if (!AdmitConflict(message, index)) return;
    Index retry_index = index > last_index() ? last_index() : commit_index_;
    outbox_.push_back(MakeAppendResponse(message.from(), false, retry_index, request.round()));
    return;
  }
  for (const Entry& entry : request.entries()) {
    if (entry.index() != ++index) return;
    if (index <= log_.base().index) continue;
    if (index <= last_index()) {
      if (log_.HasEntry({entry.term(), index}, entry.term_id())) continue;
      if (!AdmitConflict(message, index)) return;
      log_.TruncateFrom(index);
      durable_index_ = std::min(durable_index_, index - 1);
      written_index_ = std::min(written_index_, index - 1);
    }
    log_.Append(entry);
  }
  commit_index_ = std::max(commit_index_, std::min(request.commit_index(), index));
  if (request.entries().empty() && request.previous_index() > durable_index_) {
    // A heartbeat is answered at once, so that a slow disk does not depose the leader.
    outbox_.push_back(MakeAppendResponse(message.from(), true, 0, request.round()));
  }
  SendWhenDurable(MakeAppendResponse(message.from(), true, index, request.round()));
}

void Raft::Rewind(Progress& progress, Index index) {
  ++progress.round;
  progress.match_index = std::min(progress.match_index, index);
  progress.next_index = std::min(index, last_index()) + 1;
  progress.in_flight.clear();
  progress.in_flight_bytes = 0;
  progress.image = {};
}

void Raft::HandleAppendResponse(const Message& message, Progress& progress) {
  const AppendResponse& response = message.append_response();
  // A recovering member may have forgotten a later term, in which this leader was deposed.
  const bool is_counted =
      !response.is_recovering() || !KINTSUGI_SAFETY_RULE("raft_ignores_recovering_member");
  if (is_counted) progress.heard_at = now_;
  if (!response.is_accepted()) {
    if (response.round() == progress.round) Rewind(progress, response.index());
    return;
  }
  if (response.index() > last_index() || response.index() == 0) return;
  if (progress.next_index <= response.index()) {
    progress.next_index = response.index() + 1;
    progress.image = {};
  }
  while (!progress.in_flight.empty() && progress.in_flight.front().first <= response.index()) {
    progress.in_flight_bytes -= progress.in_flight.front().second;
    progress.in_flight.pop_front();
  }
  if (!is_counted) return;
  progress.match_index = std::max(progress.match_index, response.index());
  if (progress.match_index >= std::min(progress.catch_up_index, commit_index_)) {
    progress.has_caught_up = true;
    progress.caught_up_at = std::exchange(progress.catch_up_started_at, now_);
    progress.catch_up_index = commit_index_;
  }
  if (!progress.is_voter) return;
  if (message.from() == transfer_target_id_ && progress.match_index == last_index()) {
    outbox_.emplace_back(MakeMessage(message.from())).mutable_campaign_request();
  }
  AdvanceCommitIndex();  // May erase `progress`.
}

void Raft::AdvanceCommitIndex() {
  Index index = last_index();
  for (const VoterSet* voters : ListVoterSets(configuration())) {
    std::vector<Index> indexes;
    for (const Member& voter : *voters) {
      indexes.push_back(voter.id() == options_.id ? durable_index_
                                                  : progress_.at(voter.id()).match_index);
    }
    std::sort(indexes.begin(), indexes.end(), std::greater<>());
    index = std::min(index, indexes[indexes.size() / 2]);
  }
  // Only an entry of the current term commits by counting replicas.
  if (index < term_start_ && KINTSUGI_SAFETY_RULE("raft_commits_own_term")) return;
  commit_index_ = std::max(commit_index_, index);
  AdvanceConfiguration();
}

}  // namespace kintsugi::consensus
