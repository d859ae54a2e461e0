# H5: slow name lookups stopped failover and repair

**Found by:** a model that tested the code's assumptions about its libraries.

**How it showed.** With lookups of over 1.2 s no worker reached a new primary, and with over 5 s every repair was abandoned.
Lookups also filled the threads that replay uses.

**Cause.** Each connection looked its host up, under a timeout that had already started, and the late answer was discarded.

**Fix.** A process remembers each name's last address, connects to it at once, and refreshes it in the background, one lookup for
each name at a time. A late first answer is kept for the retry. Lookups run on the threads that may hang.

**Attempts and wrong guesses.** Waiting 200 ms for a fresh answer before using the old one was rejected: it needs a timer for each
connection, and delays every failover while the name server is dead.

**Cost.** After a name's address changes, one connection attempt goes to the old address. The handshake checks the peer's name.

**Test.** `tests/cluster/test_name_lookups.py`.
