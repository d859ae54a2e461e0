#include "sql/ddl/change_plan.h"

#include <fmt/format.h>

#include <algorithm>
#include <limits>
#include <map>
#include <utility>

#include "common/probe.h"
#include "sql/ddl/edits.h"
#include "sql/ddl/entry_layout.h"
#include "sql/ddl/foreign_key.h"
#include "sql/ddl/index_plan.h"
#include "sql/ddl/shard_schema.h"
#include "sql/ddl/sqlite_text.h"
#include "sql/ddl/staged_tables.h"
#include "sql/ddl/table_copy.h"

namespace kintsugi::sql::ddl {
namespace {

// The error for an existing row that violates `check`.
Error MakeCheckViolation(const catalog::Table& table, const catalog::Constraint& check) {
  Error error{.sqlstate = std::string(sqlstate::kCheckViolation),
              .table_name = catalog::GetFullName(table)};
  if (!check.has_domain_rule()) {
    error.constraint_name = check.name();
    error.message =
        fmt::format("check constraint \"{}\" of relation \"{}\" is violated by some row",
                    check.name(), table.name());
    return error;
  }
  const bool is_not_null = check.domain_rule().check_name().empty();
  if (is_not_null) error.sqlstate = sqlstate::kNotNullViolation;
  error.column_name = catalog::FindColumn(table, check.column_ids(0))->name();
  error.message =
      fmt::format("column \"{}\" of table \"{}\" contains {}", error.column_name, table.name(),
                  is_not_null ? "null values" : "values that violate the new constraint");
  return error;
}

class ChangePlanner {
 public:
  ChangePlanner(const catalog::Catalog& old_catalog, const catalog::Catalog& new_catalog,
                const Draft& draft, const std::set<TableId>& written_table_ids, uint64_t job_id)
      : old_catalog_(old_catalog),
        new_catalog_(new_catalog),
        draft_(draft),
        written_table_ids_(written_table_ids) {
    plan_.job.set_id(job_id);
    plan_.job.set_phase(catalog::JOB_PREPARING);
  }

  ChangePlan Run() {
    std::set<TableId> changed_ids = FindChangedTables(old_catalog_, new_catalog_);
    for (const auto& entry : draft_.conversions) changed_ids.insert(entry.first);
    std::set<TableId> related_ids = changed_ids;
    for (TableId id : changed_ids) {
      const catalog::Table* table = new_catalog_.FindTable(id);
      if (table == nullptr) continue;
      AddRelatedTables(new_catalog_, *table, &related_ids);
      if (HasOldRows(*table) && IsMoved(*table)) PlanMove(*table);
      if (IsEmpty(*table)) continue;
      PlanTable(*table);
      for (const catalog::Index& index : table->indexes()) {
        if (NeedsEntries(*table, index)) PlanEntryMove(*table, index);
      }
      if (table->kind() != catalog::TABLE_REFERENCE) PlanSizeEstimate(*table);
    }
    for (TableId id : related_ids) {
      const catalog::Table* table = new_catalog_.FindTable(id);
      if (table == nullptr || IsEmpty(*table)) continue;
      for (const catalog::Constraint& constraint : table->constraints()) {
        if (constraint.kind() != catalog::CONSTRAINT_FOREIGN_KEY) continue;
        PlanForeignKey(ForeignKey(new_catalog_, *table, constraint));
      }
    }
    for (ColocationId id : group_ids_) plan_.job.add_colocation_ids(id);
    return std::move(plan_);
  }

 private:
  // A new table has the definition of an empty one.
  const catalog::Table& GetOldTable(const catalog::Table& table) const {
    const catalog::Table* old_table = old_catalog_.FindTable(table.id());
    return old_table != nullptr ? *old_table : catalog::Table::default_instance();
  }

  bool IsMoved(const catalog::Table& table) const {
    return GetOldTable(table).kind() != table.kind();
  }

