# H44: a cutover held writes for over 2 s

**Found by:** a model that audited 0.5.0, with rows of 200 kB on a link of 100 Mbit/s.

**Cause.** The cutover began at a lag of 256 entries, which were 51 MB.

**Fix.** It begins once every entry is sent, and the oldest unacknowledged one is at most 50 ms old. That limit rises to a quarter of the time for which it has been missed,
up to 1 s, so a long round trip does not need the throttle, which starts only after 10 s. The same audit then measured a wait of 23 ms.

**Other options.** A limit in bytes is wrong for either a slow or a fast link. The age alone misses a burst, which is young and large; the stream's window of 2 MiB bounds that.

**Test.** `BoundsTheLagOfLargeEntriesByItsDrainTime` in `tests/unit/repair/cutover_test.cc`.
