#include "types/values/array_io.h"

#include <absl/strings/match.h>

#include <algorithm>
#include <charconv>

#include "types/array.h"
#include "types/io.h"
#include "types/row.h"
#include "types/values/scalar.h"
#include "types/values/text.h"

namespace kintsugi::types {
namespace {

bool IsVectorType(Oid type) { return type == oid::kInt2Vector || type == oid::kOidVector; }

bool IsNullWord(std::string_view text) {
  return absl::EqualsIgnoreCase({text.data(), text.size()}, "null");
}

void CheckUpperBound(int32_t lower_bound, size_t element_count) {
  if (lower_bound + static_cast<int64_t>(element_count) > INT32_MAX) {
    Fail(sqlstate::kProgramLimitExceeded, "array lower bound is too large: {}", lower_bound);
  }
}

class ArrayLiteralParser {
 public:
  explicit ArrayLiteralParser(std::string_view input) : input_(input), rest_(TrimSpace(input)) {}

  int32_t lower_bound() const { return lower_bound_; }

  // Returns the text of each element.
  std::vector<std::optional<std::string>> Parse() {
    const std::optional<int64_t> declared_count = ParseBounds();
    if (!Accept('{')) FailMalformed();
    if (Accept('{')) FailMultidimensionalArray();
    std::vector<std::optional<std::string>> elements;
    if (!Accept('}')) {
      do {
        elements.push_back(Accept('"') ? ParseQuoted() : ParseUnquoted());
      } while (Accept(','));
      if (!Accept('}')) FailMalformed();
    }
    if (!rest_.empty() || (declared_count && *declared_count != std::ssize(elements))) {
      FailMalformed();
    }
    return elements;
  }

 private:
  [[noreturn]] void FailMalformed() const {
    Fail(sqlstate::kInvalidTextRepresentation, "malformed array literal: \"{}\"", input_);
  }

  bool Accept(char expected) {
    while (!rest_.empty() && IsSpace(rest_[0])) rest_.remove_prefix(1);
    if (!rest_.starts_with(expected)) return false;
    rest_.remove_prefix(1);
    return true;
  }

  char TakeByte() {
    if (rest_.empty()) FailMalformed();
    const char c = rest_[0];
    rest_.remove_prefix(1);
    return c;
  }

  int32_t ParseBound() {
    int32_t bound = 0;
    if (rest_.starts_with('+')) rest_.remove_prefix(1);
    const auto [end, error] = std::from_chars(rest_.begin(), rest_.end(), bound);
    if (error != std::errc()) FailMalformed();
    rest_.remove_prefix(end - rest_.begin());
    if (!rest_.empty() && IsSpace(rest_[0])) FailMalformed();
    return bound;
  }

  // Returns the element count of a "[lower:upper]=" prefix.
  std::optional<int64_t> ParseBounds() {
    if (!Accept('[')) return std::nullopt;
    int32_t upper_bound = ParseBound();
    if (Accept(':')) lower_bound_ = std::exchange(upper_bound, ParseBound());
    if (!Accept(']')) FailMalformed();
    if (upper_bound < lower_bound_) {
      ThrowFailure(sqlstate::kArraySubscriptError, "upper bound cannot be less than lower bound");
    }
    if (Accept('[')) FailMultidimensionalArray();
    if (!Accept('=')) FailMalformed();
    return int64_t{upper_bound} - lower_bound_ + 1;
  }

  std::optional<std::string> ParseQuoted() {
    std::string text;
    for (char c = TakeByte(); c != '"'; c = TakeByte()) text.push_back(c == '\\' ? TakeByte() : c);
    return text;
  }

  std::optional<std::string> ParseUnquoted() {
    std::string text;
    size_t trimmed_size = 0;
    bool has_escape = false;
    while (!rest_.starts_with(',') && !rest_.starts_with('}')) {
      const char c = TakeByte();
      if (c == '"' || c == '{') FailMalformed();
      has_escape = has_escape || c == '\\';
      text.push_back(c == '\\' ? TakeByte() : c);
      if (!IsSpace(c)) trimmed_size = text.size();
    }
    text.resize(trimmed_size);
    if (text.empty()) FailMalformed();
    if (!has_escape && IsNullWord(text)) return std::nullopt;
    return text;
  }

