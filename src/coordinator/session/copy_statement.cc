#include "coordinator/session/copy_statement.h"

#include <absl/strings/ascii.h>

#include <algorithm>
#include <map>
#include <optional>

namespace kintsugi::coordinator {
namespace {

using pgwire::CopyColumn;
using pgwire::CopyFormat;
using pgwire::CopyHeader;
using pgwire::CopyOptions;

constexpr std::string_view kOptionNames[] = {
    "format", "freeze",      "delimiter",      "null",       "header",  "quote",
    "escape", "force_quote", "force_not_null", "force_null", "encoding"};

// The options of one statement, by name.
class OptionList {
 public:
  Status Add(const pg_query::DefElem& option) {
    const std::string& name = option.defname();
    if (std::find(std::begin(kOptionNames), std::end(kOptionNames), name) ==
        std::end(kOptionNames)) {
      return MakeError(sqlstate::kSyntaxError, "option \"{}\" not recognized", name);
    }
    const bool is_flag = name == "header" || name == "freeze";
    if (!is_flag && !option.has_arg()) {
      return MakeError(sqlstate::kSyntaxError, "{} requires a parameter", name);
    }
    if (options_.emplace(name, &option).second) return {};
    return MakeError(sqlstate::kSyntaxError, "conflicting or redundant options");
  }

  const pg_query::DefElem* Find(std::string_view name) const {
    const auto entry = options_.find(name);
    return entry == options_.end() ? nullptr : entry->second;
  }

  std::optional<std::string> GetText(std::string_view name) const {
    const pg_query::DefElem* option = Find(name);
    if (option == nullptr) return std::nullopt;
    const pg_query::Node& value = option->arg();
    if (value.has_integer()) return std::to_string(value.integer().ival());
    if (value.has_boolean()) return value.boolean().boolval() ? "true" : "false";
    return option->has_arg() ? value.string().sval() : "true";
  }

  // Returns nullopt for a value that is not a Boolean.
  std::optional<bool> GetFlag(std::string_view name) const {
    const std::string text = absl::AsciiStrToLower(GetText(name).value_or("false"));
    if (text == "true" || text == "on" || text == "1") return true;
    if (text == "false" || text == "off" || text == "0") return false;
    return std::nullopt;
  }

