#include "coordinator/session/routines/trigger_calls.h"

#include <algorithm>

#include "catalog/functions.h"
#include "coordinator/session/result_writer.h"
#include "coordinator/session/routines/function_calls.h"
#include "sql/function_result.h"
#include "sql/plpgsql/program_parser.h"
#include "sql/plpgsql/trigger_variables.h"
#include "types/array.h"
#include "types/row.h"

namespace kintsugi::coordinator {
namespace {

using catalog::Trigger;
using types::Value;
using types::ValueView;

constexpr uint32_t kBeforeRow = catalog::TRIGGER_BEFORE | catalog::TRIGGER_ROW;

// The change of one row, or a whole statement.
class TriggerCall {
 public:
  TriggerCall(SessionContext& session, TableId table_id, uint32_t event)
      : session_(session),
        table_(*session.catalog->FindTable(table_id)),
        event_(event),
        new_row_(Datum::MakeNullRecord(
            std::make_shared<std::vector<sql::ResultColumn>>(sql::ListResultColumns(table_)))),
        old_row_(new_row_) {}

  const catalog::Table& table() const { return table_; }
  const Datum& GetResultRow() const {
    return event_ == catalog::TRIGGER_DELETE ? old_row_ : new_row_;
  }
  size_t GetValueCount() const {
    return new_row_.values.size() * (event_ == catalog::TRIGGER_UPDATE ? 2 : 1);
  }

  // `values` are the old row, if there is one, and then the new row.
  void SetRows(std::span<const ValueView> values) {
    const size_t count = new_row_.values.size();
    if (event_ != catalog::TRIGGER_INSERT) SetRow(values.first(count), &old_row_);
    if (event_ != catalog::TRIGGER_DELETE) SetRow(values.last(count), &new_row_);
  }

  // The columns that a foreign key's action has assigned: all those of a key that has changed.
  std::vector<catalog::ColumnId> ListCascadedColumns() const {
    std::vector<catalog::ColumnId> ids;
    for (int i = 0; i < table_.columns_size(); ++i) {
      if (old_row_.values[i] != new_row_.values[i]) ids.push_back(table_.columns(i).id());
    }
    const std::vector<catalog::ColumnId> changed_ids = ids;
    for (const catalog::Constraint& key : table_.constraints()) {
      const bool has_update_action =
          (catalog::GetActionEvents(key, catalog::TRIGGER_DELETE | catalog::TRIGGER_UPDATE) &
           catalog::TRIGGER_UPDATE) != 0;
      if (has_update_action &&
          std::ranges::find_first_of(changed_ids, key.column_ids()) != changed_ids.end()) {
        ids.insert(ids.end(), key.column_ids().begin(), key.column_ids().end());
      }
    }
    return ids;
  }

  Task<Result<bool>> EvaluateCondition(const Trigger& trigger) {
    if (trigger.condition().empty()) co_return true;
    const catalog::CatalogPtr catalog = session_.catalog;
    CO_ASSIGN_OR_RETURN(
        const auto program,
        session_.plan_cache.GetProgram(trigger.id(), trigger.condition().size(), *catalog, [&] {
          return sql::plpgsql::ParseTriggerCondition(trigger.condition());
        }));
    Frame frame(session_, *program, /*is_read_only=*/false);
    CO_RETURN_IF_ERROR(frame.Define(sql::plpgsql::kNewSlot, new_row_));
    CO_RETURN_IF_ERROR(frame.Define(sql::plpgsql::kOldSlot, old_row_));
    ++session_.call_depth;
    const Result<bool> holds = co_await frame.EvaluateCondition(program->block.values[0]);
    --session_.call_depth;
    session_.SetCatalog(catalog);
    co_return holds;
  }

  // Returns false if a BEFORE trigger skips the row.
  Task<Result<bool>> Fire(const Trigger& trigger) {
    CO_ASSIGN_OR_RETURN(const bool applies, co_await EvaluateCondition(trigger));
    if (!applies) co_return true;
    std::vector<Datum> variables;
    variables.push_back(new_row_);
    variables.push_back(old_row_);
    for (auto& [type, value] :
         sql::plpgsql::ListTriggerConstants(*session_.catalog, table_, trigger, event_)) {
      variables.push_back(Datum::MakeScalar(type, std::move(value)));
    }
    std::span<const sql::ResultColumn> columns;
    if ((trigger.flags() & kBeforeRow) == kBeforeRow) columns = *new_row_.fields;
    const auto& function = *catalog::FindFunction(session_.catalog->data(), trigger.function_id());
    CO_ASSIGN_OR_RETURN(const RowBatch result,
                        co_await RunFunction(session_, function, std::move(variables), columns));
    if (columns.empty()) co_return true;
    if (result.row_count > 0 && event_ != catalog::TRIGGER_DELETE) {
      CO_ASSIGN_OR_RETURN(new_row_.values, types::DecodeValues(result.rows));
    }
    co_return result.row_count > 0;
  }

