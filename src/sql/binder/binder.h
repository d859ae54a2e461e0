#pragma once

#include <map>
#include <optional>
#include <set>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "catalog/catalog.h"
#include "catalog/names.h"
#include "common/status.h"
#include "sql/binder/grouping.h"
#include "sql/binder/lock_scans.h"
#include "sql/binder/scope.h"
#include "sql/binder/setting_order.h"
#include "sql/parser.h"
#include "sql/plan.h"
#include "sql/statement_template.h"
#include "sql/system_catalog.h"
#include "sql/tree/statement_context.h"

namespace kintsugi::sql {

class CitextRecorder;
class ViewRecorder;
namespace plpgsql {
struct SqlText;
struct Statement;
}  // namespace plpgsql

struct BoundQuery {
  RelationPtr relation;
  // Each is a variable of `relation`. The exception is a literal or parameter of unknown type,
  // which stays as it is until its consumer chooses the type.
  std::vector<NamedValue> outputs;
};

struct BoundStatement {
  Command command = Command::kSelect;
  BoundQuery query;  // Every output is a variable.
  bool returns_rows = true;
  RelationPtr write;                          // The main write, if any.
  std::vector<RelationPtr> modifying_tables;  // The writes of data-modifying WITH queries.
  RelationPtr merged_rows;                    // For MERGE: the step that all its writes read.
  std::vector<types::Type> parameter_types;
  std::vector<TableAccess> tables;
  std::vector<uint32_t> checked_sequence_ids;
  bool has_unconverted_literals = false;
  std::map<int, EnumLiteral> enum_literals;
  bool has_former_triggers = false;  // See RefuseFormerRules.
  std::set<uint32_t> named_schema_ids;
  catalog::NameResolver names;
  std::vector<SelectCheck> select_checks;
  const catalog::Catalog* catalog = nullptr;
};

// The name of the result column of each scalar subquery.
using SubqueryNames = std::map<const pg_query::SubLink*, std::string>;

struct BinderOptions {
  std::string_view query;
  // Both are null for a table expression.
  const catalog::Catalog* catalog = nullptr;
  const SystemCatalog* system_catalog = nullptr;
  catalog::NameResolver names;
  std::span<const types::Oid> parameter_types;
  std::span<const Literal> literals;  // Those of a statement template.
  // If set, every literal is converted at once, in this context.
  const types::EvaluationContext* literal_context = nullptr;
  ViewRecorder* view_recorder = nullptr;      // Set for the query of a new view.
  CitextRecorder* citext_recorder = nullptr;  // Set with it.
  const RoutineScope* routine_scope = nullptr;
};

// Resolves the names and types of one statement by PostgreSQL's rules, and builds its operators.
class Binder {
 public:
  Binder(const BinderOptions& options, StatementContext* context);

  Result<BoundStatement> BindStatement(const pg_query::Node& statement);
  // The outputs of the result are the columns of the COPY.
  Result<BoundStatement> BindCopyFrom(const pg_query::CopyStmt& statement);
  Result<BoundStatement> BindCopyTo(const pg_query::CopyStmt& statement);

  Result<ExpressionPtr> BindExpression(const pg_query::Node& node, const Clause& clause);
  Result<ExpressionPtr> BindCondition(const pg_query::Node& node, const Clause& clause);
  // Converts `value` for storage in a column. `description` is "expression" or the like.
  Result<ExpressionPtr> CoerceToColumn(ExpressionPtr value, std::string_view column_name,
                                       types::Type type, std::string_view description);
  // Gives a literal or parameter of unknown type the type text.
  Result<ExpressionPtr> ResolveUnknown(ExpressionPtr value);

  Status CheckTriggerCondition(const catalog::Table& table, const pg_query::Node& node);

  // The template's literals that became constants.
  const std::set<size_t>& bound_literals() const { return bound_literals_; }

