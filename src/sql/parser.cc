#include "sql/parser.h"

#include <google/protobuf/io/coded_stream.h>
#include <pg_query.h>

#include <algorithm>

#include "common/memory_account.h"
#include "sql/lexer.h"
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

// Converts a 1-based character position in BlankComments(query), which is `blanked`.
int ConvertPosition(int position, std::string_view blanked, std::string_view query) {
  if (position <= 0) return position;
  const size_t offset = types::FindCharacterOffset(blanked, position - 1);
  return 1 + static_cast<int>(types::CountCharacters(query.substr(0, offset)));
}

// Returns the operand of `message` in which libpg_query, but not PostgreSQL, accepts a parameter.
const pg_query::Node* FindConstantOperand(const google::protobuf::Message& message) {
  using google::protobuf::DynamicCastToGenerated;
  if (const auto* cast = DynamicCastToGenerated<pg_query::TypeCast>(&message)) {
    return cast->location() < 0 ? &cast->arg() : nullptr;  // As in INTERVAL '1' DAY.
  }
  if (const auto* option = DynamicCastToGenerated<pg_query::DefElem>(&message)) {
    return option->defname() == "password" ? &option->arg() : nullptr;
  }
  if (const auto* call = DynamicCastToGenerated<pg_query::FuncCall>(&message)) {
    const bool is_extract = call->funcformat() == pg_query::COERCE_SQL_SYNTAX &&
                            call->funcname().rbegin()->string().sval() == "extract";
    return is_extract ? &call->args(0) : nullptr;
  }
  if (const auto* assignment = DynamicCastToGenerated<pg_query::VariableSetStmt>(&message)) {
    const auto argument = std::ranges::find_if(assignment->args(), &pg_query::Node::has_param_ref);
    return argument != assignment->args().end() ? &*argument : nullptr;
  }
  return nullptr;
}

Status CheckParameterPositions(const google::protobuf::Message& message, std::string_view query) {
  if (const pg_query::Node* operand = FindConstantOperand(message);
      operand != nullptr && operand->has_param_ref()) {
    const pg_query::ParamRef& parameter = operand->param_ref();
    return SetErrorLocation(
        MakeError(sqlstate::kSyntaxError, "syntax error at or near \"${}\"", parameter.number()),
        query, parameter.location());
  }
  if (const auto* node = google::protobuf::DynamicCastToGenerated<pg_query::Node>(&message)) {
    // ListFields() would test each of the hundreds of alternatives.
    const auto* field = pg_query::Node::descriptor()->FindFieldByNumber(node->node_case());
    if (field == nullptr) return {};
    return CheckParameterPositions(node->GetReflection()->GetMessage(*node, field), query);
  }
  const google::protobuf::Reflection* reflection = message.GetReflection();
  std::vector<const google::protobuf::FieldDescriptor*> fields;
  reflection->ListFields(message, &fields);
  for (const google::protobuf::FieldDescriptor* field : fields) {
    if (field->message_type() == nullptr) continue;
    const int count = field->is_repeated() ? reflection->FieldSize(message, field) : 1;
    for (int i = 0; i < count; ++i) {
      RETURN_IF_ERROR(CheckParameterPositions(
          field->is_repeated() ? reflection->GetRepeatedMessage(message, field, i)
                               : reflection->GetMessage(message, field),
          query));
    }
  }
  return {};
}

// libpg_query patches PostgreSQL's grammar in two ways, which this undoes: comments are tokens,
// which hide the token that follows from the look-ahead, and a parameter may replace some
// constants.
Status ParseTree(const std::string& query, pg_query::ParseResult* tree) {
  const bool has_comment =
      query.find("--") != std::string::npos || query.find("/*") != std::string::npos;
  const std::string blanked = has_comment ? BlankComments(query) : "";
  const std::string& text = has_comment ? blanked : query;
  const PgQueryProtobufParseResult result = pg_query_parse_protobuf(text.c_str());
  Status status;
  if (result.error != nullptr) {
    status = Error{.sqlstate = std::string(GetParseErrorCode(result.error->message)),
                   .message = result.error->message,
                   .position = ConvertPosition(result.error->cursorpos, text, query)};
  } else {
    google::protobuf::io::CodedInputStream stream(
        reinterpret_cast<const uint8_t*>(result.parse_tree.data), result.parse_tree.len);
    stream.SetRecursionLimit(kMaxMessageDepth);
    if (!tree->ParseFromCodedStream(&stream)) status = MakeDepthError();
  }
  pg_query_free_protobuf_parse_result(result);
  if (!status.ok() || text.find('$') == std::string::npos) return status;
  return CheckParameterPositions(*tree, query);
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

Status ClearErrorLocation(const Status& status) {
  if (status.ok()) return status;
  Error error = status.error();
  error.position = 0;
  return error;
}

Result<bool> ReadBooleanOption(const pg_query::DefElem& option) {
  if (!option.has_arg()) return true;
  const pg_query::Node& argument = option.arg();
  std::string text =
      argument.has_integer() ? std::to_string(argument.integer().ival()) : argument.string().sval();
  if (argument.has_boolean()) return argument.boolean().boolval();
  // In WITH (...), an unquoted word is parsed as a type name.
  if (argument.type_name().names_size() == 1) text = GetNames(argument.type_name().names())[0];
  const Result<types::Value> value = types::ParseText(types::oid::kBool, text, {});
  if (value.ok()) return value->integer() != 0;
  return MakeError(sqlstate::kSyntaxError, "{} requires a Boolean value", option.defname());
}

Result<std::shared_ptr<const pg_query::Node>> ParseExpression(std::string_view text) {
  ASSIGN_OR_RETURN(const auto statements, ParseQuery(fmt::format("SELECT {}", text)));
  const pg_query::SelectStmt& select = statements[0].node->select_stmt();
  if (statements.size() != 1 || select.target_list_size() != 1) {
    return MakeError(sqlstate::kSyntaxError, "\"{}\" is not one expression", text);
  }
  RETURN_IF_ERROR(CheckHandledFields(select, {"target_list"}));
  return std::shared_ptr<const pg_query::Node>(statements[0].node,
                                               &select.target_list(0).res_target().val());
}

}  // namespace kintsugi::sql
