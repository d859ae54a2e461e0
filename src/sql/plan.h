#pragma once

#include <cstddef>
#include <cstdint>
#include <map>
#include <memory>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "common/column_mask.h"
#include "common/ids.h"
#include "types/type.h"
#include "types/value.h"

// The compiler's output. A plan is immutable data, valid for the catalog version that it was
// compiled against and for any session. Running it needs no knowledge of SQL.
namespace kintsugi::sql {

// A value that the executor supplies when it runs a step.
struct ValueSource {
  enum class Kind {
    kParameter,  // Client parameter number `index` (0-based).
    kConstant,   // `constant`.
    // Column `column` of the first row of the earlier step `index`, or NULL if it has no row.
    kStepResult,
    // Field `column` of the error that the earlier step `index` deferred: see deferred_error.h.
    kStepError,
  };
  Kind kind = Kind::kConstant;
  size_t index = 0;
  size_t column = 0;
  types::Value constant;
};

// Rows that a step reads. Input i (0-based) is `kintsugi_rows(-(i + 1))` in its SQL.
struct RowSource {
  enum class Kind {
    kStepResult,      // The rows of the earlier step `index`.
    kSystemRelation,  // The current rows of the SystemRelation whose id is `index`.
    kValues,          // `values`, row after row, each of `column_count` values.
    kCopyRows,        // The current batch of a COPY FROM.
    kShardKeys,       // For Route::kKeys: those of the step's keys that the executing shard owns.
  };
  Kind kind = Kind::kStepResult;
  size_t index = 0;
  size_t column_count = 0;
  std::vector<ValueSource> values;
};

// A distribution key, or an array of them. NULL is a key like any other: it has one fixed hash.
struct KeySource {
  ValueSource value;
  bool is_array = false;  // A NULL or empty array counts as one NULL key.
};

enum class Route {
  // Runs `sql` on the coordinator's local connection. Never a write. Only this route calls
  // host functions.
  kCoordinator,
  // Runs `sql` once on each shard of `colocation_id` that owns one of `keys`.
  kKeys,
  // Runs `sql` on every shard of `colocation_id`.
  kAllShards,
  // Runs `sql` on the one shard of the plain tables, whose group is `colocation_id`.
  kPlainShard,
  // Splits inputs[0] by the hash of its column `key_column`, keeping the order, and runs `sql` on
  // each shard of `colocation_id` that gets rows. The keys of a shard's rows are its listed keys.
  kPartitionedInput,
  // Runs `sql` in the reference writer, where each reference table is the real table t<table_id>.
  kReferenceWrite,
  // No SQL. Appends the next `sequence_value_count` values of `sequence_id` to each row of
  // inputs[0], and records the last for currval and lastval. If `argument_count` is 1, a row whose
  // last column is not true gets NULL instead. Without inputs, returns one row with one value.
  kNextSequenceValue,
  // No SQL. Calls `routine_id` once per row of inputs[0], in order. The arguments are the row's
  // last `argument_count` columns. For each row that the call returns, the
  // step returns the input row followed by that row. It stops when parameters[0] calls, if that
  // exists and is not NULL, have returned true.
  kRoutine,
};

// The values of Step::routine_id that run users' code, with their arguments.
namespace user_routine {
// The function's id, whether the row reaches the call, and the function's arguments.
inline constexpr uint32_t kStableFunction = 10000;
inline constexpr uint32_t kVolatileFunction = 10001;
// The table's id, the event, an array of the triggers' ids, and the old and new rows that the event
// has. Returns the row to write, or none.
inline constexpr uint32_t kBeforeTriggers = 10002;
// The body of DO.
inline constexpr uint32_t kAnonymousBlock = 10003;
}  // namespace user_routine

// Lets a step of kAllShards lock only the keys of the rows that it finds.
struct KeySearch {
  // A read with the step's parameters and inputs, which returns the key of each of those rows.
  std::string sql;
  // Replaces the step's `sql`, and touches only the keys in one more input.
  std::string restricted_sql;
};

// A scan of a distributed or plain table.
struct TableScan {
  struct Column {
    uint32_t id = 0;
    types::Oid type_oid = 0;
    bool is_distribution_column = false;
    std::vector<KeySource> values;  // Each row that passes the scan's filter has one of them.
  };
  TableId table_id = 0;
  std::vector<Column>
      unique_key;  // Empty unless the filter lists the values of a whole unique key.
};

enum class ConflictAction { kNone, kDoNothing, kDoUpdate };

// A step's result is the rows that its SQL returns, concatenated over its shards in any order. A
// step of kCoordinator or kPlainShard, or with one key, keeps the order of its rows.
struct Step {
  Route route = Route::kCoordinator;
  std::string sql;
  std::vector<ValueSource> parameters;  // parameters[i] is ?<i + 1>.
  std::vector<RowSource> inputs;
  size_t column_count = 0;

