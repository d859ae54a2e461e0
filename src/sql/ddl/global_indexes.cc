#include "sql/ddl/global_indexes.h"

#include <fmt/format.h>

#include <algorithm>
#include <map>
#include <set>

#include "catalog/functions.h"
#include "catalog/global_indexes.h"
#include "sql/ddl/editor.h"
#include "sql/ddl/entry_layout.h"
#include "sql/ddl/sqlite_text.h"
#include "sql/ddl/table_copy.h"

namespace kintsugi::sql::ddl {
namespace {

using catalog::GlobalIndex;

bool LacksDistributionColumn(const catalog::Table& table, const catalog::Index& index) {
  return index.is_unique() && std::ranges::count(index.keys(), table.distribution_column_id(),
                                                 &catalog::IndexKey::column_id) == 0;
}

bool IsGlobal(const catalog::Table& table, const catalog::Index& index) {
  return table.kind() == catalog::TABLE_DISTRIBUTED && !index.is_null_guard() &&
         (index.has_global() || index.has_global_option() || LacksDistributionColumn(table, index));
}

bool IsPending(const catalog::Index& index) {
  return index.global().state() == GlobalIndex::PENDING;
}

// Widening another column than the first key keeps the stored entries.
std::string MakeFingerprint(const catalog::Table& table, const EntryLayout& layout) {
  std::string text = fmt::format("{} {}", layout.columns[0].type_oid(), Join(layout.values));
  for (const catalog::ColumnId id : layout.value_column_ids) {
    text += fmt::format(" {}", catalog::FindColumn(table, id)->conversion_count());
  }
  return text;
}

// It is longer than any identifier, so no statement can use it.
std::string MakeHiddenName(catalog::ObjectId id) {
  return fmt::format("kintsugi_global_index_entries_{:034}", id);
}

catalog::Index* EditBuildingIndex(TableId entry_table_id, Draft* draft) {
  const auto is_match = [&](const catalog::Index& index) {
    return index.global().entry_table_id() == entry_table_id &&
           index.global().state() == GlobalIndex::BUILDING;
  };
  const std::vector<catalog::Table*> tables = draft->catalog.tables.EditIf(
      [&](const catalog::Table& table) { return std::ranges::any_of(table.indexes(), is_match); });
  return tables.empty() ? nullptr : &*std::ranges::find_if(*tables[0]->mutable_indexes(), is_match);
}

class IndexUpdater {
 public:
  explicit IndexUpdater(Draft* draft) : draft_(draft), data_(draft->catalog) {}

  Status Run() {
    std::vector<catalog::Table> tables;
    for (const catalog::Table& table : data_.tables) {
      if (table.is_entry_table()) old_entry_tables_[table.id()] = table;
      const auto is_global = [&](const catalog::Index& index) { return IsGlobal(table, index); };
      if (std::ranges::any_of(table.indexes(), is_global)) tables.push_back(table);
    }
    for (const catalog::Table& original : tables) {
      catalog::Table table = original;
      for (catalog::Index& index : *table.mutable_indexes()) {
        if (IsGlobal(table, index)) AppendDistributionColumn(table, &index);
      }
      for (catalog::Index& index : *table.mutable_indexes()) {
        if (index.has_global()) RETURN_IF_ERROR(UpdateEntryTable(table, &index));
      }
      if (!catalog::IsSameDefinition(table, original)) *data_.tables.Edit(table.id()) = table;
    }
    for (const auto& entry : old_entry_tables_) draft_->truncated_table_ids.erase(entry.first);
    data_.tables.RemoveIf(
        [&](const auto& table) { return old_entry_tables_.contains(table.id()); });
    return tables.empty() ? Status() : RefuseReferenceCascades();
  }

 private:
  static void AppendDistributionColumn(const catalog::Table& table, catalog::Index* index) {
    GlobalIndex& global = *index->mutable_global();
    if (LacksDistributionColumn(table, *index)) {
      index->add_keys()->set_column_id(table.distribution_column_id());
      global.set_has_appended_key(true);
    }
    // SQLite does not cluster a table on a nullable column.
    if (!catalog::FindColumn(table, table.distribution_column_id())->is_not_null()) {
      index->clear_is_primary();
    }
  }

