#include "subscription/change_applier.h"

#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <unordered_map>

#include "subscription/row_writer.h"

namespace kintsugi::subscription {
namespace {

using Kind = Change::Kind;

// The result of several changes of one key.
struct MergedRow {
  Kind kind = Kind::kInsert;
  Tuple values;
  bool is_new = false;  // Its first change is an insert, and no delete has followed.
};

// Takes each value that `row` omits from `previous_row`, where that is not a placeholder.
void FillUnchangedValues(const Tuple& previous_row, bool has_only_key, Tuple* row) {
  for (size_t index = 0; index < previous_row.size(); ++index) {
    if ((*row)[index].kind == Field::Kind::kUnchanged &&
        (!has_only_key || previous_row[index].kind == Field::Kind::kText)) {
      (*row)[index] = previous_row[index];
    }
  }
}

Tuple GetNewRow(const Change& change) {
  Tuple row = change.new_row;
  FillUnchangedValues(change.old_row, /*has_only_key=*/true, &row);
  return row;
}

bool ChangesKey(const TargetTable& table, const Change& change) {
  return change.kind == Kind::kUpdate && !change.old_row.empty() &&
         (table.key_indexes.empty() ||
          EncodeKey(table, change.old_row) != EncodeKey(table, GetNewRow(change)));
}

// The source describes a partitioned table with its root's replica identity, but sends the old
// values of each partition's. That is the root's primary key by default, which has then not
// changed.
bool LacksFullOldRow(const TargetTable& table, const Change& change) {
  return change.kind == Kind::kUpdate && table.source->has_full_identity &&
         change.old_row.empty() &&
         (table.key_indexes.empty() || table.key_indexes != table.source->primary_key_indexes);
}

constexpr const char* kPartitionHint =
    "each partition of the source needs the replica identity of its root";

// Fails unless `change`, an UPDATE or DELETE, has the values that identify its row.
Status CheckIdentity(const TargetTable& table, const Change& change) {
  const SourceTable& source = *table.source;
  if (!source.omitted_identity_name.empty() && !table.has_unique_key) {
    return MakeError(sqlstate::kObjectNotInPrerequisiteState,
                     "table {}: the source's UPDATE or DELETE lacks the generated column \"{}\" of "
                     "its replica identity",
                     table.quoted_name, source.omitted_identity_name);
  }
  if (table.key_indexes.empty() && (!source.has_full_identity || (change.kind == Kind::kUpdate &&
                                                                  table.has_unsubscribed_child))) {
    return MakeError(sqlstate::kObjectNotInPrerequisiteState,
                     "table {} needs a primary key for the source's UPDATE or DELETE",
                     table.quoted_name);
  }
  for (const size_t index : table.key_indexes) {
    if (change.old_row.empty() || change.old_row[index].kind != Field::Kind::kNull) continue;
    return MakeError(sqlstate::kObjectNotInPrerequisiteState,
                     "table {}: the source's UPDATE or DELETE has no old value of the key column "
                     "\"{}\"; {}",
                     table.quoted_name, source.column_names[index], kPartitionHint);
  }
  return {};
}

// The merged changes of one table, in the order of their first changes.
class TableChanges {
 public:
  explicit TableChanges(const TargetTable& table) : table_(&table) {}

  const TargetTable& table() const { return *table_; }

  // Returns false if no single change has the effect of the key's changes so far.
  bool Add(Kind kind, Tuple values) {
    const auto [entry, is_new] = indexes_.try_emplace(EncodeKey(*table_, values), rows_.size());
    if (is_new || table_->key_indexes.empty()) {
      rows_.push_back({kind, std::move(values), kind == Kind::kInsert});
      return true;
    }
    MergedRow& row = rows_[entry->second];
    if (kind == Kind::kDelete) {
      // The source may have had an older row with this key: it may not be the source's whole key.
      if (std::exchange(row.is_new, false)) transient_rows_.push_back(row.values);
      row.kind = kind;
    } else if ((kind == Kind::kInsert) != (row.kind == Kind::kDelete)) {
      return false;
    } else if (kind == Kind::kInsert) {
      // The key may have been new in these changes. Its old row must also lose its other columns.
      row.kind = kind;
      replaced_rows_.push_back(row.values);
      if (table_->has_unsubscribed_child) return false;
    }
    FillUnchangedValues(row.values, /*has_only_key=*/false, &values);
    row.values = std::move(values);
    return true;
  }

