#include "storage/pages/btree_page.h"

namespace kintsugi::storage {
namespace {

constexpr uint64_t kUsableSize = kPageSize - kPageChecksumSize;
constexpr uint64_t kDatabaseHeaderSize = 100;
constexpr uint8_t kIndexInterior = 2;
constexpr uint8_t kTableInterior = 5;
constexpr uint8_t kIndexLeaf = 10;
constexpr uint8_t kTableLeaf = 13;
constexpr uint64_t kCellCountOffset = 3;
constexpr uint64_t kLeafHeaderSize = 8;
// In sqlite_schema, three text columns precede the root page.
constexpr int kRootPageColumn = 3;
constexpr uint64_t kFirstTextSerialType = 13;

uint64_t GetHeaderOffset(PageNumber page_number) {
  return page_number == 1 ? kDatabaseHeaderSize : 0;
}

// The part of a payload that is stored in its cell.
uint64_t ComputeLocalSize(uint64_t payload_size, uint8_t page_type) {
  const uint64_t max_size =
      page_type == kTableLeaf ? kUsableSize - 35 : (kUsableSize - 12) * 64 / 255 - 23;
  constexpr uint64_t kMinSize = (kUsableSize - 12) * 32 / 255 - 23;
  if (payload_size <= max_size) return payload_size;
  const uint64_t size = kMinSize + (payload_size - kMinSize) % (kUsableSize - sizeof(PageNumber));
  return size <= max_size ? size : kMinSize;
}

class PageParser {
 public:
  PageParser(const char* page, bool is_schema) : page_(page), is_schema_(is_schema) {}

  // Returns false if the page is malformed.
  bool Parse(uint64_t header_offset) {
    offset_ = header_offset;
    const auto type = static_cast<uint8_t>(ReadInteger(1));
    const bool is_interior = type == kIndexInterior || type == kTableInterior;
    if (!is_interior && type != kIndexLeaf && type != kTableLeaf) return false;
    offset_ = header_offset + kCellCountOffset;
    const uint64_t cell_count = ReadInteger(2);
    offset_ = header_offset + kLeafHeaderSize;
    if (is_interior) AddReference(PageReference::Kind::kChild);
    const uint64_t cell_array_offset = offset_;
    for (uint64_t index = 0; index < cell_count && is_valid_; ++index) {
      offset_ = cell_array_offset + 2 * index;
      offset_ = ReadInteger(2);
      if (is_interior) AddReference(PageReference::Kind::kChild);
      if (type != kTableInterior) ParsePayload(type);
    }
    return is_valid_;
  }

  std::vector<PageReference> TakeReferences() { return std::move(references_); }

 private:
  uint64_t ReadInteger(int size_bytes) {
    uint64_t value = 0;
    for (; size_bytes > 0; --size_bytes, ++offset_) {
      is_valid_ &= offset_ < kUsableSize;
      value = value << 8 | (is_valid_ ? static_cast<uint8_t>(page_[offset_]) : 0);
    }
    return value;
  }

  uint64_t ReadVarint() {
    uint64_t value = 0;
    for (int index = 0; index < 8; ++index) {
      const uint64_t byte = ReadInteger(1);
      value = value << 7 | (byte & 0x7f);
      if (byte < 0x80) return value;
    }
    return value << 8 | ReadInteger(1);
  }

  void AddReference(PageReference::Kind kind, uint64_t size_bytes = sizeof(PageNumber)) {
    is_valid_ &= offset_ <= kUsableSize - size_bytes;
    references_.push_back({kind, static_cast<uint16_t>(offset_), static_cast<uint8_t>(size_bytes)});
    offset_ += size_bytes;
  }

  void ParsePayload(uint8_t page_type) {
    const uint64_t payload_size = ReadVarint();
    if (page_type == kTableLeaf) ReadVarint();  // The rowid.
    const uint64_t local_size = ComputeLocalSize(payload_size, page_type);
    const uint64_t end_offset = offset_ + local_size;
    if (is_schema_) ParseSchemaRecord();
    is_valid_ &= offset_ <= end_offset;
    offset_ = end_offset;
    if (local_size < payload_size) AddReference(PageReference::Kind::kOverflow);
  }

  // The names of a shard's objects are short, so the root page is never in an overflow page.
  void ParseSchemaRecord() {
    uint64_t value_offset = offset_;
    value_offset += ReadVarint();
    for (int column = 0; column < kRootPageColumn; ++column) {
      value_offset += (ReadVarint() - kFirstTextSerialType) / 2;
    }
    // Serial types 1 to 4 are integers of that size. A trigger has the constant 0.
    const uint64_t serial_type = ReadVarint();
    if (serial_type == 0 || serial_type > sizeof(PageNumber)) return;
    offset_ = value_offset;
    AddReference(PageReference::Kind::kRoot, serial_type);
  }

  const char* const page_;
  const bool is_schema_;
  uint64_t offset_ = 0;
  bool is_valid_ = true;
  std::vector<PageReference> references_;
};

}  // namespace

PageNumber PageReference::Load(const char* page) const {
  PageNumber page_number = 0;
  for (int index = 0; index < size_bytes; ++index) {
    page_number = page_number << 8 | static_cast<uint8_t>(page[offset + index]);
  }
  return page_number;
}

void PageReference::Store(char* page, PageNumber page_number) const {
  for (int index = size_bytes - 1; index >= 0; --index, page_number >>= 8) {
    page[offset + index] = static_cast<char>(page_number);
  }
  KINTSUGI_CHECK(page_number == 0);
}

bool IsLeafPage(PageNumber page_number, const char* page) {
  const auto type = static_cast<uint8_t>(page[GetHeaderOffset(page_number)]);
  return type == kIndexLeaf || type == kTableLeaf;
}

bool IsInteriorPage(PageNumber page_number, const char* page) {
  const auto type = static_cast<uint8_t>(page[GetHeaderOffset(page_number)]);
  return type == kIndexInterior || type == kTableInterior;
}

Result<std::vector<PageReference>> ListPageReferences(PageNumber page_number, const char* page,
                                                      bool is_schema) {
  PageParser parser(page, is_schema);
  if (parser.Parse(GetHeaderOffset(page_number))) return parser.TakeReferences();
  return MakeError(sqlstate::kDataCorrupted, "B-tree page {} is malformed", page_number);
}

}  // namespace kintsugi::storage
