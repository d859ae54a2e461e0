#include <array>
#include <cmath>
#include <optional>
#include <utility>

#include "sql/ddl/edits.h"
#include "sql/ddl/sqlite_text.h"
#include "sql/ddl/syntax_visitor.h"
#include "types/functions.h"
#include "types/io.h"
#include "types/row.h"

namespace kintsugi::sql::ddl {
namespace {

std::optional<types::Oid> FindSerialType(const pg_query::TypeName& type_name) {
  if (type_name.names_size() != 1) return std::nullopt;
  const std::string& name = type_name.names(0).string().sval();
  if (name == "smallserial" || name == "serial2") return types::oid::kInt2;
  if (name == "serial" || name == "serial4") return types::oid::kInt4;
  if (name == "bigserial" || name == "serial8") return types::oid::kInt8;
  return std::nullopt;
}

Status CheckColumnName(const std::string& name) {
  static constexpr std::array<std::string_view, 6> kSystemColumns = {"cmax",     "cmin", "ctid",
                                                                     "tableoid", "xmax", "xmin"};
  if (!Contains(kSystemColumns, name)) return {};
  return MakeError(sqlstate::kDuplicateColumn,
                   "column name \"{}\" conflicts with a system column name", name);
}

Result<types::Type> ResolveColumnType(const pg_query::ColumnDef& definition,
                                      const std::string& column_name) {
  ASSIGN_OR_RETURN(const types::Type type, ResolveTypeName(definition.type_name()));
  RETURN_IF_ERROR(CheckColumnType(column_name, type));
  RETURN_IF_ERROR(CheckCollation(definition.coll_clause().collname()));
  return type;
}

void SetSequenceDefault(catalog::Column* column, const catalog::Sequence& sequence) {
  column->set_sequence_id(sequence.id());
  column->mutable_default_value()->set_source(FormatSequenceDefault(sequence));
}

// Applies a column's constraint clauses in order, and reports those that contradict each other.
class ColumnClauses {
 public:
  ColumnClauses(Editor& editor, const catalog::Table& table, catalog::Column* column,
                std::vector<pg_query::Constraint>* constraints)
      : editor_(editor), table_(table), column_(column), constraints_(constraints) {}

  Status MakeSerial() {
    ASSIGN_OR_RETURN(const catalog::Sequence* sequence,
                     CreateOwnedSequence(editor_, table_, *column_, {}));
    SetSequenceDefault(column_, *sequence);
    has_default_ = true;
    return SetNullability(true);
  }

  Status Apply(const pg_query::Constraint& clause) {
    if (clause.contype() < pg_query::CONSTR_ATTR_DEFERRABLE) {
      previous_type_ = clause.contype();
      is_deferrable_ = is_initially_deferred_ = std::nullopt;
    }
    switch (clause.contype()) {
      case pg_query::CONSTR_NULL:
      case pg_query::CONSTR_NOTNULL:
        return SetNullability(clause.contype() == pg_query::CONSTR_NOTNULL);
      case pg_query::CONSTR_DEFAULT:
        if (std::exchange(has_default_, true))
          return MakeConflict("multiple default values specified");
        return SetDefault(editor_, table_, column_, clause.raw_expr());
      case pg_query::CONSTR_IDENTITY:
        if (std::exchange(has_default_, true)) {
          return MakeConflict("both default and identity specified");
        }
        RETURN_IF_ERROR(SetNullability(true));
        return AddIdentity(editor_, table_, column_, clause);
      case pg_query::CONSTR_CHECK:
        constraints_->push_back(clause);
        return {};
      case pg_query::CONSTR_PRIMARY:
      case pg_query::CONSTR_UNIQUE:
        constraints_->emplace_back(clause).add_keys()->mutable_string()->set_sval(column_->name());
        return {};
      case pg_query::CONSTR_FOREIGN:
        constraints_->emplace_back(clause).add_fk_attrs()->mutable_string()->set_sval(
            column_->name());
        return {};
      case pg_query::CONSTR_GENERATED:
        return MakeUnsupportedError("a generated column");
      default:
        return ApplyTiming(clause.contype());
    }
  }

