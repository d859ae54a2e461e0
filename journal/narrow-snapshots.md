# Opening a join's snapshot only on the shards that it reads

**Problem.** A step whose keys come from an earlier step may read any shard, so the snapshot was opened on the whole group. A join of two
keyed rows took 402 requests on 400 workers, and waited for the slowest of them.

| option | requests for that join | outcome |
|---|---|---|
| Read the late shard without opening it, and restart if it has a later write | 4 | Not built. A transaction that is prepared there may be decided above the snapshot, and already seen by a client, so workers need a new rule. And an unopened worker keeps no key filter: any write to the shard restarts the read. |
| Open the late shard at the old timestamp, and restart on later or prepared writes | 6 | Not built. It has the same restarts. |
| **Run the cheap leading steps once without a snapshot, to predict the shards. Then open those, and start again.** | 7 | Chosen. The snapshot protocol is unchanged, and writes cause a restart only if they move the join's key to another shard. |

The prediction's rows and errors are discarded. A miss restarts the statement with the whole group, before any row is sent. The cost is one more
round trip, and the leading steps run twice. So only reads without locks, sequences or routines are predicted, and only through keyed steps
on at most 8 shards. A step on one key with very many rows is also repeated.

Writes that compute their keys, and `REPEATABLE READ`, still open the whole group.

On 12 workers the join takes under 8 requests on average, and 1,000 joins read one snapshot while their second key moved.

**A flaw of the first version (cfaba523).** It compared every step's shards with the prediction, except those of the step that opens the snapshot.
A volatile first key would have been read from a worker without the snapshot. That step's shards are now added to the predicted ones.
