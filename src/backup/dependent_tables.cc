#include "backup/dependent_tables.h"

#include <algorithm>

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

// The definitions cannot tell: a conversion may keep the type, or a later one may restore it.
bool IsCopiedSince(uint64_t schema_version, const metadata::Group& group, TableId table_id) {
  const std::string name = catalog::GetPhysicalTableName(table_id);
  for (; schema_version < group.schema_version; ++schema_version) {
    for (const rpc::SchemaStep& step : group.schema_history->at(schema_version)->steps()) {
      if (step.kind() == rpc::SchemaStep::COPY_ROWS && step.name() == name) return true;
    }
  }
  return false;
}

}  // namespace

DependentTables FindDependentTables(const metadata::ClusterContent& archived,
                                    const metadata::Snapshot& current, ColocationId colocation_id) {
  const catalog::Catalog old_catalog(archived.catalog());
  const bool are_references_changed = archived.reference_version() != current.reference_version;
  const metadata::ClusterContent::Group* old_group = FindById(archived.groups(), colocation_id);
  const uint64_t old_version = old_group == nullptr ? 0 : old_group->schema_history_size();
  DependentTables tables;
  for (const catalog::Table& table : current.catalog->data().tables()) {
    if (table.colocation_id() != colocation_id || table.is_unwritten()) continue;
    const catalog::Table* old_table = old_catalog.FindTable(table.id());
    if (old_table == nullptr || old_table->colocation_id() != colocation_id) {
      tables.filled_names.push_back(table.name());
      continue;
    }
    // The lost writes may have copied a dropped column's values into another.
    if (std::ranges::any_of(old_table->columns(), [&](const catalog::Column& column) {
          return FindById(table.columns(), column.id()) == nullptr;
        })) {
      tables.filled_names.push_back(table.name());
    }
    const bool is_converted =
        IsCopiedSince(old_version, *current.FindGroup(colocation_id), table.id());
    if (is_converted || HasNewConstraint(*old_table, table) ||
        (are_references_changed && HasReferenceParent(*current.catalog, table))) {
      tables.constrained_names.push_back(table.name());
    }
    if (is_converted || HasNewIndex(*old_table, table))
      tables.rebuilt_names.push_back(table.name());
  }
  return tables;
}

}  // namespace kintsugi::backup
