# D67: a former voter repeated an old declaration of loss

Found by a model that tested the real system.

**How it showed.** After a worker's restart, recovering voters did not wait for a coordinator that had been declared lost long before, and had returned. One emptied disk then lost an acknowledged write.

**Cause.** Each member declared the nodes that its applied state lists as removed. After a restart that state is the last image, and a former voter never gets a later one.

**Fix.** A member declares only once it has applied all that may have committed before its recovery, and only members of its configuration. The receiver ignores a sender outside the newest
configuration. A member also stops declaring a node as soon as a new process of it asks for recovery, because that process may count before its return is applied.
Such a declaration counts as a lost disk for [the wait for possible voters](removed-voter-is-elected.md).

Deleting a former voter's log was rejected: a member with an old disk may need it to find the later voters.

**Cost.** A coordinator that does not vote no longer declares a removed voter for the others.

**Test.** The scenario `restart_former_voter`, which loses a table without `declaration_needs_current_state`.
