// Sends arbitrary bytes to the node ports before authentication, and arbitrary request batches to a
// worker's data service after it. Replication and Raft messages are not fuzzed: a node that knows
// the cluster secret is trusted to follow those protocols.

#include "fuzz/fuzz_cluster.h"
#include "fuzz/fuzz_input.h"
#include "rpc/channel.h"
#include "rpc/data.pb.h"

namespace kintsugi::fuzz {
namespace {

constexpr int64_t kDeliveryTimeUs = 5000;
// Arbitrary SQL may rightly run for ever. The parameters and input rows are still arbitrary.
constexpr const char* kStatements[] = {
    "SELECT ?1, ?2",
    "SELECT c1, c2 FROM kintsugi_rows(-1) WHERE c1 = ?1",
    "SELECT * FROM t16384",
    "INSERT INTO t16384 (c1, c2) SELECT c1, c2 FROM kintsugi_rows(-1)",
    "UPDATE t16384 SET c2 = ?1 RETURNING c1",
    "SELEC",
};

void SendUnauthenticatedBytes(FuzzCluster& fixture, FuzzInput& input) {
  const NodeConfig& target = input.TakeElement(fixture.cluster().machines())->config();
  const auto connection = fixture.cluster().client_loop().Connect(target.listen_address);
  connection->Start({.on_data = [](std::string_view reply) { return reply.size(); },
                     .on_close = [](const Status&) {}});
  connection->Write(input.TakeRest());
  fixture.RunFor(kDeliveryTimeUs);
}

// Makes the request likely to reach a shard's leader.
void MakePlausible(rpc::Request& request) {
  request.set_shard_id(1 + request.shard_id() % 3);
  if (request.epoch() == 0) request.set_epoch(1);
  if (request.schema_version() == 0) request.set_schema_version(1);
  if (request.operation_case() == rpc::Request::OPERATION_NOT_SET) request.mutable_read();
  if (!request.has_statement()) return;
  rpc::Statement& statement = *request.mutable_statement();
  statement.set_sql(kStatements[statement.sql().size() % std::size(kStatements)]);
}

void SendRequestBatches(FuzzCluster& fixture, FuzzInput& input) {
  static uint32_t origin = 1 << 16;
  ++origin;
  const NodeConfig& target = input.TakeElement(fixture.cluster().workers())->config();
  const auto channel =
      rpc::Channel::Connect(fixture.cluster().client_loop(), {"fuzzer", target.cluster_secret},
                            target.listen_address, target.name, rpc::Service::kData,
                            {.on_message = [](auto, auto) {}, .on_close = [](const Status&) {}});
  while (!input.empty()) {
    const std::string_view message = input.TakeChunk();
    rpc::RequestBatch batch;
    if (rpc::ParseMessage(message, batch)) {
      batch.set_origin(origin);
      for (rpc::Request& request : *batch.mutable_requests()) MakePlausible(request);
      channel->Send(batch);
    } else {
      channel->SendSerialized(message);
    }
    fixture.RunFor(kDeliveryTimeUs);
  }
}

}  // namespace
}  // namespace kintsugi::fuzz

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  kintsugi::fuzz::FuzzInput input(data, size);
  auto& fixture = kintsugi::fuzz::FuzzCluster::GetInstance();
  if (input.TakeByte() % 4 == 0) {
    kintsugi::fuzz::SendUnauthenticatedBytes(fixture, input);
  } else {
    kintsugi::fuzz::SendRequestBatches(fixture, input);
  }
  return 0;
}