  bool HasOldRows(const catalog::Table& table) const {
    const catalog::Table& old_table = GetOldTable(table);
    return old_table.id() != 0 && !draft_.truncated_table_ids.contains(table.id()) &&
           (old_table.kind() == catalog::TABLE_REFERENCE || !old_table.is_unwritten());
  }

  bool IsEmpty(const catalog::Table& table) const {
    return !HasOldRows(table) &&
           !(table.kind() == catalog::TABLE_REFERENCE && written_table_ids_.contains(table.id()));
  }

  // Whether clients can write the rows on shards while they are validated.
  bool IsWritable(const catalog::Table& table) const {
    return table.kind() != catalog::TABLE_REFERENCE && HasOldRows(table) && !IsMoved(table);
  }

  std::string GetStagedName(const catalog::Table& table) const {
    return fmt::format("staged{}_{}", plan_.job.id(), table.id());
  }

  bool IsRewritten(const catalog::Table& table) const {
    return draft_.conversions.contains(table.id());
  }

  bool HasConvertedColumn(const catalog::Table& table, ColumnIdSpan column_ids) const {
    return std::ranges::any_of(column_ids, [&](catalog::ColumnId id) {
      return IsConverted(draft_.conversions, table.id(), id);
    });
  }

  std::string RenderOldRows(const catalog::Table& table) const {
    if (IsRewritten(table)) {
      return "(" + RenderConvertedRows(GetOldTable(table), table, draft_, draft_.conversions) + ")";
    }
    return RenderStoredRows(table, GetOldTable(table).last_column_id());
  }

  // The table's rows, with its new columns, where the validation runs.
  std::string RenderRows(const catalog::Table& table) const {
    if (IsEmpty(table)) return RenderNoRows(table);
    if (table.kind() == catalog::TABLE_REFERENCE) {
      return RenderRowSet(table.id(), table.last_column_id());
    }
    return IsMoved(table) ? GetStagedName(table) : RenderOldRows(table);
  }

  static std::string RenderNoRows(const catalog::Table& table) {
    return fmt::format("(SELECT {} WHERE 0)", RenderProjection(table, 0, ""));
  }

  void AddValidation(const catalog::Table& table, RuleId rule_id, std::string sql,
                     TableId input_table_id = 0) {
    plan_.validations.push_back({rule_id, table.colocation_id(), std::move(sql), input_table_id});
    plan_.fenced_table_ids.insert(table.id());
    if (table.colocation_id() != 0) group_ids_.insert(table.colocation_id());
  }

  // The trigger's `row`, with the table's new columns.
  std::string RenderTriggerRow(const catalog::Table& table, std::string_view row = "NEW.") const {
    return fmt::format("(SELECT {})",
                       RenderProjection(table, GetOldTable(table).last_column_id(), row));
  }

  std::string RenderConflictError(const catalog::Table& table) const {
    return RenderRaise(
        {.sqlstate = std::string(sqlstate::kSerializationFailure),
         .message = fmt::format(
             "could not serialize access due to a concurrent schema change of table \"{}\"",
             GetOldTable(table).name())});
  }

  // `violation` is over "r", which is `relation`. Without one, every row is refused.
  SchemaObject MakeGuard(std::string name, const catalog::Table& table, std::string_view event,
                         const std::string& relation, const std::string& violation) const {
    std::string sql = "SELECT " + RenderConflictError(table);
    if (!violation.empty()) sql += fmt::format(" FROM {} AS r WHERE {}", relation, violation);
    return MakeTrigger(std::move(name), table.id(), fmt::format("AFTER {}", event), {sql});
  }

  void AddGuard(const catalog::Table& table, std::string_view event, const std::string& violation,
                std::string_view row = "NEW.") {
    if (!violation.empty() && IsRewritten(table)) return BlockWrites(table);
    plan_.fenced_table_ids.insert(table.id());
    AddStagedObject(
        GetOldTable(table).colocation_id(),
        MakeGuard(MakeObjectName("guard"), table, event, RenderTriggerRow(table, row), violation));
  }

