# A shard that started empty was still reported as damaged

**Found by** a new seed of the simulator, 6002464, on an intermediate build.

**How it showed.** The operator gave up a shard with lost pages, by `accept_data_loss` on a worker without a copy. `kintsugi.shards.is_damaged` stayed true, and the simulated operator gave up the new rows too.

**Cause.** Only a repair's activation changed the flag.

**Fix.** Accepting the loss on a worker without an active or former placement clears it. No release has stored the flag.

**Test.** `StateMachineTest.ShardThatStartsEmptyOnAnotherWorkerIsNotDamaged`.
