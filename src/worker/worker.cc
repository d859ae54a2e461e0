#include "worker/worker.h"

#include "common/shrinkable_limit.h"
#include "worker/disk_identity.h"
#include "worker/worker_node.h"

namespace kintsugi::worker {
namespace {

const ShrinkableLimit<uint64_t> kMinPoolBytes("worker.min_pool_bytes", 32 << 20, 256 << 10);
// With the page's handle and its entry in a map.
constexpr uint64_t kMemoryPerPageBytes = storage::kPageBlockSize + 96;

// Three quarters of the cache hold the pages that wait for a checkpoint, and journals and sorts.
// The excess spills to disk.
storage::ShardDirectory::Options DivideCache(uint64_t cache_size_bytes) {
  cache_size_bytes -=
      std::min(cache_size_bytes / 2, storage::ComputePrefaultedBytes(cache_size_bytes));
  const uint64_t page_bytes = cache_size_bytes / kMemoryPerPageBytes * storage::kPageSize;
  return {.cache_bytes = page_bytes / 4,
          .pool_bytes = std::max(page_bytes / 4 * 3, kMinPoolBytes.value())};
}

}  // namespace

Worker::Worker(const NodeConfig& config, EventLoop& loop, EventLoop& copy_loop,
               EventLoop& probe_loop, FileSystem& file_system)
    : config_(config),
      loop_(loop),
      copy_loop_(copy_loop),
      probe_loop_(probe_loop),
      file_system_(file_system),
      fatal_handler_(
          [](const Status& status) { FailCheck(status.ToString(), __FILE__, __LINE__); }) {}

Worker::~Worker() = default;

Status Worker::Start() {
  ASSIGN_OR_RETURN(rpc::Credentials credentials, rpc::Credentials::FromConfig(config_));
  ASSIGN_OR_RETURN(const uint64_t cluster_id, LoadClusterId(file_system_, config_));
  credentials.cluster->set_id(cluster_id);
  // A former cluster may still connect to this address. Only the configured coordinators count.
  credentials.adopts_cluster_of_clients = false;
  storage::ShardDirectory::Options options = DivideCache(config_.cache_size_bytes);
  options.disk_limits = storage::DiskLimits::FromConfig(config_);
  options.max_open_shard_count = config_.max_open_shard_count;
  ASSIGN_OR_RETURN(auto directory, storage::ShardDirectory::Open(
                                       &file_system_, config_.data_directory + "/shards", options));
  directory->pool()->DeferFileRemoval();
  PollUnusedFiles(directory->pool());
  node_ = std::make_unique<WorkerNode>(config_, loop_, copy_loop_, probe_loop_, file_system_,
                                       std::move(credentials), std::move(directory),
                                       std::move(fatal_handler_));
  return node_->Start();
}

void Worker::PollUnusedFiles(const std::shared_ptr<storage::PagePool>& pool) {
  if (pool->HasUnusedFiles()) {
    loop_.RunInBackground(Lane::kBulk, [pool] { pool->RemoveUnusedFiles(); }, {});
  }
  unused_file_timer_.Start(kMicrosecondsPerSecond, [this, pool] { PollUnusedFiles(pool); });
}

void Worker::Shutdown(Callback done) { node_->Shutdown(std::move(done)); }

}  // namespace kintsugi::worker