  std::string MakeObjectName(std::string_view prefix) const {
    return fmt::format("{}{}_{}", prefix, plan_.job.id(), plan_.job.objects_size());
  }

  void AddStagedObject(ColocationId group_id, const SchemaObject& object) {
    catalog::StagedObject* staged = plan_.job.add_objects();
    staged->set_colocation_id(group_id);
    staged->set_name(object.name);
    *(object.kind == SchemaObject::Kind::kHiddenIndex ? staged->mutable_hidden_index()
                                                      : staged->mutable_create_sql()) =
        object.create_sql;
    staged->set_is_trigger(object.kind == SchemaObject::Kind::kTrigger);
    group_ids_.insert(group_id);
  }

  // Statements wait on their coordinators. The guards stop cascades and open transactions.
  void BlockWrites(const catalog::Table& table) {
    const auto& blocked_ids = plan_.job.blocked_table_ids();
    if (std::find(blocked_ids.begin(), blocked_ids.end(), table.id()) != blocked_ids.end()) return;
    plan_.job.add_blocked_table_ids(table.id());
    for (std::string_view event : {"INSERT", "UPDATE", "DELETE"}) AddGuard(table, event, "");
  }

  // A rule that each row satisfies by itself, so that other writes can go on during validation.
  void AddRowRule(const catalog::Table& table, RuleId rule_id, const std::string& violation,
                  const std::string& raise, const rpc::StatementContext& context = {}) {
    AddValidation(
        table, rule_id,
        fmt::format("SELECT {} FROM {} AS r WHERE {}", raise, RenderRows(table), violation));
    plan_.validations.back().context = context.SerializeAsString();
    if (!IsWritable(table)) return;
    AddGuard(table, "INSERT", violation);
    AddGuard(table, "UPDATE", violation);
  }

  void PlanMove(const catalog::Table& table) {
    BlockWrites(table);
    const catalog::Table& old_table = GetOldTable(table);
    Key key = RenderColumns(GetClusteringColumnIds(old_table));
    if (key.empty()) key = {"rowid"};
    std::vector<std::string> values(table.last_column_id(), "NULL");
    for (const catalog::Column& column : table.columns()) {
      values[column.id() - 1] = column.id() <= old_table.last_column_id()
                                    ? catalog::GetPhysicalColumnName(column.id())
                                    : types::RenderLiteral(GetInitialValue(column));
    }
    const std::string select = fmt::format("SELECT {}, {} FROM {}", Join(values), Join(key),
                                           catalog::GetPhysicalTableName(table.id()));
    const std::string order = "ORDER BY " + Join(key);
    TableMove& move = plan_.moves.emplace_back(
        TableMove{.table_id = table.id(),
                  .source_colocation_id = old_table.colocation_id(),
                  .first_read_sql = fmt::format("{} {}", select, order),
                  .next_read_sql = fmt::format("{} WHERE ({}) > ({}) {}", select, Join(key),
                                               Join(RenderParameters(key.size())), order),
                  .column_count = values.size(),
                  .key_count = key.size()});
    if (table.kind() == catalog::TABLE_REFERENCE) return;
    move.insert_sql =
        fmt::format("INSERT INTO {} SELECT {} FROM {}", GetStagedName(table),
                    Join(RenderColumns(GetColumnIds(table))), RenderRowSet(-1, values.size()));
    AddMoveTarget(MakeStagedTable(old_table, table), &move);
  }

  void AddMoveTarget(const catalog::Table& table, TableMove* move) {
    move->colocation_id = table.colocation_id();
    move->shard_count = new_catalog_.FindGroup(table.colocation_id())->shard_count();
    move->distribution_column_id = table.distribution_column_id();
    move->distribution_type_oid =
        catalog::FindColumn(table, table.distribution_column_id())->type_oid();
    move->staged_table_name = GetStagedName(table);
    AddStagedObject(move->colocation_id,
                    {.name = move->staged_table_name,
                     .create_sql = RenderCreateTable(table, move->staged_table_name)});
  }

