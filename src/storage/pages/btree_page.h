#pragma once

#include <cstdint>
#include <vector>

#include "common/status.h"
#include "storage/pages/page_checksum.h"

// The references between pages in SQLite's file format (https://sqlite.org/fileformat.html).
namespace kintsugi::storage {

struct PageReference {
  enum class Kind : uint8_t { kChild, kOverflow, kRoot };

  PageNumber Load(const char* page) const;
  // Requires that `page_number` is at most the current one, so that it fits.
  void Store(char* page, PageNumber page_number) const;

  Kind kind;
  uint16_t offset;
  uint8_t size_bytes = sizeof(PageNumber);
};

bool IsLeafPage(PageNumber page_number, const char* page);
// May also be true for an overflow or free page.
bool IsInteriorPage(PageNumber page_number, const char* page);

// Lists the references of a B-tree page. The leaves of sqlite_schema also refer to the roots of the
// other trees. Fails with XX001 if the page is malformed.
Result<std::vector<PageReference>> ListPageReferences(PageNumber page_number, const char* page,
                                                      bool is_schema);

}  // namespace kintsugi::storage
