# Wide rows

## Problem

A table is stored in its primary key, an index B-tree, whose cells overflow at a quarter of a page. A row of 1,100 bytes then takes a whole overflow page, which multiplies every copy.
The goal was at most 1.5 times a row's size, from 100 bytes to 10 kB.

## Options

File bytes per row byte in plain SQLite, with random keys, from `bench/storage/row_sizes.py`. "Chunks" moves a wide value to a second table in parts of 500 bytes, as PostgreSQL's TOAST does.

| row bytes | 100 | 300 | 900 | 1100 | 1400 | 2100 | 2500 | 3000 | 4200 | 6200 | 8300 | 10000 |
|---|---|---|---|---|---|---|---|---|---|---|---|---|
| clustered, 4 KiB | 1.22 | 1.21 | 1.34 | 4.27 | 3.34 | 2.23 | 1.88 | 1.56 | 1.12 | 1.42 | 1.06 | 1.29 |
| clustered, 16 KiB | 1.17 | 1.16 | 1.16 | 1.24 | 1.25 | 1.31 | 1.30 | 1.30 | 4.47 | 3.03 | 2.27 | 1.88 |
| clustered, 64 KiB | 1.16 | 1.15 | 1.17 | 1.15 | 1.18 | 1.16 | 1.17 | 1.21 | 1.21 | 1.25 | 1.38 | 1.29 |
| row ids, 4 KiB | 1.26 | 1.10 | 1.16 | 1.26 | 1.48 | 1.96 | 1.65 | 1.38 | 1.10 | 1.33 | 1.05 | 1.03 |
| row ids, 16 KiB | 1.25 | 1.09 | 1.04 | 1.09 | 1.08 | 1.13 | 1.11 | 1.11 | 1.31 | 1.33 | 1.98 | 1.65 |
| chunks, 4 KiB | 1.22 | 1.21 | 1.17 | 1.09 | 1.12 | 1.13 | 1.04 | 1.04 | 1.11 | 1.08 | 1.06 | 1.03 |

CPU time in us for rows of 100 bytes and a cache of 2 MB, through Python, three runs on a busy machine:

| layout | lookup | insert and commit |
|---|---|---|
| clustered, 4 KiB | 6.3 / 5.5 / 5.2 | 9.4 / 7.9 / 7.4 |
| clustered, 16 KiB | 7.4 / 8.1 / 8.1 | 12.6 / 13.8 / 12.7 |
| clustered, 64 KiB | 18.6 / 21.0 / 19.2 | 40.1 / 39.1 / 40.0 |
| row ids, 4 KiB | 7.5 / 7.4 / 8.0 | 9.5 / 10.2 / 9.3 |

| option | verdict |
|---|---|
| 16 KiB pages | They only move the worst case, to 4.2 kB. |
| 64 KiB pages | They meet the goal, but a file has one page size, and narrow rows would cost three to five times as much. |
| Chunks | They meet the goal at no cost for narrow rows. Not built: every read of a text value, and the write sets, digests and undo, would have to follow a reference. |
| Row ids | Built, since tables without a primary key already work that way. The worst case falls from 4.3 to 2.0 times, near 2.1 kB. |

## Decision

`SET STORAGE EXTERNAL` on a column selects row ids. It is PostgreSQL's statement for wide values, so `pg_dump` carries it to both systems, which a table option would not.
It is not the default: a `text` column says nothing of its width, and [a key's rows would be scattered](page-reads.md#layouts).

So the goal is missed by default, and with the option between about 2.0 and 2.7 kB. Chunks are the way to meet it.
