#include "types/registry/row_sorter.h"

#include <sqlite3.h>

#include <algorithm>
#include <deque>
#include <queue>

#include "types/row.h"
#include "types/values/failure.h"

namespace kintsugi::types {
namespace {

constexpr size_t kMaxRunMemoryBytes = 8 << 20;
constexpr size_t kBlockSizeBytes = 16 << 10;  // The merge holds one block of each run.

struct SortEntry {
  uint64_t prefix;
  const ValueView* values;
};

}  // namespace

// A sequence of blocks, each its size in 8 bytes and then whole rows.
class RowSorter::RunFile {
 public:
  explicit RunFile(sqlite3* connection) {
    sqlite3_vfs* vfs = nullptr;
    CheckCode(sqlite3_file_control(connection, "main", SQLITE_FCNTL_VFS_POINTER, &vfs));
    storage_.resize(vfs->szOsFile / sizeof(sqlite3_file) + 1);
    CheckCode(vfs->xOpen(vfs, nullptr, handle(),
                         SQLITE_OPEN_TEMP_JOURNAL | SQLITE_OPEN_READWRITE | SQLITE_OPEN_CREATE |
                             SQLITE_OPEN_EXCLUSIVE | SQLITE_OPEN_DELETEONCLOSE,
                         nullptr));
  }
  RunFile(const RunFile&) = delete;
  RunFile& operator=(const RunFile&) = delete;
  ~RunFile() { handle()->pMethods->xClose(handle()); }

  void AppendBlock(std::string_view block) {
    const uint64_t size_bytes = block.size();
    Append(&size_bytes, sizeof(size_bytes));
    Append(block.data(), size_bytes);
  }

  // Advances `offset` to the next block.
  void ReadBlock(uint64_t& offset, std::string& block) {
    uint64_t size_bytes = 0;
    Read(offset, &size_bytes, sizeof(size_bytes));
    block.resize(size_bytes);
    Read(offset, block.data(), size_bytes);
  }

  uint64_t size_bytes() const { return size_bytes_; }

 private:
  static void CheckCode(int code) {
    if (code == SQLITE_OK) return;
    Fail(sqlstate::kIoError, "an aggregate cannot use its temporary file: {}",
         sqlite3_errstr(code));
  }

  sqlite3_file* handle() { return storage_.data(); }

  void Append(const void* bytes, uint64_t size_bytes) {
    CheckCode(handle()->pMethods->xWrite(handle(), bytes, size_bytes, size_bytes_));
    size_bytes_ += size_bytes;
  }

  void Read(uint64_t& offset, void* bytes, uint64_t size_bytes) {
    CheckCode(handle()->pMethods->xRead(handle(), bytes, size_bytes, offset));
    offset += size_bytes;
  }

  std::vector<sqlite3_file> storage_;  // Has room for the VFS's subclass.
  uint64_t size_bytes_ = 0;
};

class RowSorter::RunReader {
 public:
  RunReader(RunFile& file, uint64_t offset, uint64_t end_offset, size_t column_count)
      : file_(file), offset_(offset), end_offset_(end_offset), row_(column_count) {}

  // Returns false after the last row.
  bool ReadNextRow() {
    while (reader_.at_end()) {
      if (offset_ == end_offset_) return false;
      file_.ReadBlock(offset_, block_);
      reader_ = RowReader(block_);
    }
    if (!reader_.ReadRow(row_))
      Fail(sqlstate::kIoError, "an aggregate's temporary file is damaged");
    return true;
  }

  Row row() const { return row_; }

 private:
  RunFile& file_;
  uint64_t offset_;
  const uint64_t end_offset_;
  std::string block_;
  RowReader reader_{""};
  std::vector<ValueView> row_;
};

RowSorter::RowSorter(sqlite3* connection, size_t column_count, Comparator compare,
                     PrefixFunction get_prefix, bool is_distinct)
    : connection_(connection),
      column_count_(column_count),
      compare_(std::move(compare)),
      get_prefix_(std::move(get_prefix)),
      is_distinct_(is_distinct) {}

RowSorter::~RowSorter() = default;

void RowSorter::AddRow(Row row) {
  AppendRow(row, &buffer_);
  const size_t view_bytes = ++buffered_row_count_ * (sizeof(SortEntry) + row.size_bytes());
  if (buffer_.size() + view_bytes >= kMaxRunMemoryBytes) WriteRun();
}

void RowSorter::VisitSortedRows(const Visitor& visit) {
  if (file_ == nullptr) return DrainBuffer(visit);
  WriteRun();
  MergeRuns(visit);
}

void RowSorter::DrainBuffer(const Visitor& visit) {
  std::vector<ValueView> values(buffered_row_count_ * column_count_);
  KINTSUGI_CHECK(RowReader(buffer_).ReadRow(values));
  std::vector<SortEntry> entries(buffered_row_count_);
  for (size_t index = 0; index < entries.size(); ++index) {
    const Row row = Row(values).subspan(index * column_count_, column_count_);
    entries[index] = {get_prefix_(row), row.data()};
  }
  const auto is_less = [this](SortEntry left, SortEntry right) {
    if (left.prefix != right.prefix) return left.prefix < right.prefix;
    return compare_({left.values, column_count_}, {right.values, column_count_}) < 0;
  };
  std::stable_sort(entries.begin(), entries.end(), is_less);
  for (size_t index = 0; index < entries.size(); ++index) {
    if (!is_distinct_ || index == 0 || is_less(entries[index - 1], entries[index]))
      visit({entries[index].values, column_count_});
  }
  buffer_.clear();
  buffered_row_count_ = 0;
}

void RowSorter::WriteRun() {
  if (file_ == nullptr) file_ = std::make_unique<RunFile>(connection_);
  std::string block;
  DrainBuffer([&](Row row) {
    if (block.size() >= kBlockSizeBytes) file_->AppendBlock(std::exchange(block, {}));
    AppendRow(row, &block);
  });
  if (!block.empty()) file_->AppendBlock(block);
  run_end_offsets_.push_back(file_->size_bytes());
}

void RowSorter::MergeRuns(const Visitor& visit) {
  std::deque<RunReader> readers;
  // Among equal rows, the earlier run's comes first.
  auto is_later = [&](size_t left, size_t right) {
    const int order = compare_(readers[left].row(), readers[right].row());
    return order != 0 ? order > 0 : left > right;
  };
  std::priority_queue<size_t, std::vector<size_t>, decltype(is_later)> queue(is_later);
  uint64_t offset = 0;
  for (const uint64_t end_offset : run_end_offsets_) {
    readers.emplace_back(*file_, std::exchange(offset, end_offset), end_offset, column_count_);
    if (readers.back().ReadNextRow()) queue.push(readers.size() - 1);
  }
  while (!queue.empty()) {
    const size_t index = queue.top();
    queue.pop();
    visit(readers[index].row());
    // A run has no duplicates of its own.
    while (is_distinct_ && !queue.empty() &&
           compare_(readers[queue.top()].row(), readers[index].row()) == 0) {
      const size_t duplicate_index = queue.top();
      queue.pop();
      if (readers[duplicate_index].ReadNextRow()) queue.push(duplicate_index);
    }
    if (readers[index].ReadNextRow()) queue.push(index);
  }
}

}  // namespace kintsugi::types
