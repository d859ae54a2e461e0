#include "worker/worker.h"

#include "worker/worker_node.h"

namespace kintsugi::worker {
namespace {

// Three quarters of the cache, and this much more, hold the pages that wait for a checkpoint, and
// journals and sorts. The excess spills to disk.
constexpr uint64_t kExtraPoolBytes = 32 << 20;

}  // namespace

Worker::Worker(const NodeConfig& config, EventLoop& loop, EventLoop& copy_loop,
               FileSystem& file_system)
    : config_(config),
      loop_(loop),
      copy_loop_(copy_loop),
      file_system_(file_system),
      fatal_handler_(
          [](const Status& status) { FailCheck(status.ToString(), __FILE__, __LINE__); }) {}

Worker::~Worker() = default;

Status Worker::Start() {
  const auto cache_bytes = static_cast<uint64_t>(config_.cache_size_bytes);
  ASSIGN_OR_RETURN(rpc::Credentials credentials, rpc::Credentials::FromConfig(config_));
  ASSIGN_OR_RETURN(auto directory, storage::ShardDirectory::Open(
                                       &file_system_, config_.data_directory + "/shards",
                                       {.cache_bytes = cache_bytes / 4,
                                        .pool_bytes = cache_bytes / 4 * 3 + kExtraPoolBytes}));
  node_ =
      std::make_unique<WorkerNode>(config_, loop_, copy_loop_, file_system_, std::move(credentials),
                                   std::move(directory), std::move(fatal_handler_));
  return node_->Start();
}

void Worker::Shutdown(Callback done) { node_->Shutdown(std::move(done)); }

}  // namespace kintsugi::worker
