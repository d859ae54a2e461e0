#pragma once

#include <string>
#include <vector>

#include "cli/client/url.h"

namespace kintsugi::cli {

// Where a command finds coordinators: in `urls`, or else in the manifest of `directory`.
struct ClusterLocation {
  Result<std::vector<DatabaseUrl>> ResolveUrls() const;

  std::string directory;
  std::vector<std::string> urls;
};

}  // namespace kintsugi::cli
