#include "coordinator/execution/nested_statements.h"

#include <algorithm>
#include <set>
#include <utility>

#include "sql/ddl/sqlite_text.h"
#include "sql/index_maintenance.h"
#include "sql/parser.h"
#include "types/row.h"

namespace kintsugi::coordinator {
namespace {

bool MayChange(const sql::Step& step, TableId table_id) {
  return step.written_table_id == table_id ||
         std::ranges::count(step.cascade_table_ids, table_id) > 0;
}

bool MayRead(const sql::Plan& plan, TableId table_id) {
  return std::ranges::any_of(plan.tables, [&](const sql::TableAccess& access) {
    return access.table_id == table_id && (access.needs_select || !access.needs_insert);
  });
}

// `record_id` is the table id of the returned records.
void AddCapturedTable(TableId record_id, const catalog::Table& table,
                      std::span<const catalog::ColumnId> column_ids, rpc::Statement& statement) {
  rpc::CapturedTable& captured = *statement.mutable_transaction_state()->add_captured_tables();
  captured.set_table_id(record_id);
  captured.set_table_name(catalog::GetPhysicalTableName(table.id()));
  for (const catalog::ColumnId id : column_ids) {
    const std::string& initial_value = catalog::FindColumn(table, id)->initial_value();
    captured.add_column_names(catalog::GetPhysicalColumnName(id));
    if (initial_value.empty()) types::AppendValue({}, captured.mutable_initial_values());
    captured.mutable_initial_values()->append(initial_value);
  }
}

bool ReadsTables(const sql::Step& step) {
  return step.scans_shard_tables || !step.reference_table_ids.empty();
}

bool IsStableCall(const sql::Step& step) {
  return step.routine_id == sql::user_routine::kStableFunction;
}

bool MayChangeAny(std::span<const sql::Step> steps, TableId table_id) {
  return std::ranges::any_of(steps, [&](const auto& step) { return MayChange(step, table_id); });
}

std::span<const sql::Step> ListLaterSteps(const EnclosingCall& call) {
  const std::span<const sql::Step> steps = call.plan->steps;
  return call.step == nullptr ? steps : steps.subspan(call.step - steps.data() + 1);
}

// The functions below return the refused construct, with {} for the table's name, or null.

const char* CheckLaterReads(const EnclosingCall& call, TableId changed_table_id) {
  // A write after a row trigger only looks up the rows that earlier steps have chosen.
  const bool is_row_trigger =
      call.step != nullptr && call.step->routine_id == sql::user_routine::kBeforeTriggers;
  const auto may_see_change = [&](const sql::Step& step) {
    if (call.step == nullptr && IsStableCall(step)) return true;
    return ReadsTables(step) && !(is_row_trigger && step.IsWrite()) &&
           MayRead(*call.plan, changed_table_id);
  };
  return std::ranges::any_of(ListLaterSteps(call), may_see_change)
             ? "changing table \"{}\" in a function or trigger of a statement that may read it "
               "later"
             : nullptr;
}

const char* CheckEarlierChanges(const EnclosingCall& call, TableId table_id) {
  const auto is_change = [&](const auto& use) { return use.table_id == table_id && use.is_change; };
  return MayChangeAny({call.plan->steps.data(), call.step}, table_id) ||
                 std::ranges::any_of(call.history->table_uses, is_change)
             ? "reading table \"{}\" in a STABLE function of a statement that has changed it"
             : nullptr;
}

const char* CheckRowOrder(const EnclosingCall& call, const CallHistory::TableUse& use) {
  uint64_t call_count = 0;
  for (const auto& [step, count] : call.history->call_counts) {
    // A row's trigger follows the calls in its values, so only the triggers of other rows count.
    if (step->routine_id == call.step->routine_id) call_count += count;
  }
  if (call_count > 1 && MayChangeAny(ListLaterSteps(call), use.table_id)) {
    return "using table \"{}\" in a BEFORE trigger or volatile function of a statement that writes "
           "several of its rows";
  }
  const auto conflicts = [&](const CallHistory::TableUse& other) {
    return other.table_id == use.table_id && other.step != use.step &&
           (other.is_change || use.is_change) && call.history->call_counts.at(other.step) > 1;
  };
  return std::ranges::any_of(call.history->table_uses, conflicts)
             ? "using table \"{}\" in several calls for each of several rows, if one changes it,"
             : nullptr;
}

const char* CheckTableUse(const EnclosingCall& call, const CallHistory::TableUse& use) {
  if (const char* construct = use.is_change ? CheckLaterReads(call, use.table_id) : nullptr) {
    return construct;
  }
  if (call.step == nullptr) return nullptr;
  if (IsStableCall(*call.step) && !use.is_change) return CheckEarlierChanges(call, use.table_id);
  const char* construct = CheckRowOrder(call, use);
  std::vector<CallHistory::TableUse>& uses = call.history->table_uses;
  if (std::ranges::count(uses, use) == 0) uses.push_back(use);
  return construct;
}

}  // namespace

Status CheckCallOrder(std::span<const EnclosingCall> calls, const sql::Plan& nested_plan,
                      const catalog::Catalog& catalog) {
  std::set<TableId> table_ids;
  for (const sql::TableAccess& access : nested_plan.tables) table_ids.insert(access.table_id);
  for (const sql::Step& step : nested_plan.steps) {
    table_ids.insert(step.cascade_table_ids.begin(), step.cascade_table_ids.end());
  }
  for (const EnclosingCall& call : calls) {
    for (const TableId table_id : table_ids) {
      const char* construct =
          CheckTableUse(call, {call.step, table_id, MayChangeAny(nested_plan.steps, table_id)});
      if (MayChangeAny(call.plan->steps, table_id) &&
          catalog.FindTable(table_id)->has_materialized_query()) {
        construct = "reading materialized view \"{}\" in its own refresh";
      }
      if (construct == nullptr) continue;
      return sql::MakeUnsupportedError(
          fmt::format(fmt::runtime(construct), catalog.FindTable(table_id)->name()));
    }
  }
  return {};
}

Status RecordStableRead(std::span<const EnclosingCall> calls) {
  for (const EnclosingCall& call : calls) {
    if (call.step == nullptr || !IsStableCall(*call.step)) continue;
    if (std::exchange(call.history->has_stable_read, true) ||
        std::ranges::any_of(call.plan->steps, ReadsTables)) {
      return sql::MakeUnsupportedError(
          "reading tables in a STABLE function that is not inlined, if its calling statement also "
          "reads tables elsewhere,");
    }
  }
  return {};
}

void RequestCapturedRows(const sql::Plan& plan, const sql::Step& step,
                         const catalog::Catalog& catalog, rpc::Statement& statement) {
  for (const TableId table_id : plan.user_code.captured_table_ids) {
    if (!MayChange(step, table_id)) continue;
    const catalog::Table& table = *catalog.FindTable(table_id);
    AddCapturedTable(table_id, table, sql::ddl::GetColumnIds(table), statement);
  }
  for (const auto& index : plan.index_maintenance) {
    if (!MayChange(step, index->table_id)) continue;
    AddCapturedTable(index->entry_table_id, *catalog.FindTable(index->table_id), index->column_ids,
                     statement);
  }
}

}  // namespace kintsugi::coordinator
