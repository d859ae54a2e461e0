#pragma once

#include <span>
#include <string>

#include "replication/shard_state.h"

// A prepared transaction may stay undecided for as long as another shard is unavailable, so a
// migration does not wait for it. The schema change took its table locks after the transaction had
// given up its own, so the outcome must be that of committing the transaction first.
//
// Its statements run no trigger, and name their rows and columns, so they commute with new indexes,
// triggers and columns. Whatever can reject a row is validated after a fence, which does wait.
namespace kintsugi::replication {

// Whether `prepared` can still commit after a migration that rebuilds these tables.
bool CanSurviveMigration(const PreparedTransaction& prepared,
                         std::span<const std::string> rebuilt_table_names);

// Returns a statement of the migrated transaction `header`, without its changes of tables that were
// dropped or truncated since. It has no effect digest, because that covers added columns too.
rpc::LoggedStatement AdaptToMigrations(const rpc::PreparedTransaction& header,
                                       rpc::LoggedStatement logged);

}  // namespace kintsugi::replication
