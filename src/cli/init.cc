#include "cli/init.h"

#include "common/log.h"
#include "io/system_event_loop.h"
#include "metadata/cluster_initializer.h"

namespace kintsugi::cli {
namespace {

// A running node tries a coordinator every 100 ms.
constexpr int64_t kDiscoveryTimeUs = kMicrosecondsPerSecond;

}  // namespace

Status InitializeCluster(const NodeConfig& config, const InitOptions& options) {
  RETURN_IF_ERROR(ValidateClusterAccess(config));
  ASSIGN_OR_RETURN(rpc::Credentials credentials, rpc::Credentials::FromConfig(config));
  credentials.node_name = "kintsugi init";
  SetLogLevel(LogLevel::kError);  // The result reports what a channel would warn of.
  const std::unique_ptr<SystemEventLoop> loop = SystemEventLoop::Create();
  metadata::ClusterInitializer initializer(*loop, config.coordinators, std::move(credentials),
                                           options.are_all_nodes_empty ? 0 : kDiscoveryTimeUs);
  loop->RunUntil([&] { return initializer.outcome().has_value(); },
                 options.timeout_seconds * kMicrosecondsPerSecond);
  if (initializer.outcome()) return *initializer.outcome();
  return MakeError(sqlstate::kConnectionFailure, "no cluster was confirmed within {} s: {}",
                   options.timeout_seconds, initializer.DescribeWait());
}

}  // namespace kintsugi::cli
