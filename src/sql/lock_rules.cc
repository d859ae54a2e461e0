#include "sql/lock_rules.h"

#include <fmt/format.h>

#include <algorithm>
#include <set>

#include "common/probe.h"
#include "rpc/lock_rules.pb.h"
#include "rpc/schema.pb.h"
#include "sql/ddl/foreign_key.h"
#include "sql/ddl/sqlite_text.h"
#include "sql/ddl/staged_tables.h"
#include "sql/tree/table_layout.h"
#include "types/hash.h"

namespace kintsugi::sql {
namespace {

using Rules = rpc::LockRules;

Rules::Column DescribeColumn(const catalog::Column& column, const catalog::Column& locked_column) {
  Rules::Column description;
  description.set_id(column.id());
  description.set_locked_id(locked_column.id());
  description.set_locked_type_oid(locked_column.type_oid());
  description.set_initial_value(column.initial_value());
  return description;
}

Rules::Column DescribeColumn(const catalog::Table& table, catalog::ColumnId column_id) {
  const catalog::Column& column = *catalog::FindColumn(table, column_id);
  return DescribeColumn(column, column);
}

Rules::UniqueKey DescribeUniqueKey(const catalog::Table& table, const catalog::Index& index) {
  Rules::UniqueKey description;
  std::set<catalog::ColumnId> key_ids;
  for (const catalog::IndexKey& key : index.keys()) key_ids.insert(key.column_id());
  std::set<catalog::ColumnId> read_ids(index.predicate().column_ids().begin(),
                                       index.predicate().column_ids().end());
  std::vector<std::string> results;
  if (key_ids.erase(0) == 0) {
    for (const catalog::ColumnId id : key_ids)
      *description.add_columns() = DescribeColumn(table, id);
    if (!index.has_predicate()) return description;
    results = {"1"};
  } else {
    read_ids.merge(key_ids);
    for (const catalog::IndexKey& key : index.keys()) {
      const catalog::Column* column = catalog::FindColumn(table, key.column_id());
      description.add_result_type_oids(column != nullptr ? column->type_oid()
                                                         : key.expression().type_oid());
      read_ids.insert(key.expression().column_ids().begin(), key.expression().column_ids().end());
      results.push_back(RenderIndexKey(key));
    }
  }
  std::vector<std::string> inputs = {"1"};
  for (const catalog::ColumnId id : read_ids) {
    const Rules::Column& column = *description.add_query_columns() = DescribeColumn(table, id);
    inputs.push_back(fmt::format("?{}{} AS {}", description.query_columns_size(),
                                 ddl::RenderCollation(column.locked_type_oid()),
                                 catalog::GetPhysicalColumnName(id)));
  }
  description.set_index_id(index.id());
  description.set_query(
      fmt::format("SELECT {} FROM (SELECT {} LIMIT 1 OFFSET 0) WHERE CASE WHEN {} THEN 1 END",
                  ddl::Join(results), ddl::Join(inputs),
                  index.has_predicate() ? index.predicate().sql() : "1"));
  return description;
}

std::optional<Rules::ForeignKey> DescribeForeignKey(const ddl::ForeignKey& key) {
  Rules::ForeignKey description;
  description.set_parent_table_id(key.parent.id());
  if (key.constraint.is_deferrable()) {
    description.set_deferrable_constraint_id(key.constraint.id());
    description.set_is_initially_deferred(key.constraint.is_initially_deferred());
  }
  for (size_t index = 0; index < key.column_count(); ++index) {
    const catalog::Column& child = *catalog::FindColumn(key.child, key.child_column_ids()[index]);
    const catalog::Column& parent =
        *catalog::FindColumn(key.parent, key.parent_column_ids()[index]);
    if (!types::AreHashCompatible(child.type_oid(), parent.type_oid())) return std::nullopt;
    *description.add_columns() = DescribeColumn(child, parent);
  }
  return description;
}

bool MayConstrainTable(const catalog::StagedObject& object, const std::string& table_name) {
  if (object.hidden_index().empty()) {
    return ddl::ReplaceIdentifiers(object.create_sql(), {{table_name, ""}}) != object.create_sql();
  }
  rpc::HiddenIndex index;
  KINTSUGI_CHECK(index.ParseFromString(object.hidden_index()));
  return index.table_name() == table_name && !index.completion_steps().empty();
}

// Whether the shards may enforce a constraint on the table that the catalog does not have yet.
bool HasPendingConstraint(const catalog::SchemaJob& job, TableId table_id) {
  const std::string name = catalog::GetPhysicalTableName(table_id);
  return std::ranges::any_of(job.objects(),
                             [&](const auto& object) { return MayConstrainTable(object, name); }) ||
         std::ranges::any_of(job.staged_tables(), [&](const catalog::Table& staged) {
           return staged.id() == table_id ||
                  std::ranges::count(staged.constraints(), table_id,
                                     &catalog::Constraint::referenced_table_id) != 0;
         });
}

}  // namespace

std::optional<std::string> CompileLockRules(const catalog::Catalog& catalog,
                                            const catalog::Table& table) {
  for (const catalog::SchemaJob& job : catalog.data().schema_jobs()) {
    if (HasPendingConstraint(job, table.id()) &&
        KINTSUGI_SAFETY_RULE("pending_constraints_lock_keys"))
      return std::nullopt;
  }
  Rules rules;
  Rules::Table& description = *rules.add_tables();
  description.set_id(table.id());
  description.set_lists_reference_keys(true);
  if (table.kind() == catalog::TABLE_DISTRIBUTED) {
    *description.mutable_distribution_column() =
        DescribeColumn(table, table.distribution_column_id());
  }
  for (const catalog::Index& index : table.indexes()) {
    if (index.is_unique()) *description.add_unique_keys() = DescribeUniqueKey(table, index);
  }
  for (const catalog::Constraint& constraint : table.constraints()) {
    if (constraint.kind() != catalog::CONSTRAINT_FOREIGN_KEY) continue;
    const ddl::ForeignKey key(catalog, table, constraint);
    if (key.GetScope() == ddl::ForeignKey::Scope::kUnenforceable) continue;
    std::optional<Rules::ForeignKey> foreign_key = DescribeForeignKey(key);
    if (key.GetScope() == ddl::ForeignKey::Scope::kReference) {
      if (foreign_key) {
        *description.add_reference_keys() = *std::move(foreign_key);
      } else {
        description.set_lists_reference_keys(false);
      }
      continue;
    }
    if (!foreign_key) return std::nullopt;
    *description.add_foreign_keys() = *std::move(foreign_key);
  }
  return rules.SerializeAsString();
}

std::string CompileTableRules(const catalog::Catalog& stored_catalog, TableId table_id) {
  std::set<TableId> table_ids = {table_id};
  for (const catalog::SchemaJob& job : stored_catalog.data().schema_jobs()) {
    if (!HasPendingConstraint(job, table_id)) continue;
    for (const catalog::Table& other : stored_catalog.data().tables()) {
      if (HasPendingConstraint(job, other.id())) table_ids.insert(other.id());
    }
  }
  Rules rules;
  for (const TableId id : table_ids) {
    Rules::Table& description = *rules.add_tables();
    description.set_id(id);
    description.mutable_distribution_column();  // It is locked only under the write's keys.
    const catalog::Table* table = stored_catalog.FindTable(id);
    if (table == nullptr) continue;
    for (const catalog::Constraint& key : table->constraints()) {
      const catalog::Table* parent = stored_catalog.FindTable(key.referenced_table_id());
      if (parent != nullptr && parent->kind() != catalog::TABLE_REFERENCE)
        description.add_foreign_keys()->set_parent_table_id(parent->id());
    }
  }
  return rules.SerializeAsString();
}

std::set<TableId> FindCascadeTargets(const catalog::Catalog& catalog, std::set<TableId> table_ids) {
  std::set<TableId> target_ids;
  while (!table_ids.empty()) {
    const TableId id = table_ids.extract(table_ids.begin()).value();
    if (!target_ids.insert(id).second) continue;
    for (const auto [child, key] : catalog.GetReferencingConstraints(id)) {
      if (ddl::ChangesRows(*key)) table_ids.insert(child->id());
    }
  }
  return target_ids;
}

}  // namespace kintsugi::sql
