#pragma once

#include <cstdint>
#include <string_view>

#include "common/status.h"
#include "pgwire/copy_options.h"

namespace kintsugi::pgwire {

// Finds the lines of text or CSV COPY data by PostgreSQL 15's rules: the first line terminator
// (LF, CR or CRLF) fixes the style, CSV quotes hide terminators, and "\." ends the data.
class CopyLineSplitter {
 public:
  struct Line {
    std::string_view text;  // Without its terminator.
    size_t size = 0;        // Input bytes consumed. 0 if the line is incomplete.
    bool is_plain = false;  // Known to have no quote and no backslash escape.
    bool has_end_marker = false;
  };

  explicit CopyLineSplitter(const CopyOptions& options);

  // Finds the line at the start of `input`. After an incomplete line, the next call passes the same
  // bytes followed by more, and scanning resumes where it stopped.
  Status FindLine(std::string_view input, bool is_end_of_input, Line& line);
  // The 1-based number of the line that was last found, or that failed.
  uint64_t line_number() const { return line_number_; }

 private:
  enum class Terminator { kUnknown, kLineFeed, kCarriageReturn, kBoth };

  bool FindPlainLine(std::string_view input, Line& line) const;
  Status ScanLine(std::string_view input, bool is_end_of_input, Line& line);
  void TrackQuotes(char byte);
  // `rest` starts at a CR or LF. Returns the terminator's size.
  Result<size_t> MatchTerminator(std::string_view rest);
  // `rest` follows "\.". Returns the size of the marker's terminator, or 0 if it is no marker.
  Result<size_t> MatchEndMarker(std::string_view rest) const;

  bool is_csv_;
  char quote_;
  char escape_;
  Terminator terminator_ = Terminator::kUnknown;
  uint64_t line_number_ = 0;

  bool is_within_line_ = false;
  size_t offset_ = 0;
  bool is_quoted_ = false;
  bool is_escaped_ = false;
};

}  // namespace kintsugi::pgwire
