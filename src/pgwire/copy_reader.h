#pragma once

#include <cstdint>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "common/memory_account.h"
#include "common/status.h"
#include "pgwire/copy_line_splitter.h"
#include "pgwire/copy_options.h"
#include "types/context.h"

namespace kintsugi::pgwire {

// As in PostgreSQL. The largest result row takes twice its 512 MiB in a dump.
inline constexpr size_t kMaxCopyRowBytes = size_t{1} << 30;

// Decodes the data of COPY FROM, which may arrive in pieces of any size, into typed rows. Errors
// carry the line and column in their context. The reader is unusable after an error.
class CopyReader {
 public:
  // `context` outlives the reader.
  CopyReader(CopyOptions options, const types::EvaluationContext& context);

  // Makes room for `size_bytes` more input, and invalidates row(). Fails with 53200.
  Status Reserve(size_t size_bytes);
  // Adds input, and invalidates row(). Read all available rows before each call.
  void Append(std::string_view data);
  void MarkEndOfInput() { is_end_of_input_ = true; }

  // Returns false if no complete row is left in the input so far.
  Result<bool> ReadRow() { return ReadRow(context_, SIZE_MAX); }
  // For a row above `max_row_bytes`, this fails with kWorkBudgetExceededCode. It may then be called
  // again, on any thread, before any other method.
  Result<bool> ReadRow(const types::EvaluationContext& context, size_t max_row_bytes);
  // Frees the buffers of a large row, and invalidates row().
  void ReleaseBuffers();
  // One value per column, valid until the next call of ReadRow() or Append().
  std::span<const types::ValueView> row() const { return row_; }
  uint64_t GetLineNumber() const;

 private:
  using Field = std::optional<std::string_view>;  // nullopt is NULL.

  std::string_view GetUnreadInput() const { return std::string_view(buffer_).substr(offset_); }
  Result<bool> ReadLineFields();
  Result<bool> ReadTextFields();
  Result<bool> ReadBinaryHeader();
  Result<bool> ReadBinaryFields();
  void SplitPlainLine();
  void SplitTextLine();
  Status SplitCsvLine();
  void AddCsvField(std::string_view text, bool is_quoted);
  Status CheckHeader();
  Status ParseFields(const types::EvaluationContext& context);
  Status AddContext(const Status& status, std::string_view suffix) const;
  std::string GetFormatHint() const;

  CopyOptions options_;
  const types::EvaluationContext& context_;
  CopyLineSplitter splitter_;

  MemoryAccount memory_;  // For the buffers, which keep the size of the longest row.
  std::string buffer_;
  size_t offset_ = 0;
  bool is_end_of_input_ = false;
  bool has_seen_end_marker_ = false;
  bool needs_header_;
  uint64_t binary_row_count_ = 0;
  std::string first_bytes_;  // For GetFormatHint().

  size_t max_row_bytes_ = SIZE_MAX;
  std::optional<CopyLineSplitter::Line> postponed_line_;  // It has exceeded that.
  std::string_view line_;
  std::string converted_line_;
  std::string unescaped_;  // Reserved per line, so that views into it stay valid.
  std::vector<Field> fields_;
  std::vector<std::string> value_buffers_;
  std::vector<types::ValueView> row_;
};

}  // namespace kintsugi::pgwire
