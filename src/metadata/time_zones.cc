#include "metadata/time_zones.h"

#include <zstd.h>

#include <algorithm>

#include "storage/base/checksum.h"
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
                                             types::ZoneFiles files, const std::string& release) {
  rpc::ZoneDatabase source = EncodeDatabase(files);
  if (release < time_zones.release() ||
      std::ranges::count(time_zones.source_ids(), source.id()) != 0) {
    return std::nullopt;
  }
  rpc::TimeZones adopted = time_zones;
  adopted.set_release(release);
  adopted.add_source_ids(source.id());
  if (time_zones.has_current()) {
    files.merge(DecodeDatabase(time_zones.current()));
    *adopted.mutable_next() = EncodeDatabase(files);
  } else {
    *adopted.mutable_current() = std::move(source);
  }
  return adopted;
}

}  // namespace kintsugi::metadata
