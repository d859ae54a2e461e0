#include "coordinator/admin/functions.h"

#include "coordinator/admin/support.h"

namespace kintsugi::coordinator {
namespace {

constexpr std::string_view kNullDefault = "NULL";

std::vector<AdminFunction> DeclareFunctions() {
  std::vector<AdminFunction> functions;
  admin::AddPlacementFunctions(functions);
  admin::AddNodeFunctions(functions);
  admin::AddRepairControlFunctions(functions);
  admin::AddBackupFunctions(functions);
  admin::AddRestoreFunctions(functions);
  admin::AddExpiryFunctions(functions);
  admin::AddUpgradeFunctions(functions);
  admin::AddSplitFunctions(functions);
  admin::AddSizeFunctions(functions);
  return functions;
}

}  // namespace

const std::vector<AdminFunction>& GetAdminFunctions() {
  static const std::vector<AdminFunction> functions = DeclareFunctions();
  return functions;
}

Task<Result<RowBatch>> CallAdminFunction(const AdminFunction& function, AdminCall call) {
  if (function.requires_superuser && !call.context.snapshot()->catalog->IsSuperuser(call.role_id)) {
    co_return MakeError(sqlstate::kInsufficientPrivilege, "permission denied for function {}",
                        function.name);
  }
  for (size_t i = 0; i < call.arguments.size(); ++i) {
    const sql::SystemArgument& argument = function.declaration.arguments[i];
    if (call.arguments[i].is_null() && argument.default_expression != kNullDefault) {
      co_return MakeError(sqlstate::kNullValueNotAllowed, "argument {} of {} must not be null",
                          argument.name, function.name);
    }
  }
  co_return co_await function.implementation(std::move(call));
}

}  // namespace kintsugi::coordinator
