#pragma once

#include <cstddef>
#include <string>

#include "common/status.h"
#include "replication/statement_list.h"
#include "rpc/peer.pb.h"

// The FRAGMENT entries in which a large entry is logged and sent. Neither side holds the whole
// entry outside the page pool.
namespace kintsugi::replication {

// Before compression.
inline constexpr size_t kFragmentSizeBytes = 256 << 10;

// Serializes an entry, followed by one more field for each statement of `tail`. Protobuf's parser
// appends those to GetStatements(entry).
class EntrySplitter {
 public:
  // `tail` may be null, and must outlive the splitter.
  EntrySplitter(const rpc::LogEntry& entry, const PooledStatements* tail);

  bool has_more() const { return fragment_index_ < fragment_count_; }
  // Returns the next serialized fragment, compressed if that makes it smaller.
  Result<std::string> TakeFragment();

 private:
  std::string FormatStatementPrefix(uint64_t size_bytes) const;
  // Extends bytes_ by statements until it holds a fragment after taken_size_, or all of them.
  Status LoadStatements();

  const PooledStatements* const tail_;
  const uint64_t epoch_;
  const bool is_prepared_;
  uint32_t fragment_index_ = 0;
  uint32_t fragment_count_ = 0;
  std::string bytes_;
  size_t taken_size_ = 0;
  size_t next_statement_index_ = 0;
  PooledStatements::Extent unread_part_{};  // Of the previous statement.
};

// Leaves a fragment that is not compressed as it is. Fails with XX001.
Status DecompressFragment(rpc::LogEntry& fragment);

// Parses the concatenated content of fragments into `entry`, except for the returned statements.
Result<StatementList> ParseAssembledEntry(storage::PooledBuffer bytes, rpc::LogEntry& entry);

}  // namespace kintsugi::replication
