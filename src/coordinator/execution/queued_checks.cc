#include "coordinator/execution/queued_checks.h"

#include <algorithm>

#include "rpc/deferred_checks.h"

namespace kintsugi::coordinator {

// An UPDATE or upsert queues events only for rows whose keys change, which shards do not report.
void QueuedChecks::RecordWrite(const sql::Plan& plan, const catalog::Catalog& catalog,
                               const rpc::TransactionState* modes) {
  const sql::Step& step = plan.steps[plan.counted_step.value_or(0)];
  const catalog::Table* table = catalog.FindTable(step.written_table_id);
  if (table == nullptr) return;
  const auto record = [&](const catalog::Table& child, const catalog::Constraint& key) {
    if (key.is_deferrable() &&
        rpc::IsDeferred(modes != nullptr ? *modes : rpc::TransactionState::default_instance(),
                        key.id(), key.is_initially_deferred())) {
      checks_.insert({table->name(), child.name(), key.name()});
    }
  };
  if (plan.command == sql::Command::kInsert && step.is_splittable) {
    for (const catalog::Constraint& constraint : table->constraints()) record(*table, constraint);
  }
  if (plan.command != sql::Command::kDelete) return;
  const auto is_not_null = [&](catalog::ColumnId id) {
    return catalog::FindColumn(*table, id)->is_not_null();
  };
  for (const auto& [child, key] : catalog.GetReferencingConstraints(table->id())) {
    if (key->on_delete() == catalog::ACTION_NO_ACTION &&
        std::ranges::all_of(key->referenced_column_ids(), is_not_null)) {
      record(*child, *key);
    }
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

Status QueuedChecks::AdmitStatement(const pg_query::Node& statement) {
  // A name may then stand for another object.
  if (statement.has_rename_stmt()) checks_.clear();
  RETURN_IF_ERROR(CheckTable(statement.alter_table_stmt().relation().relname(), "ALTER TABLE"));
  RETURN_IF_ERROR(CheckTable(statement.index_stmt().relation().relname(), "CREATE INDEX"));
  for (const pg_query::Node& table : statement.truncate_stmt().relations()) {
    RETURN_IF_ERROR(CheckTable(table.range_var().relname(), "TRUNCATE"));
  }
  if (statement.drop_stmt().remove_type() != pg_query::OBJECT_TABLE) return {};
  for (const pg_query::Node& name : statement.drop_stmt().objects()) {
    RETURN_IF_ERROR(CheckTable(sql::GetNames(name.list().items()).back(), "DROP TABLE"));
  }
  return {};
}

Status QueuedChecks::CheckTable(const std::string& table_name, std::string_view command) const {
  if (std::ranges::count(checks_, table_name, &Check::written_table_name) == 0) return {};
  return Error{.sqlstate = std::string(sqlstate::kObjectInUse),
               .message = fmt::format("cannot {} \"{}\" because it has pending trigger events",
                                      command, table_name),
               .hint = "Run SET CONSTRAINTS ALL IMMEDIATE first."};
}

}  // namespace kintsugi::coordinator
