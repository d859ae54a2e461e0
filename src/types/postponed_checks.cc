#include "types/postponed_checks.h"

#include <absl/strings/escaping.h>
#include <fmt/format.h>

namespace kintsugi::types {
namespace {

constexpr std::string_view kMarkerStart = "/* postpones ";
constexpr std::string_view kMarkerEnd = " */ ";

}  // namespace

std::string RenderPostponedCheck(std::string_view table_name, std::string_view constraint_name) {
  // Hexadecimal names cannot end the comment.
  return fmt::format("{}{}.{}{}", kMarkerStart, absl::BytesToHexString(std::string(table_name)),
                     absl::BytesToHexString(std::string(constraint_name)), kMarkerEnd);
}

bool IsPostponedViolation(std::string_view sql, const Status& status) {
  if (!status.HasCode(sqlstate::kForeignKeyViolation)) return false;
  const std::string marker =
      RenderPostponedCheck(status.error().table_name, status.error().constraint_name);
  while (sql.starts_with(kMarkerStart)) {
    if (sql.starts_with(marker)) return true;
    const size_t end = sql.find(kMarkerEnd);
    if (end == std::string_view::npos) break;
    sql.remove_prefix(end + kMarkerEnd.size());
  }
  return false;
}

}  // namespace kintsugi::types
