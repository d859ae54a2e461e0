// Changes a column's type or name, and the expressions that use it.

#include <optional>
#include <utility>

#include "sql/ddl/edits.h"
#include "sql/ddl/generated_columns.h"
#include "sql/ddl/routines.h"
#include "sql/ddl/sqlite_text.h"
#include "sql/ddl/syntax_visitor.h"
#include "sql/ddl/table_copy.h"
#include "sql/ddl/user_types.h"
#include "types/functions.h"
#include "types/io.h"
#include "types/row.h"

namespace kintsugi::sql::ddl {
namespace {

Result<pg_query::Node> ParseEditableExpression(const std::string& source) {
  ASSIGN_OR_RETURN(const auto tree, ParseExpression(source));
  return *tree;
}

// Compiles the expressions that use `column` again, after its name or type has changed.
Status RecompileExpressions(Editor& editor, catalog::Table* table, const catalog::Column& column,
                            const std::string& old_name) {
  const auto parse_renamed = [&](const catalog::Expression& expression) -> Result<pg_query::Node> {
    ASSIGN_OR_RETURN(pg_query::Node tree, ParseEditableExpression(expression.source()));
    VisitSyntax<pg_query::ColumnRef>(&tree, [&](pg_query::ColumnRef& reference) {
      pg_query::Node& field = *reference.mutable_fields()->rbegin();
      if (field.string().sval() == old_name) field.mutable_string()->set_sval(column.name());
    });
    return tree;
  };
  for (catalog::Column& other : *table->mutable_columns()) {
    if (!other.has_generation() ||
        (other.id() != column.id() && !Contains(other.generation().column_ids(), column.id())))
      continue;
    ASSIGN_OR_RETURN(const pg_query::Node tree, parse_renamed(other.generation()));
    RETURN_IF_ERROR(SetGeneration(editor, *table, &other, tree));
  }
  const auto recompile = [&](catalog::Expression* expression, TableExpressionKind kind) -> Status {
    if (!Contains(expression->column_ids(), column.id())) return {};
    ASSIGN_OR_RETURN(const pg_query::Node tree, parse_renamed(*expression));
    ASSIGN_OR_RETURN(*expression, editor.CompileExpression(tree, *table, kind, /*is_stored=*/true));
    return {};
  };
  for (catalog::Constraint& constraint : *table->mutable_constraints()) {
    if (!constraint.has_check()) continue;
    const std::string old_sql = constraint.check().sql();
    RETURN_IF_ERROR(recompile(constraint.mutable_check(), TableExpressionKind::kCheck));
    // The SQL also changes if an earlier version or other time zone rules compiled it.
    if (constraint.check().sql() != old_sql) editor.SetCheckContext(constraint);
  }
  for (catalog::Index& index : *table->mutable_indexes()) {
    if (index.has_predicate()) {
      RETURN_IF_ERROR(recompile(index.mutable_predicate(), TableExpressionKind::kIndexPredicate));
    }
    for (catalog::IndexKey& key : *index.mutable_keys()) {
      if (!key.has_expression()) continue;
      RETURN_IF_ERROR(recompile(key.mutable_expression(), TableExpressionKind::kIndexExpression));
    }
  }
  return {};
}

// Whether every value of `source` is, with the same encoding and order, a value of `target`.
bool IsWidening(types::Type source, types::Type target) {
  if (source == target) return true;
  const std::optional<types::Cast> cast = types::FindCast(source.oid, target.oid);
  if (!cast.has_value() || !cast->is_identity ||
      cast->context != types::CoercionContext::kImplicit ||
      types::GetCollation(source.oid) != types::GetCollation(target.oid)) {
    return false;
  }
  if (target.typmod == -1) return true;
  if (source.oid != target.oid || source.typmod == -1 || target.typmod < source.typmod)
    return false;
  constexpr int32_t kScaleMask = 0xFFFF;
  return source.oid == types::oid::kVarchar ||
         (source.oid == types::oid::kNumeric &&
          (source.typmod & kScaleMask) == (target.typmod & kScaleMask));
}

bool IsTimestamp(types::Oid type) {
  return type == types::oid::kTimestamp || type == types::oid::kTimestamptz;
}

bool IsDateOrTimestamp(types::Oid type) { return type == types::oid::kDate || IsTimestamp(type); }

pg_query::Node MakeCast(const pg_query::Node& operand, const pg_query::TypeName& type_name) {
  pg_query::Node cast;
  *cast.mutable_type_cast()->mutable_arg() = operand;
  *cast.mutable_type_cast()->mutable_type_name() = type_name;
  return cast;
}

// A check follows extra_float_digits, whereas an index ignores it.
bool UsesFloatDigits(const Editor& editor, const catalog::Table& table,
                     const pg_query::Node& expression) {
  pg_query::Node test;
  *test.mutable_null_test()->mutable_arg() = expression;
  test.mutable_null_test()->set_nulltesttype(pg_query::IS_NULL);
  const auto check = editor.CompileExpression(test, table, TableExpressionKind::kCheck);
  const auto index = editor.CompileExpression(test, table, TableExpressionKind::kIndexPredicate);
  return !check.ok() || !index.ok() || check->sql() != index->sql();
}

// Records how the column's stored values become values of `type`. Every placement computes them, so
// only what an index may compute is allowed, unless the table is empty.
Status PlanConversion(Editor& editor, const OriginalTable& original, const catalog::Column& column,
                      const pg_query::ColumnDef& definition, types::Type type) {
  const catalog::Table& table = original.table;
  pg_query::Node operand = definition.raw_default();
  auto context = types::CoercionContext::kAssignment;
  if (!definition.has_raw_default()) {
    operand.mutable_column_ref()->add_fields()->mutable_string()->set_sval(column.name());
  } else if (operand.a_const().isnull() || operand.a_const().has_sval()) {
    pg_query::TypeName type_name = definition.type_name();
    type_name.clear_typmods();
    operand = MakeCast(operand, type_name);
  } else if (operand.type_cast().arg().has_column_ref()) {
    ASSIGN_OR_RETURN(const types::Type cast_type,
                     editor.ResolveType(operand.type_cast().type_name()));
    // The cast to another domain must stay, for its constraints.
    if (cast_type == type &&
        (cast_type.domain == types::oid::kInvalid || cast_type.domain == type.domain)) {
      operand = definition.raw_default().type_cast().arg();
      context = types::CoercionContext::kExplicit;
    }
  }
  const auto compile = [&](const pg_query::Node& node) {
    return editor.CompileExpression(node, table, TableExpressionKind::kConversion);
  };
  const auto require_empty_table = [&] {
    editor.draft().required_empty_tables[table.id()] =
        "applying a conversion that is not immutable";
    return Status();
  };
  const Result<catalog::Expression> value = compile(operand);
  if (value.status().HasCode(sqlstate::kInvalidObjectDefinition)) return require_empty_table();
  RETURN_IF_ERROR(value.status());
  editor.RequireExecution(value->function_ids());
  if (!types::CanCoerce(value->type_oid(), type.oid, context)) {
    if (context == types::CoercionContext::kExplicit)
      return compile(definition.raw_default()).status();
    return MakeError(sqlstate::kDatatypeMismatch,
                     "{}column \"{}\" cannot be cast automatically to type {}",
                     definition.has_raw_default() ? "result of USING clause for " : "",
                     column.name(), types::FormatType(type.oid));
  }
  const bool is_column = operand.has_column_ref() && Contains(value->column_ids(), column.id());
  if (is_column && IsWidening(GetColumnType(column), type)) return {};
  // A migration runs in UTC, and prints the shortest exact form of floating-point values.
  const pg_query::Node cast = MakeCast(operand, definition.type_name());
  if (!compile(cast).ok()) {
    if (!IsDateOrTimestamp(value->type_oid()) || !IsDateOrTimestamp(type.oid) ||
        !IsTimeZoneUtc(editor.context().statement)) {
      return require_empty_table();
    }
    editor.draft().utc_conversion_table_ids.insert(table.id());
  } else if (editor.context().evaluation.extra_float_digits <= 0 &&
             UsesFloatDigits(editor, table, cast)) {
    editor.draft().required_empty_tables[table.id()] =
        "applying a conversion that prints floating-point values with extra_float_digits below 1";
    return {};
  }

  editor.draft().conversions[table.id()][column.id()] =
      types::RenderCast(ApplyConversions(value->sql(), table, original.conversions),
                        value->type_oid(), type, context, /*is_in_index=*/true);
  return {};
}

// Casts the default expression from its own type to the column's new one.
Status ConvertDefault(Editor& editor, const catalog::Table& table, catalog::Column* column,
                      types::Oid old_type) {
  const auto make_mismatch = [column] {
    return MakeError(sqlstate::kDatatypeMismatch,
                     "default for column \"{}\" cannot be cast automatically to type {}",
                     column->name(), types::FormatType(column->type_oid()));
  };
  if (column->sequence_id() != 0) {
    return types::CanCoerce(types::oid::kInt8, column->type_oid(),
                            types::CoercionContext::kAssignment)
               ? Status()
               : make_mismatch();
  }
  const std::string source = column->default_value().source();
  ASSIGN_OR_RETURN(pg_query::Node tree, ParseEditableExpression(source));
  // A string constant has taken the column's old type.
  if (tree.a_const().has_sval() && !IsWidening(old_type, column->type_oid())) {
    ASSIGN_OR_RETURN(tree, ParseEditableExpression(fmt::format("{}::\"{}\"", source,
                                                               types::GetTypeInfo(old_type).name)));
  }
  const Status status = SetDefault(editor, table, column, tree);
  return status.HasCode(sqlstate::kDatatypeMismatch) ? make_mismatch() : status;
}

Status ChangeIdentityType(Editor& editor, const catalog::Column& column, types::Oid type) {
  if (!IsIntegerType(type)) {
    return MakeError(sqlstate::kInvalidParameterValue,
                     "identity column type must be smallint, integer, or bigint");
  }
  const catalog::Sequence& sequence = *editor.FindSequence(column.sequence_id());
  const std::string text = fmt::format("ALTER SEQUENCE {} AS {}",
                                       FormatObjectName(editor.GetNames(), sequence.schema_id(),
                                                        sequence.name(), /*is_visible=*/false),
                                       types::FormatType(type));
  ASSIGN_OR_RETURN(const std::vector<ParsedStatement> statements, ParseQuery(text));
  return AlterSequence(editor, statements.front().node->alter_seq_stmt());
}

Status CheckAllForeignKeyTypes(Editor& editor) {
  for (const catalog::Table& table : editor.data().tables) {
    for (const catalog::Constraint& constraint : table.constraints()) {
      if (constraint.kind() != catalog::CONSTRAINT_FOREIGN_KEY) continue;
      RETURN_IF_ERROR(CheckForeignKeyTypes(table, constraint,
                                           *editor.FindTable(constraint.referenced_table_id())));
    }
  }
  return {};
}

void RecordRecreatedForeignKeys(Editor& editor, TableId table_id, catalog::ColumnId column_id) {
  for (const catalog::Table& table : editor.data().tables) {
    for (const catalog::Constraint& key : table.constraints()) {
      if ((table.id() == table_id && Contains(key.column_ids(), column_id)) ||
          (key.referenced_table_id() == table_id &&
           Contains(key.referenced_column_ids(), column_id))) {
        editor.draft().recreated_constraint_ids.insert(key.id());
      }
    }
  }
}

bool DependsOnColumn(const catalog::Index& index, catalog::ColumnId column_id) {
  return Contains(index.predicate().column_ids(), column_id) ||
         std::ranges::any_of(index.keys(), [&](const catalog::IndexKey& key) {
           return key.column_id() == column_id ||
                  Contains(key.expression().column_ids(), column_id);
         });
}

}  // namespace

Status ChangeColumnType(Editor& editor, catalog::Table* table, catalog::Column* column,
                        const pg_query::ColumnDef& definition, const OriginalTable& original) {
  ASSIGN_OR_RETURN(const types::Type type, ResolveColumnType(editor, definition, column->name()));
  if (IsColumnUsedByView(editor.data(), table->id(), column->id())) {
    return MakeError(sqlstate::kFeatureNotSupported,
                     "cannot alter type of a column used by a view or rule");
  }
  for (const catalog::Trigger& trigger : table->triggers()) {
    if (!UsesColumn(trigger, column->id())) continue;
    return MakeError(sqlstate::kFeatureNotSupported,
                     "cannot alter type of a column used in a trigger definition");
  }
  for (const catalog::Column& other : table->columns()) {
    if (!Contains(other.generation().column_ids(), column->id())) continue;
    return MakeError(sqlstate::kFeatureNotSupported,
                     "cannot alter type of a column used by a generated column");
  }
  if (column->has_generation() && definition.has_raw_default())
    return MakeUnsupportedError("USING for a generated column");
  const size_t empty_table_count = editor.draft().required_empty_tables.size();
  RETURN_IF_ERROR(PlanConversion(editor, original, *column, definition, type));
  const bool is_converted = IsConverted(editor.draft().conversions, table->id(), column->id());
  if (column->id() == table->distribution_column_id() &&
      (is_converted || type.oid != column->type_oid())) {
    return MakeUnsupportedError("changing the type or the values of a distribution column");
  }
  const types::Oid old_type = column->type_oid();
  if (column->identity() != catalog::IDENTITY_NONE) {
    RETURN_IF_ERROR(ChangeIdentityType(editor, *column, type.oid));
  }
  if (is_converted || !IsWidening(GetColumnType(*column), type)) {
    column->set_conversion_count(column->conversion_count() + 1);
  }
  // In UTC, PostgreSQL converts between the two timestamp types in place.
  const bool has_rewrite = is_converted ? !IsTimestamp(old_type) || !IsTimestamp(type.oid)
                                        : IsIntegerType(type.oid) && type.oid != old_type;
  editor.draft().has_rewrite |= has_rewrite;
  const catalog::ObjectId old_domain_id = column->domain_id();
  column->clear_domain_id();
  RETURN_IF_ERROR(ApplyDomain(editor, table, column));
  SetColumnType(editor, type, column);
  if (column->has_default_value())
    RETURN_IF_ERROR(ConvertDefault(editor, *table, column, old_type));
  RETURN_IF_ERROR(CheckAllForeignKeyTypes(editor));
  RecordRecreatedForeignKeys(editor, table->id(), column->id());
  for (const catalog::Constraint& constraint : table->constraints()) {
    if (!Contains(constraint.column_ids(), column->id())) continue;
    editor.SetCheckContext(constraint);
    if (!constraint.is_not_valid() && !constraint.has_domain_rule())
      editor.RequireExecution(constraint.check().function_ids());
  }
  RETURN_IF_ERROR(RecompileExpressions(editor, table, *column, column->name()));
  const bool rebuilds_all_indexes =
      has_rewrite || editor.draft().required_empty_tables.size() > empty_table_count ||
      (column->domain_id() != old_domain_id && HasDomainRules(editor, *column));
  for (const catalog::Index& index : table->indexes()) {
    RETURN_IF_ERROR(CheckOperatorClasses(editor, *table, index));
    if (rebuilds_all_indexes || DependsOnColumn(index, column->id()))
      editor.RequireIndexExecution(*table, index);
  }
  return ApplyDomain(editor, table, column);
}

Status RenameColumn(Editor& editor, catalog::Table* table, const std::string& old_name,
                    const std::string& new_name) {
  const Result<catalog::Column*> column = ResolveColumn(table, old_name);
  if (!column.ok()) {
    return MakeError(sqlstate::kUndefinedColumn, "column \"{}\" does not exist", old_name);
  }
  RETURN_IF_ERROR(CheckColumnName(new_name));
  if (catalog::FindColumn(*table, new_name) != nullptr) {
    return MakeError(sqlstate::kDuplicateColumn, "column \"{}\" of relation \"{}\" already exists",
                     new_name, table->name());
  }
  (*column)->set_name(new_name);
  RenameTriggerColumn(table, old_name, new_name);
  return RecompileExpressions(editor, table, **column, old_name);
}

}  // namespace kintsugi::sql::ddl
