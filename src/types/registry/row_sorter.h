#pragma once

#include <functional>
#include <memory>
#include <span>
#include <string>
#include <vector>

#include "types/value.h"

struct sqlite3;

namespace kintsugi::types {

// A stable external merge sort of one aggregate's rows. Sorted runs go to a temporary file of the
// connection's VFS, under the limits of SQLite's own sorts. Errors are thrown as failures.
class RowSorter {
 public:
  using Row = std::span<const ValueView>;
  // Returns a negative number, zero or a positive number.
  using Comparator = std::function<int(Row left, Row right)>;
  // Rows with different prefixes are in the order of those, which saves calls of the Comparator.
  using PrefixFunction = std::function<uint64_t(Row row)>;
  using Visitor = std::function<void(Row row)>;

  // If `is_distinct`, only the first of equal rows is visited.
  RowSorter(sqlite3* connection, size_t column_count, Comparator compare, PrefixFunction get_prefix,
            bool is_distinct);
  ~RowSorter();

  void AddRow(Row row);
  // Call it once, after the last AddRow.
  void VisitSortedRows(const Visitor& visit);

 private:
  class RunFile;
  class RunReader;

  void DrainBuffer(const Visitor& visit);
  void WriteRun();
  void MergeRuns(const Visitor& visit);

  sqlite3* const connection_;
  const size_t column_count_;
  const Comparator compare_;
  const PrefixFunction get_prefix_;
  const bool is_distinct_;
  std::string buffer_;  // Encoded rows that are in no run yet.
  size_t buffered_row_count_ = 0;
  std::unique_ptr<RunFile> file_;
  std::vector<uint64_t> run_end_offsets_;
};

}  // namespace kintsugi::types
