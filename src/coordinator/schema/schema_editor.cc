#include "coordinator/schema/schema_editor.h"

#include <algorithm>
#include <utility>

#include "catalog/sequence_values.h"
#include "pgwire/scram.h"

namespace kintsugi::coordinator {
namespace {

// Only the rows of a published reference table can be counted without I/O.
bool MayHaveRows(PrivateMetadata& metadata, TableId table_id) {
  const catalog::Table* table = metadata.GetPublishedCatalog()->FindTable(table_id);
  if (table == nullptr || table->kind() != catalog::TABLE_REFERENCE)
    return !metadata.IsEmpty(table_id);
  return metadata.GetReferences()->GetRowCount(table_id) != 0;
}

}  // namespace
namespace {

bool HaveSameOptions(const catalog::Sequence& left, const catalog::Sequence& right) {
  return catalog::HaveSameValues(left, right) && left.start() == right.start() &&
         left.cache_size() == right.cache_size() && left.type_oid() == right.type_oid();
}

}  // namespace

Task<Result<DdlResult>> SchemaEditor::ApplyEdit(SchemaEdit edit, DdlContext context) {
  const auto constants = std::make_shared<ConstantEvaluator>(context.statement);
  while (true) {
    Result<DdlResult> result = co_await TryEdit(edit, context, constants);
    if (result.ok() || !constants->has_pending_constant()) co_return result;
    Task<Status> evaluation =
        context_.interruption.Run(constants->EvaluatePendingConstant(context_.service.loop()));
    CO_RETURN_IF_ERROR(co_await evaluation);
  }
}

Task<Result<DdlResult>> SchemaEditor::TryEdit(SchemaEdit edit, DdlContext context,
                                              std::shared_ptr<ConstantEvaluator> constants) {
  CO_RETURN_IF_ERROR(co_await context_.stage.FinishMigration());
  CO_RETURN_IF_ERROR(metadata_.Rebase());
  // The edit may drop the foreign key.
  if (metadata_.HasRemoval(metadata_.GetState().applied_effect_count,
                           std::bind_front(&PrivateMetadata::MayBeReferenced, &metadata_))) {
    CO_RETURN_IF_ERROR(co_await remover_.ApplyRemovals());
  }
  const catalog::CatalogPtr old_catalog = metadata_.GetCatalog();
  if (edit.statement.has_value()) {
    CO_RETURN_IF_ERROR(context_.shards.AdmitSchemaChange(*edit.statement->node, *old_catalog,
                                                         context.search_path));
  }
  CO_RETURN_IF_ERROR(context_.edit_memory.ReserveCopies(old_catalog->definitions()));
  edit.context = MakeEditContext(context, constants);
  PrivateState state = metadata_.GetState();
  EditedCatalog edited =
      state.edited_catalog != nullptr ? *state.edited_catalog : metadata_.StartEditing();
  auto earlier_restarts = std::exchange(edited.draft.sequence_restarts, {});
  edited.draft.configured_sequences.clear();
  edited.draft.has_rewrite = false;
  edited.draft.errors_for_rows.clear();
  DdlResult result;
  CO_ASSIGN_OR_RETURN(result.notices, edit.ApplyTo(&edited.draft, &edited.allocated_ids));
  constants->RemoveBudget();
  for (const auto& [id, error] : edited.draft.errors_for_rows) {
    if (MayHaveRows(metadata_, id)) co_return error;
  }
  if (edit.statement.has_value()) {
    result.command_tag = sql::GetDdlCommandTag(*edit.statement->node);
    if (edit.statement->node->has_vacuum_stmt()) co_return result;
  }
  CO_RETURN_IF_ERROR(CheckCatalogSize(edited.draft.catalog));
  CO_RETURN_IF_ERROR(context_.edit_memory.ReserveCopies(edited.draft.catalog));
  if (edit.statement.has_value()) context_.edit_memory.AddStatement(*edit.statement);
  CO_RETURN_IF_ERROR(context_.edit_memory.CheckLimits(state.edited_catalog.get()));
  CO_RETURN_IF_ERROR(StartCounters(edited.draft, &state.sequences, &result));
  edited.draft.sequence_restarts.merge(earlier_restarts);
  // SET ROLE and later edits keep the role's id.
  const bool needs_pinned_ids = edit.CreatesRole() && context.is_in_transaction_block;
  const bool needs_validation = edit.MayAddRules() && context.is_in_transaction_block;
  std::string altered_name;
  if (needs_validation && edit.statement->node->has_alter_table_stmt()) {
    const pg_query::RangeVar& name = edit.statement->node->alter_table_stmt().relation();
    const catalog::NameResolver names(old_catalog->definitions(), context.search_path);
    const catalog::Table* table = old_catalog->FindTable(
        names.FindRelationId(*old_catalog, name.schemaname(), name.relname()));
    if (table != nullptr) altered_name = catalog::GetFullName(*table);
  }
  const bool has_rewrite = edited.draft.has_rewrite;
  if (has_rewrite) result.rewritten_table_name = altered_name;
  std::set<catalog::ObjectId> revalidated_ids;
  ObjectIdMap reset_ids;
  for (const catalog::ObjectId id : std::exchange(edited.draft.recreated_constraint_ids, {})) {
    reset_ids[id] = 0;
    if (has_rewrite) revalidated_ids.insert(id);
  }
  context_.shards.RenumberConstraintModes(reset_ids);
  const std::shared_ptr<const EditedCatalog> previous = state.edited_catalog;
  edited.edits.push_back(std::move(edit));
  state.edited_catalog = metadata_.Seal(std::move(edited));
  metadata_.SetState(std::move(state));
  if (needs_pinned_ids) CO_RETURN_IF_ERROR(co_await stager_.PinIds());
  const TableId table_id = copier_.FindUnmigratableTable();
  if ((has_rewrite || table_id != 0) &&
      metadata_.GetCatalog()->FindTable(altered_name) != nullptr) {
    Task<Status> validation =
        copier_.CopyAndValidateTable(altered_name, old_catalog, revalidated_ids);
    CO_RETURN_IF_ERROR(co_await validation);
  } else if (table_id != 0) {
    CO_RETURN_IF_ERROR(co_await copier_.CopyTable(table_id));
  } else if (needs_validation) {
    const std::shared_ptr<const EditedCatalog> current = metadata_.GetState().edited_catalog;
    const Result<bool> validation =
        co_await ValidateLastEdit(context_.service, context_.locks, context_.interruption,
                                  metadata_.MakeCommitRequest(), previous.get(), *current);
    CO_RETURN_IF_ERROR(validation.status());
  }
  co_return result;
}

sql::ddl::EditContext SchemaEditor::MakeEditContext(
    const DdlContext& context, const std::shared_ptr<ConstantEvaluator>& constants) const {
  std::string salt(pgwire::kScramSaltBytes, '\0');
  context_.service.loop().FillSecureRandom(salt);
  sql::ddl::EditContext edit_context{
      .role_id = context.role_id,
      .session_role_id = context.session_role_id,
      .evaluation = context.evaluation,
      .statement = context.statement,
      .is_in_transaction_block = context.is_in_transaction_block,
      .search_path = context.search_path,
      .initial_database_name = context_.service.config().database_name,
      .default_shard_count = context_.service.config().default_shard_count,
      .default_placement_count = context_.service.config().default_placement_count,
      .system_catalog = context.system_catalog};
  // An edit has one password, which replays need not hash again.
  const auto verifier = std::make_shared<std::string>();
  edit_context.make_password_verifier = [salt, verifier](std::string_view password) {
    if (pgwire::ParseScramVerifier(password).has_value()) return std::string(password);
    if (verifier->empty()) {
      *verifier = pgwire::FormatScramVerifier(pgwire::ComputeScramVerifier(password, salt));
    }
    return *verifier;
  };
  edit_context.evaluate_constant = std::bind_front(&ConstantEvaluator::Evaluate, constants);
  return edit_context;
}

Status SchemaEditor::StartCounters(const sql::ddl::Draft& draft, PrivateSequences* counters,
                                   DdlResult* result) const {
  const catalog::CatalogPtr old_catalog = metadata_.GetCatalog();
  for (const catalog::Sequence& sequence : draft.catalog.sequences) {
    const catalog::ObjectId id = sequence.id();
    const catalog::Sequence* old_sequence = old_catalog->FindSequence(id);
    const metadata::SequenceCounter* published =
        old_sequence != nullptr ? context_.service.metadata().snapshot()->sequences.Find(id)
                                : nullptr;
    const bool is_restarted = draft.sequence_restarts.contains(id);
    const bool is_configured = draft.configured_sequences.contains(id);
    const bool is_altered = published != nullptr &&
                            (is_configured || !catalog::IsSameDefinition(*old_sequence, sequence));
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

}  // namespace kintsugi::coordinator