  ColocationId colocation_id = 0;
  types::Type key_type;  // The distribution column's type. Every key has its representation.
  std::vector<KeySource> keys;
  size_t key_column = 0;
  // For kKeys: the input whose column `key_column` has the keys. A shard needs only those of its
  // rows whose keys it owns.
  std::optional<size_t> keyed_input_index;
  // For kPlainShard: a value of `key_type` that identifies all the rows that the step reads or
  // changes. A read need not wait for the durability of writes with another row key.
  std::optional<ValueSource> row_key;

  uint32_t sequence_id = 0;
  size_t sequence_value_count = 1;
  uint32_t routine_id = 0;  // SystemFunction::routine_id.
  size_t argument_count = 0;

  // The step belongs to a subquery that no row may need. After a deferrable error it has no rows,
  // and a later step raises the error if it reads them.
  bool defers_error = false;

  // The table that the step writes, or 0 for a read.
  TableId written_table_id = 0;
  std::vector<TableId> cascade_table_ids;  // Those that its referential actions may change.
  // A read that takes write locks until the transaction ends: FOR UPDATE and its variants.
  bool locks_rows = false;
  bool fails_if_locked = false;    // NOWAIT: a lock conflict is 55P03.
  bool skips_locked_rows = false;  // SKIP LOCKED.
  ConflictAction conflict_action = ConflictAction::kNone;
  // A write or locking read that touches only rows of its listed keys, so that workers lock those
  // keys and not the shard.
  bool touches_only_keys = false;
  std::optional<KeySearch> key_search;
  // A write that has the same outcome if it runs once for each of several parts of inputs[0].
  bool is_splittable = false;
  // The same if the parts may run as batches of one statement: see rpc::TransactionState. It also
  // holds only if each row of inputs[0] gives one row to insert.
  bool is_batchable = false;
  // A write that may be logged as written: see planner/replay_safety.h.
  bool is_replay_safe = false;
  // `sql` scans a distributed or plain table. An INSERT does not scan the table that it writes.
  bool scans_shard_tables = false;
  uint32_t global_index_id = 0;  // The global index whose entries `sql` scans, or 0.
  std::vector<TableScan> scans;
  // The rows whose absence a write's unique indexes check.
  std::vector<TableScan> unique_checks;
  // The foreign keys that a write treats as deferred, until the end of its statement.
  std::vector<uint32_t> postponed_constraint_ids;
  // The reference tables that `sql` names. Foreign key triggers may read others.
  std::vector<TableId> reference_table_ids;
  ColumnMask reference_column_mask = kRowSetMask;  // What it reads of any of them.

  bool IsWrite() const { return written_table_id != 0; }
  bool RunsUserCode() const { return routine_id >= user_routine::kStableFunction; }
  bool TakesLocks() const { return IsWrite() || locks_rows; }
  bool ScansLockedRows() const { return scans_shard_tables && TakesLocks(); }
  // Its plan cannot restart after it.
  bool HasIrreversibleEffects() const {
    return route == Route::kRoutine || route == Route::kReferenceWrite;
  }
  bool RunsOnShards() const { return route >= Route::kKeys && route <= Route::kPartitionedInput; }
};

struct ResultColumn {
  std::string name;
  types::Type type;
  // The origin of a plain column reference, or zeros.
  TableId table_id = 0;
  uint32_t column_id = 0;
};

// What a statement does to a table, for locks and privileges.
struct TableAccess {
  TableId table_id = 0;
  bool needs_select = false;
  bool needs_insert = false;
  bool needs_update = false;
  bool needs_delete = false;
};

// The SELECT privilege on a view, on a sequence, or on a table that is read through a view.
struct SelectCheck {
  auto operator<=>(const SelectCheck&) const = default;

