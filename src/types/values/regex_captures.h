#pragma once

#include <re2/re2.h>

#include <cstddef>
#include <functional>
#include <memory>
#include <span>
#include <string>
#include <string_view>
#include <vector>

namespace kintsugi::types {

// Divides a match among the groups by PostgreSQL's rule: from left to right and from the outside
// in, each group and each run of atoms between groups takes the longest text that lets the rest
// match. RE2 decides atom by atom, which differs only in a pattern with an optional group.
class CaptureFinder {
 public:
  // Compiles RE2's syntax for longest matches.
  using Compiler = std::function<std::unique_ptr<RE2>(const std::string& pattern)>;

  // `pattern` is in RE2's syntax without options. It has no alternatives and no literal
  // parentheses, and its quantifiers are greedy. Throws 0A000 if a capture is in a repeated group.
  CaptureFinder(std::string_view pattern, const Compiler& compile);

  // groups[0] is a match within `text`. Sets the other groups.
  void FindCaptures(std::string_view text, std::span<re2::StringPiece> groups) const;

 private:
  // A group that captures or contains a capture, or else the atoms between such groups.
  struct Piece {
    std::unique_ptr<RE2> regex;      // Null for the last piece of a sequence.
    std::unique_ptr<RE2> following;  // The later pieces of its sequence.
    std::unique_ptr<RE2> optional_content;
    size_t group_index = 0;  // 0 unless it captures.
    std::vector<Piece> content;
  };

  std::vector<Piece> ParseSequence(std::string_view pattern, const Compiler& compile);
  static void DivideMatch(std::span<const Piece> pieces, std::string_view text, size_t begin,
                          size_t end, std::span<re2::StringPiece> groups);

  size_t group_count_ = 0;
  size_t piece_count_ = 0;
  std::vector<Piece> pieces_;
};

}  // namespace kintsugi::types
