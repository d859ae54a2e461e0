#include "backup/dependent_tables.h"

#include <absl/strings/str_join.h>

#include <algorithm>

#include "catalog/global_indexes.h"
#include "common/status.h"
#include "metadata/cluster_content.h"

namespace kintsugi::backup {
namespace {

// Returns null if no element has that id.
template <typename Elements>
const typename Elements::value_type* FindById(const Elements& elements, uint32_t id) {
  const auto found = std::ranges::find(elements, id, &Elements::value_type::id);
  return found == elements.end() ? nullptr : &*found;
}

bool HasNewConstraint(const catalog::Table& old_table, const catalog::Table& table) {
  const auto is_new_constraint = [&](const catalog::Constraint& constraint) {
    const catalog::Constraint* old = FindById(old_table.constraints(), constraint.id());
    return (constraint.kind() == catalog::CONSTRAINT_CHECK ||
            constraint.kind() == catalog::CONSTRAINT_FOREIGN_KEY) &&
           !constraint.is_not_valid() && (old == nullptr || old->is_not_valid());
  };
  const auto is_new_not_null = [&](const catalog::Column& column) {
    const catalog::Column* old = FindById(old_table.columns(), column.id());
    return column.is_not_null() &&
           (old == nullptr ? column.initial_value().empty() : !old->is_not_null());
  };
  return std::ranges::any_of(table.constraints(), is_new_constraint) ||
         std::ranges::any_of(table.columns(), is_new_not_null);
}

bool HasReferenceParent(const catalog::Catalog& catalog, const catalog::Table& table) {
  return std::ranges::any_of(table.constraints(), [&](const catalog::Constraint& constraint) {
    return constraint.kind() == catalog::CONSTRAINT_FOREIGN_KEY &&
           catalog.FindTable(constraint.referenced_table_id())->kind() == catalog::TABLE_REFERENCE;
  });
}

bool HasNewIndex(const catalog::Table& old_table, const catalog::Table& table) {
  return std::ranges::any_of(table.indexes(), [&](const catalog::Index& index) {
    return FindById(old_table.indexes(), index.id()) == nullptr;
  });
}

bool HasLostColumn(const catalog::Table& old_table, const catalog::Table& table) {
  return std::ranges::any_of(old_table.columns(), [&](const catalog::Column& column) {
    return FindById(table.columns(), column.id()) == nullptr;
  });
}

// The definitions cannot tell: a conversion may keep the type, or a later one may restore it, and
// TRUNCATE changes none.
bool HasLaterStep(const metadata::ClusterContent& archived, const metadata::ClusterContent& current,
                  const catalog::Table& table, rpc::SchemaStep::Kind kind) {
  const auto* group = FindById(current.groups(), table.colocation_id());
  const auto* old_group = FindById(archived.groups(), table.colocation_id());
  if (group == nullptr) return false;
  const std::string name = catalog::GetPhysicalTableName(table.id());
  const uint64_t old_version = old_group == nullptr ? 0 : metadata::GetSchemaVersion(*old_group);
  for (const rpc::SchemaChange& change : group->schema_history()) {
    if (change.version() <= old_version) continue;
    for (const rpc::SchemaStep& step : change.steps()) {
      if (step.kind() == kind && step.name() == name) return true;
    }
  }
  return false;
}

}  // namespace

std::string DependentTables::Describe() const {
  std::string text;
  const auto add_sentence = [&text](const std::vector<std::string>& names,
                                    std::string_view effect) {
    if (!names.empty()) text += fmt::format(" {}: \"{}\".", effect, absl::StrJoin(names, "\", \""));
  };
  add_sentence(source_names,
               "These tables were dropped or truncated since, or lost a column, so older data that "
               "the lost writes had copied from them is missing");
  add_sentence(filled_names,
               "These tables were created, distributed or copied since, or lost a column, and may "
               "lack older data too");
  add_sentence(constrained_names,
               "These tables got a constraint or a conversion since, or have a reference table "
               "that changed, and may have rows that violate a constraint");
  add_sentence(rebuilt_names,
               "These tables got an index or a column conversion since, and if that fails on the "
               "restored rows, the shard does not serve that table");
  return text;
}

bool DependentTables::NeedsConfirmation() const {
  return !source_names.empty() || !filled_names.empty() || !constrained_names.empty();
}

DependentTables FindDependentTables(const metadata::ClusterContent& archived,
                                    const metadata::ClusterContent& current,
                                    const std::set<ColocationId>& colocation_ids) {
  const catalog::Catalog old_catalog(archived.catalog());
  const catalog::Catalog catalog(current.catalog());
  const bool are_references_changed = archived.reference_version() != current.reference_version();
  DependentTables tables;
  for (const catalog::Table& old_table : catalog::ListVisibleTables(old_catalog.data())) {
    const catalog::Table* table = catalog.FindTable(old_table.id());
    if (table == nullptr || HasLaterStep(archived, current, *table, rpc::SchemaStep::DROP_TABLE) ||
        (!colocation_ids.contains(table->colocation_id()) && HasLostColumn(old_table, *table))) {
      tables.source_names.push_back(old_table.name());
    }
  }
  for (const catalog::Table& table : catalog::ListVisibleTables(catalog.data())) {
    if (!colocation_ids.contains(table.colocation_id()) || table.is_unwritten()) continue;
    const catalog::Table* old_table = old_catalog.FindTable(table.id());
    if (old_table == nullptr || old_table->colocation_id() != table.colocation_id()) {
      tables.filled_names.push_back(table.name());
      continue;
    }
    // The lost writes may have copied a dropped column's values into another.
    if (HasLostColumn(*old_table, table)) tables.filled_names.push_back(table.name());
    const bool is_converted = HasLaterStep(archived, current, table, rpc::SchemaStep::COPY_ROWS);
    if (is_converted || HasNewConstraint(*old_table, table) ||
        (are_references_changed && HasReferenceParent(catalog, table))) {
      tables.constrained_names.push_back(table.name());
    }
    if (is_converted || HasNewIndex(*old_table, table)) {
      tables.rebuilt_names.push_back(table.name());
      tables.rebuilt_table_ids.push_back(table.id());
    }
  }
  return tables;
}

std::string DescribeTablesAtRisk(const catalog::Catalog& catalog, ColocationId colocation_id) {
  std::vector<std::string> names;
  for (const catalog::Table& table : catalog::ListVisibleTables(catalog.data())) {
    if (table.colocation_id() != colocation_id || table.is_unwritten()) continue;
    catalog::Table unconstrained;
    for (const catalog::Column& column : table.columns())
      unconstrained.add_columns()->set_id(column.id());
    if (HasNewConstraint(unconstrained, table)) names.push_back(table.name());
  }
  std::string text =
      " Older data that the lost writes had copied or moved into the shard is missing too, if its "
      "source was dropped, truncated or distributed since.";
  if (names.empty()) return text;
  return text + fmt::format(
                    " The rows of these tables may violate a constraint that was added, or refer "
                    "to a reference row that was removed, since the first lost write: \"{}\".",
                    absl::StrJoin(names, "\", \""));
}

std::string DescribeInvalidatedIndexes(const catalog::Catalog& catalog, ColocationId group_id) {
  std::vector<std::string> names;
  for (const catalog::Table* table : catalog.GetGroupTables(group_id)) {
    for (const catalog::Index& index : table->indexes()) {
      if (index.has_global()) names.push_back(index.name());
    }
  }
  if (names.empty()) return "";
  return fmt::format(
      " These global indexes become invalid until REINDEX INDEX has rebuilt them, and the unique "
      "ones refuse new keys meanwhile: {}.",
      fmt::join(names, ", "));
}

}  // namespace kintsugi::backup
