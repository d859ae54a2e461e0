# A worker with a round trip of 600 ms never registered

**Found by** a model that delayed a worker's packets.

**Cause.** A coordinator had 1.2 s from the start of a connection to send its first frame. That takes two round trips, and three with TLS.

**Fix.** Until the channel is open, the timeout grows by three times the duration of TCP's handshake. A paused or vanished coordinator nearby is given up as early as before.
A plain longer timeout would have slowed the search for a new primary. TCP's handshake must still end within 1.2 s.

**Test.** `tests/cluster/test_distant_worker.py`.
