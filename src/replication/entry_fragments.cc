#include "replication/entry_fragments.h"

#include <zstd.h>

#include <string_view>

namespace kintsugi::replication {
namespace {

constexpr int kCompressionLevel = 1;

void SetContent(std::string_view content, rpc::LogEntry& fragment) {
  std::string& output = *fragment.mutable_fragment();
  output.resize(content.size());
  const size_t size = ZSTD_compress(output.data(), output.size(), content.data(), content.size(),
                                    kCompressionLevel);
  fragment.set_is_fragment_compressed(ZSTD_isError(size) == 0);
  if (fragment.is_fragment_compressed()) {
    output.resize(size);
  } else {
    output = content;
  }
}

}  // namespace

std::vector<std::string> SplitIntoFragments(const rpc::LogEntry& entry) {
  const std::string bytes = entry.SerializeAsString();
  std::vector<std::string> fragments((bytes.size() + kFragmentSizeBytes - 1) / kFragmentSizeBytes);
  rpc::LogEntry fragment;
  fragment.set_kind(rpc::LogEntry::FRAGMENT);
  fragment.set_epoch(entry.epoch());
  fragment.set_fragment_count(fragments.size());
  for (size_t index = 0; index < fragments.size(); ++index) {
    fragment.set_fragment_index(index);
    SetContent(std::string_view(bytes).substr(index * kFragmentSizeBytes, kFragmentSizeBytes),
               fragment);
    fragments[index] = fragment.SerializeAsString();
  }
  return fragments;
}

Status DecompressFragment(rpc::LogEntry& fragment) {
  if (!fragment.is_fragment_compressed()) return {};
  std::string content(kFragmentSizeBytes, '\0');
  const size_t size = ZSTD_decompress(content.data(), content.size(), fragment.fragment().data(),
                                      fragment.fragment().size());
  if (ZSTD_isError(size) != 0) {
    return MakeError(sqlstate::kDataCorrupted, "cannot decompress fragment {} of a log entry: {}",
                     fragment.fragment_index(), ZSTD_getErrorName(size));
  }
  content.resize(size);
  fragment.set_fragment(std::move(content));
  fragment.set_is_fragment_compressed(false);
  return {};
}

}  // namespace kintsugi::replication
