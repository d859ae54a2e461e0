#include <gtest/gtest.h>

#include "coordinator/reference/rows.h"
#include "types/row.h"

namespace kintsugi::coordinator {
namespace {

constexpr TableId kTableId = 7;

std::shared_ptr<const storage::ReferenceSnapshot> MakeRows(uint64_t row_count) {
  const std::string text(1000, 'x');
  std::string values;
  types::AppendValue(types::ValueView::Text(text), &values);
  std::string change;
  for (uint64_t row_id = 1; row_id <= row_count; ++row_id) {
    storage::AppendUpsertedRow({row_id, values, kTableId}, &change);
  }
  return std::make_shared<const storage::ReferenceSnapshot>()->Apply(change);
}

TEST(ReferenceRowsTest, OnlyGrowthPastTheLimitIsRefused) {
  catalog::CatalogData data;
  catalog::Table& table = *data.add_tables();
  table.set_id(kTableId);
  table.set_kind(catalog::TABLE_REFERENCE);
  const catalog::Catalog catalog(data);
  const auto check = [&](uint64_t old_row_count, uint64_t new_row_count) {
    return CheckReferenceGrowth(catalog, *MakeRows(old_row_count), *MakeRows(new_row_count),
                                /*max_bytes=*/100'000);
  };
  EXPECT_TRUE(check(0, 50).ok());
  EXPECT_TRUE(check(50, 200).HasCode(sqlstate::kProgramLimitExceeded));
  EXPECT_TRUE(check(200, 200).ok());
  EXPECT_TRUE(check(300, 200).ok());
}

}  // namespace
}  // namespace kintsugi::coordinator
