#pragma once

#include <cstddef>
#include <string_view>

#include "io/connection.h"

namespace kintsugi {

// A Connection that can move large messages without copying them through its buffers. With TLS it
// behaves as any other. See journal/copy-cost.md.
class BulkConnection : public Connection {
 public:
  // Write(), but it sends the pending output and `bytes` at once, and buffers only what the socket
  // does not take. If that is nothing, on_drained does not run.
  virtual void WriteDirectly(std::string_view bytes) = 0;
  // Tells that on_data can consume nothing more until `missing_bytes` more have arrived, so that
  // the connection may wait for them all. A handler that calls this must do so each time it runs.
  virtual void AwaitInput(size_t missing_bytes) = 0;
  // For small requests and replies: TCP then delays the ACK of a reply even after a pause, so that
  // the next request can carry it. See journal/packets-per-operation.md.
  virtual void EnableDelayedAcks() = 0;
};

}  // namespace kintsugi
