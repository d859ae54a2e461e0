#include "replication/replicator.h"

#include <algorithm>

#include "common/probe.h"
#include "common/shrinkable_limit.h"
#include "replication/failure_timeout.h"
#include "rpc/members.h"

namespace kintsugi::replication {
namespace {

const ShrinkableLimit<uint64_t> kMaxAppendBytes("replicator.max_append_bytes", 256 << 10, 512);
const ShrinkableLimit<uint64_t> kMaxUnacknowledgedBytes("replicator.max_unacknowledged_bytes",
                                                        2 << 20, 8 << 10);
// How often a repair target is asked for its position, and when a stalled replica is first probed.
constexpr int64_t kProgressIntervalUs = 20 * kMicrosecondsPerMillisecond;
// A replica that refuses a stream is usually about to learn the same configuration, or to take
// over.
constexpr int64_t kRetryIntervalUs = 5 * kMicrosecondsPerMillisecond;
// For a replica that answers but acknowledges nothing, as a multiple of the failure timeout.
constexpr int64_t kStallTimeoutFactor = 5;
// Removing a follower gains nothing if the leader's own syncs are about as slow, as on a saturated
// disk that both share. So it may also take this multiple of the leader's wait.
constexpr int64_t kSyncWaitFactor = 4;
// No request waits for a target before its cutover, and its stream takes several round trips to
// open.
constexpr int64_t kTargetOpenFactor = 4;
constexpr int64_t kMaxProbeIntervalUs = 160 * kMicrosecondsPerMillisecond;

// Commits wait while a new witness receives the earlier entries. This limits them only in
// RewindWitnessStart(). A leader that knows the start sends all entries after it.
const ShrinkableLimit<uint64_t> kMaxWitnessResendBytes("replicator.max_witness_resend_bytes",
                                                       2 << 20, 16 << 10);

using Role = Replica::Role;

// Whether a read proof needs the confirmation of `replica`.
bool MustConfirmReads(const Replica& replica) {
  if (!replica.is_required) return false;
  if (replica.role == Role::kWitness) return KINTSUGI_SAFETY_RULE("witness_confirms");
  return replica.repair_id == 0 || KINTSUGI_SAFETY_RULE("target_fences_reads");
}

}  // namespace

Replicator::Replicator(Host& host, ShardStore& store, Epoch leader_epoch)
    : host_(host),
      store_(store),
      leader_epoch_(leader_epoch),
      commit_lsn_(store.file_lsn()),
      inherited_lsn_(store.last_lsn()) {}

Replicator::~Replicator() {
  KINTSUGI_CHECK(held_responses_.empty());
  store_.log().PinForRepair(ShardLog::kNoPin);
}

void Replicator::RefuseHeldResponses() {
  for (const HeldResponse& held : std::exchange(held_responses_, {})) {
    rpc::Response response;
    response.set_sequence(held.response.sequence());
    response.set_outcome(rpc::WRONG_LEADER);
    host_.clients().Respond(held.connection_id, std::move(response));
  }
}

void Replicator::AwaitEpochMark(Lsn mark_lsn, Lsn known_commit_lsn) {
  if (KINTSUGI_SAFETY_RULE("mark_before_answers")) mark_lsn_ = mark_lsn;
  commit_lsn_ = std::max(commit_lsn_, std::min(known_commit_lsn, store_.log().GetDurableLsn()));
  ResetWitnessStart();
}

void Replicator::Configure(const rpc::ShardConfig& config) {
  released_round_ = 0;
  const bool is_new_epoch = std::exchange(epoch_, config.epoch()) != config.epoch();
  if (is_new_epoch) {
    expects_follower_removal_ = is_paused_ = false;
    requested_positions_.clear();
  }
  const Members members = rpc::DecodeMembers(config.members());
  if (HasFollower() && !members.HasFollower()) {
    is_witness_start_known_ = true;
    ResetWitnessStart();
  }
  ConfigureWitness(members.witness());
  std::erase_if(replicas_, [&](const Replica& replica) {
    if (replica.role == Role::kWitness || members.IsFollower(replica.node_id)) return false;
    // Within its epoch a required target may have been activated without our knowledge.
    if (replica.is_required) return is_new_epoch;
    return replica.repair_id != config.repair().repair_id();
  });
  for (const Member& member : members.followers()) {
    Replica* follower = FindMutableReplica(member.node_id);
    if (follower == nullptr)
      follower = &AddReplica(Role::kFollower, member.node_id, store_.last_lsn());
    follower->role = Role::kFollower;
    follower->repair_id = 0;
    follower->is_required = true;
  }
}

void Replicator::ConfigureWitness(const Witness& witness) {
  if (std::exchange(witness_appointment_epoch_, witness.appointment_epoch) ==
      witness.appointment_epoch) {
    return;
  }
  std::erase_if(replicas_, [](const Replica& replica) { return replica.role == Role::kWitness; });
  if (witness.node_id == 0) return;
  if (!is_witness_start_known_) {
    RewindWitnessStart();
  } else if (store_.log().GetFirstLsn() > witness_start_.lsn + 1 ||
             witness_start_.lsn < store_.log().min_catch_up_lsn()) {
    KINTSUGI_PROBE("witness.starts_late");
    ResetWitnessStart();
  }
  AddReplica(Role::kWitness, witness.node_id, witness_start_.lsn).is_required = true;
}

void Replicator::ResetWitnessStart() {
  // Loading the file can reveal committed entries beyond commit_lsn_.
  const Lsn committed_lsn = std::max(commit_lsn_, store_.file_lsn());
  witness_start_ = store_.GetPosition(
      KINTSUGI_SAFETY_RULE("witness_starts_at_commit") ? committed_lsn : store_.last_lsn());
}

void Replicator::RewindWitnessStart() {
  ResetWitnessStart();
  Lsn lsn = std::max(host_.log().FindLsnBeforeTail(store_.shard_id(), kMaxWitnessResendBytes),
                     store_.log().min_catch_up_lsn());
  // The epoch before the log's first entry may be unknown.
  for (; lsn < witness_start_.lsn; ++lsn) {
    if (const std::optional<Epoch> epoch = host_.log().GetEpoch(store_.shard_id(), lsn)) {
      KINTSUGI_PROBE("witness.starts_before_restart");
      witness_start_ = {*epoch, lsn};
    }
  }
}

LogPosition Replicator::Pause() {
  is_paused_ = KINTSUGI_SAFETY_RULE("witness_request_pauses");
  return store_.GetPosition(std::max(commit_lsn_, inherited_lsn_));
}

Replica& Replicator::AddReplica(Role role, NodeId node_id, Lsn sent_lsn) {
  Replica& replica = replicas_.emplace_back();
  replica.role = role;
  replica.node_id = node_id;
  replica.last_progress_time_us = host_.GetRunningTimeUs();
  replica.sent_lsn = sent_lsn;
  RestartStream(replica);
  return replica;
}

void Replicator::AddTarget(const rpc::RepairOrder& order, Lsn last_lsn) {
  KINTSUGI_CHECK(FindReplica(order.target_node_id()) == nullptr);
  Replica& target = AddReplica(Role::kRepairTarget, order.target_node_id(), last_lsn);
  target.repair_id = order.repair_id();
  target.applied_lsn = last_lsn;
  host_.SchedulePoll(store_.shard_id());
}

void Replicator::RemoveTarget(RepairId repair_id) {
  released_round_ = 0;
  std::erase_if(replicas_, [&](const Replica& replica) { return replica.repair_id == repair_id; });
}

void Replicator::RequireTarget(RepairId repair_id) {
  const auto target = std::ranges::find(replicas_, repair_id, &Replica::repair_id);
  KINTSUGI_CHECK(repair_id != 0 && target != replicas_.end());
  KINTSUGI_CHECK(!target->is_required && target->failure.empty());
  target->is_required = true;
}

const Replica* Replicator::FindReplica(NodeId node_id) const {
  const auto found = std::ranges::find_if(replicas_, [node_id](const Replica& replica) {
    return replica.node_id == node_id && replica.role != Role::kWitness;
  });
  return found == replicas_.end() ? nullptr : &*found;
}

const Replica* Replicator::FindWitness() const {
  const auto found = std::ranges::find(replicas_, Role::kWitness, &Replica::role);
  return found == replicas_.end() ? nullptr : &*found;
}

Replica* Replicator::FindMutableReplica(NodeId node_id) {
  return const_cast<Replica*>(FindReplica(node_id));
}

bool Replicator::IsBacklogged() const {
  return std::any_of(replicas_.begin(), replicas_.end(), [](const Replica& replica) {
    return replica.is_required && replica.is_backlogged;
  });
}

Status Replicator::ClaimFollowerSpace(FollowerClaimPointer& claim, int64_t size_bytes) {
  FollowerClaims& claims = host_.follower_claims();
  const bool is_new = !claim;
  if (is_new) claim = claims.MakeClaim();
  Status status;
  for (const Replica& replica : replicas_) {
    if (replica.role != Role::kFollower) continue;
    if (is_new) claims.AddFollower(*claim, replica.node_id);
    const int64_t unclaimed_bytes = host_.peers().GetAvailableDiskBytes(replica.node_id) -
                                    claims.GetClaimedBytes(replica.node_id) - size_bytes;
    if (status.ok())
      status = store_.pool()->disk_budget().CheckWrite(unclaimed_bytes, /*enlarges_shard=*/true);
  }
  if (status.ok()) claim->Resize(claim->size_bytes() + size_bytes);
  return status;
}

int64_t Replicator::GetFollowerAvailableDiskBytes() const {
  int64_t min_bytes = INT64_MAX;
  for (const Replica& replica : replicas_) {
    if (replica.role != Role::kFollower) continue;
    min_bytes = std::min(min_bytes, host_.peers().GetAvailableDiskBytes(replica.node_id));
  }
  return min_bytes;
}

bool Replicator::HasFollower() const {
  return std::any_of(replicas_.begin(), replicas_.end(),
                     [](const Replica& replica) { return replica.role == Role::kFollower; });
}

bool Replicator::HasNewFollower(const rpc::ShardConfig& config) const {
  const Members members = rpc::DecodeMembers(config.members());
  return std::ranges::any_of(members.followers(), [this](const Member& member) {
    const Replica* replica = FindReplica(member.node_id);
    return replica == nullptr || replica->role != Role::kFollower;
  });
}

bool Replicator::IsServing() const {
  const Replica* witness = FindWitness();
  return !is_paused_ && commit_lsn_ >= mark_lsn_ && (witness == nullptr || witness->is_established);
}

// A target that is not required yet is activated only after this call.
bool Replicator::AreReadsProvenByMembers() const {
  return !is_paused_ && std::ranges::any_of(replicas_, MustConfirmReads) &&
         std::ranges::none_of(replicas_, [](const Replica& replica) {
           return replica.role == Role::kRepairTarget && replica.is_required;
         });
}

void Replicator::Respond(ConnectionId connection_id, rpc::Response response, Lsn lsn,
                         bool needs_proof) {
  // Without a required replica, no confirmation would arrive to release the response.
  needs_proof = is_paused_ || (needs_proof && KINTSUGI_SAFETY_RULE("read_proof") &&
                               std::ranges::any_of(replicas_, MustConfirmReads));
  lsn = std::max(lsn, mark_lsn_);
  if (!needs_proof && lsn <= commit_lsn_) return SendResponse(connection_id, std::move(response));
  const Round round = needs_proof ? host_.peers().GetCurrentRound() : 0;
  needed_round_ = std::max(needed_round_, round);
  held_responses_.push_back({connection_id, std::move(response), lsn, round});
}

void Replicator::SendResponse(ConnectionId connection_id, rpc::Response response) {
  host_.clients().Respond(connection_id, std::move(response));
  for (const Replica& replica : replicas_) {
    host_.clients().SendPeerPosition(connection_id, replica.node_id);
  }
}

void Replicator::HandleResult(NodeId node_id, const rpc::AppendResult& result) {
  const auto replica = std::ranges::find(replicas_, result.stream_id(), &Replica::stream_id);
  if (replica == replicas_.end() || replica->node_id != node_id) return;
  if (result.status() == rpc::AppendResult::FAILED) {
    replica->failure = "it has restarted, or has no disk space";
    return;
  }
  const int64_t now_us = host_.GetRunningTimeUs();
  if (result.status() == rpc::AppendResult::REFUSED) {
    KINTSUGI_PROBE("leader.append_refused");
    RestartStream(*replica);
    replica->retry_time_us = now_us + kRetryIntervalUs;
    return;
  }
  if (result.durable_lsn() > store_.last_lsn()) {
    replica->failure = fmt::format("its log ends at LSN {}, after the leader's {}",
                                   result.durable_lsn(), store_.last_lsn());
    return;
  }
  if (result.durable_lsn() > replica->durable_lsn) {
    replica->last_progress_time_us = now_us;
  }
  replica->durable_lsn = std::max<Lsn>(replica->durable_lsn, result.durable_lsn());
  if (result.status() == rpc::AppendResult::MISSING_ENTRIES) {
    replica->sent_lsn = replica->durable_lsn;
    // It has every committed entry, but reports none as durable until a truncation is.
    if (replica->role == Role::kFollower && replica->sent_lsn == 0) replica->sent_lsn = commit_lsn_;
    return RestartStream(*replica);
  }
  replica->is_established = true;
  replica->applied_lsn = result.applied_lsn();
  replica->is_backlogged = result.is_backlogged();
  replica->verified_lsn = result.verified_lsn();
  replica->content_digest = result.content_digest();
  auto& sizes = replica->unacknowledged_sizes;
  auto size = sizes.begin();
  for (; size != sizes.end() && size->first <= replica->durable_lsn; ++size) {
    replica->unacknowledged_bytes -= size->second;
  }
  sizes.erase(sizes.begin(), size);
}

void Replicator::HandleConnectionLoss(NodeId node_id, const std::string& reason) {
  for (Replica& replica : replicas_) {
    if (replica.node_id != node_id) continue;
    RestartStream(replica);
    replica.failure = reason;
    replica.has_lost_connection = true;
    replica.retry_time_us = host_.GetRunningTimeUs() + 20 * kRetryIntervalUs;
    host_.SchedulePoll(store_.shard_id());
  }
}

void Replicator::ReleaseResponses() {
  if (is_paused_) return;
  Lsn durable_lsn = store_.log().GetDurableLsn();
  // Before the replicas' limits, so that Raft stores the position while the witness syncs.
  if (durable_lsn > commit_lsn_ && (expects_follower_removal_ || !HasFollower()) &&
      KINTSUGI_SAFETY_RULE("store_sole_position")) {
    durable_lsn = LimitToStoredPosition(durable_lsn);
  }
  for (const Replica& replica : replicas_) {
    if (!replica.is_required) continue;
    if (replica.role == Role::kWitness && !KINTSUGI_SAFETY_RULE("witness_acknowledges")) continue;
    if (!replica.failure.empty() && !KINTSUGI_SAFETY_RULE("commit_removal_first")) continue;
    durable_lsn = std::min(durable_lsn, replica.durable_lsn);
  }
  const bool has_advanced = durable_lsn > commit_lsn_ && durable_lsn >= mark_lsn_;
  if (has_advanced) commit_lsn_ = durable_lsn;
  if (held_responses_.empty()) return;

  const Round proven_round = GetProvenRound();
  if (!has_advanced && proven_round == released_round_) return;
  released_round_ = proven_round;
  std::erase_if(held_responses_, [&](HeldResponse& held) {
    if (held.round <= proven_round) held.round = 0;
    if (held.lsn > commit_lsn_ || held.round != 0) return false;
    SendResponse(held.connection_id, std::move(held.response));
    return true;
  });
}

NextPoll Replicator::Flush() {
  NextPoll next_poll = NextPoll::kNever;
  for (Replica& replica : replicas_) next_poll = std::max(next_poll, FlushReplica(replica));
  return next_poll;
}

void Replicator::SetHasOpenTransactions(bool value) {
  if (value != has_open_transactions())
    min_takeover_lsn_ = value ? Lsn(UINT64_MAX) : store_.last_lsn();
}

Lsn Replicator::LimitToStoredPosition(Lsn durable_lsn) {
  const uint64_t stored_position = host_.cluster().stored_position;
  if ((requested_positions_.empty() ? covered_lsn_ : requested_positions_.back().second) <
      durable_lsn) {
    const uint64_t position = host_.log().GetDurablePosition();
    requested_positions_.emplace_back(position, durable_lsn);
    if (position > stored_position) host_.StoreDurablePosition(store_.shard_id());
  }
  auto request = requested_positions_.begin();
  for (; request != requested_positions_.end() && request->first <= stored_position; ++request) {
    covered_lsn_ = request->second;
  }
  requested_positions_.erase(requested_positions_.begin(), request);
  return std::min(std::max(covered_lsn_, commit_lsn_), durable_lsn);
}

Round Replicator::GetProvenRound() const {
  Round round = UINT64_MAX;
  for (const Replica& replica : replicas_) {
    if (!MustConfirmReads(replica)) continue;
    if (!replica.is_established) return 0;
    round = std::min(round, host_.peers().GetConfirmedRound(replica.node_id));
  }
  return round;
}

void Replicator::RestartStream(Replica& replica) {
  // A witness that refused the first entries need not ask for them.
  if (replica.role == Role::kWitness && replica.durable_lsn == 0)
    replica.sent_lsn = std::min(replica.sent_lsn, witness_start_.lsn);
  replica.stream_id = host_.loop().GetRandom();
  replica.is_stream_open = replica.is_established = false;
  replica.sent_commit_lsn = replica.requested_replay_lsn = 0;
  replica.confirmation_round = 0;
  replica.unacknowledged_sizes.clear();
  replica.unacknowledged_bytes = 0;
}

void Replicator::AddHistory(rpc::Append& append) const {
  rpc::EpochRange* range = nullptr;
  for (Lsn lsn = store_.last_lsn();; lsn = lsn - 1) {
    const Epoch epoch = store_.GetPosition(lsn).epoch;
    if (range == nullptr || range->epoch() != epoch) {
      range = append.add_history();
      range->set_epoch(epoch);
      range->set_last_lsn(lsn);
    }
    range->set_first_lsn(lsn);
    if (lsn <= std::max(commit_lsn_, store_.file_lsn())) return;
  }
}

rpc::Append& Replicator::StartAppend(Replica& replica) {
  rpc::Append& append = host_.peers().AddAppend(replica.node_id);
  append.set_shard_id(store_.shard_id());
  append.set_leader_epoch(leader_epoch_);
  append.set_repair_id(replica.repair_id);
  if (replica.role == Role::kWitness) {
    append.set_witness_appointment_epoch(witness_appointment_epoch_);
    append.mutable_witness_start()->set_epoch(witness_start_.epoch);
    append.mutable_witness_start()->set_lsn(witness_start_.lsn);
  }
  if (replica.role != Role::kRepairTarget && !replica.is_stream_open) AddHistory(append);
  append.set_stream_id(replica.stream_id);
  append.set_first_lsn(replica.sent_lsn + 1);
  append.set_commit_lsn(replica.sent_commit_lsn = commit_lsn_);
  if (replica.repair_id != 0 || replica.requested_replay_lsn < awaited_lsn_) {
    append.set_is_replay_awaited(true);
    replica.requested_replay_lsn = commit_lsn_;
  }
  if (replica.sent_lsn < min_takeover_lsn_) {
    append.set_min_takeover_lsn(static_cast<int64_t>(min_takeover_lsn_));
  }
  replica.knows_open_transactions = has_open_transactions();
  replica.is_stream_open = true;
  replica.last_send_time_us = host_.GetRunningTimeUs();
  return append;
}

Result<std::vector<storage::LogRecord>> Replicator::ReadEntries(Replica& replica) {
  const Lsn first_lsn = replica.sent_lsn + 1;
  if (replica.log_read && replica.log_read->is_finished) {
    const std::shared_ptr<LogRead> read = std::exchange(replica.log_read, nullptr);
    if (read->first_lsn == first_lsn) return std::move(read->records);
  }
  if (!replica.log_read) {
    auto records = host_.log().ReadIfCached(store_.shard_id(), first_lsn, kMaxAppendBytes);
    if (records.ok()) return records;
    KINTSUGI_PROBE("replicator.background_log_read");
    const auto read = replica.log_read = std::make_shared<LogRead>(LogRead{first_lsn});
    host_.loop().RunInBackground(
        Lane::kPageReads,
        [read,
         read_records = host_.log().PrepareRead(store_.shard_id(), first_lsn, kMaxAppendBytes)] {
          read->records = read_records();
        },
        lifetime_.Guard([this, read] {
          read->is_finished = true;
          host_.SchedulePoll(store_.shard_id());
        }));
  }
  return std::vector<storage::LogRecord>();
}

void Replicator::SendEntries(Replica& replica) {
  auto records = ReadEntries(replica);
  if (!records.ok()) {
    replica.failure = records.status().ToString();
    const bool is_trimmed = records.status().HasCode(sqlstate::kObjectNotInPrerequisiteState);
    if (!is_trimmed) {
      store_.log().set_min_catch_up_lsn(store_.file_lsn());
      store_.ReportFault(records.status());
    }
    return;
  }
  if (records->empty()) return;
  rpc::Append& append = StartAppend(replica);
  uint64_t size_bytes = 0;
  for (storage::LogRecord& record : *records) {
    size_bytes += record.payload.size();
    rpc::EntryBytes& entry = *append.add_entries();
    entry.set_epoch(record.epoch);
    entry.set_entry(std::move(record.payload));
  }
  replica.sent_lsn += records->size();
  replica.unacknowledged_sizes.emplace_back(replica.sent_lsn, size_bytes);
  replica.unacknowledged_bytes += size_bytes;
}

NextPoll Replicator::FlushReplica(Replica& replica) {
  const int64_t now_us = host_.GetRunningTimeUs();
  const bool needs_proof = replica.is_required && !held_responses_.empty() &&
                           needed_round_ > host_.peers().GetConfirmedRound(replica.node_id);
  const bool is_waiting = replica.durable_lsn < store_.last_lsn() &&
                          (commit_lsn_ < store_.last_lsn() || replica.is_stream_open);
  // Even an idle follower must learn the commit LSN, or it could never trim its log.
  const bool needs_stream =
      store_.last_lsn() != 0 || replica.role != Role::kFollower || !held_responses_.empty();
  const bool is_idle = !is_waiting && (replica.is_established || !needs_stream);
  if (std::exchange(replica.was_idle, is_idle) || is_idle ||
      (replica.is_established && replica.unacknowledged_sizes.empty())) {
    replica.last_progress_time_us = now_us;
  }
  CheckProgress(replica, now_us);
  if (now_us < replica.retry_time_us) return NextPoll::kOnTick;

  // A stream opens with an empty Append, whose answer tells where the replica's log ends.
  if (!replica.is_stream_open && needs_stream) StartAppend(replica);
  const bool accepts_entries = replica.is_required || !replica.is_backlogged;
  if (replica.is_stream_open && accepts_entries && replica.sent_lsn < store_.last_lsn() &&
      replica.unacknowledged_bytes < kMaxUnacknowledgedBytes) {
    const Lsn previous_lsn = replica.sent_lsn;
    SendEntries(replica);
    if (replica.sent_lsn > previous_lsn && replica.sent_lsn < store_.last_lsn()) {
      host_.SchedulePoll(store_.shard_id());
    }
  }
  // A target is asked for its position until it has replayed the log.
  const bool is_target_behind = replica.repair_id != 0 && replica.applied_lsn < commit_lsn_;
  const bool has_update =
      replica.is_stream_open && (replica.sent_commit_lsn < commit_lsn_ || is_target_behind);
  const bool is_update_due =
      now_us - replica.last_send_time_us >=
      (replica.repair_id != 0 ? kProgressIntervalUs
                              : ShardStore::GetReplayIntervalUs(store_.GetDeferralFactor()));
  const bool needs_replay =
      replica.requested_replay_lsn < awaited_lsn_ && awaited_lsn_ <= commit_lsn_;
  if (replica.is_established && (needs_replay || (has_update && is_update_due))) {
    StartAppend(replica);
  }
  if (replica.is_stream_open && replica.knows_open_transactions != has_open_transactions()) {
    StartAppend(replica);
  }
  if (needs_proof && replica.confirmation_round < needed_round_) {
    replica.confirmation_round = host_.peers().GetCurrentRound();
    host_.peers().RequestConfirmation(replica.node_id, store_.shard_id());
  }
  if (!is_idle || needs_proof || replica.repair_id != 0) return NextPoll::kOnTick;
  return has_update ? NextPoll::kAfterDeferral : NextPoll::kNever;
}

void Replicator::CheckProgress(Replica& replica, int64_t now_us) {
  const int64_t stalled_us = now_us - replica.last_progress_time_us;
  if (stalled_us < kProgressIntervalUs || !replica.failure.empty()) return;
  // The interval between probes doubles while the stall lasts.
  if (now_us - replica.last_probe_time_us >= std::min(stalled_us / 2, kMaxProbeIntervalUs)) {
    replica.last_probe_time_us = now_us;
    host_.peers().ProbePeer(replica.node_id);
  }
  int64_t timeout_us =
      kStallTimeoutFactor * host_.config().failure_timeout_ms * kMicrosecondsPerMillisecond;
  if (!replica.is_required && !replica.is_established) timeout_us *= kTargetOpenFactor;
  const bool is_in_cutover = replica.repair_id != 0 && replica.is_required;
  if (!is_in_cutover) {
    timeout_us = std::max(timeout_us, kSyncWaitFactor * host_.GetPeakSyncWaitUs());
  }
  if (!HasPeerTimedOut(host_.loop(), stalled_us, timeout_us)) return;
  if (!is_in_cutover && !TestOwnDisk(replica.last_progress_time_us)) return;
  KINTSUGI_PROBE("leader.replica_stalled");
  replica.failure = fmt::format("it {} for {} ms",
                                replica.is_established ? "acknowledged nothing" : "did not follow",
                                stalled_us / kMicrosecondsPerMillisecond);
}

bool Replicator::TestOwnDisk(int64_t stall_time_us) {
  if (disk_test_time_us_ <= stall_time_us) {
    disk_test_time_us_ = host_.GetRunningTimeUs();
    disk_test_sequence_ = host_.log().RequestSync();
    host_.SchedulePollAfterSync(store_.shard_id());
  }
  return host_.log().GetDurableSequence() >= disk_test_sequence_;
}

}  // namespace kintsugi::replication
