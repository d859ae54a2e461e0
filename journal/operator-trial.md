# A trial as a new operator

The procedures had only run as process tests on one machine, whose nodes get their configuration from
`kintsugi cluster`. A model that had not read the source followed the docs with the Debian package.

## Setting

- **Package:** a minimal Debian 12 tree booted with systemd 252 in a container. `apt install`, both units,
  upgrade and purge. `kintsugi demo` passed there as an ordinary user, and `make demo` passed in a clone of
  a `file://` URL.
- **Cluster:** 13 one-core VMs with the package: 3 coordinators, 6 workers in 3 racks, 2 spare workers, a
  spare coordinator and a client. They have no systemd, so the units' `ExecStart` lines ran as the user
  `kintsugi`. Load was `kintsugi bench --rate 2000` on 100,000 parcels in 48 shards of 3.4 MB. Faults were
  signals. There was one run for each column.

| step | 4086987 | 78884ce |
|---|---|---|
| lose a rack, add two workers, rebalance, use the repair controls, drain and remove a worker, restart each worker | killed rack; 0 of 429,172 requests failed | paused rack; 0 of 205,723 |
| placements on six workers after `rebalance()` | 16-17 | 16-17 |
| leaders on them | 0-13, for 5 s more | 8-9 at the next query |
| placements copied in full after a worker's restart | about 80 of 98 | 0 of 98 |
| replace a coordinator at a new address, restart nodes | **1,032 of 229,982 failed, after up to 33 s** | 0 of 109,386; at most 131 ms |
| wrong answers, lost writes | 0 | 0 |

A third run, of db558dc on new VMs, repeated the second's steps: 0 of 316,445 requests failed, no answer
was wrong, no write was lost, and the balance and the catch-up were the same. The replacement became the
primary only after the workers' restarts.

In that run, three of five worker restarts were followed by requests of 620-804 ms, as leadership returned to the
restarted worker. In the second run no restart caused one over 150 ms.

A target's lag was counted in entries, so one that had yet to replay a few bulk-load entries was activated, and soon led.
It must now first replay all that was committed when its catch-up began. With the restarted worker on half a core, 96 shards
and 200,000 parcels, the slowest request of three restarts fell from 245 / 41 / 118 ms to 93 / 37 / 44 ms, and the catch-up took
up to a second longer. The trial was not repeated on separate machines.

## What was wrong

1. **The documented replacement of a coordinator caused an outage.** The docs said to restart all nodes
   with the new address. The primary's restart handed its role to the replacement, which no worker could
   reach yet, so no handover or failover could commit. Options: document the order "workers first", which
   leaves the outage to any election meanwhile; forbid the replacement to lead, which costs a third of the
   availability; or redirect. Now a coordinator's "not the primary" reply names the primary and the address
   of its last session. A worker tries that once for each such reply, and keeps its configured addresses,
   so a stale redirect costs one attempt. No restart is needed. The new test fails on 4086987.
2. **A copied `worker.toml` evicted the healthy worker of that name,** and its 12 placements became
   inactive. The primary now refuses a new address for a name that is up and was heard in this term.
   `is_up` alone would refuse a moved worker after a restart of the whole cluster.
3. **A node that reached no coordinator logged nothing,** and one with a wrong secret logged every
   attempt. Both now warn, and identical warnings are dropped for 10 s.
4. **`systemctl enable --now` succeeded with an invalid file.** The units now run `--check-config` first.
   Errors from `data_directory` and the listen addresses did not name their key, and a worker accepted the
   packaged `127.0.0.1` beside coordinators on other machines.
5. **Leaders evened out 5 s after a rebalance:** its end changes no shard, so the balancer went idle.
6. **A restarted worker fell back to its last checkpoint,** which was older than the log of a leader that
   had itself just been copied. 3c70ec1 had fixed that independently. Two attempts to reproduce it on one
   machine failed before the list of each shard's repairs showed the condition.
7. **A new worker under an old coordinator served no load, and reported no mismatch.** The wire version
   and the package's minor version rose, so that they refuse each other. The old data opened.
8. `kintsugi status` refused the multi-host URL of `docs/clients.md`, and showed a paused drain as
   "none running". The docs had no port list, no order of steps and no scrape configuration.

## What needed no change

- `promtool` accepts the metrics of both roles. On synthetic series all six alert rules fire, and only two
  while repair progresses. No Prometheus server was run.
- A worker on a full file system exits with `53100`, refuses to start while it is full, and rejoins
  afterwards. No write was lost.
- Of 26 spellings of a configuration file, 20 load and 6 are refused with the line or key. Of 68 of a CSV
  file, none was misread: a space after a separator stays in the value, and each refusal names its line.

## A second trial, of 0.4.0

A model that had read only the README and the docs installed the package of 0940402 with `apt`. Six one-core VMs in three racks each ran a worker, and
three of them a coordinator too. The units' `ExecStart` lines ran as the user `kintsugi`, without systemd and without real-time priority.
Another VM ran `kintsugi bench --rate 1000 --server-timeout-ms 1000` for 330 s on 200,000 parcels in 24 shards, with reference writes and
schema changes. There was one run. Of 330,226 requests one failed; no answer was wrong, no write was lost, and all placements matched.

| step | result | requests over 100 ms |
|---|---|---|
| Destroy the two machines of the primary's rack | Two copies of 16 shards again after about 4 s. One write on the dead coordinator had an unknown outcome. | 113, of up to 1,045 ms, which is the client's timeout |
| Remove its workers and its coordinator; add two workers and a coordinator in a new rack; rebalance | The vote went from a worker to the new coordinator. The rebalance took 2 s, and left 8-9 placements and 4-5 leaders on each worker. | 0 |
| Restart six workers and three coordinators, 6 s apart | Most took 1.2 to 1.6 s. One worker's restart began while the previous one still had a shard to catch up. | 96, of up to 181 ms |

The other 202 slow requests, of up to 215 ms, came outside these steps, most while files were being copied to the VMs.

On a local cluster, backup, restore, expiry and query control worked as written. A restore onto two workers, to just before a mistaken
`DELETE`, had the earlier totals, and its 602 rows were copied back. Two shards whose two disks were deleted came back with all rows.
Expiry deleted exactly the 17,500 old rows. Eleven wrong calls each got an error that named the cause.

Earlier trials had killed processes, whose machines refuse connections at once. A destroyed machine is silent, and that showed the first two of these:

1. **The documented `psql` URL hung** if its first host was dead, for over 40 s. It needs `connect_timeout`, which `kintsugi status` and
   `kintsugi bench` refused. They now accept it, and the docs use one URL for all three.
2. **`kintsugi bench` waited over two minutes before its verification,** on a connection to the dead coordinator. Its reference writes
   and schema changes use the same client with a timeout of 10 s, which probably explains their p99 of 16.7 s and 10.1 s. That client now gives a new
   connection 2 s while other URLs remain, and the verification starts on a new connection.
3. **A coordinator's rack was easy to omit and hard to see.** Neither the example nor the packaged file had the key, and
   `kintsugi status` left the column empty for coordinators.
4. The docs did not explain the one shard of an empty cluster, or why the primary's `kintsugi_expired_rows_total` stayed 0 while other
   coordinators deleted rows. The steps for a lost rack omitted its coordinator.
