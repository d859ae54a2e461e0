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
  loop_.Post(lifetime_.Guard([this] {
    const Result<bool> has_log = file_system_.Exists(ReplicatedLog::GetPath(config_));
    if (has_log.ok() && *has_log) StartMember();
  }));
}

void StandbyVoter::Accept(std::unique_ptr<rpc::Channel> channel) {
  StartMember();
  if (member_ != nullptr) member_->network().Accept(std::move(channel));
}

void StandbyVoter::StartMember() {
  used_at_us_ = loop_.GetMonotonicTimeUs();
  if (member_ != nullptr) return;
  member_ = std::make_unique<RaftMember>(loop_, config_, credentials_, RaftMember::Handlers());
  if (const Status status = member_->Start(file_system_); !status.ok()) {
    LOG_ERROR("cannot open the metadata log", "error", status.ToString());
    return member_.reset();
  }
  LOG_INFO("standby voter started");
  StopMemberIfUnused();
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
  member_.reset();
}

}  // namespace kintsugi::metadata
