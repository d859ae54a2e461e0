#include "replication/shard_state.h"

#include <algorithm>

#include "common/shrinkable_limit.h"
#include "replication/prepared_tables.h"

namespace kintsugi::replication {
namespace {

constexpr uint32_t kFormatVersion = 2;
const ShrinkableLimit<size_t> kMaxEpochCount("shard_state.max_epoch_count", 64, 2);
// Every commit writes the stored results again, and one unfinished write keeps its origin's floor
// from rising. So the floor alone does not bound them.
constexpr size_t kMaxStoredRowBytes = 1 << 20;
constexpr size_t kMaxTotalRowBytes = 16 << 20;
constexpr size_t kMaxResultCountPerOrigin = 1 << 16;

void EncodeResult(const WriteResult& result, rpc::Response& stored) {
  if (!result.rows.empty()) stored.set_rows(result.rows);
  stored.set_is_partial(result.has_lost_rows);
  stored.set_row_count(result.row_count);
  stored.set_changed_row_count(result.changed_row_count);
}

WriteResult DecodeResult(const rpc::Response& stored) {
  return {stored.rows(), stored.row_count(), stored.changed_row_count(), stored.is_partial()};
}

bool NeedsTable(const PreparedTransaction& prepared) {
  return prepared.statements.tail() != nullptr && !prepared.header.has_statements_in_table();
}

}  // namespace

void AttachResult(const WriteResult& result, rpc::LogEntry& entry) {
  rpc::Response& stored = *entry.mutable_result();
  if (result.rows.size() > kMaxStoredRowBytes) return stored.set_is_partial(true);
  EncodeResult(result, stored);
}

Result<ShardState> ShardState::Parse(std::string_view bytes) {
  ShardState state;
  if (bytes.empty()) return state;
  rpc::ShardStateRecord record;
  if (!record.ParseFromArray(bytes.data(), static_cast<int>(bytes.size()))) {
    return MakeError(sqlstate::kDataCorrupted, "the shard's state record is malformed");
  }
  if (record.format_version() == 0 || record.format_version() > kFormatVersion) {
    return MakeError(sqlstate::kDataCorrupted,
                     "shard state has format version {}, expected 1 to {}", record.format_version(),
                     kFormatVersion);
  }
  state.applied_lsn_ = record.applied_lsn();
  state.schema_version_ = record.schema_version();
  state.max_timestamp_ = LogicalTime::FromMessage(record.max_timestamp());
  state.max_commit_time_us_ = record.max_timestamp().commit_time_us();
  state.last_row_id_ = record.last_row_id();
  state.creator_node_id_ = record.creator_node_id();
  for (const auto& start : record.epochs()) {
    state.epochs_.push_back({start.epoch(), start.first_lsn()});
  }
  for (const auto& stored : record.origins()) {
    OriginResults& origin = state.origins_[stored.origin()];
    origin.sequence_floor = stored.sequence_floor();
    origin.first_dropped_sequence = stored.first_dropped_sequence();
    origin.last_dropped_sequence = stored.last_dropped_sequence();
    auto row_lsn = stored.row_lsns().begin();
    for (const rpc::Response& result : stored.results()) {
      const bool has_lsn = !result.rows().empty() && row_lsn != stored.row_lsns().end();
      state.AddResult(stored.origin(), result.sequence(),
                      {DecodeResult(result), has_lsn ? *row_lsn++ : 0});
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

Status ShardState::ReadPreparedTables(storage::Database& database,
                                      const std::shared_ptr<storage::PagePool>& pool) {
  for (auto& [key, prepared] : prepared_) {
    if (!prepared.header.has_statements_in_table()) continue;
    ASSIGN_OR_RETURN(prepared.statements, ReadPreparedTable(database, prepared.header.id(), pool));
  }
  return {};
}

bool ShardState::HasPendingTableChanges() const {
  return !obsolete_table_ids_.empty() ||
         std::ranges::any_of(prepared_, [](const auto& entry) { return NeedsTable(entry.second); });
}

Status ShardState::WritePreparedTables(storage::Database& database) {
  for (const rpc::TransactionId& id : std::exchange(obsolete_table_ids_, {})) {
    RETURN_IF_ERROR(DropPreparedTable(database, id));
  }
  for (auto& [key, prepared] : prepared_) {
    if (!NeedsTable(prepared)) continue;
    RETURN_IF_ERROR(CreatePreparedTable(database, prepared.header.id(), prepared.statements));
    prepared.header.set_has_statements_in_table(true);
  }
  return {};
}

Result<std::string> ShardState::Serialize() const {
  KINTSUGI_CHECK(!has_fragments());
  rpc::ShardStateRecord record;
  record.set_format_version(kFormatVersion);
  record.set_applied_lsn(applied_lsn_);
  record.set_schema_version(schema_version_);
  max_timestamp_.CopyTo(record.mutable_max_timestamp());
  record.mutable_max_timestamp()->set_commit_time_us(max_commit_time_us_);
  record.set_last_row_id(last_row_id_);
  record.set_creator_node_id(creator_node_id_);
  for (const EpochStart& start : epochs_) {
    auto& stored = *record.add_epochs();
    stored.set_epoch(start.epoch);
    stored.set_first_lsn(start.first_lsn);
  }
  for (const auto& [origin_id, origin] : origins_) {
    auto& stored = *record.add_origins();
    stored.set_origin(origin_id);
    stored.set_sequence_floor(origin.sequence_floor);
    stored.set_first_dropped_sequence(origin.first_dropped_sequence);
    stored.set_last_dropped_sequence(origin.last_dropped_sequence);
    for (const auto& [sequence, result] : origin.results) {
      if (!result.rows.empty()) stored.add_row_lsns(result.lsn);
      rpc::Response& response = *stored.add_results();
      response.set_sequence(sequence);
      EncodeResult(result, response);
    }
  }
  for (const auto& [key, prepared] : prepared_) {
    rpc::PreparedTransaction& stored = *record.add_prepared() = prepared.header;
    if (stored.has_statements_in_table()) continue;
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
  max_timestamp_ = std::max(max_timestamp_, {entry.timestamp_index(), entry.timestamp_counter()});
  max_commit_time_us_ = std::max(max_commit_time_us_, entry.commit_time_us());
  last_row_id_ = std::max(last_row_id_, entry.last_row_id());
  switch (entry.kind()) {
    case rpc::LogEntry::WRITE:
      StoreResult(entry, entry.has_result() ? DecodeResult(entry.result()) : std::move(result));
      if (entry.has_decision()) {
        decisions_[MakeTransactionKey(entry.decision().id())] = entry.decision();
      }
      break;
    case rpc::LogEntry::SCHEMA_CHANGE:
      schema_version_ = entry.schema_version();
      for (auto& [key, prepared] : prepared_) {
        prepared.header.set_is_migrated(true);
        prepared.header.mutable_dropped_table_names()->MergeFrom(entry.dropped_table_names());
      }
      break;
    case rpc::LogEntry::PREPARE: {
      const TransactionKey key = MakeTransactionKey(entry.prepared().id());
      prepared_[key] = {std::move(*entry.mutable_prepared()), std::move(statements)};
      break;
    }
    case rpc::LogEntry::COMMIT_PREPARED:
    case rpc::LogEntry::ABORT_PREPARED: {
      const auto ended = prepared_.extract(MakeTransactionKey(entry.transaction()));
      if (ended && ended.mapped().header.has_statements_in_table()) {
        obsolete_table_ids_.push_back(entry.transaction());
      }
      break;
    }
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

void ShardState::ResetForNewCluster() {
  ShardState state;
  if (applied_lsn_ != 0) state.Advance(applied_lsn_, /*epoch=*/1);
  state.schema_version_ = schema_version_;
  state.last_row_id_ = last_row_id_;
  state.obsolete_table_ids_ = obsolete_table_ids_;
  for (const auto& [key, prepared] : prepared_) {
    const rpc::PreparedTransaction& header = prepared.header;
    if (header.has_statements_in_table()) state.obsolete_table_ids_.push_back(header.id());
  }
  *this = std::move(state);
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
  if (found == origins_.end()) return false;
  const OriginResults& results = found->second;
  return sequence < results.sequence_floor ||
         (results.last_dropped_sequence != 0 && sequence >= results.first_dropped_sequence &&
          sequence <= results.last_dropped_sequence);
}

bool ShardState::HasUnsafePreparedTransaction() const {
  return std::ranges::any_of(prepared_, [](const auto& prepared) {
    return !prepared.second.header.has_replay_safe_statements();
  });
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
  origin.sequence_floor = std::max(origin.sequence_floor, entry.sequence_floor());
  while (!origin.results.empty() && origin.results.begin()->first < origin.sequence_floor) {
    DropFirstResult(entry.origin(), origin);
  }
  if (origin.last_dropped_sequence < origin.sequence_floor) {
    origin.first_dropped_sequence = origin.last_dropped_sequence = 0;
  }
  AddResult(entry.origin(), entry.sequence(), {std::move(result), applied_lsn_});
}

// The request of a dropped result must stay recognizable, or else its retry would be applied again.
void ShardState::AddResult(uint32_t origin_id, uint64_t sequence, StoredResult result) {
  OriginResults& origin = origins_[origin_id];
  if (origin.results.size() >= kMaxResultCountPerOrigin) {
    const uint64_t dropped_sequence = origin.results.begin()->first;
    if (origin.last_dropped_sequence == 0 || dropped_sequence < origin.first_dropped_sequence) {
      origin.first_dropped_sequence = dropped_sequence;
    }
    origin.last_dropped_sequence = std::max(origin.last_dropped_sequence, dropped_sequence);
    DropFirstResult(origin_id, origin);
  }
  const auto [added, is_new] = origin.results.try_emplace(sequence, std::move(result));
  if (!is_new || added->second.rows.empty()) return;
  results_with_rows_.emplace(added->second.lsn, origin_id, sequence);
  row_bytes_ += added->second.rows.size();
  while (row_bytes_ > kMaxTotalRowBytes) {
    const auto [lsn, oldest_origin_id, oldest_sequence] = *results_with_rows_.begin();
    DropRows(oldest_origin_id, oldest_sequence,
             origins_.at(oldest_origin_id).results.at(oldest_sequence));
  }
}

void ShardState::DropFirstResult(uint32_t origin_id, OriginResults& origin) {
  const auto first = origin.results.begin();
  DropRows(origin_id, first->first, first->second);
  origin.results.erase(first);
}

void ShardState::DropRows(uint32_t origin_id, uint64_t sequence, StoredResult& result) {
  if (result.rows.empty()) return;
  results_with_rows_.erase({result.lsn, origin_id, sequence});
  row_bytes_ -= result.rows.size();
  std::string().swap(result.rows);
  result.has_lost_rows = true;
}

}  // namespace kintsugi::replication
