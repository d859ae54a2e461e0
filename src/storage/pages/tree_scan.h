#pragma once

#include <cstdint>
#include <vector>

#include "common/status.h"
#include "storage/pages/page_store.h"

namespace kintsugi::storage {

// Finds all pages of some B-trees, in steps. Each step may read another commit of the file, as long
// as the trees do not change.
class TreeScan {
 public:
  // Only the first root may be page 1, that of sqlite_schema.
  explicit TreeScan(std::vector<PageNumber> root_page_numbers);

  // Blocking. Fails with XX001 if a page is malformed or has two references.
  Status ReadNextPages(PageSource& source, uint64_t max_page_count);

  bool is_complete() const { return pending_pages_.empty(); }
  const std::vector<PageNumber>& root_page_numbers() const { return root_page_numbers_; }
  // Indexed by page number.
  const std::vector<bool>& is_found() const { return is_found_; }

 private:
  struct PendingPage {
    PageNumber number;
    bool is_overflow;
  };

  const std::vector<PageNumber> root_page_numbers_;
  std::vector<PendingPage> pending_pages_;  // A stack.
  std::vector<bool> is_found_;
};

}  // namespace kintsugi::storage