 private:
  struct FromItem {
    RelationPtr relation;
    std::vector<ScopeItem> items;  // The last one has all the columns.
  };
  struct WholeRow {
    ExpressionPtr text;      // As JSON.
    ExpressionPtr presence;  // False where an outer join added the row. Null if none can.
  };
  // The step calls of one query.
  struct StepCallList {
    std::vector<StepCall> calls;
    bool has_many_rows = false;
  };
  // How the sequence calls in an expression's subqueries depend on those of its own query.
  struct SubqueryOrder {
    bool uses_sequence = false;
    bool follows_call = false;   // One of them must run after a call of the query,
    bool precedes_call = false;  // or before one.
  };
  struct InlinedCall {
    const catalog::Function* function = nullptr;
    ExpressionList arguments;
    ExpressionPtr value;
  };
  struct MergeInput;
  struct SelectClauses;
  struct WriteTarget;
  struct TriggeredRow;

  // binder.cc
  Result<BoundQuery> BindQuery(const pg_query::Node& node, Scope* outer);
  Result<BoundStatement> FinishStatement(BoundStatement statement);

  Status AddLocation(const Status& status, int location) const;
  template <typename T>
  Result<T> AddLocation(Result<T> result, int location) const {
    if (result.ok()) return result;
    return AddLocation(result.status(), location);
  }
  Result<const catalog::Table*> FindUserTable(const pg_query::RangeVar& name);
  // These return the id of a user's relation, or 0.
  catalog::ObjectId FindRelationId(const pg_query::RangeVar& name);
  // `text` is the input of regclass.
  Result<catalog::ObjectId> FindRelationId(std::string_view text);
  void RecordSchemaUse(std::string_view schema_name);
  const SystemRelation* FindSystemRelation(const pg_query::RangeVar& name) const;
  TableAccess& GetAccess(TableId table_id);
  Status RecordColumnRead(const Expression& value);
  // Bind SQL text of the system catalog.
  Result<BoundQuery> BindSystemQuery(const std::string& text, const ExpressionList& arguments);
  Result<ExpressionPtr> BindSystemExpression(std::string_view text,
                                             const ExpressionList& arguments);

  // equal_subqueries.cc
  // Calls `bind`, which binds `node`: a subquery, or the comparison of a row with one.
  Result<ExpressionPtr> BindComparableSubquery(const google::protobuf::Message& node,
                                               const Clause& clause,
                                               const std::function<Result<ExpressionPtr>()>& bind);
  // Makes `value` equal to that of each other call of `function` with equal arguments.
  void RecordInlinedSubquery(const catalog::Function& function, const ExpressionList& arguments,
                             const ExpressionPtr& value);

  // bind_coercion.cc
  // Requires that the cast exists. A `type` without a modifier keeps the value's modifier.
  Result<ExpressionPtr> Coerce(ExpressionPtr value, types::Type type,
                               types::CoercionContext coercion = types::CoercionContext::kImplicit);
  Result<ExpressionPtr> CoerceUnknown(ExpressionPtr value, types::Oid type);
  // `cast` converts a constant of unknown type.
  Result<ExpressionPtr> ConvertLiteral(const ExpressionPtr& cast);
  Result<ExpressionPtr> CoerceExplicitly(ExpressionPtr value, types::Type type);
  Result<ExpressionPtr> CoerceArgument(ExpressionPtr value, types::Oid type,
                                       std::string_view construct);
  Result<types::Type> CoerceToCommonType(const std::vector<ExpressionPtr*>& values,
                                         std::string_view construct);
  Result<types::Type> CoerceToCommonType(ExpressionList* values, std::string_view construct);
  Status CoerceArguments(const types::ResolvedCall& call, ExpressionList* arguments);
  // Resolves an unknown type, and requires equality and ordering operators.
  Result<ExpressionPtr> CoerceToComparable(ExpressionPtr value, std::string_view operator_kind);
  // Makes each of `values` a variable of `*relation`.
  void MaterializeValues(const std::vector<ExpressionPtr*>& values, RelationPtr* relation);
  Result<BoundQuery> ResolveOutputs(Result<BoundQuery> query);

