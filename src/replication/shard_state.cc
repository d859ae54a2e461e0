#include "replication/shard_state.h"

namespace kintsugi::replication {
namespace {

constexpr uint32_t kFormatVersion = 1;
constexpr size_t kMaxEpochCount = 64;
// Every commit writes the stored results again.
constexpr size_t kMaxStoredRowBytes = 1 << 20;

}  // namespace

Result<ShardState> ShardState::Parse(std::string_view bytes) {
  ShardState state;
  if (bytes.empty()) return state;
  rpc::ShardStateRecord record;
  if (!record.ParseFromArray(bytes.data(), static_cast<int>(bytes.size()))) {
    return MakeError(sqlstate::kDataCorrupted, "the shard's state record is malformed");
  }
  if (record.format_version() != kFormatVersion) {
    return MakeError(sqlstate::kDataCorrupted, "shard state has format version {}, expected {}",
                     record.format_version(), kFormatVersion);
  }
  state.applied_lsn_ = record.applied_lsn();
  state.schema_version_ = record.schema_version();
  for (const auto& start : record.epochs()) {
    state.epochs_.push_back({start.epoch(), start.first_lsn()});
  }
  for (const auto& stored : record.origins()) {
    OriginResults& origin = state.origins_[stored.origin()];
    origin.sequence_floor = stored.sequence_floor();
    for (const rpc::Response& result : stored.results()) {
      origin.results[result.sequence()] = {result.rows(), result.row_count(),
                                           result.changed_row_count(), result.is_partial()};
    }
  }
  for (auto& prepared : *record.mutable_prepared()) {
    PreparedTransaction& transaction = state.prepared_[MakeTransactionKey(prepared.id())];
    transaction.statements = StatementList(std::exchange(*prepared.mutable_statements(), {}));
    transaction.header = std::move(prepared);
  }
  for (const auto& decision : record.decisions()) {
    state.decisions_[MakeTransactionKey(decision.id())] = decision;
  }
  return state;
}

Result<std::string> ShardState::Serialize() const {
  KINTSUGI_CHECK(!has_fragments());
  rpc::ShardStateRecord record;
  record.set_format_version(kFormatVersion);
  record.set_applied_lsn(applied_lsn_);
  record.set_schema_version(schema_version_);
  for (const EpochStart& start : epochs_) {
    auto& stored = *record.add_epochs();
    stored.set_epoch(start.epoch);
    stored.set_first_lsn(start.first_lsn);
  }
  for (const auto& [origin_id, origin] : origins_) {
    auto& stored = *record.add_origins();
    stored.set_origin(origin_id);
    stored.set_sequence_floor(origin.sequence_floor);
    for (const auto& [sequence, result] : origin.results) {
      rpc::Response& response = *stored.add_results();
      response.set_sequence(sequence);
      if (!result.rows.empty()) response.set_rows(result.rows);
      response.set_is_partial(result.has_lost_rows);
      response.set_row_count(result.row_count);
      response.set_changed_row_count(result.changed_row_count);
    }
  }
  for (const auto& [key, prepared] : prepared_) {
    rpc::PreparedTransaction& stored = *record.add_prepared() = prepared.header;
    RETURN_IF_ERROR(prepared.statements.VisitAll([&](const rpc::LoggedStatement& statement) {
      *stored.add_statements() = statement;
      return Status();
    }));
  }
  for (const auto& [key, decision] : decisions_) *record.add_decisions() = decision;
  return record.SerializeAsString();
}

void ShardState::Record(Lsn lsn, rpc::LogEntry entry, WriteResult result,
                        StatementList statements) {
  Advance(lsn, entry.epoch());
  fragments_ = nullptr;
  switch (entry.kind()) {
    case rpc::LogEntry::WRITE:
      StoreResult(entry, std::move(result));
      if (entry.has_decision()) {
        decisions_[MakeTransactionKey(entry.decision().id())] = entry.decision();
      }
      break;
    case rpc::LogEntry::SCHEMA_CHANGE:
      schema_version_ = entry.schema_version();
      break;
    case rpc::LogEntry::PREPARE: {
      const TransactionKey key = MakeTransactionKey(entry.prepared().id());
      prepared_[key] = {std::move(*entry.mutable_prepared()), std::move(statements)};
      break;
    }
    case rpc::LogEntry::COMMIT_PREPARED:
    case rpc::LogEntry::ABORT_PREPARED:
      prepared_.erase(MakeTransactionKey(entry.transaction()));
      break;
    case rpc::LogEntry::FORGET_DECISION:
      decisions_.erase(MakeTransactionKey(entry.transaction()));
      break;
    default:
      break;
  }
}

Result<std::unique_ptr<storage::PooledBuffer>> ShardState::RecordFragment(
    Lsn lsn, const rpc::LogEntry& entry, const std::shared_ptr<storage::PagePool>& pool) {
  Advance(lsn, entry.epoch());
  if (entry.fragment_index() == 0 || !fragments_)
    fragments_ = std::make_unique<storage::PooledBuffer>(pool);
  RETURN_IF_ERROR(fragments_->Append(entry.fragment()));
  return entry.fragment_index() + 1 < entry.fragment_count() ? nullptr : std::move(fragments_);
}

std::optional<Epoch> ShardState::GetEpochAt(Lsn lsn) const {
  if (lsn > applied_lsn_) return std::nullopt;
  for (auto start = epochs_.rbegin(); start != epochs_.rend(); ++start) {
    if (start->first_lsn <= lsn) return start->epoch;
  }
  return std::nullopt;
}

EpochHistory ShardState::GetHistory() const {
  EpochHistory history;
  Lsn last_lsn = applied_lsn_;
  for (auto start = epochs_.rbegin(); start != epochs_.rend(); ++start) {
    rpc::EpochRange& range = *history.Add();
    range.set_epoch(start->epoch);
    range.set_first_lsn(start->first_lsn);
    range.set_last_lsn(std::exchange(last_lsn, start->first_lsn - 1));
  }
  return history;
}

const WriteResult* ShardState::FindResult(uint32_t origin, uint64_t sequence) const {
  const auto found_origin = origins_.find(origin);
  if (found_origin == origins_.end()) return nullptr;
  const auto found = found_origin->second.results.find(sequence);
  return found == found_origin->second.results.end() ? nullptr : &found->second;
}

bool ShardState::IsBelowFloor(uint32_t origin, uint64_t sequence) const {
  const auto found = origins_.find(origin);
  return found != origins_.end() && sequence < found->second.sequence_floor;
}

void ShardState::Advance(Lsn lsn, Epoch epoch) {
  if (epoch != applied_epoch()) {
    if (epochs_.size() == kMaxEpochCount) epochs_.erase(epochs_.begin());
    epochs_.push_back({epoch, applied_lsn_ + 1});
  }
  applied_lsn_ = lsn;
}

void ShardState::StoreResult(const rpc::LogEntry& entry, WriteResult result) {
  if (result.rows.size() > kMaxStoredRowBytes) result = {.has_lost_rows = true};
  OriginResults& origin = origins_[entry.origin()];
  if (entry.sequence_floor() > origin.sequence_floor) {
    origin.sequence_floor = entry.sequence_floor();
    origin.results.erase(origin.results.begin(), origin.results.lower_bound(origin.sequence_floor));
  }
  origin.results.emplace_hint(origin.results.end(), entry.sequence(), std::move(result));
}

}  // namespace kintsugi::replication
