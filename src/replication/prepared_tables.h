#pragma once

#include <memory>

#include "common/status.h"
#include "replication/statement_list.h"
#include "storage/execution/database.h"

// The statements of a large prepared transaction do not fit in the shard's state record. If the
// file is committed while one is prepared, it gets a table of its own, with one row for each
// statement. A repair then copies them with the file. Every error is a storage fault.
namespace kintsugi::replication {

Status CreatePreparedTable(storage::Database& database, const rpc::TransactionId& id,
                           const StatementList& statements);
Result<StatementList> ReadPreparedTable(storage::Database& database, const rpc::TransactionId& id,
                                        const std::shared_ptr<storage::PagePool>& pool);
Status DropPreparedTable(storage::Database& database, const rpc::TransactionId& id);

}  // namespace kintsugi::replication