  // bind_expression.cc
  Result<ExpressionPtr> BindNode(const pg_query::Node& node, const Clause& clause);
  Result<ExpressionList> BindList(const NodeList& nodes, const Clause& clause);
  Result<ExpressionPtr> BindConstant(const pg_query::A_Const& node);
  void MatchLiteral(int location, std::string_view text, Expression* constant);
  Result<ExpressionPtr> BindParameter(const pg_query::ParamRef& node, const Clause& clause);
  Result<ExpressionPtr> BindColumn(const pg_query::ColumnRef& node, const Clause& clause);
  Result<const ScopeItem*> FindQualifiedItem(const pg_query::ColumnRef& node, const Scope& scope);
  Result<ExpressionPtr> BindCast(const pg_query::TypeCast& node, const Clause& clause);
  Result<ExpressionPtr> BindCollation(const pg_query::CollateClause& node, const Clause& clause);
  Result<ExpressionPtr> BindLogical(const pg_query::BoolExpr& node, const Clause& clause);
  Result<ExpressionPtr> BindNullTest(const pg_query::NullTest& node, const Clause& clause);
  Result<ExpressionPtr> BindBooleanTest(const pg_query::BooleanTest& node, const Clause& clause);
  Result<ExpressionPtr> BindCase(const pg_query::CaseExpr& node, const Clause& clause);
  Result<ExpressionPtr> BindCoalesce(const pg_query::CoalesceExpr& node, const Clause& clause);
  Result<ExpressionPtr> BindMinMax(const pg_query::MinMaxExpr& node, const Clause& clause);
  Result<ExpressionPtr> BindArray(const pg_query::A_ArrayExpr& node, const Clause& clause,
                                  std::optional<types::Oid> element_type);
  Result<ExpressionPtr> BindSubscript(const pg_query::A_Indirection& node, const Clause& clause);
  Result<ExpressionPtr> BindJsonSubscripts(ExpressionPtr value, const NodeList& subscripts,
                                           const Clause& clause);
  Result<ExpressionPtr> BindValueFunction(const pg_query::SQLValueFunction& node,
                                          const Clause& clause);

  // bind_operator.cc
  Result<ExpressionPtr> BindOperator(const pg_query::A_Expr& node, const Clause& clause);
  // Binds a row constructor's fields, or any other expression as one field.
  Result<ExpressionList> BindRow(const pg_query::Node& node, const Clause& clause);
  Result<ExpressionList> BindRowFields(const NodeList& nodes, const Clause& clause);
  // An uncorrelated subquery becomes a step if its fields could otherwise be of different rows.
  Result<BoundQuery> BindRowSubquery(const pg_query::SubLink& node, const Clause& clause);
  // The fields must be evaluated in one operator.
  Result<ExpressionList> BindSubqueryRow(const pg_query::SubLink& node, const Clause& clause);
  Result<ExpressionPtr> CompareWithSubqueryRow(std::string_view symbol, const ExpressionList& left,
                                               const pg_query::SubLink& node, const Clause& clause);
  Result<ExpressionPtr> ApplyOperator(std::string_view symbol, ExpressionList arguments);
  Result<ExpressionPtr> CompareRows(std::string_view symbol, const ExpressionList& left,
                                    const ExpressionList& right);
  Result<ExpressionPtr> BindDistinct(const pg_query::A_Expr& node, const Clause& clause);
  Result<ExpressionPtr> BindNullIf(const pg_query::A_Expr& node, const Clause& clause);
  Result<ExpressionPtr> BindIn(const pg_query::A_Expr& node, std::string_view symbol,
                               const Clause& clause);
  Result<ExpressionPtr> BindBetween(const pg_query::A_Expr& node, const Clause& clause);
  Result<ExpressionPtr> BindArrayComparison(const pg_query::A_Expr& node, std::string_view symbol,
                                            const Clause& clause);
  Result<ExpressionPtr> BindSubquery(const pg_query::SubLink& node, const Clause& clause);
  Result<ExpressionPtr> BindSubqueryComparison(const pg_query::SubLink& node, BoundQuery query,
                                               const Clause& clause);

