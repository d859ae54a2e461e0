#pragma once

#include <span>

#include "common/status.h"
#include "pgwire/copy_options.h"
#include "sql/parser.h"
#include "sql/plan.h"

namespace kintsugi::coordinator {

// Validates the options of `statement`, which copies `columns`, with PostgreSQL's errors.
Result<pgwire::CopyOptions> ReadCopyOptions(const pg_query::CopyStmt& statement,
                                            std::span<const sql::ResultColumn> columns);

}  // namespace kintsugi::coordinator
