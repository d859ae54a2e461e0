#pragma once

#include <optional>
#include <set>
#include <string>
#include <string_view>
#include <vector>

#include "simulator/faults.h"
#include "simulator/simulation.h"
#include "simulator/workload.h"

namespace kintsugi::simulator {

inline constexpr int64_t kSecondUs = kMicrosecondsPerSecond;

// A run is a few episodes under load, and then an audit of all data. An episode starts from a
// healthy cluster, injects faults that overlap, heals them, and requires the cluster to be healthy
// again.
class Simulation {
 public:
  // The machines around the shard of the key that scenarios write and read.
  struct Cast {
    std::string shard_id;
    Machine& leader;
    Machine& follower;
    Machine& primary;
    Machine& secondary;        // Another coordinator.
    Machine* third = nullptr;  // The second follower, in scenarios whose names start with `three_`.
  };

  // With a `scenario_name`, the run has that one episode.
  Simulation(uint64_t seed, std::string_view scenario_name);

  struct Scenario {
    std::string_view name;
    void (Simulation::*run)(const Cast&);
  };
  static const std::vector<Scenario>& GetScenarios();

  SimulationReport Run();

 private:
  bool SetUp();
  void RunEpisode();
  void InjectOverlappingFaults();
  void InjectFaultsDuringDrain();
  void InjectFaultsDuringCountChange();
  void InjectSingleDiskLoss();
  void InjectCoordinatorDeath();
  void RequestRepair();
  // Gives the groups of all distributed and plain tables, or only that of `lists`, that count.
  void SetPlacementCount(int placement_count, bool includes_all_groups);
  // Runs until one of a few probes is hit, and returns its name, or "" after a timeout.
  std::string WaitForTrigger(bool is_repair_phase);
  const Fault& DrawFault(const Machine& victim);
  void InjectFault(const Fault& fault, Machine& victim, int64_t duration_us);
  void TakeBackups();

  // In scenarios.cc.
  void RunScenario(const Scenario& scenario);
  std::optional<Cast> FindCast();
  void IsolateLeader(const Cast& cast);
  void WriteOnDeposedLeader(const Cast& cast);
  void HideTakeover(const Cast& cast);
  void HideActivation(const Cast& cast);
  void KillSourceInCatchUp(const Cast& cast);
  void RestartAllWithOldDisk(const Cast& cast);
  void WriteAfterBackupOfSolePlacement(const Cast& cast);
  void RollBackSolePlacement(const Cast& cast);
  void RestartWithDisk(Machine& worker, Disk disk);
  void ReturnDisksOfSolePlacement(const Cast& cast);
  void RestartAllWithOldSolePlacement(const Cast& cast);
  void SwapDiskOfSolePlacement(const Cast& cast);
  void DelayProposalPastRestart(const Cast& cast);
  void LoseUnsyncedCommit(const Cast& cast);
  void DamageShardFiles(const Cast& cast);
  void QueueWritesDuringRestart(const Cast& cast);
  void CancelReadBeforeTakeover(const Cast& cast);
  void QueueWritesBehindLock(const Cast& cast);
  void RestartWithColdCaches(const Cast& cast);
  void ExceedMemoryLimits(const Cast& cast);
  void ChangeSchemaWhilePrepared(const Cast& cast);
  // Starts many appends to the cast's key, calls `script`, and waits for their answers.
  void RunBesideAppends(Callback script);
  // These return whether the statement succeeded within `timeout_us`.
  bool WriteThrough(const Machine& coordinator, int64_t timeout_us);
  bool ReadThrough(const Machine& coordinator, int64_t timeout_us);
  bool RunOperation(Task<bool> (Workload::*operation)(Session&), const Machine& coordinator,
                    int64_t timeout_us);
  bool WaitForProbe(std::string_view name, const Machine& machine, int64_t timeout_us);
  // Returns the shard's active placements, leader first, as `coordinator` knows them.
  std::vector<Machine*> ListActiveMachines(const std::string& shard_id, const Machine& coordinator);
  void DeactivatePlacement(const Cast& cast, const Machine& worker);
  // These last until Heal().
  void Cut(const Machine& from, const Machine& to);
  // Returns a function that heals these links before Heal() does.
  std::function<void()> CutLinks(const Machine& sender, std::vector<Machine*> receivers);
  void CutInput(const std::vector<const Machine*>& side);
  void Impose(std::string_view fault_name, Machine& victim);
  void Heal();

