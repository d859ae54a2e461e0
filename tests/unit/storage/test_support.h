#pragma once

#include <gtest/gtest.h>

#include <string>
#include <vector>

#include "storage/execution/database.h"
#include "types/row.h"

#define ASSERT_OK(...) ASSERT_EQ(::kintsugi::Status(__VA_ARGS__).ToString(), "OK")

namespace kintsugi::storage {

using types::Value;

// Aborts the test program on failure.
template <typename T>
T Unwrap(Result<T> result) {
  if (!result.ok()) FailCheck(result.status().ToString(), __FILE__, __LINE__);
  return *std::move(result);
}

inline std::string EncodeRow(const std::vector<Value>& values) {
  std::string bytes;
  types::AppendRow(values, &bytes);
  return bytes;
}

inline rpc::Statement MakeStatement(std::string sql, const std::vector<Value>& parameters = {}) {
  rpc::Statement statement;
  statement.set_sql(std::move(sql));
  statement.set_parameters(EncodeRow(parameters));
  return statement;
}

// Returns the values, separated by spaces, or the SQLSTATE of the error.
inline std::string FormatResult(const ExecuteResult& result) {
  if (!result.ok()) return result.status.error().sqlstate;
  std::string text;
  for (const Value& value : Unwrap(types::DecodeValues(result.rows))) {
    if (!text.empty()) text += ' ';
    if (value.storage_class() == types::StorageClass::kInteger) {
      text += std::to_string(value.integer());
    } else {
      text += value.is_null() ? "NULL" : value.bytes();
    }
  }
  return text;
}

inline std::string Query(Database& database, std::string sql, const ExecuteOptions& options = {}) {
  return FormatResult(database.Execute(MakeStatement(std::move(sql)), options));
}

// A table expression with the column i from 1 to `count`.
inline std::string GenerateSeries(int count) {
  return fmt::format(
      "(WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n WHERE i < {}) "
      "SELECT i FROM n)",
      count);
}

}  // namespace kintsugi::storage
