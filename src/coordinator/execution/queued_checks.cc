#include "coordinator/execution/queued_checks.h"

#include <algorithm>
#include <utility>

#include "rpc/deferred_checks.h"
#include "sql/ddl/triggers.h"

namespace kintsugi::coordinator {
namespace {

// Returns "" if there is no such table.
std::string FindFullName(const catalog::Catalog& catalog, const catalog::SearchPath& path,
                         const pg_query::RangeVar& name) {
  const catalog::NameResolver names(catalog.definitions(), path);
  const catalog::Table* table =
      name.relname().empty()
          ? nullptr
          : catalog.FindTable(names.FindRelationId(catalog, name.schemaname(), name.relname()));
  return table != nullptr ? catalog::GetFullName(*table) : "";
}

void AddTruncatedChildren(const catalog::Table& table, const catalog::Catalog& catalog,
                          std::map<std::string, std::string_view>* tables) {
  for (const catalog::TableConstraint& key : catalog.GetReferencingConstraints(table.id())) {
    if (tables->emplace(catalog::GetFullName(*key.table), "TRUNCATE").second) {
      AddTruncatedChildren(*key.table, catalog, tables);
    }
  }
}

}  // namespace

std::map<std::string, std::string_view> ListAlteredTables(const pg_query::Node& statement,
                                                          const catalog::Catalog& catalog,
                                                          const catalog::SearchPath& path) {
  std::map<std::string, std::string_view> tables;
  const auto find_name = [&](const pg_query::RangeVar& name) {
    return FindFullName(catalog, path, name);
  };
  tables[find_name(statement.alter_table_stmt().relation())] = "ALTER TABLE";
  tables[find_name(statement.index_stmt().relation())] = "CREATE INDEX";
  for (const pg_query::Node& table : statement.truncate_stmt().relations()) {
    tables[find_name(table.range_var())] = "TRUNCATE";
    const catalog::Table* parent = catalog.FindTable(find_name(table.range_var()));
    if (parent != nullptr && statement.truncate_stmt().behavior() == pg_query::DROP_CASCADE) {
      AddTruncatedChildren(*parent, catalog, &tables);
    }
  }
  const catalog::NameResolver names(catalog.definitions(), path);
  for (const pg_query::Node& object : statement.drop_stmt().objects()) {
    if (statement.drop_stmt().remove_type() == pg_query::OBJECT_TABLE) {
      const std::vector<std::string> parts = sql::GetNames(object.list().items());
      pg_query::RangeVar name;
      name.set_relname(parts.back());
      if (parts.size() > 1) name.set_schemaname(parts[parts.size() - 2]);
      tables[find_name(name)] = "DROP TABLE";
    } else if (statement.drop_stmt().remove_type() == pg_query::OBJECT_SCHEMA) {
      const catalog::Schema* schema = names.FindSchema(object.string().sval());
      for (const catalog::Table& table : catalog.data().tables()) {
        if (schema != nullptr && table.schema_id() == schema->id())
          tables[catalog::GetFullName(table)] = "DROP TABLE";
      }
    }
  }
  tables.erase("");
  return tables;
}

void QueuedChecks::Record(const catalog::Table& table, catalog::TableConstraint key,
                          const rpc::TransactionState* modes, bool is_certain) {
  if (key.constraint->is_deferrable() &&
      rpc::IsDeferred(modes != nullptr ? *modes : rpc::TransactionState::default_instance(),
                      key.constraint->id(), key.constraint->is_initially_deferred())) {
    checks_.insert({catalog::GetFullName(table), catalog::GetFullName(*key.table),
                    key.constraint->name(), is_certain});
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
    if (event.lists_violations()) {
      RecordViolations(event);
    } else if (event.is_conditional()) {
      RecordUpdates(*table, key, event, modes);
    } else {
      Record(*table, key, modes);
    }
  }
  for (const rpc::KeyEvent& event : events) {
    const catalog::Table* table = catalog.FindTable(event.table_id());
    if (table != nullptr && event.is_conditional() && !event.new_row_hashes().empty())
      AddWrittenRows(*table, event);
  }
}

void QueuedChecks::RecordViolations(const rpc::KeyEvent& event) {
  auto& rows = violating_rows_[event.constraint_id()];
  std::vector<uint64_t> hashes = rows != nullptr ? *rows : std::vector<uint64_t>();
  hashes.insert(hashes.end(), event.new_row_hashes().begin(), event.new_row_hashes().end());
  rows = std::make_shared<const std::vector<uint64_t>>(std::move(hashes));
}

void QueuedChecks::TrackViolations(TableId table_id, const catalog::Catalog& catalog,
                                   rpc::Statement& write) const {
  const catalog::Table* table = catalog.FindTable(table_id);
  if (table == nullptr || std::ranges::count(write.transaction_state().unvalidated_keys(), table_id,
                                             &rpc::UnvalidatedKey::table_id) != 0) {
    return;
  }
  for (const catalog::Constraint& constraint : table->constraints()) {
    if (constraint.kind() != catalog::CONSTRAINT_FOREIGN_KEY || !constraint.is_not_valid())
      continue;
    const sql::ddl::ForeignKey foreign_key(catalog, *table, constraint);
    if (foreign_key.GetScope() == sql::ddl::ForeignKey::Scope::kUnenforceable) continue;
    rpc::UnvalidatedKey& key = *write.mutable_transaction_state()->add_unvalidated_keys();
    key = sql::ddl::DescribeUnvalidatedKey(foreign_key);
    if (const auto rows = violating_rows_.find(constraint.id()); rows != violating_rows_.end())
      key.mutable_updated_row_hashes()->Add(rows->second->begin(), rows->second->end());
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
  const auto written = written_tables_.find(catalog::GetFullName(table));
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
  Extent& extent = written_tables_[catalog::GetFullName(table)];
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
      return key.table != nullptr && check.child_table_name == catalog::GetFullName(*key.table) &&
             check.constraint_name == key.constraint->name();
    });
  }
}

