#pragma once

#include <memory>
#include <set>

#include "common/status.h"
#include "storage/pages/page_store.h"

// Replaces the unreadable pages of a shard file whose content can be derived from its other pages.
// The functions block, and read the whole file. Private to src/storage.
namespace kintsugi::storage {

// Whether the page passes a read and its checksum, from a cache and from the disk.
bool IsPageReadable(PageSnapshot& snapshot, PageNumber page_number);
// Returns the pages that fail a read from the disk, or a checksum.
std::set<PageNumber> ListUnreadablePages(PageSnapshot& snapshot);
// Fails if a page of a table or of the schema can be read neither from the disk nor from a cache.
Status CheckTablePages(const std::shared_ptr<PagePool>& pool,
                       const std::shared_ptr<PageSnapshot>& snapshot);

// Commits a new version of each page in `page_numbers`, and keeps all rows and the state. It copies
// a page that a cache still holds, rebuilds each index that owns one of the others, and frees all
// pages outside the schema's trees, including dropped trees. It fails, and changes nothing, if a
// table owns one. Requires that `store` has no other writer.
Status ReplaceUnreadablePages(const std::shared_ptr<PagePool>& pool,
                              const std::shared_ptr<PageStore>& store,
                              const std::set<PageNumber>& page_numbers);

}  // namespace kintsugi::storage
