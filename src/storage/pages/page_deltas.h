#pragma once

#include <absl/container/btree_map.h>

#include <cstdint>
#include <set>
#include <string>
#include <vector>

#include "common/function.h"
#include "storage/pages/page_checksum.h"
#include "storage/pages/page_pool.h"

namespace kintsugi::storage {

// Old versions of pages, each compressed with a newer version, its base, as the dictionary. A write
// changes a few rows of a page, so a delta is much smaller than the page. The deltas are packed
// into pooled pages. See journal/snapshot-retention.md.
class PageDeltas {
 public:
  // Deltas that are being prepared. Storing them blocks, and adding them to PageDeltas does not.
  class Batch {
   public:
    explicit Batch(PagePool& pool) : pool_(pool) {}

    // Does nothing if the delta would save little.
    Status Add(PageNumber page_number, const char* old_page, const char* base_page);
    // Call it after the last Add().
    Status Flush();
    // Whether the deltas take fewer pooled pages than the pages that they replace.
    bool SavesSpace() const { return blocks_.size() < entries_.size(); }

   private:
    friend class PageDeltas;

    struct Location {
      uint32_t block_index = 0;
      uint16_t offset = 0;
      uint16_t size_bytes = 0;
      uint16_t total_size_bytes = 0;  // With the page's replaced deltas, which are never freed.
    };

    PagePool& pool_;
    std::vector<PageHandle> blocks_;
    std::string open_block_;
    std::vector<std::pair<PageNumber, Location>> entries_;
  };

  // False once the page's replaced deltas take so much space that it should be kept whole.
  bool AcceptsDelta(PageNumber page_number) const;
  // Adds or replaces the deltas of the pages for which `rebase` returns true.
  void AddBatch(Batch batch, Function<bool(PageNumber)> rebase);
  // Turns the base in `page` into the old version, if there is a delta. Verifies the result.
  Status Apply(PageNumber page_number, char* page, ReadMode mode) const;
  std::set<PageNumber> ListPages() const;
  uint64_t GetSizeBytes() const;

 private:
  std::vector<PageHandle> blocks_;
  absl::btree_map<PageNumber, Batch::Location> locations_;
};

}  // namespace kintsugi::storage
