#include "subscription/source.h"

#include <absl/strings/str_replace.h>
#include <fmt/format.h>

#include <algorithm>
#include <chrono>
#include <thread>

namespace kintsugi::subscription {
namespace {

// Values have the same text whatever the source's defaults are.
constexpr const char* kSettings =
    "SET search_path = ''; SET datestyle = ISO; SET intervalstyle = postgres; "
    "SET extra_float_digits = 3; SET bytea_output = hex; SET standard_conforming_strings = on; "
    "SET statement_timeout = 0; SET idle_in_transaction_session_timeout = 0; "
    "SET row_security = off";

// One row for each published column. to_jsonb tolerates the views of versions before 15, which
// lack column lists and row filters.
constexpr const char* kColumnQuery = R"(
    WITH p AS (SELECT schemaname, tablename, to_jsonb(t) AS j FROM pg_publication_tables t
               WHERE pubname IN ({}))
    SELECT nspname, relname, attname, CASE relkind WHEN 'p' THEN '' ELSE 'ONLY' END,
           string_agg('(' || coalesce(j ->> 'rowfilter', 'true') || ')', ' OR ')
    FROM p JOIN pg_namespace n ON nspname = schemaname
    JOIN pg_class c ON relnamespace = n.oid AND relname = tablename
    JOIN pg_attribute ON attrelid = c.oid AND attnum > 0 AND NOT attisdropped AND attgenerated = ''
    WHERE coalesce(j -> 'attnames' ? attname, true)
    GROUP BY 1, 2, 3, 4, attnum ORDER BY 1, 2, attnum)";

// One row for each column of a primary key or replica identity.
constexpr const char* kKeyQuery = R"(
    SELECT nspname, relname, indexrelid, attname, attgenerated
    FROM pg_index JOIN pg_class c ON c.oid = indrelid JOIN pg_namespace n ON n.oid = relnamespace
    JOIN pg_attribute ON attrelid = c.oid AND attnum = ANY (indkey[0:indnkeyatts - 1])
    WHERE (indisprimary OR indisreplident) AND nspname NOT IN ('pg_catalog', 'pg_toast')
    ORDER BY indexrelid, attnum)";

// Returns a row unless the table's name and the files of its partitions are as in the snapshot.
// Queries of pg_class use the snapshot, whereas regclass and the two functions use the latest
// catalog.
constexpr const char* kRewriteQuery = R"(
    SELECT FROM (SELECT {0}::regclass AS id) t
    WHERE NOT EXISTS (SELECT FROM pg_class c JOIN pg_namespace n ON n.oid = relnamespace
                      WHERE c.oid = id AND nspname = {1} AND relname = {2})
       OR EXISTS (SELECT FROM pg_class
                  WHERE oid IN (SELECT id UNION SELECT relid FROM pg_partition_tree(id))
                    AND relfilenode <> pg_relation_filenode(oid)))";

std::string QuoteText(const std::string& text) {
  return "'" + absl::StrReplaceAll(text, {{"'", "''"}}) + "'";
}

}  // namespace

std::string QuoteName(std::string_view name) {
  return '"' + absl::StrReplaceAll(std::string(name), {{"\"", "\"\""}}) + '"';
}

std::string QuoteTableName(const SourceTable& table) {
  return QuoteName(table.schema_name) + "." + QuoteName(table.name);
}

std::string QuoteNames(const std::vector<std::string>& names) {
  std::string list;
  for (const std::string& name : names) list += (list.empty() ? "" : ",") + QuoteName(name);
  return list;
}

Result<Source> Source::Connect(const catalog::Subscription& subscription, std::stop_token stop) {
  Result<BlockingClient> client =
      BlockingClient::Connect(subscription.connection_string(),
                              {{"replication", "database"},
                               {"client_encoding", "UTF8"},
                               {"fallback_application_name", subscription.name()}},
                              std::move(stop));
  if (!client.ok()) {
    const Error& error = client.status().error();
    return MakeError(error.sqlstate, "could not connect to the publisher: {}", error.message);
  }
  RETURN_IF_ERROR(client->Execute(kSettings).status());
  return Source(subscription, *std::move(client));
}

Result<std::vector<PublishedTable>> Source::ListTables() {
  std::vector<std::string> names;
  for (const std::string& name : subscription_->publication_names()) {
    names.push_back(QuoteText(name));
    ASSIGN_OR_RETURN(const QueryResult found,
                     client_.Execute("SELECT FROM pg_publication WHERE pubname = " + names.back()));
    if (!found.rows.empty()) continue;
    return MakeError(sqlstate::kUndefinedObject,
                     "publication \"{}\" does not exist on the publisher", name);
  }
  ASSIGN_OR_RETURN(const QueryResult columns,
                   client_.Execute(fmt::format(fmt::runtime(kColumnQuery), fmt::join(names, ","))));
  std::vector<PublishedTable> tables;
  for (auto row = columns.rows.begin(); row != columns.rows.end();) {
    const std::vector<std::string>& first = *row;
    SourceTable table{.schema_name = first.at(0), .name = first.at(1)};
    for (; row != columns.rows.end() && row->at(0) == first[0] && row->at(1) == first[1]; ++row) {
      table.column_names.push_back(row->at(2));
    }
    std::string query = fmt::format("SELECT {} FROM {} {} WHERE {}", QuoteNames(table.column_names),
                                    first.at(3), QuoteTableName(table), first.at(4));
    tables.push_back({std::make_shared<SourceTable>(std::move(table)), std::move(query)});
  }
  return tables;
}

