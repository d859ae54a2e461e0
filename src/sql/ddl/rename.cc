#include <utility>

#include "sql/ddl/edits.h"
#include "sql/ddl/namespaces.h"
#include "sql/ddl/null_guards.h"
#include "sql/ddl/routines.h"
#include "sql/ddl/user_types.h"

namespace kintsugi::sql::ddl {
namespace {

Result<catalog::Constraint*> ResolveConstraint(catalog::Table* table, const std::string& name) {
  for (catalog::Constraint& constraint : *table->mutable_constraints()) {
    if (constraint.name() == name) return &constraint;
  }
  return MakeError(sqlstate::kUndefinedObject, "constraint \"{}\" for table \"{}\" does not exist",
                   name, table->name());
}

Status RenameRelation(Editor& editor, const Relation& relation, const std::string& new_name) {
  RETURN_IF_ERROR(editor.CheckRelationNameIsFree(relation.schema_id(), new_name));
  if (catalog::Table* table_or_view = relation.table_or_view()) {
    RETURN_IF_ERROR(editor.CheckTypeNameIsFree(relation.schema_id(), new_name));
    table_or_view->set_name(new_name);
  } else if (relation.index != nullptr) {
    if (relation.index->constraint_id() != 0) {
      RETURN_IF_ERROR(CheckConstraintNameIsFree(*relation.table, new_name));
      (*ResolveConstraint(relation.table, relation.index->name()))->set_name(new_name);
    }
    RenameIndex(relation.table, *relation.index, new_name);
  } else {
    relation.sequence->set_name(new_name);
    const auto is_affected = [&](const catalog::Table& table) {
      return std::ranges::count(table.columns(), relation.sequence->id(),
                                &catalog::Column::sequence_id) != 0;
    };
    for (catalog::Table* table : editor.data().tables.EditIf(is_affected)) {
      for (catalog::Column& column : *table->mutable_columns()) {
        if (column.sequence_id() != relation.sequence->id() || !column.has_default_value())
          continue;
        if (IsLateBoundDefault(column.default_value().source())) {
          return MakeUnsupportedError("renaming a sequence that a default names as text");
        }
        column.mutable_default_value()->set_source(FormatSequenceDefault(*relation.sequence));
      }
    }
  }
  return {};
}

Status RenameConstraint(Editor& editor, catalog::Table* table, const std::string& old_name,
                        const std::string& new_name) {
  ASSIGN_OR_RETURN(catalog::Constraint * constraint, ResolveConstraint(table, old_name));
  if (constraint->kind() == catalog::CONSTRAINT_PRIMARY_KEY ||
      constraint->kind() == catalog::CONSTRAINT_UNIQUE) {
    return RenameRelation(editor, editor.FindRelation(table->schema_id(), old_name), new_name);
  }
  RETURN_IF_ERROR(CheckConstraintNameIsFree(*table, new_name));
  constraint->set_name(new_name);
  return {};
}

}  // namespace

Status RenameObject(Editor& editor, const pg_query::RenameStmt& statement) {
  const pg_query::ObjectType type = statement.rename_type();
  if (IsFunctionType(type)) return RenameFunction(editor, statement);
  if (type == pg_query::OBJECT_TRIGGER) return RenameTrigger(editor, statement);
  if (IsTypeKind(type)) return RenameType(editor, statement);
  if (type == pg_query::OBJECT_SCHEMA)
    return RenameSchema(editor, statement.subname(), statement.newname());
  if (type == pg_query::OBJECT_ROLE) {
    return RenameRole(editor, statement.subname(), statement.newname());
  }
  const bool is_table_part =
      type == pg_query::OBJECT_TABCONSTRAINT ||
      (type == pg_query::OBJECT_COLUMN && (statement.relation_type() == pg_query::OBJECT_TABLE ||
                                           statement.relation_type() == pg_query::OBJECT_VIEW ||
                                           statement.relation_type() == pg_query::OBJECT_MATVIEW));
  if (!is_table_part && type != pg_query::OBJECT_TABLE && type != pg_query::OBJECT_INDEX &&
      type != pg_query::OBJECT_SEQUENCE && type != pg_query::OBJECT_VIEW &&
      type != pg_query::OBJECT_MATVIEW) {
    return MakeUnsupportedError("renaming a " + DescribeObjectType(type));
  }
  ASSIGN_OR_RETURN(const QualifiedName name, GetQualifiedName(statement.relation()));
  ASSIGN_OR_RETURN(const Relation relation,
                   editor.ResolveAlteredRelation(name, statement.missing_ok()));
  if (!relation.exists()) return {};
  if (!is_table_part) {
    if (type == pg_query::OBJECT_SEQUENCE || type == pg_query::OBJECT_VIEW ||
        type == pg_query::OBJECT_MATVIEW) {
      RETURN_IF_ERROR(CheckRelationKind(relation, name.name, type));
    }
    return RenameRelation(editor, relation, statement.newname());
  }
  if (type == pg_query::OBJECT_COLUMN && relation.table_or_view() != nullptr) {
    return RenameColumn(editor, relation.table_or_view(), statement.subname(), statement.newname());
  }
  RETURN_IF_ERROR(CheckRelationKind(relation, name.name, pg_query::OBJECT_TABLE));
  return RenameConstraint(editor, relation.table, statement.subname(), statement.newname());
}

Status SetComment(Editor& editor, const pg_query::CommentStmt& statement) {
  const pg_query::ObjectType type = statement.objtype();
  if (IsFunctionType(type)) {
    ASSIGN_OR_RETURN(catalog::Function * function,
                     ResolveOwnedFunction(editor, statement.object().object_with_args()));
    function->set_comment(statement.comment());
    return {};
  }
  if (type == pg_query::OBJECT_TRIGGER) {
    ASSIGN_OR_RETURN(catalog::Trigger * trigger,
                     ResolveTrigger(editor, GetNames(statement.object().list().items())));
    trigger->set_comment(statement.comment());
    return {};
  }
  const auto set_comment = [&](const auto& object) {
    if (object.ok()) (*object)->set_comment(statement.comment());
    return object.status();
  };
  const std::string& simple_name = statement.object().string().sval();
  if (IsTypeKind(type))
    return set_comment(ResolveOwnedType(editor, statement.object().type_name().names(), type));
  if (type == pg_query::OBJECT_SCHEMA) return set_comment(ResolveOwnedSchema(editor, simple_name));
  if (type == pg_query::OBJECT_DATABASE)
    return set_comment(ResolveOwnedDatabase(editor, simple_name));
  if (type == pg_query::OBJECT_EXTENSION) {
    // Dumps of PostgreSQL 10 and earlier repeat the built-in comment.
    if (simple_name == "plpgsql" && statement.comment() == "PL/pgSQL procedural language")
      return {};
    return set_comment(ResolveOwnedExtension(editor, simple_name));
  }
  const bool is_table_part =
      type == pg_query::OBJECT_COLUMN || type == pg_query::OBJECT_TABCONSTRAINT;
  if (!is_table_part && type != pg_query::OBJECT_TABLE && type != pg_query::OBJECT_INDEX &&
      type != pg_query::OBJECT_SEQUENCE && type != pg_query::OBJECT_VIEW &&
      type != pg_query::OBJECT_MATVIEW) {
    return MakeUnsupportedError("COMMENT on a " + DescribeObjectType(type));
  }
  std::vector<std::string> parts = GetNames(statement.object().list().items());
  std::string part_name;
  if (is_table_part) {
    if (parts.size() < 2) return MakeError(sqlstate::kSyntaxError, "column name must be qualified");
    part_name = std::move(parts.back());
    parts.pop_back();
  }
  ASSIGN_OR_RETURN(const QualifiedName name, GetQualifiedName(parts));
  ASSIGN_OR_RETURN(const Relation relation, editor.ResolveRelation(name));
  if (type != pg_query::OBJECT_COLUMN ||
      (relation.view == nullptr && !relation.is_materialized_view())) {
    RETURN_IF_ERROR(
        CheckRelationKind(relation, name.name, is_table_part ? pg_query::OBJECT_TABLE : type));
  }
  RETURN_IF_ERROR(editor.CheckOwnership(relation));
  if (type == pg_query::OBJECT_COLUMN) {
    ASSIGN_OR_RETURN(catalog::Column * column, ResolveColumn(relation.table_or_view(), part_name));
    column->set_comment(statement.comment());
  } else if (type == pg_query::OBJECT_TABCONSTRAINT) {
    ASSIGN_OR_RETURN(catalog::Constraint * constraint,
                     ResolveConstraint(relation.table, part_name));
    constraint->set_comment(statement.comment());
  } else if (type == pg_query::OBJECT_INDEX) {
    relation.index->set_comment(statement.comment());
  } else if (type == pg_query::OBJECT_SEQUENCE) {
    relation.sequence->set_comment(statement.comment());
  } else {
    relation.table_or_view()->set_comment(statement.comment());
  }
  return {};
}

}  // namespace kintsugi::sql::ddl
