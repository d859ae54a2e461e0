#include "types/written_rows.h"

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>
#include <xxhash.h>

#include <span>
#include <string>
#include <utility>

#include "types/hash.h"
#include "types/registry/dispatchers.h"
#include "types/row.h"
#include "types/sqlite_functions.h"

namespace kintsugi::types {
namespace {

constinit thread_local UpsertedRows* upserted_rows = nullptr;

absl::uint128 HashIdentity(std::string_view identity) {
  const XXH128_hash_t hash = XXH3_128bits(identity.data(), identity.size());
  return absl::MakeUint128(hash.high64, hash.low64);
}

struct StatementRows {
  absl::flat_hash_set<std::string> written_identities;
  absl::flat_hash_map<uint64_t, int64_t> skipped_counts;  // By the hash of the key.
};

// Auxiliary data with a negative index is visible to every call of the statement, and SQLite
// destroys it when the statement halts. SQLite's JSON functions keep their cache the same way.
constexpr int kStatementRowsIndex = -21000;

// Runs `body` on the state of the statement, which the first call creates.
template <typename Body>
void RunOnStatementRows(sqlite3_context* call, const Body& body) {
  RunCallback(call, [&](EvaluationContext* /*context*/) {
    if (sqlite3_get_auxdata(call, kStatementRowsIndex) == nullptr) {
      sqlite3_set_auxdata(call, kStatementRowsIndex, new StatementRows,
                          [](void* rows) { delete static_cast<StatementRows*>(rows); });
    }
    auto* rows = static_cast<StatementRows*>(sqlite3_get_auxdata(call, kStatementRowsIndex));
    if (rows == nullptr) return sqlite3_result_error_nomem(call);
    body(*rows);
  });
}

uint64_t HashKey(sqlite3_value** arguments) {
  return HashValue(static_cast<Oid>(sqlite3_value_int64(arguments[0])), GetValue(arguments[1]));
}

std::string EncodeIdentity(int argument_count, sqlite3_value** arguments) {
  std::string identity;
  for (sqlite3_value* argument : std::span(arguments, argument_count)) {
    AppendValue(GetValue(argument), &identity);
  }
  return identity;
}

void MarkWritten(sqlite3_context* call, int argument_count, sqlite3_value** arguments) {
  RunOnStatementRows(call, [&](StatementRows& rows) {
    std::string identity = EncodeIdentity(argument_count, arguments);
    if (upserted_rows != nullptr) upserted_rows->AddRow(identity);
    rows.written_identities.insert(std::move(identity));
  });
}

void IsWritten(sqlite3_context* call, int argument_count, sqlite3_value** arguments) {
  RunOnStatementRows(call, [&](const StatementRows& rows) {
    const std::string identity = EncodeIdentity(argument_count, arguments);
    const bool is_written = rows.written_identities.contains(identity) ||
                            (upserted_rows != nullptr && upserted_rows->IsInEarlierBatch(identity));
    sqlite3_result_int(call, is_written ? 1 : 0);
  });
}

void CountSkipped(sqlite3_context* call, int /*argument_count*/, sqlite3_value** arguments) {
  RunOnStatementRows(call, [&](StatementRows& rows) { ++rows.skipped_counts[HashKey(arguments)]; });
}

void GetSkippedCount(sqlite3_context* call, int /*argument_count*/, sqlite3_value** arguments) {
  RunOnStatementRows(call, [&](const StatementRows& rows) {
    const auto entry = rows.skipped_counts.find(HashKey(arguments));
    sqlite3_result_int64(call, entry == rows.skipped_counts.end() ? 0 : entry->second);
  });
}

}  // namespace

UpsertedRows::BatchScope::BatchScope(UpsertedRows* rows, uint64_t index)
    : rows_(rows), outer_rows_(std::exchange(upserted_rows, rows)) {
  if (rows == nullptr) return;
  if (std::exchange(rows->batch_index_, index) < index)
    rows->earlier_hashes_.insert(rows->batch_hashes_.begin(), rows->batch_hashes_.end());
  rows->batch_hashes_.clear();
  constexpr int64_t kBytesPerRow = 24;
  rows->memory_.SetUsage(kBytesPerRow * std::ssize(rows->earlier_hashes_));
}

UpsertedRows::BatchScope::~BatchScope() { upserted_rows = outer_rows_; }

void UpsertedRows::AddRow(std::string_view identity) {
  batch_hashes_.push_back(HashIdentity(identity));
}

bool UpsertedRows::IsInEarlierBatch(std::string_view identity) const {
  return earlier_hashes_.contains(HashIdentity(identity));
}

int InstallWrittenRowFunctions(sqlite3* handle, EvaluationContext* context) {
  int code = SQLITE_OK;
  const auto install = [&](const char* name, int argument_count, auto function) {
    if (code != SQLITE_OK) return;
    code = sqlite3_create_function(handle, name, argument_count, SQLITE_UTF8 | SQLITE_INNOCUOUS,
                                   context, function, nullptr, nullptr);
  };
  install("kintsugi_mark_written", -1, MarkWritten);
  install("kintsugi_is_written", -1, IsWritten);
  install("kintsugi_count_skipped", 2, CountSkipped);
  install("kintsugi_get_skipped_count", 2, GetSkippedCount);
  return code;
}

}  // namespace kintsugi::types
