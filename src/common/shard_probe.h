#pragma once

#include "common/function.h"
#include "common/ids.h"
#include "common/probe.h"

// KINTSUGI_PROBE for an event of one shard, which a test's observer needs to know.
#define KINTSUGI_SHARD_PROBE(name, shard_id) \
  ::kintsugi::HitShardProbe(::kintsugi::probe_instance<name>, shard_id)

namespace kintsugi {

// Null except in single-threaded tests.
inline Function<void(const Probe&, ShardId)> shard_probe_observer;

inline void HitShardProbe(Probe& probe, ShardId shard_id) {
  probe.Hit();
  if (shard_probe_observer) shard_probe_observer(probe, shard_id);
}

}  // namespace kintsugi
