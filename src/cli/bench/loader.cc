#include "cli/bench/loader.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_replace.h>
#include <absl/strings/str_split.h>

#include <algorithm>
#include <future>
#include <random>
#include <utility>

#include "cli/bench/shard_map.h"
#include "cli/bench/workload.h"
#include "cli/bench/workload_sql.h"
#include "cli/client/sql_client.h"

namespace kintsugi::cli {
namespace {

constexpr int64_t kStreamCount = 8;
constexpr size_t kParcelsPerCopy = 10000;
// Each shard that a COPY writes takes part in its two-phase commit.
constexpr uint32_t kMaxShardsPerCopy = 256;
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

Status LoadBatch(SqlClient& client, const std::vector<uint32_t>& parcel_ids) {
  std::mt19937 random(parcel_ids.front());
  std::string parcels, events;
  for (const int64_t id : parcel_ids) {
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

// Returns the parcel ids of each COPY.
std::vector<std::vector<uint32_t>> DivideParcels(int64_t parcel_count, const ShardMap& shard_map) {
  std::vector<std::vector<uint32_t>> batches;
  std::vector<std::vector<uint32_t>> open_batches(
      (shard_map.shard_count() - 1) / kMaxShardsPerCopy + 1);
  for (uint32_t id = 1; id <= parcel_count; ++id) {
    std::vector<uint32_t>& batch = open_batches[shard_map.GetShardIndex(id) / kMaxShardsPerCopy];
    batch.push_back(id);
    if (batch.size() == kParcelsPerCopy) batches.push_back(std::exchange(batch, {}));
  }
  for (std::vector<uint32_t>& batch : open_batches) {
    if (!batch.empty()) batches.push_back(std::move(batch));
  }
  return batches;
}

Status LoadStream(const DatabaseUrl& url, size_t stream_index,
                  const std::vector<std::vector<uint32_t>>& batches) {
  SqlClient client({url}, kTimeoutUs);
  for (size_t index = stream_index; index < batches.size(); index += kStreamCount) {
    RETURN_IF_ERROR(LoadBatch(client, batches[index]));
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

  ASSIGN_OR_RETURN(const ShardMap shard_map, ShardMap::Fetch(client));
  const auto batches = DivideParcels(options.parcel_count, shard_map);
  std::vector<std::future<Status>> streams(kStreamCount);
  for (size_t i = 0; i < streams.size(); ++i) {
    streams[i] =
        std::async(std::launch::async, LoadStream, urls[i % urls.size()], i, std::cref(batches));
  }
  for (std::future<Status>& stream : streams) RETURN_IF_ERROR(stream.get());
  // A server that plans from statistics needs this, and another may refuse it.
  static_cast<void>(client.Query("ANALYZE"));
  return {};
}

}  // namespace kintsugi::cli
