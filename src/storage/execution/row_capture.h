#pragma once

#include <string>

#include "rpc/data.pb.h"
#include "storage/execution/row_change.h"

namespace kintsugi::storage {

// Encodes a statement's changes of its captured tables: see rpc::CapturedTable.
class RowCapture final : public RowChangeConsumer {
 public:
  // The arguments must outlive it.
  RowCapture(const rpc::TransactionState& state, std::string& output)
      : state_(state), output_(output) {}

  // All later changes belong to referential actions.
  void BeginCascades() { is_in_cascades_ = true; }
  Status AddChange(const RowChange& change) override;

 private:
  Status AppendImage(const rpc::CapturedTable& table, const TableLayout& layout,
                     const RowImage& image);

  const rpc::TransactionState& state_;
  std::string& output_;
  bool is_in_cascades_ = false;
};

}  // namespace kintsugi::storage
