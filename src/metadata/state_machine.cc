// Command dispatch, bootstrap and sessions.
#include "metadata/state_machine.h"

#include <algorithm>
#include <optional>

#include "catalog/schema_job.h"
#include "metadata/history.h"

namespace kintsugi::metadata {
namespace {

catalog::CatalogPtr ReplaceAdminPassword(const catalog::Catalog& catalog,
                                         const SessionRenewal& renewal) {
  const auto replace = [&](catalog::CatalogData& target) {
    for (catalog::Role& role : *target.mutable_roles()) {
      if (role.id() != catalog::kBootstrapRoleId) continue;
      role.set_password_verifier(renewal.admin_password_verifier());
    }
  };
  catalog::CatalogData data = catalog.data();
  data.set_version(data.version() + 1);
  replace(data);
  // The commands of releases without a cluster version keep their effect.
  if (renewal.max_cluster_version() != 0) catalog::EditPendingCatalogs(data, replace);
  return std::make_shared<const catalog::Catalog>(std::move(data));
}

void ReplaceTimeZones(const rpc::TimeZones& time_zones, State& state) {
  const uint64_t previous_id = state.time_zones->current().id();
  state.time_zones = std::make_shared<const rpc::TimeZones>(time_zones);
  if (previous_id == 0 || previous_id == time_zones.current().id()) return;
  // Cached plans hold constants that were computed with the previous rules.
  catalog::CatalogData data = state.catalog->data();
  data.set_version(data.version() + 1);
  state.catalog = std::make_shared<const catalog::Catalog>(std::move(data));
}

void RecordSubscriptionStatus(const SubscriptionStatus& status, State& state) {
  const auto& subscriptions = state.catalog->data().subscriptions();
  std::erase_if(state.subscription_statuses, [&](const auto& other) {
    const uint32_t id = other->subscription_id();
    return id == status.subscription_id() ||
           std::ranges::count(subscriptions, id, &catalog::Subscription::id) == 0;
  });
  state.subscription_statuses.push_back(std::make_shared<const SubscriptionStatus>(status));
}

bool MayChangeContent(const Command& command) {
  return command.has_schema_change() || command.has_sequence_reset() ||
         command.session_renewal().sets_admin_password() || command.fragment().total_count() != 0 ||
         std::ranges::any_of(command.worker_event().proposals(),
                             &rpc::ShardProposal::has_split_outcome);
}

// Returns the command that `fragment` completes, if any.
std::optional<Command> AddFragment(const CommandFragment& fragment, Session& session) {
  session.fragments.push_back(std::make_shared<const std::string>(fragment.data()));
  if (fragment.total_count() == 0) return std::nullopt;
  KINTSUGI_CHECK(fragment.total_count() == session.fragments.size());
  std::string bytes;
  bytes.reserve(session.fragments.size() * session.fragments.front()->size());
  for (const auto& data : std::exchange(session.fragments, {})) bytes += *data;
  Command command;
  KINTSUGI_CHECK(command.ParseFromString(bytes));
  return command;
}

}  // namespace

bool IsPrimaryCommand(const Command& command) {
  return command.session_id() == 0 && !command.has_session_renewal() &&
         !command.has_session_expiry() && !command.has_lost_position() &&
         !command.has_position_report();
}

StateMachine::StateMachine() {
  state_.catalog = std::make_shared<const catalog::Catalog>(catalog::CatalogData());
  state_.references = std::make_shared<const storage::ReferenceSnapshot>();
}

void StateMachine::Apply(LogIndex index, const CommandBatch& batch) {
  const bool records_snapshots = !state_.backup_settings.directory().empty() &&
                                 std::ranges::any_of(batch.commands(), MayChangeContent);
  const auto record_snapshot = [&] {
    if (records_snapshots) changes_.content_snapshots.push_back(std::make_shared<State>(state_));
  };
  record_snapshot();
  state_.index = index;
  wall_time_us_ = batch.wall_time_us();
  if (wall_time_us_ != 0) {
    state_.wall_time_us = wall_time_us_;
    state_.wall_time_node_id = batch.wall_time_node_id();
  }
  for (const Command& command : batch.commands()) ApplyCommand(command);
  ReviewSplits();
  if (batch.segment_id() != 0) ExtendHistory(batch.segment_id(), state_);
  if (std::exchange(are_locks_changed_, false)) GrantLocks();
  record_snapshot();
}

void StateMachine::ApplyCommand(const Command& command) {
  if (IsPrimaryCommand(command)) ++changes_.primary_command_count;
  if (state_.IsOutdated()) return;
  std::optional<Command> assembled_command;
  if (command.session_id() != 0) {
    auto session = std::find_if(state_.sessions.begin(), state_.sessions.end(),
                                [&](const Session& s) { return s.id == command.session_id(); });
    // The session sends a command that follows a gap again, after the missing ones.
    if (session == state_.sessions.end() || command.sequence() != session->last_sequence + 1) {
      return;
    }
    ++session->last_sequence;
    if (command.has_fragment()) assembled_command = AddFragment(command.fragment(), *session);
  }
  const Command& effective_command = assembled_command ? *assembled_command : command;
  CommandResult result;
  result.set_index(state_.index);
  if (Status status = Dispatch(effective_command, result); !status.ok()) {
    result.set_sqlstate(status.error().sqlstate);
    result.set_message(status.error().message);
  } else {
    state_.commit_time_us = std::max(state_.commit_time_us, effective_command.commit_time_us());
  }
  if (command.session_id() != 0) {
    changes_.results.push_back({command.session_id(), command.sequence(), std::move(result)});
  }
}

Status StateMachine::Dispatch(const Command& command, CommandResult& result) {
  using Stage = Repair::Stage;
  switch (command.body_case()) {
    case Command::kSchemaChange:
      return ApplySchemaChange(command.schema_change());
    case Command::kLockRequest:
      return RequestLock(command.session_id(), command.lock_request());
    case Command::kReleasedLockId:
      ReleaseLock(command.released_lock_id());
      return {};
    case Command::kIndexBuildProgress:
      RecordIndexBuildProgress(command.index_build_progress());
      return {};
    case Command::kSequenceReservation:
      return ReserveSequenceValues(command.sequence_reservation(), result);
    case Command::kSequenceReset:
      return ResetSequence(command.sequence_reset());
    case Command::kRaisesFencingToken:
      for (Session& session : state_.sessions) {
        if (session.id == command.session_id()) ++session.fencing_count;
      }
      return {};
    case Command::kFragment:
    case Command::kBarrier:
      return {};
    case Command::kEviction:
      return RequestEviction(command.eviction(), result);
    case Command::kRepairRequest:
      return RequestRepair(command.repair_request(), result);
    case Command::kRepairEnd:
      return ApplyRepairEnd(command.repair_end());
    case Command::kIsExpiryPaused:
      state_.is_expiry_paused = command.is_expiry_paused();
      return {};
    case Command::kSubscriptionStatus:
      RecordSubscriptionStatus(command.subscription_status(), state_);
      return {};
    case Command::kClusterVersion:
      return RaiseClusterVersion(command.cluster_version());
    case Command::kRepairSettings:
      state_.repair_settings.MergeFrom(command.repair_settings());
      return {};
    case Command::kMembershipChange:
      return ChangeMembership(command.membership_change());
    case Command::kLossAcceptance:
      return AcceptLoss(command.loss_acceptance());
    case Command::kIsRebalancing:
      state_.is_rebalancing = command.is_rebalancing();
      return {};
    case Command::kPlacementCountChange:
      return ChangePlacementCount(command.placement_count_change());
    case Command::kSplitRequest:
      return StartSplits(command.split_request());
    case Command::kShardErasure:
      return EraseRetiredShards(command.shard_erasure());
    case Command::kTimeZones:
      ReplaceTimeZones(command.time_zones(), state_);
      return {};
    case Command::kBackupSettings:
      return ChangeBackupSettings(command.backup_settings());
    case Command::kRestorePart:
      return AddRestorePart(command.restore_part());
    case Command::kClusterRestore:
      return RestoreCluster(command.cluster_restore());
    case Command::kShardRestore:
      return RestoreShard(command.shard_restore());
    case Command::kRestoreCompletion:
      CompleteRestore(command.restore_completion());
      return {};
    case Command::kPlacementVerdict:
      RecordVerdict(command.placement_verdict());
      return {};
    case Command::kBootstrap:
      return ApplyBootstrap(command.bootstrap());
    case Command::kPrimaryNodeId:
      return ChangePrimary(command.primary_node_id(), command.keeps_copies());
    case Command::kSessionRenewal:
      return RenewSession(command.session_renewal());
    case Command::kSessionExpiry:
      return ExpireSession(command.session_expiry());
    case Command::kWorkerRegistration:
      return RegisterWorker(command.worker_registration());
    case Command::kWorkerEvent:
      return ApplyWorkerEvent(command.worker_event());
    case Command::kPositionReport:
      ApplyPositionReport(command.position_report());
      return {};
    case Command::kPlainPlacement:
      return PlacePlainShard(command.plain_placement());
    case Command::kRepairRedirection:
      return RedirectRepair(command.repair_redirection());
    case Command::kStartedRepairId:
      return AdvanceRepair(command.started_repair_id(), Stage::kQueued, Stage::kAwaitingCopyLock);
    case Command::kCutoverRepairId:
      return AdvanceRepair(command.cutover_repair_id(), Stage::kCopying,
                           Stage::kAwaitingCutoverLock);
    case Command::kGrantedRepairId:
      return AdvanceRepair(command.granted_repair_id(), Stage::kCutoverLocked,
                           Stage::kCutoverGranted);
    case Command::kSwapRequest:
      return RequestSwap(command.swap_request());
    case Command::kHistorySyncId:
      state_.history_position.set_sync_id(command.history_sync_id());
      return {};
    case Command::kStoredHistoryIndex:
      state_.stored_history_index =
          std::max(state_.stored_history_index, command.stored_history_index());
      return {};
    case Command::kRemovedWorkerName:
      if (ResolveLostJoin(command.removed_worker_name())) return {};
      return MakeError(sqlstate::kUndefinedObject,
                       "worker \"{}\" does not exist, nor is it awaited after lost metadata",
                       command.removed_worker_name());
    case Command::kLostPosition:
      return ApplyLostPosition(command.lost_position());
    case Command::kShardConfirmations:
      return ConfirmShards(command.shard_confirmations());
    case Command::BODY_NOT_SET:
      break;
  }
  // Skipping it would make this node's metadata differ from that of the others.
  if (!Command::GetReflection()->GetUnknownFields(command).empty()) {
    FailCheck(fmt::format("metadata entry {} has a command of a later version; upgrade this node",
                          state_.index),
              __FILE__, __LINE__);
  }
  return MakeError(sqlstate::kInternalError, "metadata command has no body");
}

Node& StateMachine::EditNode(NodeId id) {
  changes_.node_ids.push_back(id);
  Node& node = state_.nodes.Edit(id);
  node.id = id;
  return node;
}

void StateMachine::AddCoordinator(NodeId id, const std::string& name, const std::string& address) {
  state_.last_node_id = std::max(state_.last_node_id, id);
  Node& node = EditNode(id);
  node.role = NodeRole::kCoordinator;
  node.name = name;
  node.address = address;
}

Status StateMachine::ApplyBootstrap(const Bootstrap& bootstrap) {
  if (state_.catalog->version() != 0) return {};
  for (int i = 0; i < bootstrap.coordinator_names_size(); ++i) {
    AddCoordinator(i + 1, bootstrap.coordinator_names(i), bootstrap.coordinator_addresses(i));
  }
  state_.catalog = std::make_shared<const catalog::Catalog>(bootstrap.catalog());
  state_.cluster_id = bootstrap.cluster_id();
  SetClusterVersion(bootstrap.cluster_version());
  CreateGroup(catalog::kPlainColocationId, 1);
  UpdatePlacementCounts();
  return {};
}

Status StateMachine::RenewSession(const SessionRenewal& renewal) {
  if (renewal.node_id() == 0 && state_.FindNode(renewal.node_name()) == nullptr) {
    AddCoordinator(state_.last_node_id + 1, renewal.node_name(), renewal.address());
  }
  const Node* node = state_.FindNode(renewal.node_id());
  if (node == nullptr || !node->IsCurrentCoordinator()) return {};
  if (renewal.session_id() == 0) {
    if (node->incarnation != renewal.previous_session_id()) return {};
    if (!AdmitsVersion(renewal.max_cluster_version())) return {};
    SessionExpiry expiry;
    expiry.set_session_id(renewal.previous_session_id());
    RETURN_IF_ERROR(ExpireSession(expiry));
    state_.sessions.push_back({.id = ++state_.last_session_id,
                               .node_id = renewal.node_id(),
                               .nonce = renewal.nonce(),
                               .lease_ms = renewal.lease_ms()});
    Node& opener = EditNode(renewal.node_id());
    opener.incarnation = state_.last_session_id;
    opener.rack = renewal.rack();
    opener.zone = renewal.zone();
    opener.release_name = renewal.release_name();
    opener.max_cluster_version = renewal.max_cluster_version();
    opener.voter_count = renewal.voter_count();
    opener.address = renewal.address();
    opener.is_up = true;
    opener.membership = MEMBER;
    opener.admin_password_verifier = renewal.admin_password_verifier();
    opener.admin_password_version = renewal.admin_password_version();
    if (renewal.sets_admin_password()) {
      state_.catalog = ReplaceAdminPassword(*state_.catalog, renewal);
    }
  }
  for (Session& session : state_.sessions) {
    if (session.node_id != renewal.node_id() || session.nonce != renewal.nonce()) continue;
    session.renewal_index = state_.index;
    session.renewal_sent_at_us = std::max(session.renewal_sent_at_us, renewal.sent_at_us());
  }
  return {};
}

Status StateMachine::ExpireSession(const SessionExpiry& expiry) {
  SessionId id = expiry.session_id();
  const Session* session = state_.FindSession(id);
  if (session == nullptr ||
      (expiry.renewal_index() != 0 && expiry.renewal_index() != session->renewal_index)) {
    return {};
  }
  EditNode(session->node_id).is_up = false;
  std::erase_if(state_.sessions, [&](const Session& other) { return other.id == id; });
  std::erase_if(state_.locks, [&](const auto& lock) { return lock->session_id == id; });
  are_locks_changed_ = true;
  return {};
}

}  // namespace kintsugi::metadata
