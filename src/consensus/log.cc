#include "consensus/log.h"

#include "common/check.h"
#include "common/probe.h"

namespace kintsugi::consensus {

void PersistentState::ApplyWrite(PersistentState write) {
  term = write.term;
  voted_for = write.voted_for;
  commit_index = write.commit_index;
  has_lost_entries = write.has_lost_entries;
  if (write.image.data != nullptr) {
    image = std::move(write.image);
    entries.clear();
  }
  if (write.entries.empty()) return;
  Index first_index = write.entries.front().index();
  KINTSUGI_CHECK(first_index > image.position.index);
  size_t kept_count = first_index - image.position.index - 1;
  KINTSUGI_CHECK(kept_count <= entries.size());
  entries.resize(kept_count);
  for (Entry& entry : write.entries) entries.push_back(std::move(entry));
}

Log::Log(const std::vector<Member>& initial_voters) {
  configurations_[0].mutable_voters()->Add(initial_voters.begin(), initial_voters.end());
}

const Configuration& Log::GetConfiguration(Index index) const {
  KINTSUGI_CHECK(index >= base_.index);
  return std::prev(configurations_.upper_bound(index))->second;
}

const Entry& Log::GetEntry(Index index) const {
  KINTSUGI_CHECK(index > base_.index && index <= last().index);
  return entries_[index - base_.index - 1];
}

bool Log::HasEntry(LogPosition position, uint64_t term_id) const {
  if (position.index > last().index || GetTerm(position.index) != position.term) return false;
  const uint64_t own_term_id = GetTermId(position.index);
  return own_term_id == term_id || own_term_id == 0 || term_id == 0 ||
         !KINTSUGI_SAFETY_RULE("raft_compares_term_ids");
}

void Log::Append(Entry entry) {
  KINTSUGI_CHECK(entry.index() == last().index + 1);
  if (entry.has_configuration()) configurations_[entry.index()] = entry.configuration();
  entries_.push_back(std::move(entry));
}

void Log::TruncateFrom(Index index) {
  KINTSUGI_CHECK(index > base_.index && index <= last().index);
  entries_.resize(index - base_.index - 1);
  configurations_.erase(configurations_.lower_bound(index), configurations_.end());
}

void Log::Reset(const StateImage& image) {
  base_ = image.position;
  base_term_id_ = image.term_id;
  entries_.clear();
  configurations_.erase(configurations_.upper_bound(0), configurations_.end());
  if (image.configuration.stage() != Configuration::INITIAL) {
    configurations_[base_.index] = image.configuration;
  }
}

void Log::DropPrefix(Index index, size_t retained_bytes) {
  size_t size_bytes = 0;
  for (; index > base_.index; --index) {
    size_bytes += sizeof(Entry) + GetEntry(index).data().size();
    if (size_bytes > retained_bytes) break;
  }
  while (base_.index < index) {
    base_ = {entries_.front().term(), entries_.front().index()};
    base_term_id_ = entries_.front().term_id();
    if (entries_.front().has_configuration()) {
      configurations_.erase(configurations_.upper_bound(0), configurations_.find(base_.index));
    }
    entries_.pop_front();
  }
}

}  // namespace kintsugi::consensus
