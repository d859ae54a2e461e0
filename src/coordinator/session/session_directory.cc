#include "coordinator/session/session_directory.h"

#include <map>

#include "coordinator/session/session_group.h"

namespace kintsugi::coordinator {
namespace {

constexpr int64_t kResponseTimeoutUs = 2 * kMicrosecondsPerSecond;
constexpr int64_t kMigrationPollIntervalUs = kMicrosecondsPerMillisecond;
constexpr int32_t kPidRangeCount = INT32_MAX / ProcessTable::kProcessIdLimit;

// Each coordinator has a range of pids. The metadata keeps removed nodes, so no range ever moves.
void VisitPidRanges(const metadata::Snapshot& snapshot,
                    Function<void(const metadata::Node&, int32_t range_index)> visit) {
  int32_t coordinator_count = 0;
  snapshot.nodes.Visit([&](const metadata::Node& node) {
    if (node.role == NodeRole::kCoordinator) visit(node, ++coordinator_count % kPidRangeCount);
  });
}

// `promise` gets the first message, or the reason why the channel closed without one.
template <typename Message>
rpc::Channel::Handlers MakeHandlers(Promise<Result<Message>> promise) {
  rpc::Channel::Handlers handlers;
  handlers.on_message = [promise](std::string_view bytes, std::string_view /*payload*/) {
    Message message;
    if (rpc::ParseMessage(bytes, message)) return promise.Set(std::move(message));
    promise.Set(MakeError(sqlstate::kProtocolViolation, "malformed {}", message.GetTypeName()));
  };
  handlers.on_close = [promise](const Status& reason) {
    promise.Set(MakeError(sqlstate::kIoError, "the connection closed: {}", reason.ToString()));
  };
  return handlers;
}

Future<SessionGroup::RequestResult> PostToGroup(EventLoop& loop, SessionGroup& group,
                                                const rpc::SessionRequest& request,
                                                std::vector<int32_t> process_ids) {
  const Promise<SessionGroup::RequestResult> promise(loop);
  group.loop().Post([&loop, &group, request, ids = std::move(process_ids), promise] {
    loop.Post([promise, result = group.ApplyRequest(request, ids)]() mutable {
      promise.Set(std::move(result));
    });
  });
  return promise.GetFuture();
}

}  // namespace

int32_t SessionDirectory::MakeBackendPid(const LoopContext& context, int32_t process_id) {
  int32_t own_range_index = 0;
  VisitPidRanges(*context.snapshot(), [&](const metadata::Node& node, int32_t range_index) {
    if (node.name == context.config().name) own_range_index = range_index;
  });
  return own_range_index * ProcessTable::kProcessIdLimit + process_id;
}

Task<Result<std::vector<SessionDirectory::Answer>>> SessionDirectory::SendRequest(
    LoopContext& context, rpc::SessionRequest request, Cancellation* cancellation) {
  std::map<std::string, std::string> addresses;
  const int32_t pid_range_index = request.backend_pid() / ProcessTable::kProcessIdLimit;
  // Range 0 has the sessions that began before their coordinator knew of its own membership.
  if (pid_range_index == 0) addresses.try_emplace(context.config().name);
  VisitPidRanges(*context.snapshot(), [&](const metadata::Node& node, int32_t range_index) {
    if ((node.is_up || node.name == context.config().name) &&
        (!request.has_backend_pid() || range_index == pid_range_index)) {
      addresses[node.name] = node.address;
    }
  });
  std::vector<Answer> answers(addresses.size());
  std::vector<Promise<>> completions;
  TaskScope scope;
  for (const auto& [name, address] : addresses) {
    Answer& answer = answers[completions.size()];
    answer.coordinator_name = name;
    scope.Spawn(ForwardResult(AskCoordinator(context, address, request, answer),
                              completions.emplace_back(context.loop())));
  }
  for (const Promise<>& completion : completions) {
    CO_RETURN_IF_ERROR(co_await WaitForSignal(completion, cancellation));
  }
  co_return answers;
}

Task<> SessionDirectory::AskCoordinator(LoopContext& context, std::string address,
                                        rpc::SessionRequest request, Answer& answer) {
  if (answer.coordinator_name == context.config().name) {
    answer.response = co_await ApplyLocally(context.loop(), std::move(request));
    co_return;
  }
  const Promise<Result<rpc::SessionResponse>> promise(context.loop());
  const std::unique_ptr<rpc::Channel> channel =
      rpc::Channel::Connect(context.loop(), credentials_, address, answer.coordinator_name,
                            rpc::Service::kSessions, MakeHandlers(promise));
  channel->Send(request);
  auto response = co_await promise.GetFuture().WaitFor(kResponseTimeoutUs);
  answer.status = response ? response->status()
                           : MakeError(sqlstate::kIoError, "no response within {} ms",
                                       kResponseTimeoutUs / kMicrosecondsPerMillisecond);
  if (answer.status.ok()) answer.response = **std::move(response);
}

Task<> SessionDirectory::ServeChannel(EventLoop& loop, std::unique_ptr<rpc::Channel> channel) {
  const Promise<Result<rpc::SessionRequest>> promise(loop);
  const Promise<> closed(loop);
  rpc::Channel::Handlers handlers = MakeHandlers(promise);
  handlers.on_close = [closed](const Status&) { closed.Set(); };
  channel->Start(std::move(handlers));
  auto request = co_await promise.GetFuture().WaitFor(kResponseTimeoutUs);
  if (!request || !request->ok()) co_return;
  const rpc::SessionResponse response = co_await ApplyLocally(loop, **request);
  channel->Send(response);
  co_await closed.GetFuture().WaitFor(kResponseTimeoutUs);
}

// A session that is migrating belongs to no loop, so the request follows it.
Task<rpc::SessionResponse> SessionDirectory::ApplyLocally(EventLoop& loop,
                                                          rpc::SessionRequest request) {
  rpc::SessionResponse response;
  const bool is_for_loops = request.action() == rpc::SessionRequest::LIST_WAITS ||
                            request.action() >= rpc::SessionRequest::READ_STATEMENTS;
  if (is_for_loops ||
      (request.action() == rpc::SessionRequest::DESCRIBE && !request.has_backend_pid())) {
    rpc::SessionRequest loop_request;
    loop_request.set_action(is_for_loops ? request.action() : rpc::SessionRequest::LIST_WAITS);
    for (SessionGroup* group : server_.groups) {
      const auto future = PostToGroup(loop, *group, loop_request, {});
      const SessionGroup::RequestResult result = co_await future;
      response.MergeFrom(result.response);
    }
    if (is_for_loops) co_return response;
  }
  std::vector<int32_t> process_ids(1, request.backend_pid() % ProcessTable::kProcessIdLimit);
  if (!request.has_backend_pid()) process_ids = server_.processes.ListProcessIds();
  while (true) {
    std::map<size_t, std::vector<int32_t>> ids_by_loop;
    for (const int32_t id : std::exchange(process_ids, {})) {
      if (const auto index = server_.processes.FindLoop(id)) ids_by_loop[*index].push_back(id);
    }
    for (auto& entry : ids_by_loop) {
      const auto future =
          PostToGroup(loop, *server_.groups[entry.first], request, std::move(entry.second));
      const SessionGroup::RequestResult result = co_await future;
      response.MergeFrom(result.response);
      process_ids.insert(process_ids.end(), result.absent_ids.begin(), result.absent_ids.end());
    }
    if (process_ids.empty()) co_return response;
    co_await Sleep(loop, kMigrationPollIntervalUs);
  }
}

}  // namespace kintsugi::coordinator