 private:
  // Applies [NOT] DEFERRABLE or INITIALLY to the preceding constraint.
  Status ApplyTiming(pg_query::ConstrType attribute) {
    if (previous_type_ != pg_query::CONSTR_FOREIGN && previous_type_ != pg_query::CONSTR_UNIQUE &&
        previous_type_ != pg_query::CONSTR_PRIMARY) {
      return MakeError(sqlstate::kSyntaxError, "misplaced DEFERRABLE or INITIALLY clause");
    }
    const bool is_initial_mode = attribute >= pg_query::CONSTR_ATTR_DEFERRED;
    std::optional<bool>& value = is_initial_mode ? is_initially_deferred_ : is_deferrable_;
    if (value.has_value()) {
      return MakeError(
          sqlstate::kSyntaxError, "multiple {} clauses not allowed",
          is_initial_mode ? "INITIALLY IMMEDIATE/DEFERRED" : "DEFERRABLE/NOT DEFERRABLE");
    }
    value = attribute == pg_query::CONSTR_ATTR_DEFERRABLE ||
            attribute == pg_query::CONSTR_ATTR_DEFERRED;
    pg_query::Constraint& constraint = constraints_->back();
    constraint.set_initdeferred(is_initially_deferred_.value_or(false));
    constraint.set_deferrable(is_deferrable_.value_or(constraint.initdeferred()));
    if (constraint.deferrable() || !constraint.initdeferred()) return {};
    return MakeError(sqlstate::kSyntaxError,
                     "constraint declared INITIALLY DEFERRED must be DEFERRABLE");
  }

  Status SetNullability(bool is_not_null) {
    if (std::exchange(has_nullability_, true) && column_->is_not_null() != is_not_null) {
      return MakeConflict("conflicting NULL/NOT NULL declarations");
    }
    column_->set_is_not_null(is_not_null);
    return {};
  }

  Status MakeConflict(std::string_view problem) const {
    return MakeError(sqlstate::kSyntaxError, "{} for column \"{}\" of table \"{}\"", problem,
                     column_->name(), table_.name());
  }

