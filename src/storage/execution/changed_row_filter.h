#pragma once

#include <cstdint>
#include <string>
#include <utility>
#include <vector>

namespace kintsugi::storage {

struct RowChange;

// A Bloom filter of the rows of one table that were updated or deleted, undone changes included. A
// row's hash is HashStoredValue over its primary key, or over its row id if it has none. It belongs
// to the thread that has the connection.
class ChangedRowFilter {
 public:
  ChangedRowFilter(std::string table_name, std::vector<int> key_column_indexes, size_t bit_count)
      : table_name_(std::move(table_name)),
        key_column_indexes_(std::move(key_column_indexes)),
        bits_(bit_count) {}

  void AddChange(const RowChange& change);
  bool MayContain(uint64_t row_hash) const { return bits_[row_hash % bits_.size()]; }

 private:
  const std::string table_name_;
  const std::vector<int> key_column_indexes_;
  std::vector<bool> bits_;
};

}  // namespace kintsugi::storage
