#pragma once

#include <string>

#include "metadata/command.pb.h"

// The data of a Raft entry is a serialized CommandBatch, or a zero byte and a zstd frame of one. No
// protobuf message starts with a zero byte.
namespace kintsugi::metadata {

// Returns `data`, a serialized CommandBatch, in the compressed form if that is shorter.
std::string CompressEntry(std::string data);

// Returns false if `data` is malformed.
bool ParseEntry(const std::string& data, CommandBatch* batch);

// The size of the serialized CommandBatch. Requires that `data` is well formed.
size_t GetUncompressedEntrySize(const std::string& data);

}  // namespace kintsugi::metadata
