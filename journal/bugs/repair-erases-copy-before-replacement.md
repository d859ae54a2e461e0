# D25: Repair erases a copy before its replacement exists

Found by two models that tested storage and earlier leads independently. A follower had one transient read error, and its leader an unread bad page.
Repair erased the follower, then met the bad page, and no intact copy was left. In another run the leader died during the copy, and
`accept_data_loss` reported a small loss for a placement that was empty.

Cause: `Target::ReplaceFile` erased a faulty placement at `OPEN`.

Fix: such a target changes nothing at `OPEN`, and answers `needs_copy`. At `INSTALL`, once the image is durable, one rename replaces its file.
A file that had `XX001` is first renamed to `.quarantined`; a crash between the two renames leaves the placement without a file, and the report of
[D29](wrong-directory-deletes-last-copy.md) then says so.

The second script waits for the erasure as a step of its set-up, so it now stops there.

Cost: the old file's space during the copy, which its quarantine took before too.

Test: `test_a_damaged_placement_is_kept_until_its_replacement_is_durable`.

**Review.** A model that did not write the change accepted this test for the second script. The script's set-up needs the bug itself. The test kills the
leader during the same copy and requires every row, where the script also accepted a truthful report.
