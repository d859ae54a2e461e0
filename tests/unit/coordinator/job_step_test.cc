#include "coordinator/schema/job_step.h"

#include <gmock/gmock.h>

#include "catalog/schema_job.h"

namespace kintsugi::coordinator {
namespace {

using enum JobAction;
using enum JobProgress;

TEST(JobStepTest, ShardsCommitOnlyInAPhaseThatRecoveryDoesNotRollBack) {
  catalog::SchemaJob job;
  job.set_phase(catalog::JOB_PREPARING);
  job.add_cascading_constraint_ids(7);
  EXPECT_EQ(Step(&job, kPreparedWithRecord), kAnnounce);
  EXPECT_EQ(Step(&job, kOutcomeUnknown), kRollBack);
  EXPECT_NE(Step(nullptr, kPreparedWithRecord), kCommitShards);

  catalog::BeginDecision(std::vector<ShardId>{3, 4}, job);
  EXPECT_EQ(Step(&job, kPreparedWithRecord), kCommitShards);
  EXPECT_EQ(Step(&job, kOutcomeUnknown), kReadRecord);
  EXPECT_EQ(Step(&job, kRecordFound), kAwaitParticipants);
  EXPECT_EQ(Step(&job, kCommitted), kPublishStoredResult);
  EXPECT_EQ(Step(&job, kAborted), kRollBack);
}

TEST(JobStepTest, RecoversACascadeOfVersion05) {
  catalog::SchemaJob job;
  job.set_id(12);
  job.add_cascading_constraint_ids(7);
  job.set_is_cascade_uncommitted(true);
  EXPECT_EQ(Step(&job, kOutcomeUnknown), kRollBack);
  job.clear_is_cascade_uncommitted();
  EXPECT_EQ(Step(&job, kOutcomeUnknown), kReadRecord);
  EXPECT_EQ(catalog::GetDecisionRecord(job).table_name(), "cascade12");
}

TEST(JobStepTest, RecoversAMigrationOfVersion05) {
  catalog::SchemaJob job;
  job.set_id(12);
  EXPECT_EQ(Step(&job, kOutcomeUnknown), kRollBack);
  job.mutable_commit()->add_shard_ids(3);
  EXPECT_EQ(Step(&job, kOutcomeUnknown), kReadRecord);
  const catalog::DecisionRecord record = catalog::GetDecisionRecord(job);
  EXPECT_EQ(record.table_name(), "record12");
  EXPECT_THAT(record.shard_ids(), testing::ElementsAre(3));
}

}  // namespace
}  // namespace kintsugi::coordinator
