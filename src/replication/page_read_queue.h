#pragma once

#include <cstdint>
#include <memory>
#include <vector>

#include "common/function.h"

namespace kintsugi::storage {
class ShardFile;
}

namespace kintsugi::replication {

class Host;

// Reads the pages that statements on a worker's event loop have missed. Submitting a read costs
// more CPU time than the statement, so a thread does it, for all misses of a loop iteration at
// once. See journal/cold-request-cost.md.
class PageReadQueue {
 public:
  explicit PageReadQueue(Host& host) : host_(host) {}

  // Calls `done` on the event loop when the page is cached or its read has failed.
  void AddRead(std::shared_ptr<const storage::ShardFile> file, uint32_t page_number, Callback done);

 private:
  struct Read {
    std::shared_ptr<const storage::ShardFile> file;
    uint32_t page_number;
    Callback done;
  };

  void StartBatch();

  Host& host_;
  std::vector<Read> queued_reads_;
  int running_batch_count_ = 0;
};

}  // namespace kintsugi::replication
