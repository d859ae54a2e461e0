#include "coordinator/schema/reference_writer.h"

#include <algorithm>
#include <utility>

#include "coordinator/reference/rows.h"
#include "io/long_work.h"
#include "rpc/deferred_checks.h"
#include "sql/ddl/change_plan.h"
#include "sql/ddl/unique_violation.h"

namespace kintsugi::coordinator {
namespace {

bool IsDeferred(const catalog::Catalog& catalog, const rpc::TransactionState& modes,
                const KeyRemoval& removal) {
  if (std::ranges::count(modes.check_substitutions(), removal.constraint_id,
                         &rpc::CheckSubstitution::constraint_id) > 0) {
    return true;
  }
  const catalog::Constraint& constraint = *catalog.FindConstraint(removal.constraint_id).constraint;
  return constraint.is_deferrable() && GetAction(catalog, removal) == catalog::ACTION_NO_ACTION &&
         rpc::IsDeferred(modes, constraint.id(), constraint.is_initially_deferred());
}

}  // namespace

Task<Result<ReferenceWriteResult>> ReferenceWriter::WriteReferenceTable(TableId table_id,
                                                                        rpc::Statement statement,
                                                                        ReferenceSnapshotPtr base) {
  const catalog::CatalogPtr catalog = metadata_.GetCatalog();
  const rpc::TransactionState modes = statement.transaction_state();
  ReferenceSnapshotPtr references = metadata_.AddPrivateReferences(base);
  CO_ASSIGN_OR_RETURN(
      ReferenceWorkspace::Outcome outcome,
      co_await RunInWorkspace(table_id, std::move(statement), std::move(references)));
  for (KeyRemoval& removal : outcome.effect.removals) {
    removal.is_deferred = IsDeferred(*catalog, modes, removal);
  }
  PrivateState state = metadata_.GetState();
  state.base_references = std::move(base);
  state.references = outcome.references;
  CO_RETURN_IF_ERROR(metadata_.AddEffect(std::move(outcome.effect), std::move(state)));
  context_.shards.RecordKeyEvents(outcome.result.key_events, *catalog, modes);
  co_return ReferenceWriteResult{std::move(outcome.result.rows), outcome.result.row_count,
                                 outcome.result.changed_row_count,
                                 std::move(outcome.result.captured_rows)};
}

Task<Status> ReferenceWriter::LockReferenceTables(std::set<TableId> table_ids) {
  std::erase_if(table_ids, [this](TableId id) {
    return metadata_.GetPublishedCatalog()->FindTable(id) == nullptr;
  });
  if (metadata_.GetState().effect_count == 0 && !context_.stage.has_begun() &&
      !context_.locks.Covers(table_ids)) {
    context_.locks.Release();
  }
  CO_RETURN_IF_ERROR(
      co_await context_.interruption.Run(context_.locks.Acquire(std::move(table_ids))));
  co_return metadata_.Rebase();
}

bool ReferenceWriter::NeedsPadding(const catalog::Table& table) const {
  catalog::Table padded_table;
  if (const auto found = metadata_.GetState().padded_column_ids.find(table.id());
      found != metadata_.GetState().padded_column_ids.end()) {
    padded_table.set_last_column_id(found->second);
  } else if (const catalog::Table* old_table =
                 metadata_.GetPublishedCatalog()->FindTable(table.id())) {
    padded_table.set_last_column_id(old_table->last_column_id());
  }
  return sql::ddl::HasNewInitialValues(padded_table, table);
}

Status ReferenceWriter::AddPaddedRows(const catalog::Table& table, std::string change) {
  const ReferenceSnapshotPtr references = metadata_.GetReferences();
  PrivateState state = metadata_.GetState();
  state.base_references = context_.service.metadata().snapshot()->references;
  ReferenceEffect effect{.change = std::move(change), .table_ids = {table.id()}};
  state.references = references->Apply(effect.change);
  state.padded_column_ids[table.id()] = table.last_column_id();
  return metadata_.AddEffect(std::move(effect), std::move(state));
}

Status ReferenceWriter::AddReferenceRows(const catalog::Table& table, std::string_view rows) {
  std::string change;
  uint64_t row_id = 0;
  for (types::RowReader reader(rows); !reader.at_end();) {
    ASSIGN_OR_RETURN(const std::string_view values,
                     ReadEncodedValues(reader, table.last_column_id()));
    storage::AppendUpsertedRow({++row_id, values, table.id()}, &change);
  }
  return AddPaddedRows(table, std::move(change));
}

Task<Status> ReferenceWriter::RunWorkspaceChecks(ConstraintFilter is_checked) {
  for (const ReferenceEffect& effect : metadata_.GetEffects()) {
    for (const rpc::DeferredCheck& check : effect.deferred_checks) {
      const catalog::Table* table =
          metadata_.GetCatalog()->FindConstraint(check.constraint_id()).table;
      if (table == nullptr || !is_checked(check.constraint_id()) ||
          metadata_.IsChildTruncated(check.constraint_id())) {
        continue;
      }
      const Result<ReferenceWorkspace::Outcome> outcome = co_await RunInWorkspace(
          table->id(), rpc::MakeCheckStatement(check), metadata_.GetReferences());
      CO_RETURN_IF_ERROR(outcome.status());
    }
  }
  co_return Status();
}

Task<Result<ReferenceWorkspace::Outcome>> ReferenceWriter::RunInWorkspace(
    TableId table_id, rpc::Statement statement, ReferenceSnapshotPtr references) {
  const catalog::CatalogPtr catalog = metadata_.GetCatalog();
  KINTSUGI_CHECK(catalog->FindTable(table_id) != nullptr);
  const TableId workspace_id = *FindConnectedReferenceTables(*catalog, table_id).begin();
  std::shared_ptr<ReferenceWorkspace> workspace = context_.service.TakeWorkspace(workspace_id);
  const auto outcome =
      std::make_shared<Result<ReferenceWorkspace::Outcome>>(ReferenceWorkspace::Outcome());
  auto work = [workspace, catalog, table_id, references, statement = std::move(statement),
               outcome] {
    *outcome = workspace->Execute(*catalog, table_id, references, statement);
    return Status();
  };
  Task<Status> execution =
      context_.interruption.Run(RunLongWork(context_.service.loop(), std::move(work)));
  // After an interruption the job may still use the workspace, so that is not returned.
  CO_RETURN_IF_ERROR(co_await execution);
  context_.service.ReturnWorkspace(workspace_id, std::move(workspace));
  if (!outcome->ok()) co_return sql::TranslateUniqueViolation(outcome->status(), *catalog);
  co_return std::move(*outcome);
}

}  // namespace kintsugi::coordinator
