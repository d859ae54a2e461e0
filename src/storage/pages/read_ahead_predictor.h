#pragma once

#include <array>
#include <cstddef>
#include <cstdint>

namespace kintsugi::storage {

// A set of the 64 pages around a missed page, which is bit kMissedPageBit.
using PageMask = uint64_t;
inline constexpr int kPageMaskSize = 64;
inline constexpr int kMissedPageBit = 8;
inline constexpr PageMask kMissedPageMask = PageMask{1} << kMissedPageBit;

// Returns the consecutive pages of `pages` that include the missed page.
PageMask SelectRunAroundMiss(PageMask pages);

// Learns which neighbours of a missed page are needed soon after it. It learns from the misses that
// follow, so it reads nothing ahead in a file without locality. See journal/page-reads.md.
class ReadAheadPredictor {
 public:
  // Misses with the same context are expected to be followed alike. `distance` is from the file's
  // previous page read, which is usually the parent, and so tells the level in a clustered B-tree.
  static size_t ComputeContext(int64_t distance, bool is_scan);

  // Returns the consecutive pages that are worth one read.
  PageMask ChoosePages(size_t context) const;
  // Of the `readable_pages` that the miss could have read with it, `needed_pages` were needed.
  void RecordOutcome(size_t context, PageMask readable_pages, PageMask needed_pages);

 private:
  static constexpr size_t kDistanceClassCount = 12;

  // For each context and page, a moving sum of the disk operations that reading it ahead saves.
  std::array<std::array<int32_t, kPageMaskSize>, 4 * kDistanceClassCount> gains_{};
};

}  // namespace kintsugi::storage
