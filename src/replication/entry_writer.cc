#include "replication/entry_writer.h"

#include <algorithm>

#include "common/probe.h"
#include "replication/entry_fragments.h"
#include "replication/responses.h"

namespace kintsugi::replication {
namespace {

constexpr int kFragmentsPerPoll = 4;
// Other shards' entries share the log's syncs, so fragments must not make those slow.
constexpr uint64_t kMaxUnsyncedBytes = 2 << 20;

}  // namespace

struct EntryWriter::LargeEntry {
  rpc::LogEntry entry;
  Reply reply;
  WriteResult result;
  bool is_serialized = false;
  std::vector<std::string> fragments;
  uint32_t fragment_index = 0;
};

EntryWriter::~EntryWriter() {
  if (!large_entry_) return;
  const Reply& reply = large_entry_->reply;
  host_.clients().Respond(reply.connection_id, MakeResponse(reply.sequence, rpc::WRONG_LEADER));
}

void EntryWriter::Write(rpc::LogEntry entry, const PendingRequest* request, WriteResult result) {
  KINTSUGI_CHECK(!is_busy());
  entry.set_epoch(epoch_);
  const Reply reply =
      request ? Reply{request->connection_id, request->request.sequence()} : Reply{};
  const size_t size_bytes = entry.ByteSizeLong();
  if (size_bytes <= kFragmentSizeBytes) {
    buffer_.resize(size_bytes);
    entry.SerializeWithCachedSizesToArray(reinterpret_cast<uint8_t*>(buffer_.data()));
    store_.Append(epoch_, buffer_);
    if (buffer_.capacity() > kFragmentSizeBytes / 64) buffer_ = std::string();
    return Finish(std::move(entry), reply, std::move(result));
  }
  KINTSUGI_PROBE("leader.fragmented_entry");
  large_entry_ = std::make_shared<LargeEntry>();
  large_entry_->entry = std::move(entry);
  large_entry_->reply = reply;
  large_entry_->result = std::move(result);
  host_.loop().RunInBackground(
      Lane::kGeneral,
      [large = large_entry_] { large->fragments = SplitIntoFragments(large->entry); },
      lifetime_.Guard([this] {
        large_entry_->is_serialized = true;
        host_.SchedulePoll(store_.shard_id());
      }));
}

void EntryWriter::NoteChangedKeys(std::span<const uint64_t> key_hashes) {
  if (key_hashes.empty()) all_keys_lsn_ = store_.last_lsn();
  for (const uint64_t key_hash : key_hashes)
    changed_keys_.emplace_back(store_.last_lsn(), key_hash);
}

Lsn EntryWriter::GetVisibleLsn(std::span<const uint64_t> key_hashes) const {
  if (key_hashes.size() != 1) {
    return std::max(all_keys_lsn_, changed_keys_.empty() ? 0 : changed_keys_.back().first);
  }
  for (auto changed = changed_keys_.rbegin(); changed != changed_keys_.rend(); ++changed) {
    if (changed->second == key_hashes.front()) return std::max(all_keys_lsn_, changed->first);
  }
  return all_keys_lsn_;
}

void EntryWriter::Poll() {
  changed_keys_.erase(
      changed_keys_.begin(),
      std::find_if(changed_keys_.begin(), changed_keys_.end(),
                   [this](auto changed) { return changed.first > replicator_.commit_lsn(); }));
  if (large_entry_ && large_entry_->is_serialized) WriteFragments();
}

void EntryWriter::Finish(rpc::LogEntry entry, Reply reply, WriteResult result) {
  if (reply.connection_id != 0) {
    replicator_.Respond(reply.connection_id, MakeResultResponse(reply.sequence, result),
                        store_.last_lsn(), /*needs_proof=*/false);
  }
  store_.Record(std::move(entry), std::move(result));
}

void EntryWriter::WriteFragments() {
  LargeEntry& large = *large_entry_;
  for (int count = 0; large.fragment_index < large.fragments.size(); ++count) {
    if (count == kFragmentsPerPoll || host_.log().GetUnsyncedBytes() > kMaxUnsyncedBytes) {
      return host_.SchedulePollAfterSync(store_.shard_id());
    }
    store_.Append(large.entry.epoch(), large.fragments[large.fragment_index]);
    ++large.fragment_index;
  }
  const std::shared_ptr<LargeEntry> finished = std::move(large_entry_);
  all_keys_lsn_ = store_.last_lsn();
  Finish(std::move(finished->entry), finished->reply, std::move(finished->result));
}

}  // namespace kintsugi::replication
