#pragma once

#include <atomic>
#include <cstdint>
#include <memory>
#include <span>
#include <string_view>
#include <vector>

#include "catalog/catalog.h"
#include "common/shrinkable_limit.h"
#include "common/status.h"
#include "sql/direct_expression.h"
#include "sql/parser.h"
#include "sql/plan.h"
#include "sql/statement_template.h"

namespace kintsugi::sql::plpgsql {
struct Program;
}  // namespace kintsugi::sql::plpgsql

namespace kintsugi::coordinator {

// The `work_budget` of a compilation on an event loop: about 5 ms.
inline const ShrinkableLimit<uint64_t> kInlineCompilationBudget("session.compilation_budget",
                                                                250'000, 500);

// A statement that is ready to run. Sessions share it, even across event loops.
struct CompiledStatement {
  enum class Kind {
    kEmpty,
    kPlan,
    kCursor,   // DECLARE. The plan is the cursor's query.
    kUtility,  // The session interprets the syntax tree. The plan has only parameter types.
  };

  const sql::Plan& plan() const { return body.plan; }
  bool has_plan() const { return kind == Kind::kPlan || kind == Kind::kCursor; }
  bool IsCurrent(const sql::Catalogs& catalogs) const {
    return !has_plan() || (catalog_version == catalogs.user.version() &&
                           search_path_key == catalogs.search_path.key);
  }
  // Whether the statement may run in a failed transaction block.
  bool IsTransactionExit() const;

  Kind kind = Kind::kEmpty;
  sql::ParsedStatement parsed;
  // Whether `parsed` is all of `*parsed.query`, which then identifies the statement.
  bool is_whole_query = false;
  uint64_t catalog_version = 0;
  std::string search_path_key;
  sql::StatementTemplate body;
  std::shared_ptr<const sql::plpgsql::Program> program;  // Only for PlanCache::GetProgram.
  // In a function's body: may replace a run of the plan. See sql::CompileDirectExpression.
  std::shared_ptr<const sql::Expression> direct_expression;
  // What a READ ONLY transaction refuses, such as "INSERT"; empty for a read.
  std::string_view write_name;
  bool calls_routine = false;
  // The last role that passed CheckPrivileges().
  mutable std::atomic<catalog::RoleId> authorized_role_id = 0;
  mutable std::atomic<uint64_t> query_id = 0;  // Set by StatementStatistics.
};

using CompiledStatementPtr = std::shared_ptr<const CompiledStatement>;

// `parsed.node` is null for an empty query. `preparation_context` is as for sql::Compile.
Result<CompiledStatementPtr> CompileStatement(
    const sql::ParsedStatement& parsed, bool is_whole_query,
    std::span<const types::Oid> parameter_types, const sql::Catalogs& catalogs,
    uint64_t work_budget, const types::EvaluationContext* preparation_context = nullptr);
Result<CompiledStatementPtr> CompileLiteralTemplate(const sql::ParsedStatement& parsed,
                                                    const sql::LiteralScan& scan,
                                                    const sql::Catalogs& catalogs,
                                                    uint64_t work_budget);
// Returns the plan of a CopyStmt.
Result<CompiledStatementPtr> CompileCopy(const sql::ParsedStatement& parsed,
                                         const sql::Catalogs& catalogs, uint64_t work_budget = 0);

// Returns `node`, a part of the tree of `outer`, as a statement of its own.
sql::ParsedStatement GetInnerStatement(const sql::ParsedStatement& outer,
                                       const pg_query::Node& node);

// Fails with 42501. Requires that `statement` is current.
Status CheckPrivileges(const CompiledStatement& statement, const catalog::Catalog& catalog,
                       catalog::RoleId role_id);

}  // namespace kintsugi::coordinator