  Status WriteNewValues(BlockingClient& client) const {
    RETURN_IF_ERROR(DeleteReplacedRows(client));
    RETURN_IF_ERROR(InsertRows(client, *table_, ListRows(Kind::kInsert)));
    const std::vector<const Tuple*> updated_rows = ListRows(Kind::kUpdate);
    return updated_rows.empty() ? Status() : UpdateRows(client, *table_, updated_rows);
  }

  // Has the effect of WriteNewValues and WriteDeletions, but removes every old value before it adds
  // a new one.
  Status WriteByReplacing(BlockingClient& client) const {
    RETURN_IF_ERROR(DeleteReplacedRows(client));
    RETURN_IF_ERROR(WriteDeletions(client));
    RETURN_IF_ERROR(ReplaceRows(client, *table_, ListRows(Kind::kUpdate)));
    return InsertRows(client, *table_, ListRows(Kind::kInsert));
  }

  Status WriteDeletions(BlockingClient& client) const {
    return DeleteRows(client, *table_, ListRows(Kind::kDelete));
  }

 private:
  static std::vector<const Tuple*> ListAddresses(const std::vector<Tuple>& rows) {
    std::vector<const Tuple*> addresses;
    addresses.reserve(rows.size());
    for (const Tuple& row : rows) addresses.push_back(&row);
    return addresses;
  }

  Status DeleteReplacedRows(BlockingClient& client) const {
    RETURN_IF_ERROR(CheckKeysAreAbsent(client, *table_, ListAddresses(transient_rows_)));
    return DeleteRows(client, *table_, ListAddresses(replaced_rows_));
  }

  std::vector<const Tuple*> ListRows(Kind kind) const {
    std::vector<const Tuple*> rows;
    for (const MergedRow& row : rows_) {
      if (row.kind == kind) rows.push_back(&row.values);
    }
    return rows;
  }

