#include "types/text_search/tokenizer.h"

#include <absl/strings/ascii.h>
#include <absl/strings/match.h>
#include <unicode/uchar.h>

#include <algorithm>

#include "common/work_meter.h"
#include "types/values/character_classes.h"
#include "types/values/text.h"

namespace kintsugi::types {
namespace {

using absl::ascii_isalnum;
using absl::ascii_isalpha;

bool IsAnyOf(char c, std::string_view members) { return members.find(c) != std::string_view::npos; }
bool IsFileCharacter(char c) { return ascii_isalnum(c) || c == '_'; }
bool IsUrlCharacter(char c) { return absl::ascii_isgraph(c) && !IsAnyOf(c, "\"<>\\^`{|}"); }

bool IsLetter(char32_t c) {
  return c < 0x80 ? ascii_isalpha(c) : IsAlphanumeric(c, CharacterRules::kLocale);
}
bool IsLetterOrDigit(char32_t c) { return IsLetter(c) || (c >= '0' && c <= '9'); }
bool IsMark(char32_t c) { return c >= 0x80 && (U_GET_GC_MASK(c) & U_GC_M_MASK) != 0; }
bool IsWordCharacter(char32_t c) { return IsLetterOrDigit(c) || IsMark(c); }

// Each Match function returns the end offset of the longest match, or 0 if there is none.
class Tokenizer {
 public:
  Tokenizer(std::string_view text, const TokenHandler& handler) : text_(text), handler_(handler) {}

  void Run() {
    for (size_t offset = 0; offset < text_.size();) offset = ReadToken(offset);
  }

 private:
  char GetByte(size_t offset) const { return offset < text_.size() ? text_[offset] : '\0'; }

  // Returns `offset` itself unless the character there satisfies `predicate`.
  size_t SkipOne(size_t offset, bool (*predicate)(char32_t)) const {
    const auto byte = static_cast<unsigned char>(GetByte(offset));
    if (byte < 0x80) return byte != 0 && predicate(byte) ? offset + 1 : offset;
    std::string_view rest = text_.substr(offset);
    const std::string_view character = TakeCharacter(&rest);
    return predicate(DecodeCharacter(character)) ? offset + character.size() : offset;
  }
  bool Has(size_t offset, bool (*predicate)(char32_t)) const {
    return SkipOne(offset, predicate) != offset;
  }
  size_t SkipAll(size_t offset, bool (*predicate)(char32_t)) const {
    while (true) {
      const size_t next = SkipOne(offset, predicate);
      if (next == offset) return offset;
      offset = next;
    }
  }
  size_t SkipBytes(size_t offset, auto predicate) const {
    while (offset < text_.size() && predicate(text_[offset])) ++offset;
    return offset;
  }

  size_t Emit(size_t start, size_t end, bool may_be_word = false) {
    const std::string_view token = text_.substr(start, end - start);
    handler_(token, may_be_word && std::ranges::none_of(token, IsDigit));
    return end;
  }

  // A match can fail far from its start, and the next token then reads the same text again.
  static void ChargeLookahead(size_t start, size_t end) {
    CheckWork(EstimateWorkForBytes(end - start));
  }

  size_t ReadToken(size_t start) {
    const char first = text_[start];
    if (const size_t end = first == '<' ? MatchTag(start) : 0) return end;
    if (is_in_script_) return std::min(text_.find('<', start + 1), text_.size());
    if (Has(start, IsLetterOrDigit)) return ReadAlphanumeric(start);
    if (IsAnyOf(first, "+-") && IsDigit(GetByte(start + 1))) {
      const size_t integer_end = SkipBytes(start + 1, IsDigit);
      const size_t end = SkipFraction(integer_end);
      // A version has no sign.
      if (end != integer_end && SkipFraction(end) != end) return start + 1;
      return Emit(start, SkipExponent(end));
    }
    if (const size_t end = first == '&' ? MatchEntity(start) : 0) return end;
    if (const size_t end = IsAnyOf(first, "~/.") ? MatchPath(start, /*follows_name=*/false) : 0)
      return Emit(start, end);
    return SkipAll(SkipOne(start, [](char32_t) { return true; }), [](char32_t c) {
      return !IsLetterOrDigit(c) && (c >= 0x80 || !IsAnyOf(static_cast<char>(c), "<-+&/"));
    });
  }