  catalog::ObjectId AllocateId() {
    data_.header.set_last_object_id(data_.header.last_object_id() + 1);
    return data_.header.last_object_id();
  }

  Status UpdateEntryTable(const catalog::Table& table, catalog::Index* index) {
    if (index->are_nulls_equal()) {
      return MakeUnsupportedError(
          fmt::format("NULLS NOT DISTINCT in the global index \"{}\"", index->name()));
    }
    if (!index->is_unique() && catalog::FindDeclaredPrimaryKey(table) == nullptr) {
      return MakeUnsupportedError(fmt::format(
          "the non-unique global index \"{}\" on a table without a primary key", index->name()));
    }
    const EntryLayout layout(table, *index);
    GlobalIndex& global = *index->mutable_global();
    const std::string fingerprint = MakeFingerprint(table, layout);
    const bool is_kept =
        global.fingerprint() == fingerprint && old_entry_tables_.contains(global.entry_table_id());
    catalog::Table old_table;
    if (is_kept) {
      old_table = std::move(old_entry_tables_.extract(global.entry_table_id()).mapped());
    } else {
      old_table.set_id(AllocateId());
      old_table.set_name(MakeHiddenName(old_table.id()));
      catalog::Index& key = *old_table.add_indexes();
      key.set_id(AllocateId());
      key.set_name(MakeHiddenName(key.id()));
      global.set_entry_table_id(old_table.id());
      global.set_fingerprint(fingerprint);
      global.set_state(GlobalIndex::PENDING);
      draft_->altered_table_ids.insert(table.id());
    }
    const catalog::Table entry_table = MakeEntryTable(table, layout, old_table);
    if (!is_kept) {
      data_.tables.Add(entry_table);
    } else if (!catalog::IsSameDefinition(entry_table, old_table)) {
      *data_.tables.Edit(entry_table.id()) = entry_table;
    }
    if (draft_->truncated_table_ids.contains(table.id()) && !IsPending(*index)) {
      draft_->truncated_table_ids.insert(entry_table.id());
    }
    return {};
  }

  // `old_table` supplies the ids and names.
  static catalog::Table MakeEntryTable(const catalog::Table& table, const EntryLayout& layout,
                                       const catalog::Table& old_table) {
    catalog::Table entries;
    entries.set_id(old_table.id());
    entries.set_name(old_table.name());
    entries.set_is_entry_table(true);
    entries.set_schema_id(table.schema_id());
    entries.set_kind(catalog::TABLE_DISTRIBUTED);
    entries.set_colocation_id(table.colocation_id());
    entries.set_distribution_column_id(1);
    entries.set_last_column_id(layout.columns.size());
    catalog::Index& key = *entries.add_indexes();
    key.set_id(old_table.indexes(0).id());
    key.set_name(old_table.indexes(0).name());
    key.set_is_unique(true);
    key.set_is_primary(true);
    for (const catalog::Column& column : layout.columns) {
      *entries.add_columns() = column;
      if (column.is_not_null()) key.add_keys()->set_column_id(column.id());
    }
    return entries;
  }

  // The cascades of a reference write change rows without a plan that could maintain entries.
  Status RefuseReferenceCascades() const {
    std::map<TableId, uint32_t> events;  // Those that such a write can cause.
    for (const catalog::Table& table : data_.tables) {
      if (table.kind() != catalog::TABLE_REFERENCE) continue;
      events[table.id()] = catalog::TRIGGER_DELETE | catalog::TRIGGER_UPDATE;
    }
    for (std::map<TableId, uint32_t> previous; previous != events;) {
      previous = events;
      for (const catalog::Table& table : data_.tables) {
        for (const catalog::Constraint& key : table.constraints()) {
          const auto parent = events.find(key.referenced_table_id());
          if (parent == events.end()) continue;
          const uint32_t key_events = catalog::GetActionEvents(key, parent->second);
          events[table.id()] |= key_events;
          RETURN_IF_ERROR(RefuseEntryChange(table, key, key_events));
        }
      }
    }
    return {};
  }

