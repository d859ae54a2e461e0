#include "cli/cluster/readiness.h"

#include <algorithm>

#include "cli/client/sql_client.h"
#include "cli/polling.h"
#include "consensus/raft.h"
#include "io/file_descriptor.h"
#include "io/file_system.h"
#include "io/socket_address.h"

namespace kintsugi::cli {
namespace {

constexpr int64_t kProbeTimeoutUs = 2 * kMicrosecondsPerSecond;
constexpr size_t kLogExcerptSizeBytes = 1500;

bool IsListening(const std::string& address) {
  const Result<SocketAddress> resolved = ResolveAddress(address, /*allow_lookup=*/true);
  if (!resolved.ok()) return false;
  const FileDescriptor probe(socket(resolved->storage.ss_family, SOCK_STREAM | SOCK_CLOEXEC, 0));
  return connect(probe.get(), resolved->get(), resolved->size) == 0;
}

Status MakeExitError(const ManifestNode& node) {
  const Result<std::string> log = GetPosixFileSystem().ReadFile(node.log_file);
  const std::string text = log.ok() ? *log : "";
  return MakeClusterError("{} exited. The end of {}:\n{}", node.name, node.log_file,
                          text.substr(text.size() - std::min(text.size(), kLogExcerptSizeBytes)));
}

// Fails unless the coordinator behind `client` sees all of `nodes` up, and the metadata on as
// many voters as they allow.
Status CheckNodesAreUp(SqlClient& client, const Manifest& nodes) {
  ASSIGN_OR_RETURN(const Response response,
                   client.Query("SELECT node_name FROM kintsugi.nodes WHERE is_up"));
  std::vector<std::string_view> names(response.row_count());
  for (size_t row = 0; row < names.size(); ++row) names[row] = response.GetText(row, 0);
  std::sort(names.begin(), names.end());
  for (const ManifestNode& node : nodes) {
    if (!std::binary_search(names.begin(), names.end(), node.name)) {
      return MakeClusterError("{} is not up; see {}", node.name, node.log_file);
    }
  }
  if (nodes.size() < consensus::kMinVoterCount) return {};
  ASSIGN_OR_RETURN(
      const Response pending,
      client.Query(fmt::format(
          "SELECT count(*) FROM kintsugi.nodes WHERE is_voter OR (is_up AND membership = 'member') "
          "HAVING count(*) >= {0} AND count(*) FILTER (WHERE is_voter) < {0}",
          consensus::kMinVoterCount)));
  if (pending.row_count() == 0) return {};
  return MakeClusterError("fewer than {} nodes vote", consensus::kMinVoterCount);
}

}  // namespace

Status WaitUntilListening(const ManifestNode& node, int64_t deadline_us) {
  ASSIGN_OR_RETURN(const NodeConfig config, ReadNodeConfig(node));
  const std::string& address =
      node.is_coordinator() ? config.sql_listen_address : config.listen_address;
  if (!WaitUntil(deadline_us - GetTimeUs(),
                 [&] { return !node.IsRunning() || IsListening(address); })) {
    return MakeClusterError("{} does not listen on {}; see {}", node.name, address, node.log_file);
  }
  return node.IsRunning() ? Status() : MakeExitError(node);
}

Status WaitUntilServing(const Manifest& nodes, int64_t deadline_us) {
  for (const ManifestNode& coordinator : nodes) {
    if (!coordinator.is_coordinator()) continue;
    ASSIGN_OR_RETURN(const auto urls, ParseDatabaseUrls(coordinator.url, /*is_complete=*/true));
    SqlClient client(urls, kProbeTimeoutUs);
    Status status;
    auto exited = nodes.end();
    WaitUntil(deadline_us - GetTimeUs(), [&] {
      status = CheckNodesAreUp(client, nodes);
      exited = std::find_if_not(nodes.begin(), nodes.end(), std::mem_fn(&ManifestNode::IsRunning));
      return status.ok() || exited != nodes.end();
    });
    if (exited != nodes.end()) return MakeExitError(*exited);
    if (!status.ok()) {
      return MakeClusterError("timed out waiting for {}: {}", coordinator.name, status.ToString());
    }
  }
  return {};
}

}  // namespace kintsugi::cli
