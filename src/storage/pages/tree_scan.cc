#include "storage/pages/tree_scan.h"

#include <absl/base/internal/endian.h>

#include <algorithm>

#include "storage/pages/btree_page.h"

namespace kintsugi::storage {

TreeScan::TreeScan(std::vector<PageNumber> root_page_numbers)
    : root_page_numbers_(std::move(root_page_numbers)) {
  for (const PageNumber number : root_page_numbers_) {
    pending_pages_.push_back({number, /*is_overflow=*/false});
  }
}

Status TreeScan::ReadNextPages(PageSource& source, uint64_t max_page_count) {
  const PageNumber page_count = source.GetPageCount();
  is_found_.resize(size_t{page_count} + 1);
  char page[kPageSize];
  for (; max_page_count > 0 && !is_complete(); --max_page_count) {
    const auto [number, is_overflow] = pending_pages_.back();
    pending_pages_.pop_back();
    const PageNumber min_number = root_page_numbers_.front() == 1 ? 1 : 2;
    if (number < min_number || number > page_count || is_found_[number]) {
      return MakeError(sqlstate::kDataCorrupted, "invalid or repeated reference to page {} of {}",
                       number, page_count);
    }
    is_found_[number] = true;
    RETURN_IF_ERROR(source.ReadPage(number, page, ReadMode::kScan));
    if (is_overflow) {
      const PageNumber next_number = absl::big_endian::Load32(page);
      if (next_number != 0) pending_pages_.push_back({next_number, /*is_overflow=*/true});
      continue;
    }
    ASSIGN_OR_RETURN(const std::vector<PageReference> references,
                     ListPageReferences(number, page, /*is_schema=*/false));
    for (const PageReference& reference : references) {
      pending_pages_.push_back(
          {reference.Load(page), reference.kind == PageReference::Kind::kOverflow});
    }
    // Ascending reads profit from read-ahead.
    std::ranges::sort(pending_pages_.end() - std::ssize(references), pending_pages_.end(),
                      std::ranges::greater(), &PendingPage::number);
  }
  return {};
}

}  // namespace kintsugi::storage
