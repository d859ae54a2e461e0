#pragma once

#include <functional>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "common/ids.h"
#include "common/shard_lock.h"
#include "sql/plan.h"
#include "sql/tree/expression.h"

namespace kintsugi::catalog {
class Table;
}  // namespace kintsugi::catalog

// Relational operators. The binder builds them and the planner rewrites them in place.
namespace kintsugi::sql {

struct Definition {
  VariableId variable = 0;
  ExpressionPtr expression;
};

struct OrderKey {
  ExpressionPtr expression;
  SortOrder order;
};

// One or more values of a distribution column.
struct ShardKey {
  ExpressionPtr value;
  bool is_array = false;
  // If set, `value` is a variable of this gather, and each of its rows gives a key.
  RelationPtr rows;
  // `rows` is the only input of a step that locks rows, and may be too large for a list of keys.
  bool partitions_rows = false;
  // The IN or = ANY condition that lists the key, if any.
  ExpressionPtr list_condition;
};

// Where a relation can be evaluated by one SQLite statement.
struct Location {
  enum class Kind {
    kAnywhere,  // It reads only reference tables and inputs.
    kShards,    // Its rows are the concatenation of its rows on the shards that own `keys`.
    kNowhere,   // Some part of it must become a step of its own.
  };
  Kind kind = Kind::kAnywhere;

  bool needs_coordinator = false;  // It calls a host function.
  bool may_differ = false;         // Two evaluations may give different rows.
  bool is_large = false;           // It reads an input that should not be sent to shards.

  ColocationId colocation_id = 0;
  types::Type key_type;
  bool is_plain = false;
  std::vector<ShardKey> keys;      // Empty means all shards.
  bool is_pinned = false;          // On any but its one shard it would return spurious rows.
  bool has_locking_query = false;  // It must run on its one shard even if nothing uses its rows.
  // Variables whose value, if not NULL, is the key of the row's shard. The mapped value is false if
  // an outer join makes the variable NULL on other shards than that of the NULL key.
  std::map<VariableId, bool> key_variables;

  bool IsSingleShard() const {
    return kind == Kind::kShards &&
           (is_plain || (keys.size() == 1 && !keys[0].is_array && keys[0].rows == nullptr));
  }
};

struct ConflictClause {
  // The SQLite text of the arbiter index's keys and predicate. No keys means any index.
  std::vector<std::string> keys;
  std::vector<types::Oid> key_types;
  std::string predicate;
  uint32_t index_id = 0;  // The arbiter, or 0 for any index.
  // The global arbiters whose entries the source has read. See bind_global_conflicts.cc.
  std::vector<uint32_t> resolved_index_ids;
  // DO UPDATE has assignments. Its expressions read these, which parallel the table's columns.
  std::vector<VariableId> existing_variables;
  std::vector<VariableId> excluded_variables;
  std::vector<std::pair<uint32_t, ExpressionPtr>> assignments;  // By column id.
  ExpressionPtr condition;
};

struct WriteAction {
  Command command = Command::kInsert;
  // The source's variable for each column of an INSERT and each assigned column of an UPDATE.
  std::map<uint32_t, VariableId> values;
  // UPDATE and DELETE: the variables of the source's scan of the written table.
  std::vector<VariableId> target_variables;
  std::optional<ConflictClause> conflict;
  bool is_read = false;      // It has a RETURNING clause, or the planner needs one.
  bool is_counted = false;   // It is the statement itself, and not a WITH query.
  bool keeps_order = false;  // The order of its returned rows shows in the statement's result.
  std::string sql_prefix;    // Names the foreign keys whose checks it postpones.
  std::vector<uint32_t> postponed_constraint_ids;  // See Step.
  // Queries that check, after the last write, the foreign keys that earlier writes postponed.
  std::vector<RelationPtr> final_checks;
  // The tables that its referential actions may change, by id.
  std::vector<const catalog::Table*> cascade_targets;

