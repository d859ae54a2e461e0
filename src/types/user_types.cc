#include "types/user_types.h"

#include <utility>

namespace kintsugi::types {
namespace {

thread_local const UserTypes* scoped_types = nullptr;

}  // namespace

UserTypeScope::UserTypeScope(const UserTypes* types)
    : outer_types_(std::exchange(scoped_types, types)) {}

UserTypeScope::~UserTypeScope() { scoped_types = outer_types_; }

const UserTypes* FindUserTypes(const HostFunctions* host) {
  return scoped_types != nullptr || host == nullptr ? scoped_types : host->GetUserTypes();
}

std::optional<std::string_view> FindEnumLabels(Oid type, const HostFunctions* host) {
  const UserTypes* types = FindUserTypes(host);
  return types != nullptr ? types->FindEnumLabels(type) : std::nullopt;
}

}  // namespace kintsugi::types
