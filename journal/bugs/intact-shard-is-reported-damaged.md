# An intact shard is reported as damaged (open)

**Found by** new seeds of the simulator at c6e982c8: `simulator replay 5001161`, 5002598 and 5003411 end with `needless data loss`.

In each, a bit flips in the only active placement. Its former peer returns, is activated and takes over, and the damaged placement is removed. `kintsugi.shards.is_damaged` is then true,
although the new leader's files had no flipped bit. The simulated operator believes it and gives the rows up, which is the violation.

With a throw-away patch that made the operator ignore that row, all three seeds passed their audit of all data. So nothing was lost, and the report is wrong.
The likely cause is that the activation's proposal carries its source's damage, also if the target caught up from the log. That was not confirmed, and the checker is unchanged.
Those seeds are the only reproduction: there is no test that is expected to fail.
