#include "rpc/operations.h"

namespace kintsugi::rpc {

void SetOperation(Request& request, Operation operation) {
  Request::GetReflection()->MutableMessage(&request,
                                           Request::descriptor()->FindFieldByNumber(operation));
}

}  // namespace kintsugi::rpc