  // Set by the planner. Unless rows of the source are split over the shards by
  // `partition_variable`, the write runs with its whole source at `location`.
  Location location;
  RelationPtr partitioned_rows;
  VariableId partition_variable = 0;
  bool may_meet_written_row = false;  // ON CONFLICT DO UPDATE with several proposed rows.
  // If not 0, the last variable of the write: the number of earlier proposed rows with the same
  // distribution key for which the condition of DO UPDATE did not hold.
  VariableId skipped_count_variable = 0;
};

struct CommonTable {
  RelationPtr body;
  std::vector<VariableId> outputs;
  size_t reference_count = 0;
  uint64_t weight = 0;  // Of the body.
  uint32_t depth = 0;
  std::optional<bool> is_declared_materialized;
  // Set by the planner. Its only reference reads it once, and may stop before the last row.
  bool is_streamed = false;
};

struct Relation {
  enum class Kind {
    // `variables` are the columns of `table`, followed by the rowid.
    kTable,
    // `variables` are the columns of `source`.
    kInput,
    // `variables` are the columns of `rows`. One row of no columns stands for an absent FROM.
    kValues,
    // `variables` are the columns of the set-returning call `function`, and the ordinality.
    kFunction,
    // `variables` are the outputs of `common_table`.
    kCommonTable,
    // `variables` are the rows of the previous iteration of the recursive union `recursion_id`.
    kWorkTable,
    // The child's rows that satisfy `conditions`.
    kFilter,
    // The child's variables and `definitions`.
    kCompute,
    kWindow,
    // `keys` and `definitions`, per group. A key that is a variable of the child keeps its id.
    kAggregate,
    // The child's rows sorted by `order_keys`, and cut by `limit` and `offset`.
    kOrder,
    // A child may refer to the variables of preceding children, except in a full join.
    kInnerJoin,
    kLeftJoin,
    kFullJoin,
    // `variables` correspond to `child_outputs` of each child.
    kUnion,
    kIntersect,
    kExcept,
    kRecursiveUnion,
    // The remaining kinds are steps of the plan, which their parents read as inputs.
    // The child's rows.
    kGather,
    // The child's variables and `variables`, the next values of the sequence `object_id`. With
    // `child_outputs`, only a row in which that variable is true draws them.
    kSequence,
    // The child's variables and `variables`, the result of the routine `object_id` on the child's
    // variables child_outputs[0]. With `limit`, the rows end after that many true results.
    kRoutine,
    // Applies `write` to `table` for each row of the child. `variables` are as for kTable, and hold
    // the written rows.
    kWrite,
  };

  Kind kind = Kind::kValues;
  std::vector<RelationPtr> children;
  std::vector<VariableId> variables;

  const catalog::Table* table = nullptr;
  bool is_locked = false;    // The scan reads the latest rows, in a step that takes locks.
  LockModes lock_modes = 0;  // For each row of such a scan.
  bool fails_if_locked = false;
  bool skips_locked_rows = false;
  bool is_lock_filter =
      false;  // Its conditions may be tested only on the rows that its child returns.
  // The top of a query with a locking clause. No operator above it reduces the locked rows, except
  // for a pushed condition and a LIMIT without ORDER BY.
  bool ends_locking_query = false;
  bool is_read_first = false;       // Another part of the statement writes the table.
  bool is_inner_loop = false;       // A join must return its rows in order for each preceding row.
  bool is_select_item = false;      // A routine that a select list calls, and not FROM.
  bool is_in_common_table = false;  // A routine into whose WITH query no condition may move.
  bool awaits_transaction_lock = false;  // See SystemFunction.
  // For a call of a select list. If set, a condition moves below it only if it reads just these.
  std::optional<VariableSet> filterable_variables;
  RowSource source;
  std::vector<ExpressionList> rows;
  ExpressionPtr function;
  std::shared_ptr<CommonTable> common_table;
  // A variable without a value that a recursive union defines and its work table refers to.
  VariableId recursion_id = 0;
  ExpressionList conditions;
  std::vector<Definition> keys;
  size_t dependent_key_count = 0;  // The last keys, which the other keys determine.
  std::vector<Definition> definitions;
  std::vector<OrderKey> order_keys;
  ExpressionPtr limit;
  ExpressionPtr offset;
  bool keeps_offset_rows = false;  // Returns the first `offset` + `limit` rows.
  std::vector<std::vector<VariableId>> child_outputs;
  bool keeps_duplicates = false;
  uint32_t object_id = 0;
  std::optional<WriteAction> write;

