#pragma once

#include <cstdint>
#include <span>
#include <string>
#include <string_view>

#include "common/status.h"
#include "types/value.h"

// PostgreSQL's types and their encodings. SQLite's own comparison of two encoded values, under the
// type's collation, equals PostgreSQL's, so comparisons and indexes are native.
//
//   boolean                        integer 0 or 1
//   smallint, integer, bigint,
//   oid, xid, reg*                 integer
//   real, double precision         real; NaN is the text 'NaN', which sorts above every number
//   numeric                        text in output format ("-1.50", "NaN"), collation "numeric"
//   text, varchar, name, "char",
//   json, aclitem, unknown, void   text
//   char(n)                        text with its padding, collation RTRIM
//   bytea, uuid                    blob
//   date                           integer days since 2000-01-01; int32 limits are the infinities
//   time                           integer microseconds since midnight
//   timestamp, timestamptz         integer microseconds since 2000-01-01 (UTC for timestamptz);
//                                  int64 limits are the infinities
//   interval                       text "months days microseconds", collation "interval"
//   jsonb                          text in output format, collation "jsonb"
//   enums                          text: the value's sort key (types/enum_labels.h)
//   inet, cidr                     blob (types/values/network_address.h)
//   bit, varbit                    text of the digits 0 and 1
//   citext                         text, collation "citext"
//   arrays, int2vector, oidvector  text (types/array.h), collation "array"
//
// A function result or parameter has no collation in SQLite. Whoever compares, sorts, groups,
// partitions or deduplicates such an expression must add COLLATE GetCollation(type).
namespace kintsugi::types {

using Oid = uint32_t;

namespace oid {
inline constexpr Oid kInvalid = 0;
inline constexpr Oid kBool = 16;
inline constexpr Oid kBytea = 17;
inline constexpr Oid kChar = 18;  // "char"; char(n) is kBpchar.
inline constexpr Oid kName = 19;
inline constexpr Oid kInt8 = 20;
inline constexpr Oid kInt2 = 21;
inline constexpr Oid kInt2Vector = 22;
inline constexpr Oid kInt4 = 23;
inline constexpr Oid kRegproc = 24;
inline constexpr Oid kText = 25;
inline constexpr Oid kOid = 26;
inline constexpr Oid kXid = 28;
inline constexpr Oid kOidVector = 30;
inline constexpr Oid kJson = 114;
inline constexpr Oid kPgNodeTree = 194;
inline constexpr Oid kCidr = 650;
inline constexpr Oid kFloat4 = 700;
inline constexpr Oid kFloat8 = 701;
inline constexpr Oid kUnknown = 705;
inline constexpr Oid kInet = 869;
inline constexpr Oid kAclItem = 1033;
inline constexpr Oid kBpchar = 1042;
inline constexpr Oid kVarchar = 1043;
inline constexpr Oid kDate = 1082;
inline constexpr Oid kTime = 1083;
inline constexpr Oid kTimestamp = 1114;
inline constexpr Oid kTimestamptz = 1184;
inline constexpr Oid kInterval = 1186;
inline constexpr Oid kBit = 1560;
inline constexpr Oid kVarbit = 1562;
inline constexpr Oid kNumeric = 1700;
inline constexpr Oid kRegprocedure = 2202;
inline constexpr Oid kRegclass = 2205;
inline constexpr Oid kRegtype = 2206;
inline constexpr Oid kUuid = 2950;
inline constexpr Oid kTsvector = 3614;
inline constexpr Oid kTsquery = 3615;
inline constexpr Oid kRegconfig = 3734;
inline constexpr Oid kJsonb = 3802;
inline constexpr Oid kRegnamespace = 4089;
inline constexpr Oid kRegrole = 4096;
inline constexpr Oid kCitext = 13100;
// An enum of any type. Arrays store it as their element type, since a type's OID is not final
// before its transaction commits.
inline constexpr Oid kEnumValue = 13102;

// GetArrayType returns the other array types.
inline constexpr Oid kCharArray = 1002;
inline constexpr Oid kNameArray = 1003;
inline constexpr Oid kInt2Array = 1005;
inline constexpr Oid kInt4Array = 1007;
inline constexpr Oid kTextArray = 1009;
inline constexpr Oid kInt8Array = 1016;
inline constexpr Oid kOidArray = 1028;

// Pseudo-types. Only void is the type of any value.
inline constexpr Oid kRecord = 2249;
inline constexpr Oid kAny = 2276;
inline constexpr Oid kAnyArray = 2277;
inline constexpr Oid kVoid = 2278;
inline constexpr Oid kAnyElement = 2283;
inline constexpr Oid kAnyNonArray = 2776;
inline constexpr Oid kAnyEnum = 3500;
inline constexpr Oid kAnyCompatible = 5077;
inline constexpr Oid kAnyCompatibleArray = 5078;
}  // namespace oid

// See types/user_types.h.
inline constexpr Oid kFirstUserTypeOid = 1 << 28;
inline constexpr Oid kUserTypeOidLimit = 1 << 30;

struct Type {
  constexpr Type() = default;
  constexpr Type(Oid type_oid, int32_t type_modifier = -1) : oid(type_oid), typmod(type_modifier) {}
  friend constexpr bool operator==(Type left, Type right) {
    return left.oid == right.oid && left.typmod == right.typmod;
  }

