#include "shard/transaction_table.h"

#include <gmock/gmock.h>

namespace kintsugi::shard {
namespace {

using Keys = std::vector<uint64_t>;
using testing::ElementsAre;
using testing::IsEmpty;

std::shared_ptr<Transaction> BeginTransaction(TransactionTable& table, uint64_t sequence) {
  rpc::TransactionId id;
  id.set_sequence(sequence);
  return table.Begin(id, 1);
}

std::vector<Transaction*> FindKeyHolders(const TransactionTable& table,
                                         const Transaction* requester, const Keys& keys) {
  auto holders = table.FindBlockers(requester, MakeKeyLocks(keys, lock_mode::kExclusive));
  EXPECT_EQ(table.HasKeyHolders(requester, keys), !holders.empty());
  return holders;
}

TEST(TransactionTableTest, KeyLocksBlockOnlyTheirKeysAndTheWholeShard) {
  TransactionTable table;
  const auto holder = BeginTransaction(table, 1);
  table.LockKeys(*holder, Keys{5}, lock_mode::kExclusive);
  EXPECT_THAT(FindKeyHolders(table, nullptr, Keys{6}), IsEmpty());
  EXPECT_THAT(FindKeyHolders(table, nullptr, Keys{6, 5}), ElementsAre(holder.get()));
  EXPECT_THAT(FindKeyHolders(table, nullptr, {}), ElementsAre(holder.get()));
  EXPECT_THAT(FindKeyHolders(table, holder.get(), {}), IsEmpty());
  table.End(*holder);
  EXPECT_THAT(FindKeyHolders(table, nullptr, {}), IsEmpty());
}

TEST(TransactionTableTest, AShardLockBlocksEveryKey) {
  TransactionTable table;
  const auto holder = BeginTransaction(table, 1);
  const auto waiter = BeginTransaction(table, 2);
  table.LockKeys(*holder, {}, lock_mode::kExclusive);
  EXPECT_THAT(FindKeyHolders(table, waiter.get(), Keys{9}), ElementsAre(holder.get()));
  table.End(*holder);
  EXPECT_THAT(FindKeyHolders(table, waiter.get(), Keys{9}), IsEmpty());
}

TEST(TransactionTableTest, ManyHoldersOfOneTagKeepTheirOwnModes) {
  constexpr uint64_t kTag = 7;
  constexpr uint64_t kHolderCount = 100;
  TransactionTable table;
  std::vector<std::shared_ptr<Transaction>> holders;
  for (uint64_t sequence = 1; sequence <= kHolderCount; ++sequence) {
    holders.push_back(BeginTransaction(table, sequence));
    table.AddLocks(*holders.back(), {{{kTag, lock_mode::kKeyShare}}});
  }
  const std::vector<ShardLock> share = {{kTag, lock_mode::kShare}};
  const std::vector<ShardLock> update = {{kTag, lock_mode::kUpdate}};
  EXPECT_THAT(table.FindBlockers(nullptr, share), IsEmpty());
  table.AddLocks(*holders[3], {{{kTag, lock_mode::kNoKeyUpdate}}});
  table.MarkPrepared(*holders[50]);

  EXPECT_THAT(table.FindBlockers(nullptr, share), ElementsAre(holders[3].get()));
  EXPECT_THAT(table.FindBlockers(holders[3].get(), share), IsEmpty());
  EXPECT_EQ(table.FindBlockers(holders[0].get(), update).size(), kHolderCount - 1);
  EXPECT_THAT(table.FindBlockers(nullptr, update, /*is_prepared_only=*/true),
              ElementsAre(holders[50].get()));
  EXPECT_EQ(table.ListLocks(*holders[50]).at(0).modes, lock_mode::kKeyShare);
  EXPECT_EQ(table.ListLocks(*holders[3]).at(0).modes,
            lock_mode::kKeyShare | lock_mode::kNoKeyUpdate);
  for (const auto& holder : holders) table.End(*holder);
  EXPECT_TRUE(table.lock_table()->empty());
  EXPECT_EQ(table.prepared_count(), 0);
}

}  // namespace
}  // namespace kintsugi::shard
