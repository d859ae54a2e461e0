#pragma once

#include "sql/tree/statement_context.h"

namespace kintsugi::sql {

// Keeps the literals of a statement template from varying.
inline void ReadConstants(const Expression& expression, StatementContext* context) {
  ContainsNode(expression, [&](const Expression& node) {
    if (node.kind == Expression::Kind::kConstant) context->ReadConstant(node);
    return false;
  });
}

}  // namespace kintsugi::sql
