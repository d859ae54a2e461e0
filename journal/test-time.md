# The time of `make test`

**Problem.** At 0.5.0 it took 26 minutes on 32 cores with a warm compiler cache. Its stages ran one after another, clang-tidy checked every
file each time, and eight unpinned processes ran the process tests. Those tests take about 5,500 s in all, and the 372 that
take over 5 s account for 3,800 s.

| change | its own effect | kept |
|---|---|---|
| Cache clang-tidy's passes by the content of each file that the compiler read | 12.5 s to 1.9 s for two files | yes |
| 16 test processes, unpinned | 424 s, beside builds | no |
| 16 test processes with two cores each | 470, 447 and 429 s, all beside builds. The last two lack the scale tests. | yes: a test's load no longer starves another's nodes |
| The scale tests on those two cores | 43 nodes could not serve their load, and the test failed | no: they run afterwards on eight cores each, in 50 to 56 s |
| Drop each test's PostgreSQL database at its end | removes a teardown of up to 61 s at the end of the run | yes |
| Run builds, lint, unit tests and fuzzers together | not measured alone | yes. Builds take turns, which bounds memory. A fuzzer may now use 120 s instead of 30 for its 20,000 inputs. |
| A precompiled header of the standard library, Abseil and protobuf | 10 to 25% of three files' compile time, and 160 MB for each set of flags | no |
| `-O1` | between 13% slower and 11% faster | no |
| GCC's `ggc-min-heapsize` of 2 GB | 13% of one file's time, for more memory in each compiler | no |

The wrong guess was that system headers dominate a compilation. Half of the front end's time goes to template instantiation.

Two intermittent failures were faults of tests. The disk tests' restart returned before voting workers had registered again, so a late change of epoch
counted as a failover; it now waits for their new incarnations. The flapping test had lost the pause that makes its failures count separately.

**Not done.** More shared clusters could save at most the 440 s of the tests that take 1 to 2 s, or 28 s of the run. The tests' fixed
sleeps are unchanged.
