// The functions that end a rolling upgrade and show its state.
#include "common/version.h"
#include "coordinator/admin/support.h"

namespace kintsugi::coordinator::admin {
namespace {

Task<Result<RowBatch>> GetClusterVersion(AdminCall call) {
  co_return MakeTextResult(fmt::format("0.{}", call.context.snapshot()->cluster_version));
}

// The newest binary sets the target, so that a call through an old coordinator fails.
Task<Result<RowBatch>> FinalizeUpgrade(AdminCall call) {
  uint32_t version = GetSupportedVersions().max;
  call.context.snapshot()->nodes.Visit([&](const metadata::Node& node) {
    if (!node.IsForgotten()) version = std::max(version, node.max_cluster_version);
  });
  metadata::Command command;
  command.set_cluster_version(version);
  CO_RETURN_IF_ERROR(co_await CommitCommand(call, std::move(command)));
  co_return MakeTextResult(fmt::format("0.{}", version));
}

}  // namespace

void AddUpgradeFunctions(std::vector<AdminFunction>& functions) {
  functions.push_back(DeclareFunction("finalize_upgrade", {}, types::oid::kText, FinalizeUpgrade));
  functions.push_back(
      DeclareFunction("get_cluster_version", {}, types::oid::kText, GetClusterVersion));
}

}  // namespace kintsugi::coordinator::admin
