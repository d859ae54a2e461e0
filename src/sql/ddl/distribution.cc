#include <algorithm>
#include <charconv>
#include <set>

#include "common/members.h"
#include "sql/ddl/dump_annotations.h"
#include "sql/ddl/edits.h"
#include "sql/ddl/expiry.h"
#include "sql/ddl/global_indexes.h"

namespace kintsugi::sql::ddl {
namespace {

Result<catalog::Table*> ResolveRegclass(Editor& editor, const std::string& text) {
  TableId id = 0;
  const auto [end, error] = std::from_chars(text.data(), text.data() + text.size(), id);
  if (error == std::errc() && end == text.data() + text.size()) {
    catalog::Table* table = editor.FindTable(id);
    if (table != nullptr && editor.GetNames().IsInDatabase(table->schema_id())) return table;
    return MakeError(sqlstate::kUndefinedTable, "relation with OID {} does not exist", id);
  }
  ASSIGN_OR_RETURN(const QualifiedName name, ParseQualifiedName(text));
  return editor.ResolveTable(name);
}

ColocationId AddGroup(Editor& editor, int64_t shard_count, types::Oid type, bool is_default) {
  Draft& draft = editor.draft();
  const size_t created_count = draft.created_colocation_ids.size();
  catalog::ColocationGroup* group = editor.data().header.add_groups();
  if (created_count < draft.reserved_colocation_ids.size()) {
    group->set_id(draft.reserved_colocation_ids[created_count]);
  } else {
    editor.data().header.set_last_colocation_id(editor.data().header.last_colocation_id() + 1);
    group->set_id(editor.data().header.last_colocation_id());
  }
  group->set_shard_count(shard_count);
  group->set_distribution_type_oid(type);
  group->set_is_default(is_default);
  draft.created_colocation_ids.push_back(group->id());
  return group->id();
}

Result<ColocationId> FindGroupOfTable(Editor& editor, const std::string& other_table_name,
                                      const catalog::Table& table, types::Oid type) {
  ASSIGN_OR_RETURN(const catalog::Table* other, ResolveRegclass(editor, other_table_name));
  if (other->kind() != catalog::TABLE_DISTRIBUTED) {
    return MakeError(sqlstate::kInvalidParameterValue,
                     "cannot colocate with \"{}\", which is not a hash-distributed table",
                     other->name());
  }
  if (catalog::FindColumn(*other, other->distribution_column_id())->type_oid() != type) {
    return AddErrorDetail(MakeError(sqlstate::kDatatypeMismatch, "cannot colocate tables {} and {}",
                                    other->name(), table.name()),
                          "Their distribution columns have different types.");
  }
  editor.draft().dependency_table_ids.insert(other->id());
  return other->colocation_id();
}

bool HasTableOfOtherDatabase(Editor& editor, ColocationId group_id) {
  const catalog::NameResolver names = editor.GetNames();
  for (const catalog::Table& table : editor.data().tables) {
    if (table.colocation_id() == group_id && !names.IsInDatabase(table.schema_id())) return true;
  }
  return false;
}

// As in Citus, a table joins its database's default group with its type, shard count and placement
// count unless it names another table or 'none'.
Result<ColocationId> ChooseGroup(Editor& editor, const DistributionRequest& request,
                                 const catalog::Table& table, types::Oid type) {
  const bool is_default = request.colocate_with == "default";
  if (!is_default && request.colocate_with != "none") {
    if (request.shard_count.has_value() || request.placement_count.has_value()) {
      return MakeError(sqlstate::kInvalidParameterValue,
                       "cannot use colocate_with with a table and {} at the same time",
                       request.shard_count.has_value() ? "shard_count" : "placement_count");
    }
    return FindGroupOfTable(editor, request.colocate_with, table, type);
  }
  const int64_t shard_count = request.shard_count.value_or(editor.context().default_shard_count);
  if (shard_count < 1 || shard_count > kMaxInitialShardCount) {
    return MakeError(sqlstate::kInvalidParameterValue,
                     "{} is outside the valid range for parameter \"shard_count\" (1 .. {})",
                     shard_count, kMaxInitialShardCount);
  }
  const int64_t placement_count =
      request.placement_count.value_or(editor.context().default_placement_count);
  RETURN_IF_ERROR(CheckPlacementCountArgument(placement_count));
  // set_placement_count must not keep later tables out of a default group, because their foreign
  // keys need the co-location. They never get fewer placements than the setting asks for.
  ColocationId raised_group_id = 0;
  for (const catalog::ColocationGroup& group : editor.data().header.groups()) {
    const bool was_dumped_group =
        request.dumped_group_id != 0 &&
        request.dumped_group_id == GetDumpedGroupId(editor.data().header, group);
    if (is_default == group.is_default() && (is_default || was_dumped_group) &&
        (group.shard_count() == shard_count || group.initial_shard_count() == shard_count) &&
        group.distribution_type_oid() == type && !HasTableOfOtherDatabase(editor, group.id())) {
      if (catalog::GetPlacementCount(group) == placement_count) return group.id();
      if (raised_group_id == 0 && catalog::GetPlacementCount(group) > placement_count) {
        raised_group_id = group.id();
      }
    }
  }
  if (raised_group_id != 0 && !request.placement_count.has_value()) return raised_group_id;
  const ColocationId id = AddGroup(editor, shard_count, type, is_default);
  catalog::ColocationGroup& group = *editor.data().header.mutable_groups()->rbegin();
  group.set_dumped_id(request.dumped_group_id);
  group.set_placement_count(placement_count);
  return id;
}

Status DistributeByHash(Editor& editor, const DistributionRequest& request, catalog::Table* table) {
  if (request.distribution_type != "hash") {
    return MakeUnsupportedError(fmt::format("distribution type \"{}\"", request.distribution_type));
  }
  const std::string& column_name = *request.column_name;
  ASSIGN_OR_RETURN(const catalog::Column* column, ResolveColumn(table, column_name));
  if (!types::IsComparable(column->type_oid())) {
    return MakeError(sqlstate::kUndefinedFunction, "could not identify a hash function for type {}",
                     types::FormatType(column->type_oid()));
  }
  ASSIGN_OR_RETURN(const ColocationId group_id,
                   ChooseGroup(editor, request, *table, column->type_oid()));
  table->set_kind(catalog::TABLE_DISTRIBUTED);
  table->set_colocation_id(group_id);
  table->set_distribution_column_id(column->id());
  return {};
}

// Returns why the foreign key cannot be enforced, or an empty string.
std::string_view FindForeignKeyProblem(const catalog::Table& table,
                                       const catalog::Constraint& constraint,
                                       const catalog::Table& referenced_table) {
  // A plain table may reference a distributed one until it is distributed itself, and meanwhile
  // holds no reference.
  if (table.kind() == catalog::TABLE_PLAIN) return "";
  if (referenced_table.kind() == catalog::TABLE_PLAIN) {
    return "A distributed or reference table cannot reference a plain table. Distribute the "
           "referenced table first, or both in one transaction.";
  }
  if (table.kind() == catalog::TABLE_REFERENCE) {
    return referenced_table.kind() == catalog::TABLE_REFERENCE
               ? ""
               : "A reference table can reference only reference tables.";
  }
  bool has_distribution_column = false;
  bool pairs_distribution_columns = false;
  for (int i = 0; i < constraint.column_ids_size(); ++i) {
    if (constraint.column_ids(i) != table.distribution_column_id()) continue;
    has_distribution_column = true;
    pairs_distribution_columns |=
        constraint.referenced_column_ids(i) == referenced_table.distribution_column_id();
  }
  const bool references_reference_table = referenced_table.kind() == catalog::TABLE_REFERENCE;
  if (!references_reference_table &&
      (table.colocation_id() != referenced_table.colocation_id() || !pairs_distribution_columns)) {
    return "Distributed tables must be co-located, and the foreign key must pair their "
           "distribution columns.";
  }
  if (has_distribution_column &&
      (constraint.on_delete() == catalog::ACTION_SET_NULL ||
       constraint.on_update() == catalog::ACTION_SET_NULL ||
       (references_reference_table && constraint.on_update() == catalog::ACTION_CASCADE))) {
    return "Its referential action would change the distribution column.";
  }
  return "";
}

}  // namespace

Result<std::vector<Error>> ApplyDistribution(const DistributionRequest& request,
                                             const EditContext& context, Draft* draft) {
  Editor editor(draft, context);
  ASSIGN_OR_RETURN(catalog::Table * table, ResolveRegclass(editor, request.table_name));
  RETURN_IF_ERROR(editor.CheckOwnership({.table = table}));
  RETURN_IF_ERROR(DistributeTable(editor, request, table));
  RETURN_IF_ERROR(UpdateGlobalIndexes(draft));
  return editor.TakeNotices();
}

Status DistributeTable(Editor& editor, const DistributionRequest& request, catalog::Table* table) {
  if (table->kind() != catalog::TABLE_PLAIN) {
    return MakeError(sqlstate::kInvalidTableDefinition, "table \"{}\" is already distributed",
                     table->name());
  }
  if (request.column_name.has_value()) {
    RETURN_IF_ERROR(DistributeByHash(editor, request, table));
  } else {
    table->set_kind(catalog::TABLE_REFERENCE);
    RETURN_IF_ERROR(CheckExpiry(*table));
    table->clear_colocation_id();
  }
  return {};
}

ColocationId AddPlainGroup(Editor& editor) {
  return AddGroup(editor, /*shard_count=*/1, types::oid::kInvalid, /*is_default=*/false);
}

bool IsForeignKeySupported(const catalog::Table& table, const catalog::Constraint& constraint,
                           const catalog::Table& referenced_table) {
  return FindForeignKeyProblem(table, constraint, referenced_table).empty();
}

Status CheckForeignKeyDistribution(const catalog::Catalog& catalog) {
  for (const catalog::Table& table : catalog.data().tables()) {
    for (const catalog::Constraint& constraint : table.constraints()) {
      const catalog::Table* referenced_table = catalog.FindTable(constraint.referenced_table_id());
      if (referenced_table == nullptr) continue;
      const std::string_view problem = FindForeignKeyProblem(table, constraint, *referenced_table);
      if (problem.empty()) continue;
      return AddErrorDetail(MakeUnsupportedError(fmt::format(
                                "foreign key \"{}\" from \"{}\" to \"{}\"", constraint.name(),
                                table.name(), referenced_table->name())),
                            std::string(problem));
    }
  }
  return {};
}

void RemoveUnusedGroups(catalog::Definitions* catalog) {
  std::set<ColocationId> used_ids;
  for (const catalog::Database& database : catalog->header.databases())
    used_ids.insert(database.plain_colocation_id());
  for (const catalog::Table& table : catalog->tables) used_ids.insert(table.colocation_id());
  for (const catalog::SchemaJob& job : catalog->header.schema_jobs()) {
    used_ids.insert(job.colocation_ids().begin(), job.colocation_ids().end());
  }
  auto* groups = catalog->header.mutable_groups();
  RemoveIf(groups, [&](const auto& group) { return !used_ids.contains(group.id()); });
  std::sort(groups->pointer_begin(), groups->pointer_end(),
            [](const auto* left, const auto* right) { return left->id() < right->id(); });
}

}  // namespace kintsugi::sql::ddl

namespace kintsugi::sql {

Status CheckPlacementCountArgument(int64_t placement_count) {
  if (placement_count < kMinPlacementCount || placement_count > kMaxPlacementCount) {
    return MakeError(sqlstate::kInvalidParameterValue,
                     "{} is outside the valid range for parameter \"placement_count\" ({} .. {})",
                     placement_count, kMinPlacementCount, kMaxPlacementCount);
  }
  return {};
}

}  // namespace kintsugi::sql
