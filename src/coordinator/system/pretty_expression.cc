#include "coordinator/system/pretty_expression.h"

#include <algorithm>
#include <vector>

namespace kintsugi::coordinator {
namespace {

// The outermost operation of an expression. As a parent, kAtom is a function call or the like.
enum class Operation { kAtom, kCast, kOr, kAnd, kNot, kSum, kProduct, kOtherOperator, kOther };

// Returns the offset after the character, quoted text or bracketed group that starts at `offset`.
size_t SkipElement(std::string_view text, size_t offset) {
  int depth = 0;
  do {
    const char byte = text[offset];
    if (byte == '\'' || byte == '"')
      offset = std::min(text.find(byte, offset + 1), text.size() - 1);
    depth += int{byte == '(' || byte == '['} - int{byte == ')' || byte == ']'};
  } while (++offset < text.size() && depth > 0);
  return offset;
}

// Splits `text` at the spaces outside quotes and brackets.
std::vector<std::string_view> SplitWords(std::string_view text) {
  std::vector<std::string_view> words;
  size_t start = 0;
  for (size_t offset = 0; offset < text.size(); offset = SkipElement(text, offset)) {
    if (text[offset] != ' ') continue;
    words.push_back(text.substr(start, offset - start));
    start = offset + 1;
  }
  words.push_back(text.substr(start));
  return words;
}

bool PrecedesList(std::string_view word) { return word == "ANY" || word == "ALL" || word == "IN"; }

bool IsOperator(std::string_view word) {
  return !word.empty() && word.find_first_not_of("+-*/<>=~!@#%^&|?") == std::string_view::npos;
}

Operation FindOperation(std::string_view text) {
  Operation operation = Operation::kAtom;
  int case_depth = 0;
  for (const std::string_view word : SplitWords(text)) {
    case_depth += int{word == "CASE"} - int{word.starts_with("END")};
    if (case_depth > 0) continue;
    const bool is_first = word.data() == text.data();
    if (word == "AND") return Operation::kAnd;
    if (word == "OR") return Operation::kOr;
    if (word == "NOT") return Operation::kNot;
    if (word == "IS") return Operation::kOtherOperator;
    if (word == "COLLATE" || PrecedesList(word)) return Operation::kOther;
    if (IsOperator(word)) operation = Operation::kOtherOperator;
    if (!is_first && (word == "+" || word == "-")) return Operation::kSum;
    if (word == "*" || word == "/" || word == "%") return Operation::kProduct;
  }
  return operation;
}

bool NeedsParentheses(Operation operation, Operation parent, bool is_left_operand) {
  if (operation == Operation::kOther && parent != Operation::kAtom) return true;
  if (operation == Operation::kAtom) return false;
  switch (parent) {
    case Operation::kAtom:
    case Operation::kOr:
      return false;
    case Operation::kAnd:
    case Operation::kNot:
      return operation == Operation::kOr || (parent == Operation::kNot && operation <= parent);
    case Operation::kSum:
      return operation != Operation::kProduct && !(operation == parent && is_left_operand);
    case Operation::kProduct:
      return !(operation == parent && is_left_operand);
    default:
      return true;
  }
}

std::string FormatOperands(std::string_view text, Operation operation);

std::string FormatWord(std::string_view word, Operation parent, bool is_left_operand,
                       bool is_list) {
  std::string result;
  for (size_t start = 0, end = 0; start < word.size(); start = end) {
    end = SkipElement(word, start);
    if (word[start] != '(' && word[start] != '[') {
      result += word.substr(start, end - start);
      continue;
    }
    std::string_view content = word.substr(start + 1, end - start - 2);
    const std::string_view rest = word.substr(end);
    const bool is_operand = start == 0 ? !is_list : word[start - 1] == ':';
    if (is_operand && content.starts_with('(') && SkipElement(content, 0) == content.size()) {
      content = content.substr(1, content.size() - 2);
    }
    const Operation operation = is_operand ? FindOperation(content) : Operation::kAtom;
    const std::string text = FormatOperands(content, operation);
    // Only a column can be subscripted without parentheses.
    const bool keeps_brackets =
        !is_operand || (rest.starts_with('[') && content.find_first_of(" ([:") != content.npos) ||
        NeedsParentheses(operation, rest.starts_with("::") ? Operation::kCast : parent,
                         is_left_operand);
    result += keeps_brackets ? word[start] + text + word[end - 1] : text;
  }
  return result;
}

std::string FormatOperands(std::string_view text, Operation operation) {
  const std::vector<std::string_view> words = SplitWords(text);
  std::string result;
  int case_depth = 0;
  for (size_t i = 0; i < words.size(); ++i) {
    case_depth += int{words[i] == "CASE"} - int{words[i].starts_with("END")};
    if (i > 0) result += ' ';
    result += FormatWord(words[i], case_depth > 0 ? Operation::kAtom : operation,
                         /*is_left_operand=*/i == 0, i > 0 && PrecedesList(words[i - 1]));
  }
  return result;
}

}  // namespace

std::string RemoveParentheses(std::string_view source) {
  return FormatOperands(source, Operation::kAtom);
}

}  // namespace kintsugi::coordinator
