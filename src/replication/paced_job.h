#pragma once

#include "replication/host.h"

namespace kintsugi::replication {

// EventLoop::RunLongJob() for a job that reads shard files. After each few milliseconds or read
// from the disk, it waits until the worker's ResourceScheduler admits more of `work_class`.
void RunPacedJob(Host& host, WorkClass work_class, uint64_t group_id, Callback work, Callback done);

}  // namespace kintsugi::replication
