#include "shard/unlogged_answers.h"

#include <algorithm>

namespace kintsugi::shard {

void UnloggedAnswers::Record(const PendingRequest& request, const rpc::Response& response) {
  OriginAnswers& origin = origins_[request.origin];
  origin.sequence_floor = std::max(origin.sequence_floor, request.sequence_floor);
  auto& responses = origin.responses;
  responses.emplace(request.GetFirstSequence(), response);
  responses.erase(responses.begin(), responses.lower_bound(origin.sequence_floor));
}

const rpc::Response* UnloggedAnswers::Find(const PendingRequest& request) const {
  const auto origin = origins_.find(request.origin);
  if (origin == origins_.end()) return nullptr;
  const auto response = origin->second.responses.find(request.GetFirstSequence());
  return response == origin->second.responses.end() ? nullptr : &response->second;
}

bool UnloggedAnswers::IsBelowFloor(const PendingRequest& request) const {
  const auto origin = origins_.find(request.origin);
  return origin != origins_.end() && request.GetFirstSequence() < origin->second.sequence_floor;
}

}  // namespace kintsugi::shard
