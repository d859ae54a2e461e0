#include "coordinator/session/statement_statistics.h"

#include <xxhash.h>

#include <algorithm>
#include <vector>

#include "sql/redaction.h"

namespace kintsugi::coordinator {
namespace {

constexpr size_t kMaxEntryCount = 5000;
constexpr size_t kMaxQueryBytes = 1024;
// Long literals leave less than kMaxQueryBytes of this.
constexpr size_t kMaxScannedBytes = 16 << 10;

std::string_view TruncateText(std::string_view text, size_t size_bytes) {
  if (text.size() <= size_bytes) return text;
  while (size_bytes > 0 && (text[size_bytes] & 0xc0) == 0x80) --size_bytes;
  return text.substr(0, size_bytes);
}

std::string NormalizeQuery(const CompiledStatement& statement) {
  const std::string text =
      sql::RedactLiterals(TruncateText(statement.parsed.text, kMaxScannedBytes));
  return std::string(TruncateText(text, kMaxQueryBytes));
}

}  // namespace

void StatementStatistics::Record(const CompiledStatement& statement, catalog::RoleId role_id,
                                 uint32_t database_id, int64_t duration_us, uint64_t row_count) {
  uint64_t query_id = statement.query_id.load(std::memory_order_relaxed);
  if (query_id == 0) {
    const std::string query = NormalizeQuery(statement);
    query_id = XXH3_64bits(query.data(), query.size()) | 1;
    statement.query_id.store(query_id, std::memory_order_relaxed);
  }
  if (entries_.size() >= kMaxEntryCount) EvictRareStatements();
  rpc::Statistics::Statement& entry = entries_[{query_id, role_id, database_id}];
  if (entry.call_count() == 0) {
    entry.set_query_id(query_id);
    entry.set_role_id(role_id);
    entry.set_database_id(database_id);
    entry.set_query(NormalizeQuery(statement));
    entry.set_min_time_us(duration_us);
  }
  entry.set_call_count(entry.call_count() + 1);
  entry.set_row_count(entry.row_count() + row_count);
  entry.set_total_time_us(entry.total_time_us() + duration_us);
  entry.set_min_time_us(std::min(entry.min_time_us(), duration_us));
  entry.set_max_time_us(std::max(entry.max_time_us(), duration_us));
}

// Removes the tenth with the least total time.
void StatementStatistics::EvictRareStatements() {
  std::vector<int64_t> times_us;
  times_us.reserve(entries_.size());
  for (const auto& [key, entry] : entries_) times_us.push_back(entry.total_time_us());
  const auto limit = times_us.begin() + std::ssize(times_us) / 10;
  std::ranges::nth_element(times_us, limit);
  absl::erase_if(entries_,
                 [&](const auto& entry) { return entry.second.total_time_us() <= *limit; });
}

void StatementStatistics::Export(rpc::Statistics& output) const {
  for (const auto& [key, entry] : entries_) *output.add_statements() = entry;
}

}  // namespace kintsugi::coordinator
