#pragma once

#include <memory>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

#include "common/status.h"
#include "sql/compiler.h"
#include "sql/parser.h"
#include "sql/plan.h"
#include "types/context.h"
#include "types/value.h"

// Lets statements that differ only in their literals share one plan, without parsing them:
//
//   if (ScanLiterals(query, &scan)) {
//     look up scan.key; on a miss, ParseQuery and CompileTemplate
//     if (BindLiterals(cached, scan, context, &parameters)) run cached.plan with `parameters`
//   }
//
// If any of these fails, ParseQuery and Compile give the statement's own plan or error.
namespace kintsugi::sql {

struct Literal {
  size_t offset = 0;
  std::string_view text;  // As written, with its quotes and without a sign.
};

// The literal's value as text: a string without its quoting, or a number with its sign.
std::string DecodeLiteral(const Literal& literal, bool is_negated);

struct LiteralScan {
  std::string key;  // The query with each literal replaced by its lexical class.
  std::vector<Literal> literals;
};

// Returns false unless `query` is one SELECT, INSERT, UPDATE or DELETE of moderate size with no
// parameters. Reuses the memory of `*scan`, which then points into `query`.
bool ScanLiterals(std::string_view query, LiteralScan* scan);

struct Expression;

struct StatementTemplate {
  // A literal whose value shaped the plan, as in ORDER BY 1 or varchar(10).
  struct FixedLiteral {
    size_t literal_index = 0;
    std::string text;
  };

  Plan plan;
  // Constants computed from the literals: the plan's parameters, then those that may only fail.
  std::vector<std::shared_ptr<const Expression>> constants;
  std::vector<FixedLiteral> fixed_literals;
  std::vector<std::pair<size_t, size_t>> equal_literals;  // As in GROUP BY a + 1.
};

// `statement` and `scan` come from the same query.
Result<StatementTemplate> CompileTemplate(const ParsedStatement& statement, const LiteralScan& scan,
                                          const Catalogs& catalogs);

// `scan` has the key of the query that `statement_template` was compiled from. Returns false if a
// fixed literal differs or a literal is not valid for its type.
bool BindLiterals(const StatementTemplate& statement_template, const LiteralScan& scan,
                  const types::EvaluationContext& context, std::vector<types::Value>* parameters);

}  // namespace kintsugi::sql
