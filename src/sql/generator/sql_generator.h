#pragma once

#include <map>
#include <string>
#include <vector>

#include "catalog/catalog.h"
#include "common/status.h"
#include "sql/tree/statement_context.h"

namespace kintsugi::sql {

// What generated SQL takes from outside.
class SqlEnvironment {
 public:
  struct Input {
    size_t number = 0;  // 1-based.
    std::vector<VariableId> columns;
    // Unless 0, the first of the parameters that hold the deferred error of the input's step.
    size_t error_parameter = 0;
  };

  virtual ~SqlEnvironment() = default;
  // Returns the 1-based number of the SQLite parameter that holds `value`.
  virtual Result<size_t> AddParameter(const ExpressionPtr& value) = 0;
  // Like Input::error_parameter, for the step that evaluates `value`.
  virtual size_t AddErrorParameters(const ExpressionPtr& /*value*/) { return 0; }
  virtual bool IsInput(const Relation& relation) const = 0;
  virtual Result<Input> AddInput(const Relation& relation) = 0;
  // For an input that the statement may never read.
  virtual Result<Input> AddConditionalInput(const Relation& relation) { return AddInput(relation); }
  virtual void AddScan(const Relation& scan) = 0;
  // Returns a condition that is true for the same rows as `condition`.
  virtual ExpressionPtr SimplifyCondition(const ExpressionPtr& condition) { return condition; }
};

// Generates one SQLite statement or expression. Use each instance once.
//
// Operators are merged into one SELECT as long as SQL's clause order allows. Then the SELECT
// becomes an entry of the WITH clause, which keeps the text flat: SQLite's parser has a small
// stack.
class SqlGenerator {
 public:
  // `environment` may be null for an expression without parameters and subqueries.
  SqlGenerator(StatementContext* context, SqlEnvironment* environment)
      : context_(context), environment_(environment) {}

  void set_is_index_definition(bool value) { is_index_definition_ = value; }
  // Makes each scan call kintsugi_check_work(), so that a write can stop without an interrupt.
  void set_checks_work(bool value) { checks_work_ = value; }
  // Limits the scan that defines `key` to the values in the input `input_number`.
  void RestrictScan(VariableId key, size_t input_number) {
    restricted_key_ = key;
    key_input_number_ = input_number;
  }

  // A query for no columns returns one column.
  Result<std::string> GenerateQuery(const Relation& relation,
                                    const std::vector<VariableId>& columns);
  // `columns` are the variables of `write` to return, or 0 for NULL.
  Result<std::string> GenerateWrite(const Relation& write, const std::vector<VariableId>& columns);
  Result<std::string> GenerateExpression(const ExpressionPtr& expression,
                                         const std::map<VariableId, std::string>& columns);

 private:
  // The text of a variable in the SELECT that is being built.
  struct Binding {
    std::string sql;
    bool is_not_null = false;
    const Relation* scan = nullptr;  // Set for a table's column.
    uint64_t weight = 1;  // Bounds the size of the expression after SQLite has merged subqueries.
    bool has_correlated_subquery = false;  // Also after that merge.
  };

  // A SELECT without its select list.
  struct Block {
    std::string from;
    std::vector<std::string> conditions;
    std::string group_by;
    std::string order_by;
    std::string limit;
    size_t table_count = 0;
    const Relation* scan = nullptr;  // Set if `from` is that scan alone.
    bool is_grouped = false;
    bool is_closed = false;     // Its variables may be used only in its own select list.
    bool has_computed = false;  // Some variables are expressions and not columns.
    bool is_expensive = false;  // Some of those should not be repeated.
    bool is_volatile = false;   // Some of those must not be repeated.
    bool has_work_table = false;

    bool IsOrdered() const { return !order_by.empty() || !limit.empty(); }
    // If SQLite merged such a block, it would evaluate the parent's select list before the sort.
    bool KeepsFirstRows() const { return !order_by.empty() && !limit.empty(); }
  };

  // How the value of a boolean expression is used.
  enum class Usage {
    kValue,
    kJump,    // SQLite evaluates AND and OR lazily only here.
    kFilter,  // Like kJump, and NULL is as good as false.
  };

