#pragma once

#include "coordinator/session/session_context.h"

// The values of ALTER ROLE ... SET and ALTER DATABASE ... SET, with which new sessions begin.
namespace kintsugi::coordinator {

// Checks the parameter and value of such a statement, and returns it in the form that
// sql::ddl::AlterSettingDefault requires.
Result<sql::ParsedStatement> NormalizeSettingDefault(const SessionContext& session,
                                                     const sql::ParsedStatement& statement);

// The same for the SET clauses of CREATE FUNCTION and ALTER FUNCTION.
Result<sql::ParsedStatement> NormalizeFunctionSettings(const SessionContext& session,
                                                       const sql::ParsedStatement& statement);

// For a login. A value that is no longer valid causes a warning.
void ApplySettingDefaults(SessionContext& session);

}  // namespace kintsugi::coordinator