  size_t SkipFraction(size_t offset) const {
    return GetByte(offset) == '.' && IsDigit(GetByte(offset + 1)) ? SkipBytes(offset + 1, IsDigit)
                                                                  : offset;
  }
  size_t SkipExponent(size_t offset) const {
    if (!IsAnyOf(GetByte(offset), "eE")) return offset;
    const size_t digits = offset + (IsAnyOf(GetByte(offset + 1), "+-") ? 2 : 1);
    return IsDigit(GetByte(digits)) ? SkipBytes(digits, IsDigit) : offset;
  }
  size_t MatchScientificInteger(size_t start) const {
    const size_t digits_end = SkipBytes(start, IsDigit);
    const size_t end = SkipExponent(digits_end);
    return digits_end != start && end != digits_end ? end : 0;
  }

  size_t ReadAlphanumeric(size_t start) {
    if (const size_t end = MatchScientificInteger(start)) return Emit(start, end);
    if (const size_t end = ReadAddress(start)) return end;
    const size_t end = SkipAll(start, IsWordCharacter);
    const std::string_view token = text_.substr(start, end - start);
    const char next = GetByte(end);
    const bool is_integer = std::ranges::all_of(token, IsDigit);
    if (is_integer && next != '/') {
      size_t number_end = SkipFraction(end);
      if (SkipFraction(number_end) == number_end) return Emit(start, SkipExponent(number_end));
      while (SkipFraction(number_end) != number_end) number_end = SkipFraction(number_end);
      return Emit(start, number_end);
    }
    const bool has_digit = std::ranges::any_of(token, IsDigit);
    if (const size_t email_end = has_digit ? MatchEmailDomain(end) : 0)
      return Emit(start, email_end);
    if (has_digit || IsAscii(token)) {
      if (!has_digit && text_.substr(end).starts_with("://")) return end + 3;
      if (const size_t path_end = MatchPath(end, /*follows_name=*/true))
        return Emit(start, path_end);
    }
    return MatchHyphenPart(end) != 0 ? ReadHyphenatedWord(start, end)
                                     : Emit(start, end, /*may_be_word=*/true);
  }

  size_t MatchHyphenPart(size_t offset) const {
    if (GetByte(offset) != '-') return 0;
    const size_t letter = SkipBytes(offset + 1, IsDigit);
    return Has(letter, IsLetter) || (letter > offset + 1 && Has(letter, IsMark))
               ? SkipAll(letter, IsWordCharacter)
               : 0;
  }

  size_t ReadHyphenatedWord(size_t start, size_t first_part_end) {
    size_t end = first_part_end;
    while (const size_t part_end = MatchHyphenPart(end)) end = part_end;
    Emit(start, end, /*may_be_word=*/true);
    while (start < end)
      start = Emit(start, SkipAll(start, IsWordCharacter), /*may_be_word=*/true) + 1;
    // A further hyphen is not the sign of a number.
    return GetByte(end) == '-' && Has(end + 1, IsWordCharacter) ? end + 1 : end;
  }

  // A host is ASCII labels, the last of which follows a dot and has only letters, at least two.
  // `*labels_end` becomes the end of all the labels, even if they are no host.
  size_t MatchHost(size_t start, size_t* labels_end) const {
    size_t host_end = 0;
    size_t end = SkipBytes(start, ascii_isalnum);
    while (end != start && IsAnyOf(GetByte(end), ".-_") && ascii_isalnum(GetByte(end + 1))) {
      const size_t separator = end;
      end = SkipBytes(separator + 1, ascii_isalnum);
      if (text_[separator] == '.' && end - separator > 2 &&
          SkipBytes(separator + 1, ascii_isalpha) == end)
        host_end = end;
    }
    ChargeLookahead(start, end);
    *labels_end = end;
    const bool has_port =
        host_end != 0 && GetByte(host_end) == ':' && IsDigit(GetByte(host_end + 1));
    return has_port ? SkipBytes(host_end + 1, IsDigit) : host_end;
  }

  size_t MatchEmailDomain(size_t offset) const {
    size_t labels_end = 0;
    return GetByte(offset) == '@' && MatchScientificInteger(offset + 1) == 0
               ? MatchHost(offset + 1, &labels_end)
               : 0;
  }