  // generate_relation.cc
  Block Build(const Relation& relation);
  Block BuildOperator(const Relation& relation);
  // Builds a block to which any clause can be added.
  Block BuildOpen(const Relation& relation);
  // Builds a block whose select list can be `columns`.
  Block BuildSelect(const Relation& relation, const std::vector<VariableId>& columns);
  Block BuildScan(const Relation& scan);
  Block BuildInput(const Relation& relation);
  Block BuildValues(const Relation& values);
  Block BuildCommonTable(const Relation& reference);
  Block BuildCompute(const Relation& compute);
  Block BuildAggregation(const Relation& relation);
  Block BuildOrder(const Relation& order);
  // These take a block with ORDER BY and LIMIT, and return a scan of its rows in that order.
  Block WrapMergeSort(Block block, const VariableSet& variables);
  Block WrapAdaptiveSort(const Block& block, const Relation& order);
  Block BuildSetOperation(const Relation& operation);
  void AddComputed(VariableId variable, const ExpressionPtr& expression, Block* block);
  std::string RenderRowCount(const ExpressionPtr& count, bool is_limit);
  // Binds columns[i] to the column c<i + 1> of `table`, and returns a scan of it.
  Block BindColumns(const std::string& table, const std::vector<VariableId>& columns);
  // Chooses a name if `name` is empty. Returns the name. Replay tells an entry from a trigger by
  // the form w<number>: see storage/execution/sqlite_connection.cc.
  std::string AddWithEntry(const std::string& select, size_t column_count, std::string name = "",
                           std::string_view materialization = "");
  // Runs `add_entry` on the statement's own WITH clause, which every subquery can see.
  std::string AddStatementEntry(const std::function<std::string()>& add_entry);
  // Turns `block` into an entry of the WITH clause, and returns a scan of that entry.
  Block Wrap(const Block& block, const VariableSet& variables);
  // Keeps SQLite from merging a subquery into its parent, which MATERIALIZED does not.
  static void AddFence(std::string* limit);
  std::string RenderSelect(const Block& block, const std::vector<std::string>& columns);
  std::string RenderSelect(const Relation& relation, const std::vector<VariableId>& columns);
  // Runs `render_select` with a WITH clause and bindings of its own.
  std::string RenderSubquery(const std::function<std::string()>& render_select);
  // The same for the subquery `rows`, which runs for each outer row if it is volatile.
  std::string RenderSubquery(const Relation& rows,
                             const std::function<std::string()>& render_select);
  std::string RenderWithClause() const;
  std::vector<std::string> GetTexts(const std::vector<VariableId>& variables);

  // generate_hash_aggregation.cc
  bool ShouldAggregateByHash(const Relation& relation) const;
  Block BuildHashAggregation(const Relation& relation);

  // generate_condition.cc
  Block BuildFilter(const Relation& filter);
  Block BuildLockFilter(const Relation& filter);
  void JoinSubqueryRows(const Expression& membership, Block* block);
  void AddConditions(const ExpressionList& conditions, std::vector<std::string>* texts);
  // Adds the conditions of `relation` for which IsSamplingCondition() holds.
  void AddSamplingConditions(const Relation& relation, Block* block);
  std::string RenderInSubquery(const Expression& expression, Usage usage);
  std::string RenderRowLookup(const Expression& membership, const std::vector<std::string>& row);
  bool HasCorrelatedSubquery(const Expression& expression) const;

  // generate_search.cc
  // `block` is that of the filter's child.
  void JoinSearchResults(const Relation& filter, Block* block);
  // Returns "" if the inverted `index` serves no condition of `filter`.
  std::string RenderTokenQuery(const Relation& filter, const catalog::Index& index);
  bool ImpliesPredicate(const Relation& filter, const catalog::Expression& predicate);
  std::string RenderAsIndexDefinition(const ExpressionPtr& expression);

  // generate_join.cc
  Block BuildInnerJoin(const Relation& join);
  Block BuildLeftJoin(const Relation& left, const Relation& right, ExpressionList conditions);
  Block BuildFullJoin(const Relation& join);
  Block BuildJoinOperand(const Relation& operand, const VariableSet& preceding_variables,
                         bool needs_index, ExpressionList* join_conditions);
  // Like BuildOpen, for an operand of a join that may be its outer loop.
  Block BuildLoop(const Relation& operand);
  Block BuildRepeatedSearch(const Relation& filter);
  Block BuildLateral(const Relation& relation);
  // Materializes `relation`, so that SQLite can index it. Rewrites the equalities of
  // `join_conditions` to compare the materialized keys.
  Block BuildTemporaryIndex(const Relation& relation, ExpressionList* join_conditions);

