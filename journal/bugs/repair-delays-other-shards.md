# H42: repair and long work delay other shards (open)

**Found by** the project's own benchmarks. The goal is that other shards see no added delay during a repair.

**How it showed.** [The measurements](../measurements-0.4.md) have the runs, from commit c918d56. None had a wrong answer or a lost write.
*Disruption* is the number of requests that failed or took over 100 ms, in seconds of traffic.

| case | measured | for comparison |
|---|---|---|
| Twelve workers, one rack of six is cut off: p99 of unaffected shards' reads | 56 / 60 / 51 ms | 42 / 47 / 44 ms before the fault |
| One machine, 200 MB shards, a silent rack: disruption | 1.7 / 2.2 / 2.3 s | 1.3 / 0.6 / 0.9 s with 0.3.0 |
| The same with 37 MB shards | 0 / 0 / 0 s | |

An audit of 0.4.0 also reported these disruptions on one machine at 65% of saturation: 0.8 s beside a costly function, 2.1 s with
a slow worker, 3.6 s beside an index build, and 3 to 10 s with reports and a rack loss. The journal has no record of those runs,
and we did not repeat them. The changelog of 0.4.0, which says that such work no longer delays other sessions, overstates it.

**What is known.** Repair takes no lock that other shards wait for, but it shares their processors, disks and network. The surviving
workers of the first row kept [1.6 of their 2 cores](../resource-scheduler.md) busy.

The cause of the second row is not established. Its slowest requests, 388 to 528 ms, fit a
[fallback to `failure_timeout_ms`](../failure-detection.md#open-at-c918d56), because nodes that share an overloaded machine withhold their
findings about each other. No logs were kept, so that is a guess.

**Attempt.** The rule exists as guessed. With six workers and 30 or 100 busy processes on one core, a paused rack was never suspected within 2 s, in five runs.
With `SILENCE` exempt from it in `Monitor::MakeReport`, both its workers were in all five, and 10 s of inserts before each pause caused no false suspicion.
That one-line change is not in 0.5.0. It concerns only nodes that share a machine, where a heartbeat thread without real-time priority can wait 80 ms for a core, and a falsely
silent rack aborts open transactions at once. Five short runs do not exclude that, and there was no time for the whole suite. The figures above have not been measured again.

Reading the repair planner and scheduler showed no wrong rule behind the first row.

**Since 0.5.0.** [Only `STALL` is withheld](../deactivation-by-cost.md), and `test_a_silent_rack_on_a_busy_machine_is_suspected` passes. The first row is only
a timing, and needs separate machines; the commands in [Performance](../../docs/performance.md) measure it.
