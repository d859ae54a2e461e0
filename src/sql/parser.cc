#include "sql/parser.h"

#include <google/protobuf/io/coded_stream.h>
#include <pg_query.h>

#include <algorithm>

#include "sql/lexer.h"
#include "sql/syntax_names.h"
#include "types/values/text.h"

namespace kintsugi::sql {
namespace {

// libpg_query serializes its tree recursively, so the depth is bounded before it runs.
constexpr size_t kMaxEstimatedDepth = 3000;
// Bounds the recursion of every reader of the tree. An expression level is two messages, and
// each of the 500 queries that a UNION may have is one.
constexpr int kMaxMessageDepth = 600;

// Computes an upper bound of the syntax tree's depth from the tokens. The grammar flattens lists,
// AND, OR and WHEN. Any other token may add a level.
class DepthEstimator {
 public:
  // Returns false once the bound exceeds kMaxEstimatedDepth.
  bool AddToken(const Token& token) {
    const bool is_keyword = token.kind == Token::Kind::kWord && !next_word_is_name_;
    const auto matches = [&](std::string_view word) { return is_keyword && token.IsKeyword(word); };
    next_word_is_name_ = token.IsSymbol('.') || matches("as");
    Level& level = levels_.back();
    if (token.IsSymbol('(') || token.IsSymbol('[') || matches("case")) {
      levels_.push_back({.is_case = is_keyword});
    } else if (token.IsSymbol(')') || token.IsSymbol(']') || (level.is_case && matches("end"))) {
      CloseLevel();
    } else if (token.IsSymbol(';') && levels_.size() == 1) {
      level = {};
    } else if (matches("union") || matches("intersect") || matches("except") || matches("join")) {
      ++level.chain_length;
      level.EndItem();
    } else if (matches("and") && level.open_between_count > 0) {
      --level.open_between_count;
    } else if (token.IsSymbol(',') || matches("and") || matches("or") || matches("when")) {
      level.EndItem();
    } else {
      level.open_between_count += matches("between");
      ++level.item_token_count;
    }
    return levels_.size() + levels_.back().GetDepth() <= kMaxEstimatedDepth;
  }

 private:
  struct Level {
    bool is_case = false;
    size_t open_between_count = 0;
    size_t chain_length = 0;
    size_t item_token_count = 0;
    size_t item_child_depth = 0;
    size_t max_item_depth = 0;

    size_t GetItemDepth() const {
      return std::max(max_item_depth, item_token_count + item_child_depth);
    }
    size_t GetDepth() const { return chain_length + GetItemDepth(); }
    void EndItem() {
      max_item_depth = GetItemDepth();
      item_token_count = item_child_depth = 0;
    }
  };

  void CloseLevel() {
    if (levels_.size() == 1) return;
    const size_t depth = levels_.back().GetDepth() + 1;
    levels_.pop_back();
    levels_.back().item_child_depth = std::max(levels_.back().item_child_depth, depth);
  }

  std::vector<Level> levels_{1};
  bool next_word_is_name_ = false;
};

Status MakeDepthError() {
  return MakeError(sqlstate::kStatementTooComplex, "statement is nested too deeply");
}

Status CheckDepth(std::string_view query) {
  if (query.size() < kMaxEstimatedDepth) return {};
  DepthEstimator estimator;
  Lexer lexer(query);
  for (Token token = lexer.ReadToken(); token.kind != Token::Kind::kEnd;
       token = lexer.ReadToken()) {
    if (!estimator.AddToken(token)) return MakeDepthError();
  }
  return {};
}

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
  RETURN_IF_ERROR(CheckDepth(query));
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

}  // namespace kintsugi::sql
