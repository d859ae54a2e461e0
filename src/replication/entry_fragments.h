#pragma once

#include <cstddef>
#include <string>
#include <vector>

#include "common/status.h"
#include "rpc/peer.pb.h"

// The FRAGMENT entries in which a large entry is logged and sent.
namespace kintsugi::replication {

// Before compression.
inline constexpr size_t kFragmentSizeBytes = 256 << 10;

// Returns the serialized fragments of `entry`, each compressed if that makes it smaller.
std::vector<std::string> SplitIntoFragments(const rpc::LogEntry& entry);

// Leaves a fragment that is not compressed as it is. Fails with XX001.
Status DecompressFragment(rpc::LogEntry& fragment);

}  // namespace kintsugi::replication
