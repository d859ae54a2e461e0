# H34: dumps that failed, did not load, or loaded with another layout

Found by two models that tested clients and backups independently.

| symptom | cause | fix |
|---|---|---|
| The session of a dropped role created ownerless objects, and `pg_dump` failed. | Nothing checked that the owner exists. | `42704`, in the edit, so that its replay at `COMMIT` checks too. |
| A 9 MB `bytea` did not load. | A `COPY` row had at most 16 MiB. | 160 MiB, which holds the largest value that a message can carry. The buffers count toward the memory limits. |
| PostgreSQL's dump of `jsonb_extract_path_text` was refused. | It prints `VARIADIC ARRAY[...]`. | The binder expands that form for the four path functions. |
| The dump of a restored cluster merged two co-location groups. | A restored group keeps its number, which a later group had as its id. | Such a group is dumped with an unused number. |

SQL functions can build larger rows, so the limit later became 1 GiB. Such a row may need a higher `max_statement_memory_bytes`.

**Tests.** `tests/cluster/test_dump_loading.py`, and `test_dropped_role_creates_no_object` in `tests/cluster/test_session_state.py`.
`test_row_above_the_size_limit_is_refused` now sends 161 MiB instead of 20.

**Review.** A model that did not write the change accepted that size: it is just above the new limit, and the test requires the same error, line and
empty table.

With the limit of 1 GiB, that test sends 342 MiB and requires `53200`, which comes first. A reviewing model found that weaker, so the unit test `RowsAboveTheSizeLimitsAreRefused` reaches both size limits.
