#include "sql/plpgsql/trigger_variables.h"

#include "catalog/names.h"
#include "types/array.h"

namespace kintsugi::sql::plpgsql {

std::string_view GetEventName(uint32_t event) {
  if (event == catalog::TRIGGER_INSERT) return "INSERT";
  return event == catalog::TRIGGER_UPDATE ? "UPDATE" : "DELETE";
}

std::vector<std::pair<types::Oid, types::Value>> ListTriggerConstants(
    const catalog::Catalog& catalog, const catalog::Table& table, const catalog::Trigger& trigger,
    uint32_t event) {
  using types::Value;
  namespace oid = types::oid;
  std::vector<Value> arguments;
  for (const std::string& argument : trigger.arguments())
    arguments.push_back(Value::Text(argument));
  const bool is_before = (trigger.flags() & catalog::TRIGGER_BEFORE) != 0;
  const bool is_for_rows = (trigger.flags() & catalog::TRIGGER_ROW) != 0;
  return {
      {oid::kName, Value::Text(trigger.name())},
      {oid::kText, Value::Text(is_before ? "BEFORE" : "AFTER")},
      {oid::kText, Value::Text(is_for_rows ? "ROW" : "STATEMENT")},
      {oid::kText, Value::Text(std::string(GetEventName(event)))},
      {oid::kOid, Value::Integer(table.id())},
      {oid::kName, Value::Text(table.name())},
      {oid::kName, Value::Text(table.name())},
      {oid::kName, Value::Text(catalog::FindSchema(catalog.data(), table.schema_id())->name())},
      {oid::kInt4, Value::Integer(trigger.arguments_size())},
      {oid::kTextArray,
       arguments.empty() ? Value() : types::MakeArray(oid::kText, arguments, /*lower_bound=*/0)}};
}

}  // namespace kintsugi::sql::plpgsql
