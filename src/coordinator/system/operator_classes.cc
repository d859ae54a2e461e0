#include "coordinator/system/operator_classes.h"

#include <algorithm>

namespace kintsugi::coordinator {
namespace {

namespace oid = types::oid;

struct OperatorClass {
  types::Oid id;
  std::string_view name;
  types::Oid input_type;
};

constexpr OperatorClass kOperatorClasses[] = {{10000, "array_ops", oid::kAnyArray},
                                              {10003, "bool_ops", oid::kBool},
                                              {10004, "bpchar_ops", oid::kBpchar},
                                              {10006, "bytea_ops", oid::kBytea},
                                              {10007, "char_ops", oid::kChar},
                                              {3122, "date_ops", oid::kDate},
                                              {10069, "enum_ops", oid::kAnyEnum},
                                              {10012, "float4_ops", oid::kFloat4},
                                              {3123, "float8_ops", oid::kFloat8},
                                              {10015, "inet_ops", oid::kInet},
                                              {10002, "bit_ops", oid::kBit},
                                              {10043, "varbit_ops", oid::kVarbit},
                                              {1979, "int2_ops", oid::kInt2},
                                              {1978, "int4_ops", oid::kInt4},
                                              {3124, "int8_ops", oid::kInt8},
                                              {10022, "interval_ops", oid::kInterval},
                                              {10088, "jsonb_ops", oid::kJsonb},
                                              {10028, "name_ops", oid::kName},
                                              {3125, "numeric_ops", oid::kNumeric},
                                              {1981, "oid_ops", oid::kOid},
                                              {10032, "oidvector_ops", oid::kOidVector},
                                              {3126, "text_ops", oid::kText},
                                              {10038, "time_ops", oid::kTime},
                                              {3128, "timestamp_ops", oid::kTimestamp},
                                              {3127, "timestamptz_ops", oid::kTimestamptz},
                                              {10075, "tsvector_ops", oid::kTsvector},
                                              {10065, "uuid_ops", oid::kUuid}};

constexpr OperatorClass kPatternClasses[] = {{4217, "text_pattern_ops", oid::kText},
                                             {4218, "varchar_pattern_ops", oid::kText}};

// Indexed by TokenKind.
constexpr OperatorClass kInvertedClasses[] = {
    {13300, "btree_gin_ops", oid::kAnyElement}, {10064, "array_ops", oid::kAnyArray},
    {10091, "jsonb_path_ops", oid::kJsonb},     {10090, "jsonb_ops", oid::kJsonb},
    {10077, "tsvector_ops", oid::kTsvector},    {13301, "gin_trgm_ops", oid::kText}};

}  // namespace

types::Oid GetOperatorClass(types::Oid type, std::string_view name) {
  for (const OperatorClass& entry : kPatternClasses) {
    if (entry.name == name) return entry.id;
  }
  const auto* match = std::ranges::find(kOperatorClasses, type, &OperatorClass::input_type);
  if (match != std::end(kOperatorClasses)) return match->id;
  const types::TypeInfo& info = types::GetTypeInfo(type);
  if (type == oid::kCidr) return GetOperatorClass(oid::kInet);
  if (info.category == types::Category::kEnum) return GetOperatorClass(oid::kAnyEnum);
  if (info.element_type != oid::kInvalid) return GetOperatorClass(oid::kAnyArray);
  return GetOperatorClass(info.storage_class == types::StorageClass::kText ? oid::kText
                                                                           : oid::kOid);
}

types::Oid GetOperatorClass(types::TokenKind kind) {
  return kInvertedClasses[static_cast<int>(kind)].id;
}

void ReadOperatorClasses(const SystemContext& /*context*/, RowBuilder& rows) {
  for (const OperatorClass& entry : kOperatorClasses)
    rows.Add({entry.id, kBtreeOid, entry.name, entry.input_type, true});
  for (const OperatorClass& entry : kPatternClasses)
    rows.Add({entry.id, kBtreeOid, entry.name, entry.input_type, false});
  for (const OperatorClass& entry : kInvertedClasses)
    rows.Add({entry.id, kGinOid, entry.name, entry.input_type,
              entry.name != "jsonb_path_ops" && entry.name != "gin_trgm_ops"});
}

}  // namespace kintsugi::coordinator
