// Shows that the model accepts the right results, and rejects each kind of wrong one.

#include "simulator/row_model.h"

#include <gmock/gmock.h>

namespace kintsugi::simulator {
namespace {

using testing::HasSubstr;

class RowModelTest : public testing::Test {
 protected:
  std::string CheckInsert(ModelTable table, const ModelRow& row, const QueryResult& result) {
    const ModelStatement statement = {
        .apply = [&](ModelState& state,
                     const ModelRows&) { return ModelRows{state[table].emplace_back(row)}; },
        .returns_rows = !result.rows.empty()};
    return CheckStatementResult(statement, result, state_);
  }

  const ModelRow row_ = {1, 2, 3, "x"};
  const QueryResult success_ = {.command_tag = "INSERT 0 1"};
  ModelState state_;
};

TEST_F(RowModelTest, AppliesOnlySuccessfulStatements) {
  EXPECT_EQ(CheckInsert(kParentRows, row_, {.sqlstate = "40001"}), "");
  EXPECT_EQ(state_, ModelState());
  EXPECT_EQ(CheckInsert(kParentRows, row_, success_), "");
  EXPECT_EQ(CheckInsert(kParentRows, row_, {.sqlstate = "23505"}), "");
  EXPECT_EQ(state_[kParentRows], ModelRows{row_});
}

TEST_F(RowModelTest, RejectsAnIgnoredConstraint) {
  EXPECT_THAT(CheckInsert(kChildRows, row_, success_), HasSubstr("expected 23503"));
  EXPECT_THAT(CheckInsert(kHeapRows, {.amount = -1}, success_), HasSubstr("expected 23514"));
  state_[kParentRows] = state_[kHeapRows] = {row_};
  EXPECT_THAT(CheckInsert(kParentRows, row_, success_), HasSubstr("expected 23505"));
  EXPECT_EQ(CheckInsert(kHeapRows, row_, success_), "");
}

TEST_F(RowModelTest, RejectsAFalseError) {
  for (const char* sqlstate : {"23505", "23503", "23514", "22012"}) {
    EXPECT_THAT(CheckInsert(kParentRows, row_, {.sqlstate = sqlstate}),
                HasSubstr("expected success"));
  }
}

TEST_F(RowModelTest, RejectsAWrongRowCount) {
  EXPECT_THAT(CheckInsert(kHeapRows, row_, {.command_tag = "INSERT 0 11"}),
              HasSubstr("expected 1 rows"));
}

TEST_F(RowModelTest, ComparesReturnedRows) {
  QueryResult result = success_;
  result.rows = {{"1", "2", "3", "x"}};
  EXPECT_EQ(CheckInsert(kHeapRows, row_, result), "");
  result.rows = {{"1", "2", "3", "y"}};
  EXPECT_THAT(CheckInsert(kHeapRows, row_, result), HasSubstr("missing row"));
}

TEST_F(RowModelTest, ComparesTheNumberOfEqualRows) {
  ModelState expected;
  expected[kHeapRows] = {row_, row_};
  for (const char* difference : {"missing row", "", "unexpected row"}) {
    state_[kHeapRows].push_back(row_);
    const std::string actual = CompareStates(state_, expected);
    EXPECT_EQ(actual.substr(0, actual.find(" (")), difference);
  }
}

}  // namespace
}  // namespace kintsugi::simulator
