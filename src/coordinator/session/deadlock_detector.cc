#include "coordinator/session/deadlock_detector.h"

#include <algorithm>
#include <map>
#include <optional>
#include <set>
#include <tuple>
#include <utility>
#include <vector>

#include "common/log.h"
#include "common/probe.h"
#include "coordinator/schema/wait_graph.h"
#include "coordinator/session/session_directory.h"
#include "metadata/advisory_locks.h"
#include "metadata/explicit_locks.h"

namespace kintsugi::coordinator {
namespace {

// It exceeds the lifetime of a worker's report of blockers, so that two graphs share no report.
constexpr int64_t kCollectionIntervalUs = 500 * kMicrosecondsPerMillisecond;

using Statement = rpc::WaitGraph::Statement;

// Every wait in the metadata is for the owner of a schema lock, by that owner, or for an advisory
// lock.
bool HasLongLock(const metadata::Snapshot& snapshot, metadata::LogIndex max_request_index) {
  return std::ranges::any_of(snapshot.locks, [&](const auto& lock) {
    return lock->request_index <= max_request_index &&
           (lock->mode == metadata::LOCK_SCHEMA || lock->mode == metadata::LOCK_TABLE ||
            lock->grant_index == 0);
  });
}

// The waits that existed at the time of a snapshot.
class ConfirmedGraph {
 public:
  ConfirmedGraph(const rpc::WaitGraph& before, const metadata::Snapshot& snapshot,
                 const rpc::WaitGraph& after)
      : advisory_queues_(snapshot.locks) {
    std::set<std::pair<WaitVertex, int64_t>> earlier_statements;
    for (const Statement& statement : before.statements()) {
      earlier_statements.emplace(statement.process_id(), statement.start_time_us());
    }
    for (const Statement& statement : after.statements()) {
      if (earlier_statements.contains({statement.process_id(), statement.start_time_us()})) {
        statements_[statement.process_id()] = statement;
      }
    }
    std::set<std::pair<WaitVertex, WaitVertex>> earlier_edges;
    for (const auto& edge : before.edges()) earlier_edges.emplace(edge.source(), edge.target());
    for (const auto& edge : after.edges()) {
      if (earlier_edges.erase({edge.source(), edge.target()}) == 0) continue;
      targets_[edge.source()].push_back(edge.target());
      roots_.insert(edge.target());
      if (!edge.is_yielding()) continue;
      yielding_edges_.emplace(edge.source(), edge.target());
      if (snapshot.FindLock(static_cast<metadata::LockId>(edge.target())) != nullptr)
        attempt_owners_[edge.target()] = edge.source();
    }
    AddLockTable(snapshot);
  }

  // Returns the request that breaks some cycle, and removes its statement from the graph.
  std::optional<rpc::SessionRequest> TakeCycle() {
    std::set<WaitVertex> visited;
    for (const WaitVertex root : roots_) {
      const Statement* victim = nullptr;
      const std::vector<WaitVertex> cycle = FindCycle(root, visited);
      if (auto request = TakeLockAttempt(cycle)) return request;
      for (size_t index = 0; index < cycle.size(); ++index) {
        const WaitVertex vertex = cycle[index];
        const auto entry = statements_.find(vertex);
        if (entry == statements_.end()) continue;
        if (yielding_edges_.contains({vertex, cycle[(index + 1) % cycle.size()]})) {
          return TakeStatement(entry->second, rpc::SessionRequest::END_YIELDING);
        }
        if (victim == nullptr || RankVictim(entry->second) > RankVictim(*victim)) {
          victim = &entry->second;
        }
      }
      if (victim != nullptr) return TakeStatement(*victim, rpc::SessionRequest::END_DEADLOCK);
    }
    return std::nullopt;
  }

 private:
  rpc::SessionRequest TakeStatement(const Statement& statement,
                                    rpc::SessionRequest::Action action) {
    rpc::SessionRequest request;
    request.set_action(action);
    request.set_backend_pid(statement.process_id());
    request.set_statement_start_us(statement.start_time_us());
    statements_.erase(request.backend_pid());
    return request;
  }

  // An attempt at an exclusive lock can start again, so a cycle through it needs no victim.
  std::optional<rpc::SessionRequest> TakeLockAttempt(const std::vector<WaitVertex>& cycle) {
    for (const WaitVertex vertex : cycle) {
      const auto owner = attempt_owners_.find(vertex);
      if (owner == attempt_owners_.end() || !statements_.contains(owner->second)) continue;
      locks_.erase(vertex);
      return TakeStatement(statements_.at(owner->second), rpc::SessionRequest::END_YIELDING);
    }
    return std::nullopt;
  }

  void AddLockTable(const metadata::Snapshot& snapshot) {
    // A table lock's request waits for the holder of each table, through the earlier requests.
    std::map<std::pair<metadata::LockMode, TableId>, WaitVertex> last_locks;
    for (const bool is_granted : {true, false}) {
      for (const auto& lock : snapshot.locks) {
        if ((lock->grant_index != 0) != is_granted) continue;
        const auto vertex = static_cast<WaitVertex>(lock->id);
        locks_[vertex] = lock.get();
        if (lock->mode == metadata::LOCK_ADVISORY) {
          const WaitVertex owner = lock->advisory.process_id();
          targets_[is_granted ? vertex : owner].push_back(is_granted ? owner : vertex);
        }
        if (lock->mode == metadata::LOCK_TABLE) {
          for (const auto& other : snapshot.locks) {
            if (!is_granted && IsExplicitBlocker(*other, *lock))
              targets_[vertex].push_back(static_cast<WaitVertex>(other->id));
          }
          continue;
        }
        for (const TableId table_id : lock->table_ids) {
          const WaitVertex previous = std::exchange(last_locks[{lock->mode, table_id}], vertex);
          if (previous != 0) targets_[vertex].push_back(previous);
        }
      }
    }
  }

