#pragma once

#include <cstdint>
#include <string>

#include "common/function.h"

namespace kintsugi::metadata {

// This coordinator's `admin_password` setting, in the form that the catalog stores.
struct AdminPassword {
  // Returns the same verifier on every coordinator of a cluster that has the same setting.
  Function<std::string(uint64_t cluster_id)> make_verifier;
  // Starts the verifiers that version 0.3 made from the setting. Their salt reveals a hash of
  // `cluster_secret`, so they are replaced.
  std::string obsolete_verifier_prefix;
};

}  // namespace kintsugi::metadata
