#include "storage/execution/short_index_cells.h"

#include <absl/base/internal/endian.h>
#include <sqlite3.h>

#include <algorithm>
#include <array>
#include <utility>

// The wrappers rely on the order of the page writes in sqlite3BtreeDelete.
static_assert(SQLITE_VERSION_NUMBER / 1000 == 3040, "review the wrappers for this SQLite version");

namespace kintsugi::storage {
namespace {

// See "B-tree Pages" in https://sqlite.org/fileformat.html.
constexpr uint8_t kIndexInterior = 2;
constexpr uint8_t kIndexLeaf = 10;
constexpr size_t kFirstFreeblockOffset = 1;
constexpr size_t kCellCountOffset = 3;
constexpr size_t kContentStartOffset = 5;
constexpr size_t kFragmentCountOffset = 7;
constexpr size_t kLeafHeaderSize = 8;
constexpr size_t kInteriorHeaderSize = 12;
constexpr size_t kCellPointerSize = 2;
constexpr size_t kMinCellSize = 4;
constexpr size_t kUsableSize = kPageSize - kPageChecksumSize;
// The header of a record with one short value: its own size, and a serial type.
constexpr uint8_t kShortRecordHeaderSize = 2;
constexpr uint8_t kOneByteIntegerType = 1;
constexpr uint8_t kZeroType = 8;
constexpr uint8_t kOneType = 9;

// What the next page write of this thread is.
enum class NextWrite : uint8_t { kOther, kPageOfDeletedCell, kLeafOfMovedCell };
constinit thread_local NextWrite next_write = NextWrite::kOther;

size_t LoadField(const uint8_t* page, size_t offset) {
  return absl::big_endian::Load16(page + offset);
}

// Encodes a last key of 0 or 1 as a one-byte integer, which fills the cell's padding.
void WidenLastCell(uint8_t* leaf) {
  const size_t cell_count = LoadField(leaf, kCellCountOffset);
  const size_t array_end = kLeafHeaderSize + cell_count * kCellPointerSize;
  if (cell_count == 0 || array_end > kPageSize) return;
  const size_t offset = LoadField(leaf, array_end - kCellPointerSize);
  if (offset + kMinCellSize > kPageSize) return;
  uint8_t* cell = leaf + offset;
  if (cell[0] != kShortRecordHeaderSize || (cell[2] != kZeroType && cell[2] != kOneType)) return;
  const std::array<uint8_t, kMinCellSize> wide_cell = {kShortRecordHeaderSize + 1,
                                                       kShortRecordHeaderSize, kOneByteIntegerType,
                                                       static_cast<uint8_t>(cell[2] - kZeroType)};
  std::ranges::copy(wide_cell, cell);
}

// Returns the size of an interior page's cells and freeblocks, or zero if it is malformed or has a
// record that is not one short value.
size_t MeasureAllocatedBytes(const uint8_t* page) {
  constexpr uint8_t kMaxOneByteVarint = 0x7f;
  const size_t array_end =
      kInteriorHeaderSize + LoadField(page, kCellCountOffset) * kCellPointerSize;
  if (array_end > kUsableSize) return 0;
  size_t size_bytes = 0;
  for (size_t pointer = kInteriorHeaderSize; pointer < array_end; pointer += kCellPointerSize) {
    const size_t offset = LoadField(page, pointer) + sizeof(PageNumber);
    if (offset + 1 >= kUsableSize || page[offset] > kMaxOneByteVarint ||
        page[offset + 1] != kShortRecordHeaderSize) {
      return 0;
    }
    size_bytes += sizeof(PageNumber) + 1 + page[offset];
  }
  for (size_t offset = LoadField(page, kFirstFreeblockOffset); offset != 0;) {
    if (offset + kMinCellSize > kUsableSize) return 0;
    const size_t next_offset = LoadField(page, offset);
    if (next_offset != 0 && next_offset <= offset) return 0;
    size_bytes += LoadField(page, offset + sizeof(uint16_t));
    offset = next_offset;
  }
  return size_bytes;
}

// Requires an interior page of an index. Returns the number of bytes that it has added.
int CountLostFragments(uint8_t* page) {
  const size_t allocated_bytes = MeasureAllocatedBytes(page);
  const size_t allocated_end = LoadField(page, kContentStartOffset) + allocated_bytes;
  if (allocated_bytes == 0 || allocated_end > kUsableSize) return 0;
  const auto fragment_count = static_cast<int>(kUsableSize - allocated_end);
  if (fragment_count <= page[kFragmentCountOffset] || fragment_count > UINT8_MAX) return 0;
  return fragment_count - std::exchange(page[kFragmentCountOffset], fragment_count);
}

// The start of SQLite 3.40's MemPage. Only `is_initialized` is valid unless it is set, which it is
// only for a page of a B-tree.
struct MemPagePrefix {
  uint8_t is_initialized;
  std::array<uint8_t, 17> unused;
  uint16_t cell_array_offset;
  int free_bytes;  // Negative until SQLite computes it.
};

// Only a change of a damaged page fails, so this covers the pages that RepairFragmentCount() could
// not tell from overflow pages.
void RepairBeforeWrite(uint8_t* page, MemPagePrefix& state) {
  if (state.is_initialized == 0 || state.cell_array_offset != kInteriorHeaderSize) return;
  const int added_bytes = CountLostFragments(page);
  if (state.free_bytes >= 0) state.free_bytes += added_bytes;
}

}  // namespace

void RepairFragmentCount(char* page, PageNumber page_count) {
  auto* bytes = reinterpret_cast<uint8_t*>(page);
  // An overflow or freelist page starts with a page number.
  if (bytes[0] == kIndexInterior && absl::big_endian::Load32(bytes) > page_count) {
    CountLostFragments(bytes);
  }
}

// The linker's --wrap option prescribes these names.
// NOLINTBEGIN(bugprone-reserved-identifier,readability-identifier-naming)
extern "C" {

int __real_sqlite3BtreeDelete(void* cursor, uint8_t flags);
int __real_sqlite3PagerWrite(void* page);
uint8_t* sqlite3PagerGetData(void* page);
void* sqlite3PagerGetExtra(void* page);

int __wrap_sqlite3BtreeDelete(void* cursor, uint8_t flags) {
  next_write = NextWrite::kPageOfDeletedCell;
  const int code = __real_sqlite3BtreeDelete(cursor, flags);
  next_write = NextWrite::kOther;
  return code;
}

// A deletion first writes the page of its cell. If that is an interior page, it next writes the
// leaf whose last cell moves up, unless it frees overflow pages, which begins with page 1.
int __wrap_sqlite3PagerWrite(void* page) {
  const NextWrite write = std::exchange(next_write, NextWrite::kOther);
  const int code = __real_sqlite3PagerWrite(page);
  if (code != SQLITE_OK) return code;
  uint8_t* bytes = sqlite3PagerGetData(page);
  if (bytes[0] == kIndexInterior) {
    RepairBeforeWrite(bytes, *static_cast<MemPagePrefix*>(sqlite3PagerGetExtra(page)));
  }
  if (write == NextWrite::kPageOfDeletedCell && bytes[0] == kIndexInterior) {
    next_write = NextWrite::kLeafOfMovedCell;
  } else if (write == NextWrite::kLeafOfMovedCell && bytes[0] == kIndexLeaf) {
    WidenLastCell(bytes);
  }
  return code;
}

}  // extern "C"
// NOLINTEND(bugprone-reserved-identifier,readability-identifier-naming)

}  // namespace kintsugi::storage
