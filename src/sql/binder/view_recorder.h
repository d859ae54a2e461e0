#pragma once

#include <map>
#include <optional>
#include <set>
#include <span>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

#include "catalog/catalog.h"
#include "sql/binder/scope.h"
#include "sql/lexer.h"

namespace kintsugi::sql {

// The stored text of a view identifies each source by a name without a schema.
Status MakeSharedNameError(std::string_view table_name);

// Observes the binding of a new view's query, and rewrites the parts of its text whose meaning
// could change: relation names, stars, and literals that depend on the session.
class ViewRecorder {
 public:
  // `query` is the text that is bound, and must outlive the recorder.
  explicit ViewRecorder(std::string_view query);

  // `item` is that of a table or view, after its alias.
  void RecordSource(const pg_query::RangeVar& node, const ScopeItem& item);
  void RecordRead(VariableId variable) { read_variables_.insert(variable); }
  // `node` has the form schema.table.column.
  void RecordSchemaQualifier(const pg_query::ColumnRef& node);
  // `items` are those whose columns the star stands for.
  void RecordStar(const pg_query::ColumnRef& node, std::span<const ScopeItem* const> items,
                  const Scope& scope);
  void RecordLiteral(ExpressionPtr constant, int location);
  // `value` is what the literal `constant` means in the session that defines the view.
  void RecordLiteralValue(const ExpressionPtr& constant, const Expression& value);
  // Replaces the dotted name of `part_count` parts at `location`.
  void RecordName(int location, int part_count, std::string stored_name);
  // Casts each argument of `call` to its element of `type_names`, unless that is empty.
  void RecordArgumentCasts(const pg_query::FuncCall& call, std::span<const std::string> type_names);
  void RecordGroupedPrimaryKey(const catalog::Table& table);
  // `location` is that of OPERATOR(schema.symbol).
  void RecordOperatorSchema(int location, std::string stored_name);

  // Sets the expression whose own operators are being resolved, and returns the previous one.
  const pg_query::Node* SetCurrentNode(const pg_query::Node* node) {
    return std::exchange(current_node_, node);
  }
  void RecordCall(const types::Function& function);
  // Whether `node` itself applies an operator or a function of the extension citext.
  bool UsesCitext(const pg_query::Node& node) const;

  catalog::ViewQuery MakeQuery() const;

 private:
  struct Replacement {
    size_t end_offset = 0;
    std::string text;
    std::optional<catalog::ViewSource> source;
    // The binder may visit a node several times, with new variables each time.
    std::map<VariableId, catalog::ColumnId> column_ids;
  };

  size_t FindTokenIndex(int location) const;
  Replacement& ReplaceTokens(size_t first_index, size_t count);

  std::string_view query_;
  std::vector<Token> tokens_;
  std::map<size_t, Replacement> replacements_;  // By offset.
  std::map<ExpressionPtr, int> literal_locations_;
  std::set<VariableId> read_variables_;
  std::set<catalog::ObjectId> constraint_ids_;
  const pg_query::Node* current_node_ = nullptr;
  std::set<std::pair<pg_query::Node::NodeCase, int>> citext_uses_;  // With their locations.
};

}  // namespace kintsugi::sql
