#include "storage/execution/distinct_counter.h"

#include "storage/execution/sqlite_connection.h"
#include "storage/execution/statement_run.h"
#include "storage/pages/page_checksum.h"
#include "types/hash.h"
#include "types/row.h"
#include "types/sqlite_functions.h"

namespace kintsugi::storage {
namespace {

constexpr size_t kMemoryLimitBytes = 8 << 20;

types::ValueView DecodeFirstValue(std::string_view bytes) {
  types::ValueView value;
  KINTSUGI_CHECK(types::RowReader(bytes).ReadValue(&value));
  return value;
}

SqliteConnection& GetConnection(sqlite3_context* call) {
  return *static_cast<SqliteConnection*>(sqlite3_user_data(call));
}

void FailCall(sqlite3_context* call, const Status& status) {
  // SQLite also finishes the aggregates of a failed statement, whose error must survive.
  if (Status& error = GetConnection(call).context().error; error.ok()) error = status;
  sqlite3_result_error(call, "kintsugi_count_distinct failed", -1);
}

void AddRow(sqlite3_context* call, int /*argument_count*/, sqlite3_value** arguments) {
  const types::ValueView value = types::GetValue(arguments[0]);
  if (value.is_null()) return;
  auto** slot = static_cast<DistinctCounter**>(sqlite3_aggregate_context(call, sizeof(void*)));
  if (slot == nullptr) return sqlite3_result_error_nomem(call);
  if (*slot == nullptr) {
    *slot = new DistinctCounter(sqlite3_value_int(arguments[1]), GetConnection(call).vfs().pool(),
                                kMemoryLimitBytes);
  }
  if (const Status status = (*slot)->Add(value); !status.ok()) FailCall(call, status);
}

void FinishCount(sqlite3_context* call) {
  auto** slot = static_cast<DistinctCounter**>(sqlite3_aggregate_context(call, 0));
  if (slot == nullptr) return sqlite3_result_int64(call, 0);
  const std::unique_ptr<DistinctCounter> counter(*slot);
  StatementRun* run = GetConnection(call).current_run();
  const Result<int64_t> count = counter->Finish([run] {
    if (run != nullptr && !run->HandleProgress()) return Status();
    return MakeError(sqlstate::kQueryCanceled, "the distinct count was interrupted");
  });
  count.ok() ? sqlite3_result_int64(call, *count) : FailCall(call, count.status());
}

}  // namespace

DistinctCounter::DistinctCounter(types::Oid type, PagePool* pool, size_t memory_limit_bytes,
                                 uint64_t depth)
    : type_(type),
      pool_(pool),
      memory_limit_bytes_(memory_limit_bytes),
      depth_(depth),
      entries_(0, EntryHash(), EntryEquality{this}) {}

bool DistinctCounter::EntryEquality::operator()(Entry left, Entry right) const {
  const std::string_view values = counter->values_;
  return left.hash == right.hash &&
         types::CompareValues(counter->type_, DecodeFirstValue(values.substr(left.offset)),
                              DecodeFirstValue(values.substr(right.offset))) == 0;
}

Status DistinctCounter::Add(types::ValueView value) {
  const uint64_t hash = types::HashValue(type_, value);
  const Entry entry{static_cast<uint32_t>(hash), static_cast<uint32_t>(values_.size())};
  const bool is_full = values_.size() + entries_.capacity() * sizeof(Entry) > memory_limit_bytes_;
  types::AppendValue(value, &values_);
  if (!is_full && entries_.insert(entry).second) return {};
  Status status;
  if (is_full && !entries_.contains(entry)) {
    status = Spill(hash, std::string_view(values_).substr(entry.offset));
  }
  values_.resize(entry.offset);
  return status;
}

Status DistinctCounter::Spill(uint64_t hash, std::string_view encoded_value) {
  const uint64_t partition_hash =
      ComputeChecksum({reinterpret_cast<const char*>(&hash), sizeof(hash)}, depth_);
  std::unique_ptr<TemporaryFile>& file = partitions_[partition_hash % kPartitionCount];
  if (file == nullptr) file = std::make_unique<TemporaryFile>(pool_, /*memory_limit_bytes=*/0);
  const auto size = static_cast<uint32_t>(encoded_value.size());
  RETURN_IF_ERROR(
      file->Write(file->size_bytes(), {reinterpret_cast<const char*>(&size), sizeof(size)}));
  return file->Write(file->size_bytes(), encoded_value);
}

Result<int64_t> DistinctCounter::Finish(const std::function<Status()>& check_interruption) {
  auto count = static_cast<int64_t>(entries_.size());
  entries_.clear();
  std::string().swap(values_);
  for (std::unique_ptr<TemporaryFile>& file : partitions_) {
    if (file == nullptr) continue;
    DistinctCounter counter(type_, pool_, memory_limit_bytes_, depth_ + 1);
    RETURN_IF_ERROR(counter.AddSpilledValues(*file, check_interruption));
    file.reset();
    ASSIGN_OR_RETURN(const int64_t partition_count, counter.Finish(check_interruption));
    count += partition_count;
  }
  return count;
}

Status DistinctCounter::AddSpilledValues(TemporaryFile& file,
                                         const std::function<Status()>& check_interruption) {
  constexpr uint64_t kValuesPerCheck = 256;
  std::string encoded_value;
  for (uint64_t offset = 0, index = 0; offset < file.size_bytes(); ++index) {
    if (index % kValuesPerCheck == 0) RETURN_IF_ERROR(check_interruption());
    uint32_t size = 0;
    RETURN_IF_ERROR(file.Read(offset, {reinterpret_cast<char*>(&size), sizeof(size)}));
    encoded_value.resize(size);
    RETURN_IF_ERROR(file.Read(offset + sizeof(size), encoded_value));
    RETURN_IF_ERROR(Add(DecodeFirstValue(encoded_value)));
    offset += sizeof(size) + size;
  }
  return {};
}

int InstallDistinctCount(SqliteConnection* connection) {
  return sqlite3_create_function(connection->handle(), "kintsugi_count_distinct", 2,
                                 SQLITE_UTF8 | SQLITE_INNOCUOUS, connection, nullptr, AddRow,
                                 FinishCount);
}

}  // namespace kintsugi::storage
