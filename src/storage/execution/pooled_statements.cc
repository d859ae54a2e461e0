#include "storage/execution/pooled_statements.h"

namespace kintsugi::storage {

Status PooledStatements::Append(const rpc::LoggedStatement& statement) {
  const uint64_t offset = bytes.size_bytes();
  RETURN_IF_ERROR(bytes.Append(statement.SerializeAsString()));
  extents.push_back({offset, bytes.size_bytes() - offset});
  return {};
}

Status PooledStatements::Splice(PooledStatements other) {
  ASSIGN_OR_RETURN(const uint64_t offset, bytes.Splice(std::move(other.bytes)));
  for (const Extent extent : other.extents) {
    extents.push_back({offset + extent.offset, extent.size_bytes});
  }
  return {};
}

Status PooledStatements::Truncate(size_t statement_count) {
  if (statement_count >= extents.size()) return {};
  RETURN_IF_ERROR(bytes.Truncate(extents[statement_count].offset));
  extents.resize(statement_count);
  return {};
}

Result<rpc::LoggedStatement> PooledStatements::Read(Extent extent) const {
  std::string serialized;
  serialized.reserve(extent.size_bytes);
  RETURN_IF_ERROR(bytes.Read(extent.offset, extent.size_bytes, &serialized));
  rpc::LoggedStatement statement;
  if (statement.ParseFromString(serialized)) return statement;
  return MakeError(sqlstate::kDataCorrupted,
                   "the statement at offset {} of a log entry is malformed", extent.offset);
}

}  // namespace kintsugi::storage
