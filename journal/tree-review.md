# Review of the whole tree

## Method

Scripts chose what to read; the 90,000 lines were not all read.

| search | found |
|---|---|
| runs of 6 equal or same-shape lines | 143 pairs, almost all declarations and protobuf fields. Of little use. |
| the same with 4 equal lines | Three copies of the start of an `ALTER`. |
| functions with one name in several files | Most of the real duplicates: see below. |
| functions that share 40% of their token 5-grams | `ReplaceArguments`, and short pairs that were left. |
| include graph | No cycle between libraries. Two between sibling subdirectories. |
| declarations without a use | `WhenAll`, two methods of `Executor`, six constants. |

## Changes

- SCRAM's key derivation existed three times, and the copies had diverged: the one in the commands
  lacked SASLprep. `pgwire` now has the only client and server.
- One copy remains of the lock timeout error, `RenderRowSet` with its limit of 64 columns,
  `GetColumnType`, `IsIntegerType`, UTF-8 truncation, SHA-256, HMAC, and the scripts' parsing of
  `/proc/PID/stat`.
- `coordinator/reference` and `coordinator/schema` included each other, and so did `types/registry` and
  `types/builtins`. `tests/cluster/test_repository.py` now fails on such a cycle.
- `date_time_formatting.cc` and `local_cluster.cc` each had three jobs, and were split. Two test modules
  imported a third for its functions, which are now `single_shard.py`.

The same searches, repeated on the code that was added up to db558dc, found no new cycle, dead code or
repeated C++ logic. A few everyday names and one hand-written byte order conversion were replaced.

A third pass covered the 148,000 lines at d3a9570, with the searches for equal lines, unused declarations,
history in comments and docs, and paths in docs that do not exist. clang-tidy reported nothing.

- Of 194 pairs of 6 lines, 192 matched by shape only, and the other two are lists of members. Runs of 4 equal lines gave
  two real duplicates: the command that requests a repair, and the polling step of the node functions.
- Two of the three longest source files had a second job, now `generate_order.cc` and `column_changes.cc`.
- The random schema change test had become weaker in three ways. It ran 600 transactions instead of 900. It removed the failing
  statements of every transaction, though only the long ones need that. And it skipped a whole transaction whose last error
  is specific to PostgreSQL. All three were undone; none had hidden a difference.

## Left as it is

- `shard_store.cc` has 550 lines, all about the state of one class.
- A library's top directory holds both its base types and its entry points, so it and its subdirectories
  include each other (`sql`, `types`, `metadata`, `cli`). The unit of layering is the library.
- `Follower` and `Verifier` both start a background digest.
- The black-box checker has its own protocol client, so that it shares no code with what it checks.

A duplicate key error had no `DETAIL`, because SQLite reports the index and not the values. The trigger that checks
`NOT NULL` now also notes each row's unique columns. Repeating a failed statement with `OR REPLACE` would cost successful
writes nothing, but would run a write only to undo it.
