#pragma once

#include <string>
#include <string_view>

#include "common/status.h"

// A statement with several writes may violate a foreign key between two of them. The SQL of the
// earlier write then begins with one marker for each such foreign key, and a later step checks it.
namespace kintsugi::types {

// Returns the marker, which is a comment.
std::string RenderPostponedCheck(std::string_view table_name, std::string_view constraint_name);

// Whether `status` is the violation of a foreign key whose check `sql` postpones.
bool IsPostponedViolation(std::string_view sql, const Status& status);

}  // namespace kintsugi::types
