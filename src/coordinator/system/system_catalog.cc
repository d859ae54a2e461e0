#include "coordinator/system/system_catalog.h"

#include <absl/strings/str_split.h>

#include <algorithm>
#include <map>

#include "catalog/object_databases.h"
#include "coordinator/system/catalog_functions.h"
#include "coordinator/system/relation.h"
#include "io/future.h"
#include "metadata/snapshot.h"
#include "sql/catalog_types.h"

namespace kintsugi::coordinator {
namespace {

namespace oid = types::oid;
using SequenceAccess = sql::SystemFunction::SequenceAccess;

// With more shards than this, a view takes long enough to delay the loop's other clients.
constexpr size_t kMaxInlineShardCount = 1024;
constexpr auto kFirstAdminRoutineId = static_cast<uint32_t>(SessionRoutine::kFirstAdminFunction);

class BuiltInCatalog final : public sql::SystemCatalog {
 public:
  BuiltInCatalog() {
    for (const CatalogFunction& function : GetCatalogFunctions()) AddHostFunction(function);
    AddSessionRoutines();
    AddAdvisoryRoutines();
    uint32_t routine_id = kFirstAdminRoutineId;
    for (const AdminFunction& function : GetAdminFunctions()) {
      Add(function.schema, function.name, function.declaration).routine_id = routine_id++;
    }
    Add(kCatalogSchema.name, kClockFunction,
        {.result_columns = {{"", oid::kTimestamptz}},
         .host_function = std::string(kClockFunction),
         .is_volatile = true});
    for (const auto& [type, column] : {std::pair(oid::kName, "datname"), {oid::kOid, "oid"}}) {
      Add(kCatalogSchema.name, "pg_database_size",
          {.arguments = {{"", type}},
           .result_columns = {{"", oid::kInt8}},
           .expression = fmt::format("(SELECT s.size_bytes FROM kintsugi.databases s JOIN "
                                     "pg_catalog.pg_database d ON d.oid = s.database_oid "
                                     "WHERE d.{} = $1)",
                                     column)});
    }
    // No table is a partition, so the set is always empty.
    Add(kCatalogSchema.name, "pg_partition_ancestors",
        {.arguments = {{"partitionid", oid::kRegclass}},
         .result_columns = {{"relid", oid::kRegclass}},
         .expression = "'{}'::regclass[]",
         .returns_set = true});
  }

  const sql::SystemRelation* FindRelation(std::string_view schema,
                                          std::string_view name) const override {
    const Relation* relation = FindSystemRelation(schema, name);
    return relation == nullptr ? nullptr : &relation->declaration;
  }

  std::vector<const sql::SystemFunction*> FindFunctions(std::string_view schema,
                                                        std::string_view name) const override {
    std::vector<const sql::SystemFunction*> overloads;
    const auto [first, last] = functions_.equal_range(fmt::format("{}.{}", schema, name));
    for (auto entry = first; entry != last; ++entry) overloads.push_back(&entry->second);
    return overloads;
  }

  // By qualified name.
  const std::multimap<std::string, sql::SystemFunction>& functions() const { return functions_; }

 private:
  sql::SystemFunction& Add(std::string_view schema, std::string_view name,
                           sql::SystemFunction function) {
    return functions_.emplace(fmt::format("{}.{}", schema, name), std::move(function))->second;
  }

  void AddHostFunction(const CatalogFunction& function) {
    const std::vector<std::string> signatures =
        absl::StrSplit(std::string(function.signatures), ';', absl::SkipEmpty());
    for (const std::string& signature : signatures) {
      sql::SystemFunction& overload =
          Add(kCatalogSchema.name, function.name, {.host_function = std::string(function.name)});
      const std::vector<std::string> type_names = absl::StrSplit(signature, ' ');
      for (const std::string& type_name : type_names) {
        const types::TypeInfo* type = types::FindTypeByName(type_name);
        KINTSUGI_CHECK(type != nullptr);
        if (overload.result_columns.empty()) {
          overload.result_columns.push_back({"", type->oid});
        } else {
          overload.arguments.push_back({"", type->oid});
        }
      }
    }
  }

