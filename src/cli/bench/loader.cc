#include "cli/bench/loader.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_replace.h>
#include <absl/strings/str_split.h>

#include <algorithm>
#include <future>
#include <random>

#include "cli/bench/workload.h"
#include "cli/bench/workload_sql.h"
#include "cli/client/sql_client.h"

namespace kintsugi::cli {
namespace {

constexpr int64_t kStreamCount = 8;
constexpr int64_t kMinParcelsPerCopy = 10000;
// Each shard that a COPY writes takes part in its two-phase commit.
constexpr int64_t kMinParcelsPerShardAndCopy = 16;
constexpr int64_t kTimeoutUs = 600 * kMicrosecondsPerSecond;
constexpr int kMaxCopyAttemptCount = 10;
constexpr std::string_view kUndefinedFunction = "42883";

Status CreateSchema(SqlClient& client, const LoadOptions& options) {
  std::string script = absl::StrReplaceAll(kParcelSchemaSql,
                                           {{":shard_count", std::to_string(options.shard_count)}});
  if (options.has_foreign_keys) script += kParcelForeignKeysSql;
  const std::vector<std::string> statements = absl::StrSplit(script, ';', absl::SkipWhitespace());
  for (const std::string& statement : statements) {
    const Status status = client.Query(statement).status();
    if (!status.ok() && !status.HasCode(kUndefinedFunction)) return status;
  }
  return {};
}

Status CopyWithRetries(SqlClient& client, std::string_view target, const std::string& rows) {
  for (int attempt = 1;; ++attempt) {
    Status status =
        client.Copy(fmt::format("COPY {} FROM STDIN (FORMAT csv)", target), rows).status();
    if (!IsRetryable(status) || attempt == kMaxCopyAttemptCount) return status;
  }
}

Status LoadRange(SqlClient& client, int64_t first_id, int64_t last_id) {
  std::mt19937 random(first_id);
  std::string parcels, events;
  for (int64_t id = first_id; id <= last_id; ++id) {
    fmt::format_to(std::back_inserter(parcels), "{},{},created,{},{:.3f}\n", id,
                   id * 7919 % 1000003, 1 + id % kDepotCount, 0.1 + id % 30000 / 1000.0);
    for (int64_t event_id = 1; event_id <= kLoadedEventsPerParcel; ++event_id) {
      fmt::format_to(std::back_inserter(events),
                     "{},{},{},scanned,2026-12-{:02} {:02}:{:02}:{:02}+00,belt {} scanner {:08x} "
                     "container {:08x}{:08x} route {:08x} label read ok\n",
                     id, event_id, 1 + random() % kDepotCount, event_id * 2, id % 24, id % 60,
                     random() % 60, id % 40, random(), random(), random(), random());
    }
  }
  RETURN_IF_ERROR(CopyWithRetries(
      client, "parcels (parcel_id, customer_id, status, depot_id, weight_kg)", parcels));
  return CopyWithRetries(client, "parcel_events", events);
}

Status LoadStream(const DatabaseUrl& url, int64_t stream_index, const LoadOptions& options) {
  const int64_t parcel_count = options.parcel_count;
  const int64_t parcels_per_copy =
      std::max(kMinParcelsPerCopy, kMinParcelsPerShardAndCopy * options.shard_count);
  SqlClient client({url}, kTimeoutUs);
  for (int64_t first_id = 1 + stream_index * parcels_per_copy; first_id <= parcel_count;
       first_id += kStreamCount * parcels_per_copy) {
    RETURN_IF_ERROR(
        LoadRange(client, first_id, std::min(first_id + parcels_per_copy - 1, parcel_count)));
  }
  return {};
}

}  // namespace

Status LoadParcels(const std::vector<DatabaseUrl>& urls, const LoadOptions& options) {
  SqlClient client(urls, kTimeoutUs);
  RETURN_IF_ERROR(CreateSchema(client, options));
  std::string depots;
  for (int64_t id = 1; id <= kDepotCount; ++id) {
    depots += fmt::format("{0},Depot {0},region-{1}\n", id, id % 12);
  }
  RETURN_IF_ERROR(CopyWithRetries(client, "depots", depots));

  std::vector<std::future<Status>> streams(kStreamCount);
  for (size_t i = 0; i < streams.size(); ++i) {
    streams[i] = std::async(std::launch::async, LoadStream, urls[i % urls.size()], i, options);
  }
  for (std::future<Status>& stream : streams) RETURN_IF_ERROR(stream.get());
  // A server that plans from statistics needs this, and another may refuse it.
  static_cast<void>(client.Query("ANALYZE"));
  return {};
}

}  // namespace kintsugi::cli
