// Measures the CPU time of the parcel statements on one shard, without network or statement log.
// The SQL is written by hand in the shape that the compiler emits.

#include <CLI/CLI.hpp>
#include <ctime>
#include <filesystem>
#include <random>

#include "io/file_system.h"
#include "storage/shard_file.h"
#include "types/row.h"

namespace kintsugi::storage {
namespace {

constexpr int kDepotCount = 500;
constexpr int kEventsPerParcel = 10;

struct Settings {
  std::string directory;
  int64_t parcel_count = 100'000;
  int64_t operation_count = 200'000;
  int64_t commit_bytes = 2 << 20;
  int64_t checkpoint_bytes = 16 << 20;
  uint64_t cache_bytes = 256 << 20;
  bool uses_rowids = false;
};

void Require(const Status& status) {
  if (!status.ok()) FailCheck(status.ToString(), __FILE__, __LINE__);
}

template <typename T>
T Unwrap(Result<T> result) {
  Require(result.status());
  return *std::move(result);
}

double GetCpuTimeUs() {
  timespec time{};
  clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
  return time.tv_sec * 1e6 + time.tv_nsec / 1e3;
}

std::string FormatLoadScript(const Settings& settings) {
  return fmt::format(
      R"(
    CREATE TABLE t1(c1 INTEGER PRIMARY KEY, c2, c3, c4, c5, c6, c7) {0};
    CREATE TABLE t2(c1 INTEGER, c2 INTEGER, c3 INTEGER, c4, c5 INTEGER, c6, PRIMARY KEY (c1, c2)) {0};
    WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n WHERE i < {1})
      INSERT INTO t1 SELECT i, i * 7, 'in_transit', 1 + i % {2}, '12.345', 0, 850000000000000 FROM n;
    WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n WHERE i < {3})
      INSERT INTO t2 SELECT c1, i, 1 + (c1 * 31 + i) % {2}, 'scanned', c7 + c1,
        'sorted at inbound belt, label read by overhead scanner, no damage reported'
      FROM t1 CROSS JOIN n;
    CREATE INDEX i1 ON t2(c3, c5);
    CREATE TRIGGER insert_event AFTER INSERT ON t2
      WHEN NOT EXISTS (SELECT 1 FROM kintsugi_rows(3) r WHERE r.c1 = NEW.c3 AND NOT r.is_retiring)
        OR NOT EXISTS (SELECT 1 FROM t1 WHERE c1 = NEW.c1)
      BEGIN SELECT kintsugi_raise('23503', 'foreign key'); END;
    CREATE TRIGGER update_parcel AFTER UPDATE OF c4 ON t1
      WHEN NOT EXISTS (SELECT 1 FROM kintsugi_rows(3) r WHERE r.c1 = NEW.c4 AND NOT r.is_retiring)
      BEGIN SELECT kintsugi_raise('23503', 'foreign key'); END;)",
      settings.uses_rowids ? "" : "WITHOUT ROWID", settings.parcel_count, kDepotCount,
      kEventsPerParcel);
}

class Benchmark {
 public:
  explicit Benchmark(const Settings& settings)
      : settings_(settings),
        directory_(Unwrap(ShardDirectory::Open(&GetPosixFileSystem(), settings.directory,
                                               {.cache_bytes = settings.cache_bytes}))),
        shard_(directory_, 1) {
    rpc::ReferenceChange change;
    for (int id = 1; id <= kDepotCount; ++id) {
      rpc::ReferenceRow* row = change.add_upserted_rows();
      row->set_table_id(3);
      row->set_row_id(id);
      types::AppendValue(types::ValueView::Integer(id), row->mutable_values());
      types::AppendValue(types::ValueView::Text(fmt::format("depot {}", id)),
                         row->mutable_values());
    }
    depots_ = ReferenceSnapshot().Apply(change.SerializeAsString());
    Require(shard_.Open());
    Require(shard_.database().ExecuteScript(FormatLoadScript(settings)).status);
    Require(shard_.Commit(""));
    Require(shard_.Checkpoint());
  }

