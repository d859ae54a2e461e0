#pragma once

#include <cstdint>
#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "catalog/catalog.h"
#include "catalog/names.h"
#include "common/status.h"
#include "io/task.h"
#include "rpc/data.pb.h"
#include "sql/ddl/statement.h"
#include "sql/parser.h"
#include "sql/plan.h"
#include "sql/system_catalog.h"
#include "types/context.h"

namespace kintsugi::storage {
class ReferenceSnapshot;
}  // namespace kintsugi::storage

namespace kintsugi::metadata {
struct SequenceBlock;
}  // namespace kintsugi::metadata

namespace kintsugi::sql::ddl {
struct Draft;
}  // namespace kintsugi::sql::ddl

namespace kintsugi::coordinator {

class SchemaService;
class SessionShards;

struct DdlContext {
  catalog::RoleId role_id = 0;
  catalog::RoleId session_role_id = 0;
  types::EvaluationContext evaluation;
  rpc::StatementContext statement;  // The same timestamps and time zone.
  bool is_in_transaction_block = false;
  const sql::SystemCatalog* system_catalog = nullptr;  // For the queries of views.
  catalog::SearchPath search_path;
};

struct PrivateSequence;
struct PrivateState;

struct DdlResult {
  std::string command_tag;
  std::vector<Error> notices;
  std::vector<catalog::ObjectId> altered_sequence_ids;  // Only published ones.
  // Those whose cached values the session loses, even if it rolls back.
  std::vector<catalog::ObjectId> uncached_sequence_ids;
  std::string rewritten_table_name;  // Empty unless PostgreSQL would have written its rows anew.
};

struct ReferenceWriteResult {
  std::string rows;  // Row codec.
  uint64_t row_count = 0;
  uint64_t changed_row_count = 0;
  std::string captured_rows;
};

// The part of one session's transaction that commits through the metadata: schema changes,
// distribution calls and reference writes. They stay private until Commit, which publishes all or
// none. A session keeps one object for all its transactions, and has one call in flight at most.
//
// Destroying a Task and then the object is safe at any point: its locks are released and a
// half-finished commit is resolved by SchemaService.
class SchemaTransaction {
 public:
  using Savepoint = std::shared_ptr<const PrivateState>;

  // What the transaction's statements have done, also before it became active.
  struct ShardUse {
    bool has_writes = false;
    bool has_locks = false;  // Of a locking read.
  };

  struct Admission {
    // The catalog has changed: compile the statement again, and repeat the admission.
    bool needs_recompilation = false;
    // First admit and run these in the same transaction, discarding their results. They are the
    // transaction's earlier TRUNCATEs as DELETEs, whose effect later statements can see.
    std::vector<sql::Plan> preceding_plans;
  };

  explicit SchemaTransaction(SchemaService& service);
  ~SchemaTransaction();

  // Must precede all other calls.
  void set_shards(SessionShards& shards) { shards_ = &shards; }

  // Whether there is anything to commit or to roll back.
  bool is_active() const { return state_ != nullptr; }
  // The catalog that this transaction's statements must use, or null for the
  // published one. A private catalog's version is unique on this loop and is never a published
  // version, so plan caches may key on it.
  catalog::CatalogPtr GetPrivateCatalog() const;
  // Returns the published rows `base` with this transaction's writes. `base` must be at least as
  // new as the transaction's locks.
  std::shared_ptr<const storage::ReferenceSnapshot> AddPrivateReferences(
      std::shared_ptr<const storage::ReferenceSnapshot> base) const;
  // Whether the private catalog, if any, includes all published changes.
  bool IsCatalogCurrent() const;
  // Makes it so. Fails, and changes nothing, if the transaction's edits conflict.
  Status RebaseCatalog();
  // Whether a TRUNCATE that no statement has applied yet removes the foreign key's child rows.
  bool IsChildTruncated(catalog::ObjectId constraint_id) const;
  // The schema job whose locked tables this transaction may use, or zero.
  uint64_t job_id() const { return implementation_ == nullptr ? 0 : GetJobId(); }

  // Requires sql::IsDdlStatement. Violations by existing rows are reported by Commit.
  Task<Result<DdlResult>> ExecuteDdl(sql::ParsedStatement statement, DdlContext context);
  Task<Result<DdlResult>> DistributeTable(sql::DistributionRequest request, DdlContext context);

