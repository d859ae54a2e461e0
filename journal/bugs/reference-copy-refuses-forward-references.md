# COPY into a self-referencing reference table gets a false 23503

**Found by** a model that tested clients independently.

**How it showed.** A file of over 128 KiB failed if a row referenced one in a later batch.

**Cause.** Each batch was its own reference write, with its own foreign key checks.

**Fix.** The batches of such a table are collected, up to the 32 MiB of a transaction's reference writes, and written
once.

**Test.** `tests/cluster/test_reference_copy.py`.
