#pragma once

#include <algorithm>
#include <array>
#include <cstddef>
#include <cstdint>

#include "io/task.h"

namespace kintsugi {

// The range need not be allocated.
inline void PrefetchMemory(const void* address, size_t size_bytes) {
  constexpr uintptr_t kCacheLineBytes = 64;
  const auto begin = reinterpret_cast<uintptr_t>(address);
  for (uintptr_t line = begin - begin % kCacheLineBytes; line < begin + size_bytes;
       line += kCacheLineBytes) {
    // NOLINTNEXTLINE(performance-no-int-to-ptr): the line may begin outside the object.
    __builtin_prefetch(reinterpret_cast<const void*>(line));
    asm volatile("");  // GCC deletes a loop that only prefetches.
  }
}

// The memory that a task will use when it resumes. With hundreds of busy tasks it leaves the CPU
// caches during each wait, and loading it all at once is faster than one miss after another. It is
// only a hint, so its ranges may be incomplete or freed. See journal/session-prefetch.md.
class WorkingSet {
 public:
  // Awaits a task, and records the frames of its first suspension, the waiter's included.
  template <typename T>
  class [[nodiscard]] FrameRecorder {
   public:
    FrameRecorder(WorkingSet& set, Task<T> task) : set_(set), task_(std::move(task)) {}

    bool await_ready() { return task_.await_ready(); }
    template <typename Promise>
    void await_suspend(std::coroutine_handle<Promise> waiter) {
      task_.await_suspend(waiter);
      set_.SetFrames(&waiter.promise());
    }
    T await_resume() {
      set_.frame_count_ = std::min<uint8_t>(set_.frame_count_, 1);
      return task_.await_resume();
    }

   private:
    WorkingSet& set_;
    Task<T> task_;
  };

  template <typename T>
  FrameRecorder<T> RecordFrames(Task<T> task) {
    return {*this, std::move(task)};
  }

  void Clear() { range_count_ = frame_count_ = 0; }
  // Drops the recorded frames.
  void AddRange(const void* address, size_t size_bytes) {
    frame_count_ = 0;
    if (range_count_ < kMaxRangeCount) SetRange(range_count_++, address, size_bytes);
  }
  template <typename T>
  void AddObject(const T& object) {
    AddRange(&object, sizeof(T));
  }
  // Includes the header that std::make_shared or a std::map allocates before `object`.
  template <typename T>
  void AddNode(const T& object) {
    AddRange(reinterpret_cast<const char*>(&object) - kNodeHeaderBytes,
             kNodeHeaderBytes + sizeof(T));
  }
  // Adds the start of a string's or vector's storage.
  template <typename Container>
  void AddBuffer(const Container& buffer) {
    AddRange(buffer.data(), std::min(buffer.capacity() * sizeof(*buffer.data()), kMaxBufferBytes));
  }

  void Prefetch() const {
    for (int i = 0; i < range_count_ + frame_count_; ++i)
      PrefetchMemory(addresses_[i], sizes_bytes_[i]);
  }

 private:
  static constexpr int kMaxRangeCount = 44;
  static constexpr size_t kMaxRangeBytes = 2048;
  static constexpr size_t kMaxBufferBytes = 256;
  static constexpr size_t kNodeHeaderBytes = 16;

  void SetRange(int index, const void* address, size_t size_bytes) {
    addresses_[index] = address;
    sizes_bytes_[index] = static_cast<uint16_t>(std::min(size_bytes, kMaxRangeBytes));
  }
  void SetFrames(const TaskFrame* frame) {
    for (frame_count_ = 0; frame != nullptr && range_count_ + frame_count_ < kMaxRangeCount;
         frame = frame->callee) {
      SetRange(range_count_ + frame_count_++, frame->address, frame->size_bytes);
    }
  }

  uint8_t range_count_ = 0;
  uint8_t frame_count_ = 0;  // The frames follow the other ranges.
  std::array<uint16_t, kMaxRangeCount> sizes_bytes_{};
  std::array<const void*, kMaxRangeCount> addresses_{};
};

}  // namespace kintsugi
