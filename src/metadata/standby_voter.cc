#include "metadata/standby_voter.h"

#include "common/log.h"
#include "metadata/raft_member.h"

namespace kintsugi::metadata {
namespace {

constexpr int64_t kIdleCheckIntervalUs = kMicrosecondsPerSecond;
constexpr int64_t kIdleTimeoutUs = 8 * kMicrosecondsPerSecond;

}  // namespace

StandbyVoter::StandbyVoter(EventLoop& loop, const NodeConfig& config, FileSystem& file_system,
                           rpc::Credentials credentials)
    : loop_(loop),
      config_(config),
      file_system_(file_system),
      credentials_(std::move(credentials)),
      idle_timer_(loop) {}

StandbyVoter::~StandbyVoter() = default;

void StandbyVoter::Start() {
  const Result<bool> has_log = file_system_.Exists(ReplicatedLog::GetPath(config_));
  if (!has_log.ok() || !*has_log) return;
  is_recovering_ = true;
  RequestMember();
}

void StandbyVoter::RequestMember() {
  loop_.Post(lifetime_.Guard([this] { StartMember(); }));
}

void StandbyVoter::Accept(std::unique_ptr<rpc::Channel> channel) {
  StartMember();
  // While the log is loading, the peer has to connect again.
  if (member_ != nullptr) member_->network().Accept(std::move(channel));
}

void StandbyVoter::StartMember() {
  used_at_us_ = loop_.GetMonotonicTimeUs();
  if (member_ != nullptr || std::exchange(is_loading_, true)) return;
  is_recovering_ = true;
  auto stored = std::make_shared<Result<ReplicatedLog::StoredLog>>(ReplicatedLog::StoredLog());
  auto declarations = std::make_shared<Result<LossDeclarations>>(LossDeclarations());
  auto load = [stored, declarations, config = config_, &file_system = file_system_] {
    *stored = ReplicatedLog::LoadFile(config, file_system);
    *declarations = LossDeclarations::Load(config, file_system, /*process_id=*/0);
    if (!declarations->ok()) *stored = declarations->status();
  };
  loop_.RunInBackground(
      Lane::kGeneral, std::move(load), lifetime_.Guard([this, stored, declarations] {
        is_loading_ = false;
        member_ = std::make_unique<RaftMember>(
            loop_, config_, credentials_,
            RaftMember::Handlers{
                .on_tick = [this](bool /*is_heartbeat_due*/) { UpdateIsRecovering(); }});
        const Status status = stored->ok()
                                  ? member_->Start(*std::move(*stored), *std::move(*declarations))
                                  : stored->status();
        if (!status.ok()) {
          LOG_ERROR("cannot open the metadata log", "error", status.ToString());
          is_recovering_ = false;
          return member_.reset();
        }
        LOG_INFO("standby voter started");
        used_at_us_ = loop_.GetMonotonicTimeUs();
        StopMemberIfUnused();
      }));
}

void StandbyVoter::UpdateIsRecovering() {
  const consensus::Raft& raft = member_->log().raft();
  const consensus::Configuration& newest = raft.GetNewestConfiguration();
  is_recovering_ = raft.role() == consensus::Raft::Role::kRecovering &&
                   (newest.stage() == consensus::Configuration::INITIAL ||
                    FindMember(newest, config_.name) != nullptr);
}

void StandbyVoter::StopMemberIfUnused() {
  const int64_t now_us = loop_.GetMonotonicTimeUs();
  const consensus::Raft& raft = member_->log().raft();
  // A later member must not open the file while a background thread still writes it.
  if (!raft.leader_id().empty() || raft.is_writing() ||
      FindMember(raft.configuration(), config_.name) != nullptr) {
    used_at_us_ = now_us;
  }
  if (now_us - used_at_us_ < kIdleTimeoutUs) {
    return idle_timer_.Start(kIdleCheckIntervalUs, [this] { StopMemberIfUnused(); });
  }
  LOG_INFO("standby voter stopped");
  is_recovering_ = false;
  member_.reset();
}

}  // namespace kintsugi::metadata
