#include <absl/strings/ascii.h>

#include <algorithm>
#include <set>
#include <utility>
#include <vector>

#include "sql/ddl/edits.h"
#include "sql/ddl/expiry.h"
#include "sql/ddl/generated_columns.h"
#include "sql/ddl/routines.h"
#include "sql/ddl/user_types.h"

namespace kintsugi::sql::ddl {
namespace {

using Command = pg_query::AlterTableCmd;

// PostgreSQL runs the subcommands of one statement in these passes, not in the written order.
enum class Pass { kDrop, kChangeType, kAddColumn, kAddConstraint, kOther };

Pass GetPass(const Command& command) {
  switch (command.subtype()) {
    case pg_query::AT_DropColumn:
    case pg_query::AT_DropConstraint:
    case pg_query::AT_DropNotNull:
    case pg_query::AT_DropIdentity:
    case pg_query::AT_DropExpression:
      return Pass::kDrop;
    case pg_query::AT_ColumnDefault:
      return command.has_def() ? Pass::kOther : Pass::kDrop;
    case pg_query::AT_AlterColumnType:
      return Pass::kChangeType;
    case pg_query::AT_AddColumn:
      return Pass::kAddColumn;
    case pg_query::AT_SetNotNull:
    case pg_query::AT_AddConstraint:
      return Pass::kAddConstraint;
    default:
      return Pass::kOther;
  }
}

Status MakeIdentityError(const catalog::Table& table, const catalog::Column& column) {
  return MakeError(sqlstate::kSyntaxError, "column \"{}\" of relation \"{}\" is an identity column",
                   column.name(), table.name());
}

Status CheckColumnOptions(const NodeList& options) {
  for (const pg_query::Node& option : options) {
    const std::string& name = option.def_elem().defname();
    if (name == "n_distinct" || name == "n_distinct_inherited") continue;
    return MakeError(sqlstate::kInvalidParameterValue, "unrecognized parameter \"{}\"", name);
  }
  return {};
}

// Applies the subcommands of one ALTER TABLE.
class TableAlteration {
 public:
  TableAlteration(Editor& editor, catalog::Table* table) : editor_(editor), table_(table) {}

  Status Run(const NodeList& commands) {
    for (Pass pass :
         {Pass::kDrop, Pass::kChangeType, Pass::kAddColumn, Pass::kAddConstraint, Pass::kOther}) {
      for (const pg_query::Node& node : commands) {
        if (GetPass(node.alter_table_cmd()) == pass) RETURN_IF_ERROR(Apply(node.alter_table_cmd()));
      }
      if (pass == Pass::kAddConstraint) {
        RETURN_IF_ERROR(AddConstraints(editor_, table_, std::move(constraints_)));
      }
    }
    if (table_->columns().empty()) return MakeUnsupportedError("a table with no columns");
    return {};
  }

 private:
  Status Apply(const Command& command) {
    switch (command.subtype()) {
      case pg_query::AT_AddColumn:
        return ApplyAddColumn(command);
      case pg_query::AT_AddConstraint:
        constraints_.push_back(command.def().constraint());
        return {};
      case pg_query::AT_DropConstraint:
      case pg_query::AT_ValidateConstraint:
      case pg_query::AT_AlterConstraint:
        return ApplyToConstraint(command);
      case pg_query::AT_DropColumn:
      case pg_query::AT_ColumnDefault:
      case pg_query::AT_SetNotNull:
      case pg_query::AT_DropNotNull:
      case pg_query::AT_AlterColumnType:
      case pg_query::AT_AddIdentity:
      case pg_query::AT_DropIdentity:
      case pg_query::AT_SetOptions:
      case pg_query::AT_ResetOptions:
      case pg_query::AT_DropExpression:
      case pg_query::AT_SetStatistics:
      case pg_query::AT_SetStorage:
        return ApplyToColumn(command);
      case pg_query::AT_ChangeOwner:
        return ChangeOwner(editor_, {.table = table_}, command.newowner());
      case pg_query::AT_EnableTrig:
      case pg_query::AT_EnableTrigUser:
        return EnableTriggers(table_, command.name(), /*is_enabled=*/true);
      case pg_query::AT_DisableTrig:
      case pg_query::AT_DisableTrigUser:
        return EnableTriggers(table_, command.name(), /*is_enabled=*/false);
      case pg_query::AT_SetRelOptions:
        return SetTableOptions(editor_, table_, command.def().list().items());
      case pg_query::AT_ResetRelOptions:
        ResetTableOptions(table_, command.def().list().items());
        return {};
      case pg_query::AT_SetLogged: {
        table_->clear_is_unlogged();
        const auto is_affected = [&](const catalog::Sequence& sequence) {
          return sequence.owner_table_id() == table_->id();
        };
        for (catalog::Sequence* sequence : editor_.data().sequences.EditIf(is_affected)) {
          sequence->clear_is_unlogged();
        }
        return {};
      }
      default:
        return MakeUnsupportedError("the ALTER TABLE action " +
                                    DescribeAlterTableAction(command.subtype()));
    }
  }

