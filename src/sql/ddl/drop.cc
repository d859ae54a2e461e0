#include <fmt/format.h>

#include <algorithm>
#include <set>

#include "catalog/functions.h"
#include "catalog/null_guards.h"
#include "sql/ddl/edits.h"
#include "sql/ddl/expiry.h"
#include "sql/ddl/namespaces.h"
#include "sql/ddl/routines.h"
#include "sql/ddl/user_types.h"
#include "sql/function_result.h"
#include "sql/inverted_indexes.h"
#include "sql/stored_names.h"
#include "sql/view_query.h"

namespace kintsugi::sql::ddl {
namespace {

// Objects that are dropped together. Views, foreign keys and defaults may depend on them.
class Removal {
 public:
  explicit Removal(Editor& editor) : editor_(editor) {}

  void AddObject(catalog::ObjectId id) { ids_.insert(id); }

  void AddSchema(catalog::SchemaId id) { schema_ids_.insert(id); }

  void AddTable(const catalog::Table& table) {
    ids_.insert(table.id());
    for (const catalog::Column& column : table.columns()) AddColumn(table, column.id());
  }

  // Includes the indexes, constraints and owned sequences that use the column.
  void AddColumn(const catalog::Table& table, catalog::ColumnId column_id) {
    columns_.emplace(table.id(), column_id);
    for (const catalog::Index& index : table.indexes()) {
      if (UsesColumn(index, column_id)) AddIndex(index);
    }
    for (const catalog::Constraint& constraint : table.constraints()) {
      if (Contains(constraint.column_ids(), column_id)) ids_.insert(constraint.id());
    }
    for (const catalog::Sequence& sequence : editor_.data().sequences) {
      if (sequence.owner_table_id() == table.id() && sequence.owner_column_id() == column_id) {
        ids_.insert(sequence.id());
      }
    }
  }

  void AddIndex(const catalog::Index& index) {
    ids_.insert(index.id());
    if (index.constraint_id() != 0) ids_.insert(index.constraint_id());
  }

  // `description` names the objects in the error.
  Status Apply(const std::string& description, bool cascades) {
    const std::vector<std::string> dependents = RemoveDependents();
    if (has_late_bound_default_) {
      return MakeUnsupportedError("dropping a sequence that a default names as text");
    }
    if (has_dependent_domain_check_ && cascades)
      return MakeUnsupportedError("CASCADE to a constraint of a domain");
    if (!dependents.empty() && !cascades) {
      return AddErrorDetail(
          MakeError(sqlstate::kDependentObjectsStillExist,
                    "cannot drop {} because other objects depend on it", description),
          fmt::format("{} depends on {}", dependents.front(), description),
          "Use DROP ... CASCADE to drop the dependent objects too.");
    }
    RETURN_IF_ERROR(RecordDroppedColumns());
    if (dependents.size() == 1) editor_.AddNotice("drop cascades to " + dependents.front());
    if (dependents.size() > 1) {
      editor_.AddNotice(fmt::format("drop cascades to {} other objects", dependents.size()));
    }
    const auto is_removed = [this](const auto& object) { return ids_.contains(object.id()); };
    editor_.data().tables.RemoveIf(is_removed);
    editor_.data().views.RemoveIf(is_removed);
    editor_.data().sequences.RemoveIf(is_removed);
    RemoveIf(editor_.data().header.mutable_functions(), is_removed);
    editor_.data().types.RemoveIf(is_removed);
    RemoveIf(editor_.data().header.mutable_extensions(), is_removed);
    RemoveIf(editor_.data().header.mutable_schemas(),
             [this](const auto& schema) { return schema_ids_.contains(schema.id()); });
    const auto is_affected = [&](const catalog::Table& table) {
      return std::ranges::any_of(table.indexes(), is_removed) ||
             std::ranges::any_of(table.triggers(), is_removed) ||
             std::ranges::any_of(table.constraints(), is_removed) ||
             std::ranges::any_of(table.columns(), [&](const auto& column) {
               return columns_.contains({table.id(), column.id()}) ||
                      defaults_.contains({table.id(), column.id()});
             });
    };
    for (catalog::Table* table : editor_.data().tables.EditIf(is_affected)) {
      for (const catalog::Index& index : table->indexes()) {
        if (is_removed(index)) ids_.insert(GetConflictIndex(*table, index).id());
      }
      RemoveIf(table->mutable_indexes(), is_removed);
      RemoveIf(table->mutable_constraints(), is_removed);
      RemoveIf(table->mutable_triggers(), is_removed);
      RemoveIf(table->mutable_columns(), [&](const catalog::Column& column) {
        return columns_.contains({table->id(), column.id()});
      });
      for (catalog::Column& column : *table->mutable_columns()) {
        if (!defaults_.contains({table->id(), column.id()})) continue;
        column.clear_sequence_id();
        column.clear_default_value();
      }
      SuspendExpiryWithoutIndex(editor_, table);
    }
    for (catalog::ObjectId id : ids_) editor_.draft().sequence_restarts.erase(id);
    return {};
  }

