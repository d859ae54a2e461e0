#include "types/row.h"

namespace kintsugi::types {
namespace {

void AppendTagged(unsigned tag, uint64_t bits, size_t size, std::string* output) {
  char buffer[1 + sizeof(bits)];
  buffer[0] = static_cast<char>(tag);
  std::memcpy(buffer + 1, &bits, sizeof(bits));
  output->append(buffer, 1 + size);
}

void AppendBytes(std::string_view bytes, unsigned first_short_tag, unsigned end_short_tag,
                 unsigned long_tag, std::string* output) {
  if (bytes.size() < end_short_tag - first_short_tag) {
    output->push_back(static_cast<char>(first_short_tag + bytes.size()));
  } else {
    AppendTagged(long_tag, bytes.size(), sizeof(uint32_t), output);
  }
  output->append(bytes);
}

void AppendInteger(int64_t value, std::string* output) {
  const auto bits = static_cast<uint64_t>(value);
  if (bits < row_tag::kShortBlob - row_tag::kSmallInteger) {
    output->push_back(static_cast<char>(row_tag::kSmallInteger + bits));
    return;
  }
  const unsigned size = std::bit_width(value < 0 ? ~bits : bits) / 8 + 1;
  AppendTagged(size, bits, size, output);
}

}  // namespace

void AppendValue(ValueView value, std::string* output) {
  switch (value.storage_class()) {
    case StorageClass::kNull:
      return output->push_back(row_tag::kNull);
    case StorageClass::kInteger:
      return AppendInteger(value.integer(), output);
    case StorageClass::kReal:
      return AppendTagged(row_tag::kReal, std::bit_cast<uint64_t>(value.real()), sizeof(double),
                          output);
    case StorageClass::kText:
      return AppendBytes(value.bytes(), row_tag::kShortText, row_tag::kEnd, row_tag::kLongText,
                         output);
    case StorageClass::kBlob:
      return AppendBytes(value.bytes(), row_tag::kShortBlob, row_tag::kShortText,
                         row_tag::kLongBlob, output);
  }
}

void AppendRow(std::span<const ValueView> values, std::string* output) {
  for (ValueView value : values) AppendValue(value, output);
}

void AppendRow(std::span<const Value> values, std::string* output) {
  for (const Value& value : values) AppendValue(value, output);
}

Result<std::vector<Value>> DecodeValues(std::string_view bytes) {
  std::vector<Value> values;
  RowReader reader(bytes);
  while (!reader.at_end()) {
    ValueView value;
    if (!reader.ReadValue(&value)) {
      return MakeError(sqlstate::kDataCorrupted, "malformed encoded value at index {}",
                       values.size());
    }
    values.emplace_back(value);
  }
  return values;
}

}  // namespace kintsugi::types
