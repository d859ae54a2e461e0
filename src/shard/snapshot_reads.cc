#include "shard/snapshot_reads.h"

#include "common/probe.h"
#include "replication/responses.h"

namespace kintsugi::shard {
namespace {

constexpr uint64_t kPartSizeBytes = 256 << 10;

}  // namespace

// The fields below `is_fetching` belong to the background job while it is set.
struct SnapshotReads::Read {
  Key key() const { return {request->connection_id, request->request.sequence()}; }

  RequestPointer request;
  bool has_responded = false;
  bool is_fetching = false;

  std::shared_ptr<const storage::ShardSnapshot> snapshot;
  std::shared_ptr<const storage::ReferenceSnapshot> references;
  std::unique_ptr<storage::Database> database;
  std::unique_ptr<storage::Cursor> cursor;
  storage::ExecuteResult part;
};

SnapshotReads::SnapshotReads(Host& host, ShardStore& store, Replicator& replicator)
    : host_(host), store_(store), replicator_(replicator) {}

SnapshotReads::~SnapshotReads() {
  for (const auto& [key, read] : reads_) {
    read->request->is_cancelled = true;
    host_.clients().Respond(key.first, MakeResponse(key.second, rpc::WRONG_LEADER));
  }
}

void SnapshotReads::Start(RequestPointer request,
                          std::shared_ptr<const storage::ShardSnapshot> snapshot) {
  KINTSUGI_PROBE("leader.snapshot_read");
  auto read = std::make_shared<Read>();
  read->request = std::move(request);
  read->snapshot = std::move(snapshot);
  read->references = host_.cluster().references;
  reads_[read->key()] = read;
  Fetch(read);
}

void SnapshotReads::Continue(ConnectionId connection_id, uint64_t sequence) {
  const auto found = reads_.find({connection_id, sequence});
  if (found == reads_.end()) return;
  if (!found->second->is_fetching) Fetch(found->second);
}

void SnapshotReads::Cancel(ConnectionId connection_id, uint64_t sequence) {
  const auto found = reads_.find({connection_id, sequence});
  if (found == reads_.end()) return;
  found->second->request->is_cancelled = true;
  reads_.erase(found);
  host_.clients().Respond(
      connection_id,
      MakeErrorResponse(sequence, MakeError(sqlstate::kQueryCanceled, "the read was cancelled")));
}

void SnapshotReads::DropConnection(ConnectionId connection_id) {
  std::erase_if(reads_, [connection_id](const auto& entry) {
    if (entry.first.first != connection_id) return false;
    entry.second->request->is_cancelled = true;
    return true;
  });
}

void SnapshotReads::Fetch(const std::shared_ptr<Read>& read) {
  read->is_fetching = true;
  auto work = [read, shard_id = store_.shard_id()] {
    if (!read->cursor) {
      auto database = read->snapshot->OpenReader();
      if (!database.ok()) {
        read->part.outcome = storage::ExecuteOutcome::kStorageFault;
        read->part.status = database.status();
        return;
      }
      read->database = *std::move(database);
      read->cursor = read->database->OpenCursor(read->request->request.statement(),
                                                {.reference_snapshot = read->references.get(),
                                                 .is_read_only = true,
                                                 .is_cancelled = &read->request->is_cancelled,
                                                 .random_salt = shard_id});
    }
    read->part = read->cursor->Fetch(kPartSizeBytes);
  };
  host_.loop().RunInBackground(Lane::kGeneral, std::move(work), lifetime_.Guard([this, read] {
    read->is_fetching = false;
    if (!read->request->is_cancelled) SendPart(*read);
  }));
}

void SnapshotReads::SendPart(Read& read) {
  const Key key = read.key();
  storage::ExecuteResult& part = read.part;
  rpc::Response response;
  if (part.ok()) {
    response = MakeResultResponse(key.second, {std::move(part.rows), part.row_count});
    response.set_is_partial(part.has_more_rows);
  } else if (part.outcome == storage::ExecuteOutcome::kStorageFault) {
    store_.ReportFault(part.status);
    response = replicator_.HasFollower() ? MakeResponse(key.second, rpc::WRONG_LEADER)
                                         : MakeErrorResponse(key.second, part.status);
  } else {
    response = MakeErrorResponse(key.second, part.status);
  }
  if (!response.is_partial()) reads_.erase(key);
  // One proof covers the snapshot, and a continuation shows that the first part was released.
  replicator_.Respond(key.first, std::move(response), 0, !std::exchange(read.has_responded, true));
  host_.SchedulePoll(store_.shard_id());
}

}  // namespace kintsugi::shard
