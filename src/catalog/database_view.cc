#include "catalog/database_view.h"

#include <algorithm>
#include <set>
#include <utility>

namespace kintsugi::catalog {
namespace {

// A domain's check is validated only if `rule`, and each other hidden check that applies it, is.
void MarkDomainCheckNotValid(const Table& table, const Constraint& rule, Definitions& view) {
  const auto column = std::ranges::find(table.columns(), rule.column_ids(0), &Column::id);
  if (column == table.columns().end() || view.types.Find(column->domain_id()) == nullptr) return;
  for (Constraint& check :
       *view.types.Edit(column->domain_id())->mutable_domain()->mutable_checks()) {
    if (check.name() == rule.domain_rule().check_name()) check.set_is_not_valid(true);
  }
}

}  // namespace

std::optional<Definitions> MakeDatabaseView(const Definitions& definitions,
                                            DatabaseId database_id) {
  const auto has_hidden_parts = [](const Table& table) {
    return std::ranges::any_of(table.columns(), &Column::domain_id) ||
           std::ranges::any_of(table.indexes(), &Index::is_null_guard);
  };
  if (definitions.header.databases_size() <= 1 && database_id == kInitialDatabaseId &&
      std::ranges::none_of(definitions.tables, has_hidden_parts)) {
    return std::nullopt;
  }
  Definitions view = definitions;
  std::set<SchemaId> schema_ids = {kCatalogSchema.oid};
  for (const Schema& schema : std::exchange(*view.header.mutable_schemas(), {})) {
    if (schema.database_id() != database_id) continue;
    *view.header.add_schemas() = schema;
    schema_ids.insert(schema.id());
  }
  for (const Extension& extension : std::exchange(*view.header.mutable_extensions(), {})) {
    if (extension.database_id() == database_id) *view.header.add_extensions() = extension;
  }
  const auto is_foreign = [&](const auto& object) {
    return !schema_ids.contains(object.schema_id());
  };
  for (const Function& function : std::exchange(*view.header.mutable_functions(), {})) {
    if (!is_foreign(function)) *view.header.add_functions() = function;
  }
  view.tables.RemoveIf(is_foreign);
  view.views.RemoveIf(is_foreign);
  view.sequences.RemoveIf(is_foreign);
  view.types.RemoveIf(is_foreign);

  for (Table* table : view.tables.EditIf(has_hidden_parts)) {
    for (const Index& index : std::exchange(*table->mutable_indexes(), {})) {
      if (!index.is_null_guard()) *table->add_indexes() = index;
    }
    for (const Constraint& constraint : std::exchange(*table->mutable_constraints(), {})) {
      if (!constraint.has_domain_rule()) {
        *table->add_constraints() = constraint;
      } else if (constraint.is_not_valid()) {
        MarkDomainCheckNotValid(*table, constraint, view);
      }
    }
    for (Column& column : *table->mutable_columns()) {
      if (column.has_domain_default()) column.clear_default_value();
    }
  }
  return view;
}

}  // namespace kintsugi::catalog
