#include "metadata/session_keeper.h"

#include <algorithm>
#include <optional>

#include "common/log.h"
#include "common/probe.h"

namespace kintsugi::metadata {
namespace {

constexpr int kRenewalsPerLease = 8;
// The holder's lease is 2% shorter than the primary's, which allows for clock rates to differ.
constexpr int64_t kLeaseUsPerConfiguredMs = 980;
constexpr int64_t kOpenIntervalUs = 100 * kMicrosecondsPerMillisecond;
constexpr int64_t kResendTimeoutUs = kMicrosecondsPerSecond;
constexpr size_t kSlowestBytesPerUs = 10;
constexpr size_t kMaxPendingBytes = size_t{96} << 20;

Status MakeSessionEndedError() {
  return MakeError(sqlstate::kSerializationFailure,
                   "this coordinator's session ended before the change was applied");
}

Status MakeUnknownOutcomeError() {
  return MakeError(sqlstate::kOutcomeUnknown,
                   "this coordinator fell behind the primary and missed the change's outcome");
}

}  // namespace

SessionKeeper::SessionKeeper(EventLoop& loop, const NodeConfig& config, const State& state,
                             SharedState& shared_state, AdminPassword& admin_password,
                             Forwarder forward)
    : loop_(loop),
      config_(config),
      state_(state),
      shared_state_(shared_state),
      admin_password_(admin_password),
      forward_(std::move(forward)),
      nonce_(loop.GetRandom()) {}

void SessionKeeper::Submit(Command command, ResultHandler on_result) {
  size_t size_bytes = sizeof(PendingCommand) + command.ByteSizeLong();
  Status refusal;
  if (session_id_ == 0 || command.session_id() != session_id_ ||
      (is_closed_ && command.has_session_renewal())) {
    refusal = MakeSessionEndedError();
  } else if (size_bytes > kMaxCommandBytes) {
    refusal = MakeError(sqlstate::kProgramLimitExceeded,
                        "a change of the schema or of reference tables is limited to {} bytes, "
                        "and this one has {}",
                        kMaxCommandBytes, size_bytes);
  } else if (pending_bytes_ + size_bytes > kMaxPendingBytes && !command.has_released_lock_id()) {
    refusal = MakeError(sqlstate::kSerializationFailure, "too many metadata changes are pending");
  }
  if (!refusal.ok()) {
    if (on_result) on_result(refusal);
    return;
  }
  if (command.has_session_renewal()) {
    SendRenewal();
    return renewal_waiters_.push_back({renewal_sent_at_us_, std::move(on_result)});
  }
  if (pending_commands_.empty()) progress_at_us_ = loop_.GetMonotonicTimeUs();
  fragment_window_.ResetIfIdle(loop_.GetMonotonicTimeUs());
  for (Command& part : SplitCommand(std::move(command))) {
    part.set_sequence(++last_sequence_);
    const size_t part_bytes = sizeof(PendingCommand) + part.ByteSizeLong();
    pending_bytes_ += part_bytes;
    pending_commands_.push_back({std::move(part), part_bytes});
  }
  pending_commands_.back().on_result = std::move(on_result);
  SendCommands();
}

void SessionKeeper::SendCommands() {
  CommandBatch batch;
  for (; sent_count_ < pending_commands_.size(); ++sent_count_) {
    PendingCommand& pending = pending_commands_[sent_count_];
    if (pending.command.has_fragment()) {
      if (sent_fragment_count_ + applied_fragments_.size() >= fragment_window_.size()) break;
      ++sent_fragment_count_;
    }
    pending.sent_at_us = loop_.GetMonotonicTimeUs();
    *batch.add_commands() = pending.command;
  }
  if (!batch.commands().empty()) forward_(std::move(batch));
}

void SessionKeeper::SendPositionReport() {
  const Node* node = state_.FindNode(node_id_);
  // A session that was opened at another address may belong to a running process.
  if (node == nullptr || (session_id_ == 0 && node->is_up && node->address != GetOwnAddress())) {
    return;
  }
  PositionReport report = MakePositionReport(state_, node_id_, shared_state_);
  if (report.positions().empty()) return;
  CommandBatch batch;
  *batch.add_commands()->mutable_position_report() = std::move(report);
  forward_(std::move(batch));
}

const std::string& SessionKeeper::GetOwnAddress() const {
  return std::ranges::find(config_.coordinators, config_.name, &CoordinatorAddress::name)->address;
}

void SessionKeeper::SendRenewal() {
  const int64_t now_us = loop_.GetMonotonicTimeUs();
  bool is_steady = session_id_ != 0 && !is_closed_;
  next_renewal_at_us_ = now_us + (is_steady ? config_.session_lease_ms *
                                                  kMicrosecondsPerMillisecond / kRenewalsPerLease
                                            : kOpenIntervalUs);
  if (state_.catalog->version() == 0 || (is_closed_ && session_id_ == 0)) return;
  CommandBatch batch;
  if (is_closed_) {
    batch.add_commands()->mutable_session_expiry()->set_session_id(session_id_);
    return forward_(std::move(batch));
  }
  SendPositionReport();
  // The holder of this name's session may be a running process, whose lease has to end first.
  const Node* node = state_.FindNode(node_id_);
  if (session_id_ == 0 && node != nullptr && node->is_up) return;
  SessionRenewal& renewal = *batch.add_commands()->mutable_session_renewal();
  renewal.set_node_id(node_id_);
  renewal.set_session_id(session_id_);
  renewal.set_nonce(nonce_);
  renewal_sent_at_us_ = std::max(now_us, renewal_sent_at_us_ + 1);
  renewal.set_sent_at_us(renewal_sent_at_us_);
  if (session_id_ == 0) {
    renewal.set_lease_ms(config_.session_lease_ms);
    renewal.set_node_name(config_.name);
    renewal.set_rack(config_.rack);
    renewal.set_zone(config_.zone);
    renewal.set_release_name(std::string(GetReleaseName()));
    renewal.set_max_cluster_version(GetSupportedVersions().max);
    renewal.set_voter_count(config_.voter_count);
    renewal.set_address(GetOwnAddress());
  }
  if (session_id_ == 0 && node != nullptr) {
    replaced_session_id_ = node->incarnation;
    renewal.set_previous_session_id(static_cast<SessionId>(node->incarnation));
    AddAdminPassword(*node, renewal);
  }
  forward_(std::move(batch));
}

// Only a change of this coordinator's own setting counts, and only if no other coordinator has made
// that change already. So a restart undoes neither ALTER ROLE nor a later change of the setting.
void SessionKeeper::AddAdminPassword(const Node& node, SessionRenewal& renewal) {
  const catalog::Role* role = state_.catalog->FindRole(catalog::kBootstrapRoleId);
  if (role == nullptr) return;
  std::string& verifier = admin_password_verifier_;
  const bool is_first_attempt = verifier.empty();
  if (is_first_attempt) verifier = admin_password_.make_verifier(state_.cluster_id);
  renewal.set_admin_password_verifier(verifier);
  std::optional<uint64_t> known_version;
  uint64_t max_version = 0;
  state_.nodes.Visit([&](const Node& other) {
    const uint64_t version = other.admin_password_version;
    max_version = std::max(max_version, version);
    // Version 0 is a value that a coordinator had when it joined, which may never have been
    // applied.
    if (other.admin_password_verifier == verifier &&
        (other.id == node.id || version > node.admin_password_version)) {
      known_version = std::max(known_version.value_or(0), version);
    }
  });
  const bool is_new_value = !known_version && !node.admin_password_verifier.empty();
  renewal.set_admin_password_version(is_new_value ? max_version + 1 : known_version.value_or(0));
  if (role->password_verifier() == verifier) return;
  renewal.set_sets_admin_password(is_new_value || role->password_verifier().starts_with(
                                                      admin_password_.obsolete_verifier_prefix));
  if (!is_first_attempt) return;
  LOG_INFO(renewal.sets_admin_password()
               ? "setting the role's password from admin_password"
               : "admin_password is not in effect: the role's password was set elsewhere",
           "role", role->name());
}

void SessionKeeper::Tick() {
  const int64_t now_us = loop_.GetMonotonicTimeUs();
  auto timeout_us = kResendTimeoutUs + static_cast<int64_t>(pending_bytes_ / kSlowestBytesPerUs);
  // The oldest command is lost only if a later renewal has been applied. Until then it may be on a
  // slow link, where each copy would delay the renewals further.
  const int64_t renewal_sent_at_us =
      lease_expiry_us_ - config_.session_lease_ms * kLeaseUsPerConfiguredMs;
  const bool may_be_lost = is_closed_ || renewal_sent_at_us > progress_at_us_;
  if (!pending_commands_.empty() && may_be_lost && now_us - progress_at_us_ > timeout_us) {
    return Resend();
  }
  if (now_us >= next_renewal_at_us_) SendRenewal();
}

void SessionKeeper::Resend() {
  if (!pending_commands_.empty()) KINTSUGI_PROBE("metadata.commands_resent");
  progress_at_us_ = loop_.GetMonotonicTimeUs();
  sent_count_ = sent_fragment_count_ = 0;
  SendCommands();
  SendRenewal();
}

void SessionKeeper::FinishOldestCommand(Result<CommandResult> result) {
  PendingCommand pending = std::move(pending_commands_.front());
  pending_commands_.pop_front();
  pending_bytes_ -= pending.size_bytes;
  progress_at_us_ = loop_.GetMonotonicTimeUs();
  // An unsent command ends with the session, or by its copy from before Resend().
  if (sent_count_ != 0) {
    --sent_count_;
    if (pending.command.has_fragment()) {
      --sent_fragment_count_;
      applied_fragments_.push_back({state_.index, pending.sent_at_us});
    }
  }
  if (pending.on_result) pending.on_result(std::move(result));
}

void SessionKeeper::FinishRenewalWaiters(int64_t sent_at_us, const Result<CommandResult>& result) {
  while (!renewal_waiters_.empty() && renewal_waiters_.front().sent_at_us <= sent_at_us) {
    ResultHandler on_result = std::move(renewal_waiters_.front().on_result);
    renewal_waiters_.pop_front();
    if (on_result) on_result(result);
  }
}

void SessionKeeper::OnApplied(const Changes& changes, bool was_restored) {
  auto skip_through = [&](uint64_t sequence) {
    while (!pending_commands_.empty() && pending_commands_.front().command.sequence() <= sequence) {
      FinishOldestCommand(MakeUnknownOutcomeError());
    }
  };
  for (const Changes::SessionResult& applied : changes.results) {
    if (applied.session_id != session_id_) continue;
    skip_through(applied.sequence - 1);
    if (applied.result.sqlstate().empty()) {
      FinishOldestCommand(applied.result);
    } else {
      FinishOldestCommand(Error{applied.result.sqlstate(), applied.result.message()});
    }
  }

  if (awaited_report_index_ != 0 || session_id_ == 0 || was_restored || !changes.node_ids.empty()) {
    awaited_report_index_ = FindAwaitedReportIndex(state_, node_id_);
  }
  for (const Session& session : state_.sessions) {
    if (session.node_id != node_id_ || session.nonce != nonce_) continue;
    if (session_id_ != 0 && session_id_ != session.id) break;
    if (session_id_ == 0) LOG_INFO("session opened", "session_id", session.id);
    session_id_ = session.id;
    skip_through(session.last_sequence);
    FinishRenewalWaiters(session.renewal_sent_at_us, CommandResult());
    SendCommands();
    if (!is_closed_ && (lease_expiry_us_ != 0 || awaited_report_index_ == 0)) {
      lease_expiry_us_ =
          session.renewal_sent_at_us + config_.session_lease_ms * kLeaseUsPerConfiguredMs;
    }
    return;
  }
  if (session_id_ != 0) {
    if (!is_closed_) LOG_WARNING("session expired; its locks are gone", "session_id", session_id_);
    while (!pending_commands_.empty()) {
      FinishOldestCommand(was_restored ? MakeUnknownOutcomeError() : MakeSessionEndedError());
    }
    FinishRenewalWaiters(renewal_sent_at_us_, MakeSessionEndedError());
    applied_fragments_.clear();
    session_id_ = 0;
    lease_expiry_us_ = 0;
    last_sequence_ = 0;
    nonce_ = loop_.GetRandom();
  }
  const Node* node = state_.FindNode(config_.name);
  node_id_ = node != nullptr && node->IsCurrentCoordinator() ? node->id : NodeId();
  if (node_id_ != 0 && node->incarnation != replaced_session_id_) SendRenewal();
}

void SessionKeeper::OnAppliedByLoops(LogIndex index) {
  if (awaited_report_index_ <= sent_report_index_ || index < awaited_report_index_) return;
  sent_report_index_ = awaited_report_index_;
  SendPositionReport();
}

void SessionKeeper::OnAppliedEverywhere(LogIndex index) {
  for (; !applied_fragments_.empty() && applied_fragments_.front().index <= index;
       applied_fragments_.pop_front()) {
    progress_at_us_ = loop_.GetMonotonicTimeUs();
    fragment_window_.RecordRoundTrip(applied_fragments_.front().sent_at_us, progress_at_us_);
  }
  SendCommands();
}

void SessionKeeper::Close() {
  is_closed_ = true;
  lease_expiry_us_ = 0;
  SendRenewal();
}

}  // namespace kintsugi::metadata
