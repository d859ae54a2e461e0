#pragma once

#include <map>
#include <string>
#include <vector>

#include "sql/binder/scope.h"

namespace kintsugi::sql {

// Observes the comparisons of a view that have no syntax for an operator's schema: those of USING
// and NATURAL, and those of a row with a subquery.
class CitextRecorder {
 public:
  struct JoinColumn {
    std::string name;
    ExpressionPtr left;
    ExpressionPtr right;
    ExpressionPtr merged;
  };

  // The items are all those of each side.
  void RecordJoinColumn(const pg_query::JoinExpr& node, const JoinColumn& column,
                        const std::vector<ScopeItem>& left_items,
                        const std::vector<ScopeItem>& right_items);
  // For a join with an alias. `items` are its members, which still have their names.
  void RecordAliasedJoin(const pg_query::JoinExpr& node, const ScopeItem& join,
                         const std::vector<ScopeItem>& items, bool is_lateral);
  void RecordColumnRead(const pg_query::Node& node, const Expression& value);
  void RecordRowComparison(const pg_query::SubLink& node, const ExpressionList& left,
                           const ExpressionList& right);

  bool has_citext_join() const { return has_citext_join_; }
  // These return an empty result for a node that was not recorded.
  std::string GetJoinCondition(const pg_query::JoinExpr& node) const;
  // What precedes the join in a subquery that has the columns of its alias.
  std::string GetSubqueryStart(const pg_query::JoinExpr& node) const;
  // A subquery of FROM with the join's merged columns, under a name that no inner query hides.
  std::string GetMergedSubquery(const pg_query::JoinExpr& node) const;
  // What the unqualified name of a merged column stands for.
  std::string GetMergedText(const pg_query::ColumnRef& node, bool uses_merged_subquery) const;
  // Whether each field is compared as citext.
  std::vector<bool> GetCitextFields(const pg_query::SubLink& node) const;

 private:
  struct MergedColumn {
    ExpressionPtr value;  // Keeps the key alive.
    std::string text;
    std::string subquery_column;  // Its name in GetMergedSubquery().
  };

  struct Join {
    std::map<std::string, std::string> equalities;  // By column name.
    std::map<std::string, std::string> merged_targets;
    std::string subquery_name;
  };

  std::string FormatColumn(const std::string& name, const ExpressionPtr& value,
                           const std::vector<ScopeItem>& items) const;

  bool has_citext_join_ = false;
  std::map<const pg_query::JoinExpr*, Join> joins_;
  std::map<const pg_query::JoinExpr*, std::string> subquery_starts_;
  std::map<std::pair<std::string, const Expression*>, MergedColumn> merged_columns_;
  std::map<int, MergedColumn> merged_reads_;        // By location.
  std::map<int, std::vector<bool>> citext_fields_;  // By location.
};

}  // namespace kintsugi::sql
