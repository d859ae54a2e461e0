#include "storage/pages/compaction.h"

#include <array>
#include <vector>

#include "common/probe.h"
#include "common/work_meter.h"
#include "storage/pages/btree_page.h"
#include "storage/pages/database_header.h"

namespace kintsugi::storage {
namespace {

using Page = std::array<char, kPageSize>;

// SQLite's limit on the depth of a tree.
constexpr int kMaxTreeDepth = 20;
constexpr int kUnknownDepth = -1;
constexpr uint64_t kWorkPerPage = 150;
// A freelist trunk holds the next trunk, a count, and that many free pages. SQLite leaves the last
// six slots unused.
constexpr uint32_t kMaxTrunkLeafCount = (kPageSize - kPageChecksumSize) / sizeof(PageNumber) - 8;

uint32_t LoadSlot(const Page& page, size_t index) {
  return absl::big_endian::Load32(&page[index * sizeof(PageNumber)]);
}

void StoreSlot(Page& page, size_t index, uint32_t value) {
  absl::big_endian::Store32(&page[index * sizeof(PageNumber)], value);
}

class Compaction {
 public:
  Compaction(PageWriter& writer, bool scans_leaves)
      : writer_(writer),
        scans_leaves_(scans_leaves),
        old_page_count_(writer.GetPageCount()),
        new_page_count_(old_page_count_),
        is_free_(old_page_count_ + 1) {}

  Result<CompactionOutcome> Run(uint64_t max_move_count) {
    RETURN_IF_ERROR(ReadFreelist());
    ChooseDestinations(max_move_count);
    if (new_page_count_ == old_page_count_) return CompactionOutcome::kSkipped;
    if (pending_move_count_ != 0) RETURN_IF_ERROR(MoveTree(1));
    if (pending_move_count_ != 0) return CompactionOutcome::kSkipped;
    writer_.Truncate(new_page_count_);
    return WriteFreelist();
  }

 private:
  struct Tree {
    bool is_schema;
    int leaf_depth = kUnknownDepth;
  };

  // Each page has one reference, so this also ends any cycle.
  Status MarkReferenced(PageNumber page_number) {
    if (page_number == 0 || page_number > old_page_count_ || is_referenced_[page_number]) {
      return MakeError(sqlstate::kDataCorrupted, "invalid or repeated reference to page {} of {}",
                       page_number, old_page_count_);
    }
    is_referenced_[page_number] = true;
    return {};
  }

  Status ReadPage(PageNumber page_number, Page& page) {
    RETURN_IF_ERROR(AdmitWork(kWorkPerPage));
    return writer_.ReadPage(page_number, page.data(), ReadMode::kCached);
  }

  Status ReadFreelist() {
    Page page;
    RETURN_IF_ERROR(ReadPage(1, page));
    for (PageNumber trunk = GetHeaderField(page.data(), HeaderField::kFirstFreelistTrunk);
         trunk != 0; trunk = LoadSlot(page, 0)) {
      RETURN_IF_ERROR(MarkReferenced(trunk));
      RETURN_IF_ERROR(ReadPage(trunk, page));
      const uint32_t leaf_count = LoadSlot(page, 1);
      if (leaf_count > kMaxTrunkLeafCount) {
        return MakeError(sqlstate::kDataCorrupted, "freelist trunk {} is malformed", trunk);
      }
      for (uint32_t index = 0; index < leaf_count; ++index) {
        RETURN_IF_ERROR(MarkReferenced(LoadSlot(page, 2 + index)));
      }
    }
    is_free_ = is_referenced_;
    return {};
  }

  void ChooseDestinations(uint64_t max_move_count) {
    std::vector<PageNumber> free_page_numbers;
    for (PageNumber candidate = 2; new_page_count_ >= candidate; --new_page_count_) {
      if (!IsInUse(new_page_count_)) continue;
      while (candidate < new_page_count_ && !is_free_[candidate]) ++candidate;
      if (candidate == new_page_count_ || free_page_numbers.size() == max_move_count) break;
      free_page_numbers.push_back(candidate++);
    }
    pending_move_count_ = free_page_numbers.size();
    // The pages keep their order, so that scans stay sequential.
    destinations_.resize(old_page_count_ - new_page_count_);
    auto next_free = free_page_numbers.begin();
    for (size_t index = 0; index < destinations_.size(); ++index) {
      if (!IsInUse(new_page_count_ + 1 + index)) continue;
      destinations_[index] = *next_free++;
      is_free_[destinations_[index]] = false;
    }
  }

  bool IsInUse(PageNumber page_number) const {
    return !is_free_[page_number] && page_number != kLockBytePageNumber;
  }

  PageNumber GetDestination(PageNumber page_number) const {
    return page_number <= new_page_count_ ? page_number
                                          : destinations_[page_number - new_page_count_ - 1];
  }

  // Returns whether the reference has changed.
  bool Redirect(const PageReference& reference, Page& page) const {
    const PageNumber page_number = reference.Load(page.data());
    reference.Store(page.data(), GetDestination(page_number));
    return page_number > new_page_count_;
  }

  Status WriteIfNeeded(PageNumber page_number, const Page& page, bool has_changed) {
    if (page_number > new_page_count_) {
      --pending_move_count_;
    } else if (!has_changed) {
      return {};
    }
    return writer_.WritePage(GetDestination(page_number), page.data());
  }

