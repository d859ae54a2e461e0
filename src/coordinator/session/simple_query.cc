#include "coordinator/session/compilation.h"
#include "coordinator/session/session.h"
#include "coordinator/session/statement_runner.h"

namespace kintsugi::coordinator {

Task<Status> Session::HandleQuery(std::string_view payload) {
  CO_ASSIGN_OR_RETURN(const std::string_view query, pgwire::DecodeText(payload));
  SetQueryText(query);
  CO_RETURN_IF_ERROR(types::ValidateUtf8(query));
  state_.prepared_statements.Remove("");
  state_.portals.Close("");
  if (MustWaitForLease(query)) CO_RETURN_IF_ERROR(co_await state_.WaitUntilServing());

  state_.PrepareForStatement();
  CompiledStatementPtr statement;
  if (state_.transaction.state() != TransactionBlock::State::kFailed) {
    statement =
        state_.plan_cache.FindTemplate(query, state_.GetCatalogs(), state_.evaluation, literals_);
    if (statement == nullptr && PlanCache::IsLongTemplate(query)) {
      Task<> compilation = state_.plan_cache.AddLongTemplate(
          state_.context.loop(), std::string(query), state_.catalog, state_.search_path);
      co_await compilation;
      CO_RETURN_IF_ERROR(cancel_reason_);
      state_.PrepareForStatement();
      statement =
          state_.plan_cache.FindTemplate(query, state_.GetCatalogs(), state_.evaluation, literals_);
    }
  }
  if (statement == nullptr) {
    literals_.clear();
    statement = state_.plan_cache.Find(query, {}, state_.GetCatalogs());
    if (statement != nullptr) CO_RETURN_IF_ERROR(CheckNoParameters(*statement));
  }
  if (statement != nullptr) {
    const Status status = co_await RunSimpleStatement(std::move(statement), /*is_last=*/true);
    if (!status.HasCode(kCatalogChanged)) co_return status;
  }
  co_return co_await RunParsedStatements(query);
}

Task<Status> Session::RunParsedStatements(std::string_view query) {
  literals_.clear();
  CO_ASSIGN_OR_RETURN(const auto statements, co_await ParseStatements(state_, query));
  const std::vector<types::Oid> no_parameter_types;
  const bool is_single = statements.size() == 1;
  for (const sql::ParsedStatement& parsed : statements) {
    if (!is_single) state_.transaction.BeginMultiStatementQuery();
    UpdateTransactionTimer(/*is_running=*/true);
    const bool is_last = &parsed == &statements.back();
    for (int attempt = 1;; ++attempt) {
      state_.PrepareForStatement();
      CO_ASSIGN_OR_RETURN(
          CompiledStatementPtr statement,
          co_await CompileForSession(state_, parsed, is_single, no_parameter_types));
      CO_RETURN_IF_ERROR(CheckNoParameters(*statement));
      CO_RETURN_IF_ERROR(cancel_reason_);
      const Status status = co_await RunSimpleStatement(std::move(statement), is_last);
      if (status.ok()) break;
      if (!status.HasCode(kCatalogChanged)) co_return status;
      if (attempt == kMaxCompilationAttemptCount) co_return MakeCatalogContentionError();
    }
    if (is_last) break;
    state_.stream.FlushIfLarge();
    CO_RETURN_IF_ERROR(co_await state_.stream.WaitUntilWritable(nullptr));
    co_await Sleep(state_.context.loop(), 0);
    RestartStatementTimeout();
  }
  co_return Status();
}

Task<Status> Session::RunSimpleStatement(CompiledStatementPtr statement, bool is_last) {
  CO_RETURN_IF_ERROR(state_.CheckTransactionUsable(statement.get()));
  metrics_.statement_count.Add();
  ResultWriter writer(state_.context, state_.stream, state_.evaluation,
                      {.sends_description = true});
  CO_ASSIGN_OR_RETURN(const CommandTag tag,
                      co_await RunStatement(state_, *statement, literals_, writer));
  if (writer.has_queued_rows()) CO_RETURN_IF_ERROR(co_await SendQueuedRows(state_, writer));
  // The commit precedes the last tag, so that the client sees either success or an error.
  if (is_last && state_.transaction.state() == TransactionBlock::State::kImplicit) {
    RestartStatementTimeout();
    CO_RETURN_IF_ERROR(co_await state_.transaction.Commit());
  }
  RecordStatement(*statement, tag);
  SendCommandTag(tag);
  co_return Status();
}

}  // namespace kintsugi::coordinator
