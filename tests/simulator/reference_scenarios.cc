// Episodes in which a node that still serves lacks a reference write.

#include <deque>

#include "simulator/background_client.h"
#include "simulator/simulation_driver.h"
#include "simulator/snapshot_workload.h"

namespace kintsugi::simulator {
namespace {

constexpr int64_t kMillisecondUs = kMicrosecondsPerMillisecond;
constexpr std::string_view kAnnouncedProbe = "metadata.reference_write_announced";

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

}  // namespace

// A worker checks a foreign key against a reference row that the coordinator has not heard of. Both
// statements precede the row's announcement, and are delayed.
void Simulation::HideReferenceWrite(const Cast& cast) {
  workload_.set_suspended(true);
  const int64_t suffix = scheduler_.now_us();
  if (workload_.FindModule<SnapshotWorkload>() == nullptr ||
      !CreateFamily(operator_session_, suffix))
    return;
  BackgroundClient parent_writer(&cluster_, &verdict_, cast.primary);
  BackgroundClient child_writer(&cluster_, &verdict_, cast.secondary);
  BackgroundClient reader(&cluster_, &verdict_, cast.secondary);
  const auto heal_workers = CutLinks(cast.secondary, cluster_.workers());
  child_writer.StartQuery(fmt::format("INSERT INTO children_{} VALUES (0, 1)", suffix),
                          "unexpected row", {sqlstate::kForeignKeyViolation});
  RunFor(5 * kMillisecondUs);
  // current_setting() makes the coordinator read the reference table.
  reader.StartQuery(
      fmt::format("SELECT FROM children_{0} WHERE key = 0 AND code = 1 AND code NOT IN "
                  "(SELECT code FROM parents_{0} WHERE code::text <> current_setting('TimeZone'))",
                  suffix),
      "dangling foreign key");
  RunFor(5 * kMillisecondUs);
  parent_writer.StartQuery(fmt::format("INSERT INTO parents_{} VALUES (1, 1)", suffix));
  if (!WaitForProbe(kAnnouncedProbe, cast.primary, kSecondUs)) return;
  Cut(cast.primary, cast.secondary);
  RunFor(20 * kMillisecondUs);
  heal_workers();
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
  if (!WaitForProbe("coordinator.announcement_barrier_proposed", cast.secondary, kSecondUs)) return;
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
  for (const std::string& sql :
       {fmt::format("CREATE TABLE first_{0} (value int); CREATE TABLE second_{0} (key bigint, "
                    "value int); SELECT create_reference_table('first_{0}'), "
                    "create_distributed_table('second_{0}', 'key', colocate_with => 'lists')",
                    suffix),
        fmt::format("INSERT INTO first_{} VALUES (0)", suffix),
        fmt::format("INSERT INTO second_{} VALUES (0, 0)", suffix)}) {
    if (!operator_session_.QueryBlocking(sql).ok()) return;
  }
  const Machine& third = FindThirdCoordinator(cluster_, cast);
  BackgroundClient writer(&cluster_, &verdict_, cast.secondary);
  BackgroundClient reader(&cluster_, &verdict_, third);
  Cut(cast.primary, cast.leader);
  cluster_.network().CutLink(third.name(), cast.leader.name());
  reader.StartQuery(
      fmt::format("SELECT FROM first_{0} f, second_{0} s WHERE s.key = 0 AND f.value < s.value{1}",
                  suffix, random_.DrawPercent(50) ? "" : " FOR UPDATE OF s"),
      "writes are out of order");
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

}  // namespace kintsugi::simulator