 private:
  std::map<std::string_view, const pg_query::DefElem*> options_;
};

Status MakeRefusal(std::string_view message) {
  return MakeError(sqlstate::kFeatureNotSupported, "{}", message);
}

Status MakeInvalidValueError(std::string_view message) {
  return MakeError(sqlstate::kInvalidParameterValue, "{}", message);
}

Status ReadFormat(const OptionList& list, CopyOptions& options) {
  const std::string format = list.GetText("format").value_or("text");
  if (format == "csv") {
    options.format = CopyFormat::kCsv;
    options.delimiter = ',';
    options.null_text.clear();
  } else if (format == "binary") {
    options.format = CopyFormat::kBinary;
    for (const std::string name : {"delimiter", "null"}) {
      if (list.Find(name) == nullptr) continue;
      return MakeError(sqlstate::kSyntaxError, "cannot specify {} in BINARY mode",
                       absl::AsciiStrToUpper(name));
    }
  } else if (format != "text") {
    return MakeInvalidValueError(fmt::format("COPY format \"{}\" not recognized", format));
  }
  for (const char* name : {"quote", "escape", "force_quote", "force_not_null", "force_null"}) {
    if (options.format == CopyFormat::kCsv || list.Find(name) == nullptr) continue;
    return MakeRefusal(fmt::format("COPY {} available only in CSV mode", name));
  }
  return {};
}

Status ReadHeader(const OptionList& list, bool is_from, CopyOptions& options) {
  if (const std::optional<bool> has_header = list.GetFlag("header")) {
    options.header = *has_header ? CopyHeader::kPresent : CopyHeader::kNone;
  } else if (absl::AsciiStrToLower(*list.GetText("header")) != "match") {
    return MakeError(sqlstate::kSyntaxError, "header requires a Boolean value or \"match\"");
  } else if (!is_from) {
    return MakeRefusal("cannot use \"match\" with HEADER in COPY TO");
  } else {
    options.header = CopyHeader::kMatch;
  }
  if (options.format == CopyFormat::kBinary && options.header != CopyHeader::kNone) {
    return MakeRefusal("cannot specify HEADER in BINARY mode");
  }
  return {};
}

Status ReadCharacter(const OptionList& list, std::string_view name, char& character) {
  const std::optional<std::string> text = list.GetText(name);
  if (!text) return {};
  if (text->size() != 1) {
    return MakeRefusal(fmt::format("COPY {} must be a single one-byte character", name));
  }
  character = text->front();
  return {};
}

Status ReadSyntax(const OptionList& list, CopyOptions& options) {
  RETURN_IF_ERROR(ReadCharacter(list, "delimiter", options.delimiter));
  RETURN_IF_ERROR(ReadCharacter(list, "quote", options.quote));
  options.escape = options.quote;
  RETURN_IF_ERROR(ReadCharacter(list, "escape", options.escape));
  options.null_text = list.GetText("null").value_or(options.null_text);

  const auto contains = [](std::string_view text, char byte) {
    return text.find(byte) != std::string_view::npos;
  };
  const bool is_csv = options.format == CopyFormat::kCsv;
  if (contains("\r\n", options.delimiter)) {
    return MakeInvalidValueError("COPY delimiter cannot be newline or carriage return");
  }
  if (contains(options.null_text, '\r') || contains(options.null_text, '\n')) {
    return MakeInvalidValueError("COPY null representation cannot use newline or carriage return");
  }
  if (!is_csv && contains("\\.abcdefghijklmnopqrstuvwxyz0123456789", options.delimiter)) {
    return MakeInvalidValueError(fmt::format("COPY delimiter cannot be \"{}\"", options.delimiter));
  }
  if (is_csv && options.delimiter == options.quote) {
    return MakeInvalidValueError("COPY delimiter and quote must be different");
  }
  if (contains(options.null_text, options.delimiter)) {
    return MakeRefusal("COPY delimiter must not appear in the NULL specification");
  }
  if (is_csv && contains(options.null_text, options.quote)) {
    return MakeRefusal("CSV quote character must not appear in the NULL specification");
  }
  return {};
}

Status MarkColumns(const OptionList& list, const std::string& name, bool is_allowed,
                   bool CopyColumn::*flag, std::vector<CopyColumn>& columns) {
  const pg_query::DefElem* option = list.Find(name);
  if (option == nullptr) return {};
  const bool is_force_quote = flag == &CopyColumn::force_quote;
  if (!is_allowed) {
    return MakeRefusal(
        fmt::format("COPY {} only available using COPY {}", name, is_force_quote ? "TO" : "FROM"));
  }
  if (is_force_quote && option->arg().has_a_star()) {
    for (CopyColumn& column : columns) column.*flag = true;
    return {};
  }
  if (!option->arg().has_list()) {
    return MakeInvalidValueError(
        fmt::format("argument to option \"{}\" must be a list of column names", name));
  }
  for (const std::string& column_name : sql::GetNames(option->arg().list().items())) {
    const auto column = std::find_if(columns.begin(), columns.end(), [&](const CopyColumn& other) {
      return other.name == column_name;
    });
    if (column == columns.end()) {
      return MakeError(sqlstate::kInvalidColumnReference, "{} column \"{}\" not referenced by COPY",
                       absl::AsciiStrToUpper(name), column_name);
    }
    (*column).*flag = true;
  }
  return {};
}

}  // namespace

Result<CopyOptions> ReadCopyOptions(const pg_query::CopyStmt& statement,
                                    std::span<const sql::ResultColumn> columns) {
  OptionList list;
  for (const pg_query::Node& node : statement.options()) RETURN_IF_ERROR(list.Add(node.def_elem()));
  // FREEZE only spares PostgreSQL a later VACUUM, which rows here never need.
  if (!list.GetFlag("freeze")) {
    return MakeError(sqlstate::kSyntaxError, "freeze requires a Boolean value");
  }
  CopyOptions options;
  options.table_name = statement.relation().relname();
  for (const sql::ResultColumn& column : columns) {
    options.columns.push_back({.name = column.name, .type = column.type});
  }
  const bool is_from = statement.is_from();
  RETURN_IF_ERROR(ReadFormat(list, options));
  RETURN_IF_ERROR(ReadHeader(list, is_from, options));
  RETURN_IF_ERROR(ReadSyntax(list, options));
  RETURN_IF_ERROR(
      MarkColumns(list, "force_quote", !is_from, &CopyColumn::force_quote, options.columns));
  RETURN_IF_ERROR(
      MarkColumns(list, "force_not_null", is_from, &CopyColumn::force_not_null, options.columns));
  RETURN_IF_ERROR(
      MarkColumns(list, "force_null", is_from, &CopyColumn::force_null, options.columns));
  ASSIGN_OR_RETURN(options.encoding,
                   pgwire::FileEncoding::Find(list.GetText("encoding").value_or("UTF8")));
  return options;
}

}  // namespace kintsugi::coordinator
