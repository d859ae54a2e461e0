# D45: a voter that was declared lost returned and served another history

Found by a model that followed the other testers' leads independently.

**Cause, also of D42 to D49.** After a declared loss, nothing told any node that history had gone back. Terms, indexes, epochs, versions and ids were used twice.

**Fix.** A voter whose recovery skipped a member raises its term to the next generation, the bits from 40 up. A leader whose term is of a later generation than its log commits that log, and replaces it by an image at the generation's first index. The image depends only on the committed state, so a second leader makes the same one. Every older member is then behind, and installs it through the existing path. It keeps its file as `metadata.log.superseded`. `MakeNextGeneration` moves every counter past what lost entries can have used. No existing command changed.

Resetting a member on a conflict with its committed entries was considered and dropped: a running coordinator's state, and the logical time, would have gone backward.

A second loss that also lost the first one's image repeated its generation, and so its ids. A worker's [position](sole-coordinator-old-disk.md) from the lost generation now marks the repeated one as outdated, and the declaration that is in effect starts the next. If one of two placements returned with an empty disk before they had compared their logs, the other loaded as after `accept_data_loss`; it now loads as after a restart.

A tester read that a cluster restored from a later generation's backup would lower its catalog version at its own first generation. The version now continues above both.

**What remains.** Ids of 32 bits skip a fixed number (docs/recovery.md).

**Cost.** Every recovery without a voter pays this, also with a current disk: sessions end, a backup begins, and shards pause until the workers have reported.

**Tests.** `test_metadata_loss.py::test_lost_schema_changes_and_reference_writes_have_no_later_effect`, `test_an_operator_accepts_the_old_disk_of_a_sole_coordinator`, `GenerationTest`, `RaftTest.RecoveryDoesNotWaitForLostPeer`.