  // An entry table that shards have is maintained, or is filled by its own transaction.
  bool NeedsEntries(const catalog::Table& table, const catalog::Index& index) const {
    return table.kind() == catalog::TABLE_DISTRIBUTED && index.has_global() &&
           index.global().state() == catalog::GlobalIndex::VALID &&
           old_catalog_.FindTable(index.global().entry_table_id()) == nullptr;
  }

  void PlanEntryMove(const catalog::Table& table, const catalog::Index& index) {
    if (KINTSUGI_SAFETY_RULE("global_index_build_blocks_writes")) BlockWrites(table);
    const catalog::Table& old_table = GetOldTable(table);
    const catalog::Table& entry_table = *new_catalog_.FindTable(index.global().entry_table_id());
    Key stored_key = RenderColumns(GetPrimaryKeyColumnIds(old_table));
    if (stored_key.empty()) stored_key = {"rowid"};
    Key key;
    while (key.size() < stored_key.size()) key.push_back(fmt::format("p{}", key.size()));
    const std::string rows =
        RenderConvertedRows(old_table, table, draft_, draft_.conversions, stored_key);
    const std::string select = EntryLayout(table, index).RenderEntries("(" + rows + ")", key);
    const std::string order = "ORDER BY " + Join(key);
    TableMove& move = plan_.moves.emplace_back(TableMove{
        .table_id = entry_table.id(),
        .source_colocation_id = old_table.colocation_id(),
        .first_read_sql = fmt::format("{} {}", select, order),
        .next_read_sql = fmt::format("{} AND ({}) > ({}) {}", select, Join(key),
                                     Join(RenderParameters(key.size())), order),
        .column_count = entry_table.last_column_id(),
        .key_count = key.size(),
        .insert_sql = RenderEntryLoad(table, index, entry_table, GetStagedName(entry_table))});
    AddMoveTarget(entry_table, &move);
  }

  // The migration must not fail on any row, so every conversion is evaluated first.
  void PlanConversions(const catalog::Table& table) {
    const auto& conversions = draft_.conversions.at(table.id());
    if (!IsWritable(table) || conversions.rbegin()->first > GetOldTable(table).last_column_id()) {
      // The transaction would have copied this table, had it not been empty then.
      return AddRowRule(table, {table.id()}, "1", RenderConflictError(table));
    }
    const std::string types = Join(RenderColumns(GetColumnIds(table), "typeof("), "), ");
    AddRowRule(table, {table.id()}, fmt::format("'' IN ({}))", types), "1");
  }

  // A change of the storage mode copies every row, so it must fail first if a page is lost.
  void PlanReadabilityCheck(const catalog::Table& table) {
    const catalog::Table& old_table = GetOldTable(table);
    if (IsEmpty(table) || IsMoved(table) || table.kind() == catalog::TABLE_REFERENCE ||
        GetPrimaryKeyColumnIds(old_table) != GetPrimaryKeyColumnIds(table) ||
        (catalog::FindClusteringKey(old_table) == nullptr) ==
            (catalog::FindClusteringKey(table) == nullptr)) {
      return;
    }
    // Unlike typeof(), substr() reads a value's overflow pages.
    const std::string prefixes =
        Join(RenderColumns(GetColumnIds(table), "typeof(substr("), ", 1, 1)), ");
    AddValidation(
        table, {table.id(), std::numeric_limits<catalog::ColumnId>::max()},
        fmt::format("SELECT 1 FROM {} AS r WHERE '' IN ({}, 1, 1)))", RenderRows(table), prefixes));
  }

