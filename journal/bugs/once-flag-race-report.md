# ThreadSanitizer reported a race on the catalog's indexes

CI failed once in `test_acknowledged_writes_survive_sigkill_of_every_node`: a coordinator halted with a data race between the construction of
`Catalog::foreign_key_index_` and a lookup on another SQL thread.

The first guess was a catalog that had been freed. It was not. The index was built under `absl::call_once`. A thread that finds the flag taken waits in
`SpinLockWait`, which is in Debian's prebuilt library, so ThreadSanitizer never sees its acquire load. The report needs two first lookups at the same moment,
which is why it was rare. The release build was correct.

`std::call_once` replaces it: the sanitizer intercepts `pthread_once`. No other synchronization primitive of Abseil is in use.
`CatalogTest.ConcurrentFirstLookupsSeeCompleteIndexes` gave the report at its first run with the old flag.
