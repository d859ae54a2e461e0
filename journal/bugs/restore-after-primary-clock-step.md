# W39: a timed restore gave a later state after the primary's clock had stepped

**Found by:** a model that tested 0.5.0 as an operator.

**Cause.** The points have the primary's time. Two points on either side of a correction of 30 days enclosed every time in between. Three related faults
showed on reading. An idle worker reported only its last commit time, so a primary that was behind went unnoticed. Nothing measured a primary that was
ahead, whose points then lacked acknowledged writes. And of two occasions on which the clock had shown a time, the restore took either.

**Fix.** A step covers no time. It is any decrease, or a gap of over a lease per entry of one Raft leader, so it is also found in backups of 0.5. Workers now report
their wall clock too, and how far the primary's messages were ahead of it. Each direction is a lower bound, so a slow network yields no false alarm. Among several occasions, the restore takes
the one at which the clocks agreed best. Any difference, a step within 2 s, or a tie needs `confirm`.

**Other options.** Stamping the points with the median of all clocks would keep those times exact. But delayed reports would shift the median of right clocks, and so turn
a slow network into a wrong restore.

**Cost.** A pause of all voters for over a lease looks like a step: the times inside it are refused, and its ends named.

**Test.** In `tests/simulator/backup_timing_test.cc`: `CorrectionOfThePrimaryClockCoversNoTime` and `EveryTimeAroundAWrongPrimaryClockIsExactOrNeedsConfirmation`.
