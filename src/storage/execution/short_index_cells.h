#pragma once

#include "storage/pages/page_checksum.h"

// Corrects a fault of SQLite 3.40 in B-trees whose records have one column. The cell of the key 0
// or 1 has 3 bytes, and a leaf pads it to 4. When a deletion moves it to an interior page, SQLite
// allocates the padding there too, but does not count it as a fragment. A later change of that page
// then fails with SQLITE_CORRUPT.
//
// The linker redirects two of SQLite's internal calls to the .cc file, which gives such a cell a
// real fourth byte just before it moves. That covers every B-tree, temporary ones included.
namespace kintsugi::storage {

// Corrects the fragment count of an interior page that the fault has already damaged, and changes
// no other page. Call it for each page that SQLite gets from a file of `page_count` pages.
// From 128 GiB on it may leave such a page, which is then corrected when SQLite changes it.
void RepairFragmentCount(char* page, PageNumber page_count);

}  // namespace kintsugi::storage
