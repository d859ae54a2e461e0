#pragma once

#include <string>

#include "coordinator/system/system_context.h"

// The text of users' functions and triggers, as pg_dump and psql read it.
namespace kintsugi::coordinator {

std::string FormatFunctionName(const SystemContext& context, const catalog::Function& function);
std::string FormatArguments(const SystemContext& context, const catalog::Function& function);
// Omits the defaults.
std::string FormatIdentityArguments(const SystemContext& context,
                                    const catalog::Function& function);
std::string FormatResult(const SystemContext& context, const catalog::Function& function);
Result<std::string> FormatTrigger(const SystemContext& context, const catalog::Table& table,
                                  const catalog::Trigger& trigger);

}  // namespace kintsugi::coordinator
