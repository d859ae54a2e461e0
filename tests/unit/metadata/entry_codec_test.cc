#include "metadata/entry_codec.h"

#include <gtest/gtest.h>

namespace kintsugi::metadata {
namespace {

std::string SerializeProposals(int proposal_count) {
  CommandBatch batch;
  WorkerEvent& event = *batch.add_commands()->mutable_worker_event();
  for (int index = 0; index < proposal_count; ++index) {
    rpc::ShardProposal& proposal = *event.add_proposals();
    proposal.set_shard_id(index * 37);
    proposal.set_reason("its worker is suspected");
  }
  return batch.SerializeAsString();
}

TEST(EntryCodecTest, ParsesBothForms) {
  const std::string data = SerializeProposals(1000);
  const std::string compressed = CompressEntry(data);
  EXPECT_LT(compressed.size(), data.size() / 4);
  for (const std::string& entry : {data, compressed}) {
    CommandBatch batch;
    ASSERT_TRUE(ParseEntry(entry, &batch));
    EXPECT_EQ(batch.SerializeAsString(), data);
    EXPECT_EQ(GetUncompressedEntrySize(entry), data.size());
  }
}

TEST(EntryCodecTest, KeepsAnEntryThatWouldGrow) {
  EXPECT_EQ(CompressEntry(SerializeProposals(1)), SerializeProposals(1));
}

TEST(EntryCodecTest, RefusesATruncatedFrame) {
  const std::string compressed = CompressEntry(SerializeProposals(1000));
  for (const size_t size_bytes : {size_t{1}, size_t{3}, compressed.size() - 1}) {
    CommandBatch batch;
    EXPECT_FALSE(ParseEntry(compressed.substr(0, size_bytes), &batch));
  }
}

}  // namespace
}  // namespace kintsugi::metadata
