#pragma once

#include <optional>
#include <string>
#include <string_view>

#include "types/context.h"
#include "types/type.h"

// Types that the catalog defines. An OID alone tells an enum's encoding, so comparing, hashing and
// storing values need no catalog. Only names and labels come from a UserTypes.
namespace kintsugi::types {

// Each catalog id has four OIDs: those of an enum, its array, a domain and its array.
constexpr Oid GetEnumOid(uint32_t id) { return kFirstUserTypeOid + 4 * id; }
constexpr Oid GetDomainOid(uint32_t id) { return GetEnumOid(id) + 2; }
constexpr bool IsUserType(Oid type) {
  return type >= kFirstUserTypeOid && type < kUserTypeOidLimit;
}
constexpr bool IsUserArray(Oid type) { return IsUserType(type) && type % 2 == 1; }
constexpr bool IsEnum(Oid type) {
  return (IsUserType(type) && type % 4 == 0) || type == oid::kEnumValue;
}
constexpr bool IsEnumArray(Oid type) { return IsUserType(type) && type % 4 == 1; }
constexpr bool IsEnumOrEnumArray(Oid type) { return IsEnum(type) || IsEnumArray(type); }
// Returns 0 for a built-in type.
constexpr uint32_t GetUserTypeId(Oid type) {
  return IsUserType(type) ? (type - kFirstUserTypeOid) / 4 : 0;
}

class UserTypes {
 public:
  // The encoded EnumLabels of an enum or its array type, or nullopt if it does not exist.
  virtual std::optional<std::string_view> FindEnumLabels(Oid type) const = 0;
  // The name of a user's or an extension's type that is not an array, quoted, and with its schema
  // unless the search path finds it. Empty if it does not exist.
  virtual std::string FormatName(Oid /*type*/) const { return {}; }
  // Also finds an extension's type. `schema_name` may be empty. Returns kInvalid without a match.
  virtual Oid FindByName(std::string_view /*schema_name*/, std::string_view /*name*/) const {
    return oid::kInvalid;
  }

 protected:
  ~UserTypes() = default;
};

// While it lives, this thread's calls into src/types use `types`. It must not span a co_await.
class UserTypeScope {
 public:
  explicit UserTypeScope(const UserTypes* types);
  ~UserTypeScope();
  UserTypeScope(const UserTypeScope&) = delete;
  UserTypeScope& operator=(const UserTypeScope&) = delete;

 private:
  const UserTypes* const outer_types_;
};

// A scope in which every enum has the encoded EnumLabels `labels`, for code without a catalog.
class EnumLabelScope final : private UserTypes {
 public:
  explicit EnumLabelScope(std::string_view labels) : labels_(labels), scope_(this) {}

 private:
  std::optional<std::string_view> FindEnumLabels(Oid /*type*/) const override { return labels_; }

  const std::string_view labels_;
  const UserTypeScope scope_;
};

// Those of the innermost scope, or else those of `host`. Returns nullptr without either.
const UserTypes* FindUserTypes(const HostFunctions* host = nullptr);
std::optional<std::string_view> FindEnumLabels(Oid type, const HostFunctions* host = nullptr);

}  // namespace kintsugi::types
