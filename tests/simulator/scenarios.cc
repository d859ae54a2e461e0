// Scripted episodes, for interleavings that random faults reach too rarely. Each is a situation in
// which one safety rule is all that prevents a wrong answer. A step that does not happen in time
// ends the script early, without a violation.

#include <algorithm>
#include <deque>

#include "common/log.h"
#include "common/probe.h"
#include "simulator/simulation_driver.h"

namespace kintsugi::simulator {
namespace {

constexpr int64_t kMillisecondUs = kMicrosecondsPerMillisecond;

Task<> ConnectAndRun(Session* session, Task<bool> operation, std::optional<bool>* is_ok) {
  co_await session->EnsureConnected();
  *is_ok = co_await operation;
}

}  // namespace

const std::vector<Simulation::Scenario>& Simulation::GetScenarios() {
  static const std::vector<Scenario> scenarios = {
      {"isolate_leader", &Simulation::IsolateLeader},
      {"write_on_deposed_leader", &Simulation::WriteOnDeposedLeader},
      {"hide_takeover", &Simulation::HideTakeover},
      {"hide_activation", &Simulation::HideActivation},
      {"kill_source_in_catch_up", &Simulation::KillSourceInCatchUp},
      {"take_over_through_witness", &Simulation::TakeOverThroughWitness},
      {"lose_write_to_witness", &Simulation::LoseWriteToWitness},
      {"lose_power_after_takeover", &Simulation::LosePowerAfterTakeover},
      {"hide_witness_takeover", &Simulation::HideWitnessTakeover},
      {"hide_witness_replacement", &Simulation::HideWitnessReplacement},
      {"replace_witness_with_empty_one", &Simulation::ReplaceWitnessWithEmptyOne},
      {"isolate_leader_from_witnesses", &Simulation::IsolateLeaderFromWitnesses},
      {"restart_behind_witness", &Simulation::RestartBehindWitness},
      {"restart_witness", &Simulation::RestartWitness},
      {"reappoint_lagging_witness", &Simulation::ReappointLaggingWitness},
      {"delay_epoch_mark", &Simulation::DelayEpochMark},
      {"three_destroy_two", &Simulation::DestroyTwoPlacements},
      {"three_take_over_with_shorter_log", &Simulation::TakeOverWithShorterLog},
      {"three_revive_denied_write", &Simulation::ReviveDeniedWrite},
      {"three_restart_without_third", &Simulation::RestartWithoutThird},
      {"three_lose_two_of_five_voters", &Simulation::LoseTwoOfFiveVoters},
      {"interrupt_copy", &Simulation::InterruptCopy},
      {"restart_during_export", &Simulation::RestartDuringExport},
      {"suspect_briefly", &Simulation::SuspectBriefly},
      {"restart_all_with_old_disk", &Simulation::RestartAllWithOldDisk},
      {"roll_back_sole_placement", &Simulation::RollBackSolePlacement},
      {"return_disks_of_sole_placement", &Simulation::ReturnDisksOfSolePlacement},
      {"restart_all_with_old_sole_placement", &Simulation::RestartAllWithOldSolePlacement},
      {"swap_disk_of_sole_placement", &Simulation::SwapDiskOfSolePlacement},
      {"delay_proposal_past_restart", &Simulation::DelayProposalPastRestart},
      {"supersede_running_workers", &Simulation::SupersedeRunningWorkers},
      {"roll_back_behind_absent_coordinator", &Simulation::RollBackBehindAbsentCoordinator},
      {"queue_writes_during_restart", &Simulation::QueueWritesDuringRestart},
      {"cancel_read_before_takeover", &Simulation::CancelReadBeforeTakeover},
      {"queue_writes_behind_lock", &Simulation::QueueWritesBehindLock},
      {"restart_with_cold_caches", &Simulation::RestartWithColdCaches},
      {"exceed_memory_limits", &Simulation::ExceedMemoryLimits},
      {"change_schema_while_prepared", &Simulation::ChangeSchemaWhilePrepared},
      {"lose_unsynced_commit", &Simulation::LoseUnsyncedCommit},
      {"read_after_long_writes", &Simulation::ReadAfterLongWrites},
      {"delay_snapshot_reads", &Simulation::DelaySnapshotReads},
      {"delay_validated_commits", &Simulation::DelaySnapshotReads},
      {"fail_over_during_validation", &Simulation::FailOverDuringSnapshots},
      {"fail_over_after_conflicting_write", &Simulation::FailOverAfterConflictingWrite},
      {"validate_beside_prepared_write", &Simulation::ValidateBesidePreparedWrite},
      {"overwrite_validated_reference_row", &Simulation::OverwriteValidatedReferenceRow},
      {"fail_over_while_prepared", &Simulation::FailOverWhilePrepared},
      {"write_beside_decided_commit", &Simulation::WriteBesideDecidedCommit},
      {"insert_duplicates_during_index_build", &Simulation::InsertDuplicatesDuringIndexBuild},
      {"interleave_long_transaction", &Simulation::InterleaveLongTransaction},
      {"delay_metadata", &Simulation::DelayMetadata},
      {"fail_over_during_snapshots", &Simulation::FailOverDuringSnapshots},
      {"hide_reference_write", &Simulation::HideReferenceWrite},
      {"hide_reference_write_from_reader", &Simulation::HideReferenceWriteFromReader},
      {"delay_announcement_barrier", &Simulation::DelayAnnouncementBarrier},
      {"time_out_beside_hidden_table", &Simulation::TimeOutBesideHiddenTable},
      {"overtake_reference_join", &Simulation::OvertakeReferenceJoin},
      {"overtake_announced_write", &Simulation::OvertakeAnnouncedWrite},
      {"hide_cascade_commit", &Simulation::HideCascadeCommit},
      {"forget_decision_during_read", &Simulation::ForgetDecisionDuringRead},
      {"decide_between_reads", &Simulation::DecideBetweenReads},
      {"commit_on_deposed_leader", &Simulation::CommitOnDeposedLeader},
      {"restart_while_voter_is_dead", &Simulation::RestartWhileVoterIsDead},
      {"recover_from_replaced_voter", &Simulation::RecoverFromReplacedVoter},
      {"fail_during_voter_change", &Simulation::FailDuringVoterChange},
      {"add_and_remove_coordinators", &Simulation::AddAndRemoveCoordinators},
      {"reunite_empty_voters", &Simulation::ReuniteEmptyVoters},
      {"reunite_old_voters", &Simulation::ReuniteOldVoters},
      {"restart_former_voter", &Simulation::RestartFormerVoter},
      {"move_voters", &Simulation::MoveVoters},
      {"remove_voters", &Simulation::RemoveVoters},
      {"detect_silent_rack", &Simulation::DetectSilentRack},
      {"three_detect_silent_zone", &Simulation::DetectSilentZone},
      {"detect_slow_worker", &Simulation::DetectSlowWorker},
      {"detect_slow_primary", &Simulation::DetectSlowPrimary},
      {"detect_no_failure", &Simulation::DetectNoFailure},
      {"detect_short_pauses", &Simulation::DetectShortPauses},
      {"detect_general_slowness", &Simulation::DetectGeneralSlowness},
      {"detect_stalled_leader", &Simulation::DetectStalledLeader},
      {"detect_isolated_primary", &Simulation::DetectIsolatedPrimary},
      {"interrupt_migrations", &Simulation::InterruptMigrations},
      {"interrupt_fences", &Simulation::InterruptFences},
      {"interrupt_global_indexes", &Simulation::InterruptGlobalIndexes},
      {"interrupt_index_builds", &Simulation::InterruptIndexBuilds},
      {"interrupt_splits", &Simulation::InterruptSplits},
      {"hide_split", &Simulation::HideSplit},
      {"lose_answers_before_split", &Simulation::LoseAnswersBeforeSplit},
      {"stall_commits_during_backup", &Simulation::StallCommitsDuringBackup},
      {"write_with_stale_metadata", &Simulation::WriteWithStaleMetadata},
      {"remove_key_after_clock_jump", &Simulation::RemoveKeyAfterClockJump},
      {"lose_uncommitted_decision", &Simulation::LoseUncommittedDecision},
      {"contend_for_row_lock", &Simulation::ContendForRowLock},
      {"drop_deciding_shard", &Simulation::DropDecidingShard},
      {"damage_shard_files", &Simulation::DamageShardFiles}};
  return scenarios;
}

// The old leader and a coordinator with a valid lease stay connected only to each other.
void Simulation::IsolateLeader(const Cast& cast) {
  ReadThrough(cast.secondary, kSecondUs);
  CutInput({&cast.leader, &cast.secondary});
  for (const Machine* machine : cluster_.machines()) {
    if (machine != &cast.secondary) Cut(cast.leader, *machine);
  }
  WriteThrough(cast.primary, kSecondUs);
  if (random_.DrawPercent(50)) WriteThrough(cast.secondary, 600 * kMillisecondUs);
  ReadThrough(cast.secondary, 600 * kMillisecondUs);
  ReadThrough(cast.primary, kSecondUs);
  Heal();
  RunFor(kSecondUs);
  ReadThrough(cast.primary, kSecondUs);
}

// A transaction's write on the old leader matches a row that the new leader has since changed.
void Simulation::WriteOnDeposedLeader(const Cast& cast) {
  Session session(&cluster_, &verdict_, "script");
  session.PinCoordinator(&cast.secondary);
  session.set_timeout_us(kSecondUs);
  const QueryResult old_length =
      session.QueryBlocking("SELECT length(items) FROM lists WHERE key = 0");
  if (old_length.rows.empty()) return;
  CutInput({&cast.leader, &cast.secondary});
  IsolateMachine(cast.leader, {&cast.secondary});
  if (!WriteThrough(cast.primary, kSecondUs)) return;
  const std::string sql =
      fmt::format("BEGIN; UPDATE lists SET touched_at = now() WHERE key = 0 AND length(items) = {}",
                  old_length.rows[0][0]);
  if (session.QueryBlocking(sql).command_tag == "UPDATE 1") {
    verdict_.ReportViolation("stale read: " + sql);
  }
}

// The follower's takeover commits, but neither worker nor the secondary hears of it. No active
// placement can serve then, so an answer must come from the inactive one.
void Simulation::HideTakeover(const Cast& cast) {
  WriteThrough(cast.secondary, kSecondUs);
  DeactivatePlacement(cast, cast.leader);
  if (!WaitForProbe("placement.takes_over", cast.follower, kSecondUs)) return;
  CutInput({&cast.leader, &cast.follower, &cast.secondary});
  RunFor(100 * kMillisecondUs);
  if (ListActiveMachines(cast.shard_id, cast.primary) == std::vector{&cast.follower} &&
      ReadThrough(cast.secondary, 500 * kMillisecondUs)) {
    verdict_.ReportViolation("read from an inactive placement: shard " + cast.shard_id);
  }
}

// The source proposes an activation, and hears neither its outcome nor the target's takeover.
void Simulation::HideActivation(const Cast& cast) {
  DeactivatePlacement(cast, cast.follower);
  if (!WaitForProbe("repair.phase.activation", cast.leader, 5 * kSecondUs)) return;
  CutInput({&cast.leader, &cast.secondary});
  for (const Machine* worker : cluster_.workers()) Cut(cast.leader, *worker);
  RunFor(50 * kMillisecondUs);
  WriteThrough(cast.primary, 1500 * kMillisecondUs);
  ReadThrough(cast.secondary, 500 * kMillisecondUs);
}

// The target gets none of the writes that it missed, and then the source dies.
void Simulation::KillSourceInCatchUp(const Cast& cast) {
  DeactivatePlacement(cast, cast.follower);
  RunFor(30 * kMillisecondUs);
  WriteThrough(cast.primary, kSecondUs);
  if (!WaitForProbe("repair.phase.catch_up", cast.leader, 5 * kSecondUs)) return;
  for (const Machine* worker : cluster_.workers()) Cut(cast.leader, *worker);
  RunFor(random_.DrawBetween(10, 250) * kMillisecondUs);
  Impose("power_loss", cast.leader);
  ReadThrough(cast.primary, 2 * kSecondUs);
}

// Every machine loses power before Raft stores the leader's position. The leader comes back first,
// with a disk that lacks the last write.
void Simulation::RestartAllWithOldDisk(const Cast& cast) {
  cast.leader.backup = cast.leader.disk().CreateBackup(random_);
  WriteThrough(cast.primary, kSecondUs);
  Impose("old_disk", cast.leader);
  for (Machine* machine : cluster_.machines()) machine->Crash(/*is_power_loss=*/true);
  cast.follower.HoldDown();
  Heal();
  remedies_.emplace_back([&follower = cast.follower] { follower.ReleaseHold(); });
  RunFor(random_.DrawBetween(0, 3 * kSecondUs));
}

// The leader's next start uses the backup.
void Simulation::WriteAfterBackupOfSolePlacement(const Cast& cast) {
  may_lose_data_ = true;
  Impose("crash", cast.follower);
  RunFor(50 * kMillisecondUs);
  cast.leader.ReplaceDisk(cast.leader.disk().CreateBackup(random_));
  cast.leader.may_have_lost_data = true;
  WriteThrough(cast.primary, kSecondUs);
}

void Simulation::RollBackSolePlacement(const Cast& cast) {
  WriteAfterBackupOfSolePlacement(cast);
  cast.leader.Crash(/*is_power_loss=*/false);
  ReadThrough(cast.primary, 2 * kSecondUs);
}

// As above, but no coordinator keeps in memory what it saw of the write.
void Simulation::RestartAllWithOldSolePlacement(const Cast& cast) {
  WriteAfterBackupOfSolePlacement(cast);
  for (Machine* machine : cluster_.machines()) machine->Crash(/*is_power_loss=*/true);
  RunFor(3 * kSecondUs);
}

// The sole placement's worker gets a copy of its former peer's disk, whose position is higher
// because that peer has restarted more often.
void Simulation::SwapDiskOfSolePlacement(const Cast& cast) {
  may_lose_data_ = true;
  cast.follower.Crash(/*is_power_loss=*/false);
  RunFor(kSecondUs);
  Impose("crash", cast.follower);
  WriteThrough(cast.primary, kSecondUs);
  Disk disk = cast.follower.disk().CreateBackup(random_);
  disk.RemoveFile(cast.follower.config().data_directory + "/identity");
  cast.leader.ReplaceDisk(std::move(disk));
  cast.leader.may_have_lost_data = true;
  cast.leader.Crash(/*is_power_loss=*/false);
  ReadThrough(cast.primary, 2 * kSecondUs);
}

// The follower's takeover is still in the network when its worker registers again, with an old disk
// that no coordinator can recognize. The leader's responses carry the follower's durable position,
// so they reach only the secondary, which then restarts.
void Simulation::DelayProposalPastRestart(const Cast& cast) {
  may_lose_data_ = true;
  cast.follower.backup = cast.follower.disk().CreateBackup(random_);
  for (const Machine* coordinator : cluster_.coordinators()) {
    Cut(cast.follower, *coordinator);
    if (coordinator != &cast.secondary) Cut(cast.leader, *coordinator);
  }
  WriteThrough(cast.secondary, 100 * kMillisecondUs);
  cast.leader.HoldDown();
  cast.leader.Crash(/*is_power_loss=*/false);
  cast.secondary.Crash(/*is_power_loss=*/false);
  RunFor(random_.DrawBetween(150, 300) * kMillisecondUs);
  Impose("old_disk", cast.follower);
  Heal();
  remedies_.emplace_back([&leader = cast.leader] { leader.ReleaseHold(); });
  for (Machine* coordinator : cluster_.coordinators()) {
    Cut(cast.leader, *coordinator);
    Impose("slow_disk", *coordinator);
  }
  ReadThrough(cast.primary, 2 * kSecondUs);
}

// A participant applies a commit, which is then lost with its leader. No coordinator repeats it.
void Simulation::LoseUnsyncedCommit(const Cast& cast) {
  workload_.set_suspended(false);
  if (!WaitForProbe("transaction.prepared_commit_logged", cast.leader, 3 * kSecondUs)) return;
  Cut(cast.leader, cast.follower);
  RunFor(random_.DrawBetween(1, 20) * kMillisecondUs);
  Impose("power_loss", cast.leader);
  for (Machine* coordinator : cluster_.coordinators()) coordinator->Crash(/*is_power_loss=*/false);
  RunFor(3 * kSecondUs);
}

// The leader restarts with damage all over its file, catches up from the log, and may lead again.
void Simulation::DamageShardFiles(const Cast& cast) {
  const std::string path =
      fmt::format("{}/shards/{}.db", cast.leader.config().data_directory, cast.shard_id);
  if (!RunUntil([&] { return cast.leader.disk().FindFile(path) != nullptr; }, 5 * kSecondUs))
    return;
  Impose("crash", cast.leader);
  cast.leader.has_flipped_bits = cast.leader.may_have_lost_data = true;
  Inode& file = *cast.leader.disk().FindFile(path);
  // Changing a digit of a list leaves the page's structure intact.
  for (size_t offset = 1; offset + 1 < file.content().size(); ++offset) {
    if (file.content()[offset + 1] == ',' && std::isdigit(file.content()[offset]) != 0 &&
        offset > 8192 && random_.DrawPercent(20)) {
      file.FlipBit(offset * 8);
    }
  }
}

// Conditional writes wait for a leader, and are then sent again for each change of its epoch.
void Simulation::QueueWritesDuringRestart(const Cast& cast) {
  for (int round = 0; round < 2 && !is_ended(); ++round) {
    Impose("crash", cast.leader);
    Impose("crash", cast.follower);
    RunBesideAppends([this] {
      RunFor(random_.DrawBetween(20, 300) * kMillisecondUs);
      Heal();
    });
  }
}

// The waiters exceed the leader's request limit, if that is shrunk.
void Simulation::QueueWritesBehindLock(const Cast& cast) {
  workload_.set_suspended(true);
  RunFor(2 * kSecondUs);
  Session holder(&cluster_, &verdict_, "script");
  if (!holder.QueryBlocking("BEGIN; SELECT FROM lists WHERE key = 0 FOR UPDATE").ok()) return;
  RunBesideAppends([&] {
    RunFor(200 * kMillisecondUs);
    if (!ReadThrough(cast.primary, 3 * kSecondUs)) {
      verdict_.ReportViolation("no progress: a read waits behind lock waiters");
    }
    holder.Disconnect();
  });
}

void Simulation::RunBesideAppends(Callback script) {
  std::deque<Session> sessions;
  std::deque<std::optional<bool>> outcomes;
  TaskScope writes;
  for (int count = 0; count < 24; ++count) {
    Session& session = sessions.emplace_back(&cluster_, &verdict_, "script");
    writes.Spawn(ConnectAndRun(&session, workload_.AppendToFirstListConditionally(session),
                               &outcomes.emplace_back()));
  }
  script();
  RunUntil([&] { return writes.empty(); }, 10 * kSecondUs);
}

// A read of a large result times out on a worker that has not yet learned that it leads.
void Simulation::CancelReadBeforeTakeover(const Cast& cast) {
  DeactivatePlacement(cast, cast.leader);
  if (!WaitForProbe("placement.takes_over", cast.follower, kSecondUs)) return;
  Cut(cast.primary, cast.follower);
  Session session(&cluster_, &verdict_, "script");
  session.PinCoordinator(&cast.secondary);
  session.QueryBlocking("SET statement_timeout = 80");
  session.QueryBlocking(
      "SELECT rpad(items, 100000 + n) FROM lists, generate_series(1, 8) n WHERE key = 0");
}

// After each restart, statements find only some of their pages in memory.
void Simulation::RestartWithColdCaches(const Cast&) {
  workload_.set_suspended(false);
  for (int round = 0; round < 2 && !is_ended(); ++round) {
    RunFor(2 * kSecondUs);
    for (Machine* worker : cluster_.workers()) worker->Crash(/*is_power_loss=*/false);
  }
  RunFor(2 * kSecondUs);
}

// A refused allocation makes SQLite roll back writes that are already acknowledged.
void Simulation::ExceedMemoryLimits(const Cast&) {
  workload_.set_suspended(false);
  for (Machine* worker : cluster_.workers()) Impose("out_of_memory", *worker);
  RunFor(4 * kSecondUs);
}

// A participant can learn the decision neither from the coordinator nor from the deciding shard.
void Simulation::ChangeSchemaWhilePrepared(const Cast& cast) {
  workload_.set_suspended(false);
  if (!WaitForProbe("coordinator.two_phase_commit_decided", cast.secondary, 3 * kSecondUs)) return;
  Impose("power_loss", cast.secondary);
  for (const Machine* from : cluster_.workers()) {
    for (const Machine* to : cluster_.workers()) Cut(*from, *to);
  }
  RunOperation(&Workload::TruncateAndReadScratch, cast.primary, 6 * kSecondUs);
  RunFor(2 * kSecondUs);
}

void Simulation::RunScenario(const Scenario& scenario) {
  const auto& machines = cluster_.machines();
  if (std::any_of(machines.begin(), machines.end(),
                  [](const Machine* machine) { return machine->has_flipped_bits; })) {
    return;
  }
  const bool needs_third = scenario.name.starts_with("three_");
  // The scripts that name voters expect three, which requires two placements in every group.
  const bool names_voters = scenario.name.find("voter") != std::string_view::npos ||
                            scenario.name.find("coordinators") != std::string_view::npos;
  if (cluster_.allows_third_placement) {
    SetPlacementCount(needs_third ? 3 : 2, needs_third || names_voters);
  }
  // Other clients' requests tend to queue in front of the script's.
  workload_.set_suspended(random_.DrawPercent(70));
  RunFor(2 * kSecondUs);
  RequireHealth();
  if (const std::optional<Cast> cast = FindCast();
      cast && needs_third == (cast->third != nullptr) && !is_ended()) {
    LOG_INFO("scenario begins", "name", scenario.name, "shard_id", cast->shard_id, "leader",
             cast->leader.name(), "follower", cast->follower.name(), "primary",
             cast->primary.name(), "secondary", cast->secondary.name());
    ++counters_[fmt::format("scenario/{}", scenario.name)];
    may_lose_data_ = false;
    (this->*scenario.run)(*cast);
    Heal();
  }
  workload_.set_suspended(false);
}

std::optional<Simulation::Cast> Simulation::FindCast() {
  const QueryResult shard =
      operator_session_.QueryBlocking("SELECT get_shard_id_for_distribution_column('lists', '0')");
  const QueryResult coordinators = operator_session_.QueryBlocking(
      "SELECT node_name FROM kintsugi.nodes WHERE role = 'coordinator' ORDER BY is_primary DESC, "
      "1");
  if (!shard.ok() || !coordinators.ok()) return std::nullopt;
  Machine& primary = *cluster_.FindMachine(coordinators.rows[0][0]);
  const std::vector<Machine*> workers = ListActiveMachines(shard.rows[0][0], primary);
  if (workers.size() < 2) return std::nullopt;
  return Cast{shard.rows[0][0],
              *workers[0],
              *workers[1],
              primary,
              *cluster_.FindMachine(coordinators.rows[1][0]),
              workers.size() > 2 ? workers[2] : nullptr};
}

std::vector<Machine*> Simulation::ListActiveMachines(const std::string& shard_id,
                                                     const Machine& coordinator) {
  Session session(&cluster_, &verdict_, "script");
  session.PinCoordinator(&coordinator);
  const QueryResult result = session.QueryBlocking(
      "SELECT node_name FROM kintsugi.placements WHERE state = 'active' AND shard_id = " +
      shard_id + " ORDER BY is_leader DESC");
  std::vector<Machine*> machines;
  machines.reserve(result.rows.size());
  for (const auto& row : result.rows) machines.push_back(cluster_.FindMachine(row[0]));
  return machines;
}

bool Simulation::WriteThrough(const Machine& coordinator, int64_t timeout_us) {
  return RunOperation(&Workload::AppendToFirstList, coordinator, timeout_us);
}

bool Simulation::ReadThrough(const Machine& coordinator, int64_t timeout_us) {
  return RunOperation(&Workload::ReadFirstList, coordinator, timeout_us);
}

bool Simulation::RunOperation(Task<bool> (Workload::*operation)(Session&),
                              const Machine& coordinator, int64_t timeout_us) {
  Session session(&cluster_, &verdict_, "script");
  session.PinCoordinator(&coordinator);
  session.set_timeout_us(timeout_us);
  std::optional<bool> is_ok;
  TaskScope scope;
  scope.Spawn(ConnectAndRun(&session, (workload_.*operation)(session), &is_ok));
  RunUntil([&] { return is_ok.has_value(); }, timeout_us + kSecondUs);
  return is_ok.value_or(false);
}

bool Simulation::WaitForProbe(std::string_view name, const Machine& machine, int64_t timeout_us) {
  const Probe& probe = *GetProbes().at(name);
  uint64_t hit_count = probe.hit_count();
  return RunUntil(
      [&] {
        return std::exchange(hit_count, probe.hit_count()) != probe.hit_count() &&
               scheduler_.current_host() == machine.name();
      },
      timeout_us);
}

void Simulation::Cut(const Machine& from, const Machine& to) {
  cluster_.network().CutLink(from.name(), to.name());
  remedies_.emplace_back(
      [this, &from, &to] { cluster_.network().HealLink(from.name(), to.name()); });
}

// The machines of `side` hear only each other and the clients.
void Simulation::CutInput(const std::vector<const Machine*>& side) {
  for (const Machine* other : cluster_.machines()) {
    if (std::count(side.begin(), side.end(), other) != 0) continue;
    for (const Machine* machine : side) Cut(*other, *machine);
  }
}

void Simulation::Impose(std::string_view fault_name, Machine& victim) {
  LOG_INFO("fault begins", "fault", fault_name, "victim", victim.name());
  const Fault& fault = FindFault(fault_name);
  victim.may_have_lost_data |= fault.is_destructive;
  remedies_.push_back(fault.inject(cluster_, victim));
}

void Simulation::Heal() {
  LOG_INFO("the scenario's faults end");
  for (Callback& remedy : std::exchange(remedies_, {})) remedy();
}

}  // namespace kintsugi::simulator
