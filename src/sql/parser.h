#pragma once

#include <cstddef>
#include <initializer_list>
#include <memory>
#include <string>
#include <string_view>
#include <vector>

#include "common/status.h"
#include "pg_query.pb.h"

namespace kintsugi::sql {

inline constexpr size_t kMaxQueryBytes = 64 << 20;

using NodeList = google::protobuf::RepeatedPtrField<pg_query::Node>;

struct RoutineScope;

// One statement of a query string. Copies are cheap and share the immutable tree.
struct ParsedStatement {
  std::shared_ptr<const pg_query::Node> node;
  // The whole query string. The tree's `location` fields are byte offsets in it.
  std::shared_ptr<const std::string> query;
  // This statement's part of `*query`.
  std::string_view text;
  std::shared_ptr<const RoutineScope> routine_scope;  // Null outside a function's body.
};

// Parses zero or more statements. Fails with 42601 for a syntax error, 54000 above kMaxQueryBytes
// and 54001 for too deep a tree. Call it from a fixed set of threads: libpg_query leaks a pthread
// key in each.
Result<std::vector<ParsedStatement>> ParseQuery(std::string_view query);

// Returns 0A000 with the message "<construct> is not supported".
Status MakeUnsupportedError(std::string_view construct);
// Returns 0A000 for the use of a table's name as a type.
Status MakeRowTypeError(std::string_view table_name);

// Returns 0A000 if `message` has a set field that is not in `handled_fields` (field names of
// pg_query.proto). Ignores `location` and enumerations that have their first real value.
Status CheckHandledFields(const google::protobuf::Message& message,
                          std::initializer_list<std::string_view> handled_fields);

// Returns the node's kind in words for a message, such as "CREATE TRIGGER" or "GROUPING SET".
std::string DescribeNode(const pg_query::Node& node);

// Returns the values of a list of String nodes, such as a qualified name.
std::vector<std::string> GetNames(const NodeList& nodes);

// An option without a value is true. Fails with 42601.
Result<bool> ReadBooleanOption(const pg_query::DefElem& option);

// Returns `status` with its position set from the tree location `location` in `query`, unless it
// is OK or has a position.
Status SetErrorLocation(const Status& status, std::string_view query, int location);
// For an error in another text than the client's query.
Status ClearErrorLocation(const Status& status);

// Parses `text` as the only expression of a select list.
Result<std::shared_ptr<const pg_query::Node>> ParseExpression(std::string_view text);

}  // namespace kintsugi::sql
