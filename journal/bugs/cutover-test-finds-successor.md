# A cutover test failed when the primary's successor had stopped too

**Found by** a model that repeated the fault tests on a loaded machine. One case of `test_writes_resume_after_a_kill_between_cutover_steps` failed 6 of 300 times.

**Cause.** Every node stops at the test's probe. A stopped primary has a successor after about 60 ms, which continues the repair and stops too.
The test polls every 50 ms, and expected the first stopped node in name order to be the primary. The system behaved correctly.

**Fix.** The test checks all stopped nodes: the expected one is among them, and the others can only be successors of a primary. That case then passed 300 of 300 times.