  uint32_t relation_id = 0;
  uint32_t role_id = 0;  // The owner of the enclosing view, or 0 for the current role.
};

// A table that a query reads with FOR UPDATE or one of its variants.
struct LockedScan {
  TableId table_id = 0;
  std::map<uint32_t, size_t> result_indexes;  // Of the columns that the query returns, by id.
};

// A superset of the existing rows of one table that a statement updates or deletes.
struct RowChange {
  TableId table_id = 0;
  // By column id: constants or parameters, of which each such row had one.
  std::map<uint32_t, std::vector<KeySource>> values;
  bool is_counted = false;  // There are no such rows if the count in the command tag is 0.
};

// A time zone whose rules a unique index stores: see index_zones.h.
struct IndexZone {
  std::string index_name;
  std::string zone_name;
  std::string expression_sql;
};

enum class Command { kSelect, kInsert, kUpdate, kDelete, kMerge, kExplain };

// A string literal that was converted to an enum or to an array of enums.
struct EnumLiteral {
  types::Oid type = 0;
  types::Value value;
};

// When PostgreSQL makes a query's calls of nextval and of routines.
enum class CallOrder {
  kAtOnce,  // Before its first row.
  // For each row in turn. The steps from the first call on return at most one row for each input
  // row of that call, and may run on any part of these.
  kPerRow,
  kIrregular,  // Between its rows in another way.
};

// A write that a statement names, of a table that has triggers.
struct TriggerEvent {
  TableId table_id = 0;
  uint32_t event = 0;  // A catalog::TriggerFlag.
  std::vector<uint32_t> assigned_column_ids;
};

// The functions and triggers of a statement.
struct UserCode {
  // Whether some of it is not inlined, and so runs statements nested in this one.
  bool is_run = false;
  std::set<uint32_t> function_ids;       // Each needs the EXECUTE privilege.
  std::set<uint32_t> view_function_ids;  // Those that the text of a new view names.
  std::vector<TriggerEvent> trigger_events;
  std::set<TableId> captured_table_ids;  // Triggers need their changed rows.
};

struct Analysis;
struct IndexMaintenance;

struct Plan {
  Command command = Command::kSelect;
  // For EXPLAIN ANALYZE, whose session runs this instead of `steps`.
  std::shared_ptr<const Analysis> analysis;
  std::vector<types::Type> parameter_types;
  // Whether the client gets rows (RowDescription and not NoData). They are the rows of the last
  // step, cut to result_columns.size() columns: the step may return more.
  bool returns_rows = false;
  std::vector<ResultColumn> result_columns;
  std::vector<TableAccess> tables;  // Sorted by table_id.
  // The sequences that need a privilege: all that are used other than for an identity column.
  std::vector<uint32_t> checked_sequence_ids;
  // Each run converts a literal whose value depends on the time or the time zone.
  bool has_unconverted_literals = false;
  std::map<int, EnumLiteral> enum_literals;  // By their locations in the syntax tree.
  // Set for a SELECT.
  CallOrder call_order = CallOrder::kAtOnce;
  // The parameters on which its rows may depend. An empty name stands for any.
  std::set<std::string> setting_names;
  std::vector<LockedScan> locked_scans;  // With writes: only those of foreign key checks.
  std::vector<RowChange> row_changes;
  std::vector<IndexZone> index_zones;
  std::set<uint32_t> named_schema_ids;  // They need the privilege USAGE.
  std::vector<SelectCheck> select_checks;
  UserCode user_code;
  // The global indexes whose entries the steps' changed rows may affect.
  std::vector<std::shared_ptr<const IndexMaintenance>> index_maintenance;
  // The last two steps read one entry of a unique global index and then only that entry's row, so
  // a result or a change proves that the entry was current. See plan_run_global_indexes.cc.
  bool is_unique_lookup = false;
  // Its result or its writes may contain the OID of a schema object.
  bool reads_object_ids = false;
  // Set if the steps may evaluate calls for rows beyond a sorted LIMIT. This plan does not, but
  // moves more rows, so it runs only after such an evaluation may have failed. It has the same
  // parameters. It replaces a plan that could not restart by then.
  std::shared_ptr<const Plan> fallback;
  // Run in order, as one atomic statement. Never empty.
  std::vector<Step> steps;
  // The write step whose changed rows, summed over its shards, are the count in the command tag.
  // Without it the count is the number of rows returned. MERGE also counts its other writes.
  std::optional<size_t> counted_step;
};

}  // namespace kintsugi::sql