  void PlanTable(const catalog::Table& table) {
    const catalog::Table& old_table = GetOldTable(table);
    if (draft_.required_empty_tables.contains(table.id())) {
      AddRowRule(table, {table.id()}, "1",
                 RenderRaise(MakeUnusableTableError(table, draft_).error()));
    }
    IsRewritten(table) ? PlanConversions(table) : PlanReadabilityCheck(table);
    const ptrdiff_t first_rule_index = std::ssize(plan_.validations);
    for (const catalog::Column& column : table.columns()) {
      const catalog::Column* old_column = catalog::FindColumn(old_table, column.id());
      const bool has_no_nulls = old_column != nullptr
                                    ? old_column->is_not_null()
                                    : HasOldRows(table) && !column.initial_value().empty();
      // The transaction may have written reference rows while the column was nullable.
      const bool is_rewritten =
          IsConverted(draft_.conversions, table.id(), column.id()) ||
          (table.kind() == catalog::TABLE_REFERENCE && written_table_ids_.contains(table.id()));
      if (!column.is_not_null() || (has_no_nulls && !is_rewritten)) continue;
      AddRowRule(table, {table.id(), column.id()},
                 catalog::GetPhysicalColumnName(column.id()) + " IS NULL",
                 RenderRaise({.sqlstate = std::string(sqlstate::kNotNullViolation),
                              .message = fmt::format(
                                  "column \"{}\" of relation \"{}\" contains null values",
                                  column.name(), table.name()),
                              .table_name = catalog::GetFullName(table),
                              .column_name = column.name()}));
    }
    for (const catalog::Constraint& constraint : table.constraints()) {
      // A copied table's other checks hold as they did for the original.
      if (!draft_.check_contexts.contains(constraint.id()) || !NeedsValidation(table, constraint)) {
        continue;
      }
      AddRowRule(table, {constraint.id()}, "NOT " + constraint.check().sql(),
                 RenderRaise(MakeCheckViolation(table, constraint)),
                 draft_.check_contexts.at(constraint.id()));
    }
    for (const catalog::Index& index : table.indexes()) {
      const catalog::Index* old_index = catalog::FindIndex(old_table, index.id());
      const std::string rules = DescribeIndexRules(index);
      if (old_index != nullptr && rules == DescribeIndexRules(*old_index) && !IsRewritten(table))
        continue;
      // A hidden index also has the committed rows, which validation does not see once the
      // transaction has changed them.
      const bool may_fail = HasExpressions(index) && written_table_ids_.contains(table.id());
      // A new clustering key rebuilds the table with all its indexes.
      if (IsWritable(table) && !may_fail && !IsRewritten(table) && !index.is_primary() &&
          (!index.is_inverted() || table.last_column_id() == old_table.last_column_id()) &&
          HasSameKeys(old_table, table)) {
        PlanIndexBuild(table, index);
      } else if (!rules.empty()) {
        PlanIndexValidation(table, index);
        // PostgreSQL builds a new primary key before it looks for NULLs, unless it rewrites the
        // table.
        if (!index.is_primary() || IsRewritten(table)) continue;
        std::rotate(plan_.validations.begin() + first_rule_index, plan_.validations.end() - 1,
                    plan_.validations.end());
      }
    }
  }

  void PlanSizeEstimate(const catalog::Table& table) {
    const catalog::Table& old_table = GetOldTable(table);
    const bool is_rebuilt = IsRebuilt(
        IsMoved(table) ? MakeStagedTable(old_table, table) : old_table, table, draft_.conversions);
    std::vector<const catalog::Index*> indexes;
    std::vector<const catalog::Index*> hidden_indexes;
    for (const catalog::Index& index : table.indexes()) {
      if (&index == catalog::FindClusteringKey(table)) continue;
      const catalog::Index* old_index = catalog::FindIndex(old_table, index.id());
      if (std::ranges::count(plan_.index_builds, index.id(), &IndexBuild::index_id) != 0) {
        hidden_indexes.push_back(&index);
      } else if (is_rebuilt || IsMoved(table) || old_index == nullptr ||
                 DescribeIndexRules(*old_index) != DescribeIndexRules(index)) {
        indexes.push_back(&index);
      }
    }
    const bool is_written = written_table_ids_.contains(table.id());
    const bool are_rows_stored = !is_written && !IsMoved(table) && !IsRewritten(table);
    if (is_rebuilt || !indexes.empty()) {
      plan_.size_estimates.push_back(
          MakeSizeEstimate(table, is_rebuilt, indexes, RenderRows(table), are_rows_stored));
    }
    if (is_written && !hidden_indexes.empty()) {
      plan_.staging_size_estimates.push_back(MakeSizeEstimate(
          table, /*includes_table=*/false, hidden_indexes, RenderRows(table), are_rows_stored));
    }
  }