  Status MoveTree(PageNumber root_page_number) {
    Tree tree{.is_schema = root_page_number == 1};
    return MoveSubtree(root_page_number, tree, 0);
  }

  Status MoveSubtree(PageNumber page_number, Tree& tree, int depth) {
    RETURN_IF_ERROR(MarkReferenced(page_number));
    if (depth > kMaxTreeDepth) {
      return MakeError(sqlstate::kDataCorrupted, "page {} is {} levels deep", page_number, depth);
    }
    const bool stays = page_number <= new_page_count_;
    if (stays && depth == tree.leaf_depth && !tree.is_schema && !scans_leaves_) return {};
    Page page;
    RETURN_IF_ERROR(ReadPage(page_number, page));
    if (IsLeafPage(page_number, page.data())) tree.leaf_depth = depth;
    ASSIGN_OR_RETURN(const std::vector<PageReference> references,
                     ListPageReferences(page_number, page.data(), tree.is_schema));
    bool has_changed = false;
    for (const PageReference& reference : references) {
      const PageNumber target = reference.Load(page.data());
      if (reference.kind == PageReference::Kind::kChild) {
        RETURN_IF_ERROR(MoveSubtree(target, tree, depth + 1));
      } else if (reference.kind == PageReference::Kind::kRoot) {
        RETURN_IF_ERROR(MoveTree(target));
      } else {
        RETURN_IF_ERROR(MoveOverflowChain(target));
      }
      has_changed |= Redirect(reference, page);
    }
    return WriteIfNeeded(page_number, page, has_changed);
  }

  Status MoveOverflowChain(PageNumber page_number) {
    constexpr PageReference kNextPage{PageReference::Kind::kOverflow, 0};
    Page page;
    while (page_number != 0) {
      RETURN_IF_ERROR(MarkReferenced(page_number));
      RETURN_IF_ERROR(ReadPage(page_number, page));
      const PageNumber next_page_number = kNextPage.Load(page.data());
      const bool has_changed = next_page_number <= old_page_count_ && Redirect(kNextPage, page);
      RETURN_IF_ERROR(WriteIfNeeded(page_number, page, has_changed));
      page_number = next_page_number;
    }
    return {};
  }

  Result<CompactionOutcome> WriteFreelist() {
    Page page;
    RETURN_IF_ERROR(ReadPage(1, page));
    SetHeaderField(page.data(), HeaderField::kPageCount, new_page_count_);
    SetHeaderField(page.data(), HeaderField::kFirstFreelistTrunk, 0);
    SetHeaderField(page.data(), HeaderField::kFreePageCount, 0);
    RETURN_IF_ERROR(writer_.WritePage(1, page.data()));
    is_free_.resize(new_page_count_ + 1);
    ASSIGN_OR_RETURN(const uint32_t free_page_count, AddFreePages(writer_, is_free_));
    return free_page_count == 0 ? CompactionOutcome::kComplete : CompactionOutcome::kPartial;
  }

  PageWriter& writer_;
  const bool scans_leaves_;
  const PageNumber old_page_count_;
  PageNumber new_page_count_;
  // These two are indexed by page number.
  std::vector<bool> is_free_;
  std::vector<bool> is_referenced_ = is_free_;
  // For each page after new_page_count_, its new number, or zero if it is not in use.
  std::vector<PageNumber> destinations_;
  uint64_t pending_move_count_ = 0;
};

}  // namespace

Result<uint32_t> AddFreePages(PageWriter& writer, const std::vector<bool>& is_free) {
  Page header;
  RETURN_IF_ERROR(writer.ReadPage(1, header.data(), ReadMode::kCached));
  PageNumber first_trunk = GetHeaderField(header.data(), HeaderField::kFirstFreelistTrunk);
  uint32_t added_count = 0;
  for (PageNumber page_number = is_free.size() - 1; page_number > 1;) {
    const PageNumber trunk = page_number--;
    if (!is_free[trunk]) continue;
    Page page{};
    uint32_t leaf_count = 0;
    for (; page_number > 1 && leaf_count < kMaxTrunkLeafCount; --page_number) {
      if (is_free[page_number]) StoreSlot(page, 2 + leaf_count++, page_number);
    }
    StoreSlot(page, 0, std::exchange(first_trunk, trunk));
    StoreSlot(page, 1, leaf_count);
    RETURN_IF_ERROR(writer.WritePage(trunk, page.data()));
    added_count += 1 + leaf_count;
  }
  SetHeaderField(header.data(), HeaderField::kFirstFreelistTrunk, first_trunk);
  SetHeaderField(header.data(), HeaderField::kFreePageCount,
                 GetHeaderField(header.data(), HeaderField::kFreePageCount) + added_count);
  RETURN_IF_ERROR(writer.WritePage(1, header.data()));
  return added_count;
}

Result<CompactionOutcome> CompactPages(PageWriter& writer, uint64_t max_move_count,
                                       bool may_scan_leaves) {
  KINTSUGI_PROBE("storage.compaction");
  for (const bool scans_leaves : {false, true}) {
    if (scans_leaves && !may_scan_leaves) break;
    ASSIGN_OR_RETURN(const CompactionOutcome outcome,
                     Compaction(writer, scans_leaves).Run(max_move_count));
    if (outcome != CompactionOutcome::kSkipped) return outcome;
    writer.Rollback();
  }
  return CompactionOutcome::kSkipped;
}

}  // namespace kintsugi::storage
