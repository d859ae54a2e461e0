#pragma once

#include <initializer_list>
#include <string_view>
#include <vector>

#include "coordinator/admin/functions.h"
#include "metadata/snapshot.h"

// What the administration functions share.
namespace kintsugi::coordinator::admin {

inline constexpr std::string_view kCancellationReason = "an operator cancelled it";

// Each file of functions appends its declarations.
void AddPlacementFunctions(std::vector<AdminFunction>& functions);
void AddBackupFunctions(std::vector<AdminFunction>& functions);
void AddRestoreFunctions(std::vector<AdminFunction>& functions);
void AddExpiryFunctions(std::vector<AdminFunction>& functions);
void AddUpgradeFunctions(std::vector<AdminFunction>& functions);
void AddNodeFunctions(std::vector<AdminFunction>& functions);
void AddRepairControlFunctions(std::vector<AdminFunction>& functions);
void AddSplitFunctions(std::vector<AdminFunction>& functions);
void AddSizeFunctions(std::vector<AdminFunction>& functions);

// A function of the schema kintsugi that returns one value.
AdminFunction DeclareFunction(std::string name, std::vector<sql::SystemArgument> arguments,
                              types::Oid result_type,
                              decltype(AdminFunction::implementation) implementation);

void AppendRow(std::initializer_list<types::ValueView> values, RowBatch& batch);
RowBatch MakeTextResult(std::string_view text);
inline RowBatch MakeVoidResult() { return MakeTextResult(""); }
// The answer of a function that can lose data to a call without `confirm => true`.
RowBatch MakeUnconfirmedResult(std::string_view effect);

// These fail with 42704. They return copies, because the snapshot changes at each suspension.
Result<metadata::Shard> FindShard(const AdminCall& call, const types::Value& shard_id);
Result<metadata::Node> FindNode(const AdminCall& call, const types::Value& name, NodeRole role);

// `text` is a value of the distribution column of `table`, in its text form.
Result<uint64_t> HashDistributionValue(const catalog::Table& table, const types::Value& text);

// For the report of a loss on `shard`: a sentence about the log of its witness, with a leading
// space, or "" if there is none.
std::string DescribeWitness(const metadata::Snapshot& snapshot, const metadata::Shard& shard);

// For the report of a loss on `shard_id`: a sentence about the transactions that other shards have
// prepared and that it decides, with a leading space, or "" if there are none.
Task<std::string> DescribeUndecidedTransactions(AdminCall& call, ShardId shard_id);

// Ends when every coordinator with a live session shows the command's effect.
Task<Status> CommitCommand(AdminCall& call, metadata::Command command);
// Ends when every such coordinator shows what this loop's snapshot does.
Task<Status> WaitUntilVisibleEverywhere(AdminCall& call);
// Fails if the statement is cancelled.
Task<Status> WaitForInterval(AdminCall& call, int64_t interval_us);

}  // namespace kintsugi::coordinator::admin
