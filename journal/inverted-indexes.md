# Inverted indexes and full-text search

Five of eight real applications' schemas have a GIN index. SQLite has no index with several entries for a row.

## Where the entries are

| option | verdict |
|---|---|
| A B-tree on a Bloom signature of each value, scanned by every search | Needs no new storage code, but a search is linear in the shard. SQLite 3.40 also has no covering scan of an expression index. Not built. |
| A table of postings that triggers maintain | Replay runs no trigger, so each posting would be logged, locked and captured like a row. Not built. |
| An index's own B-tree, written through an imposter table | Creating an imposter marks the schema as changed, so each failed statement would parse the schema again. Not built. |
| **A table of postings that an empty partial index maintains** | Chosen. |

The partial index's predicate is a function that notes the row's tokens and returns NULL. SQLite calls it exactly when it would
maintain an index: for cascades, upserts, replays and `CREATE INDEX` too, and not for an update of other columns. The function cannot tell an
old row from a new one, and need not: after the statement, each noted row is read again, gets its present tokens, and loses the noted ones that it
no longer has. That is idempotent, so a build beside traffic needs no snapshot. It logs key ranges, and each placement computes their postings.

A token is a 48-bit hash, and every found row is tested again. So one search serves all operator classes, a collision costs only time, and a
condition that tokens cannot express (a negation, a prefix, `@> '{}'`) turns into a scan at run time, also for a parameter.

## Full-text search

The tokenizer is recursive descent, written from the behaviour of PostgreSQL's state machine and compared with it on random text. Debian's
Snowball 2.2 stems as PostgreSQL 15 does. It is linked statically, since other stems would invalidate expression indexes.
A `tsvector` is stored in its output format, which a match reads without allocating.

## What went wrong, and what is missing

The index builder fetched entries from its snapshot unconditionally, and an inverted index has none: every worker aborted at the first build on a
table with rows. Nothing has been timed against PostgreSQL. Postings are one B-tree entry each, without the compressed lists of GIN.
