#include "worker/worker.h"

#include "worker/worker_node.h"

namespace kintsugi::worker {
namespace {

// For pages that wait for a checkpoint, and for journals and sorts. The excess spills to disk.
constexpr uint64_t kPagePoolBytes = 96 << 20;

}  // namespace

Worker::Worker(const NodeConfig& config, EventLoop& loop, FileSystem& file_system)
    : config_(config),
      loop_(loop),
      file_system_(file_system),
      fatal_handler_(
          [](const Status& status) { FailCheck(status.ToString(), __FILE__, __LINE__); }) {}

Worker::~Worker() = default;

Status Worker::Start() {
  ASSIGN_OR_RETURN(rpc::Credentials credentials, rpc::Credentials::FromConfig(config_));
  ASSIGN_OR_RETURN(
      auto directory,
      storage::ShardDirectory::Open(&file_system_, config_.data_directory + "/shards",
                                    {.cache_bytes = static_cast<uint64_t>(config_.cache_size_bytes),
                                     .pool_bytes = kPagePoolBytes}));
  node_ = std::make_unique<WorkerNode>(config_, loop_, file_system_, std::move(credentials),
                                       std::move(directory), std::move(fatal_handler_));
  return node_->Start();
}

void Worker::Shutdown(Callback done) { node_->Shutdown(std::move(done)); }

}  // namespace kintsugi::worker
