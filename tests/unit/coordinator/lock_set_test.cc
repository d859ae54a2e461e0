#include "coordinator/execution/lock_set.h"

#include <gmock/gmock.h>

namespace kintsugi::coordinator {
namespace {

using Targets = std::vector<ShardTarget>;

TEST(LockSetTest, KeyLocksContainOnlyTheirKeys) {
  LockSet locks;
  locks.AddTargets(Targets{{2, {7}}});
  locks.AddTargets(Targets{{1, {3}}, {2, {5}}});
  EXPECT_TRUE(locks.ContainsTargets(Targets{{1, {3}}, {2, {5, 7}}}));
  EXPECT_FALSE(locks.ContainsTargets(Targets{{2, {5, 6}}}));
  EXPECT_FALSE(locks.ContainsTargets(Targets{{2, {}}}));
  EXPECT_FALSE(locks.ContainsTargets(Targets{{3, {7}}}));
  EXPECT_THAT(locks.ListTargets().back().key_hashes, testing::ElementsAre(5, 7));
}

TEST(LockSetTest, AShardLockReplacesEarlierAndLaterKeyLocks) {
  LockSet locks;
  locks.AddTargets(Targets{{1, {3}}, {1, {}}, {1, {4}}});
  EXPECT_TRUE(locks.ContainsTargets(Targets{{1, {9}}, {1, {}}}));
  EXPECT_TRUE(locks.ListTargets().at(0).key_hashes.empty());
}

}  // namespace
}  // namespace kintsugi::coordinator
