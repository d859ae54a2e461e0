# D27: A follower's old disk goes unnoticed

Found by a model that tested storage independently, and by one that reproduced the known limits. Both workers stopped right after some writes. The leader
returned with an empty or old disk, and the follower with an old one. The follower then served without those writes, although no coordinator had restarted.

Cause: a response carried only the leader's durable position. The follower's reached the primary with its heartbeat, every 450 ms.

Fix: a follower sends its position with its acknowledgments, and the leader passes it on in the batch that has the write's response.

Cost: about 15 bytes in a response batch for each replica of the shards that answer in it. Not measured.

Test: `test_a_followers_old_disk_is_detected_right_after_a_write`.

Side effect: 300 seeds no longer caught the mutation `void_proposals_by_incarnation`. Its scenario, `delay_proposal_past_restart`, needs an old disk that no coordinator
recognizes. The write's response now revealed it, so the registration deactivated the placement, and the delayed takeover failed on its epoch. The rule is still
needed, because a coordinator keeps those positions only in memory. The scenario now lets the response reach one coordinator, and restarts it. Of 200 seeds, 50 have a
violation without the rule, and none with it.

**Review.** A model that did not write it accepted the changed scenario `delay_proposal_past_restart`: it keeps its checks and its old disk, and hides the follower's position again.