  std::vector<WaitVertex> ListTargets(WaitVertex vertex) const {
    const auto lock = locks_.find(vertex);
    if (lock == locks_.end() && vertex != kRecoveryProcessId && !statements_.contains(vertex)) {
      return {};
    }
    const auto entry = targets_.find(vertex);
    std::vector<WaitVertex> targets;
    if (entry != targets_.end()) targets = entry->second;
    if (lock != locks_.end() && lock->second->mode == metadata::LOCK_ADVISORY &&
        lock->second->grant_index == 0) {
      for (const metadata::Lock* blocker : advisory_queues_.FindBlockers(*lock->second, SIZE_MAX)) {
        targets.push_back(static_cast<WaitVertex>(blocker->id));
      }
    }
    return targets;
  }

  // A depth-first search that skips the vertices of `visited`, and adds to them.
  std::vector<WaitVertex> FindCycle(WaitVertex root, std::set<WaitVertex>& visited) const {
    std::vector<WaitVertex> path;
    std::set<WaitVertex> path_vertices;
    std::vector<std::vector<WaitVertex>> remaining_targets = {{root}};
    while (!path.empty() || !remaining_targets.back().empty()) {
      if (remaining_targets.back().empty()) {
        remaining_targets.pop_back();
        path_vertices.erase(path.back());
        path.pop_back();
        continue;
      }
      const WaitVertex vertex = remaining_targets.back().back();
      remaining_targets.back().pop_back();
      if (path_vertices.contains(vertex)) return {std::ranges::find(path, vertex), path.end()};
      if (!visited.insert(vertex).second) continue;
      path.push_back(vertex);
      path_vertices.insert(vertex);
      remaining_targets.push_back(ListTargets(vertex));
    }
    return {};
  }

  // The highest rank loses. Clients expect to retry a transaction block rather than a statement,
  // and a dump or a migration has done the most work.
  std::tuple<bool, bool, bool, bool, int64_t> RankVictim(const Statement& statement) const {
    const bool waits_in_metadata =
        std::ranges::any_of(targets_.at(statement.process_id()),
                            [this](WaitVertex target) { return locks_.contains(target); });
    return {statement.transaction_start_time_us() != statement.start_time_us(),
            !statement.is_repeatable_read(), !statement.has_metadata_changes(), waits_in_metadata,
            statement.transaction_start_time_us()};
  }

  const metadata::AdvisoryLockQueues advisory_queues_;
  std::map<WaitVertex, Statement> statements_;
  std::map<WaitVertex, const metadata::Lock*> locks_;
  std::map<WaitVertex, std::vector<WaitVertex>> targets_;  // Without the advisory queues.
  std::set<std::pair<WaitVertex, WaitVertex>> yielding_edges_;
  std::map<WaitVertex, WaitVertex> attempt_owners_;  // By their exclusive locks.
  // Every cycle has an edge that a loop has reported, and so one of these.
  std::set<WaitVertex> roots_;
};

}  // namespace

DeadlockDetector::DeadlockDetector(LoopContext& context) : context_(context) {
  tasks_.Spawn(WatchLocks());
}

Task<> DeadlockDetector::WatchLocks() {
  rpc::WaitGraph graph;
  while (true) {
    const metadata::LogIndex earlier_index = context_.snapshot()->index;
    co_await Sleep(context_.loop(), kCollectionIntervalUs);
    const rpc::WaitGraph earlier_graph = std::exchange(graph, {});
    const metadata::SnapshotPtr snapshot = context_.snapshot();
    if (!context_.is_serving() || snapshot->primary_node_id != context_.metadata().node_id() ||
        !HasLongLock(*snapshot, earlier_index)) {
      continue;
    }
    graph = co_await CollectGraph();
    ConfirmedGraph confirmed_graph(earlier_graph, *snapshot, graph);
    while (std::optional<rpc::SessionRequest> request = confirmed_graph.TakeCycle()) {
      tasks_.Spawn(BreakCycle(*std::move(request)));
    }
  }
}

Task<rpc::WaitGraph> DeadlockDetector::CollectGraph() {
  rpc::SessionRequest request;
  request.set_action(rpc::SessionRequest::LIST_WAITS);
  const auto answers =
      co_await context_.session_directory().SendRequest(context_, std::move(request), nullptr);
  rpc::WaitGraph graph;
  for (const SessionDirectory::Answer& answer : *answers) {
    graph.MergeFrom(answer.response.wait_graph());
  }
  co_return graph;
}

// If the request is lost, the next graph shows the cycle again.
Task<> DeadlockDetector::BreakCycle(rpc::SessionRequest request) {
  if (request.action() == rpc::SessionRequest::END_DEADLOCK) {
    KINTSUGI_PROBE("coordinator.metadata_deadlock");
    LOG_INFO("deadlock detected", "victim_pid", request.backend_pid());
  }
  std::ignore =
      co_await context_.session_directory().SendRequest(context_, std::move(request), nullptr);
}

}  // namespace kintsugi::coordinator
