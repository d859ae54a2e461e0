#include "types/values/regex_captures.h"

#include <fmt/format.h>

#include <algorithm>
#include <optional>

#include "common/memory_account.h"
#include "common/work_meter.h"
#include "types/values/failure.h"

namespace kintsugi::types {
namespace {

constexpr size_t kMaxPieceCount = 100;
constexpr std::string_view kPlainGroupStart = "(?:";
constexpr std::string_view kOptionalBound = "{0,1}";

// Requires that `pattern` starts with a parenthesis.
size_t GetGroupSize(std::string_view pattern) {
  size_t size = 1;
  for (int depth = 1; depth > 0; ++size) depth += (pattern[size] == '(') - (pattern[size] == ')');
  return size;
}

// Returns the offset of the first outermost group that captures or contains a capture.
size_t FindCapturingGroup(std::string_view pattern) {
  size_t start = 0;
  int depth = 0;
  for (size_t i = 0; i < pattern.size(); ++i) {
    if (pattern[i] == ')') --depth;
    if (pattern[i] != '(') continue;
    if (depth++ == 0) start = i;
    if (!pattern.substr(i).starts_with(kPlainGroupStart)) return start;
  }
  return pattern.size();
}

// Returns the end of the longest match in [begin, end) that starts at `begin`. With
// RE2::ANCHOR_BOTH it must be `end`.
std::optional<size_t> MatchRange(const RE2& regex, std::string_view text, size_t begin, size_t end,
                                 RE2::Anchor anchor) {
  CheckWork(1 + EstimateWorkForBytes(end - begin));
  const ThrowingAllocationScope scope(/*may_throw=*/false);
  re2::StringPiece match;
  if (!regex.Match({text.data(), text.size()}, begin, end, anchor, &match, 1)) return std::nullopt;
  return begin + match.size();
}

}  // namespace

CaptureFinder::CaptureFinder(std::string_view pattern, const Compiler& compile) {
  pieces_ = ParseSequence(pattern, compile);
}

std::vector<CaptureFinder::Piece> CaptureFinder::ParseSequence(std::string_view pattern,
                                                               const Compiler& compile) {
  std::vector<Piece> pieces;
  while (!pattern.empty()) {
    if (++piece_count_ > kMaxPieceCount) {
      FailUnsupported(fmt::format("an optional group in a regular expression of more than {} parts",
                                  kMaxPieceCount));
    }
    Piece piece;
    size_t size = FindCapturingGroup(pattern);
    if (size == 0) {
      size = GetGroupSize(pattern);
      const bool captures = !pattern.starts_with(kPlainGroupStart);
      const size_t start = captures ? 1 : kPlainGroupStart.size();
      const std::string_view content = pattern.substr(start, size - 1 - start);
      if (captures) piece.group_index = ++group_count_;
      if (FindCapturingGroup(content) < content.size())
        piece.content = ParseSequence(content, compile);
      if (pattern.substr(size).starts_with(kOptionalBound)) {
        size += kOptionalBound.size();
        piece.optional_content = compile(std::string(content));
      } else if (pattern.substr(size).find_first_of("{?") == 0) {
        FailUnsupported("capturing together with a repeated group in a regular expression");
      }
    }
    if (size < pattern.size()) {
      piece.regex = compile(std::string(pattern.substr(0, size)));
      piece.following = compile(std::string(pattern.substr(size)));
    }
    pattern.remove_prefix(size);
    pieces.push_back(std::move(piece));
  }
  return pieces;
}

void CaptureFinder::FindCaptures(std::string_view text, std::span<re2::StringPiece> groups) const {
  std::ranges::fill(groups.subspan(1), re2::StringPiece());
  const size_t begin = groups[0].data() - text.data();
  DivideMatch(pieces_, text, begin, begin + groups[0].size(), groups);
}

void CaptureFinder::DivideMatch(std::span<const Piece> pieces, std::string_view text, size_t begin,
                                size_t end, std::span<re2::StringPiece> groups) {
  for (const Piece& piece : pieces) {
    size_t piece_end = end;
    while (piece.regex != nullptr) {
      const auto longest = MatchRange(*piece.regex, text, begin, piece_end, RE2::ANCHOR_START);
      piece_end = longest.value_or(begin);
      if (longest && MatchRange(*piece.following, text, piece_end, end, RE2::ANCHOR_BOTH)) break;
      if (piece_end == begin) {
        Fail(sqlstate::kInternalError, "no division of a regular expression's match at offset {}",
             begin);
      }
      --piece_end;
    }
    if (piece.optional_content == nullptr || begin < piece_end ||
        MatchRange(*piece.optional_content, text, begin, begin, RE2::ANCHOR_BOTH)) {
      if (piece.group_index != 0)
        groups[piece.group_index] = {text.data() + begin, piece_end - begin};
      DivideMatch(piece.content, text, begin, piece_end, groups);
    }
    begin = piece_end;
  }
}

}  // namespace kintsugi::types