  // Reads an email address, a host or a URL. Returns 0 if there is none.
  size_t ReadAddress(size_t start) {
    size_t labels_end = 0;
    const size_t host_end = MatchHost(start, &labels_end);
    if (const size_t end = MatchEmailDomain(labels_end)) return Emit(start, end);
    if (host_end == 0) return 0;
    if (GetByte(host_end) != '/' || !IsUrlCharacter(GetByte(host_end + 1)))
      return Emit(start, host_end);
    const size_t end = Emit(start, SkipBytes(host_end, IsUrlCharacter));
    return Emit(Emit(start, host_end), end);
  }

  size_t MatchPath(size_t start, bool follows_name) const {
    size_t path_end = 0;
    size_t offset = start;
    const auto read_name = [&] {
      path_end = offset = SkipBytes(offset, [](char c) { return IsFileCharacter(c) || c == '-'; });
      follows_name = true;
    };
    while (true) {
      const char c = GetByte(offset);
      const char next = GetByte(offset + 1);
      const bool may_start_name = c == '/' || (c == '~' && !follows_name) ||
                                  (c == '.' && (follows_name || offset != start));
      if (may_start_name && IsFileCharacter(next)) {
        ++offset;
        read_name();
      } else if (c == '/' && IsAnyOf(next, ".~")) {
        ++offset;
        follows_name = false;
      } else if (!follows_name && IsAnyOf(c, ".~") && next == '/') {
        ++offset;
      } else if (const char last = GetByte(offset + 2);
                 !follows_name && c == '.' && next == '.' &&
                 (last == '\0' || last == '/' || IsSpace(last))) {
        path_end = offset += 2;
      } else {
        ChargeLookahead(start, offset);
        return path_end;
      }
    }
  }

  size_t MatchEntity(size_t start) const {
    size_t first = start + 1;
    size_t end = first;
    if (GetByte(first) == '#') {
      const bool is_hex = IsAnyOf(GetByte(++first), "xX");
      end = is_hex ? SkipBytes(++first, absl::ascii_isxdigit) : SkipBytes(first, IsDigit);
    } else if (IsNameStart(GetByte(first))) {
      end = SkipAll(first, IsNameCharacter);
    }
    return end != first && GetByte(end) == ';' ? end + 1 : 0;
  }

  static bool IsNameStart(char c) { return ascii_isalpha(c) || IsAnyOf(c, ":_"); }
  static bool IsNameCharacter(char32_t c) {
    return IsLetterOrDigit(c) || (c < 0x80 && IsAnyOf(static_cast<char>(c), ":_.-"));
  }

  size_t MatchTag(size_t start) {
    const std::string_view rest = text_.substr(start);
    if (rest.starts_with("<!--")) {
      const size_t size = std::min(rest.find("-->", 4), rest.size());
      ChargeLookahead(0, size);
      return size < rest.size() ? start + size + 3 : 0;
    }
    if (rest.starts_with("<?x") || absl::StartsWithIgnoreCase({rest.data(), rest.size()}, "<!d"))
      return MatchAttributes(start + 3);
    const bool is_closing = rest.starts_with("</");
    const size_t name_start = start + (is_closing ? 2 : 1);
    if (is_closing ? !ascii_isalpha(GetByte(name_start)) : !IsNameStart(GetByte(name_start)))
      return 0;
    const size_t end = SkipAll(name_start, IsNameCharacter);
    if (text_.substr(end).starts_with("/>")) return end + 2;
    if (GetByte(end) != '>' && !IsSpace(GetByte(end))) return 0;
    const std::string name =
        absl::AsciiStrToLower(std::string(text_.substr(name_start, end - name_start)));
    if (name == "script" || name == "style") is_in_script_ = !is_closing;
    return MatchAttributes(end);
  }

  size_t MatchAttributes(size_t start) const {
    char quote = '\0';
    size_t offset = start;
    for (; offset < text_.size(); ++offset) {
      const char c = text_[offset];
      if (quote != '\0') {
        if (c == '\\') ++offset;
        if (c == quote) quote = '\0';
      } else if (c == '\'' || c == '"') {
        quote = c;
      } else if (c == '>') {
        return offset + 1;
      } else if (!ascii_isalnum(c) && !IsSpace(c) && !IsAnyOf(c, "=-_#/:.&?%~")) {
        break;
      }
    }
    ChargeLookahead(start, offset);
    return 0;
  }

  const std::string_view text_;
  const TokenHandler& handler_;
  bool is_in_script_ = false;  // The contents of <script> and <style> are blank.
};

}  // namespace

void TokenizeDocument(std::string_view text, const TokenHandler& handler) {
  Tokenizer(text, handler).Run();
}

}  // namespace kintsugi::types
