#pragma once

#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

#include "catalog/catalog.h"
#include "catalog/names.h"
#include "common/config.h"
#include "common/status.h"

namespace kintsugi::coordinator {

// A session's run-time parameters.
class SettingSource {
 public:
  virtual Result<std::string> GetSetting(std::string_view name) const = 0;
  virtual std::vector<std::string_view> ListSettingNames() const = 0;

 protected:
  ~SettingSource() = default;
};

// What system relations and catalog functions read. It is constant during a statement.
struct SystemContext {
  catalog::NameResolver GetNames() const { return {catalog.definitions(), search_path}; }
  std::string_view GetSchemaName(const auto& object) const {
    return GetNames().GetSchemaName(object.schema_id());
  }

  const catalog::Catalog& catalog;  // The view of the session's database.
  const NodeConfig& config;
  const SettingSource& settings;
  catalog::RoleId role_id = 0;
  catalog::RoleId session_role_id = 0;
  int32_t process_id = 0;
  const catalog::SearchPath& search_path;
};

}  // namespace kintsugi::coordinator