  const TargetTable* table_;
  std::vector<MergedRow> rows_;
  std::vector<Tuple> replaced_rows_;   // Deleted, and then inserted again.
  std::vector<Tuple> transient_rows_;  // Inserted, and then deleted.
  std::unordered_map<std::string, size_t> indexes_;
};

// Class 23 has the violations of constraints, and class 54 the limits of one statement.
bool MaySucceedInHalves(const Status& status) {
  const std::string& code = status.error().sqlstate;
  return code == sqlstate::kNoDataFound || code == sqlstate::kOutOfMemory ||
         code.starts_with("23") || code.starts_with("54");
}

}  // namespace

Status ChangeApplier::AddTable(const SourceTablePtr& source) {
  if (tables_.contains(source.get())) return {};
  if (!IsSubscribed(subscription_, *source)) {
    return MakeError(
        sqlstate::kObjectNotInPrerequisiteState,
        "table \"{}.{}\" is new in the publication: give it the source's earlier rows, "
        "and run ALTER SUBSCRIPTION ... REFRESH PUBLICATION WITH (copy_data = false)",
        source->schema_name, source->name);
  }
  ASSIGN_OR_RETURN(tables_[source.get()],
                   TargetTable::Resolve(catalog_, subscription_.database_id(), source));
  return {};
}

// Changes are merged by the text of their keys, which stays the same while a row keeps its key.
bool ChangeApplier::CanMerge(const Change& change) const {
  if (change.kind == Kind::kTruncate) return false;
  const TargetTable& table = GetTable(change);
  if (change.kind == Kind::kInsert) return true;
  if (table.has_ambiguous_key || LacksFullOldRow(table, change)) return false;
  return change.kind == Kind::kDelete ? table.has_canonical_key : !ChangesKey(table, change);
}

Status ChangeApplier::Apply(std::span<const Change> changes) {
  for (const Change& change : changes) {
    for (const SourceTablePtr& source : change.tables) RETURN_IF_ERROR(AddTable(source));
    if (change.kind == Kind::kUpdate || change.kind == Kind::kDelete)
      RETURN_IF_ERROR(CheckIdentity(GetTable(change), change));
  }
  while (!changes.empty()) {
    // A table's columns may differ between its descriptions, so a run has one for each table.
    std::map<std::string_view, const TargetTable*> descriptions;
    const auto end = std::ranges::find_if(changes, [&](const Change& change) {
      const TargetTable& table = GetTable(change);
      return !CanMerge(change) ||
             descriptions.try_emplace(table.quoted_name, &table).first->second != &table;
    });
    const size_t count = std::max<size_t>(end - changes.begin(), 1);
    RETURN_IF_ERROR(CanMerge(changes[0]) ? ApplyInHalves(changes.first(count))
                                         : ApplyAlone(changes[0]));
    changes = changes.subspan(count);
  }
  return {};
}

Status ChangeApplier::ApplyAlone(const Change& change) {
  const TargetTable& table = GetTable(change);
  if (change.kind == Kind::kUpdate) {
    const Tuple new_row = GetNewRow(change);
    const Status status = table.AddNameToError(
        UpdateRow(client_, table, change.old_row.empty() ? new_row : change.old_row, new_row));
    if (!status.HasCode(sqlstate::kNoDataFound) || !LacksFullOldRow(table, change)) return status;
    Error error = status.error();
    error.message += fmt::format(", and has no old values; {}", kPartitionHint);
    return error;
  }
  if (change.kind == Kind::kDelete) {
    return table.AddNameToError(DeleteRows(client_, table, std::array{&change.old_row}));
  }
  std::vector<std::string_view> names;
  names.reserve(change.tables.size());
  for (const auto& source : change.tables) names.push_back(tables_.at(source.get()).quoted_name);
  const std::string truncation = fmt::format("TRUNCATE {}{}", fmt::join(names, ","),
                                             change.restarts_identity ? " RESTART IDENTITY" : "");
  RETURN_IF_ERROR(client_.Execute("SAVEPOINT truncation").status());
  Status status = client_.Execute(truncation).status();
  // The source may have made checks at once that this transaction has deferred.
  if (status.HasCode(sqlstate::kObjectInUse)) {
    status = client_
                 .Execute(fmt::format("ROLLBACK TO truncation; SET CONSTRAINTS ALL IMMEDIATE; {}; "
                                      "SET CONSTRAINTS ALL DEFERRED",
                                      truncation))
                 .status();
  }
  RETURN_IF_ERROR(status);
  return client_.Execute("RELEASE truncation").status();
}

Status ChangeApplier::ApplyInHalves(std::span<const Change> changes) {
  RETURN_IF_ERROR(client_.Execute("SAVEPOINT merged").status());
  std::set<TableId> replaced_ids;
  Status status = ApplyMerged(changes, replaced_ids);
  for (size_t tried_count = 0;
       changes.size() > 1 && tried_count < replaced_ids.size() && !status.ok();) {
    tried_count = replaced_ids.size();
    RETURN_IF_ERROR(client_.Execute("ROLLBACK TO merged").status());
    status = ApplyMerged(changes, replaced_ids);
  }
  if (status.ok()) return client_.Execute("RELEASE merged").status();
  if (!MaySucceedInHalves(status) || changes.size() == 1) return status;
  RETURN_IF_ERROR(client_.Execute("ROLLBACK TO merged; RELEASE merged").status());
  const size_t index = changes.size() / 2;
  RETURN_IF_ERROR(ApplyInHalves(changes.first(index)));
  return ApplyInHalves(changes.subspan(index));
}

Status ChangeApplier::ApplyMerged(std::span<const Change> changes,
                                  std::set<TableId>& replaced_ids) {
  std::map<std::pair<int, std::string_view>, TableChanges> tables;
  for (const Change& change : changes) {
    const TargetTable& table = GetTable(change);
    TableChanges& rows = tables.try_emplace({table.rank, table.quoted_name}, table).first->second;
    if (!rows.Add(change.kind, change.kind == Kind::kDelete ? change.old_row : GetNewRow(change))) {
      return MakeError(sqlstate::kNoDataFound, "the changes of one row cannot be merged");
    }
  }
  for (const auto& [order, rows] : tables) {
    const TargetTable& table = rows.table();
    const Status status = replaced_ids.contains(table.id) ? rows.WriteByReplacing(client_)
                                                          : rows.WriteNewValues(client_);
    if (status.HasCode(sqlstate::kUniqueViolation) && table.can_replace_rows)
      replaced_ids.insert(table.id);
    RETURN_IF_ERROR(table.AddNameToError(status));
  }
  for (auto entry = tables.rbegin(); entry != tables.rend(); ++entry) {
    if (replaced_ids.contains(entry->second.table().id)) continue;
    RETURN_IF_ERROR(entry->second.table().AddNameToError(entry->second.WriteDeletions(client_)));
  }
  return {};
}

}  // namespace kintsugi::subscription
