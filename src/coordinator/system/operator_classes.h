#pragma once

#include "coordinator/system/relation.h"
#include "types/search_tokens.h"

// The default B-tree operator classes, which are the only ones that an index can have.
namespace kintsugi::coordinator {

inline constexpr types::Oid kBtreeOid = 403;
inline constexpr types::Oid kGinOid = 2742;

// Requires a type that can be indexed. `name` is empty for its default class.
types::Oid GetOperatorClass(types::Oid type, std::string_view name = "");

// The rows of pg_opclass.
types::Oid GetOperatorClass(types::TokenKind kind);

void ReadOperatorClasses(const SystemContext& context, RowBuilder& rows);

}  // namespace kintsugi::coordinator
