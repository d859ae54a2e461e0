#include "types/type.h"

#include <algorithm>
#include <vector>

#include "types/text_search/vector.h"
#include "types/user_types.h"
#include "types/values/array_io.h"
#include "types/values/interval.h"
#include "types/values/json.h"
#include "types/values/numeric_text.h"
#include "types/values/text.h"

namespace kintsugi::types {
namespace {

constexpr Oid kMaxTypeOid = oid::kEnumValue;

std::vector<TypeInfo> ListTypes() {
  using enum Category;
  constexpr StorageClass kInteger = StorageClass::kInteger;
  constexpr StorageClass kReal = StorageClass::kReal;
  constexpr StorageClass kText = StorageClass::kText;
  constexpr StorageClass kBlob = StorageClass::kBlob;
  std::vector<TypeInfo> types = {
      {oid::kBool, "bool", "boolean", 1, kBoolean, true, 0, 1000, kInteger},
      {oid::kBytea, "bytea", "bytea", -1, kUser, false, 0, 1001, kBlob},
      {oid::kChar, "char", "\"char\"", 1, kInternal, false, 0, 1002, kText},
      {oid::kName, "name", "name", 64, kString, false, 0, 1003, kText},
      {oid::kInt8, "int8", "bigint", 8, kNumeric, false, 0, 1016, kInteger},
      {oid::kInt2, "int2", "smallint", 2, kNumeric, false, 0, 1005, kInteger},
      {oid::kInt2Vector, "int2vector", "int2vector", -1, kArray, false, oid::kInt2, 0, kText,
       "array"},
      {oid::kInt4, "int4", "integer", 4, kNumeric, false, 0, 1007, kInteger},
      {oid::kRegproc, "regproc", "regproc", 4, kNumeric, false, 0, 1008, kInteger},
      {oid::kText, "text", "text", -1, kString, true, 0, 1009, kText},
      {oid::kOid, "oid", "oid", 4, kNumeric, true, 0, 1028, kInteger},
      {oid::kXid, "xid", "xid", 4, kUser, false, 0, 1011, kInteger},
      {oid::kOidVector, "oidvector", "oidvector", -1, kArray, false, oid::kOid, 0, kText, "array"},
      {oid::kJson, "json", "json", -1, kUser, false, 0, 199, kText},
      {oid::kPgNodeTree, "pg_node_tree", "pg_node_tree", -1, kInternal, false, 0, 0, kText},
      {oid::kCidr, "cidr", "cidr", -1, kNetwork, false, 0, 651, kBlob},
      {oid::kFloat4, "float4", "real", 4, kNumeric, false, 0, 1021, kReal},
      {oid::kFloat8, "float8", "double precision", 8, kNumeric, true, 0, 1022, kReal},
      {oid::kUnknown, "unknown", "unknown", -2, kUnknown, false, 0, 0, kText},
      {oid::kInet, "inet", "inet", -1, kNetwork, true, 0, 1041, kBlob},
      {oid::kAclItem, "aclitem", "aclitem", 12, kUser, false, 0, 1034, kText},
      {oid::kBpchar, "bpchar", "character", -1, kString, false, 0, 1014, kText, "RTRIM"},
      {oid::kVarchar, "varchar", "character varying", -1, kString, false, 0, 1015, kText},
      {oid::kDate, "date", "date", 4, kDateTime, false, 0, 1182, kInteger},
      {oid::kTime, "time", "time without time zone", 8, kDateTime, false, 0, 1183, kInteger},
      {oid::kTimestamp, "timestamp", "timestamp without time zone", 8, kDateTime, false, 0, 1115,
       kInteger},
      {oid::kTimestamptz, "timestamptz", "timestamp with time zone", 8, kDateTime, true, 0, 1185,
       kInteger},
      {oid::kInterval, "interval", "interval", 16, kTimespan, true, 0, 1187, kText, "interval"},
      {oid::kBit, "bit", "bit", -1, kBitString, false, 0, 1561, kText},
      {oid::kVarbit, "varbit", "bit varying", -1, kBitString, true, 0, 1563, kText},
      {oid::kNumeric, "numeric", "numeric", -1, kNumeric, false, 0, 1231, kText, "numeric"},
      {oid::kRegprocedure, "regprocedure", "regprocedure", 4, kNumeric, false, 0, 2207, kInteger},
      {oid::kRegclass, "regclass", "regclass", 4, kNumeric, false, 0, 2210, kInteger},
      {oid::kRegtype, "regtype", "regtype", 4, kNumeric, false, 0, 2211, kInteger},
      {oid::kUuid, "uuid", "uuid", 16, kUser, false, 0, 2951, kBlob},
      {oid::kTsvector, "tsvector", "tsvector", -1, kUser, false, 0, 3643, kText, "tsvector"},
      {oid::kTsquery, "tsquery", "tsquery", -1, kUser, false, 0, 3645, kBlob},
      {oid::kRegconfig, "regconfig", "regconfig", 4, kNumeric, false, 0, 3735, kInteger},
      {oid::kJsonb, "jsonb", "jsonb", -1, kUser, false, 0, 3807, kText, "jsonb"},
      {oid::kRegnamespace, "regnamespace", "regnamespace", 4, kNumeric, false, 0, 4090, kInteger},
      {oid::kRegrole, "regrole", "regrole", 4, kNumeric, false, 0, 4097, kInteger},
      {oid::kCitext, "citext", "citext", -1, kString, false, 0, 13101, kText, "citext"},
      {oid::kRecord, "record", "record", -1, kPseudo, false, 0, 0, kText},
      {oid::kAny, "any", "\"any\"", 4, kPseudo, false, 0, 0, kText},
      {oid::kAnyArray, "anyarray", "anyarray", -1, kPseudo, false, 0, 0, kText},
      {oid::kVoid, "void", "void", 4, kPseudo, false, 0, 0, kText},
      {oid::kAnyElement, "anyelement", "anyelement", 4, kPseudo, false, 0, 0, kText},
      {oid::kAnyNonArray, "anynonarray", "anynonarray", 4, kPseudo, false, 0, 0, kText},
      {oid::kAnyEnum, "anyenum", "anyenum", 4, kPseudo, false, 0, 0, kText},
      {oid::kAnyCompatible, "anycompatible", "anycompatible", 4, kPseudo, false, 0, 0, kText},
      {oid::kAnyCompatibleArray, "anycompatiblearray", "anycompatiblearray", -1, kPseudo, false, 0,
       0, kText},
  };
  for (const TypeInfo& element : std::vector(types)) {
    if (element.array_type == oid::kInvalid) continue;
    types.push_back({element.array_type, "_" + element.name, element.display_name + "[]", -1,
                     kArray, false, element.oid, oid::kInvalid, kText, "array"});
  }
  return types;
}

struct TypeTable {
  TypeTable() {
    for (const TypeInfo& type : types) by_oid[type.oid] = &type;
    by_oid[oid::kEnumValue] = &enum_type;
  }