  // bind_function.cc
  Result<ExpressionPtr> BindFunction(const pg_query::FuncCall& node, const Clause& clause);
  using OverloadResolver = decltype(&types::ResolveFunction);
  Result<ExpressionPtr> ApplyOverload(OverloadResolver resolve, std::string_view name,
                                      ExpressionList arguments);
  Result<ExpressionPtr> ApplyFunction(std::string_view name, ExpressionList arguments);
  Result<ExpressionPtr> BindOrderedSetCall(const pg_query::FuncCall& node, const std::string& name,
                                           const Clause& clause);
  Result<ExpressionPtr> BindRegistryCall(const pg_query::FuncCall& node, std::string_view name,
                                         ExpressionList arguments, const Clause& clause);
  Result<ExpressionPtr> BindAggregate(const pg_query::FuncCall& node, Expression call,
                                      const Clause& clause);
  Result<OrderKey> BindOrderKey(const pg_query::SortBy& node, ExpressionPtr value);
  // Returns the variable of `call` in `*definitions`, where it is added unless it is present.
  ExpressionPtr DeferCall(ExpressionPtr call, std::vector<Definition>* definitions);

  // bind_generated_columns.cc
  // `row` has a value for each of the table's columns.
  Result<ExpressionPtr> BindGeneratedValue(const catalog::Table& table,
                                           const catalog::Column& column,
                                           const ExpressionList& row);
  // Adds the generated columns that depend on `*assignments`. An INSERT has no `old_variables`.
  Status AssignGeneratedColumns(const catalog::Table& table,
                                std::span<const VariableId> old_variables,
                                std::vector<std::pair<uint32_t, ExpressionPtr>>* assignments);
  Status ApplyGeneratedColumns(WriteTarget* target);

  // bind_user_types.cc
  Result<types::Type> BindTypeName(const pg_query::TypeName& node);
  // `value` has the base type of the domain `type`.
  Result<ExpressionPtr> CoerceToDomain(const ExpressionPtr& value, types::Type type);
  // Returns the name in the registry, or "" unless an installed extension has the function.
  std::string FindExtensionFunction(const pg_query::FuncCall& node);

  // bind_window.cc
  Result<ExpressionPtr> BindWindowCall(const pg_query::FuncCall& node, Expression call,
                                       const Clause& clause);
  Status BindWindow(const pg_query::WindowDef& node, const Clause& clause, Expression* call);
  Result<int64_t> BindFrameOffset(const pg_query::Node& node, Expression* call,
                                  std::string_view bound_name, const Clause& clause);

  // bind_whole_row.cc
  // The text of the result is null unless `node` refers to a whole row.
  Result<WholeRow> BindWholeRow(const pg_query::Node& node, const Clause& clause);
  Result<ExpressionPtr> BindRowPresence(const ScopeItem& item, Scope* scope);
  // Returns null unless the call takes a whole row, as in row_to_json(t).
  Result<ExpressionPtr> BindWholeRowCall(const pg_query::FuncCall& node, std::string_view name,
                                         const Clause& clause);

  // bind_expanded_array.cc
  Result<ExpressionPtr> BindExpandedArray(const ExpressionList& arguments, const Clause& clause);
  Result<ExpressionPtr> BindPairField(const Expression& pair, const NodeList& indirection);

  // bind_system_function.cc
  // Returns null if no system function matches. Otherwise `*arguments` is completed and converted.
  Result<const SystemFunction*> ResolveSystemFunction(const pg_query::FuncCall& node,
                                                      ExpressionList* arguments);
  Result<ExpressionPtr> ApplySystemFunction(const SystemFunction& function, std::string_view name,
                                            ExpressionList arguments, const Clause& clause);
  Result<ExpressionList> BindArguments(const pg_query::FuncCall& node, const Clause& clause);

