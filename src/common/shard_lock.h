#pragma once

#include <cstdint>

// The locks that transactions hold on a shard: see src/shard/README.md. A PREPARE entry stores
// them, so the numbers of the modes never change.
namespace kintsugi {

using LockModes = uint32_t;  // A set of the modes below, and of their intentions.

namespace lock_mode {

// On one value of a unique key. The first four are PostgreSQL's row lock modes.
inline constexpr LockModes kKeyShare = 1 << 0;
inline constexpr LockModes kShare = 1 << 1;
inline constexpr LockModes kNoKeyUpdate = 1 << 2;
inline constexpr LockModes kUpdate = 1 << 3;
inline constexpr LockModes kWrite = 1 << 4;        // A row with this value has changed.
inline constexpr LockModes kRemove = 1 << 5;       // A row has lost this value.
inline constexpr LockModes kDereference = 1 << 6;  // A row has stopped referencing this value.
// On a distribution key or the shard.
inline constexpr LockModes kAccess = 1 << 7;     // The holder locks its rows there one by one.
inline constexpr LockModes kExclusive = 1 << 8;  // The holder needs no other lock there.
// These wait for kWrite and for kRemove, and block nobody.
inline constexpr LockModes kAwaitWrite = 1 << 9;
inline constexpr LockModes kAwaitRemove = 1 << 10;
// On any resource: the holder has read all rows there, or found that there is none.
inline constexpr LockModes kRead = 1 << 11;
// On a value that a deferred foreign key references. It only keeps the value from being removed,
// and the holder adds kKeyShare when the constraint is due.
inline constexpr LockModes kDeferredReference = 1 << 12;

}  // namespace lock_mode

// Returns what the holder of `modes` must hold on each enclosing resource.
constexpr LockModes GetIntention(LockModes modes) { return modes << 16; }

// Returns the held modes for which a request for `modes` waits.
LockModes GetConflictingModes(LockModes modes);

struct ShardLock {
  uint64_t tag = 0;  // A hash of the resource. A collision only adds a conflict.
  LockModes modes = 0;
};

}  // namespace kintsugi