  sql::SystemFunction& AddRoutine(std::string_view name, SessionRoutine routine,
                                  types::Oid result_type,
                                  std::vector<sql::SystemArgument> arguments,
                                  SequenceAccess sequence_access = SequenceAccess::kNone) {
    return Add(kCatalogSchema.name, name,
               {.arguments = std::move(arguments),
                .result_columns = {{"", result_type}},
                .routine_id = static_cast<uint32_t>(routine),
                .sequence_access = sequence_access});
  }

  void AddSessionRoutines() {
    AddRoutine("create_distributed_table", SessionRoutine::kDistributeTable, oid::kVoid,
               {{"table_name", oid::kUnknown},
                {"distribution_column", oid::kText},
                {"distribution_type", oid::kText, "'hash'"},
                {"colocate_with", oid::kText, "'default'"},
                {"shard_count", oid::kInt4, "NULL"},
                {"placement_count", oid::kInt4, "NULL"}});
    AddRoutine("create_reference_table", SessionRoutine::kDistributeTable, oid::kVoid,
               {{"table_name", oid::kUnknown}});
    AddRoutine("set_config", SessionRoutine::kSetConfig, oid::kText,
               {{"", oid::kText}, {"", oid::kText}, {"", oid::kBool}});
    AddRoutine("setval", SessionRoutine::kSetSequenceValue, oid::kInt8,
               {{"", oid::kRegclass}, {"", oid::kInt8}, {"", oid::kBool, "true"}},
               SequenceAccess::kChange);
    AddRoutine("currval", SessionRoutine::kGetSequenceValue, oid::kInt8, {{"", oid::kRegclass}},
               SequenceAccess::kRead);
    AddRoutine("lastval", SessionRoutine::kGetSequenceValue, oid::kInt8, {}, SequenceAccess::kRead);
    AddRoutine("pg_cancel_backend", SessionRoutine::kSignalBackend, oid::kBool, {{"", oid::kInt4}});
    AddRoutine("pg_terminate_backend", SessionRoutine::kSignalBackend, oid::kBool,
               {{"pid", oid::kInt4}, {"timeout", oid::kInt8, "0"}});
    AddRoutine("pg_blocking_pids", SessionRoutine::kListBlockingPids, oid::kInt4Array,
               {{"", oid::kInt4}});
    AddRoutine("pg_stat_statements_reset", SessionRoutine::kResetStatements, oid::kVoid, {});
    AddRoutine("pg_stat_reset", SessionRoutine::kResetTraffic, oid::kVoid, {});
    AddRoutine("pg_sleep", SessionRoutine::kSleep, oid::kVoid, {{"", oid::kFloat8}});
  }

  void AddAdvisoryRoutines() {
    AddRoutine("pg_advisory_unlock_all", SessionRoutine::kAdvisoryUnlockAll, oid::kVoid, {});
    for (uint32_t flags = 0; flags <= (advisory_flag::kUnlock | advisory_flag::kShared); ++flags) {
      const auto has_flag = [flags](uint32_t mask) { return (flags & mask) != 0; };
      const std::string name =
          fmt::format("pg_{}advisory_{}{}lock{}", has_flag(advisory_flag::kTry) ? "try_" : "",
                      has_flag(advisory_flag::kTransactionLevel) ? "xact_" : "",
                      has_flag(advisory_flag::kUnlock) ? "un" : "",
                      has_flag(advisory_flag::kShared) ? "_shared" : "");
      const auto routine = static_cast<SessionRoutine>(
          static_cast<uint32_t>(SessionRoutine::kFirstAdvisoryFunction) + flags);
      const types::Oid result_type =
          has_flag(advisory_flag::kTry | advisory_flag::kUnlock) ? oid::kBool : oid::kVoid;
      const std::vector<sql::SystemArgument> signatures[] = {{{"", oid::kInt8}},
                                                             {{"", oid::kInt4}, {"", oid::kInt4}}};
      for (const std::vector<sql::SystemArgument>& arguments : signatures) {
        AddRoutine(name, routine, result_type, arguments).awaits_transaction_lock =
            has_flag(advisory_flag::kTransactionLevel) && !has_flag(advisory_flag::kTry);
      }
    }
  }