  static Status RefuseEntryChange(const catalog::Table& table, const catalog::Constraint& key,
                                  uint32_t events) {
    const auto is_in_key = [&](catalog::ColumnId id) { return Contains(key.column_ids(), id); };
    for (const catalog::Index& index : table.indexes()) {
      if (events == 0 || !index.has_global()) continue;
      if ((events & catalog::TRIGGER_DELETE) != 0 ||
          std::ranges::any_of(EntryLayout(table, index).value_column_ids, is_in_key) ||
          std::ranges::any_of(GetPrimaryKeyColumnIds(table), is_in_key)) {
        return MakeUnsupportedError(fmt::format(
            "the global index \"{}\", whose rows a write of a reference table may change "
            "through the foreign key \"{}\",",
            index.name(), key.name()));
      }
    }
    return {};
  }

  Draft* const draft_;
  catalog::Definitions& data_;
  // Those that no index has claimed yet.
  std::map<TableId, catalog::Table> old_entry_tables_;
};

}  // namespace

Status UpdateGlobalIndexes(Draft* draft) { return IndexUpdater(draft).Run(); }

bool HasPendingIndex(const catalog::Table& table) {
  return std::ranges::any_of(table.indexes(), IsPending);
}

void MarkPendingIndexesValid(catalog::Definitions* catalog) {
  for (catalog::Table* table : catalog->tables.EditIf(HasPendingIndex)) {
    for (catalog::Index& index : *table->mutable_indexes()) {
      if (IsPending(index)) index.mutable_global()->set_state(GlobalIndex::VALID);
    }
  }
}

void ActivatePendingIndexes(TableId table_id, Draft* draft) {
  catalog::Table* table = draft->catalog.tables.Edit(table_id);
  if (table == nullptr) return;
  std::vector<TableId> entry_table_ids;
  for (catalog::Index& index : *table->mutable_indexes()) {
    if (!IsPending(index)) continue;
    index.mutable_global()->set_state(GlobalIndex::VALID);
    entry_table_ids.push_back(index.global().entry_table_id());
  }
  for (const TableId id : entry_table_ids) RenumberTable(id, draft);
}

void BeginIndexBuild(TableId table_id, const std::string& index_name, Draft* draft) {
  catalog::Table* table = draft->catalog.tables.Edit(table_id);
  if (table == nullptr ||
      !catalog::FindColumn(*table, table->distribution_column_id())->is_not_null()) {
    return;
  }
  for (catalog::Index& index : *table->mutable_indexes()) {
    if (index.name() == index_name && IsPending(index)) {
      index.mutable_global()->set_state(GlobalIndex::BUILDING);
    }
  }
}

void FinishIndexBuild(TableId entry_table_id, Draft* draft) {
  if (catalog::Index* index = EditBuildingIndex(entry_table_id, draft)) {
    index->mutable_global()->set_state(GlobalIndex::VALID);
  }
}

void AbandonIndexBuild(TableId entry_table_id, Draft* draft) {
  const catalog::Index* index = EditBuildingIndex(entry_table_id, draft);
  if (index == nullptr) return;
  const catalog::ObjectId id = index->id();
  const auto uses_index = [id](const catalog::Constraint& key) { return key.index_id() == id; };
  const auto is_affected = [&](const catalog::Table& table) {
    return catalog::FindIndex(table, id) != nullptr ||
           std::ranges::any_of(table.constraints(), uses_index);
  };
  for (catalog::Table* table : draft->catalog.tables.EditIf(is_affected)) {
    RemoveIf(table->mutable_constraints(), uses_index);
    RemoveIf(table->mutable_indexes(), [id](const auto& other) { return other.id() == id; });
  }
  draft->catalog.tables.RemoveIf([&](const auto& table) { return table.id() == entry_table_id; });
}

}  // namespace kintsugi::sql::ddl