  // In restart_scenarios.cc.
  void SupersedeRunningWorkers(const Cast& cast);
  void RollBackBehindAbsentCoordinator(const Cast& cast);
  // Returns whether `coordinator` shows that state of `node` within a few seconds.
  bool WaitForNodeState(const Machine& coordinator, const Machine& node, bool is_up);

  // In index_scenarios.cc.
  void InterruptIndexBuilds(const Cast& cast);
  void InterruptFences(const Cast& cast);
  void InterruptGlobalIndexes(const Cast& cast);
  void ImposeFaultsAtProbe(const std::string& probe_name);

  // In split_scenarios.cc.
  void RequestRandomSplit();
  void InterruptSplits(const Cast& cast);
  void HideSplit(const Cast& cast);
  void LoseAnswersBeforeSplit(const Cast& cast);
  // Starts to split the cast's shard. Returns whether its leader hits the probe in time.
  bool SplitUntilProbe(const Cast& cast, std::string_view probe_name);

  // In migration_scenarios.cc.
  void InterruptMigrations(const Cast& cast);

  // In repair_scenarios.cc.
  void InterruptCopy(const Cast& cast);
  void SuspectBriefly(const Cast& cast);
  void RestartDuringExport(const Cast& cast);

  // In witness_scenarios.cc.
  void TakeOverThroughWitness(const Cast& cast);
  void LoseWriteToWitness(const Cast& cast);
  void LosePowerAfterTakeover(const Cast& cast);
  void HideWitnessTakeover(const Cast& cast);
  void HideWitnessReplacement(const Cast& cast);
  void ReplaceWitnessWithEmptyOne(const Cast& cast);
  void IsolateLeaderFromWitnesses(const Cast& cast);
  void RestartBehindWitness(const Cast& cast);
  void RestartWitness(const Cast& cast);
  void ReappointLaggingWitness(const Cast& cast);
  void DelayEpochMark(const Cast& cast);
  struct WitnessCast {
    Machine& sole;  // Has the only active placement.
    Machine& former;
    Machine& witness;
  };
  // Calls `script` with repairs paused, if the cast's shard gets a witness. Then heals. With
  // `keeps_logs_equal`, the former placement has every entry when the script starts.
  void RunWithWitness(const Cast& cast, Function<void(const WitnessCast&)> script,
                      bool keeps_logs_equal = false);
  Machine* FindWitness(const Cast& cast);
  void ReadAfterTakeover(const Cast& cast, const WitnessCast& workers);
  void RequireFencedLeader(const Cast& cast, Machine& successor);

  // In third_placement_scenarios.cc.
  void DestroyTwoPlacements(const Cast& cast);
  void TakeOverWithShorterLog(const Cast& cast);
  void ReviveDeniedWrite(const Cast& cast);
  void RestartWithoutThird(const Cast& cast);
  void LoseTwoOfFiveVoters(const Cast& cast);

  // In commit_scenarios.cc.
  void ReadAfterLongWrites(const Cast& cast);
  void LoseUncommittedDecision(const Cast& cast);
  void StallCommitsDuringBackup(const Cast& cast);
  void ContendForRowLock(const Cast& cast);
  void DropDecidingShard(const Cast& cast);

  // In isolation_scenarios.cc.
  void FailOverAfterConflictingWrite(const Cast& cast);
  void ValidateBesidePreparedWrite(const Cast& cast);
  void OverwriteValidatedReferenceRow(const Cast& cast);
  void FailOverWhilePrepared(const Cast& cast);
  void WriteBesideDecidedCommit(const Cast& cast);
  void InsertDuplicatesDuringIndexBuild(const Cast& cast);
  void InterleaveLongTransaction(const Cast& cast);

  // In restore_scenarios.cc.
  void WriteWithStaleMetadata(const Cast& cast);
  void RemoveKeyAfterClockJump(const Cast& cast);

  // In reference_scenarios.cc.
  void HideReferenceWrite(const Cast& cast);
  void HideReferenceWriteFromReader(const Cast& cast);
  void DelayAnnouncementBarrier(const Cast& cast);
  void TimeOutBesideHiddenTable(const Cast& cast);
  void OvertakeReferenceJoin(const Cast& cast);
  void OvertakeAnnouncedWrite(const Cast& cast);