  bool NeedsValidation(const catalog::Table& table, const catalog::Constraint& constraint) const {
    const catalog::Constraint* old_constraint =
        catalog::FindConstraint(GetOldTable(table), constraint.id());
    const catalog::Table* parent = new_catalog_.FindTable(constraint.referenced_table_id());
    return !constraint.is_not_valid() &&
           (old_constraint == nullptr || old_constraint->is_not_valid() ||
            old_constraint->check().sql() != constraint.check().sql() ||
            draft_.revalidated_constraint_ids.contains(constraint.id()) ||
            HasConvertedColumn(table, GetSpan(constraint.column_ids())) ||
            (parent != nullptr &&
             HasConvertedColumn(*parent, GetSpan(constraint.referenced_column_ids()))));
  }

  // For an index that the migration creates. Uniqueness cannot be guarded cheaply without the index
  // itself, so writes wait.
  void PlanIndexValidation(const catalog::Table& table, const catalog::Index& index) {
    if (!index.is_unique()) return AddRowRule(table, {index.id()}, RenderKeyEvaluation(index), "1");
    if (IsWritable(table)) BlockWrites(table);
    AddValidation(table, {index.id()},
                  RenderUniquenessCheck(table, index, RenderIndexKeys(index, RenderRows(table))));
  }

  void PlanIndexBuild(const catalog::Table& table, const catalog::Index& index) {
    // Replay maintains the hidden index, so no row may exist whose entry cannot be computed.
    if (HasExpressions(index) && KINTSUGI_SAFETY_RULE("index_expressions_validated_first")) {
      AddRowRule(table, {index.id()}, RenderKeyEvaluation(index), "1");
    }
    rpc::HiddenIndex hidden = MakeHiddenIndex(table, index, GetOldTable(table).last_column_id(),
                                              MakeObjectName("hidden"));
    IndexBuild build{
        .colocation_id = table.colocation_id(),
        .table_id = table.id(),
        .hidden_name = hidden.name(),
        .index_id = index.id(),
        .table_name = catalog::GetDisplayName(new_catalog_.data(), table.schema_id(), table.name()),
        .index_name = index.name()};
    if (index.is_unique()) {
      for (const std::string_view event : {"insert", "update"}) {
        const SchemaObject guard =
            MakeGuard(fmt::format("{}_{}", hidden.name(), event), table, event,
                      RenderIndexKeys(index, RenderTriggerRow(table)), RenderHasDuplicate(hidden));
        AddSchemaStep(*hidden.mutable_completion_steps(), rpc::SchemaStep::CREATE_TRIGGER,
                      guard.name, guard.create_sql);
      }
      build.unindexed_check_sql =
          RenderUniquenessCheck(table, index, RenderIndexKeys(index, RenderRows(table)));
      // To group by an expression, SQLite would look up the row of each index entry.
      build.uniqueness_check_sql =
          HasExpressions(index)
              ? build.unindexed_check_sql
              : RenderUniquenessCheck(table, index, RenderHiddenIndexKeys(hidden));
    }
    build.hidden_index = hidden.SerializeAsString();
    AddStagedObject(table.colocation_id(),
                    {SchemaObject::Kind::kHiddenIndex, hidden.name(), build.hidden_index});
    plan_.index_builds.push_back(std::move(build));
  }

