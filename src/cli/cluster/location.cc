#include "cli/cluster/location.h"

#include "cli/cluster/manifest.h"

namespace kintsugi::cli {

Result<std::vector<DatabaseUrl>> ClusterLocation::ResolveUrls() const {
  std::vector<std::string> texts;
  for (const std::string& url : urls) {
    for (std::string& text : SplitUrlByHost(url)) texts.push_back(std::move(text));
  }
  if (texts.empty() && !directory.empty()) {
    ASSIGN_OR_RETURN(const Manifest manifest, ReadManifest(directory));
    for (const ManifestNode& node : manifest) {
      if (node.is_coordinator()) texts.push_back(node.url);
    }
  }
  if (texts.empty())
    return MakeError(sqlstate::kInvalidParameterValue, "--dir or --url is required");
  std::vector<DatabaseUrl> parsed(texts.size());
  for (size_t i = 0; i < texts.size(); ++i) {
    ASSIGN_OR_RETURN(parsed[i], ParseDatabaseUrl(texts[i], /*is_complete=*/urls.empty()));
  }
  return parsed;
}

}  // namespace kintsugi::cli