  Editor& editor_;
  const catalog::Table& table_;
  catalog::Column* column_;
  std::vector<pg_query::Constraint>* constraints_;
  bool has_default_ = false;
  bool has_nullability_ = false;
  // The last constraint, and the attributes that have followed it.
  pg_query::ConstrType previous_type_ = pg_query::CONSTR_NULL;
  std::optional<bool> is_deferrable_;
  std::optional<bool> is_initially_deferred_;
};

TableExpressionOptions MakeDefaultOptions(Editor& editor, const catalog::Table& table,
                                          const catalog::Column& column) {
  TableExpressionOptions options =
      editor.MakeExpressionOptions(table, TableExpressionKind::kDefault);
  options.target = {.id = column.id(), .name = column.name(), .type = GetColumnType(column)};
  return options;
}

Result<pg_query::Node> ParseExpression(const std::string& source) {
  ASSIGN_OR_RETURN(const std::vector<ParsedStatement> statements, ParseQuery("SELECT " + source));
  return statements.front().node->select_stmt().target_list(0).res_target().val();
}

// Compiles the expressions that use `column` again, after its name or type has changed.
Status RecompileExpressions(Editor& editor, catalog::Table* table, const catalog::Column& column,
                            const std::string& old_name) {
  const auto recompile = [&](catalog::Expression* expression, TableExpressionKind kind) -> Status {
    if (!Contains(expression->column_ids(), column.id())) return {};
    ASSIGN_OR_RETURN(pg_query::Node tree, ParseExpression(expression->source()));
    VisitSyntax<pg_query::ColumnRef>(&tree, [&](pg_query::ColumnRef& reference) {
      pg_query::Node& field = *reference.mutable_fields()->rbegin();
      if (field.string().sval() == old_name) field.mutable_string()->set_sval(column.name());
    });
    ASSIGN_OR_RETURN(*expression, editor.CompileExpression(tree, *table, kind));
    return {};
  };
  for (catalog::Constraint& constraint : *table->mutable_constraints()) {
    if (!constraint.has_check()) continue;
    RETURN_IF_ERROR(recompile(constraint.mutable_check(), TableExpressionKind::kCheck));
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

bool IsDateOrTimestamp(types::Oid type) {
  return type == types::oid::kDate || type == types::oid::kTimestamp ||
         type == types::oid::kTimestamptz;
}

pg_query::Node MakeCast(const pg_query::Node& operand, const pg_query::TypeName& type_name) {
  pg_query::Node cast;
  *cast.mutable_type_cast()->mutable_arg() = operand;
  *cast.mutable_type_cast()->mutable_type_name() = type_name;
  return cast;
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
    ASSIGN_OR_RETURN(const types::Type cast_type, ResolveTypeName(operand.type_cast().type_name()));
    if (cast_type == type) {
      operand = definition.raw_default().type_cast().arg();
      context = types::CoercionContext::kExplicit;
    }
  }
  const auto compile = [&](const pg_query::Node& node) {
    return editor.CompileExpression(node, table, TableExpressionKind::kIndexExpression);
  };
  const auto require_empty_table = [&] {
    editor.draft().required_empty_tables[table.id()] =
        "applying a conversion that is not immutable";
    return Status();
  };
  const Result<catalog::Expression> value = compile(operand);
  if (value.status().HasCode(sqlstate::kInvalidObjectDefinition)) return require_empty_table();
  RETURN_IF_ERROR(value.status());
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
  // A migration runs in UTC.
  const bool is_utc_cast = IsDateOrTimestamp(value->type_oid()) && IsDateOrTimestamp(type.oid) &&
                           editor.context().is_time_zone_utc;
  if (!is_utc_cast && !compile(MakeCast(operand, definition.type_name())).ok()) {
    return require_empty_table();
  }
  Replacements earlier_conversions;
  for (const catalog::Column& other : table.columns()) {
    if (!IsConverted(original.conversions, table.id(), other.id())) continue;
    earlier_conversions[catalog::GetPhysicalColumnName(other.id())] =
        fmt::format("(({}){})", original.conversions.at(table.id()).at(other.id()),
                    RenderCollation(other.type_oid()));
  }
  editor.draft().conversions[table.id()][column.id()] = types::RenderCast(
      ReplaceIdentifiers(value->sql(), earlier_conversions), value->type_oid(), type, context);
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
  ASSIGN_OR_RETURN(pg_query::Node tree, ParseExpression(source));
  // A string constant has taken the column's old type.
  if (tree.a_const().has_sval() && !IsWidening(old_type, column->type_oid())) {
    ASSIGN_OR_RETURN(tree, ParseExpression(fmt::format("{}::\"{}\"", source,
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
  const std::string text =
      fmt::format("ALTER SEQUENCE {}.{} AS {}", catalog::kSchemaName,
                  types::QuoteIdentifier(editor.FindSequence(column.sequence_id())->name()),
                  types::FormatType(type));
  ASSIGN_OR_RETURN(const std::vector<ParsedStatement> statements, ParseQuery(text));
  return AlterSequence(editor, statements.front().node->alter_seq_stmt());
}

Status CheckAllForeignKeyTypes(Editor& editor) {
  for (const catalog::Table& table : editor.data().tables()) {
    for (const catalog::Constraint& constraint : table.constraints()) {
      if (constraint.kind() != catalog::CONSTRAINT_FOREIGN_KEY) continue;
      RETURN_IF_ERROR(CheckForeignKeyTypes(table, constraint,
                                           *editor.FindTable(constraint.referenced_table_id())));
    }
  }
  return {};
}

}  // namespace

Status CheckColumnType(const std::string& column_name, types::Type type) {
  const types::TypeInfo& info = types::GetTypeInfo(type.oid);
  if (info.category == types::Category::kPseudo || info.category == types::Category::kUnknown) {
    return MakeError(sqlstate::kInvalidTableDefinition, "column \"{}\" has pseudo-type {}",
                     column_name, info.display_name);
  }
  return {};
}

std::string FormatSequenceDefault(const catalog::Sequence& sequence) {
  return fmt::format("nextval({}::regclass)",
                     types::QuoteLiteral(types::QuoteIdentifier(sequence.name())));
}

Result<catalog::Column*> AddColumn(Editor& editor, catalog::Table* table,
                                   const pg_query::ColumnDef& definition,
                                   std::vector<pg_query::Constraint>* constraints) {
  RETURN_IF_ERROR(CheckHandledFields(
      definition, {"colname", "type_name", "is_local", "coll_clause", "constraints"}));
  RETURN_IF_ERROR(CheckColumnName(definition.colname()));
  if (table->last_column_id() >= catalog::kMaxColumnId) {
    return MakeError(sqlstate::kTooManyColumns, "tables can have at most {} columns",
                     catalog::kMaxColumnId);
  }
  const std::optional<types::Oid> serial_type = FindSerialType(definition.type_name());
  types::Type type;
  if (!serial_type.has_value()) {
    ASSIGN_OR_RETURN(type, ResolveColumnType(definition, definition.colname()));
  } else if (definition.type_name().array_bounds().empty()) {
    type = *serial_type;
  } else {
    return MakeError(sqlstate::kFeatureNotSupported, "array of serial is not implemented");
  }

  table->set_last_column_id(table->last_column_id() + 1);
  catalog::Column* column = table->add_columns();
  column->set_id(table->last_column_id());
  column->set_name(definition.colname());
  column->set_type_oid(type.oid);
  column->set_type_modifier(type.typmod);

  ColumnClauses clauses(editor, *table, column, constraints);
  if (serial_type.has_value()) RETURN_IF_ERROR(clauses.MakeSerial());
  for (const pg_query::Node& clause : definition.constraints()) {
    RETURN_IF_ERROR(clauses.Apply(clause.constraint()));
  }
  return column;
}

Status SetInitialValue(Editor& editor, const catalog::Table& table, catalog::Column* column) {
  if (column->sequence_id() != 0) {
    editor.draft().required_empty_tables[table.id()] = "adding a serial or identity column";
    return {};
  }
  if (!column->has_default_value()) return {};
  ASSIGN_OR_RETURN(const TableExpression compiled,
                   CompileTableExpression(column->default_value().source(),
                                          MakeDefaultOptions(editor, table, *column)));
  if (compiled.volatility == types::Volatility::kVolatile) {
    editor.draft().required_empty_tables[table.id()] = "adding a column with a volatile default";
    return {};
  }
  ASSIGN_OR_RETURN(const types::Value value, editor.context().evaluate_constant(compiled.sql));
  // The value is stored as text in the shard's schema, and SQLite misreads numbers below about
  // 1e-290.
  if (value.storage_class() == types::StorageClass::kReal && value.real() != 0 &&
      std::fabs(value.real()) < 1e-280) {
    return MakeError(sqlstate::kFeatureNotSupported,
                     "adding a column with a floating-point default below 1e-280 is not supported");
  }
  if (!value.is_null()) types::AppendValue(value, column->mutable_initial_value());
  return {};
}

Status SetDefault(Editor& editor, const catalog::Table& table, catalog::Column* column,
                  const pg_query::Node& expression) {
  ASSIGN_OR_RETURN(const TableExpression compiled,
                   CompileTableExpression(expression, MakeDefaultOptions(editor, table, *column)));
  if (compiled.sequence_name.has_value()) {
    ASSIGN_OR_RETURN(const QualifiedName name, ParseQualifiedName(*compiled.sequence_name));
    ASSIGN_OR_RETURN(const Relation relation, editor.ResolveRelation(name));
    RETURN_IF_ERROR(CheckRelationKind(relation, name.name, pg_query::OBJECT_SEQUENCE));
    if (!editor.HasPrivileges(relation.sequence->access(), catalog::PRIVILEGE_USAGE)) {
      return MakeError(sqlstate::kInsufficientPrivilege, "permission denied for sequence {}",
                       name.name);
    }
    SetSequenceDefault(column, *relation.sequence);
    if (IsLateBoundDefault(compiled.text))
      column->mutable_default_value()->set_source(compiled.text);
  } else if (!expression.a_const().isnull()) {
    column->mutable_default_value()->set_sql(compiled.sql);
    column->mutable_default_value()->set_source(compiled.text);
    column->mutable_default_value()->set_type_oid(column->type_oid());
  }
  return {};
}

Status AddIdentity(Editor& editor, const catalog::Table& table, catalog::Column* column,
                   const pg_query::Constraint& identity) {
  if (!IsIntegerType(column->type_oid())) {
    return MakeError(sqlstate::kInvalidParameterValue,
                     "identity column type must be smallint, integer, or bigint");
  }
  ASSIGN_OR_RETURN(const catalog::Sequence* sequence,
                   CreateOwnedSequence(editor, table, *column, identity.options()));
  column->set_sequence_id(sequence->id());
  column->set_identity(identity.generated_when() == "a" ? catalog::IDENTITY_ALWAYS
                                                        : catalog::IDENTITY_BY_DEFAULT);
  return {};
}

Status ChangeColumnType(Editor& editor, catalog::Table* table, catalog::Column* column,
                        const pg_query::ColumnDef& definition, const OriginalTable& original) {
  ASSIGN_OR_RETURN(const types::Type type, ResolveColumnType(definition, column->name()));
  if (IsColumnUsedByView(editor.data(), table->id(), column->id())) {
    return MakeError(sqlstate::kFeatureNotSupported,
                     "cannot alter type of a column used by a view or rule");
  }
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
  column->set_type_oid(type.oid);
  column->set_type_modifier(type.typmod);
  if (column->has_default_value())
    RETURN_IF_ERROR(ConvertDefault(editor, *table, column, old_type));
  RETURN_IF_ERROR(CheckAllForeignKeyTypes(editor));
  return RecompileExpressions(editor, table, *column, column->name());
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
  return RecompileExpressions(editor, table, **column, old_name);
}

}  // namespace kintsugi::sql::ddl
