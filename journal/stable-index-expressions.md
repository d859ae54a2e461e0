# Index expressions that are the same everywhere

**Problem.** Resolved statements remove user expressions from replay, but each placement still evaluates index
expressions. After an update of `tzdata`, an index on `AT TIME ZONE` missed rows, and deleting such a row found no index
entry, which SQLite reports as corruption. glibc chooses `sin` and its relatives by processor, with the same effect.

| option for time zones | outcome |
|---|---|
| Store all of `tzdata` in Raft, and use it on every node | Not built. All queries would keep obsolete rules until an operator acts, which differs from PostgreSQL by default, and the update would have to rebuild indexes. |
| Compile `tzdata` into the binary | Not built. Two builds differ just as two machines do. |
| Refuse named zones in indexes | Not built. An index on the local date is common. |
| Put the zone's TZif file in the index's SQL | Chosen. |

The index then depends on nothing outside the shard file. A condition that may match an index gets the machine's present
rules as a literal. SQLite matches expressions by their text, so the index is used exactly while the rules are equal, and
no version has to be compared. The cost is about 5 KB of SQL in such statements.

For the C library, MPFR's correctly rounded results would be stable, but differ from PostgreSQL's in the last bit, so a
query could not use the index. An index that is never used is worse than a refusal, so these functions get `0A000`.
`sqrt` and the arithmetic operators are exact by IEEE 754, and the `numeric` forms do not use the C library.

**Left.** Indexes that 0.3 created keep their old SQL. The changelog says to create them again.
