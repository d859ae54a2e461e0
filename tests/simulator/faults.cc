#include "simulator/faults.h"

#include <algorithm>

#include "common/log.h"
#include "simulator/allocation_fault.h"

namespace kintsugi::simulator {
namespace {

using Link = std::pair<std::string, std::string>;

Random& GetRandom(Cluster& cluster) { return cluster.scheduler().random(); }

Callback StopMachines(std::vector<Machine*> machines, bool is_power_loss) {
  for (Machine* machine : machines) {
    machine->HoldDown();
    machine->Crash(is_power_loss);
  }
  return [machines = std::move(machines)] {
    for (Machine* machine : machines) machine->ReleaseHold();
  };
}

Callback InjectCrash(Cluster&, Machine& victim) { return StopMachines({&victim}, false); }

Callback InjectPowerLoss(Cluster&, Machine& victim) { return StopMachines({&victim}, true); }

Callback InjectShutdown(Cluster&, Machine& victim) {
  victim.HoldDown();
  victim.Shutdown();
  return [&victim] { victim.ReleaseHold(); };
}

// The node dies inside a blocking call, a few disk operations from now.
Callback InjectTornWrite(Cluster& cluster, Machine& victim) {
  if (victim.is_running()) {
    victim.file_system().CrashAfterChanges(
        GetRandom(cluster).DrawLogarithmic(1, 64) - 1,
        [&victim, is_power_loss = GetRandom(cluster).DrawPercent(70)] {
          LOG_INFO("process dies in a disk operation", "is_power_loss", is_power_loss);
          victim.Crash(is_power_loss);
        });
  }
  return [&victim] {
    if (victim.is_running()) victim.file_system().CrashAfterChanges(-1, nullptr);
  };
}

Callback InjectRackLoss(Cluster& cluster, Machine& victim) {
  std::vector<Machine*> machines;
  for (Machine* machine : cluster.machines()) {
    if (machine->config().rack == victim.config().rack) machines.push_back(machine);
  }
  return StopMachines(std::move(machines), GetRandom(cluster).DrawPercent(50));
}

// Every machine of the victim's role, or of the whole cluster, restarts at its own time.
Callback InjectTotalPowerLoss(Cluster& cluster, Machine& victim) {
  const bool spares_other_role = GetRandom(cluster).DrawPercent(50);
  std::vector<Callback> restarts;
  for (Machine* machine : cluster.machines()) {
    if (spares_other_role && machine->is_coordinator() != victim.is_coordinator()) continue;
    restarts.push_back(StopMachines({machine}, true));
  }
  return [&cluster, restarts = std::move(restarts)]() mutable {
    for (Callback& restart : restarts) {
      cluster.scheduler().Schedule(GetRandom(cluster).DrawLogarithmic(1000, 2'000'000),
                                   std::move(restart));
    }
  };
}

template <int Machine::Conditions::*Count>
Callback InjectCondition(Cluster&, Machine& victim) {
  victim.AdjustCondition(Count, 1);
  return [&victim] { victim.AdjustCondition(Count, -1); };
}

Callback CutLinks(Cluster& cluster, std::vector<Link> links) {
  for (const auto& [from, to] : links) {
    LOG_INFO("link cut", "from", from, "to", to);
    cluster.network().CutLink(from, to);
  }
  return [&cluster, links = std::move(links)] {
    for (const auto& [from, to] : links) cluster.network().HealLink(from, to);
  };
}

// Separates the victim, and perhaps other machines with it, from the rest. Clients reach all.
Callback InjectPartition(Cluster& cluster, Machine& victim) {
  const int companion_percent = GetRandom(cluster).DrawElement<int>({0, 0, 30});
  std::vector<Machine*> sides[2];
  for (Machine* machine : cluster.machines()) {
    sides[machine == &victim || GetRandom(cluster).DrawPercent(companion_percent)].push_back(
        machine);
  }
  std::vector<Link> links;
  for (const Machine* first : sides[0]) {
    for (const Machine* second : sides[1]) {
      links.emplace_back(first->name(), second->name());
      links.emplace_back(second->name(), first->name());
    }
  }
  return CutLinks(cluster, std::move(links));
}

// Cuts the victim's links to about half of the other machines, or to all.
Callback InjectCut(Cluster& cluster, Machine& victim, bool cuts_output, bool cuts_input) {
  const int percent =
      cuts_output && cuts_input ? 60 : GetRandom(cluster).DrawElement<int>({60, 100});
  std::vector<Link> links;
  for (const Machine* other : cluster.machines()) {
    if (other == &victim || !GetRandom(cluster).DrawPercent(percent)) continue;
    if (cuts_output) links.emplace_back(victim.name(), other->name());
    if (cuts_input) links.emplace_back(other->name(), victim.name());
  }
  return CutLinks(cluster, std::move(links));
}

Callback InjectPartialPartition(Cluster& cluster, Machine& victim) {
  return InjectCut(cluster, victim, true, true);
}

Callback InjectOneWayPartition(Cluster& cluster, Machine& victim) {
  const bool cuts_output = GetRandom(cluster).DrawPercent(50);
  return InjectCut(cluster, victim, cuts_output, !cuts_output);
}

Callback InjectDelay(Cluster& cluster, Machine& victim) {
  cluster.network().SetExtraDelay(victim.name(),
                                  GetRandom(cluster).DrawLogarithmic(10'000, 800'000));
  return [&cluster, &victim] { cluster.network().SetExtraDelay(victim.name(), 0); };
}

Callback InjectPacketLoss(Cluster& cluster, Machine& victim) {
  cluster.network().SetLossPercent(victim.name(), 10);
  return [&cluster, &victim] { cluster.network().SetLossPercent(victim.name(), 0); };
}

Callback InjectConnectionReset(Cluster& cluster, Machine& victim) {
  cluster.network().ResetConnections(victim.name(), GetRandom(cluster).DrawElement<int>({30, 100}));
  return [] {};
}

Callback InjectClockJump(Cluster& cluster, Machine& victim) {
  const int64_t shift_us =
      GetRandom(cluster).DrawLogarithmic(1, 1'000'000) * kMicrosecondsPerSecond;
  const bool is_forward = GetRandom(cluster).DrawPercent(50);
  if (victim.is_running()) victim.process().ShiftWallClock(is_forward ? shift_us : -shift_us);
  return [] {};
}

Callback InjectOutOfMemory(Cluster& cluster, Machine& victim) {
  victim.has_had_allocation_fault = true;
  auto fault = std::make_unique<AllocationFault>(&cluster.scheduler(), victim.name());
  return [fault = std::move(fault)]() mutable { fault.reset(); };
}

Callback InjectBitFlip(Cluster& cluster, Machine& victim) {
  Random& random = GetRandom(cluster);
  std::vector<std::string> paths;
  for (const auto& [path, inode] : victim.disk().files()) {
    if (inode->content().find_first_not_of('\0') != std::string::npos) paths.push_back(path);
  }
  for (int count = random.DrawBetween(1, 3); count > 0 && !paths.empty(); --count) {
    const std::string& path = random.DrawElement(paths);
    Inode& inode = *victim.disk().FindFile(path);
    const uint64_t offset =
        random.DrawBetween(0, inode.content().find_last_not_of('\0') + 1) % inode.content().size();
    LOG_INFO("bit flipped", "path", path, "offset", offset);
    inode.FlipBit(offset * 8 + random.DrawBetween(0, 7));
    victim.has_flipped_bits = true;
  }
  // A restart empties the caches, and makes the node read its log.
  return random.DrawPercent(50) ? InjectCrash(cluster, victim) : Callback([] {});
}

Callback InjectEmptyDisk(Cluster& cluster, Machine& victim) {
  victim.ReplaceDisk(Disk());
  return StopMachines({&victim}, GetRandom(cluster).DrawPercent(50));
}

Callback InjectOldDisk(Cluster& cluster, Machine& victim) {
  victim.ReplaceDisk(victim.backup->CreateBackup(GetRandom(cluster)));
  return StopMachines({&victim}, GetRandom(cluster).DrawPercent(50));
}

}  // namespace

const std::vector<Fault>& GetFaults() {
  using Conditions = Machine::Conditions;
  static const std::vector<Fault> faults = {
      {"crash", 10, false, InjectCrash},
      {"power_loss", 8, false, InjectPowerLoss},
      {"torn_write", 6, false, InjectTornWrite},
      {"shutdown", 3, false, InjectShutdown},
      {"rack_loss", 3, false, InjectRackLoss},
      {"total_power_loss", 4, false, InjectTotalPowerLoss},
      {"pause", 8, false, InjectCondition<&Conditions::pause_count>},
      {"partition", 8, false, InjectPartition},
      {"partial_partition", 10, false, InjectPartialPartition},
      {"one_way_partition", 6, false, InjectOneWayPartition},
      {"delay", 5, false, InjectDelay},
      {"packet_loss", 4, false, InjectPacketLoss},
      {"connection_reset", 5, false, InjectConnectionReset},
      {"clock_jump", 2, false, InjectClockJump},
      {"slow_disk", 4, false, InjectCondition<&Conditions::slow_disk_count>},
      {"full_disk", 3, false, InjectCondition<&Conditions::full_disk_count>},
      {"io_error", 4, false, InjectCondition<&Conditions::failing_disk_count>},
      {"out_of_memory", 6, false, InjectOutOfMemory},
      {"bit_flip", 4, true, InjectBitFlip},
      {"old_disk", 5, true, InjectOldDisk},
      {"empty_disk", 5, true, InjectEmptyDisk},
  };
  return faults;
}

const Fault& FindFault(std::string_view name) {
  const auto fault = std::find_if(GetFaults().begin(), GetFaults().end(),
                                  [name](const Fault& other) { return other.name == name; });
  KINTSUGI_CHECK(fault != GetFaults().end());
  return *fault;
}

}  // namespace kintsugi::simulator
