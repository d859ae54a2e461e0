#include "backup/shard_archiver.h"

#include <algorithm>

#include "backup/archive_job.h"
#include "backup/progress.h"
#include "rpc/members.h"

namespace kintsugi::backup {
namespace {

// A round takes their sum. The second lets the entries of a closure commit within the round.
constexpr int64_t kRoundPauseUs = 450 * kMicrosecondsPerMillisecond;
constexpr int64_t kClosureDelayUs = 50 * kMicrosecondsPerMillisecond;
constexpr int64_t kRetryIntervalUs = 2 * kMicrosecondsPerSecond;
// Leaves room for a billion files within the ten digits of a name's sequence number.
constexpr uint64_t kMaxFirstSequence = 9'000'000'000;

}  // namespace

ShardArchiver::ShardArchiver(replication::Host& host, FileSystem& file_system,
                             PlacementFinder find_placement)
    : host_(host),
      file_system_(file_system),
      find_placement_(std::move(find_placement)),
      image_bytes_(host.loop().metrics().AddCounter(
          "kintsugi_backup_image_bytes_total", "Bytes of shard files copied to the archive.")) {}

void ShardArchiver::HandleUpdate(const rpc::PrimaryMessage& update) {
  if (update.is_complete()) cluster_id_ = update.cluster_id();
  const uint64_t previous_index = std::exchange(metadata_index_, update.metadata_index());
  if (first_index_ == 0) first_index_ = metadata_index_;
  if (update.has_backup_settings()) ApplySettings(update.backup_settings());
  if (clock_reporter_) clock_reporter_->HandleUpdate(update);
  std::set<ShardId> unlisted_shard_ids;
  if (update.is_complete()) {
    for (const auto& [shard_id, chain] : chains_) unlisted_shard_ids.insert(shard_id);
  }
  for (const rpc::ShardConfig& config : update.shards()) {
    unlisted_shard_ids.erase(config.shard_id());
    const bool is_led =
        rpc::DecodeMembers(config.members()).leader().node_id == host_.cluster().own_node_id &&
        !config.is_distrusted();
    const auto found = chains_.find(config.shard_id());
    if (is_led && found != chains_.end() &&
        found->second->leader_epoch() == config.leader_epoch()) {
      continue;
    }
    EndChain(config.shard_id(), /*dropped_at_index=*/0);
    if (!is_led) continue;
    const ChainPointer chain = chains_[config.shard_id()] = CreateChain(
        config, is_enabled() && config.leader_epoch() > 1 && !update.is_complete(), previous_index);
    if (!is_enabled() || config.epoch() != 1 || update.is_complete()) continue;
    chain->StartEmpty(settings_.backup_id());
    needs_new_segment_ = true;
  }
  // A deposed leader stays an inactive placement, so one that is removed at once was dropped.
  for (const ShardId shard_id : update.removed_shard_ids()) EndChain(shard_id, metadata_index_);
  for (const ShardId shard_id : unlisted_shard_ids) EndChain(shard_id, /*dropped_at_index=*/0);
}

void ShardArchiver::FillReport(rpc::BackupReport& report) {
  if (!is_enabled()) return;
  report.set_backup_id(settings_.backup_id());
  if (clock_reporter_) clock_reporter_->FillReport(report);
  report.set_metadata_index(metadata_index_);
  report.set_has_unarchived_leaderships(!ListUnarchivedShardIds().empty());
  // A shard that has left may need its last entries.
  uint64_t closed_index = metadata_index_;
  for (const auto& [shard_id, increment] : final_increments_) {
    closed_index = std::min(closed_index, increment.closed_index);
  }
  uint64_t digest = 0;
  uint64_t covered_index = metadata_index_;
  uint64_t base_index = 0;
  BackupId imaged_backup_id = settings_.backup_id();
  uint64_t pending_bytes = 0;
  for (const auto& [shard_id, chain] : chains_) {
    const ShardPosition& position = chain->position();
    digest += HashLeadership(shard_id, chain->leader_epoch());
    if (chain->closed_index() == 0) {
      covered_index = std::min(covered_index, chain->preceding_index());
    } else {
      closed_index = std::min(closed_index, chain->closed_index());
      base_index =
          std::max({base_index, position.loss_index(),
                    chain->HasIntactImage(settings_) ? position.base_index() : UINT64_MAX});
      imaged_backup_id = std::min(imaged_backup_id, position.backup_id());
    }
    if (position.backup_id() == settings_.backup_id()) continue;
    report.set_pending_shard_count(report.pending_shard_count() + 1);
    const replication::ShardStore& store = find_placement_(shard_id)->store();
    if (store.file_lsn() != 0) pending_bytes += store.GetSizeBytes();
  }
  report.set_leadership_digest(digest);
  report.set_covered_index(covered_index);
  report.set_imaged_backup_id(imaged_backup_id);
  report.set_closed_index(closed_index);
  report.set_base_index(base_index);
  report.set_pending_bytes(pending_bytes - std::min(pending_bytes, copied_bytes_));
  const Status& status = log_status_.ok() ? image_status_ : log_status_;
  if (!status.ok()) report.set_error(status.error().message);
}

bool ShardArchiver::NeedsLog(ShardId shard_id, uint64_t free_disk_bytes) const {
  return !IsDiskNearlyFull(free_disk_bytes, host_.config()) &&
         ListUnarchivedShardIds().contains(shard_id);
}

bool ShardArchiver::NoteImport(ShardId child_id, Lsn parent_lsn) {
  if (!is_enabled()) return true;
  const auto found = chains_.find(child_id);
  if (found == chains_.end()) return false;
  found->second->NoteImport(parent_lsn);
  return found->second->CoversParent();
}

void ShardArchiver::ApplySettings(const rpc::BackupSettings& settings) {
  if (settings.backup_id() != settings_.backup_id()) {
    needs_new_segment_ = true;
    written_file_.reset();
    image_status_ = {};
  }
  if (IsSameArchive(std::exchange(settings_, settings), settings)) return;
  tasks_.CancelAll();
  clock_reporter_.reset();
  log_status_ = image_status_ = {};
  copied_bytes_ = 0;
  ResetChains();
  if (!is_enabled()) return;
  const replication::ClusterView& cluster = host_.cluster();
  // A cluster that starts with old disks repeats indexes and incarnations, and its files must not
  // replace those of the lost history.
  const uint64_t first_sequence = host_.loop().GetRandom() % kMaxFirstSequence;
  if (segment_sequence_ == 0) segment_sequence_ = first_sequence;
  inventory_ = std::make_shared<InventoryWriter>(GetArchive(), cluster.own_node_id,
                                                 cluster.own_incarnation, first_sequence);
  tasks_.Spawn(ArchiveLog());
  tasks_.Spawn(ArchiveImages());
  clock_reporter_.emplace(host_);
}

void ShardArchiver::ResetChains() {
  needs_new_segment_ = true;
  written_file_.reset();
  retired_chains_.clear();
  final_increments_.clear();
  for (auto& [shard_id, chain] : chains_) {
    chain = CreateChain(find_placement_(shard_id)->config(), /*has_predecessor=*/false,
                        /*preceding_index=*/0);
  }
}

ShardArchiver::ChainPointer ShardArchiver::CreateChain(const rpc::ShardConfig& config,
                                                       bool has_predecessor,
                                                       uint64_t preceding_index) const {
  std::vector<NodeId> node_ids(config.inactive_node_ids().begin(),
                               config.inactive_node_ids().end());
  for (const auto& member : config.members().placements()) node_ids.emplace_back(member.node_id());
  if (const shard::Placement* placement = find_placement_(config.shard_id())) {
    node_ids.push_back(placement->members().leader().node_id);
  }
  return std::make_shared<ShardChain>(config, std::move(node_ids), has_predecessor, preceding_index,
                                      metadata_index_);
}

void ShardArchiver::EndChain(ShardId shard_id, uint64_t dropped_at_index) {
  const auto entry = chains_.extract(shard_id);
  if (!entry || !is_enabled()) return;
  const ChainPointer& chain = entry.mapped();
  shard::Placement& placement = *find_placement_(shard_id);
  if (chain->has_position()) {
    needs_new_segment_ = true;
    final_increments_.emplace(shard_id,
                              chain->MakeFinalIncrement(host_, placement, dropped_at_index));
  } else if (placement.leader() != nullptr) {
    chain->Retire(host_, placement.leader()->replicator().commit_lsn());
    std::erase_if(retired_chains_, [shard_id](const ChainPointer& earlier) {
      return earlier->position().shard_id() == shard_id;
    });
    retired_chains_.push_back(chain);
  }
}

bool ShardArchiver::IsCurrent(const ChainPointer& chain) const {
  const auto found = chains_.find(chain->position().shard_id());
  return found != chains_.end() && found->second == chain;
}

std::set<ShardId> ShardArchiver::ListUnarchivedShardIds() const {
  std::set<ShardId> shard_ids;
  for (const ChainPointer& chain : retired_chains_) shard_ids.insert(chain->position().shard_id());
  for (const auto& [shard_id, increment] : final_increments_) {
    if (increment.position.lsn() < increment.last_lsn) shard_ids.insert(shard_id);
  }
  return shard_ids;
}

Task<> ShardArchiver::ArchiveLog() {
  for (int64_t pause_us = 0;;) {
    co_await Sleep(host_.loop(), pause_us);
    Status status = co_await CheckHistory();
    if (status.ok()) status = co_await WriteFinalIncrements();
    if (status.ok()) status = co_await ResumeChains();
    pause_us = kRetryIntervalUs;
    if (status.ok()) {
      const Result<bool> has_backlog = co_await WriteRound();
      status = has_backlog.status();
      if (status.ok()) pause_us = *has_backlog || !final_increments_.empty() ? 0 : kRoundPauseUs;
    }
    if (status.HasCode(sqlstate::kDataCorrupted)) ResetChains();
    SetArchiveStatus(status, log_status_);
  }
}

Task<Status> ShardArchiver::CheckHistory() {
  if (is_history_checked_) co_return Status();
  auto check = [archive = GetArchive(), backup_id = settings_.backup_id(),
                node_id = host_.cluster().own_node_id,
                incarnation = host_.cluster().own_incarnation, first_index = first_index_] {
    return CheckSegmentsPrecede(archive, backup_id, node_id, incarnation, first_index);
  };
  const Status status = co_await RunArchiveJob(host_.loop(), std::move(check), log_status_);
  is_history_checked_ = status.ok();
  co_return status;
}

Task<Status> ShardArchiver::WriteFinalIncrements() {
  if (final_increments_.empty()) co_return Status();
  Increments increments;
  for (auto entry = final_increments_.begin(); entry != final_increments_.end();
       entry = final_increments_.upper_bound(entry->first)) {
    increments.push_back(entry->second);
  }
  const std::shared_ptr<LogSegmentWriter> segment = CreateSegment();
  const Result<Increments> written =
      co_await WriteIncrements(segment, std::move(increments), metadata_index_);
  CO_RETURN_IF_ERROR(written.status());
  for (const ShardIncrement& increment : *written) {
    const auto entry = final_increments_.lower_bound(increment.position.shard_id());
    // A round has a size limit, and may have left this increment out.
    const bool is_unread = increment.read_entries && !increment.is_read;
    entry->second = increment;
    entry->second.is_read = false;
    if (!is_unread && !ContinueFinalIncrement(host_, entry->second)) final_increments_.erase(entry);
  }
  co_return Status();
}

Task<Status> ShardArchiver::ResumeChains() {
  std::vector<ChainPointer> chains = retired_chains_;
  for (const auto& [shard_id, chain] : chains_) {
    if (chain->has_position() || find_placement_(shard_id)->leader() == nullptr) continue;
    chains.push_back(chain);
  }
  std::set<ShardId> shard_ids;
  std::set<NodeId> node_ids;
  for (const ChainPointer& chain : chains) {
    shard_ids.insert(chain->position().shard_id());
    node_ids.insert(chain->writer_node_ids().begin(), chain->writer_node_ids().end());
  }
  if (chains.empty()) co_return Status();
  auto search = [archive = GetArchive(), shard_ids, node_ids] {
    return FindPositions(archive, shard_ids, {node_ids.begin(), node_ids.end()});
  };
  CO_ASSIGN_OR_RETURN(const auto positions,
                      co_await RunArchiveJob(host_.loop(), std::move(search), log_status_));
  for (const ChainPointer& chain : chains) {
    const ShardId shard_id = chain->position().shard_id();
    const auto found = positions.find(shard_id);
    const ShardPosition* archived = found == positions.end() ? nullptr : &found->second;
    if (chain->is_retired()) {
      std::optional<ShardIncrement> increment = chain->ResumeRetired(host_, archived);
      if (increment || !chain->has_searches_left()) std::erase(retired_chains_, chain);
      if (increment) final_increments_.emplace(shard_id, *std::move(increment));
    } else if (IsCurrent(chain)) {
      chain->Resume(host_, *find_placement_(shard_id), archived, settings_.backup_id());
      needs_new_segment_ |= chain->has_position();
    }
  }
  co_return Status();
}

Task<Result<bool>> ShardArchiver::WriteRound() {
  const uint64_t closed_index = metadata_index_;
  for (const auto& [shard_id, chain] : chains_) {
    if (!chain->has_position()) continue;
    shard::Placement& placement = *find_placement_(shard_id);
    const ShardId parent_id = placement.config().split_parent_shard_id();
    chain->BeginClosure(placement, parent_id != 0 ? find_placement_(parent_id) : nullptr,
                        closed_index);
  }
  co_await Sleep(host_.loop(), kClosureDelayUs);
  std::vector<ChainPointer> chains;
  Increments increments;
  for (const auto& [shard_id, chain] : chains_) {
    if (!chain->has_position()) continue;
    shard::Placement& placement = *find_placement_(shard_id);
    needs_new_segment_ |= chain->RestartAfterGap(host_, placement);
    chains.push_back(chain);
    increments.push_back(chain->MakeIncrement(host_, placement, settings_.backup_id()));
  }
  if (chains.empty()) co_return false;
  if (std::exchange(needs_new_segment_, false) || segment_->IsFull()) {
    segment_ = CreateSegment();
  }
  const BackupId backup_id = settings_.backup_id();
  const Result<Increments> written =
      co_await WriteIncrements(segment_, std::move(increments), closed_index);
  needs_new_segment_ |= !written.ok() && !segment_->is_empty();
  CO_RETURN_IF_ERROR(written.status());
  if (backup_id == settings_.backup_id()) written_file_ = segment_->file();
  bool has_backlog = false;
  for (size_t index = 0; index < chains.size(); ++index) {
    const ShardIncrement& increment = (*written)[index];
    chains[index]->NoteWritten(increment);
    has_backlog |= increment.read_status.ok() && increment.position.lsn() < increment.last_lsn;
  }
  co_return has_backlog;
}

std::shared_ptr<LogSegmentWriter> ShardArchiver::CreateSegment() {
  const replication::ClusterView& cluster = host_.cluster();
  const Archive archive = GetArchive();
  const std::string name =
      MakeSegmentName(metadata_index_, cluster.own_incarnation, ++segment_sequence_);
  return std::make_shared<LogSegmentWriter>(
      archive,
      archive.GetPath(settings_.backup_id(), Archive::Section::kLog, cluster.own_node_id, name));
}

Task<Result<ShardArchiver::Increments>> ShardArchiver::WriteIncrements(
    std::shared_ptr<LogSegmentWriter> segment, Increments increments, uint64_t closed_index) {
  auto write = [archive = GetArchive(), file = written_file_, segment, inventory = inventory_,
                backup_id = settings_.backup_id(), increments = std::move(increments),
                closed_index]() mutable -> Result<Increments> {
    if (file) RETURN_IF_ERROR(archive.CheckFileKept(*file));
    const bool is_new = segment->is_empty();
    RETURN_IF_ERROR(segment->WriteRound(increments, closed_index));
    if (is_new) RETURN_IF_ERROR(inventory->AddFile(backup_id, segment->file().path()));
    return std::move(increments);
  };
  co_return co_await RunArchiveJob(host_.loop(), std::move(write), log_status_);
}

}  // namespace kintsugi::backup
