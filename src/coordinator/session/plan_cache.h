#pragma once

#include <absl/functional/function_ref.h>

#include <span>
#include <string>
#include <string_view>
#include <unordered_map>
#include <vector>

#include "catalog/catalog.h"
#include "common/metrics.h"
#include "coordinator/session/compiled_statement.h"
#include "io/event_loop.h"
#include "io/task.h"
#include "sql/plpgsql/program.h"
#include "types/context.h"

namespace kintsugi::coordinator {

// The compiled statements of one event loop, by query text and search path. Entries of another
// catalog version are misses. It keeps two generations, and drops the older one when the newer one
// is full. The caches of all loops share a memory limit.
class PlanCache {
 public:
  explicit PlanCache(MetricRegistry& metrics);
  PlanCache(const PlanCache&) = delete;
  PlanCache& operator=(const PlanCache&) = delete;
  ~PlanCache();

  // Returns null on a miss.
  CompiledStatementPtr Find(std::string_view query, std::span<const types::Oid> parameter_types,
                            const sql::Catalogs& catalogs);
  // Like CompileStatement, but shares the result if the statement is a whole query.
  Result<CompiledStatementPtr> Compile(const sql::ParsedStatement& parsed, bool is_whole_query,
                                       std::span<const types::Oid> parameter_types,
                                       const sql::Catalogs& catalogs);
  // Returns a plan shared by the queries that differ from `query` only in their literals, and those
  // literals in `parameters`. Returns null if `query` needs a plan of its own or is invalid.
  CompiledStatementPtr FindTemplate(std::string_view query, const sql::Catalogs& catalogs,
                                    const types::EvaluationContext& context,
                                    std::vector<types::Value>& parameters);
  // Whether FindTemplate() leaves the compilation of `query` to AddLongTemplate().
  static bool IsLongTemplate(std::string_view query);
  // Compiles the template of `query` on a background thread, unless it is cached.
  Task<> AddLongTemplate(EventLoop& loop, std::string query, catalog::CatalogPtr catalog,
                         catalog::SearchPathPtr path);

  // For statements of functions. `key` identifies the text and its sql::RoutineScope.
  CompiledStatementPtr FindNested(std::string_view key, const sql::Catalogs& catalogs);
  void AddNested(std::string_view key, CompiledStatementPtr statement);
  // Returns the body of the function, or the condition of the trigger, `id`. Zero is never cached.
  using ProgramPtr = std::shared_ptr<const sql::plpgsql::Program>;
  Result<ProgramPtr> GetProgram(catalog::ObjectId id, size_t text_size_bytes,
                                const catalog::Catalog& catalog,
                                absl::FunctionRef<Result<sql::plpgsql::Program>()> parse);

 private:
  struct Entry {
    CompiledStatementPtr statement;
    size_t memory_bytes = 0;  // An estimate.
  };
  using Generation = std::unordered_map<std::string, Entry>;

  void SetKey(std::string_view query, std::span<const types::Oid> parameter_types,
              const catalog::SearchPath& path);
  // Sets `scan_`. Returns false if `query` can have no template.
  bool ScanTemplate(std::string_view query, const catalog::SearchPath& path);
  CompiledStatementPtr FindEntry(const std::string& key, const sql::Catalogs& catalogs);
  void AddStatement(const std::string& key, CompiledStatementPtr statement);
  // Does nothing if `entry` alone exceeds GetMemoryLimitBytes().
  void AddEntry(const std::string& key, Entry entry);
  void SetNestedKey(std::string_view key, std::string_view search_path_key);
  size_t GetMemoryLimitBytes() const;
  void StartGeneration();

  Generation newer_;
  Generation older_;
  size_t newer_key_bytes_ = 0;
  size_t newer_memory_bytes_ = 0;
  size_t older_memory_bytes_ = 0;
  std::string key_;
  sql::LiteralScan scan_;
  Metric& compilation_count_;
};

}  // namespace kintsugi::coordinator
