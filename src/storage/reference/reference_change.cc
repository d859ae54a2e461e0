#include "storage/reference/reference_change.h"

#include <google/protobuf/io/coded_stream.h>
#include <google/protobuf/wire_format_lite.h>

#include "common/check.h"

namespace kintsugi::storage {
namespace {

using google::protobuf::io::CodedInputStream;
using google::protobuf::io::CodedOutputStream;
using Wire = google::protobuf::internal::WireFormatLite;
using Change = rpc::ReferenceChange;
using Row = rpc::ReferenceRow;

CodedInputStream OpenStream(std::string_view bytes) {
  return CodedInputStream(reinterpret_cast<const uint8_t*>(bytes.data()),
                          static_cast<int>(bytes.size()));
}

// Calls `visit(field_number, integer, bytes)`. The integer of a length-delimited field is zero.
template <typename Visitor>
void VisitFields(std::string_view message, Visitor visit) {
  CodedInputStream input = OpenStream(message);
  while (std::cmp_less(input.CurrentPosition(), message.size())) {
    const uint32_t tag = input.ReadTagNoLastTag();
    uint64_t integer = 0;
    KINTSUGI_CHECK(input.ReadVarint64(&integer));
    std::string_view bytes;
    if (Wire::GetTagWireType(tag) == Wire::WIRETYPE_LENGTH_DELIMITED) {
      bytes = message.substr(input.CurrentPosition(), integer);
      KINTSUGI_CHECK(bytes.size() == std::exchange(integer, 0));
      input.Skip(static_cast<int>(bytes.size()));
    }
    visit(Wire::GetTagFieldNumber(tag), integer, bytes);
  }
}

RowView ParseRow(std::string_view message) {
  RowView row;
  VisitFields(message, [&row](int field_number, uint64_t integer, std::string_view bytes) {
    if (field_number == Row::kTableIdFieldNumber) row.table_id = static_cast<TableId>(integer);
    if (field_number == Row::kRowIdFieldNumber) row.row_id = integer;
    if (field_number == Row::kValuesFieldNumber) row.values = bytes;
    if (field_number == Row::kIsRetiringFieldNumber) row.is_retiring = integer != 0;
  });
  return row;
}

uint8_t* WriteLengthPrefix(int field_number, size_t size_bytes, uint8_t* output) {
  output = Wire::WriteTagToArray(field_number, Wire::WIRETYPE_LENGTH_DELIMITED, output);
  return CodedOutputStream::WriteVarint64ToArray(size_bytes, output);
}

void AppendRow(int field_number, const RowView& row, std::string* change) {
  constexpr size_t kMaxPrefixBytes = 40;
  uint8_t fields[kMaxPrefixBytes];
  uint8_t* end = Wire::WriteUInt32ToArray(Row::kTableIdFieldNumber, row.table_id, fields);
  end = Wire::WriteUInt64ToArray(Row::kRowIdFieldNumber, row.row_id, end);
  if (row.is_retiring) end = Wire::WriteBoolToArray(Row::kIsRetiringFieldNumber, true, end);
  end = WriteLengthPrefix(Row::kValuesFieldNumber, row.values.size(), end);
  uint8_t prefix[kMaxPrefixBytes];
  const uint8_t* prefix_end =
      WriteLengthPrefix(field_number, end - fields + row.values.size(), prefix);
  change->append(reinterpret_cast<const char*>(prefix), prefix_end - prefix)
      .append(reinterpret_cast<const char*>(fields), end - fields)
      .append(row.values);
}

}  // namespace

ReferenceChangeView::ReferenceChangeView(std::string_view serialized) {
  VisitFields(serialized, [this](int field_number, uint64_t integer, std::string_view bytes) {
    if (field_number == Change::kUpsertedRowsFieldNumber) upserted_rows.push_back(ParseRow(bytes));
    if (field_number == Change::kDeletedRowsFieldNumber) deleted_rows.push_back(ParseRow(bytes));
    if (field_number == Change::kIsSchemaChangeFieldNumber) is_schema_change = integer != 0;
    if (field_number != Change::kClearedTableIdsFieldNumber) return;
    if (integer != 0) cleared_table_ids.push_back(static_cast<TableId>(integer));
    CodedInputStream packed_ids = OpenStream(bytes);
    for (uint32_t id = 0; packed_ids.ReadVarint32(&id);) cleared_table_ids.push_back(id);
  });
}

std::set<TableId> ReferenceChangeView::ListTableIds() const {
  std::set<TableId> ids(cleared_table_ids.begin(), cleared_table_ids.end());
  TableId last_id = 0;
  for (const auto* rows : {&deleted_rows, &upserted_rows}) {
    for (const RowView& row : *rows) {
      if (std::exchange(last_id, row.table_id) != row.table_id) ids.insert(row.table_id);
    }
  }
  return ids;
}

void MarkSchemaChange(std::string* change) {
  Change message;
  message.set_is_schema_change(true);
  message.AppendToString(change);
}

void AppendClearedTable(TableId table_id, std::string* change) {
  Change message;
  message.add_cleared_table_ids(table_id);
  message.AppendToString(change);
}

void AppendDeletedRow(const RowView& row, std::string* change) {
  AppendRow(Change::kDeletedRowsFieldNumber, {.row_id = row.row_id, .table_id = row.table_id},
            change);
}

void AppendUpsertedRow(const RowView& row, std::string* change) {
  AppendRow(Change::kUpsertedRowsFieldNumber, row, change);
}

}  // namespace kintsugi::storage
