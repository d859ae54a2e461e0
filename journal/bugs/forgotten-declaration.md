# D65: a forgotten `lost_coordinator` accepted any later old disk

Found by a model that read the manual for unsafe defaults.

**Cause.** The setting was a standing permission to skip a voter, and to accept outdated metadata.

**Options.** A mark on the coordinator's disk is lost in the very event that it guards against, and so is one in the metadata. Refusing to start while the setting is present turns
a forgotten line into an outage at the next reboot.

**Fix.** A declaration names the generation that it may start; a plain name means the first. The other voters' logs and the workers' positions show whether that generation
exists, whatever this disk holds. The file `used_declarations` also retires a declaration that was never needed. Errors give the next valid value. The SQL function follows the same rule.

A disk that lacked generation 1 used to start a second generation 1, with the same session ids. It now starts generation 2, and skips the ids of both.

**Second fix.** A model that tested this lost a write: a declaration that was never needed counted again on an empty disk. The members now tell each other which process first had each value.
Keeping that in memory failed the tester's case, in which all voters restart, so each stores it. Ignoring the setting on an empty disk was rejected, because an old disk has the same gap, and the setting is an empty voter's only way out.

**Two other defaults.** All nodes without a `rack` were in one, so a shard's placements could share a real rack, and nodes on real addresses talked in plaintext (C24). Neither value can be guessed,
so such a node refuses to start. A wildcard or a host name counts as a real address.

**Tests.** `RaftTest.DeclaredLossStartsOneGeneration`, `ConfigTest.RealAddressNeedsRackAndTls`, and in `test_old_coordinator_disks.py`:
`test_an_operator_accepts_the_old_disk_of_a_sole_coordinator` and `test_a_declaration_that_was_not_needed_accepts_no_later_old_disk`.
