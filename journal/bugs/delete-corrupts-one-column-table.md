# D19: A `DELETE` corrupts a one-column table on both placements

Found by a model that tested our assumptions about SQLite independently. It inserted the ids -800 to 3500, deleted 2 to 1000,
and inserted random ids. The 28th batch failed with `XX001`, and so did every retry: both placements ran the same deletion,
the page's checksum was valid, and repair copies pages.

## Cause

SQLite 3.40's `sqlite3BtreeDelete` (upstream's fix is 466e0851d9). The record of a lone 0 or 1 makes a 3-byte cell, which a leaf
pads to 4. Deleting a cell of an interior page moves its predecessor up, and allocates the padding too. No fragment count includes
that byte, so the page's next defragmentation reports corruption. It affects one-column tables, indexes on just a one-column
primary key, dates and timestamps stored as 0 and 1, and temporary B-trees ([C7](query-faults-healthy-placements.md)).

## Fix

`storage/execution/short_index_cells.cc`:

- Debian's `libsqlite3.a` has one object for each source file, so the linker's `--wrap` can redirect `sqlite3BtreeDelete` and
  `sqlite3PagerWrite`. When a deletion is about to move such a cell up, the wrapper encodes the key as a one-byte integer, which fills
  the padding. That is a valid record with the same value. It uses no structure of SQLite, only the order of two page writes; a
  `static_assert` ties it to version 3.40.
- Each page that the VFS or the rollback journal gives to SQLite has its fragment count recomputed, if it is an interior page of
  one-value records. So a page that 0.3 or 0.4 damaged heals with no rebuild and no log entry, also in a restored backup.

Rejected: a second column in the generated tables. It needs a rebuild of every existing table and index, changes the effect
digests of logged entries, and must be repeated for each kind of temporary B-tree.

By reading, NULL, `''` and `x''` also make 3-byte cells, but sort at an end of the tree, where no cell precedes a divider.

An overflow page starts with a page number, which from 128 GiB on can look like an interior page's header, so a read leaves such a page as it is.
The wrapper of `sqlite3PagerWrite` corrects it before SQLite changes it, which is the only use that fails. There SQLite's `MemPage` says whether it is a B-tree page.
That depends on three fields of the structure, under the same `static_assert`. `UnrepairedFileTest` checks it on a database whose reads correct nothing; no file of
that size was run.

Cost: two comparisons in each page write, and one comparison in each page read. Not measured.

## Tests

`test_one_column_tables.py`, with the damaged tables of the 0.4.0 fixture, and `short_index_cells_test.cc`.