  // bind_step_call.cc
  Result<ExpressionPtr> BindNextValue(const pg_query::FuncCall& node, const Clause& clause);
  Result<ExpressionPtr> DeferNextValue(uint32_t sequence_id, const Clause& clause);
  Result<ExpressionPtr> DeferRoutine(const SystemFunction& routine, std::string_view name,
                                     ExpressionList arguments, const Clause& clause);
  // Returns 0 if only the run can tell which sequence `argument` names.
  uint32_t FindSequenceId(const Expression& argument);
  // Refuses calls whose results depend on running row by row and not call by call.
  Status CheckSequenceCallOrder() const;
  SubqueryOrder FindSubqueryOrder(const Expression& value,
                                  const std::vector<StepCall>& calls) const;
  static Status MakeSubqueryOrderError();
  RelationPtr ApplyStepCalls(RelationPtr relation, const std::vector<StepCall>& calls);
  RelationPtr MakeRoutine(RelationPtr child, const SystemFunction& routine,
                          ExpressionList arguments, std::vector<VariableId> results);

  // bind_variables.cc
  void DeclareVariables(Scope* scope);
  // Returns null unless `node` means a variable.
  static Result<ExpressionPtr> BindVariable(const pg_query::ColumnRef& node, const Scope& scope);
  Result<ExpressionPtr> CoerceToVariable(ExpressionPtr value, types::Type type);
  // See RoutineScope::result_types.
  Status CoerceResult(std::span<const types::Type> types, BoundQuery* query);

  // bind_user_function.cc
  // In the order of the search path.
  std::vector<const catalog::Function*> FindUserFunctions(const std::vector<std::string>& names);
  // Like ResolveSystemFunction.
  Result<const catalog::Function*> ResolveUserFunction(const pg_query::FuncCall& node,
                                                       ExpressionList* arguments);
  // `next_value` is the result if `statements` end without RETURN, or null if that is an error.
  Result<ExpressionPtr> InlineStatements(std::span<const plpgsql::Statement> statements,
                                         ExpressionPtr next_value, types::Type type, Scope* scope);
  // These six return null if the function cannot be inlined.
  Result<ExpressionPtr> BindInlined(const catalog::Function& function,
                                    const std::function<Result<ExpressionPtr>()>& bind);
  Result<ExpressionPtr> InlineSqlBody(const catalog::Function& function,
                                      const ExpressionList& arguments);
  Result<ExpressionPtr> InlineReturn(const catalog::Function& function,
                                     const ExpressionList& arguments, bool allows_branches);
  // For a PL/pgSQL function of IF and RETURN statements that is called with columns.
  Result<ExpressionPtr> InlineForRows(const catalog::Function& function,
                                      const ExpressionList& arguments);
  // Also inlines a PL/pgSQL function that is one RETURN, since a shard cannot call it.
  Result<ExpressionPtr> InlineForShard(const catalog::Function& function,
                                       const ExpressionList& arguments);
  Result<ExpressionPtr> InlineFunction(const catalog::Function& function,
                                       const ExpressionList& arguments);
  // Turns the function's arguments into those of its routine.
  Status PrepareRoutineCall(const catalog::Function& function, const Scope& scope,
                            ExpressionList* arguments);
  Result<ExpressionPtr> ApplyUserFunction(const catalog::Function& function,
                                          ExpressionList arguments, const Clause& clause);
  Result<ScopeItem> BindUserTableFunction(const catalog::Function& function,
                                          ExpressionList arguments, const Scope& scope);
  Result<RelationPtr> BindWhere(const pg_query::Node& node, RelationPtr relation, Scope* scope);

  // bind_triggers.cc
  Result<ExpressionPtr> BindInlinedValue(const plpgsql::SqlText& text, types::Type type,
                                         Scope* scope);
  // The values that columns may have been assigned on the current path.
  using AssignedValues = std::set<std::pair<uint32_t, ExpressionPtr>>;
  Status InlineAssignments(std::span<const plpgsql::Statement> statements,
                           const ExpressionPtr& guard, const catalog::Table& table, Scope* scope,
                           AssignedValues* assigned);
  using TriggerList = std::span<const catalog::Trigger* const>;
  Result<bool> InlineTrigger(const catalog::Trigger& trigger, TriggeredRow* row);
  Result<bool> InlineTriggers(TriggerList triggers, TriggeredRow* row);
  Status CallTriggers(TriggerList triggers, TriggeredRow* row, RelationPtr* source);
  // Returns the event's BEFORE row triggers.
  std::vector<const catalog::Trigger*> RecordEvent(const catalog::Table& table,
                                                   const TriggerEvent& event);
  Status ApplyConflictTriggers(const catalog::Table& table, ConflictClause* conflict);
  Status ApplyTriggers(WriteTarget* target);
  Status RecordCascadeTriggers(const Relation& write);

