#pragma once

#include <cstdint>
#include <functional>

#include "catalog/catalog.h"

// Accessors of catalog::SchemaJob. They also interpret the jobs that version 0.5 and earlier
// stored.
namespace kintsugi::catalog {

// Returns nullptr if the job has ended.
const SchemaJob* FindJob(const CatalogData& data, uint64_t id);

JobPhase GetPhase(const SchemaJob& job);
// Requires JOB_DECIDING.
DecisionRecord GetDecisionRecord(const SchemaJob& job);

// A pending commit stores a whole catalog, which replaces the published one later. So a change that
// does not wait for that commit must also make its `edit` of `data` through this function.
void EditPendingCatalogs(CatalogData& data, const std::function<void(CatalogData&)>& edit);

// Makes the group's shards have the table of the job's decision record.
void AddRecordTable(ColocationId group_id, SchemaJob& job);
// The write that adds the record.
std::string RenderRecordInsert(uint64_t job_id);
// Moves `job` to JOB_DECIDING. The first of `shard_ids` has the record in an open transaction.
void BeginDecision(std::span<const ShardId> shard_ids, SchemaJob& job);

}  // namespace kintsugi::catalog
