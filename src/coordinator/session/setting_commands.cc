#include "coordinator/session/setting_commands.h"

#include "coordinator/system/setting_definitions.h"
#include "sql/table_expression.h"
#include "types/io.h"
#include "types/row.h"
#include "types/values/interval.h"

namespace kintsugi::coordinator {
namespace {

// Returns the name that PostgreSQL gives the zone of SET TIME ZONE INTERVAL.
Result<std::string> FormatZoneInterval(const pg_query::TypeCast& cast) {
  ASSIGN_OR_RETURN(const types::Type type, sql::ResolveTypeName(cast.type_name()));
  const std::string& text = cast.arg().a_const().sval().sval();
  ASSIGN_OR_RETURN(const types::Value value, types::ParseText(type, text, {}));
  const auto interval = types::Interval::Decode(value.bytes());
  if (interval.months != 0 || interval.days != 0) {
    return MakeError(sqlstate::kInvalidParameterValue,
                     "time zone interval \"{}\" must not have months or days", text);
  }
  const int64_t offset_seconds = interval.microseconds / kMicrosecondsPerSecond;
  const int64_t seconds = std::abs(offset_seconds);
  std::string offset = fmt::format("{:02}", seconds / 3600);
  if (seconds % 3600 != 0) offset += fmt::format(":{:02}", seconds / 60 % 60);
  if (seconds % 60 != 0) offset += fmt::format(":{:02}", seconds % 60);
  return offset_seconds < 0 ? fmt::format("<-{0}>+{0}", offset) : fmt::format("<+{0}>-{0}", offset);
}

Result<std::string> FormatArgument(const pg_query::Node& node, bool quotes_names) {
  if (node.has_type_cast()) return FormatZoneInterval(node.type_cast());
  if (!node.has_a_const()) return sql::MakeUnsupportedError("SET to a value that is no constant");
  const pg_query::A_Const& constant = node.a_const();
  if (constant.has_ival()) return std::to_string(constant.ival().ival());
  if (constant.has_fval()) return constant.fval().fval();
  return quotes_names ? types::QuoteIdentifier(constant.sval().sval()) : constant.sval().sval();
}

Result<std::string> FormatArguments(const pg_query::VariableSetStmt& statement) {
  const SettingDefinition* definition = FindSettingDefinition(statement.name());
  const bool is_search_path = definition != nullptr && definition->name == "search_path";
  const bool is_list = is_search_path || (definition != nullptr && definition->name == "DateStyle");
  if (statement.args_size() > 1 && !is_list) {
    return MakeError(sqlstate::kInvalidParameterValue, "SET {} takes only one argument",
                     statement.name());
  }
  std::string value;
  for (const pg_query::Node& argument : statement.args()) {
    ASSIGN_OR_RETURN(const std::string text, FormatArgument(argument, is_search_path));
    value.append(value.empty() ? "" : ", ").append(text);
  }
  return value;
}

Status CheckCharacteristicChange(const SessionContext& session, std::string_view name,
                                 std::string_view old_value) {
  const std::string new_value = *session.settings.Get(name);
  if (new_value == old_value) return {};
  const bool is_too_late =
      session.transaction.has_run_query() || session.transaction.savepoint_count() > 0;
  if (!is_too_late || (name == "transaction_read_only" && new_value == "on")) return {};
  return MakeError(sqlstate::kActiveSqlTransaction, "{} must be set before any query or savepoint",
                   name);
}

void WarnOutsideTransaction(SessionContext& session, std::string_view command) {
  if (session.transaction.state() != TransactionBlock::State::kNone) return;
  session.SendWarning(sqlstate::kNoActiveSqlTransaction,
                      fmt::format("{} can only be used in transaction blocks", command));
}

}  // namespace

Status ChangeSetting(SessionContext& session, std::string_view name,
                     std::optional<std::string_view> value, bool is_local) {
  const SettingDefinition* definition = FindSettingDefinition(name);
  if (session.definer_role_id != 0 && definition != nullptr &&
      (definition->name == "role" || definition->name == "session_authorization")) {
    return MakeError(sqlstate::kInsufficientPrivilege,
                     "cannot set parameter \"{}\" within security-definer function",
                     definition->name);
  }
  const bool is_characteristic =
      definition != nullptr && IsTransactionCharacteristic(definition->name);
  const std::string old_value = is_characteristic ? *session.settings.Get(name) : "";
  const auto scope = is_local ? Settings::Scope::kTransaction : Settings::Scope::kSession;
  RETURN_IF_ERROR(session.settings.Set(name, value, scope, *session.catalog));
  return is_characteristic ? CheckCharacteristicChange(session, definition->name, old_value)
                           : Status();
}

Status SetTransactionOptions(SessionContext& session, const sql::NodeList& options,
                             std::string_view name_prefix) {
  for (const pg_query::Node& node : options) {
    const pg_query::DefElem& option = node.def_elem();
    ASSIGN_OR_RETURN(const std::string value, FormatArgument(option.arg(), false));
    const std::string name = fmt::format("{}{}", name_prefix, option.defname());
    RETURN_IF_ERROR(ChangeSetting(session, name, value, /*is_local=*/false));
  }
  return {};
}

Result<std::string> GetAssignedValue(const SessionContext& session,
                                     const pg_query::VariableSetStmt& statement) {
  return statement.kind() == pg_query::VAR_SET_CURRENT ? session.settings.Get(statement.name())
                                                       : FormatArguments(statement);
}

Result<CommandTag> ExecuteSet(SessionContext& session, const pg_query::VariableSetStmt& statement) {
  const std::string& name = statement.name();
  if (statement.is_local()) WarnOutsideTransaction(session, "SET LOCAL");
  switch (statement.kind()) {
    case pg_query::VAR_RESET_ALL:
      session.settings.ResetAll();
      return CommandTag{"RESET"};
    case pg_query::VAR_RESET:
    case pg_query::VAR_SET_DEFAULT:
      RETURN_IF_ERROR(ChangeSetting(session, name, std::nullopt, statement.is_local()));
      return CommandTag{statement.kind() == pg_query::VAR_RESET ? "RESET" : "SET"};
    case pg_query::VAR_SET_MULTI:
      if (name == "TRANSACTION") {
        WarnOutsideTransaction(session, "SET TRANSACTION");
        RETURN_IF_ERROR(SetTransactionOptions(session, statement.args()));
      } else if (name == "SESSION CHARACTERISTICS" && !statement.is_local()) {
        RETURN_IF_ERROR(SetTransactionOptions(session, statement.args(), "default_"));
      } else {
        return sql::MakeUnsupportedError(
            fmt::format("SET {}{}", statement.is_local() ? "LOCAL " : "", name));
      }
      return CommandTag{"SET"};
    default:
      break;
  }
  ASSIGN_OR_RETURN(const std::string value, GetAssignedValue(session, statement));
  RETURN_IF_ERROR(ChangeSetting(session, name, value, statement.is_local()));
  return CommandTag{"SET"};
}

std::vector<sql::ResultColumn> DescribeShow(const pg_query::VariableShowStmt& statement) {
  constexpr types::Type kText = types::oid::kText;
  if (statement.name() == "all") {
    return {{"name", kText}, {"setting", kText}, {"description", kText}};
  }
  const SettingDefinition* definition = FindSettingDefinition(statement.name());
  return {{definition != nullptr ? std::string(definition->name) : statement.name(), kText}};
}

Result<CommandTag> ExecuteShow(SessionContext& session, const pg_query::VariableShowStmt& statement,
                               ResultWriter& writer) {
  const std::vector<sql::ResultColumn> columns = DescribeShow(statement);
  RowBatch batch{.column_count = columns.size()};
  if (statement.name() == "all") {
    for (const SettingDefinition& definition : GetSettingDefinitions()) {
      const std::string value = *session.settings.Get(definition.name);
      const types::ValueView row[] = {types::ValueView::Text(definition.name),
                                      types::ValueView::Text(value), types::ValueView::Null()};
      types::AppendRow(row, &batch.rows);
      ++batch.row_count;
    }
  } else {
    ASSIGN_OR_RETURN(const std::string value, session.settings.Get(statement.name()));
    types::AppendValue(types::ValueView::Text(value), &batch.rows);
    batch.row_count = 1;
  }
  RETURN_IF_ERROR(writer.Start(columns));
  RETURN_IF_ERROR(writer.AppendRows(batch.view()));
  return CommandTag{"SHOW"};
}

}  // namespace kintsugi::coordinator
