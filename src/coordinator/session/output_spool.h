#pragma once

#include <cstddef>
#include <deque>
#include <functional>
#include <memory>
#include <string>

#include "common/function.h"
#include "io/connection.h"
#include "io/event_loop.h"

namespace kintsugi::coordinator {

class LoopContext;

// Output that a client has not read yet. Large parts wait in temporary files, so that they leave
// the node's memory to other statements. A part stays in memory if its file cannot be written.
class OutputSpool {
 public:
  static constexpr size_t kMinSpilledBytes = size_t{2} << 20;

  // `on_progress` runs after each file operation, with its error if a file cannot be read. It may
  // destroy the spool.
  OutputSpool(LoopContext& context, Connection& connection, std::function<void(Status)> on_progress)
      : context_(context), connection_(connection), on_progress_(std::move(on_progress)) {}
  OutputSpool(const OutputSpool&) = delete;
  OutputSpool& operator=(const OutputSpool&) = delete;
  ~OutputSpool();

  void Append(std::string bytes);
  // Moves bytes to the connection, unless that has enough. Call it whenever that has drained.
  void SendNextBytes();

  bool is_empty() const { return parts_.empty(); }
  // One part in a file does not make it full, so that a statement can end after a large last row.
  bool IsFull(size_t max_memory_bytes) const;
  size_t memory_bytes() const { return memory_bytes_; }
  // The size of the last part that has moved to a file.
  size_t last_spilled_bytes() const { return last_spilled_bytes_; }

 private:
  struct Part;

  void ReportProgress(const Status& status) const;
  void SpillPart(const std::shared_ptr<Part>& part);
  void ReadNextExtent(const std::shared_ptr<Part>& part);

  LoopContext& context_;
  Connection& connection_;
  std::function<void(Status)> on_progress_;
  std::deque<std::shared_ptr<Part>> parts_;
  size_t memory_bytes_ = 0;
  size_t spilled_part_count_ = 0;
  size_t last_spilled_bytes_ = 0;
  Lifetime lifetime_;
};

}  // namespace kintsugi::coordinator
