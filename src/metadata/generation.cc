#include "metadata/generation.h"

#include <algorithm>

#include "catalog/schema_job.h"
#include "consensus/generation.h"
#include "metadata/row_checks.h"
#include "metadata/schema_history.h"

namespace kintsugi::metadata {
namespace {

// Counters with 64 bits continue at the generation's index. The others skip this many values.
constexpr uint32_t kSkippedIdCount = 1 << 16;
constexpr uint32_t kSkippedSessionIdCount = 1 << 14;
constexpr int64_t kSkippedCacheBlockCount = 1 << 10;

void AdvanceCatalog(const State& previous, State& state) {
  catalog::CatalogData data = state.catalog->data();
  // The generation of a restored catalog stays ahead of the cluster's by a constant.
  const uint64_t generation_count =
      consensus::GetGeneration(state.index) - consensus::GetGeneration(previous.index);
  data.set_version(std::max<uint64_t>(
      state.index,
      consensus::GetGenerationStart(consensus::GetGeneration(data.version()) + generation_count)));
  const auto advance = [](catalog::CatalogData& target) {
    target.set_last_object_id(target.last_object_id() + kSkippedIdCount);
    target.set_last_colocation_id(target.last_colocation_id() + kSkippedIdCount);
    for (catalog::Table& table : *target.mutable_tables()) table.clear_is_unwritten();
  };
  advance(data);
  catalog::EditPendingCatalogs(data, advance);
  state.catalog = std::make_shared<const catalog::Catalog>(std::move(data));
}

// A shard that has applied a lost change is then at a version that the history lacks.
void AdvanceSchemaVersion(const catalog::Catalog& catalog, Group& group) {
  rpc::SchemaChange change;
  change.set_colocation_id(group.id);
  change.set_version(group.schema_version = catalog.version());
  for (const catalog::Table* table : catalog.GetGroupTables(group.id)) {
    *change.add_row_checks() = MakeRowCheck(*table);
  }
  auto history = std::make_shared<SchemaHistory>(*group.schema_history);
  AppendToHistory(std::move(change), *history);
  group.schema_history = std::move(history);
}

int64_t GetLimit(const catalog::Sequence& sequence) {
  return sequence.increment() > 0 ? sequence.maximum() : sequence.minimum();
}

// A backup, a dump and ALTER SEQUENCE copy only the value, so that moves to the sequence's limit.
void RequireReset(const catalog::Sequence& sequence, SequenceCounter& counter) {
  counter.needs_reset = true;
  counter.last_value = GetLimit(sequence);
  counter.is_called = true;
}

// Whether the generation has skipped values of `counter`, and no statement has set it since.
bool DependsOnSkip(const State& state, const SequenceCounter& counter) {
  return counter.reset_count ==
         consensus::GetGenerationStart(consensus::GetGeneration(state.index));
}

// Sets `counter.needs_reset` instead if skipping would take over half of the remaining values.
void SkipSequenceValues(const catalog::Sequence& sequence, SequenceCounter& counter) {
  const __int128_t skipped_count = std::max<__int128_t>(
      kSkippedSequenceValueCount, __int128_t{sequence.cache_size()} * kSkippedCacheBlockCount);
  const __int128_t limit = GetLimit(sequence);
  if (2 * skipped_count > (limit - counter.last_value) / sequence.increment()) {
    return RequireReset(sequence, counter);
  }
  counter.last_value += static_cast<int64_t>(skipped_count * sequence.increment());
}

void AdvanceEpoch(Shard& shard, LogIndex index) {
  if (!shard.is_unconfirmed) shard.last_kept_epoch = shard.epoch;
  shard.epoch = shard.leader_epoch = index;
  shard.repair_id = 0;
  shard.evicted_node_id = 0;
  shard.is_swap_requested = false;
  if (shard.members.HasWitness()) {
    // It may have the only copy of writes, which an operator's choice can still fetch. A lost entry
    // may have replaced it, so no log of an earlier generation suffices for a takeover.
    Witness witness = shard.members.witness();
    witness.min_position = {index, 0};
    shard.members.set_witness(witness);
  }
  shard.is_unconfirmed = true;
  shard.intact_incarnation = 0;  // A lost entry may have accepted another disk.
  shard.is_rebuildable = false;  // A lost entry may have admitted a write.
}

// Lost entries may have dropped a constraint, or inserted the reference row that a shard's row
// names.
void MarkConstraintsNotValid(catalog::CatalogData& data) {
  for (catalog::Table& table : *data.mutable_tables()) {
    if (table.kind() == catalog::TABLE_REFERENCE) continue;
    for (catalog::Constraint& constraint : *table.mutable_constraints()) {
      if (constraint.has_check() || constraint.kind() == catalog::CONSTRAINT_FOREIGN_KEY) {
        constraint.set_is_not_valid(true);
      }
    }
  }
}

// Lost entries may have dropped or rebuilt an index, so that later writes have not maintained it.
void MarkGlobalIndexesInvalid(catalog::CatalogData& data) {
  for (catalog::Table& table : *data.mutable_tables()) {
    for (catalog::Index& index : *table.mutable_indexes()) {
      if (index.has_global()) index.mutable_global()->set_state(catalog::GlobalIndex::INVALID);
    }
  }
}

// Lost entries may have disabled one, after which the source's changes must not replace rows.
void DisableSubscriptions(catalog::CatalogData& data) {
  for (catalog::Subscription& subscription : *data.mutable_subscriptions()) {
    subscription.set_is_enabled(false);
  }
}

void ApplyLossToCatalog(catalog::CatalogData& data) {
  MarkConstraintsNotValid(data);
  // The catalogs of releases before 0.7 have neither, so their commands replay as before.
  MarkGlobalIndexesInvalid(data);
  DisableSubscriptions(data);
}

}  // namespace

bool HasExpiryRule(const catalog::CatalogData& data) {
  const auto has_rule = [](const catalog::Table& table) {
    return table.has_expiry() || table.has_pending_expiry();
  };
  const auto publishes_rule = [](const catalog::SchemaJob& job) {
    catalog::CatalogData pending;
    return pending.ParseFromString(job.commit().catalog()) && HasExpiryRule(pending);
  };
  return std::ranges::any_of(data.tables(), has_rule) ||
         std::ranges::any_of(data.schema_jobs(), publishes_rule);
}

void MarkEntriesLost(State& state, bool edits_pending_catalogs) {
  catalog::CatalogData data = state.catalog->data();
  data.set_version(data.version() + 1);
  ApplyLossToCatalog(data);
  if (edits_pending_catalogs) catalog::EditPendingCatalogs(data, ApplyLossToCatalog);
  state.catalog = std::make_shared<const catalog::Catalog>(std::move(data));
  state.loss_recovery.set_has_lost_entries(true);
}

void MarkSyncLost(State& state) {
  state.loss_recovery.set_has_lost_sync(true);
  for (const catalog::Sequence& sequence : state.catalog->data().sequences()) {
    SequenceCounter& counter = state.sequences.Edit(sequence.id());
    if (DependsOnSkip(state, counter)) RequireReset(sequence, counter);
  }
}

Status CheckSequenceAfterLoss(const State& state, const catalog::Sequence& sequence,
                              const SequenceCounter& counter) {
  const auto make_error = [&](std::string_view code, std::string_view alternative) {
    return MakeError(code,
                     "sequence \"{}\" may have returned values in metadata that was lost; "
                     "{}call setval with the highest value in use",
                     sequence.name(), alternative);
  };
  if (counter.needs_reset) return make_error(sqlstate::kObjectNotInPrerequisiteState, "");
  if (!state.AwaitsWorkerPositions() || !DependsOnSkip(state, counter)) return {};
  for (const NodeId id : state.loss_recovery.unchecked_worker_ids()) {
    if (state.FindNode(id)->is_up) continue;
    return make_error(sqlstate::kObjectNotInPrerequisiteState,
                      fmt::format("start or remove {}, or ", state.GetNodeName(id)));
  }
  return make_error(sqlstate::kObjectInUse, "start or remove the workers that joined in it, or ");
}

State MakeNextGeneration(const State& previous, LogIndex index) {
  State state = previous;
  state.index = index;
  if (previous.catalog->version() == 0) return state;
  AdvanceCatalog(previous, state);
  // A lost entry may have withdrawn a rule or paused expiry. The evidence of that can arrive after
  // the first delete, so the pause does not wait for it.
  state.is_expiry_paused |= HasExpiryRule(state.catalog->data());
  state.reference_version = index;
  state.last_shard_id = state.last_shard_id + kSkippedIdCount;
  state.last_repair_id = state.last_repair_id + kSkippedIdCount;
  state.last_session_id += kSkippedSessionIdCount;
  // No holder recognizes its session now. Its locks last until the primary expires it.
  for (Session& session : state.sessions) session.nonce = 0;
  previous.groups.Visit([&](const Group& group) {
    AdvanceSchemaVersion(*state.catalog, state.groups.Edit(group.id));
  });
  previous.shards.Visit([&](const Shard& shard) {
    if (shard.epoch != 0) AdvanceEpoch(state.shards.Edit(shard.id), index);
  });
  previous.repairs.Visit([&](const Repair& repair) {
    if (!repair.has_ended()) state.repairs.Erase(repair.id);
  });
  previous.sequences.Visit([&](const SequenceCounter& counter) {
    SequenceCounter& edited = state.sequences.Edit(counter.id);
    edited.reset_count = index;
    if (const catalog::Sequence* sequence = state.catalog->FindSequence(counter.id)) {
      SkipSequenceValues(*sequence, edited);
    }
  });
  LossRecovery& recovery = state.loss_recovery;
  if (!recovery.is_confirming_shards() && !previous.AwaitsWorkerPositions()) {
    recovery.Clear();
    *recovery.mutable_last_kept_position() = previous.history_position;
  }
  recovery.clear_has_lost_sync();
  recovery.clear_compared_process_ids();
  recovery.clear_unchecked_worker_ids();
  state.nodes.Visit([&](const Node& node) {
    if (node.role != NodeRole::kWorker || node.IsForgotten()) return;
    recovery.add_unchecked_worker_ids(node.id);
  });
  recovery.clear_later_node_name();
  recovery.set_is_confirming_shards(true);
  if (previous.IsOutdated() || recovery.has_lost_entries()) {
    MarkEntriesLost(state, /*edits_pending_catalogs=*/true);
  }
  if (!state.backup_settings.directory().empty()) {
    state.backup_settings.set_backup_id(index);
    state.backup_settings.set_started_at_us(state.wall_time_us);
  }
  return state;
}

}  // namespace kintsugi::metadata
