#include <algorithm>
#include <array>
#include <set>
#include <utility>

#include "catalog/global_indexes.h"
#include "sql/ddl/edits.h"
#include "sql/ddl/generated_columns.h"
#include "types/functions.h"

namespace kintsugi::sql::ddl {
namespace {

using ColumnIds = google::protobuf::RepeatedField<uint32_t>;

Status AddCheck(Editor& editor, catalog::Table* table, const pg_query::Constraint& definition) {
  catalog::Constraint constraint;
  ASSIGN_OR_RETURN(
      *constraint.mutable_check(),
      editor.CompileExpression(definition.raw_expr(), *table, TableExpressionKind::kCheck));
  *constraint.mutable_column_ids() = constraint.check().column_ids();
  constraint.set_name(definition.conname());
  if (constraint.name().empty()) {
    std::vector<std::string> column_names;
    if (constraint.column_ids_size() == 1) {
      column_names.push_back(catalog::FindColumn(*table, constraint.column_ids(0))->name());
    }
    constraint.set_name(
        editor.ChooseName(*table, column_names, "check", Editor::NameUse::kConstraint));
  }
  RETURN_IF_ERROR(CheckConstraintNameIsFree(*table, constraint.name()));
  constraint.set_id(editor.AllocateId());
  constraint.set_is_not_valid(definition.skip_validation());
  editor.SetCheckContext(constraint);
  if (!constraint.is_not_valid()) editor.RequireExecution(constraint.check().function_ids());
  *table->add_constraints() = std::move(constraint);
  return {};
}

Status ResolveForeignKeyColumns(const catalog::Table& table, const NodeList& names,
                                ColumnIds* column_ids) {
  if (names.size() > kMaxKeyColumnCount) {
    return MakeError(sqlstate::kTooManyColumns, "cannot have more than {} keys in a foreign key",
                     kMaxKeyColumnCount);
  }
  for (const std::string& name : GetNames(names)) {
    const catalog::Column* column = catalog::FindColumn(table, name);
    if (column == nullptr) {
      return MakeError(sqlstate::kUndefinedColumn,
                       "column \"{}\" referenced in foreign key constraint does not exist", name);
    }
    column_ids->Add(column->id());
  }
  return {};
}

// Sets the constraint's referenced columns and index.
Status ResolveReferencedKey(const catalog::Table& table, const NodeList& names,
                            catalog::Constraint* constraint) {
  if (names.empty()) {
    const catalog::Index* primary_key = catalog::FindDeclaredPrimaryKey(table);
    if (primary_key == nullptr) {
      return MakeError(sqlstate::kUndefinedObject,
                       "there is no primary key for referenced table \"{}\"", table.name());
    }
    for (const catalog::IndexKey* key : catalog::GetDeclaredKeys(*primary_key)) {
      constraint->add_referenced_column_ids(key->column_id());
    }
    constraint->set_index_id(primary_key->id());
    return {};
  }
  ColumnIds& column_ids = *constraint->mutable_referenced_column_ids();
  RETURN_IF_ERROR(ResolveForeignKeyColumns(table, names, &column_ids));
  const std::set<catalog::ColumnId> column_set(column_ids.begin(), column_ids.end());
  if (std::cmp_not_equal(column_set.size(), column_ids.size())) {
    return MakeError(sqlstate::kInvalidForeignKey,
                     "foreign key referenced-columns list must not contain duplicates");
  }
  for (const catalog::Index& index : table.indexes()) {
    std::set<catalog::ColumnId> key_set;
    for (const auto* key : catalog::GetDeclaredKeys(index)) key_set.insert(key->column_id());
    // A global key may be referenced together with the distribution column.
    if (index.global().has_appended_key() && column_set.contains(table.distribution_column_id())) {
      key_set.insert(table.distribution_column_id());
    }
    if (index.is_unique() && !index.has_predicate() && key_set == column_set) {
      constraint->set_index_id(index.id());
      return {};
    }
  }
  return MakeError(sqlstate::kInvalidForeignKey,
                   "there is no unique constraint matching given keys for referenced table \"{}\"",
                   table.name());
}

Result<catalog::ReferentialAction> ParseAction(const std::string& code) {
  if (code == "r") return catalog::ACTION_RESTRICT;
  if (code == "c") return catalog::ACTION_CASCADE;
  if (code == "n") return catalog::ACTION_SET_NULL;
  if (code == "d") return MakeUnsupportedError("the referential action SET DEFAULT");
  return catalog::ACTION_NO_ACTION;
}

Status AddForeignKey(Editor& editor, catalog::Table* table,
                     const pg_query::Constraint& definition) {
  if (!definition.fk_del_set_cols().empty()) {
    return MakeUnsupportedError("ON DELETE SET NULL with a column list");
  }
  catalog::Constraint constraint;
  constraint.set_kind(catalog::CONSTRAINT_FOREIGN_KEY);
  constraint.set_name(definition.conname().empty()
                          ? editor.ChooseName(*table, GetNames(definition.fk_attrs()), "fkey",
                                              Editor::NameUse::kConstraint)
                          : definition.conname());
  RETURN_IF_ERROR(CheckConstraintNameIsFree(*table, constraint.name()));
  ASSIGN_OR_RETURN(const catalog::Table* referenced_table,
                   editor.ResolveTable(definition.pktable()));
  if (referenced_table->is_unlogged() && !table->is_unlogged()) {
    return MakeError(sqlstate::kInvalidTableDefinition,
                     "constraints on permanent tables may reference only permanent tables");
  }
  RETURN_IF_ERROR(
      ResolveForeignKeyColumns(*table, definition.fk_attrs(), constraint.mutable_column_ids()));
  RETURN_IF_ERROR(ResolveReferencedKey(*referenced_table, definition.pk_attrs(), &constraint));
  if (!editor.HasPrivileges(referenced_table->access(), catalog::PRIVILEGE_REFERENCES)) {
    return MakeError(sqlstate::kInsufficientPrivilege, "permission denied for table {}",
                     referenced_table->name());
  }
  if (constraint.column_ids_size() != constraint.referenced_column_ids_size()) {
    return MakeError(sqlstate::kInvalidForeignKey,
                     "number of referencing and referenced columns for foreign key disagree");
  }
  RETURN_IF_ERROR(CheckForeignKeyTypes(*table, constraint, *referenced_table));
  ASSIGN_OR_RETURN(const auto on_delete, ParseAction(definition.fk_del_action()));
  ASSIGN_OR_RETURN(const auto on_update, ParseAction(definition.fk_upd_action()));
  constraint.set_id(editor.AllocateId());
  constraint.set_referenced_table_id(referenced_table->id());
  constraint.set_on_delete(on_delete);
  constraint.set_on_update(on_update);
  constraint.set_is_deferrable(definition.deferrable());
  constraint.set_is_initially_deferred(definition.initdeferred());
  constraint.set_is_match_full(definition.fk_matchtype() == "f");
  constraint.set_is_not_valid(definition.skip_validation());
  *table->add_constraints() = std::move(constraint);
  return {};
}

int GetCreationRank(const pg_query::Constraint& constraint) {
  static constexpr std::array kOrder = {pg_query::CONSTR_CHECK, pg_query::CONSTR_PRIMARY,
                                        pg_query::CONSTR_UNIQUE};
  return std::find(kOrder.begin(), kOrder.end(), constraint.contype()) - kOrder.begin();
}

// As in PostgreSQL, an unnamed UNIQUE that repeats an earlier key of the statement is dropped.
bool IsRedundantKey(const pg_query::Constraint& constraint,
                    std::span<const pg_query::Constraint> earlier_constraints) {
  if (constraint.contype() != pg_query::CONSTR_UNIQUE || !constraint.conname().empty() ||
      constraint.keys().empty() || !constraint.including().empty()) {
    return false;
  }
  return std::any_of(earlier_constraints.begin(), earlier_constraints.end(),
                     [&](const auto& other) {
                       return GetNames(other.keys()) == GetNames(constraint.keys()) &&
                              other.nulls_not_distinct() == constraint.nulls_not_distinct();
                     });
}

bool IsTextType(types::Oid type) {
  return type == types::oid::kText || type == types::oid::kVarchar;
}

}  // namespace

Status AddConstraints(Editor& editor, catalog::Table* table,
                      std::vector<pg_query::Constraint> constraints) {
  std::stable_sort(constraints.begin(), constraints.end(), [](const auto& left, const auto& right) {
    return GetCreationRank(left) < GetCreationRank(right);
  });
  for (size_t i = 0; i < constraints.size(); ++i) {
    const pg_query::Constraint& constraint = constraints[i];
    if (constraint.deferrable() && constraint.contype() != pg_query::CONSTR_FOREIGN) {
      return MakeUnsupportedError("a deferrable constraint other than a foreign key");
    }

    if (IsRedundantKey(constraint, {constraints.data(), i})) continue;
    switch (constraint.contype()) {
      case pg_query::CONSTR_CHECK:
        RETURN_IF_ERROR(AddCheck(editor, table, constraint));
        break;
      case pg_query::CONSTR_PRIMARY:
      case pg_query::CONSTR_UNIQUE:
        RETURN_IF_ERROR(AddKeyConstraint(editor, table, constraint));
        break;
      case pg_query::CONSTR_FOREIGN:
        RETURN_IF_ERROR(AddForeignKey(editor, table, constraint));
        break;
      default:
        return MakeUnsupportedError("an exclusion constraint");
    }
  }
  return CheckActionsAvoidGeneration(*table);
}

Status CheckConstraintNameIsFree(const catalog::Table& table, const std::string& name) {
  if (catalog::FindConstraint(table, name) == nullptr) return {};
  return MakeError(sqlstate::kDuplicateObject,
                   "constraint \"{}\" for relation \"{}\" already exists", name, table.name());
}

Status CheckForeignKeyTypes(const catalog::Table& table, const catalog::Constraint& constraint,
                            const catalog::Table& referenced_table) {
  for (int i = 0; i < constraint.column_ids_size(); ++i) {
    const catalog::Column& column = *catalog::FindColumn(table, constraint.column_ids(i));
    const catalog::Column& referenced_column =
        *catalog::FindColumn(referenced_table, constraint.referenced_column_ids(i));
    const types::Oid type = column.type_oid();
    const types::Oid referenced_type = referenced_column.type_oid();
    if (type == referenced_type || (IsIntegerType(type) && IsIntegerType(referenced_type)) ||
        (IsTextType(type) && IsTextType(referenced_type))) {
      continue;
    }
    const std::string columns = fmt::format(
        "Key columns \"{}\" and \"{}\" are of incompatible types: {} and {}.", column.name(),
        referenced_column.name(), types::FormatType(type), types::FormatType(referenced_type));
    const bool is_valid_in_postgresql =
        types::CanCoerce(type, referenced_type, types::CoercionContext::kImplicit) ||
        (types::GetTypeInfo(type).category == types::Category::kDateTime &&
         types::CanCoerce(referenced_type, type, types::CoercionContext::kImplicit));
    if (is_valid_in_postgresql) {
      return AddErrorDetail(MakeUnsupportedError("a foreign key that converts its values"),
                            columns);
    }
    return AddErrorDetail(
        MakeError(sqlstate::kDatatypeMismatch,
                  "foreign key constraint \"{}\" cannot be implemented", constraint.name()),
        columns);
  }
  return {};
}

}  // namespace kintsugi::sql::ddl
