#include "simulator/file_audit.h"

#include "simulator/io/file_system.h"
#include "storage/pages/tree_scan.h"
#include "storage/shard_file.h"
#include "types/row.h"

namespace kintsugi::simulator {

Status AuditShardFiles(Disk& disk, const std::string& directory_path,
                       const std::set<ShardId>& skipped_shard_ids) {
  SimulatedFileSystem file_system(&disk, /*seed=*/0);
  ASSIGN_OR_RETURN(const auto directory,
                   storage::ShardDirectory::Open(&file_system, directory_path, {}));
  rpc::Statement check;
  // An index that is being built lacks entries.
  check.set_sql(
      "SELECT ifnull(min(integrity_check), 'ok') FROM pragma_integrity_check "
      "WHERE integrity_check NOT GLOB '* index hidden*'");
  for (const ShardId shard_id : directory->initial_shard_ids()) {
    if (skipped_shard_ids.contains(shard_id)) continue;
    storage::ShardFile file(directory, shard_id);
    RETURN_IF_ERROR(file.Open());
    if (file.has_dropped_trees()) {
      std::unique_ptr<storage::TreeScan> scan;
      RETURN_IF_ERROR(file.CreateSnapshot()->ScanDroppedTrees(scan, UINT64_MAX));
      RETURN_IF_ERROR(file.FreeDroppedTrees(*scan));
    }
    const storage::ExecuteResult result = file.database().Execute(check, {});
    RETURN_IF_ERROR(result.status);
    types::ValueView finding;
    KINTSUGI_CHECK(types::RowReader(result.rows).ReadValue(&finding));
    if (finding.bytes() != "ok") {
      return MakeError(sqlstate::kDataCorrupted, "shard {}: {}", shard_id, finding.bytes());
    }
  }
  return {};
}

}  // namespace kintsugi::simulator
