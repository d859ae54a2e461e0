#pragma once

#include <compare>
#include <cstdint>
#include <deque>
#include <map>
#include <memory>
#include <string>
#include <vector>

#include "consensus/configuration.h"

namespace kintsugi::consensus {

using Term = uint64_t;
using Index = uint64_t;

// Identifies a log by its last entry. A greater position is more up to date.
struct LogPosition {
  Term term = 0;
  Index index = 0;
  // NOLINTNEXTLINE(modernize-use-nullptr): clang-tidy 14 misreads defaulted comparisons.
  auto operator<=>(const LogPosition&) const = default;
};

// The serialized state machine after the entry at `position`.
struct StateImage {
  LogPosition position;
  std::shared_ptr<const std::string> data;  // Null if there is no image.
  Configuration configuration;              // Its voters are ignored if its stage is INITIAL.
  uint64_t term_id = 0;                     // See Entry.
};

// What a node keeps on disk. As a write, it replaces everything if it has an image, and otherwise
// all but the image and the entries before its first one.
struct PersistentState {
  Term term = 0;
  PeerId voted_for;
  StateImage image;
  std::vector<Entry> entries;  // Consecutive.
  Index commit_index = 0;      // A lower bound: it is stored only together with other changes.
  // The log was found empty or damaged, and has not caught up since.
  bool has_lost_entries = false;

  void ApplyWrite(PersistentState write);
};

// The entries after a compacted prefix, in memory.
class Log {
 public:
  explicit Log(const std::vector<Member>& initial_voters);

  // The position of the last compacted entry.
  LogPosition base() const { return base_; }
  LogPosition last() const {
    return entries_.empty() ? base_ : LogPosition{entries_.back().term(), entries_.back().index()};
  }

  // Requires base().index < index <= last().index.
  const Entry& GetEntry(Index index) const;
  // Requires base().index <= index <= last().index.
  Term GetTerm(Index index) const {
    return index == base_.index ? base_.term : GetEntry(index).term();
  }
  uint64_t GetTermId(Index index) const {
    return index == base_.index ? base_term_id_ : GetEntry(index).term_id();
  }
  // Whether one leader made the entry at `position` here and in the log that has `term_id` there.
  bool HasEntry(LogPosition position, uint64_t term_id) const;

  // The configuration in effect at `index`. Requires base().index <= index.
  const Configuration& GetConfiguration(Index index) const;
  // The index from which the last configuration is known to be in effect.
  Index configuration_index() const { return configurations_.rbegin()->first; }

  void Append(Entry entry);
  void TruncateFrom(Index index);
  void Reset(const StateImage& image);
  // Drops entries up to `index`, but keeps the newest `retained_bytes` of them.
  void DropPrefix(Index index, size_t retained_bytes);

 private:
  LogPosition base_;
  uint64_t base_term_id_ = 0;
  std::deque<Entry> entries_;
  std::map<Index, Configuration> configurations_;  // Index 0 has the initial one.
};

}  // namespace kintsugi::consensus