 private:
  static bool UsesColumn(const catalog::Index& index, catalog::ColumnId column_id) {
    return Contains(index.predicate().column_ids(), column_id) ||
           Contains(index.included_column_ids(), column_id) ||
           std::any_of(index.keys().begin(), index.keys().end(), [&](const catalog::IndexKey& key) {
             return key.column_id() == column_id ||
                    Contains(key.expression().column_ids(), column_id);
           });
  }

  Status RecordDroppedColumns() {
    for (const catalog::Table& table : editor_.data().tables) {
      const auto first = columns_.lower_bound({table.id(), 0});
      const auto last = columns_.lower_bound({table.id() + 1, 0});
      if (ids_.contains(table.id())) continue;
      for (auto entry = first; entry != last; ++entry) {
        if (entry->second == table.distribution_column_id())
          return MakeUnsupportedError("dropping the distribution column");
        editor_.draft().dropped_columns.emplace(table.id(),
                                                *catalog::FindColumn(table, entry->second));
      }
      // ALTER TABLE may still add a column.
      if (has_dependent_column_ && std::distance(first, last) == table.columns_size())
        return MakeUnsupportedError("a table with no columns");
    }
    return {};
  }

  bool DependsOnRemovedObject(const StoredName& name) const {
    if (ids_.contains(types::GetUserTypeId(name.GetType())) || ids_.contains(name.GetFunctionId()))
      return true;
    const catalog::Extension* extension = editor_.GetNames().FindExtension(name.GetExtensionName());
    return extension != nullptr && ids_.contains(extension->id());
  }

  bool NamesRemovedObject(std::string_view text) const {
    return std::ranges::any_of(ListStoredNames(text), [this](const StoredName& name) {
      return DependsOnRemovedObject(name);
    });
  }

  bool HasRemovedType(const catalog::Column& column) const {
    const types::Type type = GetColumnType(column);
    return HasStoredName(type) && NamesRemovedObject(FormatStoredType(type));
  }

  bool UsesRemovedType(const catalog::Function& function) const {
    const auto is_removed = [this](types::Oid type) {
      return type != catalog::kTriggerTypeOid && HasStoredName(type) &&
             NamesRemovedObject(FormatStoredType(type));
    };
    return is_removed(function.result_type_oid()) ||
           std::ranges::any_of(function.parameters(), [&](const auto& parameter) {
             return is_removed(parameter.type_oid()) ||
                    NamesRemovedObject(parameter.default_source());
           });
  }

  void RemoveSchemaContents(std::vector<std::string>* descriptions) {
    const auto remove_all = [&](const auto& objects, const char* prefix) {
      for (const auto& object : objects) {
        if (schema_ids_.contains(object.schema_id()) && ids_.insert(object.id()).second)
          descriptions->push_back(prefix + object.name());
      }
    };
    for (const catalog::Table& table : editor_.data().tables) {
      if (table.is_entry_table() && schema_ids_.contains(table.schema_id()))
        ids_.insert(table.id());
    }
    remove_all(editor_.data().tables, "table ");
    for (const catalog::Table& table : editor_.data().tables) {
      if (schema_ids_.contains(table.schema_id())) AddTable(table);
    }
    remove_all(editor_.data().views, "view ");
    remove_all(editor_.data().sequences, "sequence ");
    remove_all(editor_.data().types, "type ");
    remove_all(editor_.data().header.functions(), "function ");
    remove_all(editor_.data().header.extensions(), "extension ");
  }

