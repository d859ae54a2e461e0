# C2: a coordinator that missed a change accepted old passwords and revoked roles

Found by a model that tested clients and access control independently.

**Symptom.** A coordinator that was cut off accepted a replaced password, a `NOLOGIN` role and a revoked `SET ROLE`, and applied old
role defaults. Those sessions went on after it had caught up.

**Cause.** Any known role could log in without a lease, so that an operator can call `declare_coordinator_lost`, and nothing checked the login
later. `SET` never waited for the lease.

**Fix.** Only a superuser logs in without a lease; others wait, as unknown users did, so the wait no longer tells the two apart. Such a
session keeps the catalog that admitted it. Until the lease is back it runs only transaction commands, `SET` and that function.
Then its role and defaults are compared with the current catalog, and a difference ends it with `28000`. The check is in
`RunStatement`, because the executor has its own wait for the lease, which prepared statements reach directly. `SET ROLE` and
parameters for superusers wait for the lease in every session.

**The declaration.** `declare_coordinator_lost` is authorized by the stale catalog, because no majority can confirm it. But other members may know
better. Heartbeats now carry a digest of the roles, a recovering voter's also that of the last catalog in its log. A member ignores a declaration
if it knows later roles that differ from the caller's. Only a change that no running member has stored still goes unnoticed, and the declaration loses
that change anyway. `test_a_revoked_superuser_declares_no_voter_lost` in `test_metadata_loss.py` shows it.

**Cost.** A role that is no superuser cannot connect to a coordinator without a lease. It could run no query there before.

**Test.** `test_stale_coordinator_admits_no_revoked_login` in `tests/cluster/test_session_state.py`. Its first version paused the coordinator, which
then read the change from its socket buffer; it now kills it.
