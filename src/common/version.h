#pragma once

#include <cstdint>
#include <string>
#include <string_view>

namespace kintsugi {

// A cluster version is the minor version of a release: 7 for 0.7.x. It names the formats and
// features that nodes may use. Code that writes a format of version N, or enables a feature that
// earlier releases lack, first requires metadata::Snapshot::cluster_version >= N.
constexpr uint32_t kFirstClusterVersion = 7;

// The cluster versions in which a binary can serve.
struct VersionRange {
  bool Overlaps(const VersionRange& other) const { return min <= other.max && other.min <= max; }

  uint32_t min = 0;
  uint32_t max = 0;
};

// Such as "0.7.0".
std::string_view GetReleaseName();
// This release's version, and the previous one.
VersionRange GetSupportedVersions();
// Lets a test act as the binary of another release. Call it before any other thread starts.
void SimulateRelease(uint32_t minor_version);

// The reason why a binary whose last version is `max_version` cannot serve.
std::string DescribeObsoleteBinary(uint32_t cluster_version, uint32_t max_version);

}  // namespace kintsugi
