#pragma once

#include <map>

#include "catalog/catalog.h"
#include "rpc/schema.pb.h"

namespace kintsugi::metadata {

using RowChecksByGroup = std::map<ColocationId, google::protobuf::RepeatedPtrField<rpc::RowCheck>>;

rpc::RowCheck MakeRowCheck(const catalog::Table& table);

// Returns a check that ends a suspension for each table whose columns or comment differ.
RowChecksByGroup MakeAlteredTableChecks(const catalog::Catalog& old_catalog,
                                        const catalog::Catalog& new_catalog);

}  // namespace kintsugi::metadata
