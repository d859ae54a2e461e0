#include "simulator/history.h"

#include <algorithm>

#include "common/log.h"

namespace kintsugi::simulator {

void Verdict::ReportViolation(std::string description) {
  if (has_violation()) return;
  LOG_ERROR("violation", "description", description);
  violation_ = std::move(description);
}

WriteId History::BeginWrite(std::vector<std::string> object_names) {
  writes_.push_back({.object_names = std::move(object_names)});
  return std::ssize(writes_) - 1;
}

void History::SetWriteState(WriteId write_id, WriteState state) {
  Write& write = writes_[write_id];
  write.state = state;
  if (state == WriteState::kRefused && !write.observed_object_names.empty()) {
    verdict_->ReportViolation(fmt::format("refused write is present: write {} in {}", write_id,
                                          *write.observed_object_names.begin()));
  }
}

bool History::ObserveWrite(const std::string& object_name, WriteId write_id) {
  const auto report = [&](std::string_view kind) {
    verdict_->ReportViolation(fmt::format("{}: write {} in {}", kind, write_id, object_name));
  };
  if (write_id < 0 || write_id >= std::ssize(writes_) ||
      std::count(writes_[write_id].object_names.begin(), writes_[write_id].object_names.end(),
                 object_name) == 0) {
    report("value was never written");
    return true;
  }
  Write& write = writes_[write_id];
  if (write.state == WriteState::kUncommitted) report("dirty read");
  if (write.state == WriteState::kRefused) report("refused write is present");
  return write.observed_object_names.insert(object_name).second;
}

void History::ObserveMember(const std::string& set_name, WriteId write_id) {
  ObserveWrite(set_name, write_id);
}

void History::ObserveList(const std::string& list_name, const std::vector<WriteId>& items,
                          size_t known_length) {
  std::vector<WriteId>& known_items = lists_[list_name];
  const auto [item, known_item] =
      std::mismatch(items.begin(), items.end(), known_items.begin(), known_items.end());
  if (item != items.end() && known_item != known_items.end()) {
    verdict_->ReportViolation(
        fmt::format("lost write: {} has write {} at index {}, where it had write {}", list_name,
                    *item, item - items.begin(), *known_item));
    return;
  }
  if (items.size() < known_length) {
    verdict_->ReportViolation(fmt::format("stale read: {} lacks write {} at index {}", list_name,
                                          *known_item, items.size()));
  }
  for (auto new_item = item; new_item != items.end(); ++new_item) {
    if (!ObserveWrite(list_name, *new_item)) {
      verdict_->ReportViolation(
          fmt::format("write applied twice: write {} in {}", *new_item, list_name));
    }
    known_items.push_back(*new_item);
  }
}

void History::CheckCompleteness() {
  for (size_t write_id = 0; write_id < writes_.size(); ++write_id) {
    const Write& write = writes_[write_id];
    const bool is_acknowledged = write.state == WriteState::kAcknowledged;
    if (!is_acknowledged && write.observed_object_names.empty()) continue;
    for (const std::string& name : write.object_names) {
      if (write.observed_object_names.contains(name)) continue;
      verdict_->ReportViolation(fmt::format("{}: write {} is missing from {}",
                                            is_acknowledged ? "lost write" : "partial transaction",
                                            write_id, name));
    }
  }
}

int64_t History::CountWrites(WriteState state) const {
  return std::count_if(writes_.begin(), writes_.end(),
                       [state](const Write& write) { return write.state == state; });
}

}  // namespace kintsugi::simulator
