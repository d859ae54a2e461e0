#pragma once

#include <absl/container/flat_hash_map.h>

#include <cstdint>
#include <tuple>

#include "coordinator/session/compiled_statement.h"
#include "rpc/sessions.pb.h"

namespace kintsugi::coordinator {

// The totals of one event loop's successful statements, by their text without literals.
class StatementStatistics {
 public:
  void Record(const CompiledStatement& statement, catalog::RoleId role_id, uint32_t database_id,
              int64_t duration_us, uint64_t row_count);
  void Export(rpc::Statistics& output) const;
  void Clear() { entries_.clear(); }

 private:
  void EvictRareStatements();

  absl::flat_hash_map<std::tuple<uint64_t, uint32_t, uint32_t>, rpc::Statistics::Statement>
      entries_;
};

}  // namespace kintsugi::coordinator
