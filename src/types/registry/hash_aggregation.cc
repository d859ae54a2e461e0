#include "types/registry/hash_aggregation.h"

#include <absl/container/flat_hash_map.h>
#include <fmt/format.h>

#include <algorithm>

#include "types/registry/descriptor.h"
#include "types/registry/dispatchers.h"
#include "types/registry/registry.h"
#include "types/row.h"
#include "types/sqlite_functions.h"

namespace kintsugi::types {
namespace {

// kintsugi_hash_row(table number, key count, key..., {descriptor, argument}...)
constexpr const char* kHashRowFunction = "kintsugi_hash_row";
constexpr size_t kFirstKeyIndex = 2;
// kintsugi_take_groups(table number)
constexpr const char* kTakeGroupsFunction = "kintsugi_take_groups";

// Auxiliary data with a negative index belongs to the statement: see types/written_rows.cc.
constexpr int kFirstTableIndex = -22000;

constexpr size_t kMaxTableSizeBytes = 2 << 20;
// Estimates, without the bytes of the key.
constexpr size_t kGroupSizeBytes = 64;
constexpr size_t kAccumulatorSizeBytes = 96;
constexpr size_t kExtremeSizeBytes = 768;

bool IsExtreme(const Function& function) {
  return function.name == "min" || function.name == "max";
}

class GroupTable {
 public:
  using Arguments = std::span<sqlite3_value*>;

  // `aggregates` alternates between descriptors and arguments.
  GroupTable(size_t key_count, Arguments aggregates) : key_count_(key_count) {
    for (size_t index = 0; index + 1 < aggregates.size(); index += 2) {
      const Descriptor& descriptor = descriptors_.emplace_back(
          Descriptor::Parse(GetValue(aggregates[index]), FunctionKind::kAggregate));
      const Implementation& implementation = *descriptor.function->implementation;
      group_size_bytes_ += sizeof(State);
      if (!implementation.create_accumulator) continue;
      descriptor.CheckArgumentCount(1);
      group_size_bytes_ +=
          implementation.removes_by_position ? kExtremeSizeBytes : kAccumulatorSizeBytes;
    }
  }

  // Returns false if the row's group is new and does not fit, and so for all its later rows too.
  bool AddRow(Arguments row, EvaluationContext* context) {
    key_.clear();
    for (sqlite3_value* value : row.first(key_count_)) AppendValue(GetValue(value), &key_);
    auto group = first_state_indexes_.find(key_);
    if (group == first_state_indexes_.end()) {
      if (size_bytes_ + group_size_bytes_ + key_.size() > kMaxTableSizeBytes) return false;
      size_bytes_ += group_size_bytes_ + key_.size();
      // An allocation must not throw inside the hash map, whose size is bounded anyway.
      const ThrowingAllocationScope scope(/*may_throw=*/false);
      group = first_state_indexes_.emplace(key_, states_.size()).first;
      states_.resize(states_.size() + descriptors_.size());
    }
    for (size_t index = 0; index < descriptors_.size(); ++index) {
      const ValueView argument = GetValue(row[key_count_ + 2 * index + 1]);
      if (argument.is_null()) continue;
      states_[group->second + index].AddValue(descriptors_[index], argument, context);
    }
    return true;
  }

  // Returns the form of RenderPackRows().
  std::string PackGroups() const {
    std::vector<std::pair<std::string_view, size_t>> groups(first_state_indexes_.begin(),
                                                            first_state_indexes_.end());
    std::ranges::sort(groups, IsKeyLess, &std::pair<std::string_view, size_t>::first);
    std::string packed;
    AppendValue(ValueView::Integer(static_cast<int64_t>(key_count_ + descriptors_.size())),
                &packed);
    for (const auto& [key, first_state_index] : groups) {
      packed += key;
      for (size_t index = 0; index < descriptors_.size(); ++index) {
        AppendValue(states_[first_state_index + index].GetResult(descriptors_[index]), &packed);
      }
    }
    return packed;
  }

 private:
  // Of one aggregate in one group. Only count has no accumulator.
  struct State {
    void AddValue(const Descriptor& descriptor, ValueView value, EvaluationContext* context) {
      const auto& create_accumulator = descriptor.function->implementation->create_accumulator;
      if (value_count++ == 0 && create_accumulator) accumulator = create_accumulator();
      if (accumulator == nullptr) return;
      CheckArgumentWork({&value, 1});
      accumulator->Add({{&value, 1}, {descriptor.types.data(), descriptor.types.size()}, context});
    }
    Value GetResult(const Descriptor& descriptor) const {
      if (accumulator != nullptr) return accumulator->Finish();
      return descriptor.function->implementation->create_accumulator ? Value()
                                                                     : Value::Integer(value_count);
    }

