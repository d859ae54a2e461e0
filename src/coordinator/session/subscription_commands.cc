#include "coordinator/session/subscription_commands.h"

#include <absl/cleanup/cleanup.h>

#include <future>
#include <set>

#include "coordinator/session/statement_runner.h"
#include "io/thread_stacks.h"
#include "sql/ddl/statement.h"
#include "sql/ddl/subscriptions.h"
#include "subscription/source.h"
#include "subscription/target_table.h"

namespace kintsugi::coordinator {
namespace {

using catalog::Subscription;
using subscription::Source;
using SourceAction = std::function<Status(Source&, Subscription&)>;

struct Options {
  std::optional<bool> connect;
  std::optional<bool> create_slot;
  std::optional<bool> enabled;
  std::optional<bool> copy_data;
  std::optional<std::string> slot_name;
};

Result<Options> ReadOptions(const google::protobuf::RepeatedPtrField<pg_query::Node>& nodes,
                            const std::set<std::string>& allowed_names) {
  Options options;
  for (const pg_query::Node& node : nodes) {
    const pg_query::DefElem& option = node.def_elem();
    const std::string& name = option.defname();
    if (!allowed_names.contains(name)) {
      return sql::MakeUnsupportedError(fmt::format("the subscription parameter \"{}\" here", name));
    }
    if (name == "slot_name") {
      const auto& words = option.arg().type_name().names();
      options.slot_name = (words.empty() ? option.arg() : words[0]).string().sval();
      if (options.slot_name == "none") options.slot_name = "";
      continue;
    }
    ASSIGN_OR_RETURN(const bool value, sql::ReadBooleanOption(option));
    (name == "connect"       ? options.connect
     : name == "create_slot" ? options.create_slot
     : name == "enabled"     ? options.enabled
                             : options.copy_data) = value;
  }
  return options;
}

// A publisher may take any time to answer, so `action` gets a thread of its own. Returns the
// subscription as `action` has left it.
Task<Result<Subscription>> RunOnSource(SessionContext& session, Subscription subscription,
                                       SourceAction action) {
  constexpr int64_t kPollIntervalUs = 10 * kMicrosecondsPerMillisecond;
  std::stop_source stop;
  const absl::Cleanup end_action = [&] { stop.request_stop(); };
  std::packaged_task task([subscription = std::move(subscription), action = std::move(action),
                           token = stop.get_token()]() mutable -> Result<Subscription> {
    ASSIGN_OR_RETURN(Source source, Source::Connect(subscription, token));
    RETURN_IF_ERROR(action(source, subscription));
    return subscription;
  });
  std::future<Result<Subscription>> result = task.get_future();
  CO_RETURN_IF_ERROR(StartDetachedThread(std::move(task)));
  const Timer timeout = session.StartPreparationTimeout();
  while (result.wait_for(std::chrono::seconds(0)) != std::future_status::ready) {
    const Promise<> never_set(session.context.loop());
    CO_RETURN_IF_ERROR(
        co_await WaitForSignal(never_set, &session.preparation_cancellation, kPollIntervalUs));
  }
  co_return result.get();
}

Status ListRelations(Source& source, const catalog::Catalog& catalog, Subscription& subscription) {
  ASSIGN_OR_RETURN(const auto tables, source.ListTables());
  subscription.clear_relations();
  for (const subscription::PublishedTable& published : tables) {
    RETURN_IF_ERROR(
        subscription::TargetTable::Resolve(catalog, subscription.database_id(), published.table)
            .status());
    Subscription::Relation& relation = *subscription.add_relations();
    relation.set_schema_name(published.table->schema_name);
    relation.set_name(published.table->name);
  }
  return {};
}

Task<Status> StoreSubscription(SessionContext& session, const sql::ParsedStatement& statement,
                               const Subscription& subscription) {
  if (subscription.is_enabled() && subscription.slot_name().empty()) {
    co_return MakeError(sqlstate::kObjectNotInPrerequisiteState,
                        "a subscription with slot_name = NONE must be disabled");
  }
  const auto update = sql::ddl::MakeSubscriptionUpdate(statement, subscription);
  co_return (co_await RunDdl(session, update)).status();
}

Task<Status> CreateSubscription(SessionContext& session, const sql::ParsedStatement& statement) {
  const pg_query::CreateSubscriptionStmt& node = statement.node->create_subscription_stmt();
  const std::set<std::string> names = {"connect", "create_slot", "enabled", "copy_data",
                                       "slot_name"};
  CO_ASSIGN_OR_RETURN(const Options options, ReadOptions(node.options(), names));
  const bool connects = options.connect.value_or(true);
  const bool creates_slot = options.create_slot.value_or(connects);
  Subscription subscription;
  subscription.set_name(node.subname());
  subscription.set_database_id(session.settings.database_id());
  subscription.mutable_access()->set_owner_role_id(session.role_id());
  subscription.set_connection_string(node.conninfo());
  for (const std::string& name : sql::GetNames(node.publication())) {
    subscription.add_publication_names(name);
  }
  subscription.set_slot_name(options.slot_name.value_or(node.subname()));
  subscription.set_is_enabled(options.enabled.value_or(connects));
  subscription.set_may_share_slot(!connects);  // As in a dump.
  subscription.set_copies_data(options.copy_data.value_or(connects));
  if (!connects && (creates_slot || subscription.is_enabled() || subscription.copies_data())) {
    co_return MakeError(sqlstate::kSyntaxError,
                        "connect = false excludes create_slot, enabled and copy_data");
  }
  if (subscription.slot_name().empty() && (creates_slot || subscription.is_enabled())) {
    co_return MakeError(sqlstate::kSyntaxError,
                        "slot_name = NONE excludes create_slot and enabled");
  }
  if (sql::ddl::FindSubscription(session.catalog->data(), subscription.database_id(),
                                 node.subname())) {
    co_return sql::ddl::MakeDuplicateSubscriptionError(node.subname());
  }
  if (connects) {
    SourceAction prepare = [creates_slot, catalog = session.catalog](Source& source,
                                                                     Subscription& result) {
      RETURN_IF_ERROR(ListRelations(source, *catalog, result));
      return creates_slot ? source.CreateSlot() : Status();
    };
    CO_ASSIGN_OR_RETURN(subscription,
                        co_await RunOnSource(session, subscription, std::move(prepare)));
  }
  if (creates_slot) {
    // If the statement fails from here on, the user has to drop the slot.
    const Error notice{.sqlstate = "00000",
                       .message = fmt::format("created replication slot \"{}\" on publisher",
                                              subscription.slot_name())};
    session.SendNotice(pgwire::Severity::kNotice, notice);
  }
  co_return co_await StoreSubscription(session, statement, subscription);
}

Task<Status> AlterSubscription(SessionContext& session, const sql::ParsedStatement& statement) {
  const pg_query::AlterSubscriptionStmt& node = statement.node->alter_subscription_stmt();
  const Subscription* existing = sql::ddl::FindSubscription(
      session.catalog->data(), session.settings.database_id(), node.subname());
  if (existing == nullptr) co_return sql::ddl::MakeUndefinedSubscriptionError(node.subname());
  Subscription subscription = *existing;
  const bool is_refresh = node.kind() == pg_query::ALTER_SUBSCRIPTION_REFRESH;
  std::set<std::string> names;
  names.insert(is_refresh                                            ? "copy_data"
               : node.kind() == pg_query::ALTER_SUBSCRIPTION_ENABLED ? "enabled"
                                                                     : "slot_name");
  CO_ASSIGN_OR_RETURN(const Options options, ReadOptions(node.options(), names));
  if (node.kind() == pg_query::ALTER_SUBSCRIPTION_CONNECTION) {
    subscription.set_connection_string(node.conninfo());
  } else if (options.enabled) {
    subscription.set_is_enabled(*options.enabled);
    if (*options.enabled) subscription.clear_may_share_slot();
  } else if (options.slot_name && node.kind() == pg_query::ALTER_SUBSCRIPTION_OPTIONS) {
    subscription.set_slot_name(*options.slot_name);
    subscription.clear_may_share_slot();
  } else if (is_refresh && options.copy_data == false) {
    SourceAction refresh = [catalog = session.catalog](Source& source, Subscription& result) {
      return ListRelations(source, *catalog, result);
    };
    CO_ASSIGN_OR_RETURN(subscription,
                        co_await RunOnSource(session, subscription, std::move(refresh)));
  } else {
    co_return sql::MakeUnsupportedError(is_refresh ? "REFRESH PUBLICATION without copy_data = false"
                                                   : "this form of ALTER SUBSCRIPTION");
  }
  co_return co_await StoreSubscription(session, statement, subscription);
}

Task<Status> DropSubscription(SessionContext& session, const sql::ParsedStatement& statement) {
  const Subscription* existing =
      sql::ddl::FindSubscription(session.catalog->data(), session.settings.database_id(),
                                 statement.node->drop_subscription_stmt().subname());
  if (existing != nullptr && !existing->slot_name().empty()) {
    Subscription subscription = *existing;
    subscription.set_is_enabled(false);
    CO_RETURN_IF_ERROR(co_await StoreSubscription(session, statement, subscription));
    SourceAction drop = [](Source& source, Subscription& /*result*/) { return source.DropSlot(); };
    const Result<Subscription> result =
        co_await RunOnSource(session, subscription, std::move(drop));
    if (!result.ok()) {
      Error error = result.status().error();
      error.hint =
          "The subscription is now disabled. To drop it without its slot, first run ALTER "
          "SUBSCRIPTION ... SET (slot_name = NONE).";
      co_return error;
    }
  }
  co_return (co_await RunDdl(session, statement)).status();
}

}  // namespace

Task<Result<CommandTag>> ExecuteSubscriptionCommand(SessionContext& session,
                                                    const sql::ParsedStatement& statement) {
  const pg_query::Node& node = *statement.node;
  const std::string tag = sql::GetDdlCommandTag(node);
  CO_RETURN_IF_ERROR(session.CheckWritable(tag));
  CO_RETURN_IF_ERROR(co_await session.WaitUntilServing());
  session.PrepareForStatement();
  if (!session.catalog->IsSuperuser(session.role_id())) {
    co_return MakeError(sqlstate::kInsufficientPrivilege, "must be superuser to run {}", tag);
  }
  // A rollback could not undo the publisher's part.
  if (session.transaction.state() != TransactionBlock::State::kNone || session.call_depth > 0) {
    co_return MakeError(sqlstate::kActiveSqlTransaction, "{} cannot run inside a transaction block",
                        tag);
  }
  Task<Status> command =
      node.has_create_subscription_stmt()  ? CreateSubscription(session, statement)
      : node.has_alter_subscription_stmt() ? AlterSubscription(session, statement)
                                           : DropSubscription(session, statement);
  CO_RETURN_IF_ERROR(co_await command);
  co_return CommandTag{tag};
}

}  // namespace kintsugi::coordinator
