#pragma once

#include <span>
#include <string>
#include <string_view>

#include "common/status.h"
#include "pgwire/copy_options.h"
#include "types/context.h"

namespace kintsugi::pgwire {

// Encodes the data of COPY TO as CopyData messages, one for each row. A method that fails, which
// only an encoding conversion can cause, appends nothing.
class CopyWriter {
 public:
  // `context` outlives the writer.
  CopyWriter(CopyOptions options, const types::EvaluationContext& context);

  Status AppendHeader(std::string& output);
  // `row` has at least one value per column.
  Status AppendRow(std::span<const types::ValueView> row, std::string& output) {
    return AppendRow(row, context_, output);
  }
  // For a thread that must not use the writer's own context.
  Status AppendRow(std::span<const types::ValueView> row, const types::EvaluationContext& context,
                   std::string& output);
  Status AppendTrailer(std::string& output);

 private:
  void AppendEscaped(std::string_view text, bool force_quote);
  void AppendTextEscaped(std::string_view text);
  Status Flush(std::string& output);

  CopyOptions options_;
  const types::EvaluationContext& context_;
  std::string data_;
  std::string scratch_;
};

}  // namespace kintsugi::pgwire
