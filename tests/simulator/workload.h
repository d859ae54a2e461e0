#pragma once

#include <map>
#include <memory>
#include <set>
#include <string>
#include <vector>

#include "simulator/history.h"
#include "simulator/replay_monitor.h"
#include "simulator/session.h"
#include "simulator/workload_module.h"

namespace kintsugi::simulator {

// The clients of a run, and the checks of their answers.
class Workload {
 public:
  Workload(Cluster* cluster, Verdict* verdict, std::string_view scenario_name);

  std::vector<std::string> ListSetupStatements() const;
  // A statement that succeeds only if every shard takes writes.
  std::string GetProbeStatement() const;

  void Start();
  // Lets the running operations end.
  void Stop() { is_stopping_ = true; }
  bool is_stopped() const { return clients_.empty(); }

  // While suspended, the clients start no operation.
  bool is_suspended() const { return is_suspended_; }
  void set_suspended(bool is_suspended) { is_suspended_ = is_suspended; }

  // Checked operations on the row of `lists` with key 0. They return whether they succeeded.
  Task<bool> AppendToFirstList(Session& session) { return AppendTo(session, {"lists", 0}); }
  Task<bool> AppendToFirstListConditionally(Session& session) {
    return AppendConditionallyTo(session, {"lists", 0});
  }
  Task<bool> ReadFirstList(Session& session) { return ReadFrom(session, {"lists", 0}); }
  // Makes every shard migrate, unless this run has no schema changes.
  Task<bool> TruncateAndReadScratch(Session& session);

  // Reads everything, and checks it against the history. Returns false if a query failed.
  bool AuditData(Session& session);
  const History& history() const { return history_; }
  const std::vector<std::unique_ptr<WorkloadModule>>& modules() const { return modules_; }

  // Returns null if this run lacks the module.
  template <typename Module>
  Module* FindModule() const {
    for (const auto& module : modules_) {
      if (auto* match = dynamic_cast<Module*>(module.get())) return match;
    }
    return nullptr;
  }
  void NoteAcceptedLoss(const std::string& shard_id) {
    lost_shard_ids_.insert(shard_id);
    replay_monitor_.NoteAcceptedLoss();
  }
  bool HasAcceptedLoss(const std::string& shard_id) const {
    return lost_shard_ids_.contains(shard_id);
  }

 private:
  // A row whose `items` column is a list of History.
  struct List {
    std::string GetName() const { return fmt::format("{}/{}", table, key); }

    std::string table;
    int64_t key;
  };
  struct Operation {
    Task<> (Workload::*run)(Session&);
    int weight;
  };
  // When a write that TRUNCATE may remove, or a TRUNCATE, may have taken effect.
  struct Interval {
    int64_t start_time_us;
    int64_t end_time_us;
    bool is_acknowledged;
  };

  Task<> RunClient(Session* session);

  Task<> ReadList(Session& session);
  Task<> ReadAllLists(Session& session);
  Task<> ReadReferenceListOnWorker(Session& session);
  Task<> AppendToList(Session& session);
  Task<> AppendToListConditionally(Session& session);
  Task<> AppendToTwoLists(Session& session);
  Task<> RunTransaction(Session& session);
  Task<> InsertEvent(Session& session);
  Task<> ChangeDepot(Session& session);
  Task<> WriteLargeReferenceRow(Session& session);
  Task<> InsertScratchRow(Session& session);
  Task<> TruncateScratch(Session& session);
  Task<> AddColumn(Session& session);
  Task<> ChangeIndex(Session& session);
  Task<> VerifyPlacements(Session& session);

  Task<bool> ReadFrom(Session& session, List list);
  Task<bool> AppendTo(Session& session, List list);
  Task<bool> AppendConditionallyTo(Session& session, List list);
  // The new row's key is the index of the element that this adds to `scratch_inserts_`.
  Task<QueryResult> StartScratchInsert(Session& session);
  Task<QueryResult> StartAppend(Session& session, const List& list, WriteId write_id);
  std::string DrawExtraCondition();
  List DrawList();
  int64_t DrawKey();
  int64_t DrawDepot();
  WriteId BeginAutocommitWrite(std::vector<std::string> object_names);
  void EndWrite(WriteId write_id, const QueryResult& result);
  // Checks the row count of a successful query, and returns true if there was such a query.
  bool CheckRowCount(const QueryResult& result, size_t expected_row_count);
  // Returns the list in `text`, which must end with `write_id`, without that last item.
  std::vector<WriteId> ParsePrecedingItems(const std::string& text, WriteId write_id);
  void ObserveAppend(const List& list, const std::string& text, WriteId write_id,
                     size_t known_length);
  Interval EndInterval(int64_t start_time_us, const QueryResult& result) const;

  bool AuditLists(Session& session);
  bool AuditEvents(Session& session);
  bool AuditColumns(Session& session);
  bool AuditScratch(Session& session);

  Cluster* cluster_;
  Verdict* verdict_;
  Random& random_;
  History history_;
  const int64_t key_count_;
  const int64_t shard_count_;
  const int64_t max_think_time_us_;
  const bool has_long_statements_;
  const bool has_cascade_;
  std::set<std::string> lost_shard_ids_;
  const bool has_schema_changes_;
  ReplayMonitor replay_monitor_{cluster_, verdict_, has_schema_changes_};
  const std::vector<std::unique_ptr<WorkloadModule>> modules_;
  // Each operation appears as often as its weight in this run.
  std::vector<WorkloadOperation> operations_;
  std::vector<WriteId> column_write_ids_;
  std::vector<Interval> scratch_inserts_;  // By the row's key.
  std::vector<Interval> truncations_;
  bool is_suspended_ = false;
  bool is_stopping_ = false;
  std::vector<std::unique_ptr<Session>> sessions_;
  TaskScope clients_;
};

// Parses the text of a list, in which each write id is followed by a comma.
std::vector<WriteId> ParseItems(const std::string& text);

// Reports a violation if the result of kintsugi.verify_placements() shows a difference.
void CheckPlacementsMatch(const QueryResult& result, Verdict* verdict);

inline constexpr const char* kVerifyStatement =
    "SELECT shard_id, is_consistent FROM kintsugi.verify_placements()";

}  // namespace kintsugi::simulator
