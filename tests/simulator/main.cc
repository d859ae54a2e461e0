// The command line of the simulator. See docs/simulator.md.

#include <CLI/CLI.hpp>
#include <chrono>
#include <thread>

#include "common/log.h"
#include "common/probe.h"
#include "simulator/faults.h"
#include "simulator/seed_runner.h"

namespace kintsugi::simulator {
namespace {

// The safety rules that `mutate` removes, each with a scenario in which it is needed. The rules of
// Raft and of the redo file have such checks in their unit tests.
const std::map<std::string, std::string>& GetRuleScenarios() {
  static const std::map<std::string, std::string> scenarios = {
      {"announced_tables_conflict", "interrupt_fences"},
      {"answer_follows_visibility", "read_after_long_writes"},
      {"backfill_rereads_rows", "interrupt_index_builds"},
      {"backup_awaits_prepared", "stall_commits_during_backup"},
      {"cancel_waiting_requests", "cancel_read_before_takeover"},
      {"cascade_needs_snapshot", "hide_cascade_commit"},
      {"cascades_need_migration", "interrupt_fences"},
      {"catch_up_before_activation", "kill_source_in_catch_up"},
      {"children_inherit_row_ids", "interrupt_splits"},
      {"clock_follows_metadata", "hide_reference_write"},
      {"commit_at_decision_timestamp", "delay_snapshot_reads"},
      {"commit_removal_first", "isolate_leader"},
      {"deactivate_by_cost", "detect_short_pauses"},
      {"coordinator_clock_follows_metadata", "hide_cascade_commit"},
      {"coordinator_merges_clocks", "delay_snapshot_reads"},
      {"decider_raises_clock", "decide_between_reads"},
      {"discount_own_pause", "detect_no_failure"},
      {"coordinator_merges_commit_times", "stall_commits_during_backup"},
      {"ddl_awaits_pending_commit", "interrupt_migrations"},
      {"deferred_constraints_checked", "interrupt_migrations"},
      {"deliver_committed_decisions", "lose_uncommitted_decision"},
      {"distrust_old_disk", "roll_back_sole_placement"},
      {"returned_disk_is_current", "return_disks_of_sole_placement"},
      {"returned_disk_is_unused", "return_disks_of_sole_placement"},
      {"retired_shard_keeps_results", "lose_answers_before_split"},
      {"retired_shard_refuses", "interrupt_splits"},
      {"schema_change_abandons_split", "interrupt_splits"},
      {"snapshot_keeps_shard_map", "interrupt_splits"},
      {"split_awaits_children", "interrupt_splits"},
      {"split_awaits_prepared", "interrupt_splits"},
      {"split_stops_reads", "hide_split"},
      {"stop_rolled_back_shards", "roll_back_behind_absent_coordinator"},
      {"successor_awaits_coordinators", "supersede_running_workers"},
      {"unconfirmed_result_withheld", "time_out_beside_hidden_table"},
      {"new_tables_confirmed", "time_out_beside_hidden_table"},
      {"distrust_replaced_disk", "swap_disk_of_sole_placement"},
      {"dropped_shards_keep_decisions", "drop_deciding_shard"},
      {"epoch_compare_and_swap", "isolate_leader"},
      {"final_write_answers", "queue_writes_during_restart"},
      {"functions_check_work", "isolate_leader"},
      {"limit_suspects", "detect_general_slowness"},
      {"fence_awaits_table_writers", "interrupt_fences"},
      {"lock_reference_keys", "interrupt_fences"},
      {"global_index_backfill_locks_rows", "interrupt_global_indexes"},
      {"global_index_build_blocks_writes", "interrupt_global_indexes"},
      {"global_index_entries_removed", "interrupt_global_indexes"},
      {"unique_lookup_rechecked", "interrupt_global_indexes"},
      {"hidden_index_may_lack_entries", "interrupt_index_builds"},
      {"index_expressions_validated_first", "interrupt_index_builds"},
      {"leader_inherits_commit_time", "remove_key_after_clock_jump"},
      {"log_sync", "restart_all_with_old_disk"},
      {"loop_avoids_disk", "restart_with_cold_caches"},
      {"metadata_follows_commit_times", "remove_key_after_clock_jump"},
      {"migration_follows_own_commit", "interrupt_migrations"},
      {"newer_log_leads", "restart_all_with_old_disk"},
      {"observers_agree", "detect_no_failure"},
      {"page_checksum", "damage_shard_files"},
      {"proof_follows_decider", "forget_decision_during_read"},
      {"declaration_needs_current_state", "restart_former_voter"},
      {"only_served_history_reported", "reunite_old_voters"},
      {"raft_awaits_possible_voters", "reunite_empty_voters"},
      {"worker_addresses_relayed", "move_voters"},
      {"raft_confirms_non_member", "recover_from_replaced_voter"},
      {"raft_recovers_configuration", "recover_from_replaced_voter"},
      {"read_proof", "isolate_leader"},
      {"reads_pass_waiting_writes", "queue_writes_behind_lock"},
      {"reads_wait_for_decided", "contend_for_row_lock"},
      {"recovery_publishes_commit", "interrupt_migrations"},
      {"reference_write_announced", "hide_reference_write_from_reader"},
      {"reads_follow_announcements", "hide_reference_write_from_reader"},
      {"key_checks_follow_announcements", "hide_reference_write_from_reader"},
      {"snapshots_follow_announcements", "hide_reference_write_from_reader"},
      {"changed_keys_change_row_set", "hide_reference_write_from_reader"},
      {"changed_columns_awaited", "hide_reference_write_from_reader"},
      {"barrier_follows_statement_start", "delay_announcement_barrier"},
      {"references_follow_shard_writes", "overtake_reference_join"},
      {"joins_know_writers_announcements", "overtake_announced_write"},
      {"commits_follow_references", "overtake_announced_write"},
      {"announced_joins_need_snapshot", "overtake_announced_write"},
      {"exclusion_precedes_barrier", "overtake_announced_write"},
      {"snapshot_follows_barrier", "overtake_announced_write"},
      {"skipped_leaders_refuse_snapshot", "overtake_announced_write"},
      {"resolve_unsafe_writes", "restart_with_cold_caches"},
      {"restart_on_later_changes", "delay_snapshot_reads"},
      {"write_needs_snapshot_rows", ""},
      {"lock_selected_rows", ""},
      {"writes_conflict_with_later_writes", "delay_validated_commits"},
      {"reads_conflict_with_later_writes", "delay_validated_commits"},
      {"inherited_writes_conflict", "fail_over_after_conflicting_write"},
      {"reads_conflict_with_prepared_writes", "validate_beside_prepared_write"},
      {"validate_reference_reads", "overwrite_validated_reference_row"},
      {"prepared_row_locks_restored", "fail_over_while_prepared"},
      {"writes_wait_for_decided", "write_beside_decided_commit"},
      {"pending_constraints_lock_keys", "insert_duplicates_during_index_build"},
      {"lock_validated_reads", "delay_validated_commits"},
      {"lock_read_values", "delay_validated_commits"},
      {"lock_scanned_tables", "delay_validated_commits"},
      {"lock_written_tables", "delay_validated_commits"},
      {"scans_see_own_writes", "delay_validated_commits"},
      {"writes_see_own_writes", "delay_validated_commits"},
      {"view_applies_entries", "interleave_long_transaction"},
      {"restarted_waits_for_peer", "restart_all_with_old_disk"},
      {"revert_after_failed_read", "exceed_memory_limits"},
      {"row_hook_reads_disk", "restart_with_cold_caches"},
      {"restore_excludes_stale_writes", "write_with_stale_metadata"},
      {"restore_skips_later_images", "stall_commits_during_backup"},
      {"row_count_proof", "write_on_deposed_leader"},
      {"row_locks_outlast_publication", "contend_for_row_lock"},
      {"seal_epoch", "hide_takeover"},
      {"snapshot_asks_decider", "delay_snapshot_reads"},
      {"snapshot_awaits_cascade", "delay_snapshot_reads"},
      {"snapshot_awaits_metadata", "hide_reference_write"},
      {"snapshot_awaits_pending_commit", "interrupt_migrations"},
      {"snapshot_excludes_later_writes", "delay_snapshot_reads"},
      {"snapshot_includes_own_writes", "delay_snapshot_reads"},
      {"snapshot_read_raises_clock", "delay_snapshot_reads"},
      {"snapshot_reference_version", "delay_snapshot_reads"},
      {"stable_row_ids", "restart_with_cold_caches"},
      {"rows_conflict_with_tables", "interrupt_fences"},
      {"staged_column_ids_not_reused", "interrupt_migrations"},
      {"staged_constraints_validated", "interrupt_migrations"},
      {"staged_tables_locked", "interrupt_migrations"},
      {"statement_snapshot", "delay_snapshot_reads"},
      {"store_sole_position", "restart_all_with_old_sole_placement"},
      {"target_fences_reads", "hide_activation"},
      {"unique_build_guards_writes", "interrupt_index_builds"},
      {"unique_build_waits_for_transactions", "interrupt_index_builds"},
      {"void_proposals_by_incarnation", "delay_proposal_past_restart"},
      {"takeover_fetches_entries", "take_over_through_witness"},
      {"takeover_matches_epochs", "take_over_through_witness"},
      {"witness_starts_at_commit", "take_over_through_witness"},
      {"witness_acknowledges", "lose_write_to_witness"},
      {"takeover_syncs_first", "lose_power_after_takeover"},
      {"witness_seals", "hide_witness_takeover"},
      {"witness_confirms", "hide_witness_takeover"},
      {"witness_request_pauses", "hide_witness_replacement"},
      {"witness_min_position", "replace_witness_with_empty_one"},
      {"replaced_witness_keeps_log", "isolate_leader_from_witnesses"},
      {"previous_witness_outlasts_empty_one", "isolate_leader_from_witnesses"},
      {"restarted_witness_refuses", "restart_witness"},
      {"witness_checks_appointment", "reappoint_lagging_witness"},
      {"mark_before_answers", "delay_epoch_mark"},
      {"follower_truncates", "three_take_over_with_shorter_log"},
      {"mark_with_followers", "three_revive_denied_write"},
      {"all_logs_compared", "three_restart_without_third"},
      {"written_tables_locked", "interrupt_migrations"},
      {"write_follows_sender_clock", "delay_snapshot_reads"}};
  return scenarios;
}

struct Arguments {
  size_t part_index = 0;
  size_t part_count = 1;
  uint64_t first_seed = 1;
  uint64_t seed_count = 100;
  int job_count = static_cast<int>(std::thread::hardware_concurrency());
  std::string log_level = "info";
  std::vector<std::string> rule_names;
  std::string scenario_name;
  bool checks_determinism = false;
  bool prints_counters = false;
  bool requires_coverage = false;
};

void SetRulesEnabled(const std::vector<std::string>& rule_names, bool is_enabled) {
  for (const std::string& name : rule_names) GetSafetyRules().at(name)->set_enabled(is_enabled);
}

SimulationReport RunSeed(const Arguments& arguments, uint64_t seed) {
  SimulationReport report = RunSimulation(seed, arguments.scenario_name);
  if (arguments.checks_determinism && report.violation.empty() &&
      RunSimulation(seed, arguments.scenario_name).trace_hash != report.trace_hash) {
    report.violation = "nondeterminism: two runs of the seed differ";
  }
  return report;
}

// Prints the faults by repair phase, and returns the number of pairs that never met.
int PrintRepairCoverage(Counters& counters) {
  constexpr std::string_view kPhases[] = {"queued", "copy", "catch_up", "cutover", "activation"};
  int missing_count = 0;
  fmt::print("{:20}{:>10}", "fault", "total");
  for (const std::string_view phase : kPhases) fmt::print("{:>11}", phase);
  for (const Fault& fault : GetFaults()) {
    fmt::print("\n{:20}{:10}", fault.name, counters[fmt::format("fault/{}", fault.name)]);
    for (const std::string_view phase : kPhases) {
      const int64_t count = counters[fmt::format("trigger/repair.phase.{}/{}", phase, fault.name)];
      fmt::print("{:11}", count);
      if (count == 0) ++missing_count;
    }
  }
  fmt::print("\n{} pairs of a repair phase and a fault never met\n", missing_count);
  return missing_count;
}

bool RunSeedRange(const Arguments& arguments) {
  SetRulesEnabled(arguments.rule_names, false);
  Counters counters;
  int64_t violation_count = 0;
  RunSeeds(
      arguments.first_seed, arguments.seed_count, arguments.job_count,
      [&](uint64_t seed) { return RunSeed(arguments, seed); },
      [&](uint64_t seed, const SimulationReport& report) {
        for (const auto& [name, count] : report.counters) counters[name] += count;
        if (report.violation.empty()) return true;
        ++violation_count;
        fmt::print("seed {}: {}\n", seed, report.violation);
        return true;
      });
  for (const auto& [name, count] : counters) {
    if (name.starts_with("run/") || (arguments.prints_counters && !name.starts_with("trigger/"))) {
      fmt::print("{:50}{:12}\n", name, count);
    }
  }
  const bool has_coverage = !(arguments.prints_counters || arguments.requires_coverage) ||
                            PrintRepairCoverage(counters) == 0;
  fmt::print("{} of {} seeds had a violation\n", violation_count, arguments.seed_count);
  return violation_count == 0 && (has_coverage || !arguments.requires_coverage);
}

bool ReplaySeed(const Arguments& arguments) {
  SetRulesEnabled(arguments.rule_names, false);
  LogLevel level{};
  ParseLogLevel(arguments.log_level, level);
  SetLogLevel(level);
  const SimulationReport report = RunSeed(arguments, arguments.first_seed);
  fmt::print("seed {}: trace {:016x}: {}\n", arguments.first_seed, report.trace_hash,
             report.violation.empty() ? "no violation" : report.violation);
  return report.violation.empty();
}

// A rule is caught by a seed that has a violation without the rule, and none with it.
bool CatchMissingRule(const Arguments& arguments, const std::string& rule_name) {
  const auto scenario = GetRuleScenarios().find(rule_name);
  const std::string scenario_name = scenario == GetRuleScenarios().end() ? "" : scenario->second;
  const auto start_time = std::chrono::steady_clock::now();
  bool is_caught = false;
  const auto handle_report = [&](uint64_t seed, const SimulationReport& report) {
    if (report.violation.empty() || report.violation.starts_with("process died")) return true;
    fmt::print("{}: caught by seed {} {} after {} ms: {}\n", rule_name, seed, scenario_name,
               (std::chrono::steady_clock::now() - start_time) / std::chrono::milliseconds(1),
               report.violation);
    is_caught = true;
    return false;
  };
  const auto run_seed = [&](uint64_t seed) {
    SetRulesEnabled({rule_name}, false);
    const SimulationReport report = RunSimulation(seed, scenario_name);
    SetRulesEnabled({rule_name}, true);
    const bool is_caused =
        !report.violation.empty() && RunSimulation(seed, scenario_name).violation.empty();
    return is_caused ? report : SimulationReport();
  };
  RunSeeds(arguments.first_seed, arguments.seed_count, arguments.job_count, run_seed,
           handle_report);
  if (!is_caught) fmt::print("{}: NOT caught by {} seeds\n", rule_name, arguments.seed_count);
  return is_caught;
}

bool RunMutations(Arguments arguments) {
  if (arguments.rule_names.empty()) {
    for (const auto& [name, scenario] : GetRuleScenarios()) arguments.rule_names.push_back(name);
  }
  bool are_all_caught = true;
  for (size_t index = arguments.part_index; index < arguments.rule_names.size();
       index += arguments.part_count) {
    are_all_caught &= CatchMissingRule(arguments, arguments.rule_names[index]);
  }
  return are_all_caught;
}

int RunCommand(int argument_count, char** argument_values) {
  std::vector<std::string> all_rule_names;
  for (const auto& [name, rule] : GetSafetyRules()) all_rule_names.emplace_back(name);
  Arguments arguments;
  CLI::App app("Runs Kintsugi clusters under simulated faults, and checks their promises.");
  app.require_subcommand(1);
  CLI::App* run = app.add_subcommand("run", "Run a range of seeds in parallel");
  CLI::App* replay = app.add_subcommand("replay", "Run one seed, and log what happens");
  CLI::App* mutate = app.add_subcommand("mutate", "Require that removing a safety rule is caught");
  for (CLI::App* command : {run, mutate}) {
    command->add_option("--first-seed", arguments.first_seed)->capture_default_str();
    command->add_option("--seeds", arguments.seed_count)->capture_default_str();
    command->add_option("--jobs", arguments.job_count)->check(CLI::PositiveNumber);
  }
  for (CLI::App* command : {run, replay, mutate}) {
    command->add_option("--without", arguments.rule_names, "Safety rules to remove")
        ->check(CLI::IsMember(all_rule_names));
  }
  for (CLI::App* command : {run, replay}) {
    command->add_option("--scenario", arguments.scenario_name, "Run only this scripted episode")
        ->check(CLI::IsMember(ListScenarioNames()));
  }
  mutate->add_option("--part-count", arguments.part_count, "Split the rules among several runs")
      ->check(CLI::PositiveNumber);
  mutate->add_option("--part-index", arguments.part_index, "This run's part, from 0");
  run->add_flag("--check-determinism", arguments.checks_determinism, "Run each seed twice");
  run->add_flag("--counters", arguments.prints_counters, "Print the probe and fault counters");
  run->add_flag("--require-coverage", arguments.requires_coverage,
                "Fail unless every repair phase met every fault");
  replay->add_option("seed", arguments.first_seed)->required();
  replay->add_option("--log-level", arguments.log_level, "debug adds every query")
      ->check(CLI::IsMember({"debug", "info", "warning", "error", "off"}));
  CLI11_PARSE(app, argument_count, argument_values);

  SetLogLevel(LogLevel::kOff);
  if (*run) return RunSeedRange(arguments) ? 0 : 1;
  if (*replay) return ReplaySeed(arguments) ? 0 : 1;
  return RunMutations(arguments) ? 0 : 1;
}

}  // namespace
}  // namespace kintsugi::simulator

int main(int argument_count, char** arguments) {
  return kintsugi::simulator::RunCommand(argument_count, arguments);
}
