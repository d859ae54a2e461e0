#include "coordinator/system/routine_definitions.h"

#include <fmt/format.h>

#include "catalog/functions.h"
#include "coordinator/system/object_names.h"
#include "coordinator/system/system_catalog.h"
#include "sql/citext_qualification.h"
#include "sql/plpgsql/trigger_variables.h"
#include "sql/stored_names.h"
#include "types/io.h"

namespace kintsugi::coordinator {
namespace {

std::string FormatParameters(const SystemContext& context, const catalog::Function& function,
                             bool lists_table_columns, bool shows_defaults) {
  std::string text;
  for (const catalog::FunctionParameter& parameter : function.parameters()) {
    if (parameter.is_table_column() != lists_table_columns) continue;
    if (!text.empty()) text += ", ";
    if (parameter.is_output() && !lists_table_columns)
      text += parameter.is_input() ? "INOUT " : "OUT ";
    if (!parameter.name().empty()) text += types::QuoteIdentifier(parameter.name()) + " ";
    text += types::FormatType(parameter.type_oid());
    if (shows_defaults && !parameter.default_source().empty())
      text += " DEFAULT " + sql::ExpandStoredNames(parameter.default_source(), context.catalog,
                                                   context.search_path);
  }
  return text;
}

}  // namespace

std::string FormatFunctionName(const SystemContext& context, const catalog::Function& function) {
  return sql::ExpandStoredNames(
      sql::StoredName{sql::StoredName::Kind::kFunction, std::to_string(function.id())}.Format(),
      context.catalog, context.search_path);
}

std::string FormatArguments(const SystemContext& context, const catalog::Function& function) {
  return FormatParameters(context, function, /*lists_table_columns=*/false,
                          /*shows_defaults=*/true);
}

std::string FormatIdentityArguments(const SystemContext& context,
                                    const catalog::Function& function) {
  return FormatParameters(context, function, /*lists_table_columns=*/false,
                          /*shows_defaults=*/false);
}

std::string FormatResult(const SystemContext& context, const catalog::Function& function) {
  if (function.result_type_oid() == catalog::kTriggerTypeOid) return "trigger";
  const std::string columns =
      FormatParameters(context, function, /*lists_table_columns=*/true, /*shows_defaults=*/false);
  if (!columns.empty()) return fmt::format("TABLE({})", columns);
  const catalog::Table* table = context.catalog.FindTableOrView(function.result_table_id());
  return fmt::format("{}{}", function.returns_set() ? "SETOF " : "",
                     table != nullptr ? *FormatRelationName(context, table->id())
                                      : types::FormatType(function.result_type_oid()));
}

Result<std::string> FormatTrigger(const SystemContext& context, const catalog::Table& table,
                                  const catalog::Trigger& trigger) {
  std::vector<std::string_view> events;
  for (const uint32_t event :
       {catalog::TRIGGER_INSERT, catalog::TRIGGER_DELETE, catalog::TRIGGER_UPDATE}) {
    if ((trigger.flags() & event) != 0) events.push_back(sql::plpgsql::GetEventName(event));
  }
  std::string columns;
  for (const catalog::ColumnId id : trigger.update_column_ids()) {
    columns += columns.empty() ? " OF " : ", ";
    columns += types::QuoteIdentifier(catalog::FindColumn(table, id)->name());
  }
  std::vector<std::string> arguments;
  for (const std::string& argument : trigger.arguments())
    arguments.push_back(types::QuoteLiteral(argument));
  std::string condition;
  if (!trigger.condition().empty()) {
    const sql::Catalogs catalogs{context.catalog, GetSystemCatalog(), context.search_path};
    ASSIGN_OR_RETURN(condition,
                     sql::QualifyCitextInTriggerCondition(trigger.condition(), table, catalogs));
    condition = fmt::format(
        "WHEN ({}) ", sql::ExpandStoredNames(condition, context.catalog, context.search_path));
  }
  return fmt::format("CREATE TRIGGER {} {} {}{} ON {} FOR EACH {} {}EXECUTE FUNCTION {}({})",
                     types::QuoteIdentifier(trigger.name()),
                     (trigger.flags() & catalog::TRIGGER_BEFORE) != 0 ? "BEFORE" : "AFTER",
                     fmt::join(events, " OR "), columns, FormatQualifiedName(context, table),
                     (trigger.flags() & catalog::TRIGGER_ROW) != 0 ? "ROW" : "STATEMENT", condition,
                     FormatFunctionName(context, *catalog::FindFunction(context.catalog.data(),
                                                                        trigger.function_id())),
                     fmt::join(arguments, ", "));
}

}  // namespace kintsugi::coordinator
