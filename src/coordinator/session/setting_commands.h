#pragma once

#include <optional>
#include <string_view>
#include <vector>

#include "coordinator/session/result_writer.h"
#include "coordinator/session/session_context.h"
#include "sql/parser.h"

namespace kintsugi::coordinator {

// Settings::Set, after the checks that depend on the transaction's state.
Status ChangeSetting(SessionContext& session, std::string_view name,
                     std::optional<std::string_view> value, bool is_local);
// Applies the options of BEGIN or SET TRANSACTION, a list of DefElem. `name_prefix` is "default_"
// for SET SESSION CHARACTERISTICS.
Status SetTransactionOptions(SessionContext& session, const sql::NodeList& options,
                             std::string_view name_prefix = "");

// SET and RESET.
// For `name = value` and `name FROM CURRENT`.
Result<std::string> GetAssignedValue(const SessionContext& session,
                                     const pg_query::VariableSetStmt& statement);
Result<CommandTag> ExecuteSet(SessionContext& session, const pg_query::VariableSetStmt& statement);
std::vector<sql::ResultColumn> DescribeShow(const pg_query::VariableShowStmt& statement);
Result<CommandTag> ExecuteShow(SessionContext& session, const pg_query::VariableShowStmt& statement,
                               ResultWriter& writer);

}  // namespace kintsugi::coordinator
