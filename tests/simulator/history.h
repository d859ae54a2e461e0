#pragma once

#include <cstdint>
#include <map>
#include <set>
#include <string>
#include <vector>

namespace kintsugi::simulator {

// Keeps the first violated promise of a run.
class Verdict {
 public:
  void ReportViolation(std::string description);
  bool has_violation() const { return !violation_.empty(); }
  const std::string& violation() const { return violation_; }

 private:
  std::string violation_;
};

// A write is a transaction. Its id is stored in everything that it writes.
using WriteId = int64_t;

enum class WriteState {
  kUncommitted,  // The client has not asked to commit it.
  kUndecided,    // It has, and got no definite answer so far.
  kAcknowledged,
  kRefused,
};

// Checks what clients see, as they see it. An object is a list, to which a write appends its id, or
// a set, to which it adds its id.
//
// A list shows the order of all its writes, so three rules amount to linearizability: every two
// values are prefixes of one another; an operation sees at least what any operation saw that ended
// before it began; and a value holds only writes that may have committed, each once.
class History {
 public:
  explicit History(Verdict* verdict) : verdict_(verdict) {}

  WriteId BeginWrite(std::vector<std::string> object_names);
  void SetWriteState(WriteId write_id, WriteState state);
  WriteState GetWriteState(WriteId write_id) const { return writes_[write_id].state; }

  // Call it when an operation begins, and pass the result to ObserveList.
  size_t GetKnownLength(const std::string& list_name) { return lists_[list_name].size(); }
  // Records a committed value of the list.
  void ObserveList(const std::string& list_name, const std::vector<WriteId>& items,
                   size_t known_length);
  // Records a member of the set. Members are never removed.
  void ObserveMember(const std::string& set_name, WriteId write_id);

  // Requires that every object was read in full after the last write could take effect. Checks that
  // each write is in all of its objects or in none, and in all if it was acknowledged.
  void CheckCompleteness();

  int64_t CountWrites(WriteState state) const;

 private:
  struct Write {
    WriteState state = WriteState::kUncommitted;
    std::vector<std::string> object_names;
    std::set<std::string> observed_object_names;
  };

  // Returns false if the write was observed in that object before.
  bool ObserveWrite(const std::string& object_name, WriteId write_id);

  Verdict* verdict_;
  std::vector<Write> writes_;  // By id.
  std::map<std::string, std::vector<WriteId>> lists_;
};

}  // namespace kintsugi::simulator
