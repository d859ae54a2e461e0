#include "catalog/catalog.h"

#include <gtest/gtest.h>

#include <latch>
#include <string>
#include <thread>
#include <utility>
#include <vector>

namespace kintsugi::catalog {
namespace {

// Under ThreadSanitizer, this covers the threads that wait while another builds an index.
TEST(CatalogTest, ConcurrentFirstLookupsSeeCompleteIndexes) {
  constexpr TableId kTableCount = 5000;
  constexpr int kThreadCount = 8;
  CatalogData data;
  for (TableId id = 1; id <= kTableCount; ++id) {
    Table& table = *data.add_tables();
    table.set_id(id);
    table.set_name("table_" + std::to_string(id));
    Constraint& foreign_key = *table.add_constraints();
    foreign_key.set_id(kTableCount + id);
    foreign_key.set_referenced_table_id(1);
  }
  const Catalog catalog(std::move(data));

  std::latch start(kThreadCount);
  std::vector<std::jthread> threads;
  threads.reserve(kThreadCount);
  for (int index = 0; index < kThreadCount; ++index) {
    threads.emplace_back([&] {
      start.arrive_and_wait();
      EXPECT_EQ(catalog.GetReferencingConstraints(1).size(), kTableCount);
      EXPECT_EQ(catalog.FindConstraint(2 * kTableCount).table, catalog.FindTable(kTableCount));
    });
  }
}

}  // namespace
}  // namespace kintsugi::catalog
