# A restore whose coordinator was killed delayed retention by an hour

**Found by** a model that tested the operator's tools. The restore finished, but a pin stayed in `restores/`, so the original cluster removed no backup until it expired. Nothing was lost.

**Cause.** The pin that covers the time before the commit has a random id, which only the calling process released.

**Fix.** The restore's order carries that id. Each coordinator that has seen the restore running removes the pin once no shard is restoring or rebuildable. That state is final, and the id belongs to one call, so no running restore loses its pin.
The primary then removes its own pin too, which a restarted sole coordinator left if the restore finished between two polls.

**Rejected**, all without a run.

- Giving the call's pin the id of the primary's: a second, failing call would remove the pin of a running restore.
- Removing all pins whose id has this cluster's prefix: two clusters' prefixes could collide.
- Removing the pin at every start of a restored cluster: the old directory may be a hung mount by then.

**Cost.** One field in the order.

**Limit.** A call that is killed before its commit has started no restore, and its pin lasts the hour. The file may be deleted.

**Test.** `test_a_restore_whose_coordinator_was_killed_leaves_no_pin`, which also checks that another cluster's running restore keeps its pins.
