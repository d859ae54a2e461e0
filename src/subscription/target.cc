#include "subscription/target.h"

#include <chrono>
#include <random>
#include <thread>

namespace kintsugi::subscription {
namespace {

constexpr const char* kCreateTable =
    "CREATE TABLE IF NOT EXISTS pg_kintsugi.subscription_progress (subscription_id bigint PRIMARY "
    "KEY, worker_id bigint, commit_count bigint, phase int, lsn text)";

Status MakeFencedError() {
  return MakeError(sqlstate::kObjectInUse, "another worker has taken over the subscription");
}

}  // namespace

bool IsTransient(const Status& status) {
  const std::string& code = status.error().sqlstate;
  // Lost connections, aborted transactions, and shards that are unavailable.
  return code.starts_with("08") || code.starts_with("40") || code.starts_with("57P") ||
         status.HasCode(sqlstate::kObjectNotInPrerequisiteState);
}

Result<Target> Target::Claim(BlockingClient::Parameters login, uint32_t subscription_id,
                             std::stop_token stop) {
  ASSIGN_OR_RETURN(BlockingClient client, BlockingClient::Connect("", login, stop));
  RETURN_IF_ERROR(client.Execute(kCreateTable).status());
  std::random_device random;
  const int64_t worker_id = std::uniform_int_distribution<int64_t>()(random);
  ASSIGN_OR_RETURN(
      const QueryResult row,
      client.Execute(
          fmt::format("INSERT INTO pg_kintsugi.subscription_progress VALUES ({}, {}, 0, 0, '0/0') "
                      "ON CONFLICT (subscription_id) DO UPDATE SET worker_id = excluded.worker_id, "
                      "commit_count = 0 RETURNING phase, lsn",
                      subscription_id, worker_id)));
  Target target(std::move(client), std::move(login),
                fmt::format("subscription_id = {} AND worker_id = {}", subscription_id, worker_id),
                std::move(stop));
  target.progress_.phase = static_cast<Progress::Phase>(std::stoi(row.rows.at(0).at(0)));
  ASSIGN_OR_RETURN(target.progress_.lsn, ParseLsn(row.rows[0].at(1)));
  return target;
}

Status Target::Begin() { return client_.Execute("BEGIN; SET CONSTRAINTS ALL DEFERRED").status(); }

Status Target::Commit(const Progress& progress) {
  const std::vector<std::string> values = {std::to_string(commit_count_),
                                           std::to_string(static_cast<int>(progress.phase)),
                                           FormatLsn(progress.lsn)};
  const std::vector<const char*> parameters = {values[0].c_str(), values[1].c_str(),
                                               values[2].c_str()};
  ASSIGN_OR_RETURN(const QueryResult result,
                   client_.Execute("UPDATE pg_kintsugi.subscription_progress SET commit_count = "
                                   "commit_count + 1, phase = $2, lsn = $3 WHERE commit_count = $1 "
                                   "AND " +
                                       row_condition_,
                                   parameters));
  if (result.changed_row_count != 1) return MakeFencedError();
  RETURN_IF_ERROR(client_.Execute("COMMIT").status());
  ++commit_count_;
  progress_ = progress;
  return {};
}

Status Target::RepeatTransaction(const Progress& progress, const std::function<Status()>& write) {
  ASSIGN_OR_RETURN(client_, BlockingClient::Connect("", login_, stop_));
  RETURN_IF_ERROR(Begin());
  // The lock waits for the outcome of the previous attempt.
  ASSIGN_OR_RETURN(
      const QueryResult row,
      client_.Execute("SELECT commit_count FROM pg_kintsugi.subscription_progress WHERE " +
                      row_condition_ + " FOR UPDATE"));
  if (row.rows.empty()) return MakeFencedError();
  if (row.rows[0].at(0) == std::to_string(commit_count_)) {
    RETURN_IF_ERROR(write());
    return Commit(progress);
  }
  RETURN_IF_ERROR(client_.Execute("ROLLBACK").status());
  ++commit_count_;
  progress_ = progress;
  return {};
}

Status Target::CommitWithRetries(const Progress& progress, const std::function<Status()>& write) {
  constexpr int kMaxAttemptCount = 120;
  Status status = Begin();
  if (status.ok()) status = write();
  if (status.ok()) status = Commit(progress);
  for (int attempt = 1;
       attempt < kMaxAttemptCount && !status.ok() && IsTransient(status) && !stop_.stop_requested();
       ++attempt) {
    std::this_thread::sleep_for(std::chrono::milliseconds(500));
    status = RepeatTransaction(progress, write);
  }
  return status;
}

}  // namespace kintsugi::subscription