Result<SourceKeyMap> Source::ListKeys() {
  ASSIGN_OR_RETURN(const QueryResult columns, client_.Execute(kKeyQuery));
  SourceKeyMap keys;
  for (auto row = columns.rows.begin(); row != columns.rows.end();) {
    const std::vector<std::string>& first = *row;
    SourceKey& key = keys[{first.at(0), first.at(1)}].emplace_back();
    for (; row != columns.rows.end() && row->at(2) == first.at(2); ++row) {
      if (row->at(4).empty()) {
        key.sent_column_names.push_back(row->at(3));
      } else {
        key.generated_column_name = row->at(3);
      }
    }
  }
  return keys;
}

Status Source::CreateSlot() {
  return client_
      .Execute(fmt::format("CREATE_REPLICATION_SLOT {} LOGICAL pgoutput NOEXPORT_SNAPSHOT",
                           QuoteName(subscription_->slot_name())))
      .status();
}

Status Source::DropSlot() {
  ASSIGN_OR_RETURN(const std::optional<Lsn> lsn, WaitForInactiveSlot(/*ends_stream=*/false));
  if (!lsn) return {};
  if (subscription_->may_share_slot()) {
    return MakeError(
        sqlstate::kObjectInUse,
        "replication slot \"{}\" may belong to the subscription from which this one was restored",
        subscription_->slot_name());
  }
  return client_
      .Execute(fmt::format("DROP_REPLICATION_SLOT {} WAIT", QuoteName(subscription_->slot_name())))
      .status();
}

Result<Lsn> Source::BeginSnapshot(const std::string& temporary_slot_name) {
  RETURN_IF_ERROR(client_.Execute("BEGIN READ ONLY ISOLATION LEVEL REPEATABLE READ").status());
  ASSIGN_OR_RETURN(const QueryResult slot,
                   client_.Execute(fmt::format(
                       "CREATE_REPLICATION_SLOT {} TEMPORARY LOGICAL pgoutput USE_SNAPSHOT",
                       QuoteName(temporary_slot_name))));
  return ParseLsn(slot.rows.at(0).at(1));
}

Status Source::LockTable(const PublishedTable& published) {
  // Unlike LOCK TABLE, this needs only the privileges of the copy.
  RETURN_IF_ERROR(client_.Execute(published.copy_query + " LIMIT 0").status());
  const SourceTable& table = *published.table;
  const std::string name = QuoteTableName(table);
  ASSIGN_OR_RETURN(
      const QueryResult rewritten,
      client_.Execute(fmt::format(fmt::runtime(kRewriteQuery), QuoteText(name),
                                  QuoteText(table.schema_name), QuoteText(table.name))));
  if (rewritten.rows.empty()) return {};
  return MakeError(sqlstate::kSerializationFailure,
                   "the publisher has rewritten table {} since the first copy's snapshot", name);
}

// The source takes wal_sender_timeout to notice that a previous primary has gone silent.
Result<std::optional<Lsn>> Source::TakeOverSlot() {
  return WaitForInactiveSlot(/*ends_stream=*/true);
}

Result<std::optional<Lsn>> Source::WaitForInactiveSlot(bool ends_stream) {
  constexpr int kMaxAttemptCount = 200;
  const std::string query = fmt::format(
      "SELECT confirmed_flush_lsn, {} FROM pg_replication_slots "
      "WHERE database = current_database() AND slot_name = {}",
      ends_stream ? "pg_terminate_backend(active_pid)" : "active_pid",
      QuoteText(subscription_->slot_name()));
  for (int attempt = 0; attempt < kMaxAttemptCount; ++attempt) {
    ASSIGN_OR_RETURN(const QueryResult slot, client_.Execute(query));
    if (slot.rows.empty()) return std::optional<Lsn>();
    if (slot.rows[0].at(1).empty()) {
      ASSIGN_OR_RETURN(const Lsn lsn, ParseLsn(slot.rows[0][0]));
      return std::optional(lsn);
    }
    std::this_thread::sleep_for(std::chrono::milliseconds(50));
  }
  return MakeError(sqlstate::kObjectInUse, "replication slot \"{}\" stays active",
                   subscription_->slot_name());
}

Status Source::StartStream(Lsn lsn) {
  const auto& names = subscription_->publication_names();
  return client_
      .Execute(fmt::format(
          "START_REPLICATION SLOT {} LOGICAL {} (proto_version '1', publication_names {})",
          QuoteName(subscription_->slot_name()), FormatLsn(lsn),
          QuoteText(QuoteNames({names.begin(), names.end()}))))
      .status();
}

}  // namespace kintsugi::subscription