  // ?1 is a parcel, ?2 a depot, ?3 a timestamp and ?4 a new event id.
  void MeasureStatement(std::string_view name, std::string sql, uint64_t expected_row_count) {
    rpc::Statement statement;
    statement.set_sql(std::move(sql));
    const ExecuteOptions options{.reference_snapshot = depots_.get(),
                                 .records_reference_rows = expected_row_count == 0,
                                 .work_budget = 100'000};
    commit_time_us_ = checkpoint_time_us_ = 0;
    const double start_us = GetCpuTimeUs();
    for (int64_t i = 0; i < settings_.operation_count; ++i) {
      statement.clear_parameters();
      for (const int64_t value : {DrawParcel(), Draw(kDepotCount), ++timestamp_, Draw(INT64_MAX)}) {
        types::AppendValue(types::ValueView::Integer(value), statement.mutable_parameters());
      }
      const ExecuteResult result = shard_.database().Execute(statement, options);
      Require(result.status);
      KINTSUGI_CHECK(result.row_count == expected_row_count);
      if (expected_row_count != 0) continue;
      KINTSUGI_CHECK(result.changed_row_count == 1);
      if (std::cmp_greater(shard_.GetUncommittedBytes(), settings_.commit_bytes)) Commit(false);
    }
    if (expected_row_count == 0) Commit(true);
    const double execute_time_us =
        GetCpuTimeUs() - start_us - commit_time_us_ - checkpoint_time_us_;
    const auto count = static_cast<double>(settings_.operation_count);
    fmt::print("{:14} execute {:6.2f}  commit {:6.2f}  checkpoint {:6.2f}  us per statement\n",
               name, execute_time_us / count, commit_time_us_ / count, checkpoint_time_us_ / count);
  }

  void MeasureOpen() {
    constexpr int kCount = 1000;
    shard_.Close();
    const double start_us = GetCpuTimeUs();
    for (int i = 0; i < kCount; ++i) {
      shard_.Close();
      Require(shard_.Open());
    }
    fmt::print("{:14} {:.0f} us\n", "close and open", (GetCpuTimeUs() - start_us) / kCount);
  }

  void MeasureCopy() {
    const double start_us = GetCpuTimeUs();
    const auto snapshot = shard_.CreateSnapshot();
    auto image = Unwrap(directory_->CreateImageWriter());
    while (image->size_bytes() < snapshot->GetSizeBytes()) {
      Require(image->Append(Unwrap(snapshot->ReadImage(image->size_bytes(), 256 << 10))));
    }
    Require(ShardFile(directory_, 2).Install(std::move(image)));
    fmt::print("{:14} {:.2f} s per GB, {} MB\n", "copy",
               (GetCpuTimeUs() - start_us) * 1e3 / snapshot->GetSizeBytes(),
               snapshot->GetSizeBytes() / 1'000'000);
  }

 private:
  int64_t Draw(int64_t maximum) { return 1 + random_() % maximum; }

  // The distribution of workloads/parcel.
  int64_t DrawParcel() {
    const int64_t count = settings_.parcel_count;
    const int64_t percentile = Draw(100);
    const int64_t rank = Draw(percentile <= 10 ? 10 : percentile <= 50 ? count / 100 + 1 : count);
    return 1 + rank * 1'000'003 % count;
  }

  void Commit(bool forces_checkpoint) {
    const double start_us = GetCpuTimeUs();
    Require(shard_.Commit(std::to_string(timestamp_)));
    const double commit_end_us = GetCpuTimeUs();
    commit_time_us_ += commit_end_us - start_us;
    if (forces_checkpoint ||
        std::cmp_greater(shard_.GetUncheckpointedBytes(), settings_.checkpoint_bytes)) {
      Require(shard_.Checkpoint());
      checkpoint_time_us_ += GetCpuTimeUs() - commit_end_us;
    }
  }

  const Settings settings_;
  std::shared_ptr<ShardDirectory> directory_;
  ShardFile shard_;
  std::shared_ptr<const ReferenceSnapshot> depots_;
  std::mt19937_64 random_;
  int64_t timestamp_ = 860'000'000'000'000;
  double commit_time_us_ = 0;
  double checkpoint_time_us_ = 0;
};

void RunBenchmark(const Settings& settings) {
  Benchmark benchmark(settings);
  benchmark.MeasureStatement("get_status", "SELECT c3, c4, c6, c7 FROM t1 WHERE c1 = ?1", 1);
  benchmark.MeasureStatement("get_history",
                             "SELECT e.c2, e.c4, e.c5, d.c2 FROM t2 e JOIN kintsugi_rows(3) d "
                             "ON d.c1 = e.c3 WHERE e.c1 = ?1 ORDER BY e.c2 DESC LIMIT 10",
                             kEventsPerParcel);
  benchmark.MeasureStatement("insert_event",
                             "INSERT INTO t2 VALUES (?1, ?4, ?2, 'scanned', ?3, 'sorted at inbound "
                             "belt, label read by overhead scanner, no damage reported')",
                             0);
  benchmark.MeasureStatement(
      "update_parcel",
      "UPDATE t1 SET c3 = 'in_transit', c4 = ?2, c6 = c6 + 1, c7 = ?3 WHERE c1 = ?1", 0);
  benchmark.MeasureOpen();
  benchmark.MeasureCopy();
}

}  // namespace
}  // namespace kintsugi::storage

int main(int argument_count, char** arguments) {
  kintsugi::storage::Settings settings;
  CLI::App app("Measures the CPU time of the parcel statements on one shard.");
  app.add_option("--directory", settings.directory, "Created for the run, and removed afterwards")
      ->required()
      ->check(CLI::NonexistentPath);
  app.add_option("--parcels", settings.parcel_count)->check(CLI::PositiveNumber);
  app.add_option("--operations", settings.operation_count)->check(CLI::PositiveNumber);
  app.add_option("--commit-bytes", settings.commit_bytes);
  app.add_option("--checkpoint-bytes", settings.checkpoint_bytes);
  app.add_option("--cache-bytes", settings.cache_bytes);
  app.add_flag("--rowids", settings.uses_rowids, "Store rows by rowid instead of by primary key");
  CLI11_PARSE(app, argument_count, arguments);
  kintsugi::storage::RunBenchmark(settings);
  std::filesystem::remove_all(settings.directory);
}