  // Set by the planner.
  bool is_located = false;
  Location location;
  bool is_pruned = false;
  VariableSet used_variables;  // Those of its variables that its parents read.

  bool IsStep() const { return kind >= Kind::kGather; }
};

RelationPtr MakeRelation(Relation relation);
RelationPtr MakeEmptyRow();
bool IsEmptyRow(const Relation& relation);
// These return `child` if the list is empty.
RelationPtr MakeFilter(RelationPtr child, ExpressionList conditions);
RelationPtr MakeCompute(RelationPtr child, std::vector<Definition> definitions);
RelationPtr MakeJoin(Relation::Kind kind, RelationPtr left, RelationPtr right,
                     ExpressionList conditions);
// Moves the content of `relation` into a new node, which becomes its only child.
void InsertParent(Relation::Kind kind, Relation* relation);

// Every expression of this operator, without those of its children.
std::vector<ExpressionPtr*> GetExpressionSlots(Relation* relation);
std::vector<const Expression*> GetExpressions(const Relation& relation);
// The subquery nodes in those expressions.
std::vector<const Expression*> GetSubqueries(const Relation& relation);
// The children, and the relations of the subqueries and of the common table.
std::vector<Relation*> GetOperands(const Relation& relation);

// Whether `predicate` holds for `relation` or any operand below it. Does not look below a step
// unless `enters_steps` is set.
bool ContainsRelation(const Relation& relation,
                      const std::function<bool(const Relation&)>& predicate,
                      bool enters_steps = false);

// `root` and every operand below it, each once, parents first.
std::vector<Relation*> ListRelations(Relation* root);

// The variables that a parent may read.
VariableSet GetOutputVariables(const Relation& relation);
// The variables that are read but not defined inside: references to outer queries.
VariableSet GetFreeVariables(const Relation& relation);
VariableSet GetFreeVariables(const Expression& expression);
// Returns `expression` with each variable replaced by its image under `map`, which must keep its
// own images. The relations of subqueries are rewritten in place.
ExpressionPtr MapVariables(const ExpressionPtr& expression,
                           const std::function<ExpressionPtr(const ExpressionPtr&)>& map);
// Whether `expression` reads a variable that `definitions` define.
bool ReadsAny(const Expression& expression, const std::vector<Definition>& definitions);
// Several gathers of one child are the same rows.
const Relation& GetRowsIdentity(const Relation& relation);
bool IsCorrelated(const Relation& relation);
bool IsVolatile(const Relation& relation);
bool IsVolatile(const Expression& expression);
// Whether two evaluations on the same data may differ if they meet rows in different orders.
bool DependsOnRowOrder(const Relation& relation);
// Whether the body is evaluated as written, apart from the queries that refer to it.
bool IsMaterialized(const CommonTable& table);
// Whether the relation provably has at most one row.
bool HasAtMostOneRow(const Relation& relation);
uint64_t GetWeight(const Relation& relation);
uint32_t GetDepth(const Relation& relation);

bool Includes(const VariableSet& set, const VariableSet& subset);
bool Intersects(const VariableSet& left, const VariableSet& right);

// Whether the executor can supply the expression's value without SQLite.
bool IsDirectValue(const Expression& expression);
// Whether the relation is several rows of direct values, and can therefore be an input of a step.
bool IsDirectRowList(const Relation& relation);

}  // namespace kintsugi::sql
