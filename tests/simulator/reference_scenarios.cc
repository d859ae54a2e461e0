// Episodes in which a node that still serves lacks a reference write.

#include <array>
#include <deque>
#include <functional>
#include <span>
#include <utility>

#include "simulator/background_client.h"
#include "simulator/simulation_driver.h"
#include "simulator/snapshot_workload.h"

namespace kintsugi::simulator {
namespace {

constexpr int64_t kMillisecondUs = kMicrosecondsPerMillisecond;
constexpr std::string_view kAnnouncedProbe = "metadata.reference_write_announced";
constexpr std::string_view kBarrierProbe = "coordinator.announcement_barrier_proposed";
constexpr std::string_view kOrderViolation = "writes are out of order";

// Creates parents_`suffix` and children_`suffix`, each with a row whose key is 0.
bool CreateFamily(Session& session, int64_t suffix) {
  for (const std::string& sql :
       {fmt::format(
            "CREATE TABLE parents_{0} (id int PRIMARY KEY, code int UNIQUE, name text); "
            "SELECT create_reference_table('parents_{0}'); "
            "CREATE TABLE children_{0} (key bigint, code int REFERENCES parents_{0} (code), "
            "deferred_code int REFERENCES parents_{0} (code) INITIALLY DEFERRED); "
            "SELECT create_distributed_table('children_{0}', 'key', colocate_with => 'lists')",
            suffix),
        fmt::format("INSERT INTO parents_{} VALUES (0)", suffix),
        fmt::format("INSERT INTO children_{} VALUES (0)", suffix)}) {
    if (!session.QueryBlocking(sql).ok()) return false;
  }
  return true;
}

// Creates the reference table first_`suffix` and the distributed second_`suffix`, each with a zero.
bool CreateOrderedTables(Session& session, int64_t suffix) {
  for (const std::string& sql :
       {fmt::format("CREATE TABLE first_{0} (value int); CREATE TABLE second_{0} (key bigint, "
                    "value int); SELECT create_reference_table('first_{0}'), "
                    "create_distributed_table('second_{0}', 'key', colocate_with => 'lists')",
                    suffix),
        fmt::format("INSERT INTO first_{} VALUES (0)", suffix),
        fmt::format("INSERT INTO second_{} VALUES (0, 0)", suffix)}) {
    if (!session.QueryBlocking(sql).ok()) return false;
  }
  return true;
}

std::string MakeOrderCheck(int64_t suffix, bool locks_row) {
  return fmt::format(
      "SELECT FROM first_{0} f, second_{0} s WHERE s.key = 0 AND f.value < s.value{1}", suffix,
      locks_row ? " FOR UPDATE OF s" : "");
}

}  // namespace

// A worker checks a foreign key against a reference row that a reader's coordinator had not heard
// of. The reader precedes the row's announcement, and is delayed.
void Simulation::HideReferenceWrite(const Cast& cast) {
  workload_.set_suspended(true);
  const int64_t suffix = scheduler_.now_us();
  if (workload_.FindModule<SnapshotWorkload>() == nullptr ||
      !CreateFamily(operator_session_, suffix))
    return;
  enum class Variant { kHiddenCommit, kEarlySnapshot, kExpiredSession };
  const auto variant = static_cast<Variant>(random_.DrawBetween(0, 2));
  const Machine& child_coordinator =
      variant == Variant::kHiddenCommit ? cast.secondary : FindThirdCoordinator(cluster_, cast);
  BackgroundClient parent_writer(&cluster_, &verdict_, cast.primary);
  BackgroundClient child_writer(&cluster_, &verdict_, child_coordinator);
  BackgroundClient reader(&cluster_, &verdict_, cast.secondary);
  const auto insert_parent = [&] {
    parent_writer.StartQuery(fmt::format("INSERT INTO parents_{} VALUES (1, 1)", suffix));
  };
  const auto insert_child = [&] {
    child_writer.StartQuery(fmt::format("INSERT INTO children_{} VALUES (0, 1)", suffix),
                            "unexpected row", {sqlstate::kForeignKeyViolation});
    RunFor(5 * kMillisecondUs);
  };
  const auto read_orphans = [&] {
    // current_setting() makes the coordinator read the reference table.
    reader.StartQuery(
        fmt::format(
            "SELECT FROM children_{0} WHERE key = 0 AND code = 1 AND code NOT IN "
            "(SELECT code FROM parents_{0} WHERE code::text <> current_setting('TimeZone'))",
            suffix),
        "dangling foreign key");
  };
  std::function<void()> heal_reader;
  if (variant == Variant::kHiddenCommit) {
    heal_reader = CutLinks(cast.secondary, cluster_.workers());
    insert_child();
    read_orphans();
    RunFor(5 * kMillisecondUs);
    insert_parent();
    if (!WaitForProbe(kAnnouncedProbe, cast.primary, kSecondUs)) return;
    Cut(cast.primary, cast.secondary);
    RunFor(20 * kMillisecondUs);
  } else if (variant == Variant::kEarlySnapshot) {
    const auto heal_child = CutLinks(child_coordinator, cluster_.workers());
    insert_child();
    read_orphans();
    if (!WaitForProbe("coordinator.snapshot_opened", cast.secondary, kSecondUs)) return;
    heal_reader = CutLinks(cast.secondary, cluster_.workers());
    insert_parent();
    RunFor(100 * kMillisecondUs);
    heal_child();
    RunUntil([&] { return child_writer.is_finished(); }, 500 * kMillisecondUs);
  } else {
    Cut(cast.primary, cast.secondary);
    Cut(cast.secondary, cast.primary);
    insert_parent();
    RunFor(1500 * kMillisecondUs);
    heal_reader = CutLinks(cast.secondary, cluster_.workers());
    read_orphans();
    if (!RunUntil([&] { return parent_writer.has_succeeded(); }, 2 * kSecondUs)) return;
    insert_child();
    RunFor(20 * kMillisecondUs);
  }
  heal_reader();
  RunFor(500 * kMillisecondUs);
  Heal();
  RunUntil([&] { return child_writer.is_finished() && reader.is_finished(); }, 2 * kSecondUs);
}

// One coordinator shows a reference write. Another with a valid lease has heard at most of its
// announcement, and the workers of neither.
void Simulation::HideReferenceWriteFromReader(const Cast& cast) {
  workload_.set_suspended(true);
  const int64_t suffix = scheduler_.now_us();
  if (workload_.FindModule<SnapshotWorkload>() == nullptr ||
      !CreateFamily(operator_session_, suffix))
    return;
  const std::vector<std::string> writes = {
      fmt::format("INSERT INTO parents_{} VALUES (1, 1)", suffix),
      fmt::format("UPDATE parents_{} SET code = 1", suffix),
      fmt::format("UPDATE parents_{} SET name = ''", suffix)};
  const std::string& write = random_.DrawElement(writes);
  const bool adds_key = &write != &writes.back();
  const std::string read =
      fmt::format("SELECT FROM parents_{} WHERE {}", suffix, adds_key ? "code = 1" : "name = ''");
  std::vector<std::string> late_queries = {
      fmt::format("SELECT WHERE NOT EXISTS ({})", read),
      fmt::format("SELECT FROM children_{} WHERE key = 0 AND NOT EXISTS ({})", suffix, read),
      fmt::format("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT FROM children_{} WHERE key = -1; "
                  "SELECT WHERE NOT EXISTS ({})",
                  suffix, read)};
  if (adds_key) {
    late_queries.push_back(fmt::format("INSERT INTO children_{} VALUES (0, 1)", suffix));
    late_queries.emplace_back("COMMIT");
  }
  std::deque<BackgroundClient> late_clients;
  while (late_clients.size() < late_queries.size())
    late_clients.emplace_back(&cluster_, &verdict_, cast.secondary);
  if (adds_key) {
    late_clients.back().StartQuery(
        fmt::format("BEGIN; INSERT INTO children_{} VALUES (1, NULL, 1)", suffix));
    if (!RunUntil([&] { return late_clients.back().has_succeeded(); }, kSecondUs)) return;
  }
  BackgroundClient writer(&cluster_, &verdict_, cast.primary);
  Session early_reader(&cluster_, &verdict_, "script");
  early_reader.PinCoordinator(&cast.primary);
  writer.StartQuery(write);
  if (random_.DrawPercent(75) && !WaitForProbe(kAnnouncedProbe, cast.primary, kSecondUs)) return;
  const auto heal_secondary = CutLinks(cast.primary, {&cast.secondary});
  const auto heal_workers = CutLinks(cast.primary, cluster_.workers());
  RunFor(50 * kMillisecondUs);
  if (early_reader.QueryBlocking(read).rows.empty()) return;
  for (size_t index = 0; index < late_queries.size(); ++index) {
    late_clients[index].StartQuery(late_queries[index], "stale read");
  }
  RunFor(100 * kMillisecondUs);
  // The coordinator learns of the write before the workers do.
  heal_secondary();
  RunFor(300 * kMillisecondUs);
  heal_workers();
  RunUntil([&] { return std::ranges::all_of(late_clients, &BackgroundClient::is_finished); },
           2 * kSecondUs);
}

// A barrier commits just before an announced write. Its result reaches the coordinator after a
// statement that follows the write, and before the write itself.
void Simulation::DelayAnnouncementBarrier(const Cast& cast) {
  workload_.set_suspended(true);
  const int64_t suffix = scheduler_.now_us();
  if (workload_.FindModule<SnapshotWorkload>() == nullptr ||
      !CreateFamily(operator_session_, suffix))
    return;
  const Machine& third = FindThirdCoordinator(cluster_, cast);
  BackgroundClient writer(&cluster_, &verdict_, third);
  BackgroundClient first_reader(&cluster_, &verdict_, cast.secondary);
  BackgroundClient late_reader(&cluster_, &verdict_, cast.secondary);
  Session early_reader(&cluster_, &verdict_, "script");
  early_reader.PinCoordinator(&cast.primary);
  const std::string read = fmt::format("SELECT FROM parents_{} WHERE name IS NOT NULL", suffix);
  writer.StartQuery(fmt::format("UPDATE parents_{} SET name = ''", suffix));
  if (!WaitForProbe(kAnnouncedProbe, third, kSecondUs)) return;
  const auto heal_writer = CutLinks(third, {&cast.primary});
  first_reader.StartQuery(read + " AND id < 0");
  if (!WaitForProbe(kBarrierProbe, cast.secondary, kSecondUs)) return;
  RunFor(random_.DrawBetween(300, 2000));
  const auto heal_secondary = CutLinks(cast.primary, {&cast.secondary});
  RunFor(20 * kMillisecondUs);
  cluster_.network().SetExtraDelay(cast.secondary.name(), 1500 * kMillisecondUs);
  heal_writer();
  RunFor(300 * kMillisecondUs);
  cluster_.network().SetExtraDelay(cast.secondary.name(), 0);
  if (early_reader.QueryBlocking(read).rows.empty()) return;
  late_reader.StartQuery(fmt::format("SELECT WHERE NOT EXISTS ({})", read), "stale read");
  RunFor(20 * kMillisecondUs);
  heal_secondary();
  RunUntil([&] { return late_reader.is_finished(); }, 3 * kSecondUs);
}

// A write commits after it has read a table that the secondary lacks, and times out while it waits
// for the secondary.
void Simulation::TimeOutBesideHiddenTable(const Cast& cast) {
  if (workload_.FindModule<SnapshotWorkload>() == nullptr) return;
  const int64_t suffix = scheduler_.now_us();
  for (const std::string& sql : {fmt::format("CREATE TABLE tallies_{} (total int)", suffix),
                                 fmt::format("INSERT INTO tallies_{} VALUES (0)", suffix)}) {
    if (!operator_session_.QueryBlocking(sql).ok()) return;
  }
  BackgroundClient creator(&cluster_, &verdict_, cast.primary);
  BackgroundClient writer(&cluster_, &verdict_, cast.primary);
  BackgroundClient late_reader(&cluster_, &verdict_, cast.secondary);
  writer.StartQuery("SET statement_timeout = 200");
  Cut(cast.primary, cast.secondary);
  creator.StartQuery(fmt::format("CREATE TABLE notes_{} (id int)", suffix));
  RunFor(100 * kMillisecondUs);
  if (!writer.is_finished()) return;
  writer.StartQuery(
      fmt::format("UPDATE tallies_{0} SET total = (SELECT max(id) FROM notes_{0})", suffix),
      "unexpected row", {sqlstate::kUndefinedTable});
  if (!RunUntil([&] { return writer.has_succeeded(); }, 400 * kMillisecondUs)) return;
  late_reader.StartQuery(fmt::format("SELECT FROM notes_{}", suffix));
  RunFor(100 * kMillisecondUs);
}

// A session writes a reference table and then a shard. The shard's leader gets only the second
// write, and then a join that was sent before both.
void Simulation::OvertakeReferenceJoin(const Cast& cast) {
  if (workload_.FindModule<SnapshotWorkload>() == nullptr) return;
  const int64_t suffix = scheduler_.now_us();
  if (!CreateOrderedTables(operator_session_, suffix)) return;
  const Machine& third = FindThirdCoordinator(cluster_, cast);
  BackgroundClient writer(&cluster_, &verdict_, cast.secondary);
  BackgroundClient reader(&cluster_, &verdict_, third);
  Cut(cast.primary, cast.leader);
  cluster_.network().CutLink(third.name(), cast.leader.name());
  reader.StartQuery(MakeOrderCheck(suffix, /*locks_row=*/!random_.DrawPercent(50)),
                    kOrderViolation);
  for (const std::string& sql :
       {fmt::format("UPDATE first_{} SET value = 1", suffix),
        fmt::format("UPDATE second_{} SET value = 1 WHERE key = 0", suffix)}) {
    RunFor(10 * kMillisecondUs);
    writer.StartQuery(sql);
    if (!RunUntil([&] { return writer.has_succeeded(); }, 500 * kMillisecondUs)) break;
  }
  cluster_.network().HealLink(third.name(), cast.leader.name());
  RunFor(500 * kMillisecondUs);
  Heal();
  RunUntil([&] { return reader.is_finished(); }, 2 * kSecondUs);
}

// A shard write follows an acknowledged reference write, of which its coordinator has only the
// announcement, and the workers nothing. A join that began before both is delayed at one of its
// steps.
void Simulation::OvertakeAnnouncedWrite(const Cast& cast) {
  workload_.set_suspended(true);
  const int64_t suffix = scheduler_.now_us();
  if (workload_.FindModule<SnapshotWorkload>() == nullptr ||
      !CreateOrderedTables(operator_session_, suffix))
    return;
  const Machine& third = FindThirdCoordinator(cluster_, cast);
  BackgroundClient reference_writer(&cluster_, &verdict_, cast.primary);
  BackgroundClient shard_writer(&cluster_, &verdict_, cast.secondary);
  BackgroundClient reader(&cluster_, &verdict_, third);
  const auto await = [this](const BackgroundClient& client, int64_t timeout_ms = 200) {
    RunUntil([&] { return client.is_finished(); }, timeout_ms * kMillisecondUs);
    return client.has_succeeded();
  };
  const std::string join = MakeOrderCheck(suffix, /*locks_row=*/random_.DrawPercent(30));
  std::string shard_write = fmt::format("UPDATE second_{} SET value = 1 WHERE key = 0", suffix);
  if (random_.DrawPercent(30)) {
    shard_writer.StartQuery("BEGIN; " + std::exchange(shard_write, "COMMIT"));
    if (!await(shard_writer)) return;
  }

  enum class Timing { kBeforeAnnouncement, kDuringAnnouncement, kDuringOutage };
  const auto timing = static_cast<Timing>(random_.DrawBetween(0, 2));
  std::function<void()> heal_reader;
  if (timing == Timing::kBeforeAnnouncement) {
    heal_reader = CutLinks(third, cluster_.workers());
    reader.StartQuery(join, kOrderViolation);
    RunFor(5 * kMillisecondUs);
  } else if (timing == Timing::kDuringOutage) {
    // The reader's snapshot will skip these workers without a wait.
    heal_reader = CutLinks(third, {&cast.leader, &cast.follower});
    reader.StartQuery(
        fmt::format("SET LOCAL statement_timeout = 1500; SELECT FROM second_{} WHERE value < 0",
                    suffix),
        "unexpected row", {sqlstate::kQueryCanceled, sqlstate::kObjectNotInPrerequisiteState});
    await(reader, 2000);
    if (!reader.is_finished()) return;
  }

  // The reference write commits once the secondary's confirmation arrives.
  const auto heal_confirmation = CutLinks(cast.secondary, {&cast.primary});
  reference_writer.StartQuery(fmt::format("UPDATE first_{} SET value = 1", suffix));
  RunFor(40 * kMillisecondUs);
  Cut(cast.primary, cast.secondary);
  for (const Machine* worker : cluster_.workers()) Cut(cast.primary, *worker);
  if (timing == Timing::kDuringAnnouncement) {
    reader.StartQuery(join, kOrderViolation);
    const std::array probes = {kBarrierProbe, std::string_view("coordinator.snapshot_opened"),
                               kBarrierProbe};
    for (const std::string_view probe : std::span(probes).first(random_.DrawBetween(1, 3))) {
      WaitForProbe(probe, third, 50 * kMillisecondUs);
    }
    heal_reader = CutLinks(third, cluster_.workers());
    RunFor(30 * kMillisecondUs);
  } else if (timing == Timing::kDuringOutage) {
    reader.StartQuery(join, kOrderViolation, {sqlstate::kObjectNotInPrerequisiteState});
    RunFor(60 * kMillisecondUs);
  }
  heal_confirmation();
  if (!await(reference_writer)) return;
  shard_writer.StartQuery(shard_write);
  await(shard_writer);
  heal_reader();
  await(reader, 500);
  Heal();
  await(reader, 2000);
}

}  // namespace kintsugi::simulator
