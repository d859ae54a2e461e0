#include "shard/private_view.h"

#include "common/shrinkable_limit.h"
#include "replication/replay.h"

namespace kintsugi::shard {
namespace {

// A replay needs the whole schema. One below this size is not charged, so a reload would not pay.
const ShrinkableLimit<int64_t> kMinReloadedSchemaBytes("private_view.min_reloaded_schema_bytes",
                                                       256 << 10, 1);

}  // namespace

Status PrivateView::Advance(std::span<const storage::LogRecord> records) {
  KINTSUGI_CHECK(!is_complete_);
  if (!database_) RETURN_IF_ERROR(Open());
  replication::ReplayTarget target = {*database_, state_, shard_id_, image().pool(),
                                      definition_.timestamp};
  target.ignores_step_error = std::bind_front(&PrivateView::IgnoreStepError, this);
  for (const storage::LogRecord& record : records) {
    if (record.lsn > last_lsn()) break;
    KINTSUGI_CHECK(record.lsn == next_lsn_);
    RETURN_IF_ERROR(replication::ReplayEntry(target, record.lsn, record.payload).status());
    ++next_lsn_;
  }
  if (next_lsn_ <= last_lsn()) return {};
  state_ = ShardState();
  RETURN_IF_ERROR(
      replication::ReplayStatements(*database_, shard_id_, definition_.own_writes).status());
  if (definition_.restricts_schema && DiffersFromImage() &&
      database_->MeasureSchemaBytes() >= kMinReloadedSchemaBytes) {
    RETURN_IF_ERROR(database_->RestrictSchema(definition_.query));
  }
  is_complete_ = true;
  return {};
}

void PrivateView::Reset() {
  database_ = nullptr;
  next_lsn_ = definition_.file_lsn + 1;
  is_complete_ = false;
  omitted_index_names_.clear();
}

// A schema change after the snapshot was validated on later rows, so it may fail on these. The read
// needs no new index, and no rows of a table that it does not name.
bool PrivateView::IgnoreStepError(const rpc::SchemaStep& step, const Status& status) {
  if (step.kind() == rpc::SchemaStep::DROP_INDEX)
    return omitted_index_names_.erase(step.name()) != 0;
  const std::string& code = status.error().sqlstate;
  const bool is_data_error = code.starts_with("22") || code.starts_with("23");
  if (!is_data_error || definition_.timestamp == LogicalTime::Max()) return false;
  if (step.kind() == rpc::SchemaStep::COPY_ROWS) {
    return definition_.query.find(step.name()) == std::string_view::npos;
  }
  const bool creates_index =
      step.kind() == rpc::SchemaStep::CREATE_INDEX || step.kind() == rpc::SchemaStep::PUBLISH_INDEX;
  if (creates_index) omitted_index_names_.insert(step.name());
  return creates_index;
}

Status PrivateView::Open() {
  const std::string_view only_query = definition_.restricts_schema ? definition_.query : "";
  ASSIGN_OR_RETURN(
      database_, DiffersFromImage() ? image().OpenPrivateWriter() : image().OpenReader(only_query));
  if (next_lsn_ > last_lsn()) return {};
  ASSIGN_OR_RETURN(state_, ShardState::Parse(image().state()));
  return state_.ReadPreparedTables(*database_, image().pool());
}

}  // namespace kintsugi::shard