  const std::string_view input_;
  std::string_view rest_;
  int32_t lower_bound_ = 1;
};

Value ParseVector(Oid element_type, std::string_view input, const EvaluationContext& context) {
  std::vector<Value> elements;
  for (input = TrimSpace(input); !input.empty(); input = TrimSpace(input)) {
    const std::string_view word(input.begin(), std::find_if(input.begin(), input.end(), IsSpace));
    elements.push_back(GetOrThrow(ParseText(element_type, word, context)));
    input.remove_prefix(word.size());
  }
  return MakeArray(element_type, elements, 0);
}

void AppendElement(std::string_view text, std::string* output) {
  if (!text.empty() && !IsNullWord(text) &&
      text.find_first_of("\"\\{}, \t\n\r\v\f") == std::string_view::npos) {
    output->append(text);
    return;
  }
  output->push_back('"');
  for (char c : text) {
    if (c == '"' || c == '\\') output->push_back('\\');
    output->push_back(c);
  }
  output->push_back('"');
}

}  // namespace

void FailMultidimensionalArray() { FailUnsupported("an array with more than one dimension"); }

Value ParseArray(Type type, std::string_view input, const EvaluationContext& context) {
  const Type element_type(GetElementType(type.oid), type.typmod);
  if (IsVectorType(type.oid)) return ParseVector(element_type.oid, input, context);
  ArrayLiteralParser parser(input);
  std::vector<Value> elements;
  size_t size_bytes = 0;
  for (const std::optional<std::string>& text : parser.Parse()) {
    elements.push_back(text ? GetOrThrow(ParseText(element_type, *text, context)) : Value());
    CheckValueSize(size_bytes += elements.back().bytes().size());
  }
  CheckUpperBound(parser.lower_bound(), elements.size());
  return MakeArray(element_type.oid, elements, parser.lower_bound());
}

Value TakeBinaryArray(Type type, std::string_view* input, const EvaluationContext& context) {
  const Type element_type(GetElementType(type.oid), type.typmod);
  const auto dimension_count = TakeBigEndian<int32_t>(input);
  if (dimension_count < 0) {
    Fail(sqlstate::kInvalidBinaryRepresentation, "invalid number of dimensions: {}",
         dimension_count);
  }
  if (dimension_count > 1) FailMultidimensionalArray();
  if (TakeBigEndian<uint32_t>(input) > 1) {
    ThrowFailure(sqlstate::kInvalidBinaryRepresentation, "invalid array flags");
  }
  if (const auto sent_type = TakeBigEndian<Oid>(input); sent_type != element_type.oid) {
    Fail(sqlstate::kDatatypeMismatch,
         "binary data has array element type {} instead of expected {} ({})", sent_type,
         element_type.oid, FormatType(element_type.oid));
  }
  const uint32_t element_count = dimension_count == 0 ? 0 : TakeBigEndian<uint32_t>(input);
  const int32_t lower_bound = dimension_count == 0 ? 1 : TakeBigEndian<int32_t>(input);
  CheckUpperBound(lower_bound, element_count);
  std::vector<Value> elements;
  size_t size_bytes = 0;
  for (uint32_t i = 0; i < element_count; ++i) {
    const auto size = TakeBigEndian<int32_t>(input);
    if (size < -1 || size > std::ssize(*input)) {
      ThrowFailure(sqlstate::kInvalidBinaryRepresentation, "insufficient data left in message");
    }
    elements.push_back(
        size < 0 ? Value()
                 : GetOrThrow(ParseBinary(element_type, TakeBytes(input, size), context)));
    CheckValueSize(size_bytes += elements.back().bytes().size());
  }
  return MakeArray(element_type.oid, elements, lower_bound);
}

void AppendArray(Oid type, ValueView array, const EvaluationContext& context, std::string* output) {
  const ArrayView view = DecodeArray(array, type);
  const bool is_vector = IsVectorType(type);
  if (!is_vector && view.lower_bound != 1) {
    output->append(fmt::format("[{}:{}]=", view.lower_bound,
                               view.lower_bound + std::ssize(view.elements) - 1));
  }
  if (!is_vector) output->push_back('{');
  for (size_t i = 0; i < view.elements.size(); ++i) {
    if (i > 0) output->push_back(is_vector ? ' ' : ',');
    if (view.elements[i].is_null()) {
      output->append("NULL");
    } else {
      AppendElement(FormatText(view.element_type, view.elements[i], context), output);
    }
  }
  if (!is_vector) output->push_back('}');
}

void AppendBinaryArray(Oid type, ValueView array, const EvaluationContext& context,
                       std::string* output) {
  const ArrayView view = DecodeArray(array, type);
  const auto& elements = view.elements;
  AppendBigEndian<int32_t>(elements.empty() ? 0 : 1, output);
  const bool has_null = std::find(elements.begin(), elements.end(), ValueView()) != elements.end();
  AppendBigEndian<int32_t>(has_null ? 1 : 0, output);
  AppendBigEndian<Oid>(view.element_type, output);
  if (elements.empty()) return;
  AppendBigEndian<uint32_t>(elements.size(), output);
  AppendBigEndian<int32_t>(view.lower_bound, output);
  std::string bytes;
  for (ValueView element : elements) {
    bytes.clear();
    if (!element.is_null()) AppendBinary(view.element_type, element, context, &bytes);
    AppendBigEndian<int32_t>(element.is_null() ? -1 : static_cast<int32_t>(bytes.size()), output);
    output->append(bytes);
  }
}

int CompareArrays(std::string_view left, std::string_view right) {
  RowReader left_reader(left);
  RowReader right_reader(right);
  ValueView left_header[2];
  ValueView right_header[2];
  if (!left_reader.ReadRow(left_header) || !right_reader.ReadRow(right_header)) {
    return left.compare(right);
  }
  const auto element_type = static_cast<Oid>(left_header[0].integer());
  while (true) {
    ValueView left_element;
    ValueView right_element;
    const bool has_left = left_reader.ReadValue(&left_element);
    const bool has_right = right_reader.ReadValue(&right_element);
    if (has_left != has_right) return has_left ? 1 : -1;
    if (!has_left) return CompareThreeWay(left_header[1].integer(), right_header[1].integer());
    const int order = left_element.is_null() || right_element.is_null()
                          ? CompareThreeWay(left_element.is_null(), right_element.is_null())
                          : CompareValues(element_type, left_element, right_element);
    if (order != 0) return order;
  }
}

}  // namespace kintsugi::types