  // An edit that no statement expresses. The commit may apply it to a newer catalog.
  void AdjustDraft(std::function<void(sql::ddl::Draft*)> adjustment);
  // Keeps other schema changes from a published table, and waits for its prepared writes. Returns
  // the id of the lock.
  Task<Result<uint64_t>> LockAndFenceTable(TableId table_id);

  // Before every plan runs, and before it takes its table locks, call NeedsAdmission (a few
  // comparisons), and if it returns true, AdmitPlan. That clears Table.is_unwritten, takes the
  // locks of a reference write, and stages the tables that the transaction has changed. `catalog`
  // is the one that `plan` was compiled against.
  bool NeedsAdmission(const sql::Plan& plan, const catalog::Catalog& catalog);
  Task<Result<Admission>> AdmitPlan(const sql::Plan* plan, std::optional<uint64_t> catalog_version,
                                    bool uses_transaction_snapshot);
  // Whether a step on shards, or its triggers, may read uncommitted reference rows.
  bool ReadsPrivateReferences(const sql::Step& step) const;
  // Adds those rows, if there are any.
  void AttachReferenceChange(rpc::Statement& statement) const;

  // Whether the transaction has created or altered the sequence, so that nextval and setval must
  // use the calls below.
  bool HasSequenceCounter(catalog::ObjectId sequence_id) const;
  // Whether CREATE, RESTART or setval has assigned that counter, so that nextval is private.
  bool IsPrivateSequence(catalog::ObjectId sequence_id) const;
  // Returns the counter of the transaction's last change of the sequence, or null.
  std::shared_ptr<const PrivateSequence> FindSequenceCounter(catalog::ObjectId sequence_id) const;
  // Returns between 1 and `max_count` values.
  Task<Result<metadata::SequenceBlock>> ReserveSequenceValues(catalog::ObjectId sequence_id,
                                                              uint64_t max_count);
  Task<Status> SetSequenceValue(catalog::ObjectId sequence_id, int64_t value, bool is_called);

  // Follows an ALTER SEQUENCE whose wait for the transactions that have drawn values has timed out.
  void RecordUnfinishedDraws(catalog::ObjectId sequence_id);

  // Returns a check that a shard has deferred, for the copies that have since replaced its tables.
  rpc::DeferredCheck RenumberCheck(rpc::DeferredCheck check) const;
  // Runs the deferred checks of reference writes for these foreign keys.
  Task<Status> CheckConstraints(std::function<bool(catalog::ObjectId)> is_checked);

  // Runs a step of Route::kReferenceWrite of an admitted plan, on the published rows `base`. A
  // failure changes nothing.
  Task<Result<ReferenceWriteResult>> WriteReferenceTable(
      TableId table_id, rpc::Statement statement,
      std::shared_ptr<const storage::ReferenceSnapshot> base);
  // Ends a statement of an active transaction. Fails if rows on shards refuse the removal of a key
  // by its reference writes. The commit checks the rows that other transactions write meanwhile.
  Task<Status> CheckRemovals();

  Savepoint CreateSavepoint() const { return state_; }
  void RollBackTo(Savepoint savepoint);

  // Whether Commit also commits the transaction on shards. Otherwise, release the transaction's
  // table locks and shard locks first, since Commit waits for them.
  bool CommitsShards() const;
  // Every transaction ends with Commit or Reset.
  Task<Status> Commit();
  // Rolls back. It is cheap, and is all that a transaction that is not active needs.
  void Reset();

  // Makes the call in flight, if any, fail with `reason` as soon as it safely can: a cancel request
  // or a timeout. It may still succeed.
  void Interrupt(Status reason);
  // Limits each later wait for a lock; 0 means no limit.
  void set_lock_timeout_ms(int64_t timeout_ms) { lock_timeout_ms_ = timeout_ms; }

 private:
  class Implementation;

  Implementation& GetImplementation();
  uint64_t GetJobId() const;

  SchemaService& service_;
  SessionShards* shards_ = nullptr;
  Savepoint state_;
  ShardUse shard_use_;
  int64_t lock_timeout_ms_ = 0;
  std::unique_ptr<Implementation> implementation_;  // Created on first use.
};

}  // namespace kintsugi::coordinator
