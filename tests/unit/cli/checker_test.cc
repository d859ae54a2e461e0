#include "cli/bench/checker.h"

#include <gtest/gtest.h>

namespace kintsugi::cli {
namespace {

using Outcome = Checker::Outcome;
using Row = std::vector<std::string>;

constexpr int64_t kParcelId = 1;
constexpr int64_t kDepotId = 7;

Response MakeResponse(const std::vector<Row>& rows) {
  Response response;
  for (const Row& row : rows)
    response.AddRow(std::vector<std::string_view>(row.begin(), row.end()));
  return response;
}

Response MakeStatus(int scan_count) {
  if (scan_count == 0) return MakeResponse({{"created", "2", "0", "time"}});
  return MakeResponse({{"in_transit", "7", std::to_string(scan_count), "time"}});
}

// Returns `new_event_ids`, filled up with loaded events.
Response MakeHistory(std::vector<int> new_event_ids, const std::string& depot_name = "Depot 7") {
  for (int id = kLoadedEventsPerParcel; new_event_ids.size() < kHistoryLength; --id) {
    new_event_ids.push_back(id);
  }
  std::vector<Row> rows;
  rows.reserve(new_event_ids.size());
  for (int id : new_event_ids) rows.push_back({std::to_string(id), "scanned", "time", depot_name});
  return MakeResponse(rows);
}

class CheckerTest : public testing::Test {
 protected:
  Request Begin(Operation operation) {
    Request request{.operation = operation, .parcel_id = kParcelId, .depot_id = kDepotId};
    checker_.Begin(request);
    return request;
  }
  void Write(Operation operation, Outcome outcome) { checker_.EndWrite(Begin(operation), outcome); }

  bool Accepts(const Request& read, const Response& response) {
    const int64_t old_count = checker_.GetResult().wrong_answer_count;
    checker_.CheckRead(read, response);
    return checker_.GetResult().wrong_answer_count == old_count;
  }
  bool AcceptsStatus(const Response& response) {
    return Accepts(Begin(Operation::kGetStatus), response);
  }
  bool AcceptsHistory(const Response& response) {
    return Accepts(Begin(Operation::kGetHistory), response);
  }

  Checker checker_{2, kLoadedEventsPerParcel};
};

TEST_F(CheckerTest, StatusMustShowExactlyTheAcknowledgedUpdates) {
  Write(Operation::kUpdateParcel, Outcome::kApplied);
  Write(Operation::kUpdateParcel, Outcome::kRefused);
  EXPECT_FALSE(AcceptsStatus(MakeStatus(0)));
  EXPECT_FALSE(AcceptsStatus(MakeStatus(2)));
  EXPECT_FALSE(AcceptsStatus(MakeResponse({})));
  EXPECT_FALSE(AcceptsStatus(MakeResponse({{"in_transit", "8", "1", "time"}})));
  EXPECT_TRUE(AcceptsStatus(MakeStatus(1)));
}

TEST_F(CheckerTest, ConcurrentReadMayMissAWrite) {
  const Request status = Begin(Operation::kGetStatus);
  const Request history = Begin(Operation::kGetHistory);
  Write(Operation::kUpdateParcel, Outcome::kApplied);
  Write(Operation::kInsertEvent, Outcome::kApplied);
  EXPECT_TRUE(Accepts(status, MakeStatus(0)));
  EXPECT_TRUE(Accepts(history, MakeHistory({})));
}

TEST_F(CheckerTest, WriteWithUnknownOutcomeMustStayOnceItWasRead) {
  Write(Operation::kUpdateParcel, Outcome::kUnknown);
  Write(Operation::kInsertEvent, Outcome::kUnknown);
  EXPECT_TRUE(AcceptsStatus(MakeStatus(0)) && AcceptsHistory(MakeHistory({})));
  EXPECT_TRUE(AcceptsStatus(MakeStatus(1)) && AcceptsHistory(MakeHistory({11})));
  EXPECT_FALSE(AcceptsStatus(MakeStatus(0)));
  EXPECT_FALSE(AcceptsHistory(MakeHistory({})));
}

TEST_F(CheckerTest, HistoryMustShowExactlyTheAcknowledgedEventsInOrder) {
  Write(Operation::kInsertEvent, Outcome::kApplied);
  Write(Operation::kInsertEvent, Outcome::kRefused);
  Write(Operation::kInsertEvent, Outcome::kApplied);
  EXPECT_TRUE(AcceptsHistory(MakeHistory({13, 11})));
  for (const std::vector<int>& ids : std::vector<std::vector<int>>{
           {13}, {11}, {11, 13}, {13, 12, 11}, {14, 13, 11}, {13, 11, 9, 8, 7, 6, 5, 4, 3, 2}}) {
    EXPECT_FALSE(AcceptsHistory(MakeHistory(ids))) << testing::PrintToString(ids);
  }
  EXPECT_FALSE(AcceptsHistory(MakeHistory({13, 11}, "Depot 8")));
}

TEST_F(CheckerTest, VerificationCountsLostWritesAndRefusedOnesThatApplied) {
  for (const Outcome outcome : {Outcome::kApplied, Outcome::kUnknown, Outcome::kRefused}) {
    Write(Operation::kInsertEvent, outcome);
    Write(Operation::kUpdateParcel, outcome);
  }
  checker_.VerifyEvents(MakeResponse({{"1", "13", "7"}}));
  checker_.VerifyParcels(MakeResponse({{"2", "1", "7"}}));
  EXPECT_EQ(checker_.GetResult().lost_write_count, 2);
  EXPECT_EQ(checker_.GetResult().wrong_answer_count, 2);
}

}  // namespace
}  // namespace kintsugi::cli
