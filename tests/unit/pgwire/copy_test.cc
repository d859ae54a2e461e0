#include <gtest/gtest.h>

#include "pgwire/client_messages.h"
#include "pgwire/copy_reader.h"
#include "pgwire/copy_writer.h"

namespace kintsugi::pgwire {
namespace {

using types::Value;

CopyOptions MakeOptions(CopyFormat format) {
  CopyOptions options{.format = format,
                      .table_name = "t",
                      .columns = {{"id", types::oid::kInt4}, {"name", types::oid::kText}}};
  if (format == CopyFormat::kCsv) {
    options.delimiter = ',';
    options.null_text.clear();
  }
  return options;
}

Result<std::vector<Value>> ReadValues(CopyFormat format, std::string_view data, size_t chunk_size) {
  const types::EvaluationContext context;
  CopyReader reader(MakeOptions(format), context);
  std::vector<Value> values;
  for (bool is_last = false; !is_last; data.remove_prefix(std::min(chunk_size, data.size()))) {
    reader.Append(data.substr(0, chunk_size));
    is_last = data.empty();
    if (is_last) reader.MarkEndOfInput();
    while (true) {
      ASSIGN_OR_RETURN(const bool has_row, reader.ReadRow());
      if (!has_row) break;
      for (const types::ValueView value : reader.row()) values.emplace_back(value);
    }
  }
  return values;
}

std::string WriteValues(CopyFormat format, const std::vector<Value>& values) {
  const types::EvaluationContext context;
  CopyWriter writer(MakeOptions(format), context);
  std::string messages;
  EXPECT_TRUE(writer.AppendHeader(messages).ok());
  for (size_t i = 0; i < values.size(); i += 2) {
    const types::ValueView row[] = {values[i], values[i + 1]};
    EXPECT_TRUE(writer.AppendRow(row, messages).ok());
  }
  EXPECT_TRUE(writer.AppendTrailer(messages).ok());
  std::string data;
  Frame frame;
  for (std::string_view rest = messages;
       ReadFrame(rest, kMaxMessageBytes, frame).ok() && frame.size > 0;
       rest.remove_prefix(frame.size)) {
    data.append(frame.payload);
  }
  return data;
}

TEST(CopyTest, RowsAboveTheSizeLimitsAreRefused) {
  const std::string unfinished_row(kMaxCopyRowBytes + 1, 'x');
  const Status text_status = ReadValues(CopyFormat::kText, unfinished_row, SIZE_MAX).status();
  ASSERT_TRUE(text_status.HasCode(sqlstate::kProgramLimitExceeded));
  EXPECT_TRUE(text_status.error().message.starts_with("COPY row exceeds"));

  const std::string row = "1\t" + unfinished_row.substr(0, (size_t{512} << 20) + 1);
  const Status value_status = ReadValues(CopyFormat::kText, row, SIZE_MAX).status();
  ASSERT_TRUE(value_status.HasCode(sqlstate::kProgramLimitExceeded));
  EXPECT_TRUE(value_status.error().message.starts_with("the values of a COPY row"));
}

TEST(CopyTest, WrittenRowsAreReadBackInChunksOfAnySize) {
  std::vector<Value> values = {Value::Null(), Value::Null()};
  for (const char* text : {"", "plain", "a,b\tc", "\"", "\r\n", "\\.", "\\N", "\u20ac\\"}) {
    values.push_back(Value::Integer(static_cast<int64_t>(values.size())));
    values.push_back(Value::Text(text));
  }
  for (const CopyFormat format : {CopyFormat::kText, CopyFormat::kCsv, CopyFormat::kBinary}) {
    const std::string data = WriteValues(format, values);
    for (size_t chunk_size = 1; chunk_size <= data.size(); ++chunk_size) {
      const Result<std::vector<Value>> actual = ReadValues(format, data, chunk_size);
      ASSERT_TRUE(actual.ok()) << actual.status().ToString();
      ASSERT_EQ(*actual, values) << "chunk_size " << chunk_size;
    }
  }
}

TEST(CopyTest, ErrorNamesTheLineAndColumn) {
  const auto result = ReadValues(CopyFormat::kCsv, "1,a\n2,\"b\nc\"\nx,d\n", 5);
  ASSERT_TRUE(result.status().HasCode("22P02"));
  EXPECT_EQ(result.status().error().context, "COPY t, line 4, column id: \"x\"");
}

TEST(CopyTest, TruncatedBinaryRowIsAnError) {
  const std::string data =
      WriteValues(CopyFormat::kBinary, {Value::Integer(1), Value::Text("abc")});
  EXPECT_TRUE(ReadValues(CopyFormat::kBinary, data.substr(0, data.size() - 3), 4)
                  .status()
                  .HasCode("22P04"));
}

}  // namespace
}  // namespace kintsugi::pgwire
