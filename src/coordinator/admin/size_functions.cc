// PostgreSQL's functions for the sizes of tables and indexes.
#include <cmath>

#include "coordinator/admin/support.h"
#include "coordinator/admin/table_sizes.h"

namespace kintsugi::coordinator::admin {
namespace {

Task<Result<types::Value>> MeasureRelation(AdminCall& call, bool includes_relation,
                                           bool includes_indexes) {
  if (call.arguments[0].is_null()) co_return types::Value::Null();
  const auto id = static_cast<catalog::ObjectId>(call.arguments[0].integer());
  const catalog::CatalogPtr catalog = call.context.snapshot()->catalog;
  const catalog::TableIndex named = catalog->FindIndex(id);
  const catalog::Table* table = named.table != nullptr ? named.table : catalog->FindTable(id);
  if (table == nullptr) {
    const bool exists = id < catalog::kFirstObjectId || catalog->FindView(id) != nullptr ||
                        catalog->FindSequence(id) != nullptr;
    co_return exists ? types::Value::Integer(0) : types::Value::Null();
  }
  if (call.arguments.size() > 1 && call.arguments[1].bytes() != "main") {
    // Kintsugi has none of PostgreSQL's other forks.
    const std::string_view fork = call.arguments[1].bytes();
    if (fork == "fsm" || fork == "vm" || fork == "init") co_return types::Value::Integer(0);
    co_return MakeError(sqlstate::kInvalidParameterValue, "invalid fork name");
  }
  double size_bytes = 0;
  if (includes_relation && named.index == nullptr) {
    CO_ASSIGN_OR_RETURN(const TreeSize size,
                        co_await MeasureTable(call.context, *table, call.cancellation));
    size_bytes = size.size_bytes;
  }
  for (const catalog::Index& index : table->indexes()) {
    if (named.index == nullptr ? !includes_indexes : !includes_relation || &index != named.index) {
      continue;
    }
    CO_ASSIGN_OR_RETURN(const TreeSize size,
                        co_await MeasureIndex(call.context, *table, index, call.cancellation));
    size_bytes += size.size_bytes;
  }
  co_return types::Value::Integer(std::llround(size_bytes));
}

template <bool kIncludesRelation, bool kIncludesIndexes>
Task<Result<RowBatch>> GetSize(AdminCall call) {
  CO_ASSIGN_OR_RETURN(const types::Value size,
                      co_await MeasureRelation(call, kIncludesRelation, kIncludesIndexes));
  RowBatch batch;
  AppendRow({size}, batch);
  co_return batch;
}

}  // namespace

void AddSizeFunctions(std::vector<AdminFunction>& functions) {
  const auto add = [&](const char* name, decltype(AdminFunction::implementation) implementation) {
    functions.push_back({.schema = "pg_catalog",
                         .name = name,
                         .declaration = {.arguments = {{"", types::oid::kRegclass, "NULL"}},
                                         .result_columns = {{"", types::oid::kInt8}}},
                         .requires_superuser = false,
                         .implementation = implementation});
  };
  add("pg_relation_size", GetSize<true, false>);
  functions.back().declaration.arguments.push_back({"", types::oid::kText, "'main'"});
  add("pg_table_size", GetSize<true, false>);
  add("pg_indexes_size", GetSize<false, true>);
  add("pg_total_relation_size", GetSize<true, true>);
}

}  // namespace kintsugi::coordinator::admin