  // bind_index_expressions.cc
  // `variables` parallel the table's columns. Returns null if `stored` cannot be bound.
  ExpressionPtr BindIndexExpression(const catalog::Expression& stored, const catalog::Table& table,
                                    std::span<const VariableId> variables);
  void BindIndexExpressions(const Relation& scan);

  // bind_global_conflicts.cc
  void ResolveGlobalConflicts(WriteTarget* target);

  // bind_from.cc
  // Adds the items to `scope` and joins them to `relation`, which may be null.
  Result<RelationPtr> BindFrom(const NodeList& nodes, RelationPtr relation, Scope* scope);
  // The items of `lateral` are visible only to LATERAL subqueries and to functions.
  Result<FromItem> BindFromItem(const pg_query::Node& node, Scope* lateral);
  Result<ScopeItem> BindNamedRelation(const pg_query::RangeVar& node, const Scope& scope);
  Result<ScopeItem> BindSystemRelation(const SystemRelation& relation);
  ScopeItem MakeTableItem(const catalog::Table& table, Relation::Kind kind);
  Result<FromItem> BindJoin(const pg_query::JoinExpr& node, Scope* lateral);
  Status BindUsing(const pg_query::JoinExpr& node, const std::vector<ScopeItem>& left_items,
                   const std::vector<ScopeItem>& right_items, ScopeItem* join,
                   ExpressionList* conditions);
  Result<ScopeItem> BindFunctionItem(const pg_query::RangeFunction& node, Scope* lateral);
  // Appends one item per call. The last variable of a function's relation is its ordinality.
  Status BindTableFunction(const pg_query::Node& node, Scope* lateral,
                           std::vector<ScopeItem>* functions);
  ScopeItem MakeFunctionItem(const ExpressionPtr& call, VariableId result = 0);
  // Joins the functions' rows by position. Returns the variable of the ordinality.
  VariableId ZipFunctions(const std::vector<ScopeItem>& functions, ScopeItem* result);

  // bind_view.cc
  Result<ScopeItem> BindView(const catalog::Table& view);
  Result<ScopeItem> BindSequence(const catalog::Sequence& sequence);
  void RequireSelectPrivilege(catalog::ObjectId relation_id);
  // Returns null except in the text of a new view.
  ViewRecorder* GetViewRecorder() const;

  // bind_select.cc
  Result<BoundQuery> BindSelect(const pg_query::SelectStmt& node, Scope* outer);
  Result<ScopeItem> BindValues(const NodeList& rows, Scope* outer);
  Result<std::vector<NamedValue>> BindTargets(const NodeList& nodes, const Clause& clause);
  Status ExpandStar(const pg_query::ColumnRef& node, const Scope& scope,
                    std::vector<NamedValue>* targets);
  Result<ExpressionPtr> BindTargetReference(const pg_query::Node& node, const Clause& clause,
                                            std::vector<NamedValue>* targets);
  Status BindSelectClauses(const pg_query::SelectStmt& node, Scope* scope, SelectClauses* clauses);
  Status BindDistinctClause(const pg_query::SelectStmt& node, Scope* scope, SelectClauses* clauses);
  Result<ExpressionPtr> BindRowCount(const pg_query::Node& node, std::string_view name,
                                     Scope* scope);
  Status ApplyLocking(const pg_query::SelectStmt& node, const Scope& scope);

