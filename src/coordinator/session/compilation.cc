#include "coordinator/session/compilation.h"

#include <algorithm>

#include "common/probe.h"
#include "io/long_work.h"
#include "sql/enum_literals.h"

namespace kintsugi::coordinator {
namespace {

// Parsing and compiling this much text takes a few milliseconds.
constexpr size_t kMaxInlineStatementBytes = size_t{16} << 10;

bool HaveSameResult(const sql::Plan& left, const sql::Plan& right) {
  return left.returns_rows == right.returns_rows &&
         std::equal(left.result_columns.begin(), left.result_columns.end(),
                    right.result_columns.begin(), right.result_columns.end(),
                    [](const sql::ResultColumn& first, const sql::ResultColumn& second) {
                      return first.name == second.name && first.type == second.type;
                    });
}

template <typename Outcome>
Task<> StoreOutcome(Task<Outcome> task, std::optional<Outcome>& outcome) {
  outcome.emplace(co_await task);
}

template <typename Work>
Task<std::invoke_result_t<Work&>> RunBeforeExecution(SessionContext& session, Work work) {
  const Timer timeout = session.StartPreparationTimeout();
  std::optional<std::invoke_result_t<Work&>> outcome;
  const Promise<> finished(session.context.loop());
  TaskScope scope;
  scope.Spawn(ForwardResult(
      StoreOutcome(RunLongWork(session.context.loop(), std::move(work)), outcome), finished));
  CO_RETURN_IF_ERROR(co_await WaitForSignal(finished, &session.preparation_cancellation));
  co_return *std::move(outcome);
}

// After a rollback, another label may get an uncommitted enum value's encoding. So the literals of
// such values do not follow a renaming.
Result<CompiledStatementPtr> ForgetUncommittedEnumValues(const SessionContext& session,
                                                         Result<CompiledStatementPtr> compiled) {
  if (!compiled.ok()) return compiled;
  const CompiledStatement& original = **compiled;
  const catalog::NameResolver published(session.context.snapshot()->catalog->definitions(),
                                        *session.search_path);
  const auto is_uncommitted = [&](const auto& entry) {
    return !sql::HasEnumValue(published, entry.second);
  };
  if (std::ranges::none_of(original.plan().enum_literals, is_uncommitted)) return compiled;
  const auto copy = std::make_shared<CompiledStatement>();
  copy->kind = original.kind;
  copy->parsed = original.parsed;
  copy->is_whole_query = original.is_whole_query;
  copy->catalog_version = original.catalog_version;
  copy->search_path_key = original.search_path_key;
  copy->body = original.body;
  copy->direct_expression = original.direct_expression;
  copy->write_name = original.write_name;
  copy->calls_routine = original.calls_routine;
  std::erase_if(copy->body.plan.enum_literals, is_uncommitted);
  return CompiledStatementPtr(copy);
}

// `preparation_context` is null for a statement that sessions may share.
Task<Result<CompiledStatementPtr>> CompileParsed(
    SessionContext& session, sql::ParsedStatement parsed, bool is_whole_query,
    std::vector<types::Oid> parameter_types,
    std::shared_ptr<const types::EvaluationContext> preparation_context) {
  if (parsed.node != nullptr && !parsed.node->has_transaction_stmt()) {
    CO_RETURN_IF_ERROR(session.CheckTransactionUsable(nullptr));
  }
  if (parsed.text.size() <= kMaxInlineStatementBytes) {
    Result<CompiledStatementPtr> compiled =
        preparation_context == nullptr
            ? session.plan_cache.Compile(parsed, is_whole_query, parameter_types,
                                         session.GetCatalogs())
            : CompileStatement(parsed, is_whole_query, parameter_types, session.GetCatalogs(),
                               kInlineCompilationBudget, preparation_context.get());
    if (!compiled.status().HasCode(kWorkBudgetExceededCode))
      co_return ForgetUncommittedEnumValues(session, std::move(compiled));
  }
  KINTSUGI_PROBE("coordinator.compiled_in_background");
  auto compile = [=, catalog = session.catalog, path = session.search_path,
                  system = &session.system_catalog] {
    return CompileStatement(parsed, is_whole_query, parameter_types, {*catalog, *system, *path},
                            /*work_budget=*/0, preparation_context.get());
  };
  auto task = RunBeforeExecution(session, std::move(compile));
  co_return ForgetUncommittedEnumValues(session, co_await task);
}

}  // namespace

Task<Result<std::vector<sql::ParsedStatement>>> ParseStatements(SessionContext& session,
                                                                std::string_view query) {
  auto parse = [text = std::string(query)] {
    Result<std::vector<sql::ParsedStatement>> statements = sql::ParseQuery(text);
    if (statements.ok() && statements->empty()) statements->emplace_back();
    return statements;
  };
  if (query.size() <= kMaxInlineStatementBytes) co_return parse();
  auto task = RunBeforeExecution(session, std::move(parse));
  co_return co_await task;
}

Task<Result<CompiledStatementPtr>> CompileForSession(SessionContext& session,
                                                     sql::ParsedStatement parsed,
                                                     bool is_whole_query,
                                                     std::vector<types::Oid> parameter_types) {
  return CompileParsed(session, std::move(parsed), is_whole_query, std::move(parameter_types),
                       nullptr);
}

Task<Result<PreparedStatement>> PrepareInSessionContext(SessionContext& session,
                                                        sql::ParsedStatement parsed,
                                                        std::vector<types::Oid> parameter_types) {
  auto context = std::make_shared<types::EvaluationContext>();
  context->transaction_timestamp = session.evaluation.transaction_timestamp;
  context->time_zone = session.evaluation.time_zone;
  context->interval_style = session.evaluation.interval_style;
  auto task = CompileParsed(session, std::move(parsed), false, std::move(parameter_types), context);
  CO_ASSIGN_OR_RETURN(CompiledStatementPtr compiled, co_await task);
  co_return PreparedStatement{.compiled = std::move(compiled),
                              .preparation_context = std::move(context)};
}

Task<Status> Revalidate(SessionContext& session, PreparedStatement& statement) {
  const CompiledStatementPtr stale = statement.compiled;
  if (stale->IsCurrent(session.GetCatalogs())) co_return Status();
  std::vector<types::Oid> parameter_types;
  for (const types::Type type : stale->plan().parameter_types) parameter_types.push_back(type.oid);
  sql::ParsedStatement parsed = stale->parsed;
  if (stale->search_path_key == session.search_path->key) {
    const auto renamed =
        sql::UpdateEnumLabels(*parsed.node, stale->plan(), session.GetCatalogs().GetNames());
    if (renamed != nullptr) parsed.node = renamed;
  }
  const bool is_whole_query = stale->is_whole_query && parsed.node == stale->parsed.node;
  auto task = CompileParsed(session, std::move(parsed), is_whole_query, std::move(parameter_types),
                            statement.preparation_context);
  CO_ASSIGN_OR_RETURN(CompiledStatementPtr fresh, co_await task);
  if (stale->kind == CompiledStatement::Kind::kPlan &&
      !HaveSameResult(stale->plan(), fresh->plan())) {
    // PostgreSQL holds table locks from Parse on, so a client of the unnamed statement does not
    // expect 0A000 here.
    co_return MakeError(
        statement.is_named ? sqlstate::kFeatureNotSupported : sqlstate::kSerializationFailure, "{}",
        kResultTypeChangedMessage);
  }
  if (statement.is_named) {
    statement.charge = {session.memory, EstimateMemoryBytes(fresh)};
    if (const Status status = session.memory->CheckLimits(); !status.ok()) {
      statement.charge = {session.memory, EstimateMemoryBytes(statement.compiled)};
      co_return status;
    }
  }
  statement.compiled = std::move(fresh);
  co_return Status();
}

}  // namespace kintsugi::coordinator
