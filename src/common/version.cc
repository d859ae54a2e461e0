#include "common/version.h"

#include <fmt/format.h>

#include <algorithm>

namespace kintsugi {
namespace {

uint32_t max_cluster_version = KINTSUGI_MINOR_VERSION;

}  // namespace

std::string_view GetReleaseName() { return KINTSUGI_VERSION; }

VersionRange GetSupportedVersions() {
  return {std::max(kFirstClusterVersion, max_cluster_version - 1), max_cluster_version};
}

void SimulateRelease(uint32_t minor_version) { max_cluster_version = minor_version; }

std::string DescribeObsoleteBinary(uint32_t cluster_version, uint32_t max_version) {
  return fmt::format("the cluster's version is 0.{}, and this node runs 0.{}; upgrade this node",
                     cluster_version, max_version);
}

}  // namespace kintsugi
