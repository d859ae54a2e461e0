#include "rpc/table_names.h"

#include <absl/strings/ascii.h>

#include <charconv>

namespace kintsugi::rpc {

std::vector<TableId> ListNamedTables(std::string_view sql) {
  std::vector<TableId> table_ids;
  for (size_t offset = sql.find('t'); offset != std::string_view::npos;
       offset = sql.find('t', offset + 1)) {
    if (offset != 0 && absl::ascii_isalnum(sql[offset - 1])) continue;
    TableId id = 0;
    std::from_chars(sql.data() + offset + 1, sql.data() + sql.size(), id);
    if (id != 0) table_ids.push_back(id);
  }
  return table_ids;
}

}  // namespace kintsugi::rpc
