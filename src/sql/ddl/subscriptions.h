#pragma once

#include "catalog/catalog.pb.h"
#include "sql/parser.h"

namespace kintsugi::sql::ddl {

class Editor;

// The statement that stores `subscription`, after a session has done its part on the publisher. An
// id of 0 adds a subscription.
ParsedStatement MakeSubscriptionUpdate(const ParsedStatement& original,
                                       const catalog::Subscription& subscription);

// Requires a statement of MakeSubscriptionUpdate.
Status UpdateSubscription(Editor& editor, const pg_query::AlterSubscriptionStmt& statement);
Status RemoveSubscription(Editor& editor, const pg_query::DropSubscriptionStmt& statement);
// Fails with 42501 unless the role is a superuser.
Result<catalog::Subscription*> ResolveSubscription(Editor& editor, std::string_view name);

const catalog::Subscription* FindSubscription(const catalog::CatalogData& data,
                                              uint32_t database_id, std::string_view name);
Status MakeDuplicateSubscriptionError(std::string_view name);
Status MakeUndefinedSubscriptionError(std::string_view name);

}  // namespace kintsugi::sql::ddl
