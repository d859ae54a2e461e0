#include "types/registry/registry.h"

#include <xxhash.h>

#include <algorithm>

#include "types/values/text.h"

namespace kintsugi::types {

bool Call::HasNullArgument() const {
  return std::any_of(arguments.begin(), arguments.end(),
                     [](ValueView argument) { return argument.is_null(); });
}

bool IsPolymorphic(Oid type) {
  return GetTypeInfo(type).category == Category::kPseudo && type != oid::kVoid &&
         type != oid::kRecord;
}

const Registry& Registry::Get() {
  static const auto* const registry = new Registry;
  return *registry;
}

Entry& Registry::Declare(std::string_view name, Parameters parameters, Oid result_type,
                         FunctionKind kind) {
  return AddEntry(name, parameters, result_type, kind);
}

Entry& Registry::GetEntry(const Function& function) {
  return *std::find_if(entries_.begin(), entries_.end(),
                       [&](const Entry& entry) { return &entry.function == &function; });
}

Entry& Registry::AddVariant(std::string_view tag, const Function& original) {
  Entry& variant = AddEntry(fmt::format("${} {}", tag, original.name), original.parameter_types,
                            original.result_type, original.kind);
  variant.function = original;
  variant.function.implementation = &variant.implementation;
  return variant;
}

Implementation& Registry::AddCCollationVariant(const Function& original) {
  Entry& variant = AddVariant("c_collation", original);
  GetEntry(original).function.c_collation_variant = &variant.function;
  return variant.implementation;
}

Entry& Registry::AddRevision(std::string_view tag, const Function& function) {
  Entry& revision = AddVariant(tag, function);
  std::ranges::replace(by_name_[function.name], &function, &revision.function);
  return revision;
}

const Function& Registry::AddLocaleRevision(const Function& function) {
  Entry& revision = AddRevision("locale", function);
  const auto move_body = [](auto* first, auto* revised) {
    *revised = *first;
    if (!*first) return;
    *first = [revised](Call call) {
      call.character_rules = CharacterRules::kGeneralCategories;
      return (*revised)(call);
    };
  };
  Implementation& first = GetEntry(function).implementation;
  move_body(&first.evaluate, &revision.implementation.evaluate);
  move_body(&first.create_generator, &revision.implementation.create_generator);
  return revision.function;
}

Entry& Registry::AddEntry(std::string_view name, std::span<const Oid> parameters, Oid result_type,
                          FunctionKind kind) {
  Entry& entry = entries_.emplace_back();
  entry.function = {.name = std::string(name),
                    .is_operator = !IsAsciiLetter(name[0]) && name[0] != '$',
                    .kind = kind,
                    .parameter_types = {parameters.begin(), parameters.end()},
                    .result_type = result_type,
                    .implementation = &entry.implementation};
  const uint64_t name_hash = XXH3_64bits(name.data(), name.size());
  entry.implementation.id =
      XXH3_64bits_withSeed(parameters.data(), parameters.size() * sizeof(Oid), name_hash) >> 33;
  entry.implementation.needs_argument_types =
      std::any_of(parameters.begin(), parameters.end(), IsPolymorphic);
  KINTSUGI_CHECK(entries_.size() <= kIdSlotCount / 2);
  auto& slot = by_id_[FindIdSlot(entry.implementation.id)];
  if (slot.second != nullptr)
    FailCheck(fmt::format("function {} has a unique id", name), __FILE__, __LINE__);
  slot = {entry.implementation.id, &entry.function};
  by_name_[entry.function.name].push_back(&entry.function);
  return entry;
}

Entry& Registry::AddScalar(std::string_view name, Parameters parameters, Oid result_type,
                           ScalarFunction evaluate) {
  Entry& entry = Declare(name, parameters, result_type);
  return entry.Set(&entry.implementation.evaluate, std::move(evaluate));
}

Entry& Registry::AddAggregate(std::string_view name, Parameters parameters, Oid result_type,
                              AccumulatorFactory create_accumulator) {
  Entry& entry = Declare(name, parameters, result_type, FunctionKind::kAggregate);
  return entry.Set(&entry.implementation.create_accumulator, std::move(create_accumulator));
}

Entry& Registry::AddSetFunction(std::string_view name, Parameters parameters, Oid result_type,
                                SetFunction create_generator) {
  Entry& entry = Declare(name, parameters, result_type, FunctionKind::kSetReturning);
  return entry.Set(&entry.implementation.create_generator, std::move(create_generator));
}

void Registry::AddIdentityCast(Oid source, Oid target, CoercionContext context) {
  casts_[{source, target}] = {{context, Volatility::kImmutable, true}, nullptr};
}

std::span<const Function* const> Registry::FindOverloads(std::string_view name) const {
  const auto entry = by_name_.find(std::string(name));
  if (entry == by_name_.end()) return {};
  return entry->second;
}

const Function& Registry::GetOverload(std::string_view name,
                                      const std::vector<Oid>& parameters) const {
  const std::span<const Function* const> overloads = FindOverloads(name);
  const auto match = std::ranges::find(overloads, parameters, &Function::parameter_types);
  KINTSUGI_CHECK(match != overloads.end());
  return **match;
}

size_t Registry::FindIdSlot(int64_t id) const {
  size_t index = static_cast<uint64_t>(id) % kIdSlotCount;
  while (by_id_[index].first != id && by_id_[index].second != nullptr) {
    index = (index + 1) % kIdSlotCount;
  }
  return index;
}

const Function* Registry::FindById(int64_t id) const { return by_id_[FindIdSlot(id)].second; }

const Function& Registry::GetInternal(std::string_view name) const {
  const std::span<const Function* const> overloads = FindOverloads(name);
  KINTSUGI_CHECK(overloads.size() == 1);
  return *overloads[0];
}

const CastEntry* Registry::FindCast(Oid source, Oid target) const {
  const auto entry = casts_.find(std::pair(source, target));
  return entry == casts_.end() ? nullptr : &entry->second;
}

std::span<const Function* const> FindFunctions(std::string_view name) {
  if (name.starts_with('$')) return {};
  return Registry::Get().FindOverloads(name);
}

std::optional<Cast> FindDeclaredCast(Oid source, Oid target) {
  const CastEntry* entry = Registry::Get().FindCast(source, target);
  return entry == nullptr ? std::nullopt : std::optional(entry->cast);
}

Result<Value> EvaluateCall(const ResolvedCall& call, std::span<const ValueView> arguments,
                           EvaluationContext* context) {
  return CatchFailure([&] {
    return EvaluateScalar(*call.function, {arguments, call.argument_types, context});
  });
}

RowGenerator GenerateRows(std::vector<Value> values, size_t column_count) {
  return [values = std::move(values), column_count,
          offset = size_t{0}](std::vector<Value>* row) mutable {
    row->clear();
    while (row->size() < column_count && offset < values.size()) {
      row->push_back(std::move(values[offset++]));
    }
    return !row->empty();
  };
}

}  // namespace kintsugi::types
