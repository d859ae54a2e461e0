# Dumps, views and advisory locks

Stock `pg_dump` stopped at its first statement, `search_path = ''`. Rails stopped at `IntervalStyle`, and then at
`pg_try_advisory_lock`. There were no views. We logged the statements that `pg_dump` 15 sends to PostgreSQL for a test
schema, about 90 of them, and worked from that list. None of this is on the path of the parcel mix, so the choices
below were made for correctness, and no timings were taken.

## Distribution and expiry in a dump

A dump must load into PostgreSQL, and must still distribute the tables when it loads into Kintsugi. `pg_dump` prints only
what it finds in the catalogs, so the information has to ride on something that it copies. These options were
compared on paper, and only the last was built.

| carrier | problem |
|---|---|
| Table options (`reloptions`), where expiry used to be shown | PostgreSQL rejects unknown options. |
| `SECURITY LABEL` | PostgreSQL rejects a provider that is not loaded. |
| `COMMENT ON TABLE` | It takes the user's comment, migration tools compare comments, and `--no-comments` drops it. |
| A SQL comment in the result of `format_type` | Every client would see it, unless the server recognized `pg_dump` by its name. |
| A separate command that prints the distribution calls | Users would forget it, and all rows would load into the one plain shard. |
| Column options (`attoptions`) with a SQL comment | PostgreSQL stores a harmless `n_distinct=0`, which is the default. |

`pg_dump` copies column options verbatim, in the same archive entry as `CREATE TABLE`, so a table is distributed while it
is empty. A group that is not a default one is named by its id in the dump, and a restored group remembers that id. No
table name or other user text appears in the comment, so none can end it.

Expiry cannot start at that point. It would create its own index, which then collides with the dump's. It would also
delete parents before their foreign keys exist, so the cascade would be missed and adding the key would fail. The dump
therefore records how many foreign keys reference the table, and the expiry stays pending until they and the index exist.
Dropping an expiry's index used to be refused, which failed `pg_restore --clean` in the first round trip. It now makes the expiry pending again, with a warning.

## What a consistent dump needed

- Rows: `REPEATABLE READ` already gave one snapshot of the cluster.
- Definitions: system relations read the latest catalog, so a concurrent `CREATE` could appear in some of the
  dump's queries only. They now read the catalog of the transaction's snapshot.
- Sequences: a coordinator's lease guarantees the latest schema, but not the latest sequence reservations of other
  coordinators. A dump could have held a row with an id above the dumped sequence value. Reading a sequence now commits an empty
  Raft entry first.
- `pg_dump` dumps every schema whose name does not start with `pg_`, except `information_schema`. It skips the members of
  a built-in extension, so the schema `kintsugi` is listed as one. Hiding the schema would have broken `\d kintsugi.nodes`.

## Views

PostgreSQL stores a view as a resolved tree, and prints SQL from it. We have no printer from our operators to PostgreSQL's
dialect, and it would be about as large as the binder. Storing the plain text is wrong: a renamed table breaks it, and an
added column changes `*`, a `NATURAL` join, or which query an unqualified name refers to.

A view stores its text with three kinds of edits, which the binder records by token position. Each `*` becomes a list,
each literal that depends on the session becomes its value, and each relation becomes a gap with the relation's id and the columns that it had.
To use or print the view, a gap is filled with the current name and an alias list that restores the old column names and gives
newer columns unused ones. The same text is bound and dumped, so `pg_get_viewdef` cannot disagree with the view. The test runs each printed definition
on PostgreSQL, after renames and added columns, against PostgreSQL's own view.

A differential test stores generated queries as views and generated calls as defaults, and runs the printed text on PostgreSQL.
Sixty seeds (`KINTSUGI_DEFINITION_SEEDS=60`, `tests/differential/test_stored_definitions.py`) found no difference. Trying odd syntax found one:
PostgreSQL ignores the label in `t.* AS x`, and after the expansion it named the last column. The stored text must now give the original's column names.

## The search path

Sessions share plans, and a key per search path would have cost every statement a longer cache key. Only one schema has user
objects, so a plan is compiled as if `public` were visible and records its first unqualified name. A session without `public`
fails on that name when it runs the plan. The cost is one test of a flag, and an error at Execute instead of at Parse.

## Advisory locks

They are entries of the Raft lock table, which already ends a dead coordinator's locks with its session. Keeping them on a shard would scale further,
but a failover of that shard would lose them. The state machine sees every wait, so it refuses the request that closes a cycle, with no timer.

Two cases needed care. Releasing a lock does not wait for Raft, so a client could unlock and then fail to get the lock through another
coordinator; ReadyForQuery now waits for the release. And a coordinator that is cut off never learns that its session has expired, so the holder's
connection is closed when the lease ends, which is before any other session can get the lock.

Our first fault test killed the primary, restarted it, and at once killed the holder's coordinator. The last lock request failed after 30 s.
We read this as a lost quorum, because a restarted voter counts only after it has heard from all the others, and made the test pause the primary.
A later review reproduced the failure in 5 of 5 runs. The logs show the second kill 12 to 40 ms after the restarted node began to listen, before it had
opened a session, and no election afterwards. Starting the killed node ended the outage, and with 2 s between the faults the lock was granted after 2.7 s.
So the cause was the documented limit. But the replacement was weaker, because a paused primary never reloads the lock table. The test now also kills
and restarts the primary, and waits for its readiness as the runbook says.

A deadlock through an advisory lock and a table lock hung until the statement timeout of our trial, 40 s, in 6 of 6 shapes: an `ALTER`, `TRUNCATE`, `DROP` or `CREATE INDEX`, a reference write,
and a read of a table under migration. Table locks are counts in each SQL thread, without owners, so a detector would have needed a new protocol on the path of
every statement. Every such cycle contains a session that waits for an advisory lock while it holds other locks, so that wait now ends at `request_timeout_ms`, as a
wait for a row lock does. A migration tool takes its lock first, and still waits without limit.