 private:
  static void SetRow(std::span<const ValueView> values, Datum* row) {
    row->values = std::vector<Value>(values.begin(), values.end());
    row->is_null_record = false;
  }

  SessionContext& session_;
  const catalog::Table& table_;
  const uint32_t event_;
  Datum new_row_;
  Datum old_row_;
};

}  // namespace

Task<Result<RowBatch>> FireBeforeRow(SessionContext& session,
                                     std::span<const ValueView> arguments) {
  TriggerCall call(session, arguments[0].integer(), arguments[1].integer());
  call.SetRows(arguments.subspan(3));
  RowBatch result{.column_count = call.GetResultRow().values.size()};
  const types::ArrayView trigger_ids = types::DecodeArray(arguments[2]);
  for (const ValueView id : trigger_ids.elements) {
    const Trigger& trigger =
        *std::ranges::find(call.table().triggers(), id.integer(), &Trigger::id);
    CO_ASSIGN_OR_RETURN(const bool keeps_row, co_await call.Fire(trigger));
    if (!keeps_row) co_return result;
  }
  types::AppendRow(call.GetResultRow().values, &result.rows);
  result.row_count = 1;
  co_return result;
}

Task<Status> FireStatementTriggers(SessionContext& session, const sql::Plan& plan, bool is_before) {
  std::vector<sql::TriggerEvent> events = plan.user_code.trigger_events;
  // An upsert fires BEFORE INSERT, BEFORE UPDATE, AFTER UPDATE and AFTER INSERT.
  if (!is_before) std::ranges::reverse(events);
  for (const sql::TriggerEvent& event : events) {
    TriggerCall call(session, event.table_id, event.event);
    const uint32_t timing = is_before ? catalog::TRIGGER_BEFORE : 0;
    for (const Trigger* trigger :
         catalog::ListTriggers(call.table(), timing, event.event, event.assigned_column_ids)) {
      CO_RETURN_IF_ERROR((co_await call.Fire(*trigger)).status());
    }
  }
  co_return Status();
}

Task<Status> FireAfterRows(SessionContext& session, const sql::Plan& plan,
                           std::string_view captured_rows) {
  types::RowReader reader(captured_rows);
  while (!reader.at_end()) {
    CO_RETURN_IF_ERROR(co_await session.host.YieldPeriodically());
    std::vector<ValueView> values(3);
    if (!reader.ReadRow(values)) co_return MakeMalformedRowError();
    const auto event = static_cast<uint32_t>(values[1].integer());
    const bool is_cascade = values[2].integer() != 0;
    TriggerCall call(session, values[0].integer(), event);
    values.resize(call.GetValueCount());
    if (!reader.ReadRow(values)) co_return MakeMalformedRowError();
    call.SetRows(values);

    std::vector<catalog::ColumnId> column_ids = call.ListCascadedColumns();
    for (const sql::TriggerEvent& direct : plan.user_code.trigger_events) {
      if (is_cascade || direct.table_id != call.table().id() || direct.event != event) continue;
      column_ids = direct.assigned_column_ids;
    }
    for (const Trigger* trigger :
         catalog::ListTriggers(call.table(), kBeforeRow, event, column_ids)) {
      if (!is_cascade) break;
      CO_ASSIGN_OR_RETURN(const bool applies, co_await call.EvaluateCondition(*trigger));
      if (!applies) continue;
      co_return sql::MakeUnsupportedError(fmt::format(
          "a foreign key's action on a row with the BEFORE trigger \"{}\"", trigger->name()));
    }
    for (const Trigger* trigger :
         catalog::ListTriggers(call.table(), catalog::TRIGGER_ROW, event, column_ids)) {
      CO_RETURN_IF_ERROR((co_await call.Fire(*trigger)).status());
    }
  }
  co_return Status();
}

}  // namespace kintsugi::coordinator
