# Single statements that claim a row on all shards sometimes deadlocked (partly open)

**Found by** `test_concurrent_statements_that_lock_every_shard_do_not_deadlock`, in a run of all tests.

**How it showed.** Eight sessions repeat `UPDATE accounts ... WHERE id = (SELECT id FROM accounts WHERE balance > 0 LIMIT 1 FOR UPDATE)`, each as its transaction's only statement. One got `40P01`, although single statements should not deadlock with each other.
On two cores, the test failed in 6 to 7% of its runs, with 8 shards (9 of 128) as with 128.

**Cause.** From its second restart on, a statement locks the keys of its earlier attempts before it takes its snapshot. It then selects another row, and waited for that key while it held the earlier ones, in whatever shard order.
A statement that had escalated to all shards held the lower shard, and waited for the higher one. Outside a block the coordinator repeats the victim, which hid the bug there.

**Fix.** If a transaction's first locking statement needs keys on a shard that does not follow all those that it holds, it only tries to lock them. After a conflict it restarts, which releases its locks and takes them all in shard order.
That also covers a later step of the statement, and one that widens its row lock to the key.

**Cost.** Such a conflict counts as a restart, even if the holder changes nothing. The third restart for keys locks all shards, as before.

**Wrong guess.** The entry first blamed a row lock that a restart keeps. Only a statement with constant keys keeps one.

**Tests.** `test_restarted_claim_does_not_wait_out_of_shard_order` builds the cycle step by step, and fails without the fix. With the sessions of the original test in a loop, one cluster had 2 deadlocks in 27 rounds before the fix, and four had none in 671 rounds after it.

## Still open: `SKIP LOCKED` claims in blocks

**Found by** a tester, a model. Eight sessions repeat `BEGIN; UPDATE ... WHERE id IN (SELECT ... LIMIT 2 FOR UPDATE SKIP LOCKED); COMMIT` on 4 shards. 10 of 7,348 claims got `40P01`, against 49 of 7,293 before the fix above. In PostgreSQL such a claim never waits.

**Likely cause.** The fix covers only key locks. An attempt that holds a claimed row on a higher shard still waits in its write, which takes row locks, for a lower shard whose keys a restarted claim has locked.
A trace showed that claims do reach the key locks, and the second attempt supports this. The cycle itself was not captured.

**Attempts.** The two of [the empty claims](restarted-claim-locks-shard.md) were run here too, on a busy machine. Neither was kept.

| version | `40P01` with 8 consumers | beside sessions that update other rows |
|---|---|---|
| unchanged | 7 of 2,088 claims | 62 claims of 2 consumers succeeded in 6 s. |
| Lost races for a row do not count toward the key locks | 1 of 11,416 | 4 of 2,102 claims of 4 consumers got `40P01`. |
| The write never locks keys | 0 of 2,513 | One claim of 2 consumers succeeded, and one failed with `40001` after 30 s. |

The first only makes the deadlock rarer, because the write's own restarts still lead to key locks. Not tried: a write that restarts instead of waiting out of shard order.

**Test.** `test_concurrent_claims_in_blocks_do_not_deadlock` is expected to fail.