    int64_t value_count = 0;
    std::unique_ptr<Accumulator> accumulator;
  };

  static bool IsKeyLess(std::string_view left_key, std::string_view right_key) {
    RowReader left_reader(left_key);
    RowReader right_reader(right_key);
    for (ValueView left, right; left_reader.ReadValue(&left) && right_reader.ReadValue(&right);) {
      if (const int order = CompareValues(oid::kBytea, left, right)) return order < 0;
    }
    return false;
  }

  const size_t key_count_;
  std::vector<Descriptor> descriptors_;
  size_t group_size_bytes_ = kGroupSizeBytes;
  size_t size_bytes_ = 0;
  absl::flat_hash_map<std::string, size_t> first_state_indexes_;  // By the encoded key.
  std::vector<State> states_;
  std::string key_;  // Of the current row.
};

int GetTableIndex(sqlite3_value* table_number) {
  return kFirstTableIndex - sqlite3_value_int(table_number);
}

GroupTable* FindTable(sqlite3_context* call, int table_index) {
  return static_cast<GroupTable*>(sqlite3_get_auxdata(call, table_index));
}

void HashRow(sqlite3_context* call, int count, sqlite3_value** values) {
  RunCallback(call, [&](EvaluationContext* context) {
    const int table_index = GetTableIndex(values[0]);
    const GroupTable::Arguments row = std::span(values, count).subspan(kFirstKeyIndex);
    GroupTable* table = FindTable(call, table_index);
    if (table == nullptr) {
      const size_t key_count = sqlite3_value_int(values[1]);
      sqlite3_set_auxdata(call, table_index, new GroupTable(key_count, row.subspan(key_count)),
                          [](void* owned) { delete static_cast<GroupTable*>(owned); });
      table = FindTable(call, table_index);
      if (table == nullptr) return sqlite3_result_error_nomem(call);
    }
    sqlite3_result_int(call, table->AddRow(row, context) ? 0 : 1);
  });
}

void TakeGroups(sqlite3_context* call, int /*count*/, sqlite3_value** values) {
  RunCallback(call, [&](EvaluationContext* /*context*/) {
    const int table_index = GetTableIndex(values[0]);
    const GroupTable* table = FindTable(call, table_index);
    if (table == nullptr) return;
    SetResult(call, ValueView::Blob(table->PackGroups()));
    sqlite3_set_auxdata(call, table_index, nullptr, nullptr);
  });
}

}  // namespace

bool IsHashableGroupKey(Oid type) {
  const TypeInfo* info = FindType(type);
  return info != nullptr && info->collation.empty() && info->storage_class != StorageClass::kReal;
}

bool IsHashableAggregate(const ResolvedCall& call) {
  const Function& function = *call.function;
  if (IsExtreme(function)) {
    const Oid type = call.argument_types[0];
    return type == oid::kNumeric || GetTypeInfo(type).storage_class <= StorageClass::kReal;
  }
  const Implementation& implementation = *function.implementation;
  const bool has_small_state =
      implementation.partial != nullptr || function.name.ends_with("_partial");
  return function.name == "count" || (has_small_state && implementation.create_accumulator &&
                                      function.is_strict && call.argument_types.size() == 1);
}

std::string RenderHashFilter(size_t table_number, std::span<const std::string> keys,
                             std::span<const ResolvedCall> calls,
                             std::span<const std::string> arguments) {
  std::string sql = fmt::format("{}({}, {}, {}", kHashRowFunction, table_number, keys.size(),
                                fmt::join(keys, ", "));
  for (size_t index = 0; index < calls.size(); ++index) {
    const ResolvedCall& call = calls[index];
    Descriptor descriptor{IsExtreme(*call.function)
                              ? &Registry::Get().GetInternal("$" + call.function->name)
                              : call.function};
    const Implementation& implementation = *descriptor.function->implementation;
    if (implementation.needs_argument_types && implementation.create_accumulator) {
      descriptor.types.assign(call.argument_types.begin(), call.argument_types.end());
    }
    sql += fmt::format(", {}, {}", descriptor.Render(), arguments[index]);
  }
  return sql + ")";
}

std::string RenderHashedGroups(size_t table_number) {
  return RenderUnpackRows(fmt::format("{}({})", kTakeGroupsFunction, table_number));
}

int InstallHashAggregation(sqlite3* connection, EvaluationContext* context) {
  const auto install = [&](const char* name, int argument_count, auto function) {
    return sqlite3_create_function(connection, name, argument_count, SQLITE_UTF8 | SQLITE_INNOCUOUS,
                                   context, function, nullptr, nullptr);
  };
  const int code = install(kHashRowFunction, -1, HashRow);
  return code != SQLITE_OK ? code : install(kTakeGroupsFunction, 1, TakeGroups);
}

}  // namespace kintsugi::types
