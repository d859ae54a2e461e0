#pragma once

#include <string>

#include "common/status.h"

// The commands that inspect a backup directory. They need no cluster.
namespace kintsugi::cli {

Status ListBackups(const std::string& directory);
// `time` is a timestamptz, or empty for the latest restore point.
Status VerifyBackups(const std::string& directory, const std::string& time);

}  // namespace kintsugi::cli
