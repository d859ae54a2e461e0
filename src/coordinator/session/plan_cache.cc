#include "coordinator/session/plan_cache.h"

#include <algorithm>
#include <atomic>

#include "common/memory_account.h"
#include "common/work_meter.h"
#include "coordinator/session/portal.h"
#include "coordinator/system/system_catalog.h"
#include "io/future.h"
#include "pgwire/bytes.h"
#include "sql/parse_limits.h"

namespace kintsugi::coordinator {
namespace {

constexpr size_t kMaxQueryBytes = size_t{16} << 10;
// Binding the literals of this much text takes a few milliseconds.
constexpr size_t kMaxTemplateQueryBytes = size_t{256} << 10;
// About 200 ms. Nothing cancels this work, so a slower statement gets no template.
constexpr uint64_t kLongTemplateBudget = 10'000'000;
// SQLite takes quadratic time in the number of parameters to prepare a statement.
constexpr size_t kMaxStepParameterCount = 4096;
constexpr size_t kMaxGenerationEntryCount = 1024;
// A syntax tree and a plan take some tens of times the size of their text.
constexpr size_t kMaxGenerationKeyBytes = size_t{512} << 10;
constexpr size_t kPlanBytesPerKeyByte = 16;
// For a function whose body consists of short statements.
constexpr size_t kProgramBytesPerTextByte = 300;
// The caches of all loops share this fraction of max_node_memory_bytes.
constexpr size_t kNodeMemoryDivisor = 4;

std::atomic<size_t> cache_count = 0;
std::atomic<size_t> total_memory_bytes = 0;

// Other utility statements are rare, and may hold passwords.
bool IsWorthCaching(const CompiledStatement& statement) {
  if (statement.kind != CompiledStatement::Kind::kUtility) return true;
  return statement.parsed.node->has_transaction_stmt() ||
         statement.parsed.node->has_variable_set_stmt();
}

// Returns null if `query`, which `scan` points into, is invalid.
CompiledStatementPtr ParseAndCompileTemplate(std::string_view query, const sql::LiteralScan& scan,
                                             const sql::Catalogs& catalogs, uint64_t work_budget) {
  const auto parsed = sql::ParseQuery(query);
  if (!parsed.ok() || parsed->size() != 1) return nullptr;
  Result<CompiledStatementPtr> compiled =
      CompileLiteralTemplate(parsed->front(), scan, catalogs, work_budget);
  return compiled.ok() ? *std::move(compiled) : nullptr;
}

bool HasTooManyParameters(const sql::Plan& plan) {
  return std::any_of(plan.steps.begin(), plan.steps.end(), [](const sql::Step& step) {
    return step.parameters.size() > kMaxStepParameterCount;
  });
}

}  // namespace

PlanCache::PlanCache(MetricRegistry& metrics)
    : compilation_count_(metrics.AddCounter("kintsugi_sql_compilations_total",
                                            "Statements that missed the plan cache.")) {
  ++cache_count;
}

PlanCache::~PlanCache() {
  --cache_count;
  total_memory_bytes -= newer_memory_bytes_ + older_memory_bytes_;
}

// The leading zero byte separates these keys from those of templates.
void PlanCache::SetKey(std::string_view query, std::span<const types::Oid> parameter_types,
                       const catalog::SearchPath& path) {
  key_.assign(1, '\0');
  pgwire::AppendCString(path.key, key_);
  pgwire::AppendCString(query, key_);
  for (const types::Oid type : parameter_types) pgwire::AppendInt32(type, key_);
}

bool PlanCache::ScanTemplate(std::string_view query, const catalog::SearchPath& path) {
  if (!sql::ScanLiterals(query, &scan_)) return false;
  // In the key of a query, a letter follows each zero byte.
  if (!path.key.empty()) scan_.key.append(1, '\0').append(path.key);
  return true;
}

CompiledStatementPtr PlanCache::FindEntry(const std::string& key, const sql::Catalogs& catalogs) {
  if (const auto entry = newer_.find(key); entry != newer_.end()) {
    return entry->second.statement->IsCurrent(catalogs) ? entry->second.statement : nullptr;
  }
  const auto entry = older_.find(key);
  if (entry == older_.end() || !entry->second.statement->IsCurrent(catalogs)) return nullptr;
  CompiledStatementPtr statement = entry->second.statement;
  AddEntry(key, entry->second);
  return statement;
}

// A cache may take what the others leave. Idle loops evict nothing, so it may also always take an
// equal share, and the total stays below twice `shared_bytes`.
size_t PlanCache::GetMemoryLimitBytes() const {
  const size_t shared_bytes = static_cast<size_t>(GetNodeMemoryLimitBytes()) / kNodeMemoryDivisor;
  const size_t other_bytes = total_memory_bytes - newer_memory_bytes_ - older_memory_bytes_;
  return std::max(shared_bytes / cache_count, shared_bytes - std::min(other_bytes, shared_bytes));
}

void PlanCache::StartGeneration() {
  older_ = std::exchange(newer_, {});
  newer_key_bytes_ = 0;
  total_memory_bytes -= older_memory_bytes_;
  older_memory_bytes_ = std::exchange(newer_memory_bytes_, 0);
}

void PlanCache::AddStatement(const std::string& key, CompiledStatementPtr statement) {
  // At most half of the parser's memory stays, as the syntax tree and a template's constants.
  const size_t memory_bytes = sizeof(CompiledStatement) + key.size() +
                              EstimatePlanBytes(statement->plan()) +
                              sql::EstimateParseMemoryBytes(statement->parsed.text) / 2;
  AddEntry(key, {std::move(statement), memory_bytes});
}

void PlanCache::AddEntry(const std::string& key, Entry entry) {
  const size_t limit_bytes = GetMemoryLimitBytes();
  if (entry.memory_bytes > limit_bytes) return;
  if (newer_.size() >= kMaxGenerationEntryCount || newer_key_bytes_ >= kMaxGenerationKeyBytes ||
      newer_memory_bytes_ >= limit_bytes / 2) {
    StartGeneration();
  }
  while (older_memory_bytes_ + newer_memory_bytes_ + entry.memory_bytes > limit_bytes) {
    StartGeneration();
  }
  // A short query can have a large plan, through views and constants.
  newer_key_bytes_ +=
      std::max(key.size(), EstimatePlanBytes(entry.statement->plan()) / kPlanBytesPerKeyByte);
  newer_memory_bytes_ += entry.memory_bytes;
  total_memory_bytes += entry.memory_bytes;
  newer_[key] = std::move(entry);
}

CompiledStatementPtr PlanCache::Find(std::string_view query,
                                     std::span<const types::Oid> parameter_types,
                                     const sql::Catalogs& catalogs) {
  if (query.size() > kMaxQueryBytes) return nullptr;
  SetKey(query, parameter_types, catalogs.search_path);
  return FindEntry(key_, catalogs);
}

Result<CompiledStatementPtr> PlanCache::Compile(const sql::ParsedStatement& parsed,
                                                bool is_whole_query,
                                                std::span<const types::Oid> parameter_types,
                                                const sql::Catalogs& catalogs) {
  const bool has_key =
      is_whole_query && parsed.node != nullptr && parsed.query->size() <= kMaxQueryBytes;
  if (has_key) {
    if (CompiledStatementPtr cached = Find(*parsed.query, parameter_types, catalogs)) return cached;
  }
  compilation_count_.Add();
  ASSIGN_OR_RETURN(CompiledStatementPtr statement,
                   CompileStatement(parsed, is_whole_query, parameter_types, catalogs,
                                    kInlineCompilationBudget));
  if (has_key && IsWorthCaching(*statement)) AddStatement(key_, statement);
  return statement;
}

CompiledStatementPtr PlanCache::FindTemplate(std::string_view query, const sql::Catalogs& catalogs,
                                             const types::EvaluationContext& context,
                                             std::vector<types::Value>& parameters) {
  if (query.size() > kMaxTemplateQueryBytes || !ScanTemplate(query, catalogs.search_path))
    return nullptr;
  CompiledStatementPtr statement = FindEntry(scan_.key, catalogs);
  if (statement == nullptr) {
    if (IsLongTemplate(query)) return nullptr;
    statement = ParseAndCompileTemplate(query, scan_, catalogs, kInlineCompilationBudget);
    if (statement == nullptr) return nullptr;
    compilation_count_.Add();
    AddStatement(scan_.key, statement);
  }
  if (HasTooManyParameters(statement->plan())) return nullptr;
  const Result<bool> is_bound = RunWithLimits(kInlineCompilationBudget, [&]() -> Result<bool> {
    return sql::BindLiterals(statement->body, scan_, context, &parameters);
  });
  return is_bound.ok() && *is_bound ? statement : nullptr;
}

bool PlanCache::IsLongTemplate(std::string_view query) {
  return query.size() > kMaxQueryBytes && query.size() <= kMaxTemplateQueryBytes;
}

Task<> PlanCache::AddLongTemplate(EventLoop& loop, std::string query, catalog::CatalogPtr catalog,
                                  catalog::SearchPathPtr path) {
  if (!ScanTemplate(query, *path) ||
      FindEntry(scan_.key, {*catalog, GetSystemCatalog(), *path}) != nullptr)
    co_return;
  const std::string key = scan_.key;
  auto compile = [query = std::move(query), catalog = std::move(catalog), path = std::move(path)] {
    sql::LiteralScan scan;
    sql::ScanLiterals(query, &scan);
    return ParseAndCompileTemplate(query, scan, {*catalog, GetSystemCatalog(), *path},
                                   kLongTemplateBudget);
  };
  const auto result = RunInBackground(loop, Lane::kLong, std::move(compile));
  CompiledStatementPtr statement = co_await result;
  if (statement == nullptr) co_return;
  compilation_count_.Add();
  AddStatement(key, std::move(statement));
}

// In the key of a query, a zero byte follows the search path.
void PlanCache::SetNestedKey(std::string_view key, std::string_view search_path_key) {
  key_.assign(1, '\0').append(search_path_key).append(1, '\xFF').append(key);
}

CompiledStatementPtr PlanCache::FindNested(std::string_view key, const sql::Catalogs& catalogs) {
  SetNestedKey(key, catalogs.search_path.key);
  return FindEntry(key_, catalogs);
}

void PlanCache::AddNested(std::string_view key, CompiledStatementPtr statement) {
  if (statement->kind != CompiledStatement::Kind::kPlan || key.size() > kMaxQueryBytes) return;
  SetNestedKey(key, statement->search_path_key);
  AddStatement(key_, std::move(statement));
}

Result<PlanCache::ProgramPtr> PlanCache::GetProgram(
    catalog::ObjectId id, size_t text_size_bytes, const catalog::Catalog& catalog,
    absl::FunctionRef<Result<sql::plpgsql::Program>()> parse) {
  const std::string key = fmt::format("program {}", id);
  if (const CompiledStatementPtr cached = FindNested(key, {catalog, GetSystemCatalog()}))
    return cached->program;
  ASSIGN_OR_RETURN(sql::plpgsql::Program program, parse());
  const auto entry = std::make_shared<CompiledStatement>();
  entry->kind = CompiledStatement::Kind::kPlan;
  entry->catalog_version = catalog.version();
  entry->program = std::make_shared<const sql::plpgsql::Program>(std::move(program));
  if (id != 0) {
    SetNestedKey(key, entry->search_path_key);
    AddEntry(key_, {entry, text_size_bytes * kProgramBytesPerTextByte});
    newer_key_bytes_ += text_size_bytes;
  }
  return entry->program;
}

}  // namespace kintsugi::coordinator
