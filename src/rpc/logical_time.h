#pragma once

#include <compare>
#include <cstdint>

#include "rpc/data.pb.h"

namespace kintsugi {

// A point in the cluster's logical time: the value of an rpc::Timestamp.
struct LogicalTime {
  static constexpr LogicalTime Max() { return {UINT64_MAX, UINT64_MAX}; }
  static LogicalTime FromMessage(const rpc::Timestamp& message) {
    return {message.metadata_index(), message.counter()};
  }
  void CopyTo(rpc::Timestamp* message) const {
    message->set_metadata_index(metadata_index);
    message->set_counter(counter);
  }
  LogicalTime GetSuccessor() const { return {metadata_index, counter + 1}; }

  // NOLINTNEXTLINE(modernize-use-nullptr): it mistakes the 0 of a defaulted <=> for a pointer.
  auto operator<=>(const LogicalTime&) const = default;

  uint64_t metadata_index = 0;
  uint64_t counter = 0;
};

}  // namespace kintsugi