  void RemoveDependentDomains(std::vector<std::string>* descriptions) {
    const auto is_dependent = [this](const catalog::Constraint& check) {
      return NamesRemovedObject(check.check().source());
    };
    for (const catalog::UserType& type : editor_.data().types) {
      if (!type.has_domain() || ids_.contains(type.id()) ||
          !editor_.GetNames().IsInDatabase(type.schema_id()))
        continue;
      const catalog::Column& value = type.domain().value();
      if (HasRemovedType(value) || NamesRemovedObject(value.default_value().source())) {
        ids_.insert(type.id());
        descriptions->push_back("type " + type.name());
      } else if (std::ranges::any_of(type.domain().checks(), is_dependent)) {
        has_dependent_domain_check_ = true;
        descriptions->push_back("a constraint of domain " + type.name());
      }
    }
  }

  // Removes the parts of `table` that use a removed type, extension or column.
  void RemoveDependentParts(const catalog::Table& table, std::vector<std::string>* descriptions) {
    const auto remove_columns = [&](const auto& is_dependent) {
      for (const catalog::Column& column : table.columns()) {
        if (!is_dependent(column) || columns_.contains({table.id(), column.id()})) continue;
        AddColumn(table, column.id());
        has_dependent_column_ = true;
        descriptions->push_back(fmt::format("column {} of table {}", column.name(), table.name()));
      }
    };
    remove_columns([&](const catalog::Column& column) {
      return HasRemovedType(column) || NamesRemovedObject(column.generation().source());
    });
    remove_columns([&](const catalog::Column& column) {
      return std::ranges::any_of(column.generation().column_ids(), [&](catalog::ColumnId id) {
        return columns_.contains({table.id(), id});
      });
    });
    for (const catalog::Constraint& check : table.constraints()) {
      if (NamesRemovedObject(check.check().source()) && ids_.insert(check.id()).second)
        descriptions->push_back(
            fmt::format("constraint {} on table {}", check.name(), table.name()));
    }
    const auto is_dependent_key = [this](const catalog::IndexKey& key) {
      return NamesRemovedObject(key.expression().source());
    };
    for (const catalog::Index& index : table.indexes()) {
      const auto is_used_and_removed = [&](const catalog::Extension& extension) {
        return ids_.contains(extension.id()) && UsesExtension(table, index, extension.name());
      };
      if ((NamesRemovedObject(index.predicate().source()) ||
           std::ranges::any_of(editor_.data().header.extensions(), is_used_and_removed) ||
           std::ranges::any_of(index.keys(), is_dependent_key)) &&
          ids_.insert(index.id()).second)
        descriptions->push_back("index " + index.name());
    }
  }

  bool DependsOnRemovedObject(const catalog::ViewQuery& query) const {
    for (const catalog::ViewSource& source : query.sources()) {
      if (ids_.contains(source.relation_id())) return true;
      for (const catalog::ColumnId id : source.used_column_ids()) {
        if (columns_.contains({source.relation_id(), id})) return true;
      }
    }
    return IsAnyRemoved(query.constraint_ids()) || IsAnyRemoved(query.function_ids());
  }

  bool IsAnyRemoved(const google::protobuf::RepeatedField<uint32_t>& ids) const {
    return std::ranges::any_of(ids, [this](catalog::ObjectId id) { return ids_.contains(id); });
  }

  void RemoveDependentFunctions(std::vector<std::string>* descriptions) {
    for (const catalog::Function& function : editor_.data().header.functions()) {
      if (ids_.contains(function.result_table_id()) && ids_.insert(function.id()).second) {
        descriptions->push_back("function " + DescribeFunction(function));
      }
    }
  }

