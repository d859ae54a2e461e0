#include "shard/unlogged_answers.h"

#include <gtest/gtest.h>

namespace kintsugi::shard {
namespace {

RequestPointer MakeAttempt(uint32_t origin, uint64_t sequence, uint64_t first_sequence = 0) {
  auto request = std::make_shared<PendingRequest>();
  request->origin = origin;
  request->request.set_sequence(sequence);
  request->request.set_first_sequence(first_sequence);
  return request;
}

TEST(UnloggedAnswersTest, AnswersEarlierAndLaterAttemptsOfTheSameRequestOnly) {
  UnloggedAnswers answers;
  answers.Record(*MakeAttempt(1, 11, 10), MakeResponse(11, rpc::FAILED));
  for (const RequestPointer& attempt : {MakeAttempt(1, 10), MakeAttempt(1, 12, 10)}) {
    ASSERT_NE(answers.Find(*attempt), nullptr);
    EXPECT_EQ(answers.Find(*attempt)->outcome(), rpc::FAILED);
  }
  EXPECT_EQ(answers.Find(*MakeAttempt(1, 11)), nullptr);
  EXPECT_EQ(answers.Find(*MakeAttempt(2, 10)), nullptr);
}

TEST(UnloggedAnswersTest, ReportsARequestWhoseAnswerWasDropped) {
  UnloggedAnswers answers;
  answers.Record(*MakeAttempt(1, 10), MakeResponse(10));
  const RequestPointer later_request = MakeAttempt(1, 20);
  later_request->sequence_floor = 20;
  answers.Record(*later_request, MakeResponse(20));
  EXPECT_EQ(answers.Find(*MakeAttempt(1, 21, 10)), nullptr);
  EXPECT_TRUE(answers.IsBelowFloor(*MakeAttempt(1, 21, 10)));
  EXPECT_NE(answers.Find(*later_request), nullptr);
  EXPECT_FALSE(answers.IsBelowFloor(*MakeAttempt(2, 10)));
}

}  // namespace
}  // namespace kintsugi::shard