  const std::vector<TypeInfo> types = ListTypes();
  const TypeInfo enum_type = {oid::kEnumValue,    "enum", "enum", 4, Category::kEnum, false, 0, 0,
                              StorageClass::kText};
  const TypeInfo enum_array_type = {oid::kAnyArray,      "_enum", "enum[]",        -1,
                                    Category::kArray,    false,   oid::kEnumValue, 0,
                                    StorageClass::kText, "array"};
  std::vector<const TypeInfo*> by_oid = std::vector<const TypeInfo*>(kMaxTypeOid + 1);
};

const TypeTable& GetTypeTable() {
  static const auto* const table = new TypeTable;
  return *table;
}

}  // namespace

std::span<const TypeInfo> GetAllTypes() { return GetTypeTable().types; }

const TypeInfo* FindType(Oid type) {
  const TypeTable& table = GetTypeTable();
  if (type <= kMaxTypeOid) return table.by_oid[type];
  return IsEnum(type) ? &table.enum_type : IsEnumArray(type) ? &table.enum_array_type : nullptr;
}

const TypeInfo* FindTypeByName(std::string_view name) {
  for (const TypeInfo& type : GetAllTypes()) {
    // The extension's schema has citext.
    if (type.name == name && type.oid != oid::kCitext && type.element_type != oid::kCitext)
      return &type;
  }
  return nullptr;
}

const TypeInfo& GetTypeInfo(Oid type) {
  const TypeInfo* info = FindType(type);
  KINTSUGI_CHECK(info != nullptr);
  return *info;
}

Oid GetArrayType(Oid element_type) {
  if (!IsUserType(element_type)) return GetTypeInfo(element_type).array_type;
  return IsUserArray(element_type) ? oid::kInvalid : element_type + 1;
}

Oid GetElementType(Oid array_type) {
  return IsUserArray(array_type) ? array_type - 1 : GetTypeInfo(array_type).element_type;
}

std::string RenderColumnType(Oid type) {
  const TypeInfo& info = GetTypeInfo(type);
  if (info.storage_class == StorageClass::kInteger) return "INTEGER";
  // REAL affinity would store -0 as the integer 0.
  if (info.storage_class != StorageClass::kText) return "BLOB";
  return info.collation.empty() ? "TEXT" : fmt::format("TEXT COLLATE {}", info.collation);
}

bool IsComparable(Oid type) {
  const TypeInfo& info = GetTypeInfo(type);
  if (info.category == Category::kArray) return IsComparable(info.element_type);
  return type != oid::kJson && type != oid::kTsquery && info.category != Category::kPseudo;
}

int CompareValues(Oid type, ValueView left, ValueView right) {
  if (left.storage_class() != right.storage_class()) {
    return CompareThreeWay(left.storage_class(), right.storage_class());
  }
  if (left.storage_class() == StorageClass::kInteger) {
    return CompareThreeWay(left.integer(), right.integer());
  }
  if (left.storage_class() == StorageClass::kReal)
    return CompareThreeWay(left.real(), right.real());
  switch (type) {
    case oid::kNumeric:
      return CompareNumericText(left.bytes(), right.bytes());
    case oid::kBpchar:
      return TrimPadding(left.bytes()).compare(TrimPadding(right.bytes()));
    case oid::kTsvector:
      return CompareSearchVectors(left.bytes(), right.bytes());
    case oid::kCitext:
      return CompareIgnoringCase(left.bytes(), right.bytes());
    case oid::kInterval:
      return CompareThreeWay(Interval::Decode(left.bytes()).GetSpan(),
                             Interval::Decode(right.bytes()).GetSpan());
    case oid::kJsonb:
      return CompareJsonbText(left.bytes(), right.bytes());
    default:
      const TypeInfo* info = FindType(type);
      if (info != nullptr && info->category == Category::kArray) {
        return CompareArrays(left.bytes(), right.bytes());
      }
      return left.bytes().compare(right.bytes());
  }
}

}  // namespace kintsugi::types
