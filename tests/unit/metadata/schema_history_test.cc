#include "metadata/schema_history.h"

#include <gmock/gmock.h>

namespace kintsugi::metadata {
namespace {

using testing::ElementsAre;

TEST(SchemaHistoryTest, RemovesTheDefinitionOfALongDroppedTrigger) {
  SchemaHistory history;
  const auto append = [&history](const std::vector<std::string>& statements) {
    rpc::SchemaChange change;
    for (const std::string& sql : statements) change.add_statements(sql);
    AppendToHistory(std::move(change), history);
  };
  append({"CREATE TRIGGER ab v1", "CREATE TRIGGER a v1"});
  append({"DROP TRIGGER a", "CREATE TRIGGER a v2"});
  for (size_t count = 1; count < kUncompactedVersionCount; ++count) append({});
  EXPECT_EQ(history[0]->statements_size(), 2);

  append({"DROP TRIGGER a"});
  EXPECT_THAT(history[0]->statements(), ElementsAre("CREATE TRIGGER ab v1"));
  EXPECT_EQ(history[0]->min_final_version(), 2);
  EXPECT_THAT(history[1]->statements(),
              ElementsAre("DROP TRIGGER IF EXISTS a", "CREATE TRIGGER a v2"));
  EXPECT_EQ(history[1]->min_final_version(), 0);
}

}  // namespace
}  // namespace kintsugi::metadata
