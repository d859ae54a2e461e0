// Overload resolution, by the rules in the "Type Conversion" chapter of PostgreSQL's manual.

#include <algorithm>

#include "types/overloads.h"
#include "types/postgres_names.h"
#include "types/registry/registry.h"
#include "types/user_types.h"

namespace kintsugi::types {
namespace {

using Candidates = std::vector<const Function*>;
using Types = std::span<const Oid>;

Oid GetParameter(const Function& function, size_t index) {
  return function.parameter_types[std::min(index, function.parameter_types.size() - 1)];
}

bool CanCoerceImplicitly(Oid source, Oid target) {
  return CanCoerce(source, target, CoercionContext::kImplicit);
}

// What the two families of polymorphic parameters stand for; kUnknown if no argument tells.
struct Bindings {
  Oid element = oid::kUnknown;
  Oid compatible = oid::kUnknown;
};

// Returns nullopt if `function` does not accept the arguments.
std::optional<Bindings> BindArguments(const Function& function, Types arguments) {
  const size_t parameter_count = function.parameter_types.size();
  if (function.is_variadic ? arguments.size() < parameter_count
                           : arguments.size() != parameter_count) {
    return std::nullopt;
  }
  Bindings bindings;
  std::vector<Oid> compatible_types;
  for (size_t i = 0; i < arguments.size(); ++i) {
    const Oid parameter = GetParameter(function, i);
    Oid argument = arguments[i];
    if (argument == oid::kUnknown || parameter == oid::kAny) continue;
    if (!IsPolymorphic(parameter)) {
      if (!CanCoerceImplicitly(argument, parameter)) return std::nullopt;
      continue;
    }
    const Oid element = GetElementType(argument);
    if (parameter == oid::kAnyNonArray && element != oid::kInvalid) return std::nullopt;
    if (parameter == oid::kAnyArray || parameter == oid::kAnyCompatibleArray) argument = element;
    if (argument == oid::kInvalid) return std::nullopt;
    if (parameter == oid::kAnyCompatible || parameter == oid::kAnyCompatibleArray) {
      compatible_types.push_back(argument);
    } else if (const Oid previous = std::exchange(bindings.element, argument);
               previous != oid::kUnknown && previous != argument) {
      return std::nullopt;
    }
  }
  if (std::ranges::count(function.parameter_types, oid::kAnyEnum) != 0 && !IsEnum(bindings.element))
    return std::nullopt;
  if (!compatible_types.empty()) {
    const Result<Oid> common = SelectCommonType(compatible_types, "");
    if (!common.ok()) return std::nullopt;
    bindings.compatible = *common;
  }
  return bindings;
}

// Keeps the candidates with the most positions at which `matches(argument, parameter)` holds.
template <typename Predicate>
void KeepBestMatches(Types arguments, Predicate matches, Candidates* candidates) {
  const auto count_matches = [&](const Function* function) {
    int count = 0;
    for (size_t i = 0; i < arguments.size(); ++i) {
      if (matches(arguments[i], GetParameter(*function, i))) ++count;
    }
    return count;
  };
  int best_count = 0;
  for (const Function* function : *candidates) {
    best_count = std::max(best_count, count_matches(function));
  }
  std::erase_if(*candidates,
                [&](const Function* function) { return count_matches(function) < best_count; });
}

// At each unknown argument, prefers the string category and then preferred types.
void SelectCategoriesOfUnknowns(Types arguments, Candidates* candidates) {
  Candidates kept = *candidates;
  for (size_t i = 0; i < arguments.size(); ++i) {
    if (arguments[i] != oid::kUnknown) continue;
    const auto get_type = [i](const Function* function) -> const TypeInfo& {
      return GetTypeInfo(GetParameter(*function, i));
    };
    Category category = get_type(candidates->front()).category;
    bool has_conflict = false;
    for (const Function* function : *candidates) {
      has_conflict = has_conflict || get_type(function).category != category;
      if (get_type(function).category == Category::kString) category = Category::kString;
    }
    if (has_conflict && category != Category::kString) return;
    const bool has_preferred = std::any_of(candidates->begin(), candidates->end(), [&](auto* f) {
      return get_type(f).category == category && get_type(f).is_preferred;
    });
    std::erase_if(kept, [&](const Function* function) {
      return get_type(function).category != category ||
             (has_preferred && !get_type(function).is_preferred);
    });
  }
  if (!kept.empty()) *candidates = std::move(kept);
}

// If all known arguments have one type, assumes that the unknown ones have it too.
std::optional<std::vector<Oid>> FillUnknowns(Types arguments) {
  Oid known = oid::kUnknown;
  for (Oid argument : arguments) {
    if (argument == oid::kUnknown) continue;
    if (known != oid::kUnknown && known != argument) return std::nullopt;
    known = argument;
  }
  return std::vector<Oid>(arguments.size(), known);
}

// Returns no candidate if none matches, and several if the call is ambiguous.
Candidates SelectCandidates(std::span<const Function* const> overloads, Types arguments) {
  const std::optional<std::vector<Oid>> filled = FillUnknowns(arguments);
  Candidates candidates;
  for (const Function* function : overloads) {
    const std::vector<Oid>& parameters = function->parameter_types;
    if (std::equal(parameters.begin(), parameters.end(), arguments.begin(), arguments.end()) ||
        (function->is_operator && parameters == filled)) {
      return {function};
    }
  }
  std::copy_if(overloads.begin(), overloads.end(), std::back_inserter(candidates),
               [&](const Function* function) { return BindArguments(*function, arguments); });
  KeepBestMatches(arguments, std::equal_to<>(), &candidates);
  KeepBestMatches(
      arguments,
      [](Oid argument, Oid parameter) {
        const TypeInfo& type = GetTypeInfo(parameter);
        return argument == parameter ||
               (type.is_preferred && type.category == GetTypeInfo(argument).category);
      },
      &candidates);
  if (candidates.size() > 1) SelectCategoriesOfUnknowns(arguments, &candidates);
  if (candidates.size() > 1 && filled) {
    Candidates matching = candidates;
    std::erase_if(matching,
                  [&](const Function* function) { return !BindArguments(*function, *filled); });
    if (matching.size() == 1) return matching;
  }
  return candidates;
}

Result<Oid> SubstituteType(Oid declared, Bindings bindings) {
  if (!IsPolymorphic(declared)) return declared;
  Oid type = bindings.element;
  if (declared == oid::kAnyCompatible || declared == oid::kAnyCompatibleArray) {
    type = bindings.compatible == oid::kUnknown ? oid::kText : bindings.compatible;
  }
  if (type == oid::kUnknown) {
    return MakeError(sqlstate::kDatatypeMismatch,
                     "could not determine polymorphic type because input has type unknown");
  }
  if (declared != oid::kAnyArray && declared != oid::kAnyCompatibleArray) return type;
  if (GetArrayType(type) == oid::kInvalid) {
    return MakeError(sqlstate::kFeatureNotSupported, "an array of {} is not supported",
                     FormatType(type));
  }
  return GetArrayType(type);
}

Result<ResolvedCall> Instantiate(const Function& function, Types arguments) {
  const Bindings bindings = BindArguments(function, arguments).value_or(Bindings());
  ResolvedCall call{.function = &function};
  for (size_t i = 0; i < arguments.size(); ++i) {
    const Oid parameter = GetParameter(function, i);
    if (parameter == oid::kAny) {
      call.argument_types.push_back(arguments[i] == oid::kUnknown ? oid::kText : arguments[i]);
    } else {
      ASSIGN_OR_RETURN(call.argument_types.emplace_back(), SubstituteType(parameter, bindings));
    }
  }
  ASSIGN_OR_RETURN(call.result_type, SubstituteType(function.result_type, bindings));
  const bool compares_arguments =
      !function.comparison.empty() || function.name == "greatest" || function.name == "least";
  if (compares_arguments && !IsComparable(call.argument_types[0])) {
    return MakeError(sqlstate::kUndefinedFunction,
                     "could not identify a comparison function for type {}",
                     FormatType(call.argument_types[0]));
  }
  return call;
}

bool IsImplemented(const Function& function) {
  const Implementation& implementation = *function.implementation;
  return implementation.evaluate || implementation.create_accumulator ||
         implementation.create_generator || !implementation.sqlite_name.empty();
}

std::string DescribeCall(std::string_view name, Types arguments, bool is_operator) {
  if (is_operator) {
    return fmt::format("{}{} {}", arguments.size() == 2 ? FormatType(arguments[0]) + " " : "", name,
                       FormatType(arguments.back()));
  }
  std::string list;
  for (Oid argument : arguments) list += (list.empty() ? "" : ", ") + FormatType(argument);
  return fmt::format("{}({})", name.substr(name.find('.') + 1), list);  // Without an extension.
}

Result<ResolvedCall> Resolve(std::string_view name, Types arguments, bool is_operator) {
  std::span<const Function* const> overloads = FindFunctions(name);
  if (!overloads.empty() && overloads[0]->is_operator != is_operator) overloads = {};
  const Candidates candidates = SelectCandidates(overloads, arguments);
  if (candidates.size() == 1 && IsImplemented(*candidates[0])) {
    return Instantiate(*candidates[0], arguments);
  }
  const std::string call = DescribeCall(name, arguments, is_operator);
  const std::string_view kind = is_operator ? "operator" : "function";
  if (candidates.size() == 1 || (overloads.empty() && IsPostgresFunction(name))) {
    return MakeError(sqlstate::kFeatureNotSupported, "{} {} is not supported", kind, call);
  }
  const bool is_ambiguous = !candidates.empty();
  const std::string_view problem = is_ambiguous ? "is not unique" : "does not exist";
  return Error{
      .sqlstate =
          std::string(is_ambiguous ? sqlstate::kAmbiguousFunction : sqlstate::kUndefinedFunction),
      .message = is_operator ? fmt::format("operator {}: {}", problem, call)
                             : fmt::format("function {} {}", call, problem),
      .hint =
          (is_ambiguous ? fmt::format("Could not choose a best candidate {}.", kind)
                        : fmt::format("No {} matches the given name and argument types.", kind)) +
          " You might need to add explicit type casts."};
}

}  // namespace

std::vector<const Function*> ListSupportedFunctions() {
  std::vector<const Function*> functions;
  for (const Entry& entry : Registry::Get().entries()) {
    const std::span<const Function* const> overloads = FindFunctions(entry.function.name);
    if (IsImplemented(entry.function) && std::ranges::count(overloads, &entry.function) > 0) {
      functions.push_back(&entry.function);
    }
  }
  return functions;
}

std::vector<const Function*> SelectOverloads(std::span<const Function* const> overloads,
                                             std::span<const Oid> argument_types) {
  return SelectCandidates(overloads, argument_types);
}

Result<ResolvedCall> ResolveFunction(std::string_view name, std::span<const Oid> argument_types) {
  return Resolve(name, argument_types, false);
}

Result<ResolvedCall> ResolveOperator(std::string_view symbol, std::span<const Oid> argument_types) {
  return Resolve(symbol, argument_types, true);
}

Result<Oid> SelectCommonType(std::span<const Oid> types, std::string_view construct) {
  Oid common = oid::kUnknown;
  for (Oid type : types) {
    if (type == oid::kUnknown || type == common) continue;
    const TypeInfo& current = GetTypeInfo(common);
    if (common != oid::kUnknown && current.category != GetTypeInfo(type).category) {
      return MakeError(sqlstate::kDatatypeMismatch, "{} types {} and {} cannot be matched",
                       construct, FormatType(common), FormatType(type));
    }
    if (common == oid::kUnknown || (!current.is_preferred && CanCoerceImplicitly(common, type) &&
                                    !CanCoerceImplicitly(type, common))) {
      common = type;
    }
  }
  if (common == oid::kUnknown) return oid::kText;
  for (Oid type : types) {
    if (!CanCoerceImplicitly(type, common)) {
      return MakeError(sqlstate::kCannotCoerce, "{} could not convert type {} to {}", construct,
                       FormatType(type), FormatType(common));
    }
  }
  return common;
}

std::optional<AggregateSplit> SplitAggregate(const ResolvedCall& call) {
  const Implementation& implementation = *call.function->implementation;
  if (implementation.partial == nullptr) return std::nullopt;
  const Oid declared = implementation.partial->result_type;
  const Oid state_type = IsPolymorphic(declared) ? call.result_type : declared;
  return AggregateSplit{{implementation.partial, call.argument_types, state_type},
                        {implementation.combine, {state_type}, call.result_type}};
}

}  // namespace kintsugi::types
