#include "storage/pages/read_ahead_predictor.h"

#include <algorithm>
#include <bit>
#include <cstdlib>

namespace kintsugi::storage {
namespace {

// One more operation costs a disk as much as 24 more pages in an operation.
constexpr int32_t kOperationCost = 1 << 16;
constexpr int32_t kPageCost = kOperationCost / 24;
constexpr int32_t kRememberedMissCount = 256;
// A few coincidences must not start reading ahead.
constexpr int32_t kMinGain = 4 * kOperationCost;

}  // namespace

PageMask SelectRunAroundMiss(PageMask pages) {
  pages |= kMissedPageMask;
  const int first_bit = kMissedPageBit - std::countl_one(pages << (kPageMaskSize - kMissedPageBit));
  // The carry clears the run, and no other page.
  return pages & ~(pages + (PageMask{1} << first_bit));
}

size_t ReadAheadPredictor::ComputeContext(int64_t distance, bool is_scan) {
  const size_t distance_class = std::min<size_t>(
      std::bit_width(static_cast<uint64_t>(std::abs(distance))), kDistanceClassCount - 1);
  return 4 * distance_class + (distance < 0 ? 2 : 0) + (is_scan ? 1 : 0);
}

PageMask ReadAheadPredictor::ChoosePages(size_t context) const {
  PageMask chosen_pages = kMissedPageMask;
  for (const int step : {-1, 1}) {
    PageMask pages = 0;
    int64_t gain = 0;
    int64_t best_gain = kMinGain;
    for (int bit = kMissedPageBit + step; bit >= 0 && bit < kPageMaskSize; bit += step) {
      pages |= PageMask{1} << bit;
      gain += gains_[context][bit];
      if (gain <= best_gain) continue;
      best_gain = gain;
      chosen_pages |= pages;
    }
  }
  return chosen_pages;
}

void ReadAheadPredictor::RecordOutcome(size_t context, PageMask readable_pages,
                                       PageMask needed_pages) {
  for (int bit = 0; bit < kPageMaskSize; ++bit) {
    int32_t& gain = gains_[context][bit];
    gain -= gain / kRememberedMissCount;
    if ((readable_pages >> bit & 1) == 0) continue;
    gain += ((needed_pages >> bit & 1) != 0 ? kOperationCost : 0) - kPageCost;
  }
}

}  // namespace kintsugi::storage
