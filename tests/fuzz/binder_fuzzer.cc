// Parses arbitrary text and compiles it against plain, distributed and reference tables.

#include "catalog/catalog.h"
#include "coordinator/session/compiled_statement.h"
#include "coordinator/system/system_catalog.h"
#include "fuzz/fuzz_input.h"
#include "types/io.h"

namespace kintsugi::fuzz {
namespace {

constexpr ColocationId kDistributedGroupId = 2;

void AddTable(std::string_view name, catalog::TableKind kind, ColocationId group_id,
              catalog::CatalogData& data) {
  const auto allocate_id = [&] {
    data.set_last_object_id(std::max(data.last_object_id() + 1, catalog::kFirstObjectId));
    return data.last_object_id();
  };
  catalog::Table& table = *data.add_tables();
  table.set_id(allocate_id());
  table.set_name(std::string(name));
  table.set_kind(kind);
  table.set_colocation_id(group_id);
  if (kind == catalog::TABLE_DISTRIBUTED) table.set_distribution_column_id(1);
  constexpr std::pair<const char*, types::Oid> kColumns[] = {
      {"k", types::oid::kInt8},        {"i", types::oid::kInt4},     {"n", types::oid::kNumeric},
      {"t", types::oid::kText},        {"b", types::oid::kBool},     {"j", types::oid::kJsonb},
      {"d", types::oid::kTimestamptz}, {"a", types::oid::kInt4Array}};
  for (const auto& [column_name, type] : kColumns) {
    catalog::Column& column = *table.add_columns();
    column.set_id(table.columns_size());
    column.set_name(column_name);
    column.set_type_oid(type);
    column.set_type_modifier(-1);
  }
  table.set_last_column_id(table.columns_size());
  table.mutable_columns(0)->set_is_not_null(true);
  catalog::Index& key = *table.add_indexes();
  key.set_id(allocate_id());
  key.set_name(fmt::format("{}_pkey", name));
  key.set_is_primary(true);
  key.set_is_unique(true);
  key.add_keys()->set_column_id(1);
}

catalog::CatalogData MakeCatalogData() {
  catalog::CatalogData data = catalog::MakeInitialCatalog("admin", "");
  catalog::ColocationGroup& group = *data.add_groups();
  group.set_id(kDistributedGroupId);
  group.set_shard_count(4);
  group.set_distribution_type_oid(types::oid::kInt8);
  AddTable("p", catalog::TABLE_PLAIN, catalog::kPlainColocationId, data);
  AddTable("r", catalog::TABLE_REFERENCE, 0, data);
  AddTable("s", catalog::TABLE_DISTRIBUTED, kDistributedGroupId, data);
  AddTable("u", catalog::TABLE_DISTRIBUTED, kDistributedGroupId, data);
  return data;
}

void CompileQuery(std::string_view query) {
  static const catalog::Catalog catalog(MakeCatalogData());
  const sql::Catalogs catalogs{catalog, coordinator::GetSystemCatalog()};
  if (!types::ValidateUtf8(query).ok()) return;
  sql::LiteralScan scan;
  const bool has_template = sql::ScanLiterals(query, &scan);
  const auto statements = sql::ParseQuery(query);
  if (!statements.ok()) return;
  for (const sql::ParsedStatement& parsed : *statements) {
    const auto compiled =
        parsed.node->has_copy_stmt()
            ? coordinator::CompileCopy(parsed, catalogs)
            : coordinator::CompileStatement(parsed, false, {}, catalogs, /*work_budget=*/0);
    KINTSUGI_CHECK(!compiled.status().HasCode(sqlstate::kInternalError));
  }
  if (!has_template || statements->size() != 1) return;
  const auto compiled =
      coordinator::CompileLiteralTemplate(statements->front(), scan, catalogs, /*work_budget=*/0);
  std::vector<types::Value> parameters;
  if (compiled.ok() && sql::BindLiterals((*compiled)->body, scan, {}, &parameters)) {
    KINTSUGI_CHECK(parameters.size() == (*compiled)->plan().parameter_types.size());
  }
}

}  // namespace
}  // namespace kintsugi::fuzz

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  kintsugi::fuzz::CompileQuery(kintsugi::fuzz::FuzzInput(data, size).TakeRest());
  return 0;
}
