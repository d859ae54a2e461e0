#include "types/row.h"

#include <gtest/gtest.h>

#include <limits>

namespace kintsugi::types {
namespace {

std::vector<Value> ListBoundaryValues() {
  std::vector<Value> values = {Value::Null(), Value::Real(-0.0), Value::Real(1e308),
                               Value::Integer(INT64_MIN), Value::Integer(INT64_MAX)};
  for (int shift = 0; shift < 63; ++shift) {
    for (int64_t delta : {-1, 0, 1}) {
      values.push_back(Value::Integer((int64_t{1} << shift) + delta));
      values.push_back(Value::Integer(-(int64_t{1} << shift) + delta));
    }
  }
  for (size_t size : {0, 1, 31, 32, 159, 160, 300}) {
    values.push_back(Value::Text(std::string(size, '\0')));
    values.push_back(Value::Blob(std::string(size, '\xff')));
  }
  return values;
}

TEST(RowTest, RoundTripsBoundaryValues) {
  const std::vector<Value> values = ListBoundaryValues();
  std::string bytes;
  AppendRow(values, &bytes);
  const Result<std::vector<Value>> decoded = DecodeValues(bytes);
  ASSERT_TRUE(decoded.ok());
  EXPECT_EQ(*decoded, values);
}

TEST(RowTest, RejectsEveryTruncatedValue) {
  for (const Value& value : ListBoundaryValues()) {
    std::string bytes;
    AppendValue(value, &bytes);
    for (size_t size = 1; size < bytes.size(); ++size) {
      EXPECT_TRUE(DecodeValues(bytes.substr(0, size)).status().HasCode(sqlstate::kDataCorrupted));
    }
  }
}

TEST(RowTest, RejectsNan) {
  std::string bytes;
  AppendValue(ValueView::Real(std::numeric_limits<double>::quiet_NaN()), &bytes);
  EXPECT_FALSE(DecodeValues(bytes).ok());
}

TEST(RowTest, KeepsItsStoredFormat) {
  const Value row[] = {Value::Null(), Value::Integer(5), Value::Integer(-200), Value::Text("ab")};
  std::string bytes;
  AppendRow(row, &bytes);
  EXPECT_EQ(bytes, std::string({0, 17, 2, 0x38, -1, 98, 'a', 'b'}));
}

}  // namespace
}  // namespace kintsugi::types
