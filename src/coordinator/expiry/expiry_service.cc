#include "coordinator/expiry/expiry_service.h"

#include <absl/cleanup/cleanup.h>

#include <algorithm>

#include "common/log.h"
#include "coordinator/execution/expiry_lock.h"
#include "coordinator/execution/table_locks.h"
#include "io/future.h"
#include "types/values/interval.h"

namespace kintsugi::coordinator {
namespace {

constexpr int64_t kTickIntervalUs = kMicrosecondsPerSecond;
// A table is visited this many times within its expire_after, and at least at this interval.
constexpr int64_t kPassesPerAge = 1000;
constexpr int64_t kMaxPassIntervalUs = 60 * kMicrosecondsPerSecond;

int64_t ComputePassIntervalUs(const catalog::Table& table) {
  const types::Int128 age_us = types::Interval::Decode(table.expiry().age()).GetSpan();
  return static_cast<int64_t>(std::min<types::Int128>(age_us / kPassesPerAge, kMaxPassIntervalUs));
}

}  // namespace

ExpiryService::ExpiryService(LoopContext& context)
    : context_(context), restores_(context), metrics_(context.loop().metrics()) {
  tasks_.Spawn(AssignWorkers());
}

Task<> ExpiryService::AssignWorkers() {
  while (true) {
    co_await Sleep(context_.loop(), kTickIntervalUs);
    metrics_.is_paused.Set(context_.snapshot()->is_expiry_paused ? 1 : 0);
    const std::vector<NodeId> node_ids = ListAssignedWorkers();
    std::erase_if(worker_tasks_, [&](const auto& entry) {
      return !std::ranges::binary_search(node_ids, entry.first);
    });
    for (const NodeId node_id : node_ids) {
      const auto [entry, is_new] = worker_tasks_.try_emplace(node_id);
      if (is_new) entry->second.Spawn(ServeWorker(node_id));
    }
  }
}

// The primary takes part only if the cluster has no other coordinator: see HasExpiryClocks().
std::vector<NodeId> ExpiryService::ListAssignedWorkers() const {
  const metadata::Snapshot& snapshot = *context_.snapshot();
  if (!context_.is_serving() || snapshot.is_expiry_paused || !HasExpiryClocks(context_) ||
      std::ranges::none_of(snapshot.catalog->data().tables(), &catalog::Table::has_expiry)) {
    return {};
  }
  std::vector<NodeId> coordinator_ids;
  for (const metadata::Session& session : snapshot.sessions) {
    if (session.node_id != snapshot.primary_node_id) coordinator_ids.push_back(session.node_id);
  }
  if (coordinator_ids.empty()) coordinator_ids.push_back(snapshot.primary_node_id);
  std::vector<NodeId> worker_ids;
  snapshot.nodes.Visit([&](const metadata::Node& node) {
    if (node.role == NodeRole::kWorker && node.is_up &&
        coordinator_ids[node.id % coordinator_ids.size()] == context_.metadata().node_id()) {
      worker_ids.push_back(node.id);
    }
  });
  return worker_ids;
}

Task<> ExpiryService::ServeWorker(NodeId node_id) {
  EventLoop& loop = context_.loop();
  // By table and rule, so that a changed rule applies at once.
  using PassTimes = std::map<std::pair<TableId, std::string>, int64_t>;
  for (PassTimes next_times_us;;) {
    co_await Sleep(loop,
                   static_cast<int64_t>(kTickIntervalUs / 2 + loop.GetRandom() % kTickIntervalUs));
    const catalog::CatalogPtr catalog = context_.snapshot()->catalog;
    std::erase_if(next_times_us,
                  [&](const auto& entry) { return entry.second <= loop.GetMonotonicTimeUs(); });
    for (const catalog::Table& table : catalog->data().tables()) {
      if (!table.has_expiry()) continue;
      const int64_t next_time_us = loop.GetMonotonicTimeUs() + ComputePassIntervalUs(table);
      const bool is_due =
          next_times_us.try_emplace({table.id(), table.expiry().SerializeAsString()}, next_time_us)
              .second;
      if (is_due) co_await ExpireTable(table, node_id);
    }
  }
}

Task<> ExpiryService::ExpireTable(const catalog::Table& table, NodeId node_id) {
  TableLocks& locks = context_.table_locks();
  const sql::TableAccess access{.table_id = kExpiryLockId};
  TableLocks::Holder holder;
  if (!locks.TryAcquire({&access, 1}, holder, /*own_job_id=*/0, /*uses_snapshot=*/false)) co_return;
  const absl::Cleanup release = [&] { locks.Release(holder, /*retained_count=*/0); };
  const metadata::Group* group = context_.snapshot()->FindGroup(table.colocation_id());
  if (group == nullptr) co_return;
  for (const ShardId shard_id : group->shard_map.ListShardIds()) {
    const metadata::Shard* shard = context_.snapshot()->FindShard(shard_id);
    if (shard == nullptr || shard->leader().node_id != node_id || shard->IsDistrusted()) continue;
    const Status status = co_await ExpireShard(context_, table.id(), shard_id, restores_, metrics_);
    if (status.ok() || status.HasCode(sqlstate::kSerializationFailure) ||
        status.HasCode(sqlstate::kObjectNotInPrerequisiteState)) {
      continue;
    }
    LOG_WARNING("cannot delete expired rows", "table", table.name(), "shard_id", shard_id, "error",
                status.ToString());
  }
}

}  // namespace kintsugi::coordinator
