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
                          const rpc::TransactionState* modes) {
  if (key.constraint->is_deferrable() &&
      rpc::IsDeferred(modes != nullptr ? *modes : rpc::TransactionState::default_instance(),
                      key.constraint->id(), key.constraint->is_initially_deferred())) {
    checks_.insert({table.name(), key.table->name(), key.constraint->name()});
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
    if (!event.is_conditional() || UpdatesWrittenRow(*table, event)) Record(*table, key, modes);
  }
  for (const rpc::KeyEvent& event : events) AddWrittenRows(event);
}

void QueuedChecks::DiscardUndoneRows() {
  if (written_rows_ == nullptr) written_rows_ = std::make_shared<WrittenRows>();
  std::vector<uint64_t>& hashes = written_rows_->ordered_hashes;
  for (; hashes.size() > written_row_count_; hashes.pop_back()) {
    written_rows_->hashes.erase(hashes.back());
  }
}

bool QueuedChecks::UpdatesWrittenRow(const catalog::Table& table,
                                     const rpc::KeyEvent& event) const {
  const bool is_rewritten = rewritten_table_names_.contains(table.name());
  return std::ranges::any_of(event.old_row_hashes(), [&](uint64_t hash) {
    return is_rewritten || written_rows_->hashes.contains(hash);
  });
}

void QueuedChecks::AddWrittenRows(const rpc::KeyEvent& event) {
  constexpr size_t kBytesPerRow = 32;
  const size_t row_count =
      std::min<size_t>(written_row_count_ + event.new_row_hashes_size(), rpc::kMaxTrackedRowCount);
  // A missing row only lets a schema change succeed, which is no reason to fail the write.
  if (!written_rows_->charge.Resize(row_count * kBytesPerRow).ok()) return;
  for (const uint64_t hash : event.new_row_hashes()) {
    if (written_row_count_ == row_count || !written_rows_->hashes.insert(hash).second) continue;
    written_rows_->ordered_hashes.push_back(hash);
    ++written_row_count_;
  }
}

void QueuedChecks::TrackRows(TableId table_id, const catalog::Catalog& catalog,
                             rpc::Statement& write) {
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
    const uint32_t shard_count = group != nullptr ? std::max(group->shard_count(), 1U) : 1;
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
    rewritten_table_names_.erase(statement.newname());
    if (rewritten_table_names_.erase(table_name) != 0) RecordRewrite(statement.newname());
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
  if (std::ranges::count(checks_, table_name, &Check::written_table_name) == 0) return {};
  return Error{.sqlstate = std::string(sqlstate::kObjectInUse),
               .message = fmt::format("cannot {} \"{}\" because it has pending trigger events",
                                      command, table_name),
               .hint = "Run SET CONSTRAINTS ALL IMMEDIATE first."};
}

}  // namespace kintsugi::coordinator
