#include "replication/entry_fragments.h"

#include <gtest/gtest.h>

#include <random>

namespace kintsugi::replication {
namespace {

struct Assembly {
  std::string bytes;
  std::vector<bool> compression_flags;
};

Assembly SplitAndAssemble(const rpc::LogEntry& entry, const PooledStatements* tail) {
  Assembly assembly;
  for (EntrySplitter splitter(entry, tail); splitter.has_more();) {
    rpc::LogEntry fragment;
    EXPECT_TRUE(fragment.ParseFromString(*splitter.TakeFragment()));
    assembly.compression_flags.push_back(fragment.is_fragment_compressed());
    EXPECT_TRUE(DecompressFragment(fragment).ok());
    assembly.bytes += fragment.fragment();
  }
  return assembly;
}

std::shared_ptr<storage::PagePool> MakePool() {
  return std::make_shared<storage::PagePool>(nullptr, "", 0);
}

Result<rpc::LogEntry> ParseInPool(std::string_view bytes) {
  storage::PooledBuffer buffer(MakePool());
  RETURN_IF_ERROR(buffer.Append(bytes));
  rpc::LogEntry entry;
  ASSIGN_OR_RETURN(const StatementList statements, ParseAssembledEntry(std::move(buffer), entry));
  EXPECT_TRUE(GetStatements(entry).empty());
  RETURN_IF_ERROR(statements.VisitAll([&](const rpc::LoggedStatement& statement) {
    *GetStatements(entry).Add() = statement;
    return Status();
  }));
  return entry;
}

TEST(EntryFragmentsTest, CompressibleAndRandomPartsRebuildTheEntry) {
  std::mt19937 random(1);
  std::string parameters(kFragmentSizeBytes / 2, 'x');
  while (parameters.size() < 3 * kFragmentSizeBytes) parameters += static_cast<char>(random());
  rpc::LogEntry entry;
  entry.add_statements()->mutable_statement()->set_parameters(parameters);

  const Assembly assembly = SplitAndAssemble(entry, nullptr);
  EXPECT_EQ(assembly.compression_flags, std::vector<bool>({true, false, false, false}));
  EXPECT_EQ(assembly.bytes, entry.SerializeAsString());
}

TEST(EntryFragmentsTest, PooledStatementsFollowTheEntrysOwn) {
  for (const bool is_prepared : {false, true}) {
    rpc::LogEntry entry;
    entry.set_sequence(7);
    if (is_prepared) entry.mutable_prepared()->add_key_hashes(9);
    rpc::LogEntry expected_entry = entry;
    StatementList statements;
    for (const size_t size_bytes : {0, 100, 300'000, 0, 4096, 600'000, 5000}) {
      rpc::LoggedStatement& logged = *GetStatements(expected_entry).Add();
      if (size_bytes != 0)
        logged.mutable_statement()->set_sql(std::string(size_bytes, 'a' + size_bytes % 26));
      ASSERT_TRUE(statements.Add(logged, MakePool()).ok());
      ASSERT_TRUE(statements.Truncate(statements.size() - 1).ok());
      ASSERT_TRUE(statements.Add(logged, MakePool()).ok());
    }
    statements.SwapHead(GetStatements(entry));
    ASSERT_EQ(GetStatements(entry).size(), 2);

    const std::string bytes = SplitAndAssemble(entry, statements.tail()).bytes;
    const std::string expected_bytes = expected_entry.SerializeAsString();
    ASSERT_TRUE(entry.ParseFromString(bytes));
    EXPECT_TRUE(entry.SerializeAsString() == expected_bytes);
    EXPECT_TRUE(ParseInPool(bytes)->SerializeAsString() == expected_bytes);
    EXPECT_TRUE(ParseInPool(expected_bytes)->SerializeAsString() == expected_bytes);
    EXPECT_TRUE(
        ParseInPool(bytes.substr(0, bytes.size() - 1)).status().HasCode(sqlstate::kDataCorrupted));
  }
}

TEST(EntryFragmentsTest, MalformedFragmentIsRefused) {
  rpc::LogEntry fragment;
  fragment.set_fragment("not a Zstandard frame");
  fragment.set_is_fragment_compressed(true);
  EXPECT_TRUE(DecompressFragment(fragment).HasCode(sqlstate::kDataCorrupted));
}

}  // namespace
}  // namespace kintsugi::replication
