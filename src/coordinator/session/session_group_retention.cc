// Limits the old catalogs and reference rows that sessions retain. No coordinator can refuse a new
// version, so the holders of old ones must release them. See
// journal/bugs/remaining-memory-aborts.md.

#include <algorithm>

#include "common/memory_account.h"
#include "coordinator/session/session_group.h"

namespace kintsugi::coordinator {
namespace {

// The limits on the size of one version bound the memory of this many.
constexpr uint64_t kMaxExemptAge = 3;

int64_t GetVersionBytes(const metadata::Snapshot& snapshot) {
  return snapshot.catalog->memory_bytes() + snapshot.references->GetMemoryBytes();
}

// Of the whole process, with the private versions of transactions.
int64_t GetOtherVersionBytes(const metadata::Snapshot& snapshot) {
  return MetadataMemoryCharge::GetTotalBytes() - GetVersionBytes(snapshot);
}

Status MakeRetentionError() {
  return Error{.sqlstate = std::string(sqlstate::kSnapshotTooOld),
               .message = fmt::format("snapshot too old: the coordinator's old catalogs and "
                                      "reference rows exceed max_node_memory_bytes ({})",
                                      GetNodeMemoryLimitBytes()),
               .hint = "Finish the statement or transaction sooner, or raise the setting."};
}

}  // namespace

void SessionGroup::ScheduleRetentionCheck() {
  const metadata::Snapshot& snapshot = *context_.snapshot();
  max_metadata_version_bytes_ = std::max(max_metadata_version_bytes_, GetVersionBytes(snapshot));
  if (GetOtherVersionBytes(snapshot) <= GetNodeMemoryLimitBytes() / 2) return;
  // A session's own task may run the listeners.
  loop().Defer(lifetime_.Guard([this] { LimitRetainedMetadata(); }));
}

// Each measure has a higher threshold than the less disruptive one before it.
void SessionGroup::LimitRetainedMetadata() {
  const int64_t limit_bytes = GetNodeMemoryLimitBytes();
  const int64_t excess_bytes = GetOtherVersionBytes(*context_.snapshot()) - limit_bytes;
  // A single writer has up to three versions besides the current one.
  const int64_t cancellation_bytes = limit_bytes / 4 + 3 * max_metadata_version_bytes_;
  const int64_t termination_bytes = limit_bytes / 2 + 4 * max_metadata_version_bytes_;
  const Status error = MakeRetentionError();
  for (auto next = clients_.begin(); next != clients_.end();) {
    Client& client = *(next++)->second;
    if (!client.session || client.migration_target != nullptr) continue;
    Session& session = *client.session;
    if (session.GetMetadataAge() <= kMaxExemptAge) continue;
    session.ReleaseMetadata(excess_bytes > 0 ? error : Status());
    if (session.GetMetadataAge() <= kMaxExemptAge) continue;
    if (excess_bytes > termination_bytes) {
      TerminateClient(client, error);
    } else if (excess_bytes > cancellation_bytes) {
      session.Cancel(error);
    }
  }
}

}  // namespace kintsugi::coordinator
