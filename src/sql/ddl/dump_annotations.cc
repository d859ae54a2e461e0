#include "sql/ddl/dump_annotations.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>

#include <algorithm>
#include <map>

#include "common/members.h"
#include "sql/ddl/edits.h"
#include "sql/ddl/expiry.h"
#include "sql/ddl/statement.h"
#include "types/io.h"

namespace kintsugi::sql::ddl {
namespace {

constexpr std::string_view kPrefix = "n_distinct=0 /* kintsugi:";

using Fields = std::map<std::string, std::string>;

// Removes the field, and returns its value or else an empty string.
std::string TakeText(Fields* fields, const std::string& key) {
  const Fields::node_type field = fields->extract(key);
  return field.empty() ? "" : field.mapped();
}

Result<uint32_t> TakeNumber(Fields* fields, const std::string& key) {
  const std::string text = TakeText(fields, key);
  if (uint32_t number = 0; absl::SimpleAtoi(text, &number)) return number;
  return MakeError(sqlstate::kInvalidParameterValue,
                   "invalid value for \"{}\" in a kintsugi comment: \"{}\"", key, text);
}

Status ApplyDistributionFields(Editor& editor, catalog::Table* table,
                               const std::string& column_name, Fields* fields) {
  DistributionRequest request{.distribution_type = TakeText(fields, "distribution")};
  if (request.distribution_type != "reference") {
    request.column_name = column_name;
    ASSIGN_OR_RETURN(request.shard_count, TakeNumber(fields, "shard_count"));
    if (fields->contains("placement_count")) {
      ASSIGN_OR_RETURN(request.placement_count, TakeNumber(fields, "placement_count"));
    }
    if (fields->contains("group")) {
      request.colocate_with = "none";
      ASSIGN_OR_RETURN(request.dumped_group_id, TakeNumber(fields, "group"));
    }
  }
  return DistributeTable(editor, request, table);
}

// The plain tables share one shard, so a restore never lowers its count.
Status RaisePlainPlacementCount(Editor& editor, ColocationId group_id, Fields* fields) {
  ASSIGN_OR_RETURN(const int64_t count, TakeNumber(fields, "placement_count"));
  RETURN_IF_ERROR(CheckPlacementCountArgument(count));
  for (catalog::ColocationGroup& group : *editor.data().header.mutable_groups()) {
    if (group.id() == group_id && catalog::GetPlacementCount(group) < count) {
      group.set_placement_count(count);
    }
  }
  return {};
}

// Without such a group a dump names no count, and so takes the restoring cluster's default.
bool HasGroupAboveMinPlacementCount(const catalog::Catalog& catalog) {
  return std::ranges::any_of(catalog.data().groups(), [](const catalog::ColocationGroup& group) {
    return !group.is_dropped() && catalog::GetPlacementCount(group) > kMinPlacementCount;
  });
}

Status ApplyExpiryFields(Editor& editor, catalog::Table* table, const std::string& column_name,
                         Fields* fields) {
  catalog::PendingExpiry& pending = *table->mutable_pending_expiry();
  ASSIGN_OR_RETURN(const catalog::Column* column, ResolveColumn(table, column_name));
  pending.mutable_expiry()->set_column_id(column->id());
  ASSIGN_OR_RETURN(*pending.mutable_expiry()->mutable_age(),
                   ParseExpiryAge(TakeText(fields, "expire_after")));
  ASSIGN_OR_RETURN(const uint32_t count, TakeNumber(fields, "foreign_key_count"));
  pending.set_foreign_key_count(count);
  // The dumps of version 0.4 lack this field.
  if (fields->contains("reachable_key_count")) {
    ASSIGN_OR_RETURN(const uint32_t reachable_count, TakeNumber(fields, "reachable_key_count"));
    pending.set_reachable_key_count(reachable_count);
  }
  if (pending.reachable_key_count() < count) {
    editor.AddNotice(
        fmt::format("if a foreign key to table \"{}\" has an ON DELETE action, its rows do not "
                    "expire until you set expire_column and expire_after again",
                    table->name()),
        "01000");
  }
  // A rule that was suspended or pending in the dumped cluster waits for its index.
  if (TakeText(fields, "expiry_state") == "active" && count == 0)
    ActivateExpiryWithIndex(editor, table);
  return {};
}

uint32_t CountReferencingKeys(const catalog::Definitions& catalog, TableId table_id) {
  uint32_t count = 0;
  for (const catalog::Table& table : catalog.tables) {
    for (const catalog::Constraint& constraint : table.constraints()) {
      if (constraint.referenced_table_id() == table_id) ++count;
    }
  }
  return count;
}

bool ChangesRows(catalog::ReferentialAction action) {
  return action != catalog::ACTION_NO_ACTION && action != catalog::ACTION_RESTRICT;
}

// Counts the keys that reference the table, or one whose rows their actions change, and so on.
uint32_t CountReachableKeys(const catalog::Definitions& catalog, TableId table_id) {
  std::vector<TableId> reached_ids{table_id};
  uint32_t count = 0;
  for (size_t index = 0; index < reached_ids.size(); ++index) {
    for (const catalog::Table& table : catalog.tables) {
      for (const catalog::Constraint& key : table.constraints()) {
        if (key.referenced_table_id() != reached_ids[index]) continue;
        ++count;
        if ((ChangesRows(key.on_delete()) || ChangesRows(key.on_update())) &&
            std::ranges::count(reached_ids, table.id()) == 0) {
          reached_ids.push_back(table.id());
        }
      }
    }
  }
  return count;
}

bool HasKeyWithDeleteAction(const catalog::Definitions& catalog, TableId table_id) {
  for (const catalog::Table& table : catalog.tables) {
    for (const catalog::Constraint& key : table.constraints()) {
      if (key.referenced_table_id() == table_id && ChangesRows(key.on_delete())) return true;
    }
  }
  return false;
}

// Whether every foreign key that could keep one of the table's rows is known to be restored.
bool HasAllDumpedKeys(const catalog::Definitions& catalog, const catalog::Table& table) {
  const catalog::PendingExpiry& pending = table.pending_expiry();
  if (CountReferencingKeys(catalog, table.id()) < pending.foreign_key_count()) return false;
  // A dump of version 0.4 counts only the keys that reference the table itself.
  if (pending.reachable_key_count() < pending.foreign_key_count()) {
    return !HasKeyWithDeleteAction(catalog, table.id());
  }
  return CountReachableKeys(catalog, table.id()) >= pending.reachable_key_count();
}

}  // namespace

uint32_t GetDumpedGroupId(const catalog::CatalogData& catalog,
                          const catalog::ColocationGroup& group) {
  if (group.dumped_id() != 0) return group.dumped_id();
  uint32_t max_id = 0;
  bool is_id_taken = false;
  for (const catalog::ColocationGroup& other : catalog.groups()) {
    max_id = std::max({max_id, other.id(), other.dumped_id()});
    is_id_taken |= other.dumped_id() == group.id();
  }
  return is_id_taken ? max_id + group.id() : group.id();
}

std::string FormatDumpAnnotation(const catalog::Catalog& catalog, const catalog::Table& table,
                                 const catalog::Column& column) {
  std::string fields;
  if (table.kind() == catalog::TABLE_REFERENCE && column.id() == table.columns(0).id()) {
    fields = " distribution=reference";
  } else if (table.kind() == catalog::TABLE_PLAIN && column.id() == table.columns(0).id() &&
             catalog.FindTable(table.id()) != nullptr) {  // A view has no placements.
    const int count = catalog::GetPlacementCount(*catalog.FindGroup(table.colocation_id()));
    if (count > kMinPlacementCount) fields = fmt::format(" placement_count={}", count);
  } else if (column.id() == table.distribution_column_id()) {
    const catalog::ColocationGroup& group = *catalog.FindGroup(table.colocation_id());
    fields = fmt::format(" distribution=hash shard_count={}",
                         std::min<int64_t>(group.shard_count(), kMaxInitialShardCount));
    if (HasGroupAboveMinPlacementCount(catalog)) {
      fields += fmt::format(" placement_count={}", catalog::GetPlacementCount(group));
    }
    if (!group.is_default()) {
      fields += fmt::format(" group={}", GetDumpedGroupId(catalog.data(), group));
    }
  }
  const catalog::Expiry& expiry =
      table.has_expiry() ? table.expiry() : table.pending_expiry().expiry();
  if (column.id() == expiry.column_id()) {
    fields +=
        fmt::format(" expire_after={} foreign_key_count={} reachable_key_count={}",
                    types::FormatText(types::oid::kInterval, types::ValueView::Text(expiry.age()),
                                      {.interval_style = types::IntervalStyle::kIso8601}),
                    table.has_expiry() ? catalog.GetReferencingConstraints(table.id()).size()
                                       : table.pending_expiry().foreign_key_count(),
                    table.has_expiry() ? CountReachableKeys(catalog.definitions(), table.id())
                                       : table.pending_expiry().reachable_key_count());
    if (table.has_expiry()) fields += " expiry_state=active";
  }
  return fields.empty() ? "" : fmt::format("{}{} */", kPrefix, fields);
}

Status ApplyDumpAnnotations(Editor& editor, const ParsedStatement& statement) {
  const pg_query::AlterTableStmt& alteration = statement.node->alter_table_stmt();
  for (const pg_query::Node& node : alteration.cmds()) {
    const pg_query::AlterTableCmd& command = node.alter_table_cmd();
    if (command.subtype() != pg_query::AT_SetOptions) continue;
    std::string_view text = *statement.query;
    text.remove_prefix(command.def().list().items(0).def_elem().location());
    if (!text.starts_with(kPrefix)) continue;
    text.remove_prefix(kPrefix.size());
    Fields fields;
    const std::vector<std::string> items =
        absl::StrSplit(std::string(text.substr(0, text.find("*/"))), ' ', absl::SkipEmpty());
    for (const std::string& item : items) {
      fields.insert(
          std::pair<std::string, std::string>(absl::StrSplit(item, absl::MaxSplits('=', 1))));
    }
    ASSIGN_OR_RETURN(catalog::Table * table, editor.ResolveOwnedTable(alteration.relation()));
    if (fields.contains("distribution")) {
      RETURN_IF_ERROR(ApplyDistributionFields(editor, table, command.name(), &fields));
    }
    if (table->kind() == catalog::TABLE_PLAIN && fields.contains("placement_count")) {
      RETURN_IF_ERROR(RaisePlainPlacementCount(editor, table->colocation_id(), &fields));
    }
    if (fields.contains("expire_after"))
      RETURN_IF_ERROR(ApplyExpiryFields(editor, table, command.name(), &fields));
    if (!fields.empty()) {
      return MakeError(sqlstate::kInvalidParameterValue,
                       "unrecognized field \"{}\" in a kintsugi comment", fields.begin()->first);
    }
  }
  return {};
}

void ActivatePendingExpiries(catalog::Definitions* catalog) {
  const auto is_affected = [&](const catalog::Table& table) {
    return table.has_pending_expiry() || table.expiry().provisional_index_id() != 0;
  };
  for (catalog::Table* table : catalog->tables.EditIf(is_affected)) {
    RemoveProvisionalIndex(table);
    if (!table->has_pending_expiry()) continue;
    if (!table->has_expiry() && HasAllDumpedKeys(*catalog, *table)) {
      *table->mutable_expiry() = table->pending_expiry().expiry();
      if (!CheckExpiry(*table).ok()) table->clear_expiry();
    }
    if (table->has_expiry()) table->clear_pending_expiry();
  }
}

}  // namespace kintsugi::sql::ddl
