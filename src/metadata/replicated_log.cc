#include "metadata/replicated_log.h"

#include "common/log.h"
#include "common/probe.h"
#include "common/shrinkable_limit.h"
#include "common/sorting.h"
#include "metadata/entry_codec.h"
#include "metadata/generation.h"
#include "metadata/history.h"
#include "metadata/image.pb.h"
#include "metadata/role_digest.h"

namespace kintsugi::metadata {
namespace {

// A running member tries to connect every 100 ms, and sends a heartbeat as soon as it has.
constexpr std::chrono::milliseconds kLaterVoterTimeout{500};
constexpr size_t kMaxBatchBytes = 1 << 20;
constexpr size_t kMaxWaitingBytes = size_t{128} << 20;
const ShrinkableLimit<size_t> kMinCompactionBytes("metadata.min_compaction_bytes", 2 << 20,
                                                  1 << 10);
// About a millisecond of work for each member, if the entry holds shard proposals.
const ShrinkableLimit<size_t> kMinLargeEntryBytes("metadata.min_large_entry_bytes", 16 << 10, 256);
constexpr int kMaxEntriesPerRound = 512;
constexpr int64_t kWriteRetryIntervalUs = 500 * kMicrosecondsPerMillisecond;

// An uncommitted Bootstrap may be replaced. A coordinator opens a session only after applying one.
uint64_t FindClusterId(const consensus::PersistentState& state) {
  if (image::State image; state.image.data != nullptr && image.ParseFromString(*state.image.data)) {
    if (image.cluster_id() != 0) return image.cluster_id();
  }
  uint64_t cluster_id = 0;
  for (const consensus::Entry& entry : state.entries) {
    CommandBatch batch;
    if (!ParseEntry(entry.data(), &batch)) break;
    for (const Command& command : batch.commands()) {
      if (cluster_id == 0) cluster_id = command.bootstrap().cluster_id();
      if (command.has_session_renewal()) return cluster_id;
    }
  }
  return 0;
}

CommandBatch ParseBatch(const consensus::Entry& entry) {
  CommandBatch batch;
  KINTSUGI_CHECK(ParseEntry(entry.data(), &batch));
  return batch;
}

// A proposed report proves nothing, because the leader may have been deposed.
void LogLostPositions(const CommandBatch& batch, const State& state) {
  for (const Command& command : batch.commands()) {
    if (!command.has_lost_position() || !IsReportNew(state, command.lost_position())) continue;
    LOG_WARNING("a node has seen metadata that this log lacks", "peer",
                command.lost_position().node_name(), "index",
                command.lost_position().position().index());
  }
}

// Returns the nodes that the whole log lists as up. VoterManager may have given them votes.
std::vector<consensus::Member> ListPossibleVoters(const consensus::StateImage& image,
                                                  const consensus::Log& log) {
  StateMachine state_machine;
  if (image.data != nullptr) KINTSUGI_CHECK(state_machine.Restore(*image.data).ok());
  for (consensus::Index index = image.position.index + 1; index <= log.last().index; ++index) {
    state_machine.Apply(index, ParseBatch(log.GetEntry(index)));
  }
  std::vector<consensus::Member> members;
  state_machine.state().nodes.Visit([&](const Node& node) {
    if (!node.is_up) return;
    members.emplace_back().set_id(node.name);
    members.back().set_address(node.address);
  });
  return members;
}

}  // namespace

Result<ReplicatedLog::StoredLog> ReplicatedLog::LoadFile(const NodeConfig& config,
                                                         FileSystem& file_system) {
  RETURN_IF_ERROR(file_system.CreateDirectories(config.data_directory));
  auto file = std::make_shared<consensus::LogFile>(file_system, GetPath(config));
  // To Raft's recovery, a damaged log is just an old disk.
  const bool tolerates_damage =
      config.role == NodeRole::kWorker || config.coordinators.size() >= consensus::kMinVoterCount;
  ASSIGN_OR_RETURN(consensus::LogFile::Content content, file->Open(tolerates_damage));
  if (content.was_damaged) {
    LOG_ERROR("metadata.log was damaged; the other coordinators will restore it");
  }
  const uint64_t cluster_id = FindClusterId(content.state);
  RoleDigest roles = FindStoredRoleDigest(content.state);
  ServedHistory served_history;
  served_history.RecordStoredLog(content.state);
  return StoredLog{std::move(file), std::move(content.state), cluster_id, std::move(roles),
                   std::move(served_history)};
}

std::unique_ptr<ReplicatedLog> ReplicatedLog::Open(EventLoop& loop, const NodeConfig& config,
                                                   StoredLog stored, MemberNetwork& network,
                                                   ProgressHandler on_progress) {
  consensus::RaftOptions options{.id = config.name,
                                 .list_possible_voters = ListPossibleVoters,
                                 .may_create_group = false,
                                 .random_seed = loop.GetRandom(),
                                 .later_voter_timeout = kLaterVoterTimeout};
  for (const CoordinatorAddress& coordinator : config.coordinators) {
    consensus::Member& voter = options.initial_voters.emplace_back();
    voter.set_id(coordinator.name);
    voter.set_address(coordinator.address);
  }
  return std::unique_ptr<ReplicatedLog>(new ReplicatedLog(
      loop, network, std::move(stored), std::move(options),
      std::chrono::milliseconds(config.session_lease_ms), std::move(on_progress)));
}

ReplicatedLog::ReplicatedLog(EventLoop& loop, MemberNetwork& network, StoredLog stored,
                             consensus::RaftOptions options, consensus::Time session_lease,
                             ProgressHandler on_progress)
    : loop_(loop),
      network_(network),
      file_(std::move(stored.file)),
      random_seed_(options.random_seed),
      session_lease_(session_lease),
      max_transfer_time_(session_lease * 3 / 4 - 2 * options.election_timeout),
      raft_(std::move(options), std::move(stored.state), GetTime()),
      served_history_(std::move(stored.served_history)),
      on_progress_(std::move(on_progress)),
      write_retry_timer_(loop) {}

void ReplicatedLog::Append(Command command) {
  if (raft_.role() != consensus::Raft::Role::kLeader) return;
  if (waiting_term_ != raft_.term()) {
    waiting_term_ = raft_.term();
    waiting_commands_.clear();
    waiting_bytes_ = 0;
  }
  waiting_bytes_ += sizeof(Command) + command.ByteSizeLong();
  waiting_commands_.push_back(std::move(command));
  ScheduleWork();
}

bool ReplicatedLog::IsBacklogged() const {
  return waiting_term_ == raft_.term() && waiting_bytes_ > kMaxWaitingBytes;
}

void ReplicatedLog::Tick() {
  raft_.Tick(GetTime());
  if (const consensus::PeerId id = raft_.TakeConflictingLeaderId(); !id.empty()) {
    LOG_WARNING("refusing a leader whose log lacks committed entries; see the runbook on old disks",
                "leader", id);
  }
  ScheduleWork();
}

void ReplicatedLog::Receive(const consensus::Message& message) {
  raft_.Receive(message, GetTime());
  ScheduleWork();
}

void ReplicatedLog::ReportDisconnected(const std::string& peer_name) {
  raft_.ReportDisconnected(peer_name, GetTime());
  ScheduleWork();
}

void ReplicatedLog::ReportAgreedFailure(const std::string& peer_name) {
  raft_.ReportAgreedFailure(peer_name, GetTime());
  ScheduleWork();
}

void ReplicatedLog::ReportPartialMessage(const std::string& peer_name) {
  // Once the leases have ended, an election saves none, and would restart the transfer of an image.
  const consensus::Time idle_time = GetTime() - applied_at_;
  if (idle_time >= max_transfer_time_ && idle_time < session_lease_) return;
  raft_.ReportPartialMessage(peer_name, GetTime());
  ScheduleWork();
}

void ReplicatedLog::ReportMember(const std::string& peer_name) {
  raft_.ReportMember(peer_name);
  ScheduleWork();
}

void ReplicatedLog::SetLostPeers(consensus::LostPeers peers) {
  raft_.SetLostPeers(std::move(peers), GetTime());
  ScheduleWork();
}

void ReplicatedLog::SetMayCreateGroup(bool may_create_group) {
  raft_.SetMayCreateGroup(may_create_group, GetTime());
  ScheduleWork();
}

void ReplicatedLog::SetLearners(std::set<std::string> learner_names) {
  raft_.SetLearners(std::move(learner_names));
  ScheduleWork();
}

bool ReplicatedLog::ChangeVoters(const consensus::VoterSet& voters) {
  ScheduleWork();
  return raft_.ChangeVoters(voters);
}

bool ReplicatedLog::TransferLeadership() {
  ScheduleWork();
  return raft_.TransferLeadership(GetTime());
}

void ReplicatedLog::RequestGeneration(uint64_t generation) {
  raft_.RequestGeneration(generation);
  ScheduleWork();
}

// A follower can apply a committed entry before its leader does.
bool ReplicatedLog::LacksPosition(const rpc::HistoryPosition& position) const {
  return (position.index() <= state().index || position.index() > raft_.commit_index()) &&
         IsPositionLost(state(), position);
}

// A deposed leader may lack the position, but then its entry never commits.
bool ReplicatedLog::ReportPosition(const LostPositionReport& report) {
  if (!IsReportNew(state(), report)) return false;
  Command command;
  *command.mutable_lost_position() = report;
  command.mutable_lost_position()->set_edits_pending_catalogs(true);
  Append(std::move(command));
  return true;
}

void ReplicatedLog::ScheduleWork() {
  if (std::exchange(is_work_scheduled_, true)) return;
  loop_.Defer(lifetime_.Guard([this] { DoWork(); }));
}

void ReplicatedLog::DoWork() {
  is_work_scheduled_ = false;
  ProposeBatches();
  if (std::optional<consensus::PersistentState> write = raft_.TakeWrite()) {
    StartWrite(std::make_shared<const consensus::PersistentState>(*std::move(write)));
  }
  for (consensus::Message& raft_message : raft_.TakeMessages()) {
    CoordinatorMessage message;
    *message.mutable_raft() = std::move(raft_message);
    network_.Send(message.raft().to(), message);
  }
  // Output is flushed at the end of the iteration. The followers then apply in parallel with this
  // member, instead of after it.
  if (TakeLargeCommits()) return loop_.Post(lifetime_.Guard([this] { ScheduleWork(); }));
  const LogIndex previous_index = state().index;
  bool was_restored = ApplyCommittedEntries();
  if (was_restored || state().index != previous_index) {
    applied_at_ = GetTime();
    std::vector<std::string> voter_names;
    for (const consensus::Member& member : ListMembers(raft_.applied_configuration())) {
      voter_names.push_back(member.id());
    }
    state_machine_.set_voter_names(std::move(voter_names));
  }
  Changes changes = state_machine_.TakeChanges();
  SortAndDeduplicate(changes.shard_ids);
  SortAndDeduplicate(changes.node_ids);
  SortAndDeduplicate(changes.repair_ids);
  SortAndDeduplicate(changes.group_ids);
  if (on_progress_) on_progress_(changes, was_restored);
  CompactIfDue();
  StartGenerationIfDue();
}

void ReplicatedLog::StartGenerationIfDue() {
  const std::optional<consensus::Index> index = raft_.GetPendingGenerationIndex();
  if (!index) return;
  LOG_WARNING("starting a generation of the metadata without a lost voter", "last_index",
              state().index, "generation", consensus::GetGeneration(*index));
  // Each generation that this disk has missed may have used ids.
  State next = state();
  while (next.index < *index) {
    next = MakeNextGeneration(
        next, consensus::GetGenerationStart(consensus::GetGeneration(next.index) + 1));
  }
  if (next.is_expiry_paused) {
    LOG_WARNING("expiry is paused: check the rules, and call kintsugi.resume_expiry()");
  }
  raft_.StartGeneration(std::make_shared<const std::string>(StateMachine::Serialize(next)));
  ScheduleWork();
}

void ReplicatedLog::ProposeBatches() {
  while (!waiting_commands_.empty() && waiting_term_ == raft_.term() && raft_.CanPropose()) {
    CommandBatch batch;
    batch.set_segment_id((random_seed_ + raft_.term()) << 1 | 1);
    batch.set_wall_time_us(loop_.GetWallTimeUs());
    if (const Node* node = state().FindNode(raft_.leader_id()))
      batch.set_wall_time_node_id(node->id);
    size_t size_bytes = 0;
    while (!waiting_commands_.empty() && size_bytes < kMaxBatchBytes) {
      size_bytes += sizeof(Command) + waiting_commands_.front().GetCachedSize();
      *batch.add_commands() = std::move(waiting_commands_.front());
      waiting_commands_.pop_front();
    }
    waiting_bytes_ -=
        waiting_commands_.empty() ? waiting_bytes_ : std::min(waiting_bytes_, size_bytes);
    std::string data = batch.SerializeAsString();
    const bool is_large = data.size() >= kMinLargeEntryBytes;
    // A failover's entries go to every coordinator just before its configurations go to the
    // workers. The fragments of large commands are paced instead.
    if (is_large && std::ranges::none_of(batch.commands(), &Command::has_fragment)) {
      data = CompressEntry(std::move(data));
    }
    raft_.Propose(std::move(data));
    if (is_large) large_entry_indexes_.push_back(raft_.last_index());
  }
}

bool ReplicatedLog::TakeLargeCommits() {
  if (raft_.role() != consensus::Raft::Role::kLeader) large_entry_indexes_.clear();
  return std::erase_if(large_entry_indexes_, [this](consensus::Index index) {
           return index <= raft_.commit_index();
         }) != 0;
}

// A failed write is repeated in full, so nothing relies on pages that a failed sync has dropped.
// Until it succeeds this member acknowledges nothing.
void ReplicatedLog::StartWrite(std::shared_ptr<const consensus::PersistentState> write) {
  auto status = std::make_shared<Status>();
  auto finish = [this, write, status] {
    write_status_ = *status;
    if (status->ok()) {
      raft_.OnWriteDurable();
      return ScheduleWork();
    }
    KINTSUGI_PROBE("metadata.log_write_failed");
    LOG_ERROR("cannot write the metadata log", "error", status->ToString());
    // The other voters commit without this disk, whereas no statement runs while a worker leads.
    const auto is_other_coordinator = [this](const consensus::Member& member) {
      return !member.is_standby() && member.id() != raft_.leader_id();
    };
    if (std::ranges::any_of(ListMembers(raft_.configuration()), is_other_coordinator))
      TransferLeadership();
    write_retry_timer_.Start(kWriteRetryIntervalUs, [this, write] { StartWrite(write); });
  };
  size_t size_bytes = write->image.data ? write->image.data->size() : 0;
  for (const consensus::Entry& entry : write->entries) size_bytes += entry.data().size();
  loop_.RunLogSync(
      size_bytes, [file = file_, write, status] { *status = file->Write(*write); },
      lifetime_.Guard(std::move(finish)));
}

bool ReplicatedLog::ApplyCommittedEntries() {
  std::optional<consensus::StateImage> image = raft_.TakeImageToRestore();
  if (image) {
    KINTSUGI_PROBE("metadata.image_restored");
    KINTSUGI_CHECK(state_machine_.Restore(*image->data).ok());
    served_history_.RecordImage(state());
    image_size_bytes_ = image->data->size();
    applied_bytes_ = 0;
  }
  for (int count = 0; count < kMaxEntriesPerRound; ++count) {
    const consensus::Entry* entry = raft_.TakeCommittedEntry();
    if (entry == nullptr) return image.has_value();
    const CommandBatch batch = ParseBatch(*entry);
    if (raft_.role() == consensus::Raft::Role::kLeader && entry->term() == raft_.term()) {
      LogLostPositions(batch, state());
    }
    state_machine_.Apply(entry->index(), batch);
    served_history_.RecordBatch(batch, state());
    applied_bytes_ += sizeof(consensus::Entry) + GetUncompressedEntrySize(entry->data());
  }
  loop_.Post(lifetime_.Guard([this] { ScheduleWork(); }));
  return image.has_value();
}

void ReplicatedLog::CompactIfDue() {
  if (is_compacting_ || applied_bytes_ < std::max(kMinCompactionBytes.value(), image_size_bytes_))
    return;
  is_compacting_ = true;
  applied_bytes_ = 0;
  auto copy = std::make_shared<const State>(state());
  auto image = std::make_shared<std::string>();
  auto finish = [this, index = copy->index, image] {
    is_compacting_ = false;
    image_size_bytes_ = image->size();
    raft_.Compact(index, image);
    ScheduleWork();
  };
  loop_.RunInBackground(
      Lane::kGeneral, [copy, image] { *image = StateMachine::Serialize(*copy); },
      lifetime_.Guard(std::move(finish)));
}

}  // namespace kintsugi::metadata
