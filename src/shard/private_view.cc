#include "shard/private_view.h"

#include "replication/replay.h"

namespace kintsugi::shard {

Status PrivateView::Advance(std::span<const storage::LogRecord> records) {
  KINTSUGI_CHECK(!is_complete_);
  if (!database_) RETURN_IF_ERROR(Open());
  const replication::ReplayTarget target = {*database_, state_, shard_id_, image().pool(),
                                            definition_.timestamp};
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
  is_complete_ = true;
  return {};
}

Status PrivateView::Open() {
  ASSIGN_OR_RETURN(database_,
                   DiffersFromImage() ? image().OpenPrivateWriter() : image().OpenReader());
  if (next_lsn_ > last_lsn()) return {};
  ASSIGN_OR_RETURN(state_, ShardState::Parse(image().state()));
  return state_.ReadPreparedTables(*database_, image().pool());
}

}  // namespace kintsugi::shard
