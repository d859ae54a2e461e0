#include "coordinator/session/background_conversion.h"

#include <map>
#include <mutex>

#include "coordinator/execution/cancellable_task.h"
#include "io/long_work.h"
#include "types/user_types.h"

namespace kintsugi::coordinator {
namespace {

// Host functions run without the memory limit. Their text arguments are names of objects.
constexpr size_t kMaxNameBytes = 64 << 10;

// Lends a session's functions and types to a background thread, which may outlive the session.
class DetachableHost final : public types::HostFunctions, private types::UserTypes {
 public:
  explicit DetachableHost(types::HostFunctions* host) : host_(host) {}

  // The session is not used after this returns.
  void Detach() {
    const std::lock_guard lock(mutex_);
    host_ = nullptr;
  }

  Result<types::Value> Call(std::string_view name,
                            std::span<const types::ValueView> arguments) override {
    for (const types::ValueView& argument : arguments) {
      if (argument.storage_class() == types::StorageClass::kText &&
          argument.bytes().size() > kMaxNameBytes) {
        return MakeError(sqlstate::kProgramLimitExceeded,
                         "the argument of {} has {} bytes, which exceeds the limit of {}", name,
                         argument.bytes().size(), kMaxNameBytes);
      }
    }
    const Access access(*this);
    if (host_ == nullptr) return MakeError(sqlstate::kQueryCanceled, "the statement was abandoned");
    return host_->Call(name, arguments);
  }
  const types::UserTypes* GetUserTypes() const override { return this; }

 private:
  // The session's state is not exception-safe.
  struct Access {
    explicit Access(const DetachableHost& host) : lock(host.mutex_) {}

    const ThrowingAllocationScope scope{/*may_throw=*/false};
    const std::lock_guard<std::mutex> lock;
  };

  std::optional<std::string_view> FindEnumLabels(types::Oid type) const override {
    const Access access(*this);
    const auto [entry, is_new] = enum_labels_.try_emplace(type);
    if (is_new && host_ != nullptr) entry->second = host_->GetUserTypes()->FindEnumLabels(type);
    return entry->second;
  }
  std::string FormatName(types::Oid type) const override {
    const Access access(*this);
    return host_ != nullptr ? host_->GetUserTypes()->FormatName(type) : "";
  }
  types::Oid FindByName(std::string_view schema_name, std::string_view name) const override {
    const Access access(*this);
    return host_ != nullptr ? host_->GetUserTypes()->FindByName(schema_name, name)
                            : types::oid::kInvalid;
  }

  mutable std::mutex mutex_;
  types::HostFunctions* host_;
  // Copies, since the session may release its catalog.
  mutable std::map<types::Oid, std::optional<std::string>> enum_labels_;
};

}  // namespace

Task<Status> ConvertInBackground(EventLoop& loop, const types::EvaluationContext& context,
                                 Conversion conversion, Cancellation* cancellation) {
  const auto host = std::make_shared<DetachableHost>(context.host_functions);
  const absl::Cleanup detach = [&host] { host->Detach(); };
  auto work = [host, context = context, conversion = std::move(conversion)]() mutable {
    types::EvaluationContext own_context = context;
    own_context.host_functions = host.get();
    return RunWithLimits(/*budget=*/0, [&] { return conversion(own_context); });
  };
  Task<Status> task = RunUntilCancelled(loop, RunLongWork(loop, std::move(work)), cancellation);
  co_return co_await task;
}

}  // namespace kintsugi::coordinator
