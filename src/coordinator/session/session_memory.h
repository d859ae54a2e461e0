#pragma once

#include <cstddef>
#include <cstdint>
#include <memory>

#include "common/memory_account.h"
#include "common/status.h"

namespace kintsugi::coordinator {

// The memory that a session keeps between statements. It has the limits of one statement. Only the
// session's current thread may use it and its charges.
class SessionMemory {
 public:
  // Counts `size_bytes` while it lives.
  class Charge {
   public:
    Charge() = default;
    Charge(std::shared_ptr<SessionMemory> memory, size_t size_bytes);
    Charge(Charge&& other) noexcept = default;
    Charge& operator=(Charge&& other) noexcept;
    ~Charge();

   private:
    std::shared_ptr<SessionMemory> memory_;
    int64_t size_bytes_ = 0;
  };

  // Fails with 53200 if the charges exceed a limit. The caller then drops those that it has added.
  Status CheckLimits();

 private:
  MemoryAccount account_;
  int64_t checked_bytes_ = 0;  // The largest size that has passed CheckProcessMemory.
  int64_t size_bytes_ = 0;
};

using SessionMemoryPtr = std::shared_ptr<SessionMemory>;

}  // namespace kintsugi::coordinator
