#pragma once

namespace kintsugi {

// Marks a scope in which an event loop knowingly may wait for the disk. The simulator reports every
// other wait, and docs/architecture.md lists these.
class AllowedDiskWait {
 public:
  AllowedDiskWait() { ++depth_; }
  AllowedDiskWait(const AllowedDiskWait&) = delete;
  AllowedDiskWait& operator=(const AllowedDiskWait&) = delete;
  ~AllowedDiskWait() { --depth_; }

  static bool is_active() { return depth_ != 0; }

 private:
  static inline constinit thread_local int depth_ = 0;
};

}  // namespace kintsugi
