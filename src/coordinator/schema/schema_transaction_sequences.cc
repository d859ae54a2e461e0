// The counters of the sequences that a transaction has created or altered. As in PostgreSQL, each
// such statement starts a new counter, which a rollback of that statement discards.

#include <utility>

#include "catalog/sequence_values.h"
#include "coordinator/schema/schema_transaction_implementation.h"

namespace kintsugi::coordinator {
namespace {

bool HaveSameOptions(const catalog::Sequence& left, const catalog::Sequence& right) {
  return catalog::HaveSameValues(left, right) && left.start() == right.start() &&
         left.cache_size() == right.cache_size() && left.type_oid() == right.type_oid();
}

}  // namespace

Result<std::vector<catalog::ObjectId>> SchemaTransaction::Implementation::StartCounters(
    const sql::ddl::Draft& draft, PrivateSequences* counters) const {
  const catalog::CatalogPtr old_catalog = GetCatalog();
  std::vector<catalog::ObjectId> altered_ids;
  for (const catalog::Sequence& sequence : draft.catalog.sequences()) {
    const catalog::ObjectId id = sequence.id();
    const catalog::Sequence* old_sequence = old_catalog->FindSequence(id);
    const metadata::SequenceCounter* published =
        old_sequence != nullptr ? service_.metadata().snapshot()->sequences.Find(id) : nullptr;
    const bool is_restarted = draft.sequence_restarts.contains(id);
    const bool sets_options = draft.configured_sequence_ids.contains(id);
    if (published != nullptr &&
        (sets_options || old_sequence->SerializeAsString() != sequence.SerializeAsString())) {
      altered_ids.push_back(id);
    }
    if (!is_restarted && !sets_options && HaveSameOptions(*old_sequence, sequence)) continue;
    PrivateSequence counter;
    if (counters->contains(id)) {
      counter = *counters->at(id);
    } else if (published != nullptr) {
      counter.copied_value = counter.last_value = published->last_value;
      counter.copied_is_called = published->is_called;
    }
    if (is_restarted) {
      counter.last_value = draft.sequence_restarts.at(id);
      counter.is_called = false;
      counter.used_id = 0;
      // TRUNCATE ... RESTART IDENTITY also removes the rows that have the other sessions' values.
      counter.has_unused_restart = sets_options;
      // The client may have computed the value from rows that it read after the earlier change.
      if (sets_options && counters->contains(id)) counter.RecordAssignment();
    }
    RETURN_IF_ERROR(catalog::CheckWithinBounds(sequence, "RESTART", counter.last_value));
    (*counters)[id] = std::make_shared<PrivateSequence>(counter);
  }
  return altered_ids;
}

Task<Result<PrivateSequence*>> SchemaTransaction::Implementation::UseSequence(
    catalog::ObjectId sequence_id) {
  const auto found = GetState().sequences.find(sequence_id);
  // A replay of the edits has restarted a sequence that another session created.
  if (found == GetState().sequences.end()) co_return MakeConcurrentSchemaChangeError();
  PrivateSequence* counter = found->second.get();
  if (counter->used_id != 0) co_return counter;
  const Call call(*this);
  counter->used_id = sequence_id;
  // The session's currval outlasts a rollback, so no other sequence may get this id.
  const Status status = co_await PinIds();
  if (status.ok()) co_return counter;
  counter->used_id = 0;
  co_return status;
}

bool SchemaTransaction::HasSequenceCounter(catalog::ObjectId sequence_id) const {
  return IsPrivateSequence(sequence_id) || (is_active() && state_->sequences.contains(sequence_id));
}

bool SchemaTransaction::IsPrivateSequence(catalog::ObjectId sequence_id) const {
  if (!is_active() || state_->edited_catalog == nullptr) return false;
  const EditedCatalog& edited = *state_->edited_catalog;
  const auto found = state_->sequences.find(sequence_id);
  return edited.result->FindSequence(sequence_id) != nullptr &&
         (edited.draft.sequence_restarts.contains(sequence_id) ||
          (found != state_->sequences.end() && found->second->used_id != 0));
}

Task<Result<std::vector<int64_t>>> SchemaTransaction::DrawSequenceValues(
    catalog::ObjectId sequence_id, uint64_t value_count) {
  const catalog::CatalogPtr catalog = GetPrivateCatalog();
  CO_ASSIGN_OR_RETURN(PrivateSequence * counter,
                      co_await implementation_->UseSequence(sequence_id));
  co_return counter->DrawValues(*catalog->FindSequence(sequence_id), value_count);
}

Task<Status> SchemaTransaction::SetSequenceValue(catalog::ObjectId sequence_id, int64_t value,
                                                 bool is_called) {
  const catalog::CatalogPtr catalog = GetPrivateCatalog();
  CO_ASSIGN_OR_RETURN(PrivateSequence * counter,
                      co_await implementation_->UseSequence(sequence_id));
  co_return counter->SetValue(*catalog->FindSequence(sequence_id), value, is_called);
}

}  // namespace kintsugi::coordinator