  // generate_expression.cc
  std::string Render(const ExpressionPtr& expression, Usage usage = Usage::kValue);
  std::string RenderNode(const ExpressionPtr& expression, Usage usage);
  std::vector<std::string> RenderList(const ExpressionList& expressions, size_t first = 0);
  // With the collation that comparisons of the type need.
  std::string RenderCollated(const ExpressionPtr& expression);
  std::string RenderSortTerm(const ExpressionPtr& expression, SortOrder order);
  // Returns `sql`, the text of `key`, in a form that is safe to sort by: see added_columns.h.
  std::string HideAddedColumn(const Expression& key, const std::string& sql);
  std::string RenderParameter(const ExpressionPtr& expression);
  types::ResolvedCall SelectRevision(const Expression& call);
  std::string RenderCall(const ExpressionPtr& expression);
  std::string RenderCast(const Expression& cast);
  std::string RenderLogical(const ExpressionPtr& expression, Usage usage);
  std::string RenderCase(const Expression& expression);
  std::string RenderCoalesce(const Expression& expression);
  std::string RenderArrayComparison(const Expression& expression, Usage usage);
  // Returns a SELECT of at most one row, which fails if `rows` has more.
  std::string RenderOnlyRow(const Relation& rows, const std::vector<VariableId>& columns);
  std::string RenderRowField(const Expression& field);
  std::string RenderAggregate(const Expression& call);
  bool LacksCollation(const Expression& operand) const;
  bool MayMatchIndexDefinition(const Expression& expression) const;

  // generate_write.cc
  std::string RenderInsert(const Relation& write);
  std::string RenderUpdateOrDelete(const Relation& write);

  // generate_upsert.cc
  std::string RenderConflictClause(const Relation& write);

  void Fail(const Status& status);
  Result<std::string> Finish(std::string sql) const;

  StatementContext* const context_;
  SqlEnvironment* const environment_;
  Status status_;
  const Relation* root_ = nullptr;           // Null for an expression.
  std::optional<bool> may_search_key_list_;  // MaySearchKeyList(*root_), once it is needed.
  const WriteAction* write_ = nullptr;
  std::map<VariableId, Binding> bindings_;
  // The WITH entries of the statement, then those of each subquery that is being generated.
  std::vector<std::vector<std::string>> with_entries_{1};
  std::map<const CommonTable*, std::string> common_table_names_;
  std::map<VariableId, std::string> work_table_names_;
  // By the subquery and the texts of the outer variables that it reads.
  std::map<std::pair<const Relation*, std::vector<std::string>>, std::string> row_subquery_texts_;
  std::map<VariableId, ExpressionPtr> column_constants_;  // See FindColumnConstants().
  VariableSet fixed_variables_;  // Columns of scans that return at most one row in the statement.
  std::set<const Relation*> planned_relations_;  // A parent has chosen their access path.
  // In a volatile, correlated subquery: a condition that is always true and reads the outer row.
  std::string correlation_test_;
  size_t name_count_ = 0;
  size_t operator_count_ = 0;
  size_t conditional_depth_ = 0;  // The enclosing constructs that may skip the current operator.
  bool is_in_condition_ = false;
  bool inlines_literals_ = false;
  bool is_index_definition_ = false;
  bool has_adaptive_sort_ = false;
  bool checks_work_ = false;
  VariableId restricted_key_ = 0;
  size_t key_input_number_ = 0;
};

// Appends the COLLATE that comparisons of `type` need.
std::string AddCollation(const std::string& sql, types::Oid type);
// Joins operands with AND or OR, within SQLite's limit on the depth of an expression.
std::string JoinOperands(std::vector<std::string> operands, std::string_view keyword);
std::string RenderRaise(std::string_view sqlstate, std::string_view message);
// Returns `sql`, but for raising the deferred error in the parameters from `error_parameter` on.
std::string RenderErrorGuard(const std::string& sql, size_t error_parameter);
// Whether `condition` of the filter or join `relation` is volatile and reads none of its columns.
// It must still be tested once for each row.
bool IsSamplingCondition(const Relation& relation, const Expression& condition);
// Returns an equal expression in which SQLite's parser sees a subquery.
std::string ExposeSubquery(const std::string& sql);
// Wraps a column of RETURNING, so that ON CONFLICT DO UPDATE recognizes the row as written.
std::string RenderWrittenRowMark(const catalog::Table& table, const std::string& returned_column);
// Returns the column of RETURNING for WriteAction::skipped_count_variable.
std::string RenderSkippedCount(const catalog::Table& table);
// In GROUP BY and ORDER BY, SQLite reads an integer as the position of a result column.
std::string AvoidColumnPosition(const std::string& sql);

// SQLite 3.40 damages a temporary index of one column when '' replaces an equal ' ', because both
// cells are padded to the same size. Only `bpchar` without a length can hold both.
inline bool MayDamageTemporaryIndex(types::Type type) {
  return type.oid == types::oid::kBpchar && type.typmod < 0;
}
// Returns an equal value that is safe on the right of IN.
inline std::string RenderSetMember(const std::string& sql, types::Type type) {
  return MayDamageTemporaryIndex(type) ? "rtrim(" + sql + ")" : sql;
}

}  // namespace kintsugi::sql
