#pragma once

#include <absl/container/inlined_vector.h>

#include <string>

#include "types/functions.h"

// The SQLite text of a call names one of a few dispatchers, so that a connection registers a dozen
// functions and not a thousand. A constant argument, the descriptor, selects the function:
//
//   kintsugi_call(argument..., descriptor)              immutable and stable scalar functions
//   kintsugi_volatile(argument..., descriptor)          volatile ones
//   kintsugi_chain(first, {descriptor, operand}...)     a left fold of binary functions
//   kintsugi_aggregate(argument..., key..., descriptor)
//   kintsugi_window(argument..., descriptor)            an aggregate over a window frame
//   kintsugi_set(descriptor, argument...)               set-returning functions
//
// The descriptor is the function's id, as an integer, or text that adds items to it:
//
//   id {" t" argument type} [" d"] {" k" 4 * key type + 2 * is_descending + are_nulls_first}
//
// where "d" is DISTINCT and each "k" is an ORDER BY key. This text is stored in schemas and logs.
namespace kintsugi::types {

inline constexpr const char* kCallDispatcher = "kintsugi_call";
inline constexpr const char* kVolatileDispatcher = "kintsugi_volatile";
inline constexpr const char* kChainDispatcher = "kintsugi_chain";
inline constexpr const char* kAggregateDispatcher = "kintsugi_aggregate";
inline constexpr const char* kWindowDispatcher = "kintsugi_window";
inline constexpr const char* kSetDispatcher = "kintsugi_set";

struct Descriptor {
  struct Key {
    Oid type;
    bool is_descending;
    bool are_nulls_first;
  };

  // Throws XX000 unless `value` describes a function of `kind`.
  static Descriptor Parse(ValueView value, FunctionKind kind);
  // Returns a SQLite literal.
  std::string Render() const;
  // Throws XX000 unless the function takes `argument_count` arguments.
  void CheckArgumentCount(size_t argument_count) const;

  const Function* function = nullptr;
  absl::InlinedVector<Oid, 4> types;
  bool is_distinct = false;
  std::vector<Key> keys;
};

}  // namespace kintsugi::types
