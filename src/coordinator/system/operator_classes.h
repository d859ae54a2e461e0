#pragma once

#include "coordinator/system/relation.h"

// The default B-tree operator classes, which are the only ones that an index can have.
namespace kintsugi::coordinator {

// Requires a type that can be indexed.
types::Oid GetOperatorClass(types::Oid type);

// The rows of pg_opclass.
void ReadOperatorClasses(const SystemContext& context, RowBuilder& rows);

}  // namespace kintsugi::coordinator
