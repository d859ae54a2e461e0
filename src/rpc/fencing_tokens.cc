#include "rpc/fencing_tokens.h"

#include <algorithm>

namespace kintsugi::rpc {

void FencingTokens::RaiseToken(NodeId node_id, uint64_t token) {
  uint64_t& known_token = tokens_[node_id];
  known_token = std::max(known_token, token);
}

void FencingTokens::MergeFrom(const RequestBatch& batch) {
  for (const FencingToken& token : batch.fencing_tokens()) {
    RaiseToken(token.node_id(), token.value());
  }
}

void FencingTokens::CopyTo(RequestBatch& batch) const {
  batch.clear_fencing_tokens();
  for (const auto& [node_id, value] : tokens_) {
    FencingToken& token = *batch.add_fencing_tokens();
    token.set_node_id(node_id);
    token.set_value(value);
  }
}

uint64_t FencingTokens::GetToken(uint32_t origin) const {
  const auto found = tokens_.find(origin >> kOriginNodeIdShift);
  return found == tokens_.end() ? 0 : found->second;
}

}  // namespace kintsugi::rpc
