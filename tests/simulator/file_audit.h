#pragma once

#include <set>
#include <string>

#include "common/ids.h"
#include "common/status.h"
#include "simulator/io/disk.h"

namespace kintsugi::simulator {

// Runs SQLite's integrity check on each shard file in `directory_path`. It finds what a comparison
// of rows cannot, such as a wrong index entry or a page that is both free and in use. Opening the
// files changes `disk`, so pass a backup.
Status AuditShardFiles(Disk& disk, const std::string& directory_path,
                       const std::set<ShardId>& skipped_shard_ids = {});

}  // namespace kintsugi::simulator
