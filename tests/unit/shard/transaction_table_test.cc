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

TEST(TransactionTableTest, KeyLocksBlockOnlyTheirKeysAndTheWholeShard) {
  TransactionTable table;
  const auto holder = BeginTransaction(table, 1);
  table.LockKeys(*holder, Keys{5}, lock_mode::kExclusive);
  EXPECT_THAT(table.FindKeyHolders(nullptr, Keys{6}), IsEmpty());
  EXPECT_THAT(table.FindKeyHolders(nullptr, Keys{6, 5}), ElementsAre(holder.get()));
  EXPECT_THAT(table.FindKeyHolders(nullptr, {}), ElementsAre(holder.get()));
  EXPECT_THAT(table.FindKeyHolders(holder.get(), {}), IsEmpty());
  table.End(*holder);
  EXPECT_THAT(table.FindKeyHolders(nullptr, {}), IsEmpty());
}

TEST(TransactionTableTest, AShardLockBlocksEveryKey) {
  TransactionTable table;
  const auto holder = BeginTransaction(table, 1);
  const auto waiter = BeginTransaction(table, 2);
  table.LockKeys(*holder, {}, lock_mode::kExclusive);
  EXPECT_THAT(table.FindKeyHolders(waiter.get(), Keys{9}), ElementsAre(holder.get()));
  table.End(*holder);
  EXPECT_THAT(table.FindKeyHolders(waiter.get(), Keys{9}), IsEmpty());
}

}  // namespace
}  // namespace kintsugi::shard
