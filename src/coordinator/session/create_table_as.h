#pragma once

#include "coordinator/session/result_writer.h"
#include "coordinator/session/session_context.h"

namespace kintsugi::coordinator {

// Runs CREATE TABLE AS as a CREATE TABLE and an INSERT, in one transaction.
Task<Result<CommandTag>> ExecuteCreateTableAs(SessionContext& session,
                                              const sql::ParsedStatement& parsed,
                                              ResultWriter& writer);

// Returns 0 unless the schema in which `name` would be created has that relation.
catalog::ObjectId FindCreatedRelationId(const SessionContext& session,
                                        const pg_query::RangeVar& name);

// Runs one of the statements that another consists of. It handles kCatalogChanged, after which the
// caller of the whole statement would repeat the earlier parts too.
Task<Result<CommandTag>> RunStatementPart(SessionContext& session, sql::ParsedStatement part,
                                          ResultWriter& writer);

}  // namespace kintsugi::coordinator
