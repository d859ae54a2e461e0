#include "coordinator/schema/private_metadata.h"

#include <algorithm>
#include <utility>

#include "coordinator/reference/rows.h"

namespace kintsugi::coordinator {
namespace {

// Maps the ids that the same edits drew in two runs, where they differ.
ObjectIdMap MapShiftedIds(std::span<const AllocatedIds> old_ids,
                          std::span<const AllocatedIds> new_ids) {
  ObjectIdMap result;
  for (size_t i = 0; i < new_ids.size(); ++i) {
    if (old_ids[i].previous_object_id == new_ids[i].previous_object_id) continue;
    for (size_t offset = 1; offset <= old_ids[i].object_count; ++offset) {
      result[old_ids[i].previous_object_id + offset] =
          offset <= new_ids[i].object_count ? new_ids[i].previous_object_id + offset : 0;
    }
  }
  return result;
}

}  // namespace

const PrivateState& PrivateMetadata::GetState() const {
  static const PrivateState kEmptyState;
  return is_active() ? *state_ : kEmptyState;
}

const catalog::CatalogPtr& PrivateMetadata::GetPublishedCatalog() const {
  return context_.service.metadata().snapshot()->catalog;
}

catalog::CatalogPtr PrivateMetadata::GetCatalog() const {
  catalog::CatalogPtr catalog = GetState().GetPrivateCatalog();
  return catalog != nullptr ? catalog : GetPublishedCatalog();
}

bool PrivateMetadata::IsEmpty(TableId table_id) const {
  return !GetState().written_table_ids.contains(table_id) &&
         context_.stage.IsEmpty(table_id, GetState().written_shard_table_ids);
}

EditedCatalog PrivateMetadata::StartEditing() const {
  EditedCatalog edited{.base = GetPublishedCatalog()};
  edited.draft.catalog = MakeEditBase(*edited.base, context_.stage.job_id());
  return edited;
}

std::shared_ptr<const EditedCatalog> PrivateMetadata::Seal(EditedCatalog edited) {
  catalog::Definitions data = edited.draft.catalog;
  data.header.set_version(context_.service.AllocatePrivateCatalogVersion());
  edited.result = std::make_shared<const catalog::Catalog>(std::move(data));
  auto sealed = std::make_shared<const EditedCatalog>(std::move(edited));
  context_.edit_memory.AddCatalog(sealed);
  return sealed;
}

void PrivateMetadata::AdjustDraft(std::function<void(sql::ddl::Draft*)> adjustment) {
  PrivateState state = GetState();
  EditedCatalog edited = state.edited_catalog != nullptr ? *state.edited_catalog : StartEditing();
  edited.edits.push_back({.adjustment = std::move(adjustment)});
  KINTSUGI_CHECK(edited.edits.back().ApplyTo(&edited.draft, &edited.allocated_ids).ok());
  state.edited_catalog = Seal(std::move(edited));
  SetState(std::move(state));
}

Status PrivateMetadata::Rebase() {
  RETURN_IF_ERROR(context_.lock_loss);
  RETURN_IF_ERROR(context_.stage.CheckIntact());
  RebaseReferences();
  if (GetState().IsBasedOn(*GetPublishedCatalog())) return {};
  const EditedCatalog& previous = *GetState().edited_catalog;
  EditedCatalog edited = StartEditing();
  edited.edits = previous.edits;
  ASSIGN_OR_RETURN(edited.allocated_ids,
                   ReplayEdits(edited.edits, MakeEditBase(*previous.base, context_.stage.job_id()),
                               &edited.draft));
  edited.draft.recreated_constraint_ids.clear();
  const ObjectIdMap new_ids = MapShiftedIds(previous.allocated_ids, edited.allocated_ids);
  if (UsesShiftedIds(new_ids)) return MakeConcurrentSchemaChangeError();
  PrivateState state = GetState();
  for (const auto& [id, counter] : std::exchange(state.sequences, {})) {
    const catalog::ObjectId new_id = new_ids.contains(id) ? new_ids.at(id) : id;
    if (counter->used_id != 0 && counter->used_id != new_id) {
      return MakeConcurrentSchemaChangeError();
    }
    state.sequences[new_id] = counter;
  }
  state.edited_catalog = Seal(std::move(edited));
  SetState(std::move(state));
  context_.shards.RenumberConstraintModes(new_ids);
  return {};
}

void PrivateMetadata::RollBackTo(SchemaTransaction::Savepoint savepoint) {
  state_ = std::move(savepoint);
  if (!context_.stage.has_begun()) return;
  // Shards keep the staged columns. This also keeps the transaction active, so that later
  // statements stage the restored definitions.
  AdjustDraft([column_ids = context_.stage.GetLastColumnIds()](sql::ddl::Draft* draft) {
    for (const auto& [table_id, column_id] : column_ids) {
      sql::ddl::ReserveColumnIds(table_id, column_id, &draft->catalog);
    }
  });
}

SchemaCommitRequest PrivateMetadata::MakeCommitRequest() {
  const PrivateState& state = GetState();
  return {.edited = state.edited_catalog,
          .effects = GetEffects(),
          .sequences = state.sequences,
          .stage = context_.stage.has_begun() ? &context_.stage : nullptr,
          .written_shard_table_ids = state.written_shard_table_ids};
}

std::span<const ReferenceEffect> PrivateMetadata::GetEffects() const {
  return {effects_.data(), GetState().effect_count};
}

ReferenceSnapshotPtr PrivateMetadata::GetReferences() {
  RebaseReferences();
  return GetState().references != nullptr ? GetState().references
                                          : context_.service.metadata().snapshot()->references;
}

Status PrivateMetadata::AddEffect(ReferenceEffect effect, PrivateState state) {
  state.effect_bytes += effect.change.size();
  RETURN_IF_ERROR(CheckReferenceChangeSize(state.effect_bytes));
  if (state.references != nullptr)
    RETURN_IF_ERROR(context_.edit_memory.ReplaceReferences(GetState(), *state.references));
  state.written_table_ids.insert(effect.table_ids.begin(), effect.table_ids.end());
  effects_.resize(state.effect_count++);
  effects_.push_back(std::move(effect));
  SetState(std::move(state));
  return {};
}

bool PrivateMetadata::ReadsPrivateReferences(const sql::Step& step) const {
  if (!step.RunsOnShards() || GetState().effect_count == 0) return false;
  const auto is_written = [this](TableId id) { return GetState().written_table_ids.contains(id); };
  return std::ranges::any_of(step.reference_table_ids, is_written) ||
         (step.IsWrite() &&
          std::ranges::any_of(GetCatalog()->GetReferencedReferenceTables(step.colocation_id),
                              is_written));
}

bool PrivateMetadata::HasRemoval(size_t first_index, const RemovalFilter& filter) const {
  const catalog::CatalogPtr catalog = GetCatalog();
  for (const ReferenceEffect& effect : GetEffects().subspan(first_index)) {
    for (const KeyRemoval& removal : effect.removals) {
      if (catalog->FindConstraint(removal.constraint_id).table != nullptr && filter(removal)) {
        return true;
      }
    }
  }
  return false;
}

bool PrivateMetadata::MayBeReferenced(const KeyRemoval& removal) const {
  return !IsEmpty(GetCatalog()->FindConstraint(removal.constraint_id).table->id());
}

bool PrivateMetadata::IsChildTruncated(catalog::ObjectId constraint_id) const {
  const EditedCatalog* edited = GetState().edited_catalog.get();
  if (edited == nullptr) return false;
  const catalog::Table* child = edited->result->FindConstraint(constraint_id).table;
  return child != nullptr && edited->draft.truncated_table_ids.contains(child->id());
}

std::set<catalog::ObjectId> PrivateMetadata::ListDeferredReferenceConstraints() const {
  std::set<catalog::ObjectId> ids;
  for (const ReferenceEffect& effect : GetEffects()) {
    for (const rpc::DeferredCheck& check : effect.deferred_checks)
      ids.insert(check.constraint_id());
    for (const KeyRemoval& removal : effect.removals) {
      if (removal.is_deferred) ids.insert(removal.constraint_id);
    }
  }
  return ids;
}

void PrivateMetadata::RebaseReferences() {
  const ReferenceSnapshotPtr& base = context_.service.metadata().snapshot()->references;
  if (GetState().references == nullptr || GetState().base_references == base) return;
  PrivateState state = GetState();
  state.base_references = base;
  state.references = base->Apply(MergeEffects(GetEffects()));
  SetState(std::move(state));
}

bool PrivateMetadata::UsesShiftedIds(const ObjectIdMap& new_ids) const {
  if (new_ids.empty()) return false;
  const auto is_shifted = [&](catalog::ObjectId id) { return new_ids.contains(id); };
  const auto has_shifted_check = [&](const ReferenceEffect& effect) {
    return std::ranges::any_of(effect.deferred_checks, is_shifted,
                               &rpc::DeferredCheck::constraint_id);
  };
  return std::ranges::any_of(GetState().written_table_ids, is_shifted) ||
         std::ranges::any_of(GetEffects(), has_shifted_check) ||
         HasRemoval(0, [&](const auto& removal) { return is_shifted(removal.constraint_id); });
}

ReferenceSnapshotPtr PrivateMetadata::AddPrivateReferences(ReferenceSnapshotPtr base) const {
  if (GetState().references == nullptr) return base;
  if (base == state_->base_references) return state_->references;
  return base->Apply(MergeEffects(GetEffects()));
}

}  // namespace kintsugi::coordinator
