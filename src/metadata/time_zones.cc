#include "metadata/time_zones.h"

#include <zstd.h>

#include <algorithm>

#include "common/log.h"
#include "storage/base/checksum.h"
#include "types/values/zone_rules.h"
#include "types/zone_database.h"

namespace kintsugi::metadata {
namespace {

rpc::ZoneDatabase EncodeDatabase(const types::ZoneFiles& files) {
  rpc::ZoneFiles message;
  std::map<std::string_view, rpc::ZoneFiles::File*> files_by_rules;
  for (const auto& [name, rules] : files) {
    rpc::ZoneFiles::File*& file = files_by_rules[rules];
    if (file == nullptr) file = message.add_files();
    file->set_rules(rules);
    file->add_names(name);
  }
  const std::string bytes = message.SerializeAsString();
  std::string compressed(ZSTD_compressBound(bytes.size()), '\0');
  const size_t size_bytes = ZSTD_compress(compressed.data(), compressed.size(), bytes.data(),
                                          bytes.size(), ZSTD_CLEVEL_DEFAULT);
  KINTSUGI_CHECK(ZSTD_isError(size_bytes) == 0);
  rpc::ZoneDatabase database;
  database.set_id(storage::ComputeChecksum(bytes, 0) | 1);
  database.set_compressed_files(compressed.data(), size_bytes);
  return database;
}

types::ZoneFiles DecodeDatabase(const rpc::ZoneDatabase& database) {
  const std::string& compressed = database.compressed_files();
  std::string bytes(ZSTD_getFrameContentSize(compressed.data(), compressed.size()), '\0');
  const size_t size_bytes =
      ZSTD_decompress(bytes.data(), bytes.size(), compressed.data(), compressed.size());
  rpc::ZoneFiles message;
  KINTSUGI_CHECK(size_bytes == bytes.size() && message.ParseFromString(bytes));
  types::ZoneFiles files;
  for (const rpc::ZoneFiles::File& file : message.files()) {
    for (const std::string& name : file.names()) files[name] = file.rules();
  }
  return files;
}

// Gives each malformed file the `current` rules of its zone. Returns the files of the zones whose
// current rules are malformed. Parsed rules stay in memory, so it parses only those that differ.
types::ZoneFiles ReplaceMalformedFiles(const types::ZoneFiles& current, types::ZoneFiles& files) {
  types::ZoneFiles corrections;
  for (auto& [name, rules] : files) {
    const auto found = current.find(name);
    if (found == current.end() || found->second == rules) continue;
    if (!types::TryParseZoneRules(rules)) {
      LOG_WARNING("a time zone file is malformed; the zone keeps its rules", "zone", name);
      rules = found->second;
    } else if (!types::TryParseZoneRules(found->second)) {
      corrections[name] = rules;
    }
  }
  return corrections;
}

// In `source_ids`, this precedes `source_id` and identifies the node that supplied those files.
uint64_t ComputeSupplierId(uint64_t source_id, std::string_view node_name) {
  return storage::ComputeChecksum(fmt::format("{} {}", source_id, node_name), 0);
}

// Whether `node_name` supplied the files that were adopted last, and now has other ones.
bool HasReplacedAdoptedFiles(const rpc::TimeZones& time_zones, uint64_t source_id,
                             std::string_view node_name) {
  const auto& ids = time_zones.source_ids();
  const int last_index = ids.size() - 1;
  return last_index > 0 && ids[last_index] != source_id &&
         ids[last_index - 1] == ComputeSupplierId(ids[last_index], node_name);
}

}  // namespace

uint64_t GetTimeZonesId(const rpc::TimeZones& time_zones) {
  return time_zones.current().id() + time_zones.next().id();
}

void InstallTimeZones(const rpc::TimeZones& time_zones) {
  for (const rpc::ZoneDatabase* database : {&time_zones.current(), &time_zones.next()}) {
    if (database->id() != 0) types::AddZoneDatabase(database->id(), DecodeDatabase(*database));
  }
  if (time_zones.has_current()) types::SetCurrentZoneDatabase(time_zones.current().id());
}

std::optional<rpc::TimeZones> AdoptZoneFiles(const rpc::TimeZones& time_zones,
                                             types::ZoneFiles files, const std::string& release,
                                             ZoneFileSource source) {
  types::ZoneFiles current;
  if (time_zones.has_current()) current = DecodeDatabase(time_zones.current());
  types::ZoneFiles corrections = ReplaceMalformedFiles(current, files);
  const uint64_t source_id = EncodeDatabase(files).id();
  rpc::TimeZones adopted = time_zones;
  const bool is_new = std::ranges::count(time_zones.source_ids(), source_id) == 0;
  const bool is_reverted = (source.has_seen_change ||
                            HasReplacedAdoptedFiles(time_zones, source_id, source.node_name)) &&
                           !std::ranges::includes(current, files);
  if (release >= time_zones.release() && (is_new || is_reverted)) {
    adopted.set_release(release);
    adopted.add_source_ids(ComputeSupplierId(source_id, source.node_name));
    adopted.add_source_ids(source_id);
  } else if (corrections.empty()) {
    return std::nullopt;
  } else {
    files = std::move(corrections);
  }
  files.merge(current);
  *(time_zones.has_current() ? adopted.mutable_next() : adopted.mutable_current()) =
      EncodeDatabase(files);
  return adopted;
}

}  // namespace kintsugi::metadata