  bool HasOnlyNullKeys(const ForeignKey& foreign_key) const {
    const catalog::Table& child = foreign_key.child;
    const ColumnIdSpan ids = foreign_key.child_column_ids();
    return !written_table_ids_.contains(child.id()) &&
           std::all_of(ids.begin(), ids.end(), [&](catalog::ColumnId id) {
             return id > GetOldTable(child).last_column_id() &&
                    catalog::FindColumn(child, id)->initial_value().empty();
           });
  }

  // Whether workers' copy of the reference table differs from its new rows.
  bool HasUnpublishedRows(const catalog::Table& table) const {
    return IsMoved(table) || written_table_ids_.contains(table.id()) ||
           HasNewInitialValues(GetOldTable(table), table);
  }

  void PlanCrossGroupValidation(const ForeignKey& foreign_key) {
    const catalog::Table& parent = foreign_key.parent;
    KeySource source{.colocation_id = foreign_key.child.colocation_id(),
                     .sql = fmt::format("SELECT DISTINCT {} FROM {}",
                                        Join(RenderColumns(foreign_key.child_column_ids())),
                                        RenderRows(foreign_key.child)),
                     .column_count = foreign_key.column_count()};
    std::vector<catalog::ColumnId> indexes;
    for (const catalog::ColumnId id : foreign_key.parent_column_ids()) {
      indexes.push_back(indexes.size() + 1);
      if (id != parent.distribution_column_id()) continue;
      source.distribution_column_index = indexes.back();
      source.distribution_type_oid = catalog::FindColumn(parent, id)->type_oid();
    }
    const Key key = RenderColumns(indexes, "r.");
    plan_.cross_group_validations.push_back(
        {.rule_id = {foreign_key.constraint.id()},
         .colocation_id = parent.colocation_id(),
         .sql = fmt::format("SELECT {} FROM {} AS r WHERE {}",
                            foreign_key.RenderMissingParentError(key), RenderRowSet(-1, key.size()),
                            foreign_key.RenderIsOrphan(RenderRows(parent), key)),
         .key_source = std::move(source)});
  }

  void PlanForeignKey(const ForeignKey& foreign_key) {
    const catalog::Table& child = foreign_key.child;
    const catalog::Table& parent = foreign_key.parent;
    const Key child_key = RenderColumns(foreign_key.child_column_ids(), "r.");
    if (HasOnlyNullKeys(foreign_key)) return;
    if (foreign_key.GetScope() == ForeignKey::Scope::kUnenforceable) {
      if (NeedsValidation(child, foreign_key.constraint)) PlanCrossGroupValidation(foreign_key);
      const bool is_new =
          catalog::FindConstraint(GetOldTable(child), foreign_key.constraint.id()) == nullptr;
      if (is_new || IsMoved(parent)) {
        AddRowRule(child, {foreign_key.constraint.id()},
                   foreign_key.RenderIsOrphan(RenderNoRows(parent), child_key),
                   foreign_key.RenderUnenforceableError());
      }
      return;
    }
    // The commit refuses an unsupported key, whose validation would search the wrong shard.
    if (!NeedsValidation(child, foreign_key.constraint) ||
        !IsForeignKeySupported(child, foreign_key.constraint, parent)) {
      return;
    }
    const std::string raise = foreign_key.RenderMissingParentError(child_key);
    if (foreign_key.GetScope() == ForeignKey::Scope::kReference && !IsEmpty(parent) &&
        HasUnpublishedRows(parent)) {
      if (IsWritable(child)) BlockWrites(child);
      const std::string violation =
          foreign_key.RenderIsOrphan(RenderRowSet(-1, parent.last_column_id()), child_key);
      return AddValidation(
          child, {foreign_key.constraint.id()},
          fmt::format("SELECT {} FROM {} AS r WHERE {}", raise, RenderRows(child), violation),
          parent.id());
    }
    AddRowRule(child, {foreign_key.constraint.id()},
               foreign_key.RenderIsOrphan(RenderRows(parent), child_key), raise);
    if (!IsWritable(parent)) return;
    const Key parent_key = RenderColumns(foreign_key.parent_column_ids(), "r.");
    const std::string violation =
        fmt::format("NOT {} AND {}", foreign_key.RenderParentExists(RenderRows(parent), parent_key),
                    foreign_key.RenderChildExists(RenderRows(child), parent_key));
    AddGuard(parent, "UPDATE", violation, "OLD.");
    AddGuard(parent, "DELETE", violation, "OLD.");
  }

