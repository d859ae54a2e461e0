#include <array>
#include <cmath>
#include <optional>
#include <utility>

#include "common/memory_account.h"
#include "sql/ddl/edits.h"
#include "sql/ddl/generated_columns.h"
#include "sql/ddl/sqlite_text.h"
#include "sql/ddl/user_types.h"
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
        if (std::exchange(has_default_, true))
          return MakeConflict("both default and generation expression specified");
        column_->mutable_generation();
        return {};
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

}  // namespace

Status CheckColumnName(const std::string& name) {
  static constexpr std::array<std::string_view, 6> kSystemColumns = {"cmax",     "cmin", "ctid",
                                                                     "tableoid", "xmax", "xmin"};
  if (!Contains(kSystemColumns, name)) return {};
  return MakeError(sqlstate::kDuplicateColumn,
                   "column name \"{}\" conflicts with a system column name", name);
}

Result<types::Type> ResolveColumnType(Editor& editor, const pg_query::ColumnDef& definition,
                                      const std::string& column_name) {
  ASSIGN_OR_RETURN(const types::Type type, editor.ResolveType(definition.type_name()));
  RETURN_IF_ERROR(CheckColumnType(column_name, type));
  RETURN_IF_ERROR(CheckCollation(definition.coll_clause().collname()));
  return type;
}

TableExpressionOptions MakeDefaultOptions(Editor& editor, const catalog::Table& table,
                                          const catalog::Column& column) {
  TableExpressionOptions options =
      editor.MakeExpressionOptions(table, TableExpressionKind::kDefault);
  options.target = {.id = column.id(), .name = column.name(), .type = GetColumnType(column)};
  return options;
}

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

Result<catalog::Column*> AppendColumn(Editor& editor, catalog::Table* table,
                                      const std::string& name, types::Type type) {
  if (catalog::FindColumn(*table, name) != nullptr) {
    return MakeError(sqlstate::kDuplicateColumn, "column \"{}\" specified more than once", name);
  }
  RETURN_IF_ERROR(CheckColumnName(name));
  if (table->last_column_id() >= catalog::kMaxColumnId) {
    return MakeError(sqlstate::kTooManyColumns, "tables can have at most {} columns",
                     catalog::kMaxColumnId);
  }
  table->set_last_column_id(table->last_column_id() + 1);
  catalog::Column* column = table->add_columns();
  column->set_id(table->last_column_id());
  column->set_name(name);
  SetColumnType(editor, type, column);
  return column;
}

Result<catalog::Column*> AddColumn(Editor& editor, catalog::Table* table,
                                   const pg_query::ColumnDef& definition,
                                   std::vector<pg_query::Constraint>* constraints) {
  RETURN_IF_ERROR(CheckHandledFields(
      definition, {"colname", "type_name", "is_local", "coll_clause", "constraints"}));

  const std::optional<types::Oid> serial_type = FindSerialType(definition.type_name());
  types::Type type;
  if (!serial_type.has_value()) {
    ASSIGN_OR_RETURN(type, ResolveColumnType(editor, definition, definition.colname()));
  } else if (definition.type_name().array_bounds().empty()) {
    type = *serial_type;
  } else {
    return MakeError(sqlstate::kFeatureNotSupported, "array of serial is not implemented");
  }

  ASSIGN_OR_RETURN(catalog::Column * column,
                   AppendColumn(editor, table, definition.colname(), type));

  ColumnClauses clauses(editor, *table, column, constraints);
  if (serial_type.has_value()) RETURN_IF_ERROR(clauses.MakeSerial());
  for (const pg_query::Node& clause : definition.constraints()) {
    RETURN_IF_ERROR(clauses.Apply(clause.constraint()));
  }
  RETURN_IF_ERROR(ApplyDomain(editor, table, column));
  return column;
}

Status SetInitialValue(Editor& editor, const catalog::Table& table, catalog::Column* column) {
  // PostgreSQL rewrites the table for these columns, and for a volatile default.
  const auto require_index_rebuilds = [&] {
    for (const catalog::Index& index : table.indexes()) editor.RequireIndexExecution(table, index);
  };
  if (column->sequence_id() != 0 || column->has_generation() || HasDomainRules(editor, *column))
    require_index_rebuilds();
  if (column->sequence_id() != 0) {
    editor.draft().required_empty_tables[table.id()] = "adding a serial or identity column";
    return {};
  }
  editor.RequireExecution(column->generation().function_ids());
  editor.RequireExecution(column->default_value().function_ids());
  if (column->has_generation()) PlanGeneration(editor, table, *column);
  if (!column->has_default_value()) return {};
  ASSIGN_OR_RETURN(const TableExpression compiled,
                   CompileTableExpression(column->default_value().source(),
                                          MakeDefaultOptions(editor, table, *column)));
  if (compiled.needs_coordinator && compiled.volatility != types::Volatility::kVolatile) {
    editor.draft().required_empty_tables[table.id()] =
        "adding a column whose default calls a function that is not a single expression";
    return {};
  }
  if (compiled.volatility == types::Volatility::kVolatile) {
    require_index_rebuilds();
    editor.draft().required_empty_tables[table.id()] = "adding a column with a volatile default";
    return {};
  }
  ASSIGN_OR_RETURN(const types::Value value, editor.context().evaluate_constant(compiled.sql));
  RETURN_IF_ERROR(AdmitMemory(value.view().bytes().size()));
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
  RETURN_IF_ERROR(AdmitMemory(compiled.sql.size()));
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
  } else if (!expression.a_const().isnull() || column->domain_id() != 0) {
    column->mutable_default_value()->set_sql(compiled.sql);
    column->mutable_default_value()->set_source(compiled.text);
    column->mutable_default_value()->set_type_oid(column->type_oid());
    column->mutable_default_value()->mutable_function_ids()->Assign(compiled.function_ids.begin(),
                                                                    compiled.function_ids.end());
  }
  return {};
}

Status AddIdentity(Editor& editor, const catalog::Table& table, catalog::Column* column,
                   const pg_query::Constraint& identity) {
  if (!IsIntegerType(column->type_oid()) || column->domain_id() != 0) {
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

}  // namespace kintsugi::sql::ddl