  void RemoveDependentTriggers(const catalog::Table& table,
                               std::vector<std::string>* descriptions) {
    for (const catalog::Trigger& trigger : table.triggers()) {
      const auto is_used = [&](const auto& column) {
        return column.first == table.id() && ddl::UsesColumn(trigger, column.second);
      };
      if ((ids_.contains(trigger.function_id()) || IsAnyRemoved(trigger.condition_function_ids()) ||
           (editor_.GetNames().IsInDatabase(table.schema_id()) &&
            NamesRemovedObject(trigger.condition())) ||
           std::ranges::any_of(columns_, is_used)) &&
          ids_.insert(trigger.id()).second) {
        descriptions->push_back(
            fmt::format("trigger {} on table {}", trigger.name(), table.name()));
      }
    }
  }

  void RemoveDependentViews(std::vector<std::string>* descriptions) {
    for (size_t previous_count = SIZE_MAX; previous_count != ids_.size();) {
      previous_count = ids_.size();
      RemoveDependentFunctions(descriptions);
      for (const catalog::Table* definition : ListViews(editor_.data())) {
        const catalog::Table& view = *definition;
        const bool uses_removed_type =
            editor_.GetNames().IsInDatabase(view.schema_id()) &&
            (NamesRemovedObject(GetViewQuery(view).text()) ||
             std::ranges::any_of(view.columns(),
                                 [this](const auto& column) { return HasRemovedType(column); }));
        if ((uses_removed_type || DependsOnRemovedObject(GetViewQuery(view))) &&
            ids_.insert(view.id()).second) {
          if (view.has_materialized_query()) AddTable(view);
          descriptions->push_back((view.has_query() ? "view " : "materialized view ") +
                                  view.name());
        }
      }
    }
  }

  // Returns their descriptions.
  std::vector<std::string> RemoveDependents() {
    std::vector<std::string> dependents;
    RemoveSchemaContents(&dependents);
    RemoveDependentDomains(&dependents);
    for (const catalog::Function& function : editor_.data().header.functions()) {
      if (editor_.GetNames().IsInDatabase(function.schema_id()) && UsesRemovedType(function) &&
          ids_.insert(function.id()).second)
        dependents.push_back("function " + DescribeFunction(function));
    }
    for (const catalog::Table& table : editor_.data().tables) {
      if (!ids_.contains(table.id()) && !table.has_materialized_query() &&
          editor_.GetNames().IsInDatabase(table.schema_id()))
        RemoveDependentParts(table, &dependents);
    }
    for (const catalog::Table& table : editor_.data().tables) {
      if (ids_.contains(table.id())) continue;
      for (const catalog::Constraint& constraint : table.constraints()) {
        if (constraint.kind() == catalog::CONSTRAINT_FOREIGN_KEY &&
            ids_.contains(constraint.index_id()) && ids_.insert(constraint.id()).second) {
          dependents.push_back(
              fmt::format("constraint {} on table {}", constraint.name(), table.name()));
        }
      }
      for (const catalog::Column& column : table.columns()) {
        const bool is_dependent = ids_.contains(column.sequence_id()) ||
                                  (NamesRemovedObject(column.default_value().source()) &&
                                   editor_.GetNames().IsInDatabase(table.schema_id()));
        if (!is_dependent || columns_.contains({table.id(), column.id()})) continue;
        defaults_.emplace(table.id(), column.id());
        has_late_bound_default_ |= IsLateBoundDefault(column.default_value().source());
        dependents.push_back(
            fmt::format("default value for column {} of table {}", column.name(), table.name()));
      }
    }
    RemoveDependentViews(&dependents);
    for (const catalog::Table& table : editor_.data().tables) {
      if (table.has_materialized_query() && !ids_.contains(table.id()) &&
          editor_.GetNames().IsInDatabase(table.schema_id()))
        RemoveDependentParts(table, &dependents);
    }
    for (const catalog::Table& table : editor_.data().tables) {
      if (!ids_.contains(table.id())) RemoveDependentTriggers(table, &dependents);
    }
    return dependents;
  }

