#pragma once

#include "rpc/data.pb.h"

namespace kintsugi::rpc {

using Operation = Request::OperationCase;

// Gives `request` that operation, with default arguments unless it already has it.
void SetOperation(Request& request, Operation operation);

inline bool IsReadOrWrite(const Request& request) {
  return request.has_read() || request.has_write();
}

}  // namespace kintsugi::rpc
