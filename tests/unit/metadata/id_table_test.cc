#include "metadata/id_table.h"

#include <gtest/gtest.h>

#include <array>
#include <map>
#include <random>
#include <utility>
#include <vector>

namespace kintsugi::metadata {
namespace {

struct Value {
  uint64_t id = 0;
  int version = 0;
  std::array<char, 160> padding{};  // As large as a Shard.
};
using Versions = std::map<uint64_t, int>;

Versions ListVersions(const IdTable<Value>& table) {
  Versions versions;
  table.Visit([&](const Value& value) {
    EXPECT_EQ(table.Find(value.id), &value);
    versions[value.id] = value.version;
  });
  EXPECT_EQ(table.size(), versions.size());
  return versions;
}

TEST(IdTableTest, CopiesKeepTheirValuesThroughLaterEditsAndErasures) {
  std::mt19937 random(1);
  IdTable<Value> table;
  Versions expected;
  std::vector<std::pair<IdTable<Value>, Versions>> copies;
  for (int version = 1; version <= 5000; ++version) {
    // The range moves, so that chunks are created and erased at both ends.
    const uint64_t id = 1000 + version / 10 + random() % 300;
    if (random() % 3 == 0) {
      const uint64_t erased_id =
          random() % 2 == 0 || expected.empty() ? id : expected.begin()->first;
      table.Erase(erased_id);
      expected.erase(erased_id);
      EXPECT_EQ(table.Find(erased_id), nullptr);
    } else {
      table.Edit(id) = {id, expected[id] = version};
    }
    if (random() % 50 == 0) copies.emplace_back(table, expected);
  }
  EXPECT_EQ(ListVersions(table), expected);
  for (const auto& [copy, versions] : copies) EXPECT_EQ(ListVersions(copy), versions);
}

TEST(IdTableTest, EditAfterACopyDuplicatesFewOtherValues) {
  IdTable<Value> table;
  for (uint64_t id = 0; id < 1000; ++id) table.Edit(id).id = id;
  const IdTable<Value> copy(table);
  table.Edit(500).version = 1;
  int duplicate_count = 0;
  table.Visit([&](const Value& value) { duplicate_count += copy.Find(value.id) != &value; });
  EXPECT_GE(duplicate_count, 1);
  EXPECT_LE(duplicate_count, 8);
}

}  // namespace
}  // namespace kintsugi::metadata
