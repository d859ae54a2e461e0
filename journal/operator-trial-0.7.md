# An operator's trial of 0.7

The tester is a model. It had the Debian packages of 0.6.0 and 0.7.0 and the manual, and read no source or test.
All four steps succeeded. No acknowledged write was lost, and no checked answer was wrong. It found gaps in the manual, and one misleading error.

## Setup

Three coordinators and four workers in three racks ran on loopback addresses of one overloaded machine, with `node_tls`, `sql_require_tls`
and clients in `verify-full`. The packages were unpacked with `dpkg -x`, and a script ran the units' commands, so `apt`, the maintainer scripts and systemd are untested.
The nodes had `busy_poll_us = 0` and a cache of 64 MiB. Their certificates named IP addresses.

Six libpq clients sent about 120 requests/s in all, without retries: inserts, increments, reads of their last write, transfers between 20,000 accounts on 12 shards,
and sums of all balances. The loop was closed, so the times below are no benchmark. This is one run of 189 s, with under 3 MB of data.

## Results

| step | result |
|---|---|
| 1. Deploy 0.6.0 | It worked at the first attempt. `kintsugi init` took 1.3 s. |
| 2. Upgrade | `worker-2` got SIGKILL after three nodes were upgraded, and stayed down while the other three were. `finalize_upgrade` refused and named it, and succeeded after its return. 10 of 4,039 requests failed: 9 on connections of a restarting coordinator, and one transfer with `40001` at the kill. The slowest took 158 ms. Afterwards a 0.6.0 worker exited with `upgrade this node`. The way back before finalizing was not tried. |
| 3. Diagnose | A script chose one of 20,000 keys and one of three statements, and hid them. `kintsugi.shard_statistics` had the key, 6012, in its first row with a share of 0.56. `pg_stat_statements` had the statement, a self-join with a mean of 320 ms. Both matched the script's choice. `pg_stat_user_tables`, the size functions, `\dt+`, `\di+`, `\l+`, `EXPLAIN` and `EXPLAIN ANALYZE` worked, apart from find 2. The status page rendered in Chromium. |
| 4. Rotate | The change of the authority failed no request, once the clients trusted both (find 1). The secret's 21 restarts failed 30 requests, all on connections of a restarting coordinator. The slowest request took 408 ms. Afterwards a worker with the old secret, or with a certificate of the old authority, was refused. A node kept its previous files when given a mismatched key, or a certificate that its `tls_ca_file` rejects. |

Of 22,582 requests, 40 failed. All 11,265 acknowledged inserts and transfers were present at the end, and none of the 23 failed ones.
Every balance matched the recorded transfers, each counter matched its acknowledged increments, and `verify_placements()` found no difference.

## Finds

1. **The change of the authority omits the clients** (`operations.md`, "Renew certificates"). Followed literally, it refuses every new connection with the
   `PGSSLMODE=verify-full PGSSLROOTCERT=ca.crt` of `deployment.md`, also that of `kintsugi status`:

   ```
   $ PGSSLROOTCERT=ca.crt psql "$URL" -c 'select 1'
   psql: error: connection to server at "127.77.0.1", port 27540 failed: SSL error: certificate verify failed
   ```

   It connects with both authorities in that file. The first step should also append the new one to each client's `sslrootcert`.
2. **A size function in `FROM` cannot take a column**, although `query-control.md` says to call them "in the outermost select list or in `FROM`". The error names constructs that the statement lacks:

   ```
   SELECT sum(s) FROM pg_stat_user_tables, pg_total_relation_size(relid) s;
   ERROR:  nextval or an administrative function in a correlated subquery is not supported
   SELECT sum(pg_total_relation_size(relid)) FROM pg_stat_user_tables;
   ERROR:  pg_total_relation_size in a conditional expression, or outside FROM and the select list, is not supported
   ```

   The second call is in the outermost select list, inside an aggregate. This works, and the manual does not show it:
   `SELECT sum(s) FROM (SELECT pg_total_relation_size(relid) s FROM pg_stat_user_tables) t`.
3. **"If a node does not join" lacks TLS** (`deployment.md`). A worker with a certificate of another authority logs `coordinator is unreachable`, with
   `reason="08006: TLS failed: error:0A000418:SSL routines::tlsv1 alert unknown ca"`. The table's causes for that message are a stopped coordinator, a closed port and a loopback address.
4. **The query under "Find slow statements" sorts by total time** (`query-control.md`). It ranked the planted statement seventh of ten, behind `COMMIT` and statements with means of 1 to 11 ms.
   At 320 ms it was not logged either. The section could mention `ORDER BY mean_exec_time`.
5. **`operations.md` does not link to `upgrades.md`**, in its table of other procedures or elsewhere. So neither upgrades nor the replacement of `cluster_secret` can be found from it.
6. **The packaged manual has 35 links to files that are not at those paths**, such as `../journal/bugs/README.md` in `known-issues.md`, and `../packaging/haproxy.cfg` in `failure-detection.md`.
   The package has the latter as `../haproxy.cfg`.
