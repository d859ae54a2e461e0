#pragma once

#include <string>
#include <vector>

#include "catalog/catalog.pb.h"
#include "subscription/blocking_client.h"
#include "subscription/pgoutput.h"

namespace kintsugi::subscription {

struct PublishedTable {
  SourceTablePtr table;    // Without an identity.
  std::string copy_query;  // Returns the published rows and columns.
};

// A replication connection to a subscription's PostgreSQL server. Its calls block.
class Source {
 public:
  // `subscription` outlives the result.
  static Result<Source> Connect(const catalog::Subscription& subscription, std::stop_token stop);

  BlockingClient& client() { return client_; }

  // Fails with 42704 if a publication does not exist.
  Result<std::vector<PublishedTable>> ListTables();
  Result<SourceKeyMap> ListKeys();
  Status CreateSlot();
  // Succeeds if the slot does not exist. Fails with 55006 if it keeps a stream, or may belong to
  // the cluster from which this one was restored.
  Status DropSlot();
  // Begins a transaction that sees exactly the commits up to the returned position.
  Result<Lsn> BeginSnapshot(const std::string& temporary_slot_name);
  // Holds the table against schema changes until that transaction ends. Fails with 40001 if one has
  // replaced its rows since the snapshot, which then sees none of them.
  Status LockTable(const PublishedTable& published);
  // Ends the slot's current stream, if it has one. Returns the position before which the slot has
  // discarded changes, or nullopt if it does not exist.
  Result<std::optional<Lsn>> TakeOverSlot();
  // The client then receives the transactions that commit after `lsn`.
  Status StartStream(Lsn lsn);

 private:
  Source(const catalog::Subscription& subscription, BlockingClient client)
      : subscription_(&subscription), client_(std::move(client)) {}

  // Returns as TakeOverSlot does, once the slot has no stream.
  Result<std::optional<Lsn>> WaitForInactiveSlot(bool ends_stream);

  const catalog::Subscription* subscription_;
  BlockingClient client_;
};

// Quotes always, since the replication commands have keywords of their own.
std::string QuoteName(std::string_view name);
std::string QuoteTableName(const SourceTable& table);
// "a", "b".
std::string QuoteNames(const std::vector<std::string>& names);

}  // namespace kintsugi::subscription
