#include "coordinator/session/explain_analyze.h"

#include "coordinator/session/statement_runner.h"
#include "sql/planner/explain.h"
#include "types/row.h"

namespace kintsugi::coordinator {
namespace {

std::string FormatDuration(int64_t duration_us) {
  return fmt::format("{:.3f} ms", static_cast<double>(duration_us) / kMicrosecondsPerMillisecond);
}

// Measures the steps of the session's next statement, and discards its rows.
class StepProfiler final : public RowSink {
 public:
  StepProfiler(SessionContext& session, const sql::Analysis& analysis)
      : session_(session), analysis_(analysis), steps_(analysis.plan.steps.size()) {
    session_.host.set_step_observer(
        [this](size_t index, uint64_t row_count) { FinishStep(index, row_count); });
  }
  ~StepProfiler() override { session_.host.set_step_observer(nullptr); }

  Status AppendRows(RowBatchView batch) override {
    result_row_count_ += batch.row_count;
    return {};
  }
  bool IsFull() const override { return false; }
  Task<Status> WaitUntilWritable(Cancellation* /*cancellation*/) override { co_return Status(); }

  // `tag_row_count` is the result of Executor::Execute().
  RowBatch MakeReport(uint64_t tag_row_count) {
    FinishStep(steps_.size() - 1, result_row_count_);
    RowBatch batch{.column_count = 1};
    const auto add_line = [&](const std::string& line) {
      types::AppendValue(types::ValueView::Text(line), &batch.rows);
      ++batch.row_count;
    };
    for (size_t index = 0; index < steps_.size(); ++index) {
      std::vector<std::string> lines = analysis_.step_descriptions[index];
      lines[0] += FormatMeasurements(index, tag_row_count);
      for (const std::string& line : lines) add_line(line);
    }
    if (analysis_.options.shows_summary) {
      add_line("Execution Time: " + FormatDuration(step_end_time_us_ - start_time_us_));
    }
    return batch;
  }

 private:
  struct StepProfile {
    int64_t duration_us = 0;  // Of all runs.
    uint64_t row_count = 0;   // Of the last run.
    int run_count = 0;
  };

  void FinishStep(size_t index, uint64_t row_count) {
    const int64_t now_us = session_.context.loop().GetMonotonicTimeUs();
    // Plan::fallback may have more steps.
    StepProfile& step = steps_[std::min(index, steps_.size() - 1)];
    step.duration_us += now_us - std::exchange(step_end_time_us_, now_us);
    step.row_count = row_count;
    ++step.run_count;
  }

  std::string FormatMeasurements(size_t index, uint64_t changed_row_count) const {
    const StepProfile& step = steps_[index];
    return fmt::format(
        " (actual {}rows={}{} loops={})",
        analysis_.options.shows_timing ? "time=" + FormatDuration(step.duration_us) + " " : "",
        step.row_count,
        analysis_.plan.counted_step == index ? fmt::format(" changed={}", changed_row_count) : "",
        step.run_count);
  }

  SessionContext& session_;
  const sql::Analysis& analysis_;
  std::vector<StepProfile> steps_;
  const int64_t start_time_us_ = session_.context.loop().GetMonotonicTimeUs();
  int64_t step_end_time_us_ = start_time_us_;
  uint64_t result_row_count_ = 0;
};

}  // namespace

Task<Result<CommandTag>> ExecuteExplainAnalyze(SessionContext& session,
                                               const CompiledStatement& statement,
                                               std::span<const types::Value> parameters,
                                               ResultWriter& writer) {
  CO_RETURN_IF_ERROR(AuthorizePlan(session, statement));
  const sql::Analysis& analysis = *statement.plan().analysis;
  StepProfiler profiler(session, analysis);
  CO_ASSIGN_OR_RETURN(const uint64_t row_count,
                      co_await session.executor.Execute(analysis.plan, statement.catalog_version,
                                                        parameters, profiler));
  session.portals.RecordChanges(analysis.plan, parameters, row_count);
  const RowBatch report = profiler.MakeReport(row_count);
  CO_RETURN_IF_ERROR(writer.Start(statement.plan().result_columns));
  const Status status = writer.AppendRows(report.view());
  if (!status.HasCode(kRowLimitReached)) CO_RETURN_IF_ERROR(status);
  writer.Finish();
  co_return MakePlanTag(sql::Command::kExplain, report.row_count);
}

}  // namespace kintsugi::coordinator