Status QueuedChecks::AdmitStatement(const pg_query::Node& statement,
                                    const catalog::Catalog& catalog,
                                    const catalog::SearchPath& path) {
  if (checks_.empty() && written_tables_.empty()) return {};
  if (statement.has_rename_stmt())
    ApplyRename(statement.rename_stmt(),
                FindFullName(catalog, path, statement.rename_stmt().relation()));
  const pg_query::AlterObjectSchemaStmt& move = statement.alter_object_schema_stmt();
  if (const auto* schema =
          catalog::NameResolver(catalog.definitions(), path).FindSchema(move.newschema())) {
    RenameTable(FindFullName(catalog, path, move.relation()),
                catalog::MakeFullName(schema->id(), move.relation().relname()));
  }
  for (const auto& [name, command] : ListAlteredTables(statement, catalog, path)) {
    RETURN_IF_ERROR(CheckTable(name, command));
  }
  // Dropping a foreign key also alters the table that it references.
  for (const pg_query::Node& node : statement.alter_table_stmt().cmds()) {
    if (node.alter_table_cmd().subtype() != pg_query::AT_DropConstraint) continue;
    for (const Check& check : checks_) {
      if (check.child_table_name ==
              FindFullName(catalog, path, statement.alter_table_stmt().relation()) &&
          check.constraint_name == node.alter_table_cmd().name()) {
        return CheckTable(check.written_table_name, "ALTER TABLE");
      }
    }
  }
  return {};
}

void QueuedChecks::RenameTable(const std::string& old_name, const std::string& new_name) {
  if (old_name.empty() || old_name == new_name) return;
  written_tables_.erase(new_name);
  if (const auto table = written_tables_.extract(old_name))
    written_tables_[new_name] = table.mapped();
  for (Check check : std::exchange(checks_, {})) {
    if (check.written_table_name == old_name) check.written_table_name = new_name;
    if (check.child_table_name == old_name) check.child_table_name = new_name;
    checks_.insert(std::move(check));
  }
}

void QueuedChecks::ApplyRename(const pg_query::RenameStmt& statement,
                               const std::string& table_name) {
  if (statement.subname().empty()) {
    return RenameTable(
        table_name,
        catalog::MakeFullName(catalog::SplitFullName(table_name).schema_id, statement.newname()));
  }
  for (Check check : std::exchange(checks_, {})) {
    if (statement.rename_type() == pg_query::OBJECT_TABCONSTRAINT &&
        check.child_table_name == table_name && check.constraint_name == statement.subname()) {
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
                                      command, catalog::SplitFullName(table_name).name,
                                      is_certain ? "has" : "may have"),
               .detail = is_certain ? ""
                                    : "The transaction has written too many rows to determine "
                                      "whether it has updated one of them again.",
               .hint = "Run SET CONSTRAINTS ALL IMMEDIATE first."};
}

}  // namespace kintsugi::coordinator
