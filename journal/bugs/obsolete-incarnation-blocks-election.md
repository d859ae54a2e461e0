# An obsolete incarnation blocked the election after one fault

**Found by** the simulator: seed 1213380 at 64b3a8f reported `lock outlives its coordinator`.

**Symptom.** A coordinator was replaced as a voter, restarted, and got its vote back. The primary then lost power, and the two healthy voters elected nobody.
The locks were only the first thing that the simulator checked.

**Cause.** A process draws its [incarnation](duplicate-voter.md) at random, and outbids its predecessor only when a member refuses it. Members forget the
incarnations of non-members, so the new process kept a lower one. The other follower had the old value, which former voters pass on in their recovery messages.
Followers exchange no messages, so it first refused the new process in the election. That process then had to recover again, which needs the dead primary.

**Fix.** A follower that has a leader tells the other followers which incarnations it knows of them: after each list that it receives, and once per election timeout.
A process with a lower one so recovers while the leader is there.

| rejected | why |
|---|---|
| Ignore the lists of non-members | A member with an old configuration could then never give the answer that a new member's recovery needs. |
| Remember the incarnations of non-members | Members that restart forget them anyway, and a former voter could again make real members recover. |

**Cost.** One small message per follower and election timeout.

**Test.** `MembershipTest.ReportOfObsoleteIncarnationDoesNotBlockNextElection`.
