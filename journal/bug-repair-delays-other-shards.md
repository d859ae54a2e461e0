# H42: repair and long work delay other shards (open)

**Found by** the project's own benchmarks. The goal is that other shards see no added delay during a repair.

**How it showed.** [Performance](../docs/performance.md) has the runs, from commit c918d56. None had a wrong answer or a lost write.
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
workers of the first row kept [1.6 of their 2 cores](resource-scheduler.md) busy.

The cause of the second row is not established. Its slowest requests, 388 to 528 ms, fit a
[fallback to `failure_timeout_ms`](failure-detection.md#open-at-c918d56), because nodes that share an overloaded machine withhold their
findings about each other. No logs were kept, so that is a guess.

**Status.** No fix has been attempted in 0.5.0, and these figures have not been measured again.

**Why it has no test.** It is only a timing, and needs idle cores or separate machines. On a machine that runs other tests, noise would
decide the outcome. The commands in [Performance](../docs/performance.md) measure it.
