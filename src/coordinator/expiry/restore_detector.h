#pragma once

#include <vector>

#include "coordinator/execution/loop_context.h"
#include "io/future.h"

namespace kintsugi::coordinator {

// Asks the coordinators whether a session is loading a dump. Concurrent callers share a request.
class RestoreDetector {
 public:
  explicit RestoreDetector(LoopContext& context) : context_(context) {}

  // Returns false only if each coordinator that is up has denied, after this call began, that it
  // has such a session.
  Task<bool> MayBeRestoring();

 private:
  Task<> AnswerWaiters();

  LoopContext& context_;
  std::vector<Promise<bool>> waiters_;
  bool is_answering_ = false;
  bool was_restoring_ = false;
  TaskScope tasks_;
};

}  // namespace kintsugi::coordinator
