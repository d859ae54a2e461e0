#pragma once

#include <memory>
#include <set>
#include <span>
#include <string>
#include <string_view>

#include "replication/snapshot_registry.h"
#include "rpc/schema_steps.h"
#include "shard/replication_names.h"

namespace kintsugi::shard {

// A shard as one read sees it: a commit of the file, the later entries that are visible to the
// read, and its transaction's writes, on a connection of its own. One thread may use it at a time,
// and methods that return a Status block.
class PrivateView {
 public:
  struct Definition {
    std::shared_ptr<const storage::ShardSnapshot> image;
    // It includes the entries in (`file_lsn`, `last_lsn`] that are stamped at most `timestamp`.
    Lsn file_lsn = 0;
    Lsn last_lsn = 0;
    LogicalTime timestamp = LogicalTime::Max();
    StatementList own_writes;
    std::string_view query;   // The SQL of the read, which must outlive the view.
    bool runs_write = false;  // The statement is a WRITE, whose changes are discarded.
    // `query` names all tables that the statement uses, so the view needs no others once complete.
    bool restricts_schema = false;
  };

  PrivateView(ShardId shard_id, Definition definition)
      : shard_id_(shard_id), definition_(std::move(definition)) {}

  const storage::ShardSnapshot& image() const { return *definition_.image; }
  Lsn last_lsn() const { return definition_.last_lsn; }
  bool DiffersFromImage() const {
    return definition_.runs_write || definition_.last_lsn > definition_.file_lsn ||
           definition_.own_writes.size() != 0;
  }

  // The first entry that it lacks, which is above last_lsn() if there is none.
  Lsn next_lsn() const { return next_lsn_; }
  // Applies `records`, which start at next_lsn(). Call it until is_complete().
  Status Advance(std::span<const storage::LogRecord> records);
  // Discards the connection, so that Advance() starts from the image again.
  void Reset();
  bool is_complete() const { return is_complete_; }
  // Requires is_complete().
  storage::Database& database() {
    KINTSUGI_CHECK(!database_->has_lost_transaction());
    return *database_;
  }

 private:
  Status Open();
  bool IgnoreStepError(const rpc::SchemaStep& step, const Status& status);

  const ShardId shard_id_;
  const Definition definition_;
  Lsn next_lsn_ = definition_.file_lsn + 1;
  bool is_complete_ = false;
  std::set<std::string> omitted_index_names_;
  ShardState state_;
  std::unique_ptr<storage::Database> database_;
};

}  // namespace kintsugi::shard