  // bind_grouping.cc
  Status BindGroupClause(const pg_query::SelectStmt& node, Scope* scope, SelectClauses* clauses);
  // Returns the sets that one item of GROUP BY stands for, and adds their keys to `*clauses`.
  Result<std::vector<GroupingSet>> BindGroupItem(const pg_query::Node& node, Scope* scope,
                                                 SelectClauses* clauses);
  Result<ExpressionPtr> BindGroupKey(const pg_query::Node& node, Scope* scope,
                                     SelectClauses* clauses);
  Result<ExpressionPtr> BindGroupingCall(const pg_query::GroupingFunc& node, const Clause& clause);

  // build_select.cc
  Status ApplyGrouping(const pg_query::SelectStmt& node, Scope* scope, SelectClauses* clauses,
                       RelationPtr* relation);
  // With `is_result_row`, one more row follows the results of each input row, and that gets the
  // condition that excludes it.
  RelationPtr ApplySetCalls(RelationPtr relation, std::vector<Definition> calls,
                            ExpressionPtr* is_result_row = nullptr);
  RelationPtr JoinSetCalls(RelationPtr relation, const std::vector<Definition>& calls,
                           ExpressionPtr* is_result_row);
  RelationPtr KeepTies(RelationPtr relation, SelectClauses* clauses);
  RelationPtr KeepTiedInput(RelationPtr input, const Scope& scope, const SelectClauses& clauses);
  Result<RelationPtr> ApplyOrdering(RelationPtr relation, const Scope& scope,
                                    SelectClauses* clauses);

  // bind_set_operation.cc
  Result<BoundQuery> BindSetOperation(const pg_query::SelectStmt& node, Scope* outer);
  Result<BoundQuery> CombineQueries(const pg_query::SelectStmt& node, BoundQuery left,
                                    BoundQuery right);
  Status BindWith(const pg_query::WithClause& node, Scope* scope);
  Result<BoundQuery> BindRecursiveQuery(const pg_query::CommonTableExpr& node, Scope* scope,
                                        size_t entry_index);
  Result<ScopeItem> BindCommonTableReference(const CommonTableEntry& entry);

  // bind_insert.cc
  Result<BoundQuery> BindInsert(const pg_query::InsertStmt& node, Scope* outer);
  Status BindInsertValues(const pg_query::InsertStmt& node, Scope* outer, WriteTarget* target);
  Status BindInsertQuery(const pg_query::InsertStmt& node, Scope* outer, WriteTarget* target);
  Status BindMergeInsert(const pg_query::MergeWhenClause& node, Scope* scope, WriteTarget* target);
  Status BindDefaults(const Clause& clause, WriteTarget* target,
                      std::vector<Definition>* definitions);
  Status MergeDefaultDraws(WriteTarget* target);
  Status CompleteInsert(WriteTarget* target);
  Result<ExpressionPtr> BindDefault(const catalog::Column& column, const Clause& clause);
  Result<ConflictClause> BindConflict(const pg_query::OnConflictClause& node, WriteTarget* target,
                                      Scope* outer);

  // bind_arbiter.cc
  // If the index matches only for some values of parameters, `target->source` checks those.
  Result<const catalog::Index*> InferArbiter(const pg_query::InferClause& node, Scope* outer,
                                             WriteTarget* target);

  // bind_write.cc
  Result<WriteTarget> BindWriteTarget(const pg_query::RangeVar& node, Command command);
  RelationPtr JoinWrittenRows(const RelationPtr& write);
  Result<std::vector<std::pair<uint32_t, ExpressionPtr>>> BindAssignments(
      const NodeList& nodes, const catalog::Table& table, const ScopeItem& old_row,
      const Clause& clause);
  // The first column binds a subquery into `*subquery_fields`, and the others read that.
  Result<ExpressionPtr> BindRowAssignment(const pg_query::MultiAssignRef& node,
                                          const Clause& clause, ExpressionList* subquery_fields);
  // Computes `definitions`, the values of `target->action`, and the calls of `scope` that they
  // read.
  Status ComputeWrittenValues(std::vector<Definition> definitions, Scope* scope,
                              WriteTarget* target);
  // Binds SET for the rows of the first item of `scope`.
  Status BindUpdateValues(const NodeList& nodes, Scope* scope, WriteTarget* target);
  Result<BoundQuery> BindUpdate(const pg_query::UpdateStmt& node, Scope* outer);
  Result<BoundQuery> BindDelete(const pg_query::DeleteStmt& node, Scope* outer);
  Status BindWriteSource(const NodeList& from, const pg_query::Node* where, Scope* scope,
                         WriteTarget* target);
  Result<BoundQuery> FinishWrite(const NodeList& returning, Scope* scope, WriteTarget* target);

