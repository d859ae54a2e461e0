#include "catalog/schema_job.h"

#include <algorithm>

#include "common/status.h"

namespace kintsugi::catalog {
namespace {

std::string GetRecordTableName(uint64_t job_id) { return "record" + std::to_string(job_id); }

}  // namespace

const SchemaJob* FindJob(const CatalogData& data, uint64_t id) {
  const auto found = std::ranges::find(data.schema_jobs(), id, &SchemaJob::id);
  return found != data.schema_jobs().end() ? &*found : nullptr;
}

JobPhase GetPhase(const SchemaJob& job) {
  if (job.phase() != JOB_PHASE_UNSET) return job.phase();
  const bool has_announced_cascade =
      !job.cascading_constraint_ids().empty() && !job.is_cascade_uncommitted();
  return job.has_commit() || has_announced_cascade ? JOB_DECIDING : JOB_PREPARING;
}

DecisionRecord GetDecisionRecord(const SchemaJob& job) {
  if (job.has_decision_record()) return job.decision_record();
  DecisionRecord record;
  record.set_table_name(job.has_commit() ? GetRecordTableName(job.id())
                                         : "cascade" + std::to_string(job.id()));
  *record.mutable_shard_ids() = job.commit().shard_ids();
  return record;
}

void EditPendingCatalogs(CatalogData& data, const std::function<void(CatalogData&)>& edit) {
  for (SchemaJob& job : *data.mutable_schema_jobs()) {
    if (!job.has_commit()) continue;
    CatalogData pending;
    KINTSUGI_CHECK(pending.ParseFromString(job.commit().catalog()));
    edit(pending);
    job.mutable_commit()->set_catalog(pending.SerializeAsString());
  }
}

void AddRecordTable(ColocationId group_id, SchemaJob& job) {
  StagedObject& table = *job.add_objects();
  table.set_colocation_id(group_id);
  table.set_name(GetRecordTableName(job.id()));
  table.set_create_sql("CREATE TABLE " + table.name() + " (is_committed)");
}

std::string RenderRecordInsert(uint64_t job_id) {
  return "INSERT INTO " + GetRecordTableName(job_id) + " VALUES (1)";
}

void BeginDecision(std::span<const ShardId> shard_ids, SchemaJob& job) {
  job.set_phase(JOB_DECIDING);
  job.mutable_decision_record()->set_table_name(GetRecordTableName(job.id()));
  job.mutable_decision_record()->mutable_shard_ids()->Assign(shard_ids.begin(), shard_ids.end());
}

}  // namespace kintsugi::catalog
