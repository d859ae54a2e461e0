#pragma once

#include <vector>

#include "cli/client/url.h"

namespace kintsugi::cli {

struct LoadOptions {
  int64_t shard_count = 24;
  int64_t parcel_count = 200000;
  bool has_foreign_keys = true;
};

// Creates the parcel schema, and loads data of the same shape as workloads/parcel/load_data. On a
// server without the distribution functions, the tables stay ordinary ones.
Status LoadParcels(const std::vector<DatabaseUrl>& urls, const LoadOptions& options);

}  // namespace kintsugi::cli
