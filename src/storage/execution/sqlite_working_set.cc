#include "storage/execution/sqlite_working_set.h"

#include <cstdint>
#include <utility>

static_assert(SQLITE_VERSION_NUMBER / 1000 == 3040, "review the layouts for this SQLite version");

// SQLite's internal functions, which its static library exports.
// NOLINTBEGIN(readability-identifier-naming)
extern "C" {
struct Btree;
struct Pager;
Btree* sqlite3DbNameToBtree(sqlite3* connection, const char* name);
Pager* sqlite3BtreePager(Btree* tree);
}
// NOLINTEND(readability-identifier-naming)

namespace kintsugi::storage {
namespace {

// The sizes of SQLite's structures on a 64-bit machine, rounded up.
constexpr size_t kConnectionBytes = 832;
constexpr size_t kTreeBytes = 72;
constexpr size_t kSharedTreeBytes = 152;
constexpr size_t kPagerBytes = 512;  // With the page cache's header and the files that follow it.
// Smaller blocks of a statement are mostly names and constants.
constexpr int kMinRecordedBlockBytes = 192;

constinit thread_local WorkingSet* recording_set = nullptr;
constinit decltype(sqlite3_mem_methods::xSize) get_block_size = nullptr;

int RecordBlockSize(void* block) {
  const int size_bytes = get_block_size(block);
  if (recording_set != nullptr && size_bytes >= kMinRecordedBlockBytes) {
    recording_set->AddRange(block, size_bytes);
  }
  return size_bytes;
}

}  // namespace

void InstallBlockRecorder() {
  sqlite3_mem_methods allocator{};
  if (sqlite3_config(SQLITE_CONFIG_GETMALLOC, &allocator) != SQLITE_OK) return;
  get_block_size = std::exchange(allocator.xSize, RecordBlockSize);
  sqlite3_config(SQLITE_CONFIG_MALLOC, &allocator);
}

void AddConnectionBlocks(sqlite3* connection, WorkingSet& set) {
  set.AddRange(connection, kConnectionBytes);
  Btree* tree = sqlite3DbNameToBtree(connection, nullptr);
  if (tree == nullptr) return;
  set.AddRange(tree, kTreeBytes);
  // Btree::pBt is the second member.
  set.AddRange(reinterpret_cast<void* const*>(tree)[1], kSharedTreeBytes);
  set.AddRange(sqlite3BtreePager(tree), kPagerBytes);
}

// SQLITE_STMTSTATUS_MEMUSED asks the allocator for the size of each block of the statement.
size_t MeasureStatement(sqlite3_stmt* statement, WorkingSet& set) {
  set.Clear();
  recording_set = &set;
  const int size_bytes = sqlite3_stmt_status(statement, SQLITE_STMTSTATUS_MEMUSED, 0);
  recording_set = nullptr;
  return static_cast<uint32_t>(size_bytes);
}

}  // namespace kintsugi::storage
