#pragma once

#include <string>
#include <string_view>
#include <vector>

#include "catalog/names.h"
#include "common/status.h"
#include "types/type.h"

// The stored text of an expression or a view refers to a catalog object by the quoted identifier
// "kintsugi:KIND:ARGUMENT". Its meaning survives renames and does not depend on the search path.
namespace kintsugi::sql {

struct StoredName {
  enum class Kind {
    kNone,
    kType,      // The argument is the type's OID.
    kEnumKey,   // Likewise, in the cast of a string that has sort keys in place of labels.
    kRelation,  // A regclass constant. The argument is the relation's id.
    kMember,    // An extension's function. The argument is its name in the function registry.
    kFunction,  // A user's function. The argument is its id.
  };

  std::string Format() const;
  // Returns kInvalid unless the kind is kType or kEnumKey.
  types::Oid GetType() const;
  uint32_t GetFunctionId() const;  // 0 for another kind.
                                   // The extension that the type or function belongs to, or "".
  std::string_view GetExtensionName() const;

  Kind kind = Kind::kNone;
  std::string argument;
};

// `identifier` is unquoted.
StoredName ParseStoredName(std::string_view identifier);
std::vector<StoredName> ListStoredNames(std::string_view text);

// Whether stored text needs FormatStoredType to name `type`.
bool HasStoredName(types::Type type);
std::string FormatStoredType(types::Type type);

// A non-NULL constant of an enum or an array of enums, with its cast, and the inverse of its
// string.
std::string FormatStoredEnum(types::Oid type, types::ValueView value);
Result<types::Value> ParseStoredEnum(types::Oid type, std::string_view text);

// Returns `text` with the current names and labels, as a session with `path` would write them.
std::string ExpandStoredNames(std::string_view text, const catalog::Catalog& catalog,
                              const catalog::SearchPath& path);

}  // namespace kintsugi::sql
