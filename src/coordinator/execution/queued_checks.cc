#include "coordinator/execution/queued_checks.h"

#include <algorithm>
#include <utility>

#include "rpc/deferred_checks.h"

namespace kintsugi::coordinator {
namespace {

void AddTruncatedChildren(const catalog::Table& table, const catalog::Catalog& catalog,
                          std::map<std::string, std::string_view>* tables) {
  for (const catalog::TableConstraint& key : catalog.GetReferencingConstraints(table.id())) {
    if (tables->emplace(key.table->name(), "TRUNCATE").second) {
      AddTruncatedChildren(*key.table, catalog, tables);
    }
  }
}

}  // namespace

std::map<std::string, std::string_view> ListAlteredTables(const pg_query::Node& statement,
                                                          const catalog::Catalog& catalog) {
  std::map<std::string, std::string_view> tables;
  tables[statement.alter_table_stmt().relation().relname()] = "ALTER TABLE";
  tables[statement.index_stmt().relation().relname()] = "CREATE INDEX";
  for (const pg_query::Node& table : statement.truncate_stmt().relations()) {
    tables[table.range_var().relname()] = "TRUNCATE";
    const catalog::Table* parent = catalog.FindTable(table.range_var().relname());
    if (parent != nullptr && statement.truncate_stmt().behavior() == pg_query::DROP_CASCADE) {
      AddTruncatedChildren(*parent, catalog, &tables);
    }
  }
  tables.erase("");
  if (statement.drop_stmt().remove_type() != pg_query::OBJECT_TABLE) return tables;
  for (const pg_query::Node& name : statement.drop_stmt().objects()) {
    tables[sql::GetNames(name.list().items()).back()] = "DROP TABLE";
  }
  return tables;
}

void QueuedChecks::Record(const catalog::Table& table, catalog::TableConstraint key,
                          const rpc::TransactionState* modes, bool is_certain) {
  if (key.constraint->is_deferrable() &&
      rpc::IsDeferred(modes != nullptr ? *modes : rpc::TransactionState::default_instance(),
                      key.constraint->id(), key.constraint->is_initially_deferred())) {
    checks_.insert({table.name(), key.table->name(), key.constraint->name(), is_certain});
  }
}

// A large insert runs no trigger, and so reports no event.
void QueuedChecks::RecordWrite(const sql::Plan& plan, const catalog::Catalog& catalog,
                               const rpc::TransactionState* modes) {
  const sql::Step& step = plan.steps[plan.counted_step.value_or(0)];
  const catalog::Table* table = catalog.FindTable(step.written_table_id);
  if (table == nullptr || plan.command != sql::Command::kInsert || !step.is_splittable) return;
  for (const catalog::Constraint& key : table->constraints()) Record(*table, {table, &key}, modes);
}

void QueuedChecks::RecordEvents(std::span<const rpc::KeyEvent> events,
                                const catalog::Catalog& catalog,
                                const rpc::TransactionState* modes) {
  if (events.empty()) return;
  DiscardUndoneRows();
  for (const rpc::KeyEvent& event : events) {
    const catalog::Table* table = catalog.FindTable(event.table_id());
    const catalog::TableConstraint key = catalog.FindConstraint(event.constraint_id());
    if (table == nullptr || key.table == nullptr) continue;
    if (event.is_conditional()) {
      RecordUpdates(*table, key, event, modes);
    } else {
      Record(*table, key, modes);
    }
  }
  for (const rpc::KeyEvent& event : events) {
    const catalog::Table* table = catalog.FindTable(event.table_id());
    if (table != nullptr && !event.new_row_hashes().empty()) AddWrittenRows(*table, event);
  }
}

void QueuedChecks::DiscardUndoneRows() {
  if (written_rows_ == nullptr) written_rows_ = std::make_shared<WrittenRows>();
  std::vector<uint64_t>& hashes = written_rows_->ordered_hashes;
  for (; hashes.size() > written_row_count_; hashes.pop_back()) {
    written_rows_->hashes.erase(hashes.back());
  }
}

void QueuedChecks::RecordUpdates(const catalog::Table& table, catalog::TableConstraint key,
                                 const rpc::KeyEvent& event, const rpc::TransactionState* modes) {
  const auto written = written_tables_.find(table.name());
  if (written == written_tables_.end() ||
      (event.old_row_hashes().empty() && !event.has_more_old_rows()))
    return;
  const auto is_kept = [this](uint64_t hash) { return written_rows_->hashes.contains(hash); };
  const bool is_certain =
      written->second == Extent::kAllRows || std::ranges::any_of(event.old_row_hashes(), is_kept);
  if (is_certain || written->second == Extent::kKeptAndUnknownRows || event.has_more_old_rows()) {
    Record(table, key, modes, is_certain);
  }
}

void QueuedChecks::AddWrittenRows(const catalog::Table& table, const rpc::KeyEvent& event) {
  // A missing row matters only to a later schema change, which is no reason to fail the write.
  const bool is_complete =
      KeepRows({event.new_row_hashes().data(), static_cast<size_t>(event.new_row_hashes_size())}) &&
      !event.has_more_new_rows();
  Extent& extent = written_tables_[table.name()];
  if (!is_complete) extent = std::max(extent, Extent::kKeptAndUnknownRows);
}

bool QueuedChecks::KeepRows(std::span<const uint64_t> row_hashes) {
  constexpr size_t kBytesPerRow = 32;
  const size_t row_count =
      std::min<size_t>(written_row_count_ + row_hashes.size(), rpc::kMaxTrackedRowCount);
  if (!written_rows_->charge.Resize(row_count * kBytesPerRow).ok()) return false;
  for (const uint64_t hash : row_hashes) {
    if (written_rows_->hashes.contains(hash)) continue;
    if (written_row_count_ == row_count) return false;
    written_rows_->hashes.insert(hash);
    written_rows_->ordered_hashes.push_back(hash);
    ++written_row_count_;
  }
  return true;
}

void QueuedChecks::TrackRows(TableId table_id, const catalog::Catalog& catalog,
                             bool runs_on_all_shards, rpc::Statement& write) {
  const catalog::Table* table = catalog.FindTable(table_id);
  if (table == nullptr || std::ranges::count(write.transaction_state().tracked_keys(), table_id,
                                             &rpc::TrackedKey::table_id) != 0) {
    return;
  }
  const auto key_count =
      std::ranges::count_if(table->constraints(), &catalog::Constraint::is_deferrable);
  for (const catalog::Constraint& constraint : table->constraints()) {
    if (!constraint.is_deferrable()) continue;
    rpc::TrackedKey& key = *write.mutable_transaction_state()->add_tracked_keys();
    key.set_constraint_id(constraint.id());
    key.set_table_id(table_id);
    key.set_table_name(catalog::GetPhysicalTableName(table_id));
    for (const catalog::ColumnId id : constraint.column_ids()) {
      key.add_column_names(catalog::GetPhysicalColumnName(id));
    }
    const catalog::ColocationGroup* group = catalog.FindGroup(table->colocation_id());
    const uint32_t shard_count =
        runs_on_all_shards && group != nullptr ? std::max(group->shard_count(), 1U) : 1;
    key.set_max_row_count(1 + rpc::kMaxTrackedRowCount / shard_count / key_count);
  }
}

void QueuedChecks::Remove(std::span<const catalog::ObjectId> constraint_ids,
                          const catalog::Catalog& catalog) {
  if (constraint_ids.empty()) checks_.clear();
  for (const catalog::ObjectId id : constraint_ids) {
    const catalog::TableConstraint key = catalog.FindConstraint(id);
    std::erase_if(checks_, [&](const Check& check) {
      return key.table != nullptr && check.child_table_name == key.table->name() &&
             check.constraint_name == key.constraint->name();
    });
  }
}

Status QueuedChecks::AdmitStatement(const pg_query::Node& statement,
                                    const catalog::Catalog& catalog) {
  if (statement.has_rename_stmt()) ApplyRename(statement.rename_stmt());
  for (const auto& [name, command] : ListAlteredTables(statement, catalog)) {
    RETURN_IF_ERROR(CheckTable(name, command));
  }
  // Dropping a foreign key also alters the table that it references.
  for (const pg_query::Node& node : statement.alter_table_stmt().cmds()) {
    if (node.alter_table_cmd().subtype() != pg_query::AT_DropConstraint) continue;
    for (const Check& check : checks_) {
      if (check.child_table_name == statement.alter_table_stmt().relation().relname() &&
          check.constraint_name == node.alter_table_cmd().name()) {
        return CheckTable(check.written_table_name, "ALTER TABLE");
      }
    }
  }
  return {};
}

void QueuedChecks::ApplyRename(const pg_query::RenameStmt& statement) {
  const std::string& table_name = statement.relation().relname();
  if (statement.subname().empty()) {
    written_tables_.erase(statement.newname());
    if (const auto table = written_tables_.extract(table_name)) {
      written_tables_[statement.newname()] = table.mapped();
    }
  }
  for (Check check : std::exchange(checks_, {})) {
    if (statement.subname().empty()) {
      if (check.written_table_name == table_name) check.written_table_name = statement.newname();
      if (check.child_table_name == table_name) check.child_table_name = statement.newname();
    } else if (statement.rename_type() == pg_query::OBJECT_TABCONSTRAINT &&
               check.child_table_name == table_name &&
               check.constraint_name == statement.subname()) {
      check.constraint_name = statement.newname();
    }
    checks_.insert(std::move(check));
  }
}

Status QueuedChecks::CheckTable(const std::string& table_name, std::string_view command) const {
  bool has_check = false;
  bool is_certain = false;
  for (const Check& check : checks_) {
    if (check.written_table_name != table_name) continue;
    has_check = true;
    is_certain |= check.is_certain;
  }
  if (!has_check) return {};
  return Error{.sqlstate = std::string(is_certain ? sqlstate::kObjectInUse
                                                  : sqlstate::kProgramLimitExceeded),
               .message = fmt::format("cannot {} \"{}\" because it {} pending trigger events",
                                      command, table_name, is_certain ? "has" : "may have"),
               .detail = is_certain ? ""
                                    : "The transaction has written too many rows to determine "
                                      "whether it has updated one of them again.",
               .hint = "Run SET CONSTRAINTS ALL IMMEDIATE first."};
}

}  // namespace kintsugi::coordinator
