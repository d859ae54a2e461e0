#include "sql/parser.h"

#include <google/protobuf/io/coded_stream.h>
#include <pg_query.h>

#include <algorithm>

#include "common/memory_account.h"
#include "sql/parse_limits.h"
#include "sql/syntax_names.h"
#include "types/io.h"
#include "types/values/text.h"

namespace kintsugi::sql {
namespace {

// Bounds the recursion of every reader of the tree. An expression level is two messages, and
// each of the 500 queries that a UNION may have is one.
constexpr int kMaxMessageDepth = 600;

// libpg_query drops the SQLSTATE, so the grammar's other codes are recognized by their messages.
std::string_view GetParseErrorCode(std::string_view message) {
  if (message.starts_with("syntax error")) return sqlstate::kSyntaxError;
  if (message.starts_with("frame ")) return sqlstate::kWindowingError;
  if (message.starts_with("precision for type")) return sqlstate::kInvalidParameterValue;
  if (message.starts_with("invalid byte sequence")) return sqlstate::kCharacterNotInRepertoire;
  if (message == "invalid Unicode escape") return sqlstate::kInvalidEscapeSequence;
  if (message.ends_with("implemented") || message.ends_with("no longer supported")) {
    return sqlstate::kFeatureNotSupported;
  }
  return sqlstate::kSyntaxError;
}

Status ParseTree(const std::string& query, pg_query::ParseResult* tree) {
  const PgQueryProtobufParseResult result = pg_query_parse_protobuf(query.c_str());
  Status status;
  if (result.error != nullptr) {
    status = Error{.sqlstate = std::string(GetParseErrorCode(result.error->message)),
                   .message = result.error->message,
                   .position = result.error->cursorpos};
  } else {
    google::protobuf::io::CodedInputStream stream(
        reinterpret_cast<const uint8_t*>(result.parse_tree.data), result.parse_tree.len);
    stream.SetRecursionLimit(kMaxMessageDepth);
    if (!tree->ParseFromCodedStream(&stream)) status = MakeDepthError();
  }
  pg_query_free_protobuf_parse_result(result);
  return status;
}

}  // namespace

Result<std::vector<ParsedStatement>> ParseQuery(std::string_view query) {
  if (query.size() > kMaxQueryBytes) {
    return MakeError(sqlstate::kProgramLimitExceeded, "query of {} bytes exceeds the limit of {}",
                     query.size(), kMaxQueryBytes);
  }
  if (query.find('\0') != std::string_view::npos) {
    return MakeError(sqlstate::kCharacterNotInRepertoire,
                     "invalid byte sequence for encoding \"UTF8\": 0x00");
  }
  const ThrowingAllocationScope scope(/*may_throw=*/false);
  MemoryAccount account;
  account.Attach();
  RETURN_IF_ERROR(CheckParseLimits(query));
  const auto text = std::make_shared<const std::string>(query);
  const auto arena = std::make_shared<google::protobuf::Arena>();
  auto* tree = google::protobuf::Arena::CreateMessage<pg_query::ParseResult>(arena.get());
  RETURN_IF_ERROR(ParseTree(*text, tree));

  std::vector<ParsedStatement> statements;
  for (const pg_query::RawStmt& raw : tree->stmts()) {
    const size_t length = raw.stmt_len() == 0 ? std::string_view::npos : raw.stmt_len();
    statements.push_back({.node = std::shared_ptr<const pg_query::Node>(arena, &raw.stmt()),
                          .query = text,
                          .text = std::string_view(*text).substr(raw.stmt_location(), length)});
  }
  return statements;
}

Status MakeUnsupportedError(std::string_view construct) {
  return MakeError(sqlstate::kFeatureNotSupported, "{} is not supported", construct);
}

Status MakeRowTypeError(std::string_view table_name) {
  return MakeUnsupportedError(fmt::format("the row type of table \"{}\"", table_name));
}

Status CheckHandledFields(const google::protobuf::Message& message,
                          std::initializer_list<std::string_view> handled_fields) {
  const google::protobuf::Reflection* reflection = message.GetReflection();
  std::vector<const google::protobuf::FieldDescriptor*> fields;
  reflection->ListFields(message, &fields);
  for (const google::protobuf::FieldDescriptor* field : fields) {
    const std::string& name = field->name();
    const bool is_default_enum = field->enum_type() != nullptr && !field->is_repeated() &&
                                 reflection->GetEnumValue(message, field) <= 1;
    if (name == "location" || is_default_enum) continue;
    if (std::find(handled_fields.begin(), handled_fields.end(), name) == handled_fields.end()) {
      return MakeUnsupportedError(DescribeField(name));
    }
  }
  return {};
}

std::string DescribeNode(const pg_query::Node& node) {
  const auto* field = pg_query::Node::descriptor()->FindFieldByNumber(node.node_case());
  return field == nullptr ? "an empty node" : DescribeField(field->name());
}

std::vector<std::string> GetNames(const NodeList& nodes) {
  std::vector<std::string> names;
  for (const pg_query::Node& node : nodes) names.push_back(node.string().sval());
  return names;
}

Status SetErrorLocation(const Status& status, std::string_view query, int location) {
  if (status.ok() || status.error().position != 0 || location < 0 ||
      static_cast<size_t>(location) > query.size()) {
    return status;
  }
  Error error = status.error();
  error.position = 1 + static_cast<int>(types::CountCharacters(query.substr(0, location)));
  return error;
}

Result<bool> ReadBooleanOption(const pg_query::DefElem& option) {
  if (!option.has_arg()) return true;
  const pg_query::Node& argument = option.arg();
  std::string text =
      argument.has_integer() ? std::to_string(argument.integer().ival()) : argument.string().sval();
  // In WITH (...), an unquoted word is parsed as a type name.
  if (argument.type_name().names_size() == 1) text = GetNames(argument.type_name().names())[0];
  const Result<types::Value> value = types::ParseText(types::oid::kBool, text, {});
  if (value.ok()) return value->integer() != 0;
  return MakeError(sqlstate::kSyntaxError, "{} requires a Boolean value", option.defname());
}

}  // namespace kintsugi::sql
