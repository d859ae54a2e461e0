#pragma once

#include "common/status.h"
#include "replication/shard_state.h"
#include "rpc/data.pb.h"

namespace kintsugi::replication {

inline rpc::Response MakeResponse(uint64_t sequence, rpc::Outcome outcome = rpc::OK) {
  rpc::Response response;
  response.set_sequence(sequence);
  response.set_outcome(outcome);
  return response;
}

inline rpc::Response MakeResultResponse(uint64_t sequence, WriteResult result) {
  rpc::Response response = MakeResponse(sequence);
  if (!result.rows.empty()) response.set_rows(std::move(result.rows));
  response.set_row_count(result.row_count);
  response.set_changed_row_count(result.changed_row_count);
  return response;
}

inline rpc::Response MakeErrorResponse(uint64_t sequence, const Status& status) {
  rpc::Response response = MakeResponse(sequence, rpc::FAILED);
  const Error& error = status.error();
  rpc::ErrorDetails& details = *response.mutable_error();
  details.set_sqlstate(error.sqlstate);
  details.set_message(error.message);
  details.set_detail(error.detail);
  details.set_hint(error.hint);
  details.set_table_name(error.table_name);
  details.set_column_name(error.column_name);
  details.set_constraint_name(error.constraint_name);
  return response;
}

inline rpc::AppendResult MakeRefusal(const rpc::Append& append) {
  rpc::AppendResult result;
  result.set_shard_id(append.shard_id());
  result.set_stream_id(append.stream_id());
  result.set_status(rpc::AppendResult::REFUSED);
  return result;
}

}  // namespace kintsugi::replication
