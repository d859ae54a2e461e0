#include "replication/entry_fragments.h"

#include <google/protobuf/wire_format_lite.h>
#include <zstd.h>

#include <algorithm>
#include <string_view>

namespace kintsugi::replication {
namespace {

using google::protobuf::internal::WireFormatLite;
using google::protobuf::io::CodedInputStream;
using google::protobuf::io::CodedOutputStream;
using Extent = PooledStatements::Extent;

constexpr int kCompressionLevel = 1;
// A tag and a varint.
constexpr uint64_t kMaxFieldPrefixSize = 15;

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

// Returns the tag and length of a message field.
std::string FormatFieldPrefix(int field_number, uint64_t size_bytes) {
  uint8_t prefix[kMaxFieldPrefixSize];
  uint8_t* end = WireFormatLite::WriteTagToArray(field_number,
                                                 WireFormatLite::WIRETYPE_LENGTH_DELIMITED, prefix);
  return {prefix, CodedOutputStream::WriteVarint64ToArray(size_bytes, end)};
}

Status MakeMalformedFieldError(uint64_t offset) {
  return MakeError(sqlstate::kDataCorrupted, "the field at offset {} of a log entry is malformed",
                   offset);
}

struct Field {
  int number;
  Extent content;  // Empty, and at the field's end, unless the field is length-delimited.
};

Result<Field> ReadField(const storage::PooledBuffer& bytes, uint64_t offset, uint64_t end_offset) {
  std::string prefix;
  RETURN_IF_ERROR(bytes.Read(offset, std::min(kMaxFieldPrefixSize, end_offset - offset), &prefix));
  CodedInputStream input(reinterpret_cast<const uint8_t*>(prefix.data()),
                         static_cast<int>(prefix.size()));
  const uint32_t tag = input.ReadTag();
  uint32_t size_bytes = 0;
  const bool is_valid =
      WireFormatLite::GetTagWireType(tag) == WireFormatLite::WIRETYPE_LENGTH_DELIMITED
          ? input.ReadVarint32(&size_bytes)
          : WireFormatLite::SkipField(&input, tag);
  const Extent content{offset + input.CurrentPosition(), size_bytes};
  if (!is_valid || content.offset + size_bytes > end_offset) return MakeMalformedFieldError(offset);
  return Field{WireFormatLite::GetTagFieldNumber(tag), content};
}

// Merges the fields in `extent` into `message`, but only notes the extents of statements.
template <typename Message>
Status ParseWithoutStatements(PooledStatements& statements, Extent extent, Message& message) {
  const uint64_t end_offset = extent.offset + extent.size_bytes;
  for (uint64_t next_offset = extent.offset; next_offset < end_offset;) {
    ASSIGN_OR_RETURN(const Field field, ReadField(statements.bytes, next_offset, end_offset));
    const uint64_t offset =
        std::exchange(next_offset, field.content.offset + field.content.size_bytes);
    if (field.number == Message::kStatementsFieldNumber) {
      statements.extents.push_back(field.content);
      continue;
    }
    if constexpr (std::is_same_v<Message, rpc::LogEntry>) {
      if (field.number == rpc::LogEntry::kPreparedFieldNumber) {
        RETURN_IF_ERROR(
            ParseWithoutStatements(statements, field.content, *message.mutable_prepared()));
        continue;
      }
    }
    std::string bytes;
    RETURN_IF_ERROR(statements.bytes.Read(offset, next_offset - offset, &bytes));
    if (!message.MergeFromString(bytes)) return MakeMalformedFieldError(offset);
  }
  return {};
}

}  // namespace

EntrySplitter::EntrySplitter(const rpc::LogEntry& entry, const PooledStatements* tail)
    : tail_(tail),
      epoch_(entry.epoch()),
      is_prepared_(entry.has_prepared()),
      bytes_(entry.SerializeAsString()) {
  uint64_t size_bytes = bytes_.size();
  if (tail_ != nullptr) {
    for (const Extent& extent : tail_->extents) {
      size_bytes += FormatStatementPrefix(extent.size_bytes).size() + extent.size_bytes;
    }
  }
  fragment_count_ = (size_bytes + kFragmentSizeBytes - 1) / kFragmentSizeBytes;
}

Result<std::string> EntrySplitter::TakeFragment() {
  if (tail_ != nullptr) RETURN_IF_ERROR(LoadStatements());
  rpc::LogEntry fragment;
  fragment.set_kind(rpc::LogEntry::FRAGMENT);
  fragment.set_epoch(epoch_);
  fragment.set_fragment_count(fragment_count_);
  fragment.set_fragment_index(fragment_index_++);
  SetContent(std::string_view(bytes_).substr(taken_size_, kFragmentSizeBytes), fragment);
  taken_size_ += kFragmentSizeBytes;
  return fragment.SerializeAsString();
}

std::string EntrySplitter::FormatStatementPrefix(uint64_t size_bytes) const {
  if (!is_prepared_) return FormatFieldPrefix(rpc::LogEntry::kStatementsFieldNumber, size_bytes);
  const std::string prefix =
      FormatFieldPrefix(rpc::PreparedTransaction::kStatementsFieldNumber, size_bytes);
  return FormatFieldPrefix(rpc::LogEntry::kPreparedFieldNumber, prefix.size() + size_bytes) +
         prefix;
}

Status EntrySplitter::LoadStatements() {
  bytes_.erase(0, std::exchange(taken_size_, 0));
  while (bytes_.size() < kFragmentSizeBytes) {
    if (unread_part_.size_bytes == 0) {
      if (next_statement_index_ == tail_->extents.size()) break;
      unread_part_ = tail_->extents[next_statement_index_++];
      bytes_ += FormatStatementPrefix(unread_part_.size_bytes);
      continue;
    }
    const uint64_t size_bytes =
        std::min(unread_part_.size_bytes, kFragmentSizeBytes - bytes_.size());
    RETURN_IF_ERROR(tail_->bytes.Read(unread_part_.offset, size_bytes, &bytes_));
    unread_part_ = {unread_part_.offset + size_bytes, unread_part_.size_bytes - size_bytes};
  }
  return {};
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

Result<StatementList> ParseAssembledEntry(storage::PooledBuffer bytes, rpc::LogEntry& entry) {
  PooledStatements statements{std::move(bytes)};
  entry.Clear();
  RETURN_IF_ERROR(ParseWithoutStatements(statements, {0, statements.bytes.size_bytes()}, entry));
  return StatementList::FromTail(std::move(statements));
}

}  // namespace kintsugi::replication
