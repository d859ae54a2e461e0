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

// Bypasses SequenceCache, from whose block other sessions could draw without moving the published
// counter.
Task<Status> ReservePublishedValues(metadata::Client* metadata, metadata::SequenceCounter* known,
                                    uint64_t max_count, metadata::SequenceBlock* values) {
  const Result<metadata::SequenceBlock> block =
      co_await metadata->ReserveSequenceValues(known->id, max_count);
  CO_RETURN_IF_ERROR(ConvertStageError(block.status()));
  *values = *block;
  const catalog::Sequence* sequence = metadata->snapshot()->catalog->FindSequence(known->id);
  if (sequence == nullptr) co_return Status();
  const Result<int64_t> next =
      catalog::GetNextValue(*sequence, known->last_value, known->is_called);
  if (next.ok() && *next == block->first_value) {
    known->last_value = block->GetLastValue();
    known->is_called = true;
  }
  co_return Status();
}

// Requires counter.SetValue.
Task<Status> PublishAssignment(metadata::Client* metadata, catalog::Sequence sequence,
                               PrivateSequence counter) {
  metadata::SchemaChange change;
  *change.add_sequence_guards() = counter.MakeGuard(sequence);
  metadata::SequenceReset& reset = *change.add_sequence_resets();
  reset.set_sequence_id(sequence.id());
  reset.set_value(counter.last_value);
  reset.set_is_called(counter.is_called);
  CO_RETURN_IF_ERROR(co_await metadata->CommitSchemaChange(std::move(change)));
  counter.known_counter->last_value = counter.last_value;
  counter.known_counter->is_called = counter.is_called;
  co_return Status();
}

}  // namespace

Status SchemaTransaction::Implementation::StartCounters(const sql::ddl::Draft& draft,
                                                        PrivateSequences* counters,
                                                        DdlResult* result) const {
  const catalog::CatalogPtr old_catalog = GetCatalog();
  for (const catalog::Sequence& sequence : draft.catalog.sequences()) {
    const catalog::ObjectId id = sequence.id();
    const catalog::Sequence* old_sequence = old_catalog->FindSequence(id);
    const metadata::SequenceCounter* published =
        old_sequence != nullptr ? service_.metadata().snapshot()->sequences.Find(id) : nullptr;
    const bool is_restarted = draft.sequence_restarts.contains(id);
    const bool is_configured = draft.configured_sequences.contains(id);
    const bool is_altered =
        published != nullptr &&
        (is_configured || old_sequence->SerializeAsString() != sequence.SerializeAsString());
    if (is_altered) result->altered_sequence_ids.push_back(id);
    if (is_restarted || is_configured) result->uncached_sequence_ids.push_back(id);
    const bool starts_counter = is_restarted ||
                                (is_configured && draft.configured_sequences.at(id)) ||
                                !HaveSameOptions(*old_sequence, sequence);
    if (!starts_counter && (!is_altered || counters->contains(id))) continue;
    PrivateSequence counter;
    if (counters->contains(id)) {
      counter = *counters->at(id);
    } else if (published != nullptr) {
      counter.last_value = published->last_value;
      counter.known_counter = std::make_shared<metadata::SequenceCounter>(*published);
    }
    counter.is_published = !starts_counter;
    if (is_restarted) {
      counter.last_value = draft.sequence_restarts.at(id);
      counter.is_called = false;
      counter.used_id = 0;
      // TRUNCATE ... RESTART IDENTITY also removes the rows that have the other sessions' values.
      counter.has_unused_restart = is_configured;
      // The client may have computed the value from rows that it read after the earlier change.
      if (is_configured && counters->contains(id)) counter.RecordAssignment();
    }
    if (starts_counter)
      RETURN_IF_ERROR(catalog::CheckWithinBounds(sequence, "RESTART", counter.last_value));
    (*counters)[id] = std::make_shared<PrivateSequence>(counter);
  }
  return {};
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

Task<Status> SchemaTransaction::Implementation::RunInterruptibly(Task<Status> task) {
  const Call call(*this);
  co_return co_await interruption.Run(std::move(task));
}

bool SchemaTransaction::HasSequenceCounter(catalog::ObjectId sequence_id) const {
  return IsPrivateSequence(sequence_id) || FindSequenceCounter(sequence_id) != nullptr;
}

void SchemaTransaction::RecordUnfinishedDraws(catalog::ObjectId sequence_id) {
  state_->sequences.at(sequence_id)->has_unfinished_draws = true;
}

bool SchemaTransaction::IsPrivateSequence(catalog::ObjectId sequence_id) const {
  if (!is_active() || state_->edited_catalog == nullptr) return false;
  const EditedCatalog& edited = *state_->edited_catalog;
  const auto found = state_->sequences.find(sequence_id);
  return edited.result->FindSequence(sequence_id) != nullptr &&
         (edited.draft.sequence_restarts.contains(sequence_id) ||
          (found != state_->sequences.end() && found->second->used_id != 0));
}

std::shared_ptr<const PrivateSequence> SchemaTransaction::FindSequenceCounter(
    catalog::ObjectId sequence_id) const {
  if (!is_active()) return nullptr;
  const auto found = state_->sequences.find(sequence_id);
  return found != state_->sequences.end() ? found->second : nullptr;
}

Task<Result<metadata::SequenceBlock>> SchemaTransaction::ReserveSequenceValues(
    catalog::ObjectId sequence_id, uint64_t max_count) {
  if (!IsPrivateSequence(sequence_id)) {
    const auto known = state_->sequences.at(sequence_id)->known_counter;
    if (known == nullptr) co_return MakeConcurrentSchemaChangeError();
    metadata::SequenceBlock values;
    Task<Status> draw =
        ReservePublishedValues(&service_.metadata(), known.get(), max_count, &values);
    CO_RETURN_IF_ERROR(co_await implementation_->RunInterruptibly(std::move(draw)));
    co_return values;
  }
  const catalog::CatalogPtr catalog = GetPrivateCatalog();
  CO_ASSIGN_OR_RETURN(PrivateSequence * counter,
                      co_await implementation_->UseSequence(sequence_id));
  co_return counter->ReserveValues(*catalog->FindSequence(sequence_id), max_count);
}

Task<Status> SchemaTransaction::SetSequenceValue(catalog::ObjectId sequence_id, int64_t value,
                                                 bool is_called) {
  const catalog::CatalogPtr catalog = GetPrivateCatalog();
  if (const auto found = state_->sequences.find(sequence_id);
      found != state_->sequences.end() && found->second->is_published) {
    const catalog::Sequence& sequence = *catalog->FindSequence(sequence_id);
    CO_RETURN_IF_ERROR(found->second->SetValue(sequence, value, is_called));
    Task<Status> publication = PublishAssignment(&service_.metadata(), sequence, *found->second);
    found->second->assigned_bounds.reset();
    co_return co_await implementation_->RunInterruptibly(std::move(publication));
  }
  CO_ASSIGN_OR_RETURN(PrivateSequence * counter,
                      co_await implementation_->UseSequence(sequence_id));
  co_return counter->SetValue(*catalog->FindSequence(sequence_id), value, is_called);
}

}  // namespace kintsugi::coordinator
