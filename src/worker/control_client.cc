#include "worker/control_client.h"

#include <sqlite3.h>

#include <algorithm>

#include "common/log.h"
#include "common/version.h"
#include "metadata/time_zones.h"
#include "replication/failure_timeout.h"

namespace kintsugi::worker {
namespace {

constexpr int64_t kSilenceTimeoutUs = 1200 * kMicrosecondsPerMillisecond;
// The primary may be registering hundreds of workers at once.
constexpr int64_t kRegistrationTimeoutUs = 5 * kMicrosecondsPerSecond;
// The round trips before a coordinator's first frame: of TCP, TLS and the channel.
constexpr int64_t kHandshakeRoundCount = 3;
constexpr int64_t kOverdueCheckIntervalUs = 100 * kMicrosecondsPerMillisecond;
constexpr int64_t kRecentAttemptUs = 300 * kMicrosecondsPerMillisecond;
constexpr int64_t kReconnectStepUs = 3 * kMicrosecondsPerMillisecond;
constexpr int64_t kMaxReconnectDelayUs = 100 * kMicrosecondsPerMillisecond;

}  // namespace

ControlClient::ControlClient(replication::Host& host, Scheduler& scheduler,
                             const rpc::Credentials& credentials, Handlers handlers)
    : host_(host),
      scheduler_(scheduler),
      credentials_(credentials),
      handlers_(std::move(handlers)),
      process_id_(host.loop().GetRandom()),
      has_identity_(credentials.cluster->id() != 0),
      coordinators_(host.config().coordinators),
      timer_(host.loop()),
      standby_channels_(host.loop(), credentials,
                        [this](uint64_t term, CoordinatorAddress coordinator) {
                          FollowPrimary(term, std::move(coordinator));
                        }) {}

void ControlClient::Connect() {
  const CoordinatorAddress& coordinator = GetCoordinator();
  channel_ = rpc::Channel::Connect(host_.loop(), credentials_, coordinator.address,
                                   coordinator.name, rpc::Service::kControl, MakeHandlers());
  SendRegistration();
}

rpc::Channel::Handlers ControlClient::MakeHandlers() {
  return {.on_message = [this](auto message, auto payload) { HandleMessage(message, payload); },
          .on_close = [this](const Status& reason) { HandleClose(reason); },
          .on_open = [this] { foreign_names_.erase(channel_->peer_name()); }};
}

void ControlClient::SendRegistration() {
  const NodeConfig& config = host_.config();
  connect_time_us_ = host_.loop().GetMonotonicTimeUs();
  reference_parts_ = std::string();
  WatchSilence();

  rpc::WorkerMessage message;
  rpc::Registration& registration = *message.mutable_registration();
  registration.set_node_name(config.name);
  registration.set_rack(config.rack);
  registration.set_zone(config.zone);
  registration.set_address(config.advertise_address);
  registration.set_disk_id(host_.log().GetDiskId());
  registration.set_process_id(process_id_);
  registration.set_durable_position(host_.log().GetDurablePosition());
  registration.set_incarnation(host_.cluster().own_incarnation);
  registration.set_reference_version(host_.cluster().reference_version);
  feed_position_.CopyTo(*registration.mutable_feed_position());
  registration.set_time_zones_id(time_zones_id_);
  registration.set_sqlite_version(sqlite3_libversion());
  registration.set_release_name(std::string(GetReleaseName()));
  registration.set_max_cluster_version(GetSupportedVersions().max);
  if (const auto range = host_.log().GetRange(kHistoryShardId);
      range && history_position_.index() == 0 && has_identity_) {
    history_position_.set_segment_id(range->last_epoch);
    history_position_.set_index(range->last_lsn);
    const auto events = host_.log().GetRange(kHistoryEventsShardId).value_or(storage::LogRange());
    history_position_.set_join_count(events.last_lsn);
    history_position_.set_sync_id(events.last_epoch);
  }
  *registration.mutable_history_position() = history_position_;
  for (uint32_t index = 0; index < history_position_.join_count(); ++index) {
    registration.add_worker_name_hashes(GetWorkerNameHash(index));
  }
  message.set_durable_position(registration.durable_position());
  channel_->Send(message);
}

void ControlClient::FollowPrimary(uint64_t term, CoordinatorAddress coordinator) {
  if (term <= term_) return;
  term_ = term;
  // The primary may have accepted this registration, and would take its closing for a crash.
  if (channel_ != nullptr && !is_synchronized_ && channel_->peer_name() == coordinator.name &&
      host_.loop().GetMonotonicTimeUs() - connect_time_us_ < kRecentAttemptUs) {
    announced_primary_ = GetCoordinator();
    return;
  }
  announced_primary_.reset();
  if (channel_ != nullptr && channel_->peer_name() != coordinator.name) {
    failed_primary_address_ = GetCoordinator().address;
  }
  redirect_ = std::move(coordinator);
  is_synchronized_ = false;
  channel_ = standby_channels_.PromoteChannel(redirect_->name);
  channel_->Start(MakeHandlers());
  SendRegistration();
}

rpc::WorkerMessage& ControlClient::GetMessage() {
  has_message_ = true;
  scheduler_.RequestOutput();
  return message_;
}

void ControlClient::Propose(rpc::ShardProposal proposal) {
  *GetMessage().add_proposals() = proposal;
  proposals_[proposal.shard_id()] = std::move(proposal);
}

void ControlClient::DropObsoleteProposal(ShardId shard_id, Epoch epoch) {
  const auto found = proposals_.find(shard_id);
  if (found != proposals_.end() && found->second.expected_epoch() != epoch) proposals_.erase(found);
}

void ControlClient::DropProposalsExcept(const std::set<ShardId>& shard_ids) {
  std::erase_if(proposals_, [&](const auto& entry) { return !shard_ids.contains(entry.first); });
}

void ControlClient::RepeatProposals() {
  rpc::WorkerMessage& message = GetMessage();
  message.clear_proposals();
  for (const auto& [shard_id, proposal] : proposals_) *message.add_proposals() = proposal;
}

void ControlClient::RequestStoredPosition() {
  const uint64_t position = host_.log().GetDurablePosition();
  if (std::exchange(requested_position_, position) != position) GetMessage();
}

void ControlClient::Flush() {
  if (!std::exchange(has_message_, false)) return;
  message_.set_durable_position(host_.log().GetDurablePosition());
  message_.set_needs_stored_position(requested_position_ > host_.cluster().stored_position);
  message_.set_is_stopping(is_stopping_);
  if (is_synchronized_) channel_->Send(message_);
  message_.Clear();
}

void ControlClient::HandleMessage(std::string_view message, std::string_view payload) {
  rpc::PrimaryMessage update;
  if (!rpc::ParseMessage(message, update)) return Reconnect();
  if (update.is_not_primary()) return HandleNotPrimary(update);
  if (update.is_voter_awaited()) return handlers_.on_voter_awaited();
  if (update.needs_acknowledgment()) {
    rpc::WorkerMessage acknowledgment;
    acknowledgment.set_is_acknowledgment(true);
    channel_->Send(acknowledgment);
  }
  reference_parts_ += payload;
  if (update.is_reference_part()) return;
  if (!payload.empty() && !update.MergeFromString(std::exchange(reference_parts_, {}))) {
    return Reconnect();
  }
  if (!update.refusal().empty()) {
    return Refuse(MakeError(sqlstate::kObjectNotInPrerequisiteState,
                            "the primary refused this worker: {}", update.refusal()));
  }
  if (update.is_complete() || update.is_resumed()) {
    if (update.metadata_index() < feed_position_.metadata_index()) return Reconnect();
    LOG_INFO("connected to the primary", "coordinator", channel_->peer_name(), "incarnation",
             update.is_resumed() ? uint64_t{host_.cluster().own_incarnation} : update.incarnation(),
             "updated_shard_count", update.shards_size());
    is_synchronized_ = true;
    term_ = std::max(term_, update.term());
    failed_attempt_count_ = 0;
    failed_primary_address_.clear();
    announced_primary_.reset();
  }
  if (!is_synchronized_) return;
  if (update.has_time_zones()) {
    metadata::InstallTimeZones(update.time_zones());
    time_zones_id_ = metadata::GetTimeZonesId(update.time_zones());
  }
  if (!update.coordinators().empty()) UpdateCoordinators(update);
  feed_position_.RecordUpdate(update);
  handlers_.on_update(update);
  RecordHistoryPosition(update);
}

// The record precedes whatever `update` makes this worker store or delete. The position also rises
// in an idle cluster, whose disks should stay idle.
void ControlClient::RecordHistoryPosition(const rpc::PrimaryMessage& update) {
  if (host_.cluster().own_incarnation == 0) return;
  RecordWorkerNames(update);
  if (update.history_position().index() > history_position_.index()) {
    history_position_ = update.history_position();
  }
  storage::StatementLog& log = host_.log();
  const bool has_changes = !update.shards().empty() || !update.removed_shard_ids().empty() ||
                           !update.schema_changes().empty() || !update.reference_changes().empty();
  const storage::LogRange events =
      log.GetRange(kHistoryEventsShardId).value_or(storage::LogRange());
  const bool has_new_sync = events.last_epoch != history_position_.sync_id();
  const bool has_new_events = has_new_sync || events.last_lsn != history_position_.join_count();
  if ((has_changes || has_new_events || log.GetLastSequence() != history_sequence_) &&
      log.GetRange(kHistoryShardId).value_or(storage::LogRange()).last_lsn !=
          history_position_.index()) {
    history_sequence_ =
        log.Reset(kHistoryShardId, history_position_.index(), history_position_.segment_id());
  }
  if (!has_new_events) return;
  history_sequence_ =
      log.Reset(kHistoryEventsShardId, history_position_.join_count(), history_position_.sync_id());
  if (has_new_sync)
    pending_history_syncs_.emplace_back(history_sequence_, history_position_.index());
}

void ControlClient::RecordWorkerNames(const rpc::PrimaryMessage& update) {
  uint32_t index = update.history_position().join_count() - update.worker_name_hashes_size();
  for (const uint64_t hash : update.worker_name_hashes()) {
    if (GetWorkerNameHash(index) != hash) {
      host_.log().Reset(kFirstWorkerNameShardId + index, /*lsn=*/1, hash);
    }
    ++index;
  }
}

uint64_t ControlClient::GetWorkerNameHash(uint32_t join_index) const {
  const auto range = host_.log().GetRange(kFirstWorkerNameShardId + join_index);
  return range.value_or(storage::LogRange()).last_epoch;
}

void ControlClient::HandleSync(storage::SyncSequence sequence) {
  for (auto& syncs = pending_history_syncs_; !syncs.empty() && syncs.front().first <= sequence;
       syncs.pop_front()) {
    GetMessage().set_stored_history_index(syncs.front().second);
  }
}

const CoordinatorAddress& ControlClient::GetCoordinator() const {
  return redirect_ ? *redirect_ : coordinators_[coordinator_index_];
}

// `reply.nodes` holds the primary if the sender knows it. That may be stale, so it adds one attempt
// to the rotation instead of replacing the configured address.
void ControlClient::HandleNotPrimary(const rpc::PrimaryMessage& reply) {
  const bool was_redirected = redirect_.has_value();
  Reconnect();
  if (was_redirected || redirect_ || reply.nodes().empty()) return;
  const rpc::NodeState& primary = reply.nodes(0);
  const bool is_in_rotation = std::ranges::any_of(coordinators_, [&](const auto& coordinator) {
    return coordinator.name == primary.node_name() && coordinator.address == primary.address();
  });
  // An extra attempt at a primary that has just failed could take a whole timeout. A primary that
  // is not in `coordinators_` is reachable only by redirects, so those are never skipped.
  if (!is_in_rotation || primary.address() != failed_primary_address_)
    redirect_ = {primary.node_name(), primary.address()};
}

// The configured entries stay, at their indexes. A coordinator that has registered another address
// gets a second entry, since either may be the one that works.
void ControlClient::UpdateCoordinators(const rpc::PrimaryMessage& update) {
  const std::string primary_address = GetCoordinator().address;
  coordinators_ = host_.config().coordinators;
  for (const rpc::NodeState& node : update.coordinators()) {
    const bool is_listed = std::ranges::any_of(coordinators_, [&](const auto& coordinator) {
      return coordinator.name == node.node_name() && coordinator.address == node.address();
    });
    if (!is_listed) coordinators_.push_back({node.node_name(), node.address()});
  }
  const auto primary =
      std::ranges::find(coordinators_, primary_address, &CoordinatorAddress::address);
  coordinator_index_ = (primary - coordinators_.begin()) % coordinators_.size();
  std::vector<CoordinatorAddress> other_voters = coordinators_;
  std::erase_if(other_voters, [&](const CoordinatorAddress& coordinator) {
    return coordinator.name == channel_->peer_name() ||
           std::ranges::none_of(update.coordinators(), [&](const rpc::NodeState& node) {
             return node.is_voter() && node.node_name() == coordinator.name;
           });
  });
  standby_channels_.SetCoordinators(other_voters);
}

// One foreign coordinator must not stop a member, so only a starting worker gives up, and only if
// all are foreign.
void ControlClient::HandleClose(const Status& reason) {
  if (reason.HasCode(sqlstate::kObjectNotInPrerequisiteState)) {
    foreign_names_.insert(channel_->peer_name());
  }
  const bool are_all_foreign = std::ranges::all_of(coordinators_, [this](const auto& coordinator) {
    return foreign_names_.contains(coordinator.name);
  });
  if (!are_all_foreign || host_.cluster().own_incarnation != 0) {
    return HandleFailure(reason.ToString());
  }
  Refuse(MakeError(sqlstate::kObjectNotInPrerequisiteState,
                   "data_directory belongs to another cluster than all coordinators: {}",
                   reason.error().message));
}

void ControlClient::Refuse(Status reason) {
  timer_.Cancel();
  channel_ = nullptr;
  is_synchronized_ = false;
  handlers_.on_refusal(std::move(reason));
}

void ControlClient::HandleFailure(std::string_view reason) {
  if (is_synchronized_ || redirect_) failed_primary_address_ = GetCoordinator().address;
  if (!channel_->was_opened()) {
    const CoordinatorAddress& peer = GetCoordinator();
    LOG_WARNING("coordinator is unreachable", "peer", peer.name, "address", peer.address, "reason",
                reason);
  }
  Reconnect();
}

void ControlClient::Reconnect() {
  channel_ = nullptr;
  const bool was_synchronized = std::exchange(is_synchronized_, false);
  if (!std::exchange(redirect_, std::nullopt) || was_synchronized) {
    coordinator_index_ = (coordinator_index_ + 1) % coordinators_.size();
  }
  redirect_ = std::exchange(announced_primary_, std::nullopt);
  timer_.Start(std::min(failed_attempt_count_++ * kReconnectStepUs, kMaxReconnectDelayUs),
               [this] { Connect(); });
}

void ControlClient::WatchSilence() {
  const bool is_registering = channel_->was_opened() && host_.cluster().own_incarnation == 0;
  int64_t timeout_us = is_registering ? kRegistrationTimeoutUs : kSilenceTimeoutUs;
  if (!channel_->was_opened())
    timeout_us += kHandshakeRoundCount * channel_->GetConnectDurationUs();
  const int64_t silence_us = host_.loop().GetMonotonicTimeUs() -
                             std::max(connect_time_us_, channel_->last_receive_time_us());
  if (replication::HasPeerTimedOut(host_.loop(), silence_us, timeout_us))
    return HandleFailure("timeout");
  const int64_t delay_us =
      silence_us < timeout_us ? timeout_us - silence_us : kOverdueCheckIntervalUs;
  timer_.Start(std::min(delay_us, kSilenceTimeoutUs), [this] { WatchSilence(); });
}

}  // namespace kintsugi::worker