  // Turns `error` into a notice if the command has IF EXISTS or IF NOT EXISTS.
  Status SkipOrFail(const Command& command, const Status& error) {
    if (!command.missing_ok()) return error;
    editor_.AddNotice(error.error().message + ", skipping");
    return {};
  }

  Status ApplyAddColumn(const Command& command) {
    const pg_query::ColumnDef& definition = command.def().column_def();
    if (catalog::FindColumn(*table_, definition.colname()) != nullptr) {
      return SkipOrFail(command, MakeError(sqlstate::kDuplicateColumn,
                                           "column \"{}\" of relation \"{}\" already exists",
                                           definition.colname(), table_->name()));
    }
    ASSIGN_OR_RETURN(catalog::Column * column,
                     AddColumn(editor_, table_, definition, &constraints_));
    RETURN_IF_ERROR(SetGeneration(editor_, table_, definition));
    return SetInitialValue(editor_, *table_, column);
  }

  Status ApplyToConstraint(const Command& command) {
    const pg_query::Constraint& timing = command.def().constraint();
    const std::string& name = command.has_def() ? timing.conname() : command.name();
    for (catalog::Constraint& constraint : *table_->mutable_constraints()) {
      if (constraint.name() != name) continue;
      if (command.subtype() == pg_query::AT_AlterConstraint) return SetTiming(timing, &constraint);
      if (command.subtype() == pg_query::AT_DropConstraint) {
        return DropConstraint(editor_, table_, constraint,
                              command.behavior() == pg_query::DROP_CASCADE);
      }
      if (constraint.kind() != catalog::CONSTRAINT_CHECK &&
          constraint.kind() != catalog::CONSTRAINT_FOREIGN_KEY) {
        return MakeError(
            sqlstate::kWrongObjectType,
            "constraint \"{}\" of relation \"{}\" is not a foreign key or check constraint",
            command.name(), table_->name());
      }
      if (constraint.is_not_valid()) {
        editor_.SetCheckContext(constraint);
        editor_.RequireExecution(constraint.check().function_ids());
      }
      constraint.set_is_not_valid(false);
      return {};
    }
    return SkipOrFail(command, MakeError(sqlstate::kUndefinedObject,
                                         "constraint \"{}\" of relation \"{}\" does not exist",
                                         name, table_->name()));
  }

  Status SetTiming(const pg_query::Constraint& timing, catalog::Constraint* constraint) const {
    if (constraint->kind() != catalog::CONSTRAINT_FOREIGN_KEY) {
      return MakeError(sqlstate::kWrongObjectType,
                       "constraint \"{}\" of relation \"{}\" is not a foreign key constraint",
                       constraint->name(), table_->name());
    }
    constraint->set_is_deferrable(timing.deferrable());
    constraint->set_is_initially_deferred(timing.initdeferred());
    return {};
  }

  Status ApplyToColumn(const Command& command) {
    const Result<catalog::Column*> resolved = ResolveColumn(table_, command.name());
    if (!resolved.ok()) {
      return command.subtype() == pg_query::AT_DropColumn ? SkipOrFail(command, resolved.status())
                                                          : resolved.status();
    }
    catalog::Column* column = *resolved;
    switch (command.subtype()) {
      case pg_query::AT_DropColumn:
        return DropColumn(editor_, table_, *column, command.behavior() == pg_query::DROP_CASCADE);
      case pg_query::AT_ColumnDefault:
        if (column->identity() != catalog::IDENTITY_NONE) {
          return MakeIdentityError(*table_, *column);
        }
        if (column->has_generation()) {
          return MakeError(sqlstate::kSyntaxError,
                           "column \"{}\" of relation \"{}\" is a generated column", column->name(),
                           table_->name());
        }
        column->clear_default_value();
        column->clear_sequence_id();
        column->clear_has_domain_default();
        return command.has_def() ? SetDefault(editor_, *table_, column, command.def())
                                 : ApplyDomain(editor_, table_, column);
      case pg_query::AT_SetNotNull:
        column->set_is_not_null(true);
        return {};
      case pg_query::AT_DropNotNull:
        return DropNotNull(column);
      case pg_query::AT_AlterColumnType:
        if (!retyped_column_ids_.insert(column->id()).second) {
          return MakeError(sqlstate::kFeatureNotSupported,
                           "cannot alter type of column \"{}\" twice", column->name());
        }
        return ChangeColumnType(editor_, table_, column, command.def().column_def(), original_);
      case pg_query::AT_AddIdentity:
        RETURN_IF_ERROR(CheckIdentityCanBeAdded(*column));
        return AddIdentity(editor_, *table_, column, command.def().constraint());
      case pg_query::AT_DropIdentity:
        return DropIdentity(command, column);
      case pg_query::AT_DropExpression:
        if (!column->has_generation()) {
          return SkipOrFail(
              command,
              MakeError(sqlstate::kObjectNotInPrerequisiteState,
                        "column \"{}\" of relation \"{}\" is not a stored generated column",
                        column->name(), table_->name()));
        }
        column->clear_generation();
        return ApplyDomain(editor_, table_, column);
      case pg_query::AT_SetOptions:
        return CheckColumnOptions(command.def().list().items());
      case pg_query::AT_SetStorage:
        return SetStorage(column, absl::AsciiStrToLower(command.def().string().sval()));
      default:
        // Column options and SET STATISTICS tune only PostgreSQL's own storage.
        return {};
    }
  }