  // In snapshot_scenarios.cc.
  void RunUnderSnapshotLoad(Callback inject_faults);
  void DelaySnapshotReads(const Cast& cast);
  void DelayMetadata(const Cast& cast);
  void FailOverDuringSnapshots(const Cast& cast);
  void HideCascadeCommit(const Cast& cast);
  void ForgetDecisionDuringRead(const Cast& cast);
  void DecideBetweenReads(const Cast& cast);
  void CommitOnDeposedLeader(const Cast& cast);
  // The workers of the transfer that those scenarios commit.
  struct TransferWorkers {
    int64_t key;  // Of the account on the prepared shard.
    Machine& leader;
    Machine& follower;
    Machine& decider;
  };
  // Returns nullopt if no key has three distinct workers.
  std::optional<TransferWorkers> FindTransferWorkers(const Cast& cast);
  // Cuts both directions between `machine` and all machines but `exceptions`, until Heal().
  void IsolateMachine(const Machine& machine, const std::vector<const Machine*>& exceptions);

  // In detection_scenarios.cc.
  void DetectSilentRack(const Cast& cast);
  void DetectSilentZone(const Cast& cast);
  void DetectSlowWorker(const Cast& cast);
  void DetectSlowPrimary(const Cast& cast);
  void DetectNoFailure(const Cast& cast);
  void DetectShortPauses(const Cast& cast);
  void DetectGeneralSlowness(const Cast& cast);
  void DetectStalledLeader(const Cast& cast);
  void DetectIsolatedPrimary(const Cast& cast);
  void RequireDetection(bool condition, std::string_view violation);
  bool HasActivePlacement(const Machine& worker, const Machine& coordinator,
                          std::string_view condition_sql = "true");
  // Imposes a random kind of slowness until Heal().
  void SlowDownMachine(Machine& victim);

  // In voter_scenarios.cc.
  void RestartWhileVoterIsDead(const Cast& cast);
  void RecoverFromReplacedVoter(const Cast& cast);
  void FailDuringVoterChange(const Cast& cast);
  void AddAndRemoveCoordinators(const Cast& cast);
  // Waits until there are as many voters as the placement counts need, all expected. Returns them,
  // or none if the run has ended.
  std::vector<Machine*> RequireVoters(Function<bool(const Machine&)> is_expected);
  void RequireWriteThrough(const Machine& coordinator);

  // In former_voter_scenarios.cc.
  void ReuniteEmptyVoters(const Cast& cast);
  void ReuniteOldVoters(const Cast& cast);
  void RestartFormerVoter(const Cast& cast);
  void MoveVoters(const Cast& cast);
  void RemoveVoters(const Cast& cast);
  void ReuniteFormerVoters(const Cast& cast, bool has_old_disks);
  // Stops each until Heal(), and waits for its replacement. Returns the workers that then vote.
  std::vector<Machine*> ReplaceVoters(const std::vector<Machine*>& coordinators);
  std::vector<Machine*> ListOtherCoordinators(const Machine& coordinator);
  // Returns the name of a new table. A session reports its absence as a violation.
  std::string CreateMarkerTable();

  // Repeats `sql` until it succeeds.
  void RequireSuccess(const std::string& sql);
  void RequireHealth();
  // Returns what is wrong with the cluster, or "".
  std::string DiagnoseCluster();
  void AcceptExplainedLosses();
  void AcceptFailedRecoveries(bool replaces_placement);
  void ReplaceDamagedPlacement(const std::string& shard_id, Machine& machine);
  // Stops the clients, whose history cannot be checked any more.
  void RecordLoss(const std::string& shard_id, const Machine& machine, bool is_explained);
  void AcceptLoss(const std::string& shard_id, const Machine& machine, bool is_explained,
                  const Machine& successor);
  void RequireAudit();
  void RequireEndOfReads();
  void AuditWorkerFiles();

  bool RunUntil(Function<bool()> condition, int64_t timeout_us);
  void RunFor(int64_t duration_us);
  bool is_ended() const { return verdict_.has_violation() || has_lost_data_; }

  const std::string scenario_name_;
  Scheduler scheduler_;
  Random& random_ = scheduler_.random();
  Verdict verdict_;
  Cluster cluster_{&scheduler_, &verdict_, scenario_name_};
  Workload workload_{&cluster_, &verdict_, scenario_name_};
  Session operator_session_{&cluster_, &verdict_, "operator"};
  Session repair_session_{&cluster_, &verdict_, "repair"};
  Counters counters_;
  int active_fault_count_ = 0;
  // Whether the episode may have destroyed a shard's only active placement.
  bool may_lose_data_ = false;
  bool has_lost_data_ = false;
  bool has_lost_pages_ = false;  // A copy has marked them.
  std::vector<Callback> remedies_;
  TaskScope repair_requests_;
};

}  // namespace kintsugi::simulator
