#include "sql/binder/scope.h"

namespace kintsugi::sql {
namespace {

constexpr std::string_view kAmbiguousAlias = "42P09";

Status MakeAmbiguousColumnError(std::string_view name) {
  return MakeError(sqlstate::kAmbiguousColumn, "column reference \"{}\" is ambiguous", name);
}

}  // namespace

Result<ExpressionPtr> FindItemColumn(const ScopeItem& item, std::string_view name) {
  ExpressionPtr found;
  for (const NamedValue& column : item.columns) {
    if (column.name != name) continue;
    if (found != nullptr) return MakeAmbiguousColumnError(name);
    found = column.value;
  }
  return found;
}

Result<ExpressionPtr> FindLocalColumn(const Scope& scope, std::string_view name) {
  ExpressionPtr found;
  for (const ScopeItem& item : scope.items) {
    if (!item.has_visible_columns) continue;
    ASSIGN_OR_RETURN(ExpressionPtr column, FindItemColumn(item, name));
    if (column == nullptr) continue;
    if (found != nullptr) return MakeAmbiguousColumnError(name);
    found = std::move(column);
  }
  return found;
}

Result<ExpressionPtr> FindVisibleColumn(const Scope& scope, std::string_view name) {
  for (const Scope* level = &scope; level != nullptr; level = level->parent) {
    ASSIGN_OR_RETURN(ExpressionPtr column, FindLocalColumn(*level, name));
    if (column != nullptr) return column;
  }
  return ExpressionPtr();
}

const ScopeItem* FindScopeItem(const Scope& scope, std::string_view name) {
  for (const Scope* level = &scope; level != nullptr; level = level->parent) {
    for (const ScopeItem& item : level->items) {
      if (item.name == name) return &item;
    }
  }
  return nullptr;
}

const ScopeItem* FindScopeItem(const Scope& scope, uint32_t schema_id, std::string_view name) {
  for (const Scope* level = &scope; level != nullptr; level = level->parent) {
    for (const ScopeItem& item : level->items) {
      if (item.name == name && item.schema_id == schema_id) return &item;
    }
  }
  return nullptr;
}

Status CheckUnambiguous(const ScopeItem* item) {
  if (item == nullptr || !item->has_shared_name) return {};
  return MakeError(kAmbiguousAlias, "table reference \"{}\" is ambiguous", item->name);
}

const CommonTableEntry* FindCommonTable(const Scope& scope, std::string_view name) {
  for (const Scope* level = &scope; level != nullptr; level = level->parent) {
    for (const CommonTableEntry& entry : level->common_tables) {
      if (entry.name == name) return &entry;
    }
  }
  return nullptr;
}

Status AppendScopeItems(std::vector<ScopeItem> items, std::vector<ScopeItem>* destination) {
  for (ScopeItem& item : items) {
    for (ScopeItem& other : *destination) {
      if (item.name.empty() || item.name != other.name) continue;
      if (!item.schema_id || !other.schema_id || item.schema_id == other.schema_id) {
        return MakeError(sqlstate::kDuplicateAlias, "table name \"{}\" specified more than once",
                         item.name);
      }
      item.has_shared_name = other.has_shared_name = true;
    }
    destination->push_back(std::move(item));
  }
  return {};
}

Status ApplyAlias(const pg_query::Alias& alias, ScopeItem* item) {
  item->name = alias.aliasname();
  const std::vector<std::string> names = GetNames(alias.colnames());
  if (names.size() > item->columns.size()) {
    return MakeError(sqlstate::kInvalidColumnReference,
                     "table \"{}\" has {} columns available but {} columns specified", item->name,
                     item->columns.size(), names.size());
  }
  for (size_t i = 0; i < names.size(); ++i) item->columns[i].name = names[i];
  return {};
}

Status RefuseConditionalSubquery(const Scope& scope, std::string_view function_name,
                                 bool has_side_effects) {
  for (const Scope* outer = scope.parent; outer != nullptr; outer = outer->parent) {
    const std::string_view clause_name = outer->branch_conditions.empty()
                                             ? outer->skippable_clause_name
                                             : "a conditional expression";
    if (clause_name.empty() || (outer->branch_conditions.empty() && !has_side_effects)) continue;
    return MakeUnsupportedError(fmt::format("{} in a subquery of {}", function_name, clause_name));
  }
  return {};
}

}  // namespace kintsugi::sql
