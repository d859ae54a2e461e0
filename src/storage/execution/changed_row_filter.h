#pragma once

#include <cstdint>
#include <string>
#include <utility>
#include <vector>

#include "storage/execution/row_change.h"

namespace kintsugi::storage {

// A Bloom filter of the rows of one table that were updated or deleted, undone changes included, by
// RowImage::HashIdentity. It belongs to the thread that has the connection.
class ChangedRowFilter final : public RowChangeConsumer {
 public:
  ChangedRowFilter(std::string table_name, size_t bit_count)
      : table_name_(std::move(table_name)), bits_(bit_count) {}

  Status AddChange(const RowChange& change) override;
  bool MayContain(uint64_t row_hash) const { return bits_[row_hash % bits_.size()]; }

 private:
  const std::string table_name_;
  std::vector<bool> bits_;
};

}  // namespace kintsugi::storage