  const catalog::Catalog& old_catalog_;
  const catalog::Catalog& new_catalog_;
  const Draft& draft_;
  const std::set<TableId>& written_table_ids_;
  std::set<ColocationId> group_ids_;
  ChangePlan plan_;
};

std::vector<Validation> ListValidations(const ChangePlan& plan) {
  std::vector<Validation> validations = plan.cross_group_validations;
  validations.insert(validations.end(), plan.validations.begin(), plan.validations.end());
  for (const IndexBuild& build : plan.index_builds) {
    if (build.unindexed_check_sql.empty()) continue;
    validations.push_back({{build.index_id}, build.colocation_id, build.unindexed_check_sql});
  }
  return validations;
}

}  // namespace

std::vector<Validation> ListNewValidations(const ChangePlan& previous_plan,
                                           const ChangePlan& plan) {
  // Validations read a moved table's rows in their new location.
  if (!plan.moves.empty()) return {};
  std::set<RuleId> old_ids;
  for (const Validation& old : ListValidations(previous_plan)) old_ids.insert(old.rule_id);
  std::vector<Validation> validations = ListValidations(plan);
  std::erase_if(validations,
                [&](const Validation& validation) { return old_ids.contains(validation.rule_id); });
  return validations;
}

bool ChangePlan::IsSameWork(const ChangePlan& other) const {
  return moves == other.moves && validations == other.validations &&
         index_builds == other.index_builds && size_estimates == other.size_estimates;
}

ChangePlan PlanChange(const catalog::Catalog& old_catalog, const catalog::Catalog& new_catalog,
                      const Draft& draft, const std::set<TableId>& written_table_ids,
                      uint64_t job_id) {
  return ChangePlanner(old_catalog, new_catalog, draft, written_table_ids, job_id).Run();
}

LockSet GetLockSet(const catalog::Catalog& old_catalog, const catalog::Catalog& new_catalog,
                   const Draft& draft) {
  LockSet locks;
  locks.exclusive_table_ids = FindChangedTables(old_catalog, new_catalog);
  locks.exclusive_table_ids.insert(draft.truncated_table_ids.begin(),
                                   draft.truncated_table_ids.end());
  for (const auto& entry : draft.conversions) locks.exclusive_table_ids.insert(entry.first);
  locks.schema_table_ids = draft.dependency_table_ids;
  for (TableId id : locks.exclusive_table_ids) {
    const catalog::Table* old_table = old_catalog.FindTable(id);
    const catalog::Table* new_table = new_catalog.FindTable(id);
    locks.schema_table_ids.insert(id);
    AddParentsOfChangedKeys(old_table, new_table, &locks.schema_table_ids);
    AddParentsOfChangedKeys(new_table, old_table, &locks.schema_table_ids);
    // Foreign keys are validated again after a move or a conversion.
    if (old_table != nullptr && new_table != nullptr &&
        (old_table->kind() != new_table->kind() || draft.conversions.contains(id))) {
      AddRelatedTables(old_catalog, *old_table, &locks.schema_table_ids);
    }
  }
  const auto is_new = [&](TableId id) { return old_catalog.FindTable(id) == nullptr; };
  std::erase_if(locks.exclusive_table_ids, is_new);
  std::erase_if(locks.schema_table_ids, is_new);
  return locks;
}

bool HasNewInitialValues(const catalog::Table& old_table, const catalog::Table& new_table) {
  return std::any_of(
      new_table.columns().begin(), new_table.columns().end(), [&](const auto& column) {
        return column.id() > old_table.last_column_id() && !column.initial_value().empty();
      });
}

}  // namespace kintsugi::sql::ddl