  std::multimap<std::string, sql::SystemFunction> functions_;
};

const BuiltInCatalog& GetBuiltInCatalog() {
  static const BuiltInCatalog catalog;
  return catalog;
}

}  // namespace

const sql::SystemCatalog& GetSystemCatalog() { return GetBuiltInCatalog(); }

std::vector<std::pair<std::string_view, const sql::SystemFunction*>> ListCatalogSchemaFunctions() {
  const std::string prefix = fmt::format("{}.", kCatalogSchema.name);
  std::vector<std::pair<std::string_view, const sql::SystemFunction*>> functions;
  for (const auto& [name, function] : GetBuiltInCatalog().functions()) {
    if (!name.starts_with(prefix)) continue;
    functions.emplace_back(std::string_view(name).substr(prefix.size()), &function);
  }
  return functions;
}

const AdminFunction* FindAdminRoutine(uint32_t routine_id) {
  const size_t index = routine_id - kFirstAdminRoutineId;
  return index < GetAdminFunctions().size() ? &GetAdminFunctions()[index] : nullptr;
}

Task<Result<RowBatch>> ReadSystemRows(uint32_t relation_id, SystemContext context,
                                      LoopContext& loop_context) {
  const Relation* relation = FindSystemRelation(relation_id);
  KINTSUGI_CHECK(relation != nullptr);
  if (relation->definition.name == "pg_shadow" &&
      !catalog::IsSuperuser(context.catalog.data(), context.role_id)) {
    co_return MakeError(sqlstate::kInsufficientPrivilege, "permission denied for view pg_shadow");
  }
  if (relation->definition.read_latest != nullptr) {
    const auto result = co_await loop_context.metadata().ProposeBarrier();
    if (!result.ok()) {
      co_return MakeError(sqlstate::kSerializationFailure, "could not read sequence values: {}",
                          result.status().error().message);
    }
    RowBuilder rows(*relation);
    relation->definition.read_latest(context, *loop_context.snapshot(), rows);
    co_return rows.TakeRows();
  }
  if (relation->definition.read_cluster == nullptr) {
    RowBuilder rows(*relation);
    if (relation->definition.read_catalog != nullptr) {
      relation->definition.read_catalog(context, rows);
    }
    co_return rows.TakeRows();
  }
  auto read = [relation, snapshot = loop_context.snapshot()] {
    RowBuilder rows(*relation);
    relation->definition.read_cluster(*snapshot, rows);
    return rows.TakeRows();
  };
  if (loop_context.snapshot()->shards.size() <= kMaxInlineShardCount) co_return read();
  const Future<RowBatch> rows =
      RunInBackground(loop_context.loop(), Lane::kGeneral, std::move(read));
  co_return co_await rows;
}

Result<types::Value> CallHostFunction(std::string_view name,
                                      std::span<const types::ValueView> arguments,
                                      const SystemContext& context) {
  const std::span<const CatalogFunction> functions = GetCatalogFunctions();
  const auto function = std::lower_bound(
      functions.begin(), functions.end(), name,
      [](const CatalogFunction& entry, std::string_view other) { return entry.name < other; });
  if (function == functions.end() || function->name != name) {
    return MakeError(sqlstate::kFeatureNotSupported, "function {} is not supported", name);
  }
  const auto is_null = [](types::ValueView value) { return value.is_null(); };
  if (function->is_strict && std::any_of(arguments.begin(), arguments.end(), is_null)) {
    return types::Value::Null();
  }
  // These show the object whose OID is their first argument.
  if ((name.starts_with("pg_get_") || name.ends_with("_description")) &&
      arguments[0].storage_class() == types::StorageClass::kInteger &&
      catalog::IsInOtherDatabase(context.catalog, context.search_path, arguments[0].integer())) {
    return types::Value::Null();
  }
  const sql::CatalogTypeScope scope(context.GetNames());
  return function->evaluate(arguments, context);
}

}  // namespace kintsugi::coordinator
