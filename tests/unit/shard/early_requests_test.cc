#include "shard/early_requests.h"

#include <gmock/gmock.h>

namespace kintsugi::shard {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

std::vector<uint64_t> ListSequences(const std::vector<RequestPointer>& requests) {
  std::vector<uint64_t> sequences(requests.size());
  std::ranges::transform(requests, sequences.begin(),
                         [](const RequestPointer& request) { return request->request.sequence(); });
  return sequences;
}

class EarlyRequestsTest : public testing::Test {
 protected:
  EarlyRequestsTest() {
    config_.set_leader_epoch(4);
    config_.set_epoch(5);
  }
  // Sequences count from 1.
  void AddRequest(Epoch epoch, ConnectionId connection_id = 1) {
    RequestPointer request = std::make_shared<PendingRequest>();
    request->connection_id = connection_id;
    request->request.set_epoch(epoch);
    request->request.set_sequence(++request_count_);
    requests_.Add(std::move(request), /*now_us=*/0);
  }

  EarlyRequests requests_;
  rpc::ShardConfig config_;
  uint64_t request_count_ = 0;
};

TEST_F(EarlyRequestsTest, RunsTheLeadershipsEpochsAndKeepsLaterOnes) {
  for (Epoch epoch : {3, 4, 6, 5}) AddRequest(epoch);
  const EarlyRequests::Output output = requests_.Step(config_, /*is_leading=*/true, 0);
  EXPECT_THAT(ListSequences(output.refused), ElementsAre(1));
  EXPECT_THAT(ListSequences(output.runnable), ElementsAre(2, 4));
  config_.set_epoch(6);
  EXPECT_THAT(ListSequences(requests_.Step(config_, true, 0).runnable), ElementsAre(3));
}

TEST_F(EarlyRequestsTest, RefusesARequestWhoseEpochDoesNotArrive) {
  AddRequest(6);
  EXPECT_THAT(requests_.Step(config_, /*is_leading=*/false, 499'999).refused, IsEmpty());
  EXPECT_THAT(ListSequences(requests_.Step(config_, false, 500'000).refused), ElementsAre(1));
}

TEST_F(EarlyRequestsTest, IsBusyAtItsLimitUntilARequestLeaves) {
  AddRequest(6, /*connection_id=*/2);
  while (!requests_.IsFull()) AddRequest(6);
  EXPECT_EQ(request_count_, 32768);
  requests_.DropConnection(2);
  EXPECT_FALSE(requests_.IsFull());
}

TEST_F(EarlyRequestsTest, PassesACancellationOn) {
  AddRequest(5);
  requests_.Cancel(1, 1);
  EXPECT_TRUE(requests_.Step(config_, true, 0).runnable.at(0)->request.is_cancelled());
}

}  // namespace
}  // namespace kintsugi::shard