  Editor& editor_;
  std::set<catalog::ObjectId> ids_;
  std::set<std::pair<TableId, catalog::ColumnId>> columns_;
  std::set<std::pair<TableId, catalog::ColumnId>> defaults_;
  std::set<catalog::SchemaId> schema_ids_;  // Not in `ids_`, since one of them may be 0.
  bool has_late_bound_default_ = false;
  bool has_dependent_column_ = false;
  bool has_dependent_domain_check_ = false;
};

Status AddRelation(Editor& editor, const Relation& relation, Removal* removal) {
  if (relation.index != nullptr) {
    if (relation.index->constraint_id() != 0) {
      return MakeError(sqlstate::kDependentObjectsStillExist,
                       "cannot drop index {0} because constraint {0} on table {1} requires it",
                       relation.index->name(), relation.table->name());
    }
    removal->AddIndex(*relation.index);
  } else if (relation.sequence != nullptr) {
    if (const catalog::Column* column = FindIdentityColumn(editor, *relation.sequence)) {
      return MakeError(sqlstate::kDependentObjectsStillExist,
                       "cannot drop sequence {} because column {} of table {} requires it",
                       relation.sequence->name(), column->name(),
                       editor.FindTable(relation.sequence->owner_table_id())->name());
    }
    removal->AddObject(relation.sequence->id());
  } else if (relation.view != nullptr) {
    removal->AddObject(relation.view->id());
  } else {
    removal->AddTable(*relation.table);
  }
  return {};
}

// Returns the description of the function or trigger.
Result<std::string> AddRoutine(Editor& editor, const pg_query::Node& name, Removal* removal) {
  if (name.has_object_with_args()) {
    ASSIGN_OR_RETURN(const auto* function, ResolveOwnedFunction(editor, name.object_with_args()));
    removal->AddObject(function->id());
    return "function " + DescribeFunction(*function);
  }
  ASSIGN_OR_RETURN(const auto* trigger, ResolveTrigger(editor, GetNames(name.list().items())));
  removal->AddObject(trigger->id());
  return "trigger " + trigger->name();
}

Status DropRoutines(Editor& editor, const pg_query::DropStmt& statement) {
  Removal removal(editor);
  std::vector<std::string> descriptions;
  for (const pg_query::Node& name : statement.objects()) {
    const Result<std::string> description = AddRoutine(editor, name, &removal);
    if (description.ok()) {
      descriptions.push_back(*description);
      continue;
    }
    const std::string& message = description.status().error().message;
    if (!statement.missing_ok() || !message.ends_with("does not exist"))
      return description.status();
    editor.AddNotice(message + ", skipping");
  }
  return removal.Apply(fmt::format("{}", fmt::join(descriptions, ", ")),
                       statement.behavior() == pg_query::DROP_CASCADE);
}

// Returns the object's name.
Result<std::string> AddNamedObject(Editor& editor, pg_query::ObjectType type,
                                   const pg_query::Node& object, Removal* removal) {
  const auto add_object = [&](const auto& resolved) -> Result<std::string> {
    RETURN_IF_ERROR(resolved.status());
    removal->AddObject((*resolved)->id());
    return (*resolved)->name();
  };
  if (IsTypeKind(type)) {
    RETURN_IF_ERROR(CheckHandledFields(object.type_name(), {"names", "typemod"}));
    return add_object(ResolveOwnedType(editor, object.type_name().names(), type));
  }
  if (type == pg_query::OBJECT_EXTENSION)
    return add_object(ResolveOwnedExtension(editor, object.string().sval()));
  if (type == pg_query::OBJECT_SCHEMA) {
    ASSIGN_OR_RETURN(const catalog::Schema* schema,
                     ResolveOwnedSchema(editor, object.string().sval()));
    removal->AddSchema(schema->id());
    return schema->name();
  }
  const std::string kind = DescribeObjectType(type);
  if (type != pg_query::OBJECT_TABLE && type != pg_query::OBJECT_INDEX &&
      type != pg_query::OBJECT_SEQUENCE && type != pg_query::OBJECT_VIEW &&
      type != pg_query::OBJECT_MATVIEW) {
    return MakeUnsupportedError("DROP of a " + kind);
  }
  ASSIGN_OR_RETURN(const QualifiedName name, GetQualifiedName(GetNames(object.list().items())));
  const Result<Relation> relation = editor.ResolveRelation(name);
  if (relation.status().HasCode(sqlstate::kUndefinedTable) || name.schema == "pg_temp") {
    return MakeError(
        type == pg_query::OBJECT_INDEX ? sqlstate::kUndefinedObject : sqlstate::kUndefinedTable,
        "{} \"{}\" does not exist", kind, name.name);
  }
  RETURN_IF_ERROR(relation.status());
  RETURN_IF_ERROR(CheckRelationKind(*relation, name.name, type));
  const bool owns_schema =
      ResolveOwnedSchema(editor,
                         std::string(editor.GetNames().GetSchemaName(relation->schema_id())))
          .ok();
  if (!owns_schema) RETURN_IF_ERROR(editor.CheckOwnership(*relation));
  RETURN_IF_ERROR(AddRelation(editor, *relation, removal));
  return name.name;
}

}  // namespace

Status DropDatabaseContents(Editor& editor, catalog::DatabaseId database_id) {
  Removal removal(editor);
  for (const catalog::Schema& schema : editor.data().header.schemas()) {
    if (schema.database_id() == database_id) removal.AddSchema(schema.id());
  }
  for (const catalog::Extension& extension : editor.data().header.extensions()) {
    if (extension.database_id() == database_id) removal.AddObject(extension.id());
  }
  RETURN_IF_ERROR(removal.Apply("", /*cascades=*/true));
  editor.TakeNotices();
  return {};
}

Status DropObjects(Editor& editor, const pg_query::DropStmt& statement) {
  const pg_query::ObjectType type = statement.remove_type();
  if (IsFunctionType(type) || type == pg_query::OBJECT_TRIGGER)
    return DropRoutines(editor, statement);
  if (statement.concurrent() && editor.context().is_in_transaction_block) {
    return MakeError(sqlstate::kActiveSqlTransaction,
                     "DROP INDEX CONCURRENTLY cannot run inside a transaction block");
  }
  Removal removal(editor);
  std::vector<std::string> descriptions;
  for (const pg_query::Node& object : statement.objects()) {
    const Result<std::string> name = AddNamedObject(editor, type, object, &removal);
    if (name.ok()) {
      descriptions.push_back(DescribeObjectType(type) + " " + *name);
    } else {
      RETURN_IF_ERROR(editor.SkipIfMissing(name.status(), statement.missing_ok()));
    }
  }
  return removal.Apply(fmt::format("{}", fmt::join(descriptions, ", ")),
                       statement.behavior() == pg_query::DROP_CASCADE);
}

Status DropColumn(Editor& editor, catalog::Table* table, const catalog::Column& column,
                  bool cascades) {
  Removal removal(editor);
  removal.AddColumn(*table, column.id());
  return removal.Apply(fmt::format("column {} of table {}", column.name(), table->name()),
                       cascades);
}

Status DropConstraint(Editor& editor, catalog::Table* table, const catalog::Constraint& constraint,
                      bool cascades) {
  Removal removal(editor);
  removal.AddObject(constraint.id());
  if (constraint.kind() == catalog::CONSTRAINT_PRIMARY_KEY ||
      constraint.kind() == catalog::CONSTRAINT_UNIQUE) {
    removal.AddObject(constraint.index_id());
  }
  return removal.Apply(fmt::format("constraint {} on table {}", constraint.name(), table->name()),
                       cascades);
}

Status DropSequence(Editor& editor, const catalog::Sequence& sequence, bool cascades) {
  Removal removal(editor);
  removal.AddObject(sequence.id());
  return removal.Apply("sequence " + sequence.name(), cascades);
}

}  // namespace kintsugi::sql::ddl
