#include "sql/ddl/subscriptions.h"

#include <absl/strings/escaping.h>

#include "sql/ddl/editor.h"

namespace kintsugi::sql::ddl {
namespace {

// For the workers' progress. Its prefix keeps it out of dumps and of psql's lists.
constexpr const char* kProgressSchemaName = "pg_kintsugi";

void AddProgressSchema(Editor& editor) {
  if (editor.GetNames().FindSchema(kProgressSchemaName) != nullptr) return;
  catalog::Schema& schema = *editor.data().header.add_schemas();
  schema.set_id(editor.AllocateId());
  schema.set_name(kProgressSchemaName);
  schema.set_database_id(editor.GetNames().path().database_id);
  schema.mutable_access()->set_owner_role_id(catalog::kBootstrapRoleId);
  SortById(editor.data().header.mutable_schemas());
}

}  // namespace

ParsedStatement MakeSubscriptionUpdate(const ParsedStatement& original,
                                       const catalog::Subscription& subscription) {
  const auto node = std::make_shared<pg_query::Node>();
  node->mutable_alter_subscription_stmt()->set_conninfo(
      absl::Base64Escape(subscription.SerializeAsString()));
  return {node, original.query, original.text};
}

Status UpdateSubscription(Editor& editor, const pg_query::AlterSubscriptionStmt& statement) {
  std::string bytes;
  catalog::Subscription subscription;
  const bool is_parsed =
      absl::Base64Unescape(statement.conninfo(), &bytes) && subscription.ParseFromString(bytes);
  KINTSUGI_CHECK(is_parsed);
  RETURN_IF_ERROR(editor.CheckRoleExists());
  catalog::CatalogData& data = editor.data().header;
  const catalog::Subscription* existing =
      FindSubscription(data, subscription.database_id(), subscription.name());
  if (subscription.id() == 0) {
    if (existing != nullptr) return MakeDuplicateSubscriptionError(subscription.name());
    AddProgressSchema(editor);
    subscription.set_id(editor.AllocateId());
  } else if (existing == nullptr || existing->id() != subscription.id()) {
    return MakeUndefinedSubscriptionError(subscription.name());
  }
  RemoveIf(data.mutable_subscriptions(),
           [&](const auto& other) { return other.id() == subscription.id(); });
  *data.add_subscriptions() = std::move(subscription);
  SortById(data.mutable_subscriptions());
  return {};
}

Status RemoveSubscription(Editor& editor, const pg_query::DropSubscriptionStmt& statement) {
  const catalog::Subscription* subscription = FindSubscription(
      editor.data().header, editor.GetNames().path().database_id, statement.subname());
  if (subscription == nullptr) {
    return editor.SkipIfMissing(MakeUndefinedSubscriptionError(statement.subname()),
                                statement.missing_ok());
  }
  RemoveIf(editor.data().header.mutable_subscriptions(),
           [id = subscription->id()](const auto& other) { return other.id() == id; });
  return {};
}

Result<catalog::Subscription*> ResolveSubscription(Editor& editor, std::string_view name) {
  if (!editor.IsSuperuser()) {
    return MakeError(sqlstate::kInsufficientPrivilege,
                     "must be superuser to run ALTER SUBSCRIPTION");
  }
  catalog::CatalogData& data = editor.data().header;
  const catalog::Subscription* found =
      FindSubscription(data, editor.GetNames().path().database_id, name);
  if (found == nullptr) return MakeUndefinedSubscriptionError(name);
  return &*std::ranges::find(*data.mutable_subscriptions(), found->id(),
                             &catalog::Subscription::id);
}

const catalog::Subscription* FindSubscription(const catalog::CatalogData& data,
                                              uint32_t database_id, std::string_view name) {
  for (const catalog::Subscription& subscription : data.subscriptions()) {
    if (subscription.database_id() == database_id && subscription.name() == name) {
      return &subscription;
    }
  }
  return nullptr;
}

Status MakeDuplicateSubscriptionError(std::string_view name) {
  return MakeError(sqlstate::kDuplicateObject, "subscription \"{}\" already exists", name);
}

Status MakeUndefinedSubscriptionError(std::string_view name) {
  return MakeError(sqlstate::kUndefinedObject, "subscription \"{}\" does not exist", name);
}

}  // namespace kintsugi::sql::ddl
