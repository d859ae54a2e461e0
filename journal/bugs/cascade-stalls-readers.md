# Part of L1: a silent coordinator stopped the readers of a table during its cascade

**Found by** a tester, a model.

**Symptom.** A coordinator fell silent while another one ran `DELETE` with a cascade. Readers of the reference table waited for its lease, 3 s.

**Cause.** Readers wait from `JOB_DECIDING` until the publication. In between, the writer twice waited for all coordinators: to apply that phase, and for the announcement of its rows.

**Fix.** A cascade that writes no new keys announces its rows before `JOB_DECIDING`, and then waits for no coordinator until it has published them.
A coordinator that lacks the phase has the announcement, so its readers pass a barrier and learn of it.

**Cost.** The announcement also lasts during the commit on shards, so foreign key checks may pass a barrier meanwhile.

**Still open,** and not attempted:

| case | obstacle |
|---|---|
| `ON UPDATE CASCADE` | A write that copies a new key from a shard gets `23503`. Only a coordinator that has `JOB_DECIDING` turns that into `40001`. |
| A commit of reference rows and shards, or a migration | Its tables stay locked during up to four waits for all coordinators. Afterwards their readers wait for a fifth, because the commit may have created objects that a lagging coordinator lacks. |
| The writer's own coordinator falls silent | Nobody else may resolve its job before its lease has ended. |

**Tests.** `SilenceInCascadeTest` in `simulator_test`. `hide_cascade_commit` now also updates a key, since the announcement hides the removal of `cascade_needs_snapshot` for a delete.
