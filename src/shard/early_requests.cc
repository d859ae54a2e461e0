#include "shard/early_requests.h"

#include "common/probe.h"
#include "common/shrinkable_limit.h"

namespace kintsugi::shard {
namespace {

const ShrinkableLimit<size_t> kMaxRequestCount("placement.max_waiting_request_count", 32768, 2);
constexpr int64_t kTimeoutUs = 500 * kMicrosecondsPerMillisecond;

}  // namespace

bool EarlyRequests::IsFull() const { return requests_.size() >= kMaxRequestCount; }

void EarlyRequests::Add(RequestPointer request, int64_t now_us) {
  KINTSUGI_CHECK(!IsFull());
  requests_.push_back({std::move(request), now_us + kTimeoutUs});
}

void EarlyRequests::Cancel(ConnectionId connection_id, uint64_t sequence) {
  // Nobody would continue or cancel the streamed result of a read that ran later.
  for (const auto& [request, deadline_us] : requests_) {
    if (request->connection_id == connection_id && request->request.sequence() == sequence &&
        KINTSUGI_SAFETY_RULE("cancel_waiting_requests")) {
      request->request.set_is_cancelled(true);
    }
  }
}

void EarlyRequests::DropConnection(ConnectionId connection_id) {
  std::erase_if(requests_, [connection_id](const Entry& entry) {
    return entry.request->connection_id == connection_id;
  });
}

EarlyRequests::Output EarlyRequests::Step(const rpc::ShardConfig& config, bool is_leading,
                                          int64_t now_us) {
  Output output;
  for (auto& [request, deadline_us] : requests_) {
    const Epoch epoch = request->request.epoch();
    if (is_leading && IsLeaderEpoch(config, epoch)) {
      output.runnable.push_back(std::move(request));
    } else if (epoch <= config.epoch() || now_us >= deadline_us) {
      output.refused.push_back(std::move(request));
    }
  }
  std::erase_if(requests_, [](const Entry& entry) { return entry.request == nullptr; });
  return output;
}

}  // namespace kintsugi::shard
