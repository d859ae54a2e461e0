#include "replication/entry_fragments.h"

#include <gtest/gtest.h>

#include <random>

namespace kintsugi::replication {
namespace {

TEST(EntryFragmentsTest, CompressibleAndRandomPartsRebuildTheEntry) {
  std::mt19937 random(1);
  std::string parameters(kFragmentSizeBytes / 2, 'x');
  while (parameters.size() < 3 * kFragmentSizeBytes) parameters += static_cast<char>(random());
  rpc::LogEntry entry;
  entry.add_statements()->mutable_statement()->set_parameters(parameters);

  std::string rebuilt_bytes;
  std::vector<bool> compression_flags;
  for (const std::string& bytes : SplitIntoFragments(entry)) {
    rpc::LogEntry fragment;
    ASSERT_TRUE(fragment.ParseFromString(bytes));
    compression_flags.push_back(fragment.is_fragment_compressed());
    ASSERT_TRUE(DecompressFragment(fragment).ok());
    rebuilt_bytes += fragment.fragment();
  }
  EXPECT_EQ(compression_flags, std::vector<bool>({true, false, false, false}));
  EXPECT_EQ(rebuilt_bytes, entry.SerializeAsString());
}

TEST(EntryFragmentsTest, MalformedFragmentIsRefused) {
  rpc::LogEntry fragment;
  fragment.set_fragment("not a Zstandard frame");
  fragment.set_is_fragment_compressed(true);
  EXPECT_TRUE(DecompressFragment(fragment).HasCode(sqlstate::kDataCorrupted));
}

}  // namespace
}  // namespace kintsugi::replication