  Oid oid = types::oid::kUnknown;
  int32_t typmod = -1;  // As in pg_attribute.atttypmod. For an array it applies to the elements.
  // The domain over this type that the value was declared with. It affects no computation.
  Oid domain = types::oid::kInvalid;
};

// The values are those of pg_type.typcategory.
enum class Category : char {
  kArray = 'A',
  kBoolean = 'B',
  kDateTime = 'D',
  kEnum = 'E',
  kNetwork = 'I',
  kNumeric = 'N',
  kPseudo = 'P',
  kString = 'S',
  kTimespan = 'T',
  kUser = 'U',
  kBitString = 'V',
  kUnknown = 'X',
  kInternal = 'Z',
};

struct TypeInfo {
  Oid oid;
  std::string name;          // pg_type.typname: "int4", "_int4".
  std::string display_name;  // As in error messages: "integer", "integer[]".
  int16_t length;            // pg_type.typlen.
  Category category;
  bool is_preferred;
  Oid element_type;  // kInvalid unless the category is kArray.
  Oid array_type;    // kInvalid if there is none.
  StorageClass storage_class;
  std::string_view collation;  // Name of the SQLite collation; empty for BINARY.
};

std::span<const TypeInfo> GetAllTypes();
// These return null for a type that is not supported. All enums share one TypeInfo, and so do their
// arrays.
const TypeInfo* FindType(Oid type);
const TypeInfo* FindTypeByName(std::string_view name);  // By pg_type.typname.
// Requires a supported type, as do all the functions below that take one.
const TypeInfo& GetTypeInfo(Oid type);

// Resolves the parser's TypeName: the last component of its name ("int4", "varchar"), its integer
// modifiers, and whether it has array bounds. Fails with 0A000 for a PostgreSQL type that is not
// supported, 42704 for an unknown name, and PostgreSQL's error for invalid modifiers.
Result<Type> ResolveTypeName(std::string_view name, std::span<const int32_t> modifiers,
                             bool is_array);

// Resolves a type as it is spelled in SQL ("character varying(10)[]"), as regtype input does.
Result<Oid> ParseTypeName(std::string_view text);

// PostgreSQL's format_type: "numeric(7,3)", "character varying(10)[]".
std::string FormatType(Type type);

// These return kInvalid if there is no such type.
Oid GetArrayType(Oid element_type);
Oid GetElementType(Oid array_type);

// The SQLite collation as an identifier that needs no quoting, or "" for BINARY.
inline std::string_view GetCollation(Oid type) { return GetTypeInfo(type).collation; }

// What follows the column name in SQLite's CREATE TABLE: a declared type whose affinity never
// changes a value, and the COLLATE clause. Types stored as integers give "INTEGER".
std::string RenderColumnType(Oid type);

// Whether the type has equality and ordering operators. False for json, json[] and void.
bool IsComparable(Oid type);

// Three-way comparison of two non-NULL values of `type`.
int CompareValues(Oid type, ValueView left, ValueView right);

}  // namespace kintsugi::types
