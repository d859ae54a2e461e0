// The functions that restore a cluster or one shard from a backup.
#include <absl/cleanup/cleanup.h>
#include <absl/strings/str_join.h>

#include <optional>

#include "backup/dependent_tables.h"
#include "backup/metadata_history.h"
#include "backup/progress.h"
#include "backup/restore_pinner.h"
#include "common/log.h"
#include "common/shrinkable_limit.h"
#include "coordinator/admin/archive_access.h"
#include "coordinator/admin/global_indexes.h"
#include "coordinator/execution/shard_requests.h"
#include "coordinator/schema/schema_service.h"
#include "metadata/cluster_content.h"
#include "metadata/generation.h"
#include "metadata/placement.h"
#include "metadata/shard_map_codec.h"
#include "metadata/state_machine.h"
#include "types/context.h"

namespace kintsugi::coordinator::admin {
namespace {

namespace oid = types::oid;

constexpr int64_t kPollIntervalUs = 100 * kMicrosecondsPerMillisecond;
// The pin of a call whose coordinator dies. By then the backup::RestorePinner has its own, and it
// removes both when the restore has finished.
constexpr int64_t kPinDurationUs = 3600 * kMicrosecondsPerSecond;
// A restore outlives its call, whose hold then lasts until the RestorePinner has one.
constexpr int64_t kHoldHandoverDelayUs = 10 * kMicrosecondsPerSecond;
constexpr int64_t kResolutionTimeoutUs = 120 * kMicrosecondsPerSecond;
const ShrinkableLimit<size_t> kRestorePartSizeBytes("backup.restore_part_size_bytes", 4 << 20,
                                                    4096);

// Fails with the first error of a worker, which goes on trying.
Task<Status> WaitUntilRestored(AdminCall& call) {
  while (true) {
    const backup::ShardProgress progress = backup::CombineReports(*call.context.snapshot());
    if (progress.restoring_shard_count == 0) {
      metadata::Command command;
      command.mutable_restore_completion();
      CO_RETURN_IF_ERROR(co_await CommitCommand(call, std::move(command)));
      // A worker may have failed before that command.
      if (backup::CombineReports(*call.context.snapshot()).restoring_shard_count == 0) {
        co_return Status();
      }
    }
    if (!progress.restore_error.empty()) {
      co_return MakeError(sqlstate::kDataCorrupted, "the restore is failing on {}",
                          progress.restore_error);
    }
    CO_RETURN_IF_ERROR(co_await WaitForInterval(call, kPollIntervalUs));
  }
}

struct PreparedRestore {
  metadata::Command command;
  int64_t time_us = 0;               // The result has every write that was acknowledged before.
  metadata::ClusterContent content;  // As of that time, without the reference rows.
  std::string serialized_content;    // With them, for the restore of a cluster.
  std::string clock_warning;
};

// The new cluster's administrator replaces the backup's, and must not take another role's name.
Status ReplaceAdmin(const catalog::Role& admin, catalog::CatalogData& restored) {
  for (catalog::Role& role : *restored.mutable_roles()) {
    if (role.id() == admin.id()) {
      const catalog::Role archived = std::exchange(role, admin);
      *role.mutable_member_of_role_ids() = archived.member_of_role_ids();
    } else if (role.name() == admin.name()) {
      return MakeError(sqlstate::kDuplicateObject,
                       "the backup has a role \"{}\", which is also this cluster's admin_user: "
                       "restore into a cluster with another admin_user",
                       admin.name());
    }
  }
  return {};
}

// The cluster of the backup may still be using the slots.
void DetachSubscriptions(catalog::CatalogData& restored) {
  for (catalog::Subscription& subscription : *restored.mutable_subscriptions()) {
    subscription.set_is_enabled(false);
    subscription.set_may_share_slot(true);
  }
}

Status AdaptCatalogs(const catalog::Role& admin, catalog::CatalogData& restored) {
  RETURN_IF_ERROR(ReplaceAdmin(admin, restored));
  DetachSubscriptions(restored);
  // A pending commit has a catalog of its own, which it publishes after the restore.
  for (catalog::SchemaJob& job : *restored.mutable_schema_jobs()) {
    if (!job.has_commit()) continue;
    catalog::CatalogData data;
    KINTSUGI_CHECK(data.ParseFromString(job.commit().catalog()));
    RETURN_IF_ERROR(AdaptCatalogs(admin, data));
    job.mutable_commit()->set_catalog(data.SerializeAsString());
  }
  return {};
}

// The restored initial database takes the name `initial_name`.
Status CheckDatabaseNames(const catalog::CatalogData& restored, const std::string& initial_name) {
  if (std::ranges::count(restored.databases(), initial_name, &catalog::Database::name) > 0) {
    return MakeError(sqlstate::kDuplicateDatabase,
                     "the backup has a database \"{}\", which is also this cluster's "
                     "database_name: restore into a cluster with another database_name",
                     initial_name);
  }
  for (const catalog::SchemaJob& job : restored.schema_jobs()) {
    catalog::CatalogData pending;
    if (pending.ParseFromString(job.commit().catalog()))
      RETURN_IF_ERROR(CheckDatabaseNames(pending, initial_name));
  }
  return {};
}

// Blocking.
Result<PreparedRestore> PrepareClusterRestore(const backup::Archive& archive,
                                              std::optional<int64_t> time_us,
                                              bool allows_incomplete_shards,
                                              const catalog::Role& admin) {
  ASSIGN_OR_RETURN(const auto history, backup::MetadataHistory::Load(archive));
  ASSIGN_OR_RETURN(backup::RestorePoint point,
                   history.FindRestorePoint(time_us, allows_incomplete_shards));
  RETURN_IF_ERROR(AdaptCatalogs(admin, *point.content.mutable_catalog()));
  PreparedRestore prepared{.time_us = point.time_us, .clock_warning = point.clock_warning};
  // The restore's own command invalidates these indexes, because the call may end right after it.
  for (const metadata::ClusterContent::Group& group : point.content.groups()) {
    const auto shard_ids = metadata::DecodeShardMap(group, group.shard_count()).ListShardIds();
    const auto is_in_group = [&](ShardId id) { return std::ranges::count(shard_ids, id) != 0; };
    if (std::ranges::any_of(point.cut.incomplete_shard_ids(), is_in_group)) {
      MarkGlobalIndexesInvalid(group.id(), point.content.mutable_catalog());
    }
  }
  prepared.serialized_content = point.content.SerializeAsString();
  prepared.content = std::move(point.content);
  prepared.content.clear_references();
  metadata::ClusterRestore& restore = *prepared.command.mutable_cluster_restore();
  restore.mutable_order()->set_directory(archive.directory());
  restore.mutable_order()->set_cluster_id(archive.cluster_id());
  *restore.mutable_order()->mutable_cut() = std::move(point.cut);
  return prepared;
}

// Until a restored schema change or reference write has ended, a read can see its effect on the
// shards without the one on the metadata.
Task<Status> WaitUntilJobsResolved(AdminCall& call, const catalog::CatalogData& restored) {
  const int64_t deadline_us = call.context.loop().GetMonotonicTimeUs() + kResolutionTimeoutUs;
  for (const catalog::SchemaJob& job : restored.schema_jobs()) {
    while (catalog::FindJob(call.context.snapshot()->catalog->data(), job.id()) != nullptr) {
      if (call.context.loop().GetMonotonicTimeUs() >= deadline_us) {
        co_return MakeError(sqlstate::kObjectNotInPrerequisiteState,
                            "all shards are restored, but a schema change or reference write that "
                            "was in progress has not ended yet: see the coordinators' logs");
      }
      CO_RETURN_IF_ERROR(co_await WaitForInterval(call, kPollIntervalUs));
    }
  }
  co_return co_await WaitUntilVisibleEverywhere(call);
}

// The content has all reference rows, and may exceed the size of one command.
Task<Status> UploadContent(AdminCall& call, uint64_t upload_id, std::string_view content) {
  for (uint32_t index = 0; !content.empty(); ++index) {
    CO_RETURN_IF_ERROR(GetCancellationStatus(call.cancellation));
    metadata::Command command;
    metadata::RestorePart& part = *command.mutable_restore_part();
    part.set_upload_id(upload_id);
    part.set_index(index);
    part.set_data(std::string(content.substr(0, kRestorePartSizeBytes)));
    content.remove_prefix(part.data().size());
    CO_RETURN_IF_ERROR(co_await CommitCommand(call, std::move(command)));
  }
  co_return Status();
}

Task<> ReleaseHold(EventLoop& loop, std::shared_ptr<backup::ArchiveHold> hold, int64_t delay_us) {
  co_await Sleep(loop, delay_us);
  hold->Release();
}

// Each risk has its own confirmation. The error names all that lack it.
Task<Status> CheckConfirmations(backup::ArchiveHold& hold, std::string clock_warning,
                                bool accepts_clocks, bool accepts_retention) {
  if (accepts_clocks) clock_warning.clear();
  std::string risk;
  if (!accepts_retention) {
    CO_ASSIGN_OR_RETURN(risk, co_await hold.DescribeRetentionRisk());
  }
  if (!clock_warning.empty()) {
    co_return MakeError(sqlstate::kInvalidParameterValue, "{}{}{}", clock_warning,
                        risk.empty() ? "" : ". Also, ", risk);
  }
  if (!risk.empty()) co_return MakeError(sqlstate::kObjectNotInPrerequisiteState, "{}", risk);
  co_return Status();
}

Task<Result<RowBatch>> RestoreCluster(AdminCall call) {
  CO_ASSIGN_OR_RETURN(const std::string directory, ParseDirectory(call.arguments[0]));
  CO_RETURN_IF_ERROR(metadata::CheckClusterIsNew(*call.context.snapshot()));
  std::optional<int64_t> time_us;
  if (!call.arguments[1].is_null())
    time_us = backup::ConvertToUnixTime(call.arguments[1].integer());
  auto open = [&file_system = call.context.file_system(), directory] {
    return backup::Archive::Open(file_system, directory);
  };
  CO_ASSIGN_OR_RETURN(const backup::Archive archive, co_await AccessArchive(call, std::move(open)));
  EventLoop& loop = call.context.loop();
  const uint64_t restore_id = loop.GetRandom() | 1U;
  const auto hold = std::make_shared<backup::ArchiveHold>(loop, archive, restore_id);
  int64_t release_delay_us = 0;
  const absl::Cleanup release = [&] {
    call.context.background_tasks().Spawn(ReleaseHold(loop, hold, release_delay_us));
  };
  CO_RETURN_IF_ERROR(co_await WaitForArchiveJob(call, hold->Renew(kPinDurationUs)));
  auto prepare = [archive, time_us,
                  admin = *call.context.snapshot()->catalog->FindRole(catalog::kBootstrapRoleId),
                  allows_incomplete_shards = call.arguments[3].integer() != 0] {
    return PrepareClusterRestore(archive, time_us, allows_incomplete_shards, admin);
  };
  CO_ASSIGN_OR_RETURN(PreparedRestore prepared, co_await AccessArchive(call, std::move(prepare)));
  CO_RETURN_IF_ERROR(
      CheckDatabaseNames(prepared.content.catalog(), call.context.config().database_name));
  metadata::ClusterRestore& restore = *prepared.command.mutable_cluster_restore();
  const auto& incomplete_shard_ids = restore.order().cut().incomplete_shard_ids();
  CO_RETURN_IF_ERROR(co_await CheckConfirmations(*hold, prepared.clock_warning,
                                                 call.arguments[2].integer() != 0,
                                                 call.arguments[4].integer() != 0));
  restore.set_pauses_expiry(metadata::HasExpiryRule(prepared.content.catalog()));
  const metadata::SnapshotPtr snapshot = call.context.snapshot();
  const metadata::PlacementPolicy policy(*snapshot, call.context.config());
  for (const metadata::ClusterContent::Group& group : prepared.content.groups()) {
    CO_ASSIGN_OR_RETURN(*restore.add_placements(),
                        policy.PlaceGroup(*snapshot, group.id(), group.shard_count()));
  }
  LOG_INFO("restoring the cluster", "directory", directory, "time",
           backup::FormatTime(prepared.time_us), "incomplete_shard_ids",
           absl::StrJoin(incomplete_shard_ids, ","));
  restore.set_upload_id(restore_id);
  restore.mutable_order()->set_pin_id(restore_id);
  CO_RETURN_IF_ERROR(
      co_await UploadContent(call, restore.upload_id(), prepared.serialized_content));
  release_delay_us = kHoldHandoverDelayUs;
  CO_RETURN_IF_ERROR(co_await CommitCommand(call, prepared.command));
  std::set<ColocationId> incomplete_group_ids;
  for (const ShardId id : incomplete_shard_ids) {
    const metadata::Shard* shard = call.context.snapshot()->FindShard(id);
    if (shard != nullptr) incomplete_group_ids.insert(shard->colocation_id);
  }
  for (const ColocationId id : incomplete_group_ids) {
    const std::string text =
        backup::DescribeInvalidatedIndexes(*call.context.snapshot()->catalog, id);
    if (!text.empty()) call.warnings->emplace_back("a restored shard lacks writes." + text);
  }
  if (restore.pauses_expiry()) {
    LOG_WARNING("expiry is paused after the restore");
    call.warnings->emplace_back(
        "expiry is paused, so that it deletes no restored row: check the rules in kintsugi.tables, "
        "and call kintsugi.resume_expiry()");
  }
  CO_RETURN_IF_ERROR(co_await WaitUntilRestored(call));
  release_delay_us = 0;
  CO_RETURN_IF_ERROR(co_await WaitUntilJobsResolved(call, prepared.content.catalog()));
  RowBatch batch;
  AppendRow({types::ValueView::Integer(types::ConvertUnixToTimestamp(prepared.time_us))}, batch);
  co_return batch;
}

// Blocking. Repeats the part of `order`, which has restored this cluster, that concerns `shard`.
Result<PreparedRestore> PrepareRepeatedRestore(const backup::Archive& archive,
                                               const rpc::RestoreOrder& order,
                                               const metadata::Shard& shard) {
  ASSIGN_OR_RETURN(const auto history, backup::MetadataHistory::Load(archive));
  const rpc::RestoreCut& cut = order.cut();
  backup::RestorePoint point;
  ASSIGN_OR_RETURN(point.content, history.ReadContentAt(cut.end_index() - 1));
  const backup::ShardGroups shards = point.ListShards();
  const auto archived = shards.find(shard.id);
  if (archived == shards.end() || archived->second != shard.colocation_id) {
    return MakeError(sqlstate::kObjectNotInPrerequisiteState,
                     "{} does not have shard {} at the point to which this cluster was restored",
                     archive.directory(), shard.id);
  }
  ASSIGN_OR_RETURN(const auto plans, backup::PlanRestore(archive, {*archived}, &cut));
  PreparedRestore prepared{
      .time_us = history.GetTimeUs(std::min(plans.at(shard.id).closed_index, cut.end_index() - 1)),
      .content = std::move(point.content)};
  if (cut.max_commit_time_us() != 0) {
    prepared.time_us = std::min(prepared.time_us, cut.max_commit_time_us());
  }
  prepared.content.clear_references();
  rpc::RestoreOrder& repeated = *prepared.command.mutable_shard_restore()->mutable_order() = order;
  repeated.set_directory(archive.directory());
  return prepared;
}

// Blocking.
Result<PreparedRestore> PrepareShardRestore(const backup::Archive& archive,
                                            const rpc::RestoreOrder& last_order,
                                            const metadata::Shard& shard) {
  const backup::Archive original(archive.file_system(), archive.directory(),
                                 last_order.cluster_id());
  if (last_order.has_cut() && original.CheckIdentity().ok()) {
    return PrepareRepeatedRestore(original, last_order, shard);
  }
  ASSIGN_OR_RETURN(const auto history, backup::MetadataHistory::Load(archive));
  const Result<backup::RestorePlans> plans =
      backup::PlanRestore(archive, {{shard.id, shard.colocation_id}}, nullptr);
  if (plans.ok() ? plans->at(shard.id).closed_index == 0
                 : plans.status().HasCode(sqlstate::kDataCorrupted)) {
    const Result<backup::RestorePoint> latest = history.FindRestorePoint(std::nullopt);
    if (latest.ok() && !latest->ListShards().contains(shard.id)) {
      return MakeError(sqlstate::kObjectNotInPrerequisiteState,
                       "the backup has nothing of shard {}, which was created after {}: call "
                       "kintsugi.accept_data_loss instead. If a split created it, "
                       "kintsugi.restore_cluster on a new cluster has its parent's rows",
                       shard.id, backup::FormatTime(latest->time_us));
    }
  }
  RETURN_IF_ERROR(plans.status());
  const uint64_t closed_index = plans->at(shard.id).closed_index;
  PreparedRestore prepared{.time_us = history.GetTimeUs(closed_index)};
  if (closed_index <= history.restorable_index()) {
    // The archive had more of the shard, and this names the file that is at fault.
    ASSIGN_OR_RETURN(const backup::RestorePoint point, history.FindRestorePoint(std::nullopt));
    RETURN_IF_ERROR(
        backup::PlanRestore(archive, {{shard.id, shard.colocation_id}}, &point.cut).status());
  }
  ASSIGN_OR_RETURN(prepared.content, history.ReadContentAt(closed_index));
  prepared.content.clear_references();
  rpc::RestoreOrder& order = *prepared.command.mutable_shard_restore()->mutable_order();
  order.set_directory(archive.directory());
  order.set_cluster_id(archive.cluster_id());
  order.set_min_closed_index(closed_index);
  return prepared;
}

// Fails unless the shard has lost all its placements, or pages of each.
Result<NodeId> ChooseRestoreTarget(const AdminCall& call, const metadata::Shard& shard) {
  const metadata::Snapshot& snapshot = *call.context.snapshot();
  for (const Member& placement : shard.members.placements()) {
    const NodeId node_id = placement.node_id;
    if (snapshot.FindNode(node_id)->is_up && shard.state == ServiceState::kServing &&
        !shard.is_damaged && snapshot.GetPlacementFault(shard.id, node_id).empty()) {
      return MakeError(sqlstate::kObjectNotInPrerequisiteState,
                       "shard {} needs no restore: its active placement on {} is intact", shard.id,
                       snapshot.GetNodeName(node_id));
    }
  }
  const metadata::PlacementPolicy policy(snapshot, call.context.config());
  const metadata::WorkerLoads loads = metadata::PlacementPolicy::ComputeLoads(snapshot);
  NodeId target_id = 0;
  for (const NodeId id : policy.worker_ids()) {
    if (!policy.CanReceive(snapshot, id, snapshot.GetShardSize(shard.id))) continue;
    if (target_id == 0 || loads[id].placement_count < loads[target_id].placement_count) {
      target_id = id;
    }
  }
  if (target_id != 0) return target_id;
  return MakeError(sqlstate::kInsufficientResources, "no worker can receive shard {}", shard.id);
}

// A query for unavailable shards also finds those that have failed since its preview, and those
// whose workers will return with all their writes.
Status CheckShardIsNamed(const AdminCall& call, const metadata::Shard& shard) {
  if (!call.has_read_system_relation || shard.IsDistrusted()) return {};
  return MakeError(
      sqlstate::kObjectNotInPrerequisiteState,
      "shard {0} may still have all its writes ({1}), and the restore would overwrite "
      "them. If its disks are lost, name it in a statement that reads no system view: "
      "SELECT kintsugi.restore_shard({0}, confirm => true)",
      shard.id,
      shard.is_damaged ? "it is damaged" : call.context.snapshot()->DescribeUnavailability(shard));
}

// A restored shard applies the later schema changes before its first request.
Task<Status> WaitUntilServing(AdminCall& call, ShardId shard_id, TableId table_id) {
  rpc::Request request;
  request.mutable_read();
  request.mutable_statement()->set_sql(
      fmt::format("SELECT 1 FROM {} LIMIT 0", catalog::GetPhysicalTableName(table_id)));
  FillMissingContext(call.context.loop(), request);
  ResponseHandler on_response = [](ShardId /*id*/, rpc::Response& /*response*/) {
    return Status();
  };
  std::vector<ShardId> shard_ids{shard_id};
  co_return co_await CallShards(call.context, std::move(shard_ids), std::move(request),
                                std::move(on_response), call.cancellation);
}

Task<Result<RowBatch>> RestoreShard(AdminCall call) {
  CO_ASSIGN_OR_RETURN(metadata::Shard shard, FindShard(call, call.arguments[0]));
  CO_RETURN_IF_ERROR(ChooseRestoreTarget(call, shard).status());
  std::string directory = call.context.snapshot()->backup_settings.directory();
  if (!call.arguments[2].is_null()) {
    CO_ASSIGN_OR_RETURN(directory, ParseDirectory(call.arguments[2]));
  } else if (directory.empty()) {
    co_return MakeError(sqlstate::kObjectNotInPrerequisiteState,
                        "no backup is running, so the argument directory is required");
  }
  const backup::Archive archive(call.context.file_system(), directory,
                                call.context.snapshot()->cluster_id);
  auto prepare = [archive, last_order = call.context.snapshot()->restore_order, shard] {
    return PrepareShardRestore(archive, last_order, shard);
  };
  CO_ASSIGN_OR_RETURN(PreparedRestore prepared, co_await AccessArchive(call, std::move(prepare)));
  const std::string undecided_text = co_await DescribeUndecidedTransactions(call, shard.id);
  // A placement may have returned meanwhile.
  CO_ASSIGN_OR_RETURN(const NodeId node_id, ChooseRestoreTarget(call, shard));
  const backup::DependentTables tables = backup::FindDependentTables(
      prepared.content, metadata::ExportContent(*call.context.snapshot()), {shard.colocation_id});
  const std::string loss = fmt::format(
      "{} rebuilds shard {} from the backup, which has every write acknowledged before {}. Later "
      "writes to this shard may be lost, also those of transactions that stay committed on other "
      "shards.{}{}{}{}",
      call.context.snapshot()->GetNodeName(node_id), shard.id, backup::FormatTime(prepared.time_us),
      DescribeWitness(*call.context.snapshot(), shard), tables.Describe(),
      backup::DescribeInvalidatedIndexes(*call.context.snapshot()->catalog, shard.colocation_id),
      undecided_text);
  if (call.arguments[1].integer() == 0) co_return MakeUnconfirmedResult(loss);
  CO_RETURN_IF_ERROR(CheckShardIsNamed(call, shard));
  if (call.arguments[3].integer() == 0 && tables.NeedsConfirmation()) {
    co_return MakeError(sqlstate::kObjectNotInPrerequisiteState,
                        "the restore needs confirm_tables => true as well. {}", loss);
  }
  LOG_WARNING("an operator is restoring a shard", "effect", loss);
  CO_RETURN_IF_ERROR(co_await InvalidateGlobalIndexes(call, shard.colocation_id));
  metadata::LossAcceptance& target = *prepared.command.mutable_shard_restore()->mutable_target();
  target.set_shard_id(shard.id);
  target.set_expected_epoch(shard.epoch);
  target.set_node_id(node_id);
  prepared.command.mutable_shard_restore()->set_keeps_witness(true);
  CO_RETURN_IF_ERROR(co_await CommitCommand(call, std::move(prepared.command)));
  CO_RETURN_IF_ERROR(co_await WaitUntilRestored(call));
  for (const TableId table_id : tables.rebuilt_table_ids) {
    const catalog::Table* table = call.context.snapshot()->catalog->FindTable(table_id);
    if (table == nullptr) continue;
    const std::string name = table->name();
    const Status status = co_await WaitUntilServing(call, shard.id, table->id());
    if (!status.ok()) {
      co_return MakeError(sqlstate::kObjectNotInPrerequisiteState,
                          "shard {} is restored, but does not serve \"{}\": {}. {}", shard.id, name,
                          status.error().message, loss);
    }
  }
  co_return MakeTextResult("Done. " + loss);
}

}  // namespace

void AddRestoreFunctions(std::vector<AdminFunction>& functions) {
  functions.push_back(DeclareFunction("restore_cluster",
                                      {{"directory", oid::kText},
                                       {"target_time", oid::kTimestamptz, "NULL"},
                                       {"confirm", oid::kBool, "false"},
                                       {"confirm_shards", oid::kBool, "false"},
                                       {"confirm_retention", oid::kBool, "false"}},
                                      oid::kTimestamptz, RestoreCluster));
  functions.push_back(DeclareFunction("restore_shard",
                                      {{"shard_id", oid::kInt8},
                                       {"confirm", oid::kBool, "false"},
                                       {"directory", oid::kText, "NULL"},
                                       {"confirm_tables", oid::kBool, "false"}},
                                      oid::kText, RestoreShard));
}

}  // namespace kintsugi::coordinator::admin
