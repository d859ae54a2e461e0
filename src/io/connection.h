#pragma once

#include <cstddef>
#include <memory>
#include <string>
#include <string_view>

#include "common/function.h"
#include "common/status.h"

namespace kintsugi {

class TlsContext;  // io/tls.h
class WorkingSet;  // io/working_set.h
enum class TlsRole { kClient, kServer };
// A responder's peer paces the requests, so the first output after any input is sent at once.
enum class PacingRole { kRequester, kResponder };

// A reliable byte stream, used on one event loop. It may be destroyed at any time, in its own
// handlers too; no handler runs after that. Destruction sends as much pending output as the socket
// takes without waiting, which is enough for a final error message.
class Connection {
 public:
  struct Handlers {
    // Receives all unconsumed input and returns how many bytes it consumed. The rest is offered
    // again, contiguously, when more arrives or reading resumes. The handler bounds that buffer by
    // rejecting oversized messages. The view is valid until the handler returns.
    Function<size_t(std::string_view input)> on_data;
    // The peer closed the stream, or it failed (08006). Runs at most once, and last.
    Function<void(Status reason)> on_close;
    // Optional. Runs after a flush that leaves no pending output.
    Callback on_drained;
    // Optional. Runs once instead of on_close when the peer has only stopped sending. The
    // connection then stays open for output.
    Callback on_end_of_input;
  };

  virtual ~Connection() = default;

  // Begins reading. Called once.
  virtual void Start(Handlers handlers) = 0;

  // Returns the buffer to append output to, and schedules a flush for the end of this iteration.
  // Call it again in each callback. Only bytes appended in the current callback may be changed.
  // Output to a closed connection is discarded.
  virtual std::string& GetOutputBuffer() = 0;
  void Write(std::string_view bytes) { GetOutputBuffer().append(bytes); }
  // Bytes that the socket has not taken yet. The owner bounds this, and waits for on_drained.
  virtual size_t GetPendingOutputSize() const = 0;

  // Sends about once per `interval_us` at most, so that the output in between shares a packet.
  // Large output, and the first after a longer pause, is not delayed.
  virtual void SetSendInterval(int64_t /*interval_us*/, PacingRole /*role*/) {}

  // Whether it is open, and buffers neither input nor output.
  virtual bool IsIdle() const { return false; }

  // While paused, on_data does not run and the peer sees backpressure. on_close still runs if the
  // peer resets the connection. Both calls are cheap and idempotent.
  virtual void PauseReading() = 0;
  virtual void ResumeReading() = 0;

  // Output written so far is sent in plain text. Later output, and all input not consumed by the
  // time the current handler returns, is TLS. A failed handshake is reported to on_close.
  virtual void StartTls(std::shared_ptr<const TlsContext> context, TlsRole role) = 0;
  // A secret that only the two ends of this TLS session share. Empty before its handshake has
  // ended.
  virtual std::string GetTlsBinding() const { return {}; }

  virtual void AddToWorkingSet(WorkingSet& /*set*/) const {}

  // How long TCP's handshake of an outgoing connection took, which is a round trip or more. Zero
  // until it has ended.
  virtual int64_t GetConnectDurationUs() const { return 0; }
  // "host:port", for logs.
  virtual std::string GetPeerAddress() const = 0;
};

}  // namespace kintsugi
