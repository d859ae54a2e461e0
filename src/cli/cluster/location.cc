#include "cli/cluster/location.h"

#include "cli/cluster/manifest.h"

namespace kintsugi::cli {

Result<std::vector<DatabaseUrl>> ClusterLocation::ResolveUrls() const {
  std::vector<std::string> texts = urls;
  if (texts.empty() && !directory.empty()) {
    ASSIGN_OR_RETURN(const Manifest manifest, ReadManifest(directory));
    for (const ManifestNode& node : manifest) {
      if (node.is_coordinator()) texts.push_back(node.url);
    }
  }
  if (texts.empty())
    return MakeError(sqlstate::kInvalidParameterValue, "--dir or --url is required");
  std::vector<DatabaseUrl> parsed;
  for (const std::string& text : texts) {
    ASSIGN_OR_RETURN(const auto servers, ParseDatabaseUrls(text, /*is_complete=*/urls.empty()));
    parsed.insert(parsed.end(), servers.begin(), servers.end());
  }
  return parsed;
}

}  // namespace kintsugi::cli