  // bind_merge.cc
  Result<BoundStatement> BindMerge(const pg_query::MergeStmt& node, Scope* outer);
  Status BindMergeInput(const pg_query::MergeStmt& node, MergeInput* input);
  Status BindMergeAction(const pg_query::MergeStmt& node, int clause_index,
                         const MergeInput& input);

  const BinderOptions options_;
  StatementContext* const context_;
  std::vector<types::Oid> parameter_types_;
  std::map<TableId, TableAccess> accesses_;
  std::set<size_t> bound_literals_;
  bool has_unconverted_literals_ = false;
  std::map<ExpressionPtr, int> string_locations_;  // Empty unless the catalog has user types.
  std::map<int, EnumLiteral> enum_literals_;
  std::vector<InlinedCall> inlined_subqueries_;  // The first of each set of equal calls.
  std::set<uint32_t> named_schema_ids_;
  std::vector<SelectCheck> select_checks_;
  std::vector<const catalog::Table*> open_views_;  // Those whose queries are being bound.
  size_t view_expansion_count_ = 0;
  std::vector<const catalog::Function*> inlined_functions_;  // Those that are being bound.
  size_t inlined_call_count_ = 0;
  std::vector<RelationPtr> view_scans_;
  VariableSet view_scan_variables_;
  ExpressionList log_count_columns_;  // Placeholders for the column log_cnt of sequences.
  // The columns of system relations by which a search would miss objects: names in pg_proc and
  // pg_operator, which lack the refused built-ins, and what identifies table and row locks.
  VariableSet unsearchable_variables_;
  std::vector<LockScan> lock_scans_;
  // The one expression that may have a composite value: a target, or the operand of a field.
  const pg_query::Node* composite_operand_ = nullptr;
  std::set<uint32_t> checked_sequence_ids_;
  std::vector<StepCallList> step_call_lists_;
  SettingOrder setting_order_;
  SubqueryNames subquery_names_;
  // Set in the ON CONFLICT clause of one row, where a shard evaluates clock_timestamp() once.
  bool is_in_single_row_conflict_ = false;
  bool is_in_generation_ = false;  // A generated column's expression is being bound.
  std::vector<RelationPtr> modifying_tables_;
  RelationPtr last_write_;
  const pg_query::WithClause* top_level_with_ = nullptr;
  size_t bound_node_count_ = 0;
  uint64_t repeated_weight_ = 0;  // Of the second and later references to common tables.
  size_t system_text_depth_ = 0;  // Above zero, locations do not refer to options_.query.
};

// These bound the time and the stack that compiling takes. `items` is a plural noun.
Status CheckListSize(size_t size, std::string_view items);
Status CheckTreeDepth(uint32_t depth);

// Shards have no catalog, so a call that needs the labels of an enum argument, or the name of a
// regclass or the like, gets them here.
void SupplyCatalogNames(types::ResolvedCall* call, ExpressionList* arguments);

// Whether `node` is * or name.*.
bool IsStar(const pg_query::Node& node);

// The name that PostgreSQL gives the result column `node`.
std::string GetResultColumnName(const pg_query::Node& node,
                                const SubqueryNames& subquery_names = {},
                                const catalog::NameResolver& names = {});

// The argument of nextval('name') or nextval('name'::regclass), if `node` is such a call.
std::optional<std::string> GetSequenceArgument(const pg_query::FuncCall& node);

}  // namespace kintsugi::sql
