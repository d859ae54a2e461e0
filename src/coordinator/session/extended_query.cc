#include <algorithm>

#include "coordinator/session/background_conversion.h"
#include "coordinator/session/compilation.h"
#include "coordinator/session/cursor_commands.h"
#include "coordinator/session/deferred_calls.h"
#include "coordinator/session/session.h"
#include "coordinator/session/statement_runner.h"

namespace kintsugi::coordinator {
namespace {

// COPY FROM consumes the Sync that follows its Execute, so that Sync does not end the transaction.
bool IsCopyFrom(const CompiledStatement& statement) {
  return statement.kind == CompiledStatement::Kind::kUtility &&
         statement.parsed.node->copy_stmt().is_from();
}

// PostgreSQL commits these at once if they are the first statement before a Sync.
bool MustCommitByItself(const CompiledStatement& statement) {
  if (statement.kind == CompiledStatement::Kind::kEmpty) return true;
  if (statement.kind != CompiledStatement::Kind::kUtility) return false;
  const pg_query::Node& node = *statement.parsed.node;
  return node.vacuum_stmt().is_vacuumcmd() || node.index_stmt().concurrent() ||
         node.drop_stmt().concurrent() || node.discard_stmt().target() == pg_query::DISCARD_ALL;
}

// PostgreSQL runs a portal that writes as a whole at its first Execute, and any other row by row.
bool IsQuery(const CompiledStatement& statement) {
  const sql::Plan& plan = statement.plan();
  return statement.kind == CompiledStatement::Kind::kPlan &&
         plan.command == sql::Command::kSelect &&
         std::ranges::none_of(plan.steps, &sql::Step::IsWrite);
}

// Converting such a value only validates it.
bool IsStoredVerbatim(types::Oid type, types::Format format) {
  return type == types::oid::kText || type == types::oid::kVarchar ||
         (type == types::oid::kBytea && format == types::Format::kBinary);
}

}  // namespace

Task<Status> Session::HandleParse(std::string_view payload) {
  CO_ASSIGN_OR_RETURN(const pgwire::ParseMessage message, pgwire::DecodeParse(payload));
  SetQueryText(message.query);
  if (message.statement_name.empty()) state_.prepared_statements.Remove("");
  if (MustWaitForLease(message.query)) CO_RETURN_IF_ERROR(co_await state_.WaitUntilServing());
  state_.PrepareForStatement();
  CompiledStatementPtr statement =
      state_.plan_cache.Find(message.query, message.parameter_types, state_.GetCatalogs());
  if (statement == nullptr) {
    CO_RETURN_IF_ERROR(types::ValidateUtf8(message.query));
    CO_ASSIGN_OR_RETURN(const auto statements, co_await ParseStatements(state_, message.query));
    if (statements.size() > 1) {
      co_return MakeError(sqlstate::kSyntaxError,
                          "cannot insert multiple commands into a prepared statement");
    }
    state_.PrepareForStatement();
    CO_ASSIGN_OR_RETURN(statement, co_await CompileForSession(state_, statements[0], true,
                                                              message.parameter_types));
  }
  CO_RETURN_IF_ERROR(state_.CheckTransactionUsable(statement.get()));
  PreparedStatement prepared{.compiled = std::move(statement)};
  if (!message.statement_name.empty() && prepared.compiled->plan().has_unconverted_literals) {
    CO_ASSIGN_OR_RETURN(prepared, co_await PrepareInSessionContext(
                                      state_, prepared.compiled->parsed, message.parameter_types));
  }
  CO_RETURN_IF_ERROR(
      state_.prepared_statements.Add(message.statement_name, std::move(prepared), state_.memory));
  pgwire::AppendSignal(pgwire::Signal::kParseComplete, state_.stream.output());
  co_return Status();
}

Task<Status> Session::ConvertLargeParameters(std::string_view payload) {
  CO_RETURN_IF_ERROR(pgwire::DecodeBind(payload, bind_));
  CO_ASSIGN_OR_RETURN(const auto statement, state_.prepared_statements.Find(bind_.statement_name));
  CO_RETURN_IF_ERROR(state_.CheckTransactionUsable(statement->compiled.get()));
  // Compiling it again keeps these types.
  const std::vector<types::Type>& parameter_types = statement->compiled->plan().parameter_types;
  if (bind_.parameters.size() != parameter_types.size()) co_return Status();
  struct Input {
    size_t index;
    types::Type type;
    types::Format format;
    std::string bytes;
  };
  std::vector<Input> inputs;
  size_t size_bytes = 0;
  for (size_t i = 0; i < parameter_types.size(); ++i) {
    const types::Format format = bind_.parameter_formats.GetFormat(i);
    if (!bind_.parameters[i] || IsStoredVerbatim(parameter_types[i].oid, format)) continue;
    Input& input = inputs.emplace_back(Input{i, parameter_types[i], format, {}});
    CO_RETURN_IF_ERROR(ReserveCapacity(input.bytes, bind_.parameters[i]->size()));
    size_bytes += input.bytes.assign(*bind_.parameters[i]).size();
  }
  if (size_bytes <= kMaxInlineParameterBytes) co_return Status();
  state_.PrepareForStatement();
  const auto values = std::make_shared<decltype(converted_parameters_)>(parameter_types.size());
  Conversion conversion = [inputs = std::move(inputs),
                           values](const types::EvaluationContext& context) {
    for (const Input& input : inputs) {
      const auto parse =
          input.format == types::Format::kText ? types::ParseText : types::ParseBinary;
      // BindParameters() reports it, after the errors of earlier parameters.
      if (!(*values)[input.index].emplace(parse(input.type, input.bytes, context)).ok()) break;
    }
    return Status();
  };
  const Timer timeout = state_.StartPreparationTimeout();
  Task<Status> task = ConvertInBackground(state_.context.loop(), state_.evaluation,
                                          std::move(conversion), &state_.preparation_cancellation);
  CO_RETURN_IF_ERROR(co_await task);
  converted_parameters_ = std::move(*values);
  co_return Status();
}

Status Session::HandleBind(std::string_view payload) {
  RETURN_IF_ERROR(pgwire::DecodeBind(payload, bind_));
  ASSIGN_OR_RETURN(auto statement, state_.prepared_statements.Find(bind_.statement_name));
  RETURN_IF_ERROR(state_.CheckTransactionUsable(statement->compiled.get()));
  state_.PrepareForStatement();
  if (!statement->compiled->IsCurrent(state_.GetCatalogs()) && stale_statement_ == nullptr) {
    stale_statement_ = std::move(statement);
    return {};
  }
  const sql::Plan& plan = statement->compiled->plan();
  if (bind_.parameters.size() != plan.parameter_types.size()) {
    return MakeError(
        sqlstate::kProtocolViolation,
        "bind message supplies {} parameters, but prepared statement \"{}\" requires {}",
        bind_.parameters.size(), bind_.statement_name, plan.parameter_types.size());
  }
  ASSIGN_OR_RETURN(const auto portal,
                   state_.portals.Open(bind_.portal_name, state_.transaction.savepoint_count()));
  portal->statement = std::move(statement);
  portal->result_formats = bind_.result_formats.encoded();
  if (Status status = BindParameters(plan, *portal); !status.ok()) {
    portal->ReleaseParameters();
    state_.portals.Close(bind_.portal_name);
    return status;
  }
  if (!plan.tables.empty() && IsQuery(*portal->statement->compiled))
    unstarted_portal_name_ = bind_.portal_name;
  pgwire::AppendSignal(pgwire::Signal::kBindComplete, state_.stream.output());
  return {};
}

Status Session::BindParameters(const sql::Plan& plan, Portal& portal) {
  // The unnamed portal's short parameters are not worth a charge.
  constexpr size_t kMinChargedBytes = 1 << 20;
  portal.ReleaseParameters();
  size_t size_bytes = 0;
  for (size_t i = 0; i < bind_.parameters.size(); ++i) {
    Status status;
    if (i < converted_parameters_.size() && converted_parameters_[i]) {
      status = converted_parameters_[i]->status();
      if (status.ok()) portal.parameters.push_back(**std::move(converted_parameters_[i]));
    } else {
      types::ValueView value;
      if (bind_.parameters[i]) {
        status = types::ParseValue(plan.parameter_types[i], bind_.parameter_formats.GetFormat(i),
                                   *bind_.parameters[i], state_.evaluation, &scratch_, &value);
      }
      if (status.ok()) portal.parameters.emplace_back(value);
    }
    if (!status.ok()) {
      Error error = status.error();
      error.context = bind_.portal_name.empty()
                          ? fmt::format("unnamed portal parameter ${}", i + 1)
                          : fmt::format("portal \"{}\" parameter ${}", bind_.portal_name, i + 1);
      return error;
    }
    size_bytes += sizeof(types::Value) + portal.parameters.back().view().bytes().size();
    if (size_bytes < kMinChargedBytes) continue;
    portal.charge = {state_.memory, size_bytes};
    RETURN_IF_ERROR(state_.memory->CheckLimits());
  }
  if (bind_.portal_name.empty()) return {};
  // The portal keeps its statement after the next Parse has replaced the unnamed one.
  size_bytes += bind_.portal_name.size() + portal.result_formats.size() +
                (portal.statement->is_named ? 0 : EstimateMemoryBytes(portal.statement->compiled));
  portal.charge = {state_.memory, size_bytes};
  return state_.memory->CheckLimits();
}

Status Session::HandleDescribe(std::string_view payload) {
  ASSIGN_OR_RETURN(const pgwire::ObjectReference object, pgwire::DecodeObjectReference(payload));
  if (object.is_portal) {
    ASSIGN_OR_RETURN(const auto portal, state_.portals.Find(object.name, "portal"));
    const pgwire::FormatCodes formats(portal->result_formats);
    if (portal->pending_rows == nullptr) {
      return DescribeResult(state_, *portal->statement->compiled, formats);
    }
    DescribeColumns(portal->pending_rows->columns, formats, state_.stream.output());
    return {};
  }
  ASSIGN_OR_RETURN(const auto statement, state_.prepared_statements.Find(object.name));
  state_.PrepareForStatement();
  if (!statement->compiled->IsCurrent(state_.GetCatalogs()) && stale_statement_ == nullptr) {
    stale_statement_ = statement;
    return {};
  }
  pgwire::AppendParameterDescription(statement->compiled->plan().parameter_types,
                                     state_.stream.output());
  return DescribeResult(state_, *statement->compiled, {});
}

Task<Status> Session::RevalidateAndRepeat(pgwire::Frame frame) {
  const std::string payload(frame.payload);
  const bool is_bind = frame.type == 'B';
  Status status = co_await Revalidate(state_, *stale_statement_);
  // Without a lease the catalog may be stale, so Execute waits for one and tries again.
  if (status.ok() || (is_bind && !state_.context.is_serving())) {
    status = is_bind ? HandleBind(payload) : HandleDescribe(payload);
  }
  stale_statement_ = nullptr;
  co_return status;
}

Status Session::HandleClose(std::string_view payload) {
  ASSIGN_OR_RETURN(const pgwire::ObjectReference object, pgwire::DecodeObjectReference(payload));
  if (object.is_portal) {
    state_.portals.Close(object.name);
  } else {
    state_.prepared_statements.Remove(object.name);
  }
  pgwire::AppendSignal(pgwire::Signal::kCloseComplete, state_.stream.output());
  return {};
}

Task<Status> Session::HandleExecute(std::string_view payload) {
  CO_ASSIGN_OR_RETURN(const pgwire::ExecuteMessage message, pgwire::DecodeExecute(payload));
  CO_ASSIGN_OR_RETURN(const auto portal, state_.portals.Find(message.portal_name, "portal"));
  if (portal->statement != nullptr) state_.activity.statement = portal->statement;
  const uint64_t max_row_count = message.max_row_count == 0 ? kNoRowLimit : message.max_row_count;
  if (portal->state == Portal::State::kReady && max_row_count != kNoRowLimit &&
      portal->statement->compiled->plan().call_order == sql::CallOrder::kPerRow &&
      IsQuery(*portal->statement->compiled)) {
    CO_RETURN_IF_ERROR(state_.CheckTransactionUsable(nullptr));
    unstarted_portal_name_ = message.portal_name;
    CO_RETURN_IF_ERROR(co_await StartPortal());
  }
  if (portal->state != Portal::State::kReady)
    co_return co_await ResumePortal(portal, max_row_count);
  PreparedStatement& prepared = *portal->statement;
  const bool is_unnamed = message.portal_name.empty();
  CO_RETURN_IF_ERROR(state_.CheckTransactionUsable(prepared.compiled.get()));

  // Everything up to Sync is one transaction. A lone statement commits by itself, which saves a
  // round trip to the worker, so the next message decides. A client cannot expect a reply before it
  // sends that message.
  if (state_.transaction.state() == TransactionBlock::State::kNone &&
      !MustCommitByItself(*prepared.compiled)) {
    pgwire::Frame next;
    while (state_.stream.PeekFrame(next).ok() && next.size == 0) {
      co_await state_.stream.WaitForInput();
      RestartStatementTimeout();
    }
    if (next.type != 'S' || IsCopyFrom(*prepared.compiled)) state_.transaction.BeginImplicit();
  }
  ResultWriter writer(
      state_.context, state_.stream, state_.evaluation,
      {.formats = pgwire::FormatCodes(portal->result_formats),
       .max_row_count = max_row_count,
       .is_last_fetch = state_.transaction.state() == TransactionBlock::State::kNone});
  CO_RETURN_IF_ERROR(cancel_reason_);
  metrics_.statement_count.Add();
  portal->state = Portal::State::kDone;
  for (int attempt = 1; attempt <= kMaxCompilationAttemptCount; ++attempt) {
    state_.PrepareForStatement();
    if (!prepared.compiled->IsCurrent(state_.GetCatalogs())) {
      const Status status = co_await Revalidate(state_, prepared);
      if (!status.ok()) {
        if (state_.context.is_serving()) co_return status;
        CO_RETURN_IF_ERROR(co_await state_.WaitUntilServing());
        continue;
      }
    }
    const Result<CommandTag> tag =
        co_await RunStatement(state_, *prepared.compiled, portal->parameters, writer);
    if (tag.status().HasCode(kCatalogChanged)) continue;
    if (is_unnamed) portal->ReleaseParameters();
    CO_RETURN_IF_ERROR(tag.status());
    if (writer.has_queued_rows()) CO_RETURN_IF_ERROR(co_await SendQueuedRows(state_, writer));
    RecordStatement(*prepared.compiled, *tag);
    if (!writer.has_reached_limit()) {
      SendCommandTag(*tag);
      if (state_.transaction.state() == TransactionBlock::State::kNone &&
          prepared.compiled->kind == CompiledStatement::Kind::kUtility &&
          MustCommitByItself(*prepared.compiled)) {
        state_.transaction.EndAutocommit();
      }
      co_return Status();
    }
    const sql::Plan& plan = prepared.compiled->plan();
    const bool is_query = IsQuery(*prepared.compiled);
    if (is_query && tag->row_count > max_row_count) CO_RETURN_IF_ERROR(CheckPartialFetch(plan));
    if (auto rows = writer.TakeExcessRows()) {
      SuspendPortal(state_, plan, std::move(rows), *portal);
      if (!is_query) portal->start_settings = nullptr;
      CO_RETURN_IF_ERROR(co_await RetainRows(state_, *portal->pending_rows));
    }
    pgwire::AppendSignal(pgwire::Signal::kPortalSuspended, state_.stream.output());
    co_return Status();
  }
  co_return MakeCatalogContentionError();
}

bool Session::MustStartPortalBefore(const pgwire::Frame& frame) {
  const std::string_view name = *unstarted_portal_name_;
  const auto starts_with_name = [name](std::string_view fields) {
    return fields.substr(0, fields.find('\0')) == name;
  };
  const bool runs_or_closes_portal =
      ((frame.type == 'E' || frame.type == 'B') && starts_with_name(frame.payload)) ||
      (frame.type == 'C' && frame.payload.starts_with('P') &&
       starts_with_name(frame.payload.substr(1))) ||
      (frame.type == 'S' && !state_.transaction.is_in_block()) ||
      (frame.type == 'Q' && name.empty()) || frame.type == 'X' || is_skipping_;
  if (runs_or_closes_portal) unstarted_portal_name_.reset();
  return !runs_or_closes_portal && frame.type != 'D';
}

Task<Status> Session::StartPortal() {
  const std::string name = *std::exchange(unstarted_portal_name_, std::nullopt);
  CO_ASSIGN_OR_RETURN(const auto portal, state_.portals.Find(name, "portal"));
  PreparedStatement& prepared = *portal->statement;
  state_.activity.statement = portal->statement;
  state_.transaction.BeginImplicit();
  metrics_.statement_count.Add();
  for (int attempt = 1; attempt <= kMaxCompilationAttemptCount; ++attempt) {
    CO_RETURN_IF_ERROR(cancel_reason_);
    CO_RETURN_IF_ERROR(co_await state_.WaitUntilServing());
    state_.PrepareForStatement();
    CO_RETURN_IF_ERROR(co_await Revalidate(state_, prepared));
    const CompiledStatementPtr statement = prepared.compiled;
    auto rows = co_await SpoolQuery(state_, *statement, portal->parameters, /*is_lazy=*/true);
    if (rows.status().HasCode(kCatalogChanged)) continue;
    if (name.empty()) portal->ReleaseParameters();
    CO_RETURN_IF_ERROR(rows.status());
    SuspendPortal(state_, statement->plan(), *std::move(rows), *portal);
    co_return Status();
  }
  co_return MakeCatalogContentionError();
}

Task<Status> Session::ResumePortal(std::shared_ptr<Portal> portal, uint64_t max_row_count) {
  CO_RETURN_IF_ERROR(state_.CheckTransactionUsable(nullptr));
  const sql::Plan* plan = nullptr;
  if (portal->statement != nullptr) plan = &portal->statement->compiled->plan();
  uint64_t row_count = 0;
  if (portal->pending_rows != nullptr) {
    CO_RETURN_IF_ERROR(cancel_reason_);
    state_.PrepareForStatement();
    ResultWriter writer(state_.context, state_.stream, state_.evaluation,
                        {.formats = pgwire::FormatCodes(portal->result_formats)});
    CO_RETURN_IF_ERROR(writer.Start(portal->pending_rows->columns));
    CO_ASSIGN_OR_RETURN(row_count, co_await FetchRows(state_, *portal, max_row_count,
                                                      /*skips_rows=*/false, writer));
  } else if (plan == nullptr || !plan->returns_rows) {
    co_return MakeError(sqlstate::kObjectNotInPrerequisiteState, "portal cannot be run again");
  }
  if (row_count == max_row_count) {
    pgwire::AppendSignal(pgwire::Signal::kPortalSuspended, state_.stream.output());
  } else {
    SendCommandTag(MakePlanTag(plan != nullptr ? plan->command : sql::Command::kSelect, row_count));
  }
  co_return Status();
}

}  // namespace kintsugi::coordinator
