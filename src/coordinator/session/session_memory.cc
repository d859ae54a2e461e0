#include "coordinator/session/session_memory.h"

#include <utility>

namespace kintsugi::coordinator {

SessionMemory::Charge::Charge(SessionMemoryPtr memory, size_t size_bytes)
    : memory_(std::move(memory)), size_bytes_(static_cast<int64_t>(size_bytes)) {
  memory_->size_bytes_ += size_bytes_;
}

SessionMemory::Charge& SessionMemory::Charge::operator=(Charge&& other) noexcept {
  const Charge previous = std::move(*this);
  memory_ = std::move(other.memory_);
  size_bytes_ = other.size_bytes_;
  return *this;
}

SessionMemory::Charge::~Charge() {
  if (memory_ == nullptr) return;
  memory_->size_bytes_ -= size_bytes_;
  memory_->account_.SetUsage(memory_->size_bytes_);
}

Status SessionMemory::CheckLimits() {
  // The account always grants its first MiB, which thousands of sessions would multiply.
  constexpr int64_t kCheckIntervalBytes = 64 << 10;
  if (size_bytes_ > checked_bytes_ + kCheckIntervalBytes) {
    RETURN_IF_ERROR(CheckProcessMemory(0));
    checked_bytes_ = size_bytes_;
  }
  if (account_.SetUsage(size_bytes_)) return {};
  Error error = account_.failure().error();
  error.detail = fmt::format(
      "The session's parameters, savepoints, prepared statements and portals count as one "
      "statement, and need {} bytes.",
      size_bytes_);
  return error;
}

}  // namespace kintsugi::coordinator
