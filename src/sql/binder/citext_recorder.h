#pragma once

#include <map>
#include <set>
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
  // `columns` are the ungrouped ones that a grouped primary key determines.
  void RecordDependentColumns(const pg_query::SelectStmt& node, const ExpressionList& columns,
                              const std::vector<ScopeItem>& items);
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
  // The further keys that GROUP BY needs, since a subquery would hide a primary key.
  std::vector<std::string> GetDependentKeys(const pg_query::SelectStmt& node) const;
  // The cast that restores a column that such a subquery returns as text, so that it can be a key.
  std::string GetRestoringCast(const pg_query::ColumnRef& node) const;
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

  struct SubqueryTarget {
    std::string name;
    ExpressionPtr value;
    std::string text;
  };

  struct Subquery {
    bool is_lateral = false;
    std::vector<SubqueryTarget> targets;
  };

  std::string FormatColumn(const std::string& name, const ExpressionPtr& value,
                           const std::vector<ScopeItem>& items) const;

  bool has_citext_join_ = false;
  std::map<const pg_query::JoinExpr*, Join> joins_;
  std::map<const pg_query::JoinExpr*, Subquery> subqueries_;
  std::set<const Expression*> subquery_columns_;
  std::map<int, const Expression*> subquery_reads_;  // By location.
  std::map<const pg_query::SelectStmt*, std::vector<std::string>> dependent_keys_;
  std::set<const Expression*> text_keys_;  // The dependent keys of a type without equality.
  std::map<std::pair<std::string, const Expression*>, MergedColumn> merged_columns_;
  std::map<int, MergedColumn> merged_reads_;        // By location.
  std::map<int, std::vector<bool>> citext_fields_;  // By location.
};

}  // namespace kintsugi::sql
