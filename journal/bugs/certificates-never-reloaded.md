# C23: certificates were never reloaded

Found by a model that advanced the clock of a running cluster. Established connections hid the expiry until a node restarted.

**Fix.** A thread compares the files' content every second, and replaces the context that new connections use. Reloading on SIGHUP was rejected, because a renewal that forgets the signal fails
silently. Modification times miss a replaced symbolic link. A login keeps the context with which it began, since channel binding uses that certificate's hash.

**Test.** `test_nodes_reload_a_renewed_certificate` in `tests/cluster/test_tls.py`.
