# D78, D77: A page that was reverted with its checksum entry was served

**Found by** a model that read the manual. It called this fault undetectable, because a checksum of the checksums could be reverted too. Deleting the checksum file also made any pages trusted (CORE15).

**Cause.** Nothing tied the entries of a checksum file to each other. The proof missed that a digest cannot be reverted alone: every checkpoint changes the page with the applied LSN, so an old digest matches only a whole old file, which the log then completes or exposes.

**Fix.** Page 1 stores the sum of all entries, which the redo file updates atomically with the pages. Opening a shard verifies it, and keeps one sum for every 128 entries, so that each read also finds a write that the disk loses while the file is open.
A missing checksum file is written again only if the pages match the digest. See [the format](../../docs/formats.md#shard-file).

- The digest exists only in the file, and is erased on each read. Snapshots, deltas and copies need page 1 to be the same in memory and on disk.
- A checkpoint first takes its pages out of the sums. Applying differences at each write would go wrong after a failed sync, when an entry may be either version.
- If a block's entries do not match, the pages' own checksums decide. Otherwise one flipped entry would cost a last placement 128 pages, and its whole file at the next start.

**Rejected.** A digest in the checksum file, which is deleted with it.

**Cost,** not measured. A page read fetches 512 bytes of entries instead of 4. Opening a shard reads 0.1% of its size, and all of it if the checksum file is missing or wrong. A checkpoint reads each block of entries that it changes.
The redo file is `KREDO002`. A last placement with such a page does not open at all, since nothing shows which page it is.

**Left.** A page that was outdated before its file got a digest: see [D38](reverted-page-is-served.md).

**A lead that was checked with it.** `ShardFile::Install` ignored a failed checkpoint of the file that it kept. If the image has lost pages, that file may have the only copy of their rows, so the installation now fails and is repeated.
Otherwise it logs a warning: the image has every row, and a failing disk must not block it.

**Tests.** `test_a_reverted_page_that_no_checksum_entry_contradicts_is_not_served`, `RevertedPageTest` and `ShardFileTest.ImageWithLostPagesAwaitsTheCheckpointOfTheOldFile`.