  static Status SetStorage(catalog::Column* column, const std::string& mode) {
    if (mode != "plain" && mode != "main" && mode != "extended" && mode != "external") {
      return MakeError(sqlstate::kInvalidParameterValue, "invalid storage type \"{}\"", mode);
    }
    const types::TypeInfo& type = types::GetTypeInfo(column->type_oid());
    if (mode != "plain" && type.length >= 0) {
      return MakeError(sqlstate::kFeatureNotSupported,
                       "column data type {} can only have storage PLAIN",
                       types::FormatType({column->type_oid()}));
    }
    column->set_is_external(mode == "external");
    return {};
  }

  Status DropNotNull(catalog::Column* column) {
    if (column->identity() != catalog::IDENTITY_NONE) return MakeIdentityError(*table_, *column);
    for (const catalog::Constraint& constraint : table_->constraints()) {
      if (constraint.kind() == catalog::CONSTRAINT_PRIMARY_KEY &&
          Contains(constraint.column_ids(), column->id())) {
        return MakeError(sqlstate::kInvalidTableDefinition, "column \"{}\" is in a primary key",
                         column->name());
      }
    }
    column->set_is_not_null(false);
    return {};
  }

  Status CheckIdentityCanBeAdded(const catalog::Column& column) const {
    std::string_view problem;
    if (!column.is_not_null()) {
      problem = "must be declared NOT NULL before identity can be added";
    } else if (column.identity() != catalog::IDENTITY_NONE) {
      problem = "is already an identity column";
    } else if (column.has_default_value() || column.has_generation()) {
      problem = "already has a default value";
    } else {
      return {};
    }
    return MakeError(sqlstate::kObjectNotInPrerequisiteState, "column \"{}\" of relation \"{}\" {}",
                     column.name(), table_->name(), problem);
  }

  Status DropIdentity(const Command& command, catalog::Column* column) {
    if (column->identity() == catalog::IDENTITY_NONE) {
      return SkipOrFail(command,
                        MakeError(sqlstate::kObjectNotInPrerequisiteState,
                                  "column \"{}\" of relation \"{}\" is not an identity column",
                                  column->name(), table_->name()));
    }
    const catalog::ObjectId sequence_id = column->sequence_id();
    column->clear_identity();
    column->clear_sequence_id();
    return DropSequence(editor_, *editor_.FindSequence(sequence_id), false);
  }

  Editor& editor_;
  catalog::Table* table_;
  const OriginalTable original_{*table_, editor_.draft().conversions};
  std::set<catalog::ColumnId> retyped_column_ids_;
  std::vector<pg_query::Constraint> constraints_;
};

}  // namespace

Status AlterTable(Editor& editor, const pg_query::AlterTableStmt& statement) {
  ASSIGN_OR_RETURN(const QualifiedName name, GetQualifiedName(statement.relation()));
  ASSIGN_OR_RETURN(const Relation relation,
                   editor.ResolveAlteredRelation(name, statement.missing_ok()));
  if (!relation.exists()) return {};
  // ALTER TABLE applies to every kind of relation.
  if (statement.objtype() != pg_query::OBJECT_TABLE) {
    RETURN_IF_ERROR(CheckRelationKind(relation, name.name, statement.objtype()));
  }
  if (relation.view != nullptr) return AlterView(editor, relation.view, statement.cmds());
  for (const pg_query::Node& node : statement.cmds()) {
    const pg_query::AlterTableType action = node.alter_table_cmd().subtype();
    if (relation.is_materialized_view() && action != pg_query::AT_ChangeOwner)
      return MakeUnsupportedError(DescribeAlterTableAction(action) + " on a materialized view");
  }
  if (relation.is_table()) {
    editor.draft().altered_table_ids.insert(relation.table->id());
    return TableAlteration(editor, relation.table).Run(statement.cmds());
  }
  for (const pg_query::Node& node : statement.cmds()) {
    const Command& command = node.alter_table_cmd();
    if (relation.sequence != nullptr && command.subtype() == pg_query::AT_ChangeOwner) {
      RETURN_IF_ERROR(ChangeOwner(editor, relation, command.newowner()));
    } else if (relation.index != nullptr && command.subtype() == pg_query::AT_SetRelOptions) {
      RETURN_IF_ERROR(CheckStorageOptions(command.def().list().items()));
    } else {
      return MakeUnsupportedError("this ALTER action on an index or a sequence");
    }
  }
  return {};
}

}  // namespace kintsugi::sql::ddl
