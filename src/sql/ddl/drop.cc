#include <fmt/format.h>

#include <algorithm>
#include <set>

#include "sql/ddl/edits.h"
#include "sql/ddl/expiry.h"

namespace kintsugi::sql::ddl {
namespace {

// Objects that are dropped together. Views, foreign keys and defaults may depend on them.
class Removal {
 public:
  explicit Removal(Editor& editor) : editor_(editor) {}

  void AddObject(catalog::ObjectId id) { ids_.insert(id); }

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
    if (!dependents.empty() && !cascades) {
      return AddErrorDetail(
          MakeError(sqlstate::kDependentObjectsStillExist,
                    "cannot drop {} because other objects depend on it", description),
          fmt::format("{} depends on {}", dependents.front(), description),
          "Use DROP ... CASCADE to drop the dependent objects too.");
    }
    if (dependents.size() == 1) editor_.AddNotice("drop cascades to " + dependents.front());
    if (dependents.size() > 1) {
      editor_.AddNotice(fmt::format("drop cascades to {} other objects", dependents.size()));
    }
    const auto is_removed = [this](const auto& object) { return ids_.contains(object.id()); };
    editor_.data().tables.RemoveIf(is_removed);
    editor_.data().views.RemoveIf(is_removed);
    editor_.data().sequences.RemoveIf(is_removed);
    const auto is_affected = [&](const catalog::Table& table) {
      return std::ranges::any_of(table.indexes(), is_removed) ||
             std::ranges::any_of(table.constraints(), is_removed) ||
             std::ranges::any_of(table.columns(), [&](const auto& column) {
               return columns_.contains({table.id(), column.id()}) ||
                      ids_.contains(column.sequence_id());
             });
    };
    for (catalog::Table* table : editor_.data().tables.EditIf(is_affected)) {
      RemoveIf(table->mutable_indexes(), is_removed);
      RemoveIf(table->mutable_constraints(), is_removed);
      RemoveIf(table->mutable_columns(), [&](const catalog::Column& column) {
        return columns_.contains({table->id(), column.id()});
      });
      for (catalog::Column& column : *table->mutable_columns()) {
        if (!ids_.contains(column.sequence_id())) continue;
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

  bool DependsOnRemovedObject(const catalog::ViewQuery& query) const {
    for (const catalog::ViewSource& source : query.sources()) {
      if (ids_.contains(source.relation_id())) return true;
      for (const catalog::ColumnId id : source.used_column_ids()) {
        if (columns_.contains({source.relation_id(), id})) return true;
      }
    }
    return std::any_of(query.constraint_ids().begin(), query.constraint_ids().end(),
                       [this](catalog::ObjectId id) { return ids_.contains(id); });
  }

  void RemoveDependentViews(std::vector<std::string>* descriptions) {
    for (size_t previous_count = SIZE_MAX; previous_count != ids_.size();) {
      previous_count = ids_.size();
      for (const catalog::Table& view : editor_.data().views) {
        if (DependsOnRemovedObject(view.query()) && ids_.insert(view.id()).second) {
          descriptions->push_back("view " + view.name());
        }
      }
    }
  }

  // Returns their descriptions.
  std::vector<std::string> RemoveDependents() {
    std::vector<std::string> dependents;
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
        if (!ids_.contains(column.sequence_id()) || columns_.contains({table.id(), column.id()})) {
          continue;
        }
        has_late_bound_default_ |= IsLateBoundDefault(column.default_value().source());
        dependents.push_back(
            fmt::format("default value for column {} of table {}", column.name(), table.name()));
      }
    }
    RemoveDependentViews(&dependents);
    return dependents;
  }

  Editor& editor_;
  std::set<catalog::ObjectId> ids_;
  std::set<std::pair<TableId, catalog::ColumnId>> columns_;
  bool has_late_bound_default_ = false;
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

}  // namespace

Status DropObjects(Editor& editor, const pg_query::DropStmt& statement) {
  const pg_query::ObjectType type = statement.remove_type();
  const std::string kind = DescribeObjectType(type);
  if (type != pg_query::OBJECT_TABLE && type != pg_query::OBJECT_INDEX &&
      type != pg_query::OBJECT_SEQUENCE && type != pg_query::OBJECT_VIEW) {
    return MakeUnsupportedError("DROP of a " + kind);
  }
  if (statement.concurrent() && editor.context().is_in_transaction_block) {
    return MakeError(sqlstate::kActiveSqlTransaction,
                     "DROP INDEX CONCURRENTLY cannot run inside a transaction block");
  }
  Removal removal(editor);
  std::vector<std::string> descriptions;
  for (const pg_query::Node& object : statement.objects()) {
    ASSIGN_OR_RETURN(const QualifiedName name, GetQualifiedName(GetNames(object.list().items())));
    const Result<Relation> relation = editor.ResolveRelation(name);
    if (!relation.ok()) {
      const std::string message = fmt::format("{} \"{}\" does not exist", kind, name.name);
      if (statement.missing_ok()) {
        editor.AddNotice(message + ", skipping");
        continue;
      }
      if (!relation.status().HasCode(sqlstate::kUndefinedTable)) return relation.status();
      return MakeError(
          type == pg_query::OBJECT_INDEX ? sqlstate::kUndefinedObject : sqlstate::kUndefinedTable,
          "{}", message);
    }
    RETURN_IF_ERROR(CheckRelationKind(*relation, name.name, type));
    RETURN_IF_ERROR(editor.CheckOwnership(*relation));
    RETURN_IF_ERROR(AddRelation(editor, *relation, &removal));
    descriptions.push_back(kind + " " + name.name);
  }
  return removal.Apply(fmt::format("{}", fmt::join(descriptions, ", ")),
                       statement.behavior() == pg_query::DROP_CASCADE);
}

Status DropColumn(Editor& editor, catalog::Table* table, const catalog::Column& column,
                  bool cascades) {
  if (column.id() == table->distribution_column_id()) {
    return MakeUnsupportedError("dropping the distribution column");
  }
  editor.draft().dropped_columns.emplace(table->id(), column);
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
