# A worker drops a shard that it has just been given

The simulator found it, in seed 775022 of `delay_snapshot_reads`, and a model traced it.

**Symptom.** After `restore_cluster`, one shard stayed unavailable for good.

**Cause.** Its worker had been the shard's witness until a repair ended. A millisecond later the restore gave it that shard. Both changes reached it in one message, which lists configurations and removals
separately, and a worker applies the removals last. So it dropped the placement and its order to restore. Any other role that follows a removal within one message, as a witness or a repair's target, would be dropped likewise.

**Fix.** A shard's configuration deletes its earlier removal from the message. The worker then sees what it would see after a lost connection.

**Cost.** None was measured.

**Test.** `WorkerFeedTest`. The seed passed with this change alone.
