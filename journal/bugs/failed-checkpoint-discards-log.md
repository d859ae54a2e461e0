# D24: `accept_data_loss` erases an intact log when its checkpoint fails

Found by a model that tested storage independently. It accepted the loss of a peer on a worker with 4 MiB free, and restarted that worker
with more space. All 3,000 rows were gone, with no error.

Cause: `ShardStore::ReplaceFile` adopted an empty state and reset the log whatever the outcome of its change. It also raised the
checkpointed LSN in advance, so skipping the reset alone would have let trimming delete the entries. A returning placement's rejoin and a
failed installation of a copy had the same mistake.

Fix: after a failure it only reports the fault, and assumes that just the checkpointed commits exist until a revert has read the file. That
revert also notices a copy whose installation failed after its rename. The salvage tries again each second, and the shard shows the reason.

Test: `test_accepting_a_loss_keeps_the_log_if_its_checkpoint_fails`.
