# Reports: hash aggregation, LIKE and ordered aggregates

**Problem.** Reports took up to eight times the CPU time of PostgreSQL. SQLite groups only by sorting, or by walking an index in the keys' order. It prefers
the index even if that does not cover the query, which costs a B-tree search for each row, and a random read when cold.

## Hash aggregation

| option | outcome |
|---|---|
| Hide the index with `GROUP BY +column` | Not built. Every row is still sorted, which was about 20% of a report's profile, and spills on a large shard. |
| One aggregate function that returns all groups | Not built. It needs its own spilling. |
| **A filter that adds each row to a hash table of 2 MiB, and passes on the rows whose group does not fit** | Chosen. SQLite sorts those as before. The two sets of groups are disjoint, so `UNION ALL` joins them. |

It is used where a scan is grouped, and neither the primary key nor a covering index has the order. It needs keys whose equal values have equal
bytes, and aggregates with a small state. Subqueries in expressions, writes and searches by an indexed value keep SQLite's plan.
The text is longer, and each shard compiles it. That cost on thousands of tiny shards is not measured, nor are cold reads, nor inputs whose groups mostly overflow.

## LIKE and the median

`LIKE` spent 59% of its query retrying the pattern at each character; it now searches for the next literal byte. A median spent 41% in the sorter's
comparator; rows now carry an ordered 64-bit prefix of their first key.

## Results

Server CPU time in ms, for 1,000,000 events and 100,000 parcels in memory, with `compare.py --parcels 100000 --seconds 3 reports` on 6 cores. The systems
alternated, beside other load, and the run was stopped in its second round. Each row has one of the changes, apart from a cheaper copy of function arguments.

| report | change | before | after | fair peer | goal: at most the peer |
|---|---|---|---|---|---|
| by day | hash | 578 / 836 | 451 / 584 | 342 | missed |
| by an indexed column | hash | 1,253 / 1,740 | 604 / 782 | 367 | missed |
| co-located join | hash | 622 / 800 | 613 / 751 | 581 | about equal |
| `LIKE` | byte search | 1,058 / 1,360 | 416 / 535 | 458 | about equal |
| median | prefix | 218 / 460 | 127 / 159 | 32 | missed |

Copying the table's 150 MB once would take about 20 ms, so both systems are far from the roofline. Before these changes, the join spent 30% in the search for
each event's parcel, and the report by day about 20% in dispatching one cast. Neither was changed.
